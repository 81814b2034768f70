/**
 * The chunks that wait for a vector. All are durable; the oldest of each workspace are also resident in memory, and
 * only those are embedded or pulled. So memory is bounded whatever the backlog.
 *
 * <p>{@code vector.max_resident_chunks} is divided among the node's replicas, and a workspace has at most 65,536
 * resident chunks ({@link ResidentBudget}). A document counts as long above 256 pending chunks. Text comes with the
 * feed for the chunks that are resident at once, and otherwise from the log when their turn comes.
 *
 * <p>A chunk that replaces a pending one goes to the end of the queue, unless the workspace has already completed chunks that
 * came after its first predecessor. It is then <em>overdue</em>: it becomes resident and goes first. So a chunk that is saved
 * again and again gets one turn in each pass through the queue.
 *
 * <h2>Freshness</h2>
 *
 * <p>The freshness of a response is lowered to just before the workspace's oldest pending chunk. A new pending chunk
 * inherits the log time of those that its change cancels, so editing during a stall does not reset the lag. For spilled
 * chunks the log time is a lower bound ({@link SpilledAges}), which can overstate the lag but never understate it.
 *
 * <p>A replica that catches up may have skipped versions, so it gives new pending chunks the age of its own freshness.
 * A pull that misses returns the peer's age, which the replica adopts. It then spills the document and loads the next,
 * until it has compared them all.
 *
 * <h2>Retries</h2>
 *
 * <p>{@link RetryQueue} has a row for every rejected or provisional chunk, with the cause, an attempt count and a due
 * time. Pulls pass that mark on, and splits, copies, erasure and verification treat the rows like any others.
 *
 * <p>The backoff starts at 20 s. It doubles after every 8 attempts, or after one that an outage followed, up to 10
 * minutes. Every 20 s a replica makes up to 128 due chunks pending, and more while they succeed, and takes half of them
 * from each workspace in turn.
 *
 * <p>The replica first asks its peers for a better vector, and then the owner embeds. A follower tries once, if the
 * failure can be the owner's own. An exact vector replaces the provisional one in the extents and the index, in the
 * write that deletes the row.
 */
package com.worthwise.vector.pending;
