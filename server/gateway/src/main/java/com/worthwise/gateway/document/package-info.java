/**
 * Documents, workspaces and batches. A write is sent again only after a definite refusal or if its source version makes
 * that harmless, so one request takes effect at most once.
 *
 * <h2>Rounds of writes</h2>
 *
 * <p>Each partition has one {@link PartitionWriteQueue}, and {@link WriteFlusher} flushes all queues together, at most
 * {@code gateway.write_linger} apart ({@link RoundInterval}). A queue sends sooner at 1 MiB or 1,024 operations, and
 * has up to 16 requests in flight. A batch's operations on one document stay in one request. The delays of the write
 * path grow with the CPU utilization of their node, by default as follows:
 *
 * <pre>
 * CPU utilization, up to                        25%     50%     60%     100%
 * least interval between a gateway's rounds     5 ms    10 ms   20 ms   40 ms
 * the gateway encodes deltas (EditEncoder)      no      no      yes     yes
 * a leader waits for the rest of a round        0       1 ms    2 ms    4 ms
 * the write-ahead log waits for other groups    0       0       1.5 ms  3 ms
 * follower linger                               25 ms   25 ms   50 ms   100 ms
 * </pre>
 *
 * <p>A delete or a patch of readers that would wait for those requests, or is sent again, travels in one of four further requests.
 * They carry nothing else, and are filled from each workspace's deletes and patches in turn.
 *
 * <h2>Retries</h2>
 *
 * <ul>
 *   <li>A write that finds a moved range, a replica that does not lead, or an unreachable node is sent again until
 *       {@code gateway.write_timeout}, and then gets 503. One that finds an overloaded leader finally gets 429.
 *   <li>A single operation with {@code source_version} is also sent again after an unknown outcome, from cluster
 *       version 5. Every attempt names a version that the partition assigned before the first attempt, and is refused if
 *       the workspace was deleted, or a restore overwrote the document, after it. Any later result except success gives 504.
 *   <li>Any other unknown outcome gives 504.
 * </ul>
 *
 * <p>A request has stalled when it has no answer after the usual latency plus four deviations, between 75 and 500 ms.
 * Its queue then holds further writes, so a paused leader turns only the writes of that time into unknown outcomes.
 * They are abandoned 1 s after a new leader answers, unless the node that has them answers a ping on its thread for
 * keepalives. Every attempt has at least half of {@code gateway.write_timeout} for its answer.
 *
 * <h2>Lagging stores</h2>
 *
 * <p>A single write that the leader refused for a lagging store is sent again every 100 ms, until 1 s before its timeout. It keeps its
 * admission slot, and each deferral lowers the limit of its workspace or partition, so the excess waits or gets 429 before it is parsed.
 *
 * <p>Bulk writes travel in requests of their own, at most 8 at a time, behind the single writes ({@link BulkQueue}). A
 * refused one returns to the front, pauses its workspace for 100 ms, and halves the bytes in flight, down to 128 KiB.
 * So does every answer while the gateway's single writes take over 125 ms on average, because the import then competes
 * for CPU or disks. Writes that have used half of their timeout keep 1 MiB in flight.
 */
package com.worthwise.gateway.document;
