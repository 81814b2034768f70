/**
 * The record and the database of a Raft replica on disk: checkpoints, scrubbing, damage and quarantine.
 *
 * <pre>
 * raft/replicas/GROUP        the replica's ID, or the record of its deletion; GROUP.spare is a copy
 * raft/state/GROUP           the state machine's database
 * raft/split/GROUP           the first state of a split's child, until its existing replica has adopted it
 * raft/damaged/GROUP         a corrupt database, while it is being replaced
 * raft/quarantine/GROUP-LOG  a quarantined replica's record, log and databases
 * </pre>
 *
 * <h2>Snapshots</h2>
 *
 * <p>A snapshot is only a manifest: a log position, the membership and the state machine's applied index. Every group
 * starts from one at index 1.
 *
 * <p>The log on the heap is shortened when every member has the entries. When the node exceeds
 * {@code raft.max_retained_bytes}, applied entries are spilled: the leader reads them from the WAL for a late follower. One
 * that has restarted applies them as it copies the log. One whose entries the WAL has lost copies state. The log in the WAL is shortened after 100,000 entries of one group, or after
 * {@code raft.wal_checkpoint_bytes} of all groups, idle ones included. That size is reduced to a sixth of the size of
 * the groups' databases, but not below 16 MiB.
 *
 * <h2>Damage</h2>
 *
 * <ul>
 *   <li>A corrupt database moves to {@code raft/damaged}, and a state copy fills an empty one. Until that is complete
 *       and flushed, the damaged one serves its intact rows to every member, its own replacement included.
 *   <li>A corrupt replica record is replaced by its spare copy. Without that, the controller's assignment recreates the
 *       replica, whose database is kept as a damaged one.
 *   <li>A failed write or fsync, or an exception in the state machine, halts the node.
 *   <li>A format version that this release cannot read prevents the start.
 * </ul>
 *
 * <p>A scrub pass reads every row of a replica, at up to 4 MiB/s for the node. The interval is one minute for each MB
 * of the database, between 10 s and {@code raft.scrub_interval}. A member that asks for a damaged row starts a pass on
 * all members.
 *
 * <h2>Quarantine</h2>
 *
 * <p>The data of a replica is deleted if its group has committed its removal, if it is a learner that was never added,
 * or if it has neither log nor state. It is quarantined if a forced recovery has removed, replaced or superseded it. It
 * is quarantined without a log if both copies of its record are corrupt and its group has other members.
 *
 * <p>The replica first flushes its database, and writes its remaining and salvaged entries to a file of their own. Its
 * record then commits the quarantine, and the databases move. Only an operator restores or deletes a quarantined
 * replica.
 */
@NullMarked
package com.worthwise.consensus.state;

import org.jspecify.annotations.NullMarked;
