/**
 * Operations that outlive a controller leader. {@link OperationManager} starts and resumes them. An operation is
 * durable before its ID is returned. The last 500 requested and 500 automatic operations are kept, and the last two
 * compactions.
 *
 * <ul>
 *   <li>A split saves its keys. It ends when each key is a boundary and the new replicas serve, and fails if there is
 *       no key.
 *   <li>A verification saves its cursors and counts. It ends when every replica has compared every key, and fails if a
 *       cursor is stuck for {@code operation.stall_timeout}. One that finds differences has still succeeded. Its
 *       {@code checked_document_count} counts each document once, and a difference counts once for each replica.
 *   <li>A compaction saves its workspace. It ends when every replica is erased, and fails if a lost node holds one, or
 *       if one is stuck for {@code operation.stall_timeout}.
 *   <li>A restore saves its request, and whether a workspace is fenced. The backup's service on the leader's node runs
 *       it, and reports its end.
 *   <li>A reembedding saves its request, and the embedder to which a cancellation returns. It ends when every partition
 *       has the new embedder and no running node has the vectors of another. Only a cancellation makes it fail.
 *   <li>A drain saves its node. It ends when the node holds no replica and, if it runs, has erased its files.
 * </ul>
 *
 * <p>A sweep over all keys starts with one cursor for each node of a store, up to 256. It divides a large workspace among
 * up to 32 cursors.
 *
 * <p>The stored cursor of a verification ends with the hash of a document ID. Its examples, and the keys in its error
 * messages, stay in the leader's memory, so that no document ID outlives its workspace in the controller's files.
 *
 * <h2>Reembedding</h2>
 *
 * <p>Each vector shard names its embedder. A partition that is changing also has {@code backfill_shards}: a second set
 * on the same nodes, which reads the log from its start. Searches, backpressure, verification, the backup and balancing
 * ignore that set. Repairs, drains and erasure include it.
 *
 * <ol>
 *   <li>The set is created once each of its nodes has fewer than two such partitions, and the disk space for all of
 *       them.
 *   <li>One epoch switches to it, and aborts the transitions of the vector shards. Before that, every new replica must
 *       serve, have its indexes, and lag at most 1 s more than the best current replica.
 *   <li>The old replicas are deleted as after any cut-over.
 * </ol>
 *
 * <p>A set is dropped if no running operation has its embedder. A cancellation is a reembedding in the other direction.
 * Heartbeat responses divide the rate limit among the nodes that embed. They also keep the backfill slow while a
 * gateway refuses requests or a node is down, and for 30 s after a node has returned.
 */
@NullMarked
package com.worthwise.control.operation;

import org.jspecify.annotations.NullMarked;
