/**
 * The row store of a real node: one RocksDB database for each replica, without a write-ahead log. A flush covers all
 * its tables atomically, so after a crash the rows and the applied version agree, and the replica replays the rest from
 * the log. {@link RocksResources} has the options, and what the databases of a node share.
 *
 * <ul>
 *   <li>The metadata table has aligned blocks of 16 KiB, and is compacted after 6 flushes.
 *   <li>The other tables that requests read have aligned blocks of 4 KiB, and are compacted after 18 flushes.
 *   <li>Blob references, queues and tables that are seldom read have blocks of 8 KiB, with Zstandard in the last level,
 *       and are compacted after 12 to 20 flushes. {@code storage.compress_all_rows} gives every table such blocks.
 * </ul>
 *
 * <p>A node of about 1 GiB or less compacts every table after 4 flushes. The flushes and compactions of a node share a
 * write limit that RocksDB tunes between 128 MiB/s and 2.5 GiB/s.
 *
 * <p>A read by key of a table with a cache of its own, outside a snapshot, caches only the index and filter blocks.
 * RocksDB reads the missing blocks of a batch one after another. An open database with three tables takes about 0.6
 * MiB, about 50 file descriptors under load, and no thread.
 */
package com.worthwise.storage.rocks;
