/**
 * Schedules and runs the passes that erase removed content from the files of a node. {@link NodeEraser} is the entry
 * point, and each role supplies an {@link ErasureTarget} for each replica. A pass is complete when every current
 * replica has been erased, and then the write-ahead log. A replica that cannot be erased is retried, and delays no
 * other.
 *
 * <h2>When a pass runs</h2>
 *
 * <ul>
 *   <li>The periodic pass erases all replicas, 2 at a time, and needs no controller. It starts after three quarters of
 *       {@code erasure.max_delay}, or half if that is at most 2 h, less a random twelfth at most. It starts earlier if
 *       the last pass took over half of the remaining time. The file {@code erasure} keeps the time across restarts.
 *       {@link ErasureSchedule} spreads the replicas by size, and each is rewritten at full speed. A pass that would miss
 *       its deadline erases 4 at a time, and reports itself to the {@code BackgroundBudget} as late. One that a failing
 *       replica blocks erases the others again after each half of the delay. It omits the unfinished copies of other
 *       nodes' replicas.
 *   <li>A compaction erases all replicas, or those whose files can hold its workspace, 4 at a time. Heartbeat responses
 *       request it, and compactions run in the order of their start.
 *   <li>A node whose last completed compaction is not the latest erases all replicas, or those of one workspace if it
 *       has missed only that compaction.
 *   <li>A replica that was created or reopened is erased a 48th of {@code erasure.max_delay} later, 2 at a time
 *       ({@link ReceivedReplicas}). That happens earlier at each multiple of a 24th on the wall clock, but not within a
 *       288th. After a restart in that time, all replicas are erased.
 *   <li>A drain erases what is left, and the write-ahead log, once no replica is assigned to the node.
 * </ul>
 *
 * <p>A heartbeat confirms a compaction only if every replica in that heartbeat is erased, and the controller also
 * requires every assigned replica to be in it. A replica that a split or move creates meanwhile is therefore erased
 * too, and a later one copies from erased ones.
 *
 * <h2>Copies</h2>
 *
 * <p>A replica stores the start of its last erasure, and a copy inherits that time, and so the deadline. Without it, as
 * for files that are still arriving, the source counts as having been due for a pass, and the complete replica stores
 * that assumption. {@link ErasureAges} has the ages at which these remedies apply:
 *
 * <ol>
 *   <li>A 48th of the delay after its source's pass was due, a received replica is erased without a further wait.
 *   <li>From seven eighths, the target of a transition has an attempt before it cuts over. So has a log learner
 *       before its promotion, except in a repair.
 *   <li>A 48th before the deadline, an unfinished copy is deleted and starts again, and the source closes its export. That
 *       happens at most four times, so that a repair ends, and the node names the cause from the second.
 *       A rebuild from the log starts again only once, and a log replica that had a state of its own never.
 * </ol>
 *
 * <h2>Steps</h2>
 *
 * <p>A replica first asks its partition's leader for the committed version, linearizably, and waits until it has
 * applied that. Erasing a database rewrites the files that hold obsolete keys or values, unless it has had no write
 * since its last erasure. Base texts are examined only in the documents that have changed since the last erasure of
 * the open replica.
 *
 * <ul>
 *   <li>A log replica purges the rows of deleted workspaces, overwrites the unused text of base pages, and erases its
 *       database. A controller replica erases its database without asking a leader.
 *   <li>A store replica calls {@code Store.eraseRemovedContent}, and then erases its database with its segments. A
 *       retired one is deleted after 2 s instead of {@code store.retirement_grace}.
 *   <li>A store replica without the disk space for that is deleted if a peer serves, after 30 s on a nearly full disk
 *       and after 10 minutes on another. It is copied again once it fits. The last serving replica stays, and the pass
 *       names its disk.
 *   <li>The write-ahead log deletes its spare files, starts a segment in a new file, has every group take a checkpoint,
 *       and deletes the earlier segments. A node without the log role deletes its write-ahead log once it has no
 *       database of a log replica.
 *   <li>A replica of a role that the node no longer has keeps the pass incomplete, and the pass names its directory.
 *       The exception is a store replica on a node with another store role, which is deleted once it has been replaced.
 * </ul>
 *
 * <h2>Files</h2>
 *
 * <p>These are all paths of a data directory that can hold text, titles, attributes, readers, vectors or document IDs.
 * The steps above erase the first three. A pass waits for the deletion of those with an asterisk.
 *
 * <pre>
 * raft/state/ID              rows and text blobs of a log replica; ID 0 is the controller
 * raft/wal, raft/wal-spare   recent commands
 * store/ID/data              rows, text blobs, segments, journals, codebooks, index checkpoints, pending chunks
 * raft/wal-salvage *         commands after a damaged one; deleted once the replica has recovered
 * raft/damaged *             a damaged database, as is raft/state/ID without a record; deleted once replaced
 * raft/split *               the first state of a split's child; installed or deleted by the child's replica
 * backup-journals.tmp *      changes that wait for the backup; deleted after the next increment, or after 30 s
 * transfers.tmp *            files that are being sent or received; deleted at the end of the copy
 * raft/state/staging         a database that is being created; gone after that step or the next start
 * raft/DIRECTORY/deleted     a database that is being deleted; gone after that step or the next start
 * store/ID/data/keyword      the keyword index of an earlier release; deleted when the replica opens
 * store/ID/corrupt           a discarded database, as is store/ID without a manifest; deleted before the
 *                            replica reopens, or at the next start
 * any other NAME.tmp         an interrupted write or deletion; deleted at the next start
 * </pre>
 */
@NullMarked
package com.worthwise.routing.erasure;

import org.jspecify.annotations.NullMarked;
