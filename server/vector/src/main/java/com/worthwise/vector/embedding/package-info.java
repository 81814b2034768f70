/**
 * Obtains the vectors of pending chunks. The owner of a shard embeds them through the scheduler that all replicas of a
 * node share, and the other replicas pull them from the owner. {@code VectorSupplier} is the entry point of a replica.
 *
 * <p>The lock of {@code EmbeddingScheduler} guards these classes, each of which makes one decision:
 *
 * <ul>
 *   <li>{@code TaskQueue}: which chunks share a call.
 *   <li>{@code CallSlots} and {@code ConcurrencyLimit}: how many calls are in flight.
 *   <li>{@code CircuitBreaker}: when a call may start after failures.
 *   <li>{@code OutageTimer}: when the node's replicas hand their work to a peer.
 *   <li>{@code ExcerptCheck} and {@code InputVerdicts}: when a failing chunk is divided or moves to the retry queue.
 *   <li>{@code CrashBackoff}: how long a workspace waits after its chunks have crashed the server.
 *   <li>{@code RetrySlot}: which chunk of a retry queue is sent next.
 * </ul>
 *
 * <p>No verdict is final. A chunk without an exact vector has a row in the durable retry queue of each replica, unless a known
 * input limit or a response that names the length made its division necessary.
 *
 * <h2>Scheduling</h2>
 *
 * <p>A node has one scheduler for each embedder, which waits at most 10 ms for a batch to fill.
 * {@link ConcurrencyLimit} keeps the mean latency of its calls about 0.9 s above that of an unsaturated server.
 * {@link TypingCoalescer} passes one revision of a chunk in each {@code vector.coalescing_interval}, and a pull, or a
 * search that waits for its version, releases a held chunk. {@link RecentVectors} has 256 bytes for each chunk that may
 * be resident, and is empty after a restart.
 *
 * <p>{@link BackfillGate} admits the chunks of a reembedding. Its window halves after 500 ms in which its tasks queued
 * at the server, reads on the node were slow, or a serving replica lagged a second more than coalescing explains.
 *
 * <h2>Who embeds</h2>
 *
 * <p>The shard table names the owner. The other replicas, and the targets of a transition, are followers. They pull
 * from the owner, which holds a request for up to 200 ms. Without a backlog, a node's pulls from one peer node share a
 * call.
 *
 * <p>A follower whose owner has been silent for {@code vector.owner_timeout} becomes a substitute: it asks its other
 * peers, and then embeds. An owner that lags is waited for as long as its applied version advances. One that answers,
 * but neither advances nor has applied the requested chunks, counts as silent.
 *
 * <p>A restarted owner embeds nothing until it has applied what was committed at its start. A new or restarted owner,
 * and one that hears of a substitute, probes its peers first ({@link PeerGroup}), the replicas of the source shard
 * included, and waits for their calls in flight. So a split, move, restart or owner change embeds nothing again, unless
 * no reachable replica has the vector.
 *
 * <p>A replica whose node's calls fail or hang tests its embedder with copies of new chunks, while a peer substitutes.
 * A substitute whose own calls succeed also repeats those that hang. If its calls fail too, the owner takes the shard
 * back for a minute.
 *
 * <p>A follower's backlog can include chunks that the owner has not reached, so {@link VectorPuller} blocks their
 * workspace until one of its vectors arrives, and polls one chunk of each blocked workspace in turn. When blocked
 * workspaces fill a quarter of the resident capacity, one that misses again is spilled, and they return in rotation
 * with one document each. A workspace whose documents the owner has not applied stays spilled until the owner's applied
 * version reaches them.
 *
 * <p>After it has caught up, and whenever it becomes the owner, a replica compares its whole backlog with its peers,
 * 512 chunks at a time ({@link BacklogComparison}). It serves once each workspace lacks only what its peers lack and
 * its large workspaces are loaded, even while the embedder stalls. A cut-over waits up to a minute for that pass.
 *
 * <h2>Failing calls</h2>
 *
 * <ul>
 *   <li>A failed batch is divided by workspace, and then halved. After a first quick {@code RETRYABLE} failure it is
 *       repeated whole.
 *   <li>After two failures in a row, an excerpt is sent.
 *   <li>Four failures in a row, status 429 or {@code Retry-After} open the circuit breaker for 50 ms to 2 s, or as
 *       requested, for at most 120 s. One call at a time then tests the server, with waiting chunks and excerpts in
 *       turn.
 *   <li>A further {@code Retry-After} after a success, without status 429, delays only the failed chunks, unless an
 *       excerpt fails too.
 *   <li>Status 413, or three {@code RETRYABLE} failures, make the batches smaller.
 *   <li>If a call makes no progress for 1.5 s and twice the usual latency, its workspaces share no call, and the others
 *       get reserved slots.
 *   <li>If no call succeeds for 5 s and twice the recent peak latency, or for 10 s after {@code Retry-After}, the
 *       node's replicas let a peer embed.
 *   <li>If an outage follows a chunk that had failed before, the chunks of that document are sent singly, and wait up
 *       to 16 times the outage, at most 5 minutes. If several documents do that, their whole workspace waits.
 * </ul>
 *
 * <h2>Verdicts on a chunk that is alone in its call</h2>
 *
 * <ul>
 *   <li>If it exceeds the known input limit, or the response names its length, it is halved until its parts succeed.
 *       Its vector is their sum, weighted by length, and is final.
 *   <li>If it gets {@code INPUT} five times, each after a successful call, it is halved too, but its vector is
 *       provisional. If a part of at most 96 bytes keeps failing, the chunk is rejected.
 *   <li>If it gets {@code RETRYABLE} without throttling, or {@code CONFIGURATION}, in the same way, it is rejected.
 *   <li>If it precedes two outages, of at least three that followed calls of its workspace, it is rejected, and retried
 *       only every 10 minutes.
 * </ul>
 *
 * <p>The count restarts when an excerpt fails or a failed input succeeds. After one verdict without such a restart, two
 * failures suffice. If overload can explain the failure, a long chunk waits while other failed inputs keep succeeding,
 * for at most 30 minutes. It waits 90 s if over 32 chunks are failing, or if it would be rejected and no call of its
 * size has succeeded.
 */
package com.worthwise.vector.embedding;
