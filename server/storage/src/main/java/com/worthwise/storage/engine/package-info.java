/**
 * Composes the layers of the storage engine. {@link StorageEngine} stacks blob files, interned parts and a cache on any
 * volume and row store. {@link LocalDisk} supplies the local directory and RocksDB of a real node, and divides their
 * memory.
 */
@NullMarked
package com.worthwise.storage.engine;

import org.jspecify.annotations.NullMarked;
