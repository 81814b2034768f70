/**
 * The storage engine, which implements the {@code Disk} of a node. {@code engine.StorageEngine} stands on two interfaces, and
 * everything above them also runs in simulations. A {@code file.Volume} has files and directories, and the simulator's
 * tears and loses unsynced sectors, loses unsynced directory changes, and flips bits. A {@link RowStore} has sorted
 * rows with an atomic flush. It is RocksDB on a real node, and in the simulator sorted maps that flush at random, with
 * damage to single rows.
 *
 * <p>A database whose rows refer to other files has a flush hook, which makes those files durable first. Blob files and
 * the journal of extents use it.
 *
 * <p>Small files are replaced atomically and carry a CRC-32C. A start deletes temporary files, and calls fsync on the
 * secret and on every directory in and above the data directory. It skips {@code lost+found} and hidden entries.
 *
 * <h2>Memory</h2>
 *
 * <p>All databases of a node share the engine's part of {@code storage.memory}:
 *
 * <ul>
 *   <li>24 MiB and 27%, but at most 75%, is RocksDB's cache of blocks. Its memtables take up to 60 to 75% of that.
 *   <li>5% is the write-back buffers, and 1.25% the last values of blob files.
 *   <li>Of the rest, up to 40% holds the text store's blob references, which a replica loads when it opens, while there is
 *       room. 4% is the chunk cache of the text store, and the remainder the row cache.
 * </ul>
 *
 * <p>A full row cache also borrows 40% of what the vector indexes leave to the cache of segments beyond 64 MiB. The
 * {@code MemoryGovernor} takes that back for an index, or near the memory limit.
 *
 * <p>At 80% of their budget, the largest write-back buffer is drained and the largest memtables are flushed
 * ({@link BufferBudget}). At 100%, writers wait. {@code worthwise_storage_memory_bytes} is the size of RocksDB's cache,
 * of its pinned part and of the borrowed memory, and {@code worthwise_storage_stalls_seconds} measures the waits for flushes.
 *
 * <h2>Erasure</h2>
 *
 * <p>{@code Database.eraseObsoleteData} packs every blob file with garbage, sweeps the interned parts, waits for
 * earlier snapshots and cursors, compacts the table files with deletions or obsolete rows, replaces the manifest, and waits until the old files are
 * deleted. It rewrites nothing if the database is unchanged since the last call.
 */
package com.worthwise.storage;
