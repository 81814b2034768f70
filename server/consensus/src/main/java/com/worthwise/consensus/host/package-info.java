/** Hosts the Raft replicas of a node, and moves each one through its lifecycle. */
@NullMarked
package com.worthwise.consensus.host;

import org.jspecify.annotations.NullMarked;
