/**
 * Large values in append-only files, in a database's directory {@code blobs}, and the collection of their garbage.
 * {@link BlobDatabase} is the entry point.
 *
 * <p>A row holds the value's address, length and CRC-32C. The address is a position in the stream of all appended
 * bytes, so moving a value changes no row. A log replica collects up to 64 KiB in memory for one write call. Every
 * flush first syncs the blob files, so a durable row never refers to a lost value. A failed fsync discards that flush
 * and fails the database.
 *
 * <p>Reads are one batch without read-ahead, with one request for the values within 6 KiB of each other. They bypass
 * the page cache once the node's blob files exceed four times the engine's memory.
 *
 * <h2>Collection</h2>
 *
 * <p>The garbage of a node's databases together may reach 15% of their live bytes, or 40% while that is below 256 MiB
 * ({@link GarbageBudget}). Above that, the database with the largest share is collected, at most two at a time. So is
 * one that is mostly garbage. Less than 2 MiB in a database is left.
 *
 * <p>The bytes that were appended since the last scan count as garbage. To notice deletions,
 * {@link CollectionScheduler} scans each changed database in rounds, which take 10 s plus 2 s for each MiB of their row
 * files. A collection has three steps:
 *
 * <ol>
 *   <li>A snapshot of the rows gives the live values of each file. It is flushed before any file is replaced.
 *   <li>Files are rewritten until the garbage is half of the allowed share, 2% after the deletion of a large workspace,
 *       or none for an erasure.
 *   <li>A packed file is synced and renamed, and names the files that it replaces. Those are deleted then or at the
 *       next start, and snapshots keep them open.
 * </ol>
 */
package com.worthwise.storage.blob;
