/** Hosts the store replicas of a node: their lifecycle, reads, verification and erasure. */
@NullMarked
package com.worthwise.store.replica;

import org.jspecify.annotations.NullMarked;
