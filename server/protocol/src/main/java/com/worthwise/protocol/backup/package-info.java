/** The contract between the backup module and the roles whose replicas it reads and fills. */
@NullMarked
package com.worthwise.protocol.backup;

import org.jspecify.annotations.NullMarked;
