/**
 * Hosts the store replicas of a node: their lifecycle, reads, verification and erasure. {@link StoreService} is the
 * entry point.
 *
 * <h2>States of a {@link StoreReplica}</h2>
 *
 * <ul>
 *   <li>It is {@code COPYING} once the controller has assigned it and the partition's leader has confirmed that.
 *   <li>It is {@code CATCHING_UP} after the copy, at every start, and during the recovery from an outage. In both
 *       states reads get {@code UNAVAILABLE}.
 *   <li>The target of a transition is {@code READY_FOR_CUT_OVER} once it has caught up, lags at most 1 s and has
 *       flushed, and its store agrees. Near its deadline it is erased first. Reads wait briefly for the new epoch.
 *   <li>It is {@code SERVING} once it has applied what the leader had committed at its start, and its store agrees. A
 *       read with an old epoch, or a key outside the range, gets {@code MOVED}.
 *   <li>It is {@code RETIRED} once a newer shard table does not list it. Reads get {@code MOVED}, and the files are
 *       deleted after {@code store.retirement_grace}.
 * </ul>
 *
 * <h2>Reads</h2>
 *
 * <p>{@link ReadScheduler} gives each {@code ReadCost} its own {@link ReadQueue} and threads, so long reads neither
 * delay nor expire shorter ones:
 *
 * <ul>
 *   <li>{@code LOOKUP} reads by key, or the freshness alone. It has 1 thread for each core, shared with writes.
 *   <li>{@code SHORT_SCAN} searches a workspace below about 50,000 chunks in the shard, or by keyword below 100,000, or
 *       reads metadata that can exceed 2 MiB. It has 5/4 threads for each core, which also make the reads by key of
 *       their search.
 *   <li>{@code LONG_SCAN} searches the index or the postings of a larger workspace. It has 3/4 threads for each core,
 *       and 2 that then read the records.
 *   <li>{@code FULL_SCAN} is a search of a larger workspace that is {@code exact}, has over 32 filter clauses or finds
 *       no loaded index, or a keyword search with over 64 terms, 16 conditions or 4,096 candidates. It has 3/8 threads
 *       for each core. While the index loads, such a search is a {@code SCAN_DURING_LOAD}, which has 2 threads.
 * </ul>
 *
 * <p>A queue serves the newest read first once its oldest has waited 100 ms. A read expires after half of its search's
 * remaining time, or after an eighth while others are expiring.
 *
 * <p>The workspaces share three limits of each store as a {@code FairPool}: {@code store.max_queued_reads}, 1.3% of the
 * heap for filters, and a quarter of {@code gateway.max_in_flight_bytes} for metadata responses from 2 MiB, which a
 * search requests one at a time.
 *
 * <h2>Failures</h2>
 *
 * <p>A replica is rebuilt, which deletes its database and copies it again, in these cases:
 *
 * <ul>
 *   <li>A checksum mismatch occurs in a read, at the start, or in the scrub, which reads all rows at up to 4 MiB/s
 *       every {@code store.scrub_interval}.
 *   <li>A change comes without text, and the replica lacks that text version.
 *   <li>The replica has applied a version that a forced recovery of the log has discarded. A text replica without a
 *       serving peer first reads all its documents from the log, which repairs its texts from that replica, and retries
 *       that for 30 s.
 *   <li>A file operation fails with the replica's third {@code EIO}, {@code EUCLEAN} or {@code EBADMSG}. A text replica
 *       without a serving peer first reads all its documents from the log. If that fails, it logs the cause and
 *       reopens, because it can hold the only intact copy.
 *   <li>A task throws the third unexpected exception, each within 2 minutes of the last. Without a serving peer the
 *       rebuild waits for 10 minutes, and has the same precaution. It happens once for each start of the node.
 * </ul>
 *
 * <p>The other failures have these results:
 *
 * <ul>
 *   <li>An unexpected exception is logged as {@code internal error}. After it, any other write error or a full disk,
 *       the replica closes and reopens from its last flush every 2 s, while the node keeps running.
 *   <li>If no new file can be written for a minute after one of the three errors above or {@code EROFS},
 *       {@link DiskProbe} halts the node, and the controller replaces its replicas.
 *   <li>A replica with a corrupt manifest is deleted, and created again from its assignment.
 *   <li>If its partition was replaced, or belongs to an abandoned timeline, the replica follows the new owner of its
 *       range if that continues its log. Otherwise it retires, and is assigned again.
 *   <li>An unsupported format version stops the node, which deletes nothing.
 * </ul>
 *
 * <h2>Verification</h2>
 *
 * <p>{@link RowVerifier} compares a snapshot with a scan of the log at a version that is not lower, byte for byte in
 * the text and metadata stores. A row that belongs to no live document is an orphan.
 */
@NullMarked
package com.worthwise.store.replica;

import org.jspecify.annotations.NullMarked;
