/**
 * The contract between the backup module and the roles whose replicas it reads and fills.
 *
 * <p>The backup module calls these interfaces on the node that holds the replica, and a store implements them without
 * depending on that module.
 */
@NullMarked
package com.worthwise.protocol.backup;

import org.jspecify.annotations.NullMarked;
