/**
 * The coordinator of the continuous backup. In each round it requests an increment of every partition and vector shard, and
 * writes a manifest with the latest chain of every key range. A range whose export is late keeps its earlier chain.
 *
 * <p>Retention relies on one invariant: once a manifest has dropped an object, no later one refers to it.
 */
@NullMarked
package com.worthwise.backup.continuous;

import org.jspecify.annotations.NullMarked;
