/**
 * Files and ordered key-value databases in the data directory of a node. {@link Disk} and {@link Database} are
 * interfaces here, and the module {@code storage} implements them.
 *
 * <h2>Disk space</h2>
 *
 * <p>Background work must leave a multiple of the minimum that {@link DiskSpace} defines, and otherwise waits:
 *
 * <ul>
 *   <li>Merges of segments, rewrites of blob files and RocksDB compactions leave the minimum, or three quarters of the
 *       free space if that is less. They are retried, and a postponed compaction stalls no write. An erasure stays
 *       incomplete, and {@code compact} shows the free and the required space.
 *   <li>The vector journal that the source of a file copy duplicates has the same limit. The target then tries the next
 *       source, or copies rows.
 *   <li>Copies of a store replica, file copies and migrations leave twice the minimum.
 *   <li>The changes of a store replica that has caught up, keyword indexing, and the copies of a log replica's rows
 *       leave the minimum. The store replica keeps serving and reports its lag, and puts get 429 at
 *       {@code backlog.max_store_lag_versions}.
 *   <li>The changes of a store replica leave half of the minimum if an erasure waits for them, and {@code compact}
 *       names the cause. They leave a quarter while the replica is catching up.
 *   <li>The periodic flushes of a store replica leave an eighth, and the rows otherwise stay in memory.
 * </ul>
 *
 * <p>A store replica that waits still applies the deletions of workspaces. It can be erased, unless a change that it
 * has skipped replaces a stored row.
 */
package com.worthwise.runtime.disk;
