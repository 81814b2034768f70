/**
 * The registry of nodes ({@link NodeRegistry}), and the detectors of faulty, overloaded and slow nodes. Their times are
 * those of a clock that starts when a leader is elected, and skips the pauses of its process.
 *
 * <h2>States of a node</h2>
 *
 * <ul>
 *   <li>A node is {@code up} while it sends heartbeats. It gets balancing moves and leadership after
 *       {@code balance.delay}, or four times that after a restart, and one such delay after its replicas have caught
 *       up.
 *   <li>It is {@code down} after {@code cluster.failure_timeout} of silence, and its vector shards get new embedding
 *       owners. Heartbeats do not count during a gray failure, which {@link FaultyNodeDetector} finds with one large
 *       probe a second. They have their own threads at both ends. A node with saturated cores stays up for 30 s without heartbeats while it answers on the
 *       priority thread ({@link OverloadedNodeDetector}), although its leaders can change.
 *   <li>It is lost after a further {@code repair.delay}, and its replicas are replaced if another node can take them.
 *   <li>Its repair is deferred until {@code repair.domain_delay} if it went down together with its whole failure domain
 *       ({@link DomainOutageDetector}). Copies to it are aborted. Balancing by siblings, counts, time and data pauses,
 *       and so do splits by load. A node that was lost before the outage is lost again {@code repair.delay} after it.
 *   <li>It is {@code draining} while a drain moves its replicas away. It then leaves the registry until its process
 *       restarts. A drain is refused if it would leave fewer nodes than a role has replicas.
 *   <li>It is {@code other_timeline} if it is down but answers from another timeline, which has the effects of being
 *       down.
 *   <li>It is {@code unknown} until it has reached a new leader, which has no effect.
 * </ul>
 *
 * <p>A second node with the name of one that is not lost is refused. A node that an operator has declared lost is told
 * to exit until it reports no replica.
 *
 * <h2>Slow nodes</h2>
 *
 * <p>A node's delay is the lateness of its heartbeat, plus the fsync time, the wait for a worker and three times the
 * mean version check that the heartbeat reports. A node is slow for six load windows after three delays in a row, or
 * their moving average, were 50 ms above twice the median node's. It hands over its Raft leaderships and embedding
 * ownerships, and repairs avoid it, but its data stays.
 *
 * <p>{@link SlowNodeDetector} marks up to two nodes at once, and then one in each such period. It marks none while over
 * an eighth of the nodes, and more than two, are late. It does not detect delayed packets of the controller's own
 * leader.
 */
@NullMarked
package com.worthwise.control.node;

import org.jspecify.annotations.NullMarked;
