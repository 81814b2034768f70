/**
 * The leader's side of a write: queueing, admission, and batching into Raft entries. {@link LeaderWriter} is the entry
 * point.
 *
 * <ol>
 *   <li>A worker reads the request's rows, encodes its texts, and compares the text of a put whose chunks are unchanged
 *       ({@link WritePreparer}).
 *   <li>The event loop evaluates the request against those rows and the entries that were appended since the read
 *       ({@link RowOverlay}).
 *   <li>The answer, also a refusal or a success without effect, waits until its own entry has applied.
 * </ol>
 *
 * <p>{@link EntryTrigger} decides when to propose. At most 8 entries of about 1 MiB are unapplied, or 8 MiB of larger
 * ones. While a split is proposed, evaluation pauses until it, or a later command, has applied. If the precondition of
 * an entry fails nevertheless, the entry does nothing, its requests get {@code UNAVAILABLE}, and the leader discards
 * the overlay. A replica that lacks a version which the leader had applied has diverged, and is replaced by a state
 * copy.
 *
 * <p>The event loop reads the disk in three cases. The leader reads a row again if it had no memory to keep it, because
 * half of the node's write memory was used or the request waited behind 4 MiB of applied entries. The leader reads a
 * text if a restore has the chunks of a concurrent put. A replica that is still purging a deleted workspace reads the
 * old row of a document that is written again, to remove its text and index entry.
 *
 * <h2>Refusals</h2>
 *
 * <p>The leader refuses before it proposes:
 *
 * <ul>
 *   <li>A request gets {@code OVERLOADED} if the queue, with the requests that wait for a worker, holds
 *       {@code log.max_queued_bytes} or a request older than 2 s. It also does if the unanswered writes of all
 *       partitions of the node fill their share of the heap. A bulk request is refused at half of the queue, and at
 *       three quarters of that share. Requests of only single deletes and patches of readers are exempt while they hold
 *       less than a sixteenth of that share.
 *   <li>A put gets {@code DISK_FULL} if no majority is left without the voters below {@code log.min_free_disk_bytes}.
 *       For voters below 512 MiB or 2% of their disk, whichever is smaller, that holds for every write but the deletion
 *       of a workspace.
 *   <li>An operation gets {@code DEFERRED}, and the gateway sends it again, if the earlier operations of its request
 *       change 4 MiB of stored rows, or 2 MiB of its workspace's ({@link RowBudget}).
 *   <li>A put that adds a chunk gets {@code BACKLOG_FULL} if its workspace's backlog is at
 *       {@code backlog.max_chunks_per_workspace}, or at 4 times what is unused of
 *       {@code backlog.max_chunks_per_partition}. It also does if a store shard of the document trails by
 *       {@code backlog.max_store_lag_versions}, or if one replica trails by 20 s and would fall further behind
 *       ({@link ReplicaLags}). Only the configured bounds apply to a store that is down and to a stalled
 *       embedder.
 *   <li>A put gets {@code STORE_LAGGING} if a store shard of the document is congested and its window is full. Every
 *       second put does while the load of the leader's node makes its erasure or backup late.
 * </ul>
 *
 * <p>A shard is congested if its best replica advances, but has trailed by {@code backlog.max_store_lag} for 2 s.
 * {@link BacklogAdmission} then admits puts while the shard has under 80% of that time in waiting work, or 60% for the
 * puts of batches. That ends 2 s after the last refusal, or 4 s after the shard last advanced.
 *
 * <h2>The backlog of a vector shard</h2>
 *
 * <p>The backlog is the pending count that the shard's best replica has reported, plus the new chunks applied above
 * that report's version, plus those of unapplied entries. Within 65,536 chunks of a bound the count is exact.
 *
 * <p>If the previous leader was that close to a bound, a new one holds writes for up to 1.3 s, until the vector shards
 * have reported. So does a leader near a bound after the cut-over of a vector shard's split. Without a report it
 * continues from the summary that leaders log once a second while a shard is silent or has a large backlog. After 1.3 s
 * it adds the puts of the previous leader's last 3.5 s that the summary lacks, as far as its feed cache has them.
 *
 * <h2>Imports</h2>
 *
 * <p>{@link BulkWindow} always paces bulk puts, and single puts above 256 KiB. It also paces a single put whose new
 * chunks are over 16 KiB of work, once its workspace has had 256 KiB of such puts in that second. The work of a change
 * is its bytes, plus 256 for each chunk. A new title adds half of the text, and is paced in a batch or above 32 KiB of text,
 * unless its patch has readers.
 *
 * <p>The work that may wait for a replica is 75% of {@code backlog.max_store_lag} at its rate of the last second, and
 * at least 512 KiB. A single put, or a workspace with under 256 KiB of bulk puts a second, gets twice that window. The
 * single puts of a workspace with more get 1.5 times. A replica is ignored after 3 s without progress, or when it
 * trails by 10 s. Both times grow by 5 ms for each KB of its largest waiting change above 256 KiB. If a shard is congested nevertheless, the backlog that bulk puts have left counts against them alone.
 *
 * <h2>Log time</h2>
 *
 * <p>The leader stamps each entry with its monotonic clock plus an offset ({@link LogClock}), and proposes an empty
 * entry each second while it is idle. A new leader continues from the highest lower bound of that offset, plus the
 * previous leader's follower linger and 20 ms.
 *
 * <p>It consults the wall clock only if it has not followed a leader in real time since it started. That takes four
 * consecutive steps of at least 450 ms in which log time and its own clock advance equally. If the wall clock is behind
 * the last entry, the size of the difference is taken as the unknown downtime. The clocks in the stores' reports and
 * the gateways' version checks can lengthen that estimate, under any later leader.
 */
package com.worthwise.log.write;
