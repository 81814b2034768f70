/**
 * Hosts the Raft replicas of a node. {@link RaftHost} is the entry point, {@link ReplicaSet} creates, opens and deletes
 * replicas, and {@link ReplicaLifecycle} lists the phases of one.
 *
 * <h2>Failure detection</h2>
 *
 * <p>{@link FailureDetector} sends four keepalives in each {@code raft.leader_timeout}. They have their own connection
 * and network thread, so an overload of the other threads causes no election, and an idle group sends nothing else. A
 * long apply or flush causes an election only if it blocks the replica for 5 s.
 *
 * <p>A follower campaigns after the timeout, or at once when the connection closes. Voters start 30 ms apart, with a
 * pre-vote, and the retry delay doubles with each term that elects nobody. A leader steps down after three timeouts
 * without a majority. A follower does not count for it after 5 s of repeated append requests without any reply, unless
 * its node is impaired.
 *
 * <p>A node is impaired while its disk is blocked, the controller reports a fault, or it is cut off. If the other
 * voters have a majority that is not impaired, its leaders transfer the leadership and send no keepalives. Its
 * campaigns start 1 s late.
 *
 * <p>During a leadership transfer, the leader accepts commands until the target has answered and has the log as of the
 * transfer's start. It then refuses them until the target leads, for at most 1.5 s.
 *
 * <h2>State copies</h2>
 *
 * <p>An empty replica first copies a member's files ({@link StateImport}). A replica that is behind the leader's log
 * leaves Raft and copies state in batches ({@link CatchUp}), with up to eight requests in flight. The copy runs at
 * {@code copy.max_bytes_per_second} and within {@code recovery.max_busy_percent}, and neither limit counts the rows
 * that new writes add. The replica then flushes, stores the snapshot and rejoins. After a restart it resumes the copy.
 *
 * <h2>Splits</h2>
 *
 * <p>A split is committed once a majority of the parent has its entry, which is before those members have created the
 * child. Two rules keep the child's rows on their disks:
 *
 * <ul>
 *   <li>A parent that applies the entry stores the child's first state before it deletes the rows. An existing replica
 *       of the child adopts that state, unless it has a complete one or knows of a committed entry.
 *   <li>No state copy passes the split until the child has committed an entry ({@link SplitHandover}). The source
 *       checks its own replica of the child, and a learner without one leaves the copy to three or more voters. The
 *       refusal names the child's members, so the receiver creates its replica and copies the child first.
 * </ul>
 *
 * <p>So if one follower is behind the leader's log and the other fails during the split, the parent has no majority
 * until the child is copied or that follower returns. The waiting replica's log message names the child.
 */
@NullMarked
package com.worthwise.consensus.host;

import org.jspecify.annotations.NullMarked;
