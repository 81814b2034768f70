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
 */
package com.worthwise.vector.embedding;
