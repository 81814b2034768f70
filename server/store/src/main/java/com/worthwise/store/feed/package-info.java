/**
 * Fetches the changes of a replica's range from one log member ({@link FeedFollower}), applies them
 * ({@link ChangeApplier}), and reports the backlog ({@link BacklogReporter}).
 *
 * <h2>Fetches</h2>
 *
 * <p>The number of calls depends on the pairs of nodes, not on the replicas:
 *
 * <ul>
 *   <li>The fetch of a replica that has caught up joins the node's long poll to that log node, which is sent at
 *       multiples of {@code store.feed_linger}.
 *   <li>A replica makes a call of its own if it is behind, or if the poll defers its fetch because of an error, a read
 *       from disk or a full response. The node limits such batches to 3% of its heap.
 *   <li>A read that waits for a version causes a call at once. After 20 to 60 ms, by the measured latency, a second
 *       member gets it too.
 *   <li>Backlog reports share one call for each leading node, 4 times a second, or once a second while nothing changes.
 * </ul>
 *
 * <p>{@link FeedSources} avoids a member that fails, or lags by more than 1 s. A replica that is behind stays with its
 * member, and tries the others before it accepts a batch that would put it behind its barrier. After a partition split, {@code MOVED}
 * leads the replica to the child that holds its range.
 *
 * <h2>Guards</h2>
 *
 * <p>A batch applies only if it starts at the applied version and names the replica's range, and a document only if its
 * version is above the stored one. A batch that may have skipped a version raises the replica's barrier to its source's
 * applied version. Freshness does not advance while the applied version is below the barrier.
 *
 * <p>A recent change describes the document that it replaces. A replica at its barrier writes such a change without
 * reading the stored row, if the replaced version is at most its applied version.
 *
 * <p>{@link WorkspaceDeleter} deletes a workspace with up to 1,000 rows in the replica by key. That space returns with
 * ordinary compaction, or with the next erasure.
 *
 * <h2>Recovery from an outage</h2>
 *
 * <p>A replica that is behind after a start, or after 2.5 s without a fetch, asks its peers for their status every 250
 * ms ({@link OutageRecovery}). While one of them serves and is ahead, the replica refuses reads and fetches batches of
 * 448 KiB, one at a time.
 *
 * <p>The time of those fetches and of the loop is charged to {@code recovery.max_busy_percent}, which the node's
 * replicas share, unless that is not set and the CPU is under 70% busy. It is wall time, so a recovery slows down on a busy machine. Only the share of a batch that shortens
 * the backlog is charged, so the replica catches up at any write rate that it can apply.
 *
 * <p>Without a serving peer it catches up at full speed, and a replica that was only paused serves meanwhile. The same
 * holds for an embedding owner, for the target of a split, and once the backlog has not shrunk for 10 s.
 */
@NullMarked
package com.worthwise.store.feed;

import org.jspecify.annotations.NullMarked;
