/**
 * The restart rule: whose reports a starting replica needs before it takes part in Raft. An old copy of a disk looks
 * valid, so every start is untrusted. The rule assumes one old or empty disk in a group at a time. {@link RestartRule}
 * is the entry point.
 *
 * <ol>
 *   <li>The node registers with the controller, and gets a node epoch above all its earlier ones. Only the replicas of
 *       partitions wait for that.
 *   <li>The replica asks every other voter of the newest committed membership that anyone reports, and of all later
 *       memberships. With one or two voters it also asks the learners, because one of two voters can promote a learner
 *       without the other's knowledge. Starting replicas answer too, and a deleted one answers with the membership that
 *       removed it. The controller's assignments and incoming messages name further nodes to ask.
 *   <li>A responder calls fsync first, and echoes the random incarnation ID. It draws a new nonce for the replica, so
 *       that the messages of an earlier incarnation are dropped.
 *   <li>The responder also draws a new generation, so that a forgotten response never forms a quorum with one that was
 *       sent after a report: see {@code replica.PeerLinks}.
 *   <li>The replica adopts the highest term as already voted, and copies the best log. If the source fails, it asks
 *       again.
 *   <li>Once that log is durable, the replica votes, acknowledges and serves.
 * </ol>
 *
 * <p>A new learner need not ask. Nor does the child of a split, if the parent received the split after its own
 * recovery. A sole voter, and a seed that would found the controller, first wait 1 s for a message from members that
 * their disk does not know. Founding also needs evidence that the cluster is new, and a controller replica that knows
 * only its first membership asks every seed.
 *
 * <h2>Evidence of the current membership</h2>
 *
 * <p>Step 2 also needs {@link MembershipEvidence}. For a partition, the registration returns the directory's
 * memberships with their log positions. The replica asks those members too, and waits until a report has reached that
 * position. The controller records a membership before it changes it again.
 *
 * <p>The controller's own replica uses the membership in the latest heartbeat response of this node or of a responder,
 * which each node stores outside its data directory. With three or more voters, two of them must also know the group,
 * or one must have satisfied the rule.
 *
 * <h2>Silent voters</h2>
 *
 * <p>After 2 s, a replica skips the silent voters in any of these cases. To skip more than one, it needs the reports of
 * a majority.
 *
 * <ul>
 *   <li>Five voters: one voter is silent, and every current membership with it has at least five. Every quorum then has
 *       a third member, which was asked.
 *   <li>Seal: a clean stop stored the node epoch with the term and last position of each recovered replica, in
 *       {@code raft/seal}. If they match the replayed log and the epoch before this start, the disk is current.
 *   <li>New child: the group was split off after this node's replica of the parent recovered, or after its seal, and
 *       the disk had no record of the group. The node has had no earlier replica, so it has forgotten nothing.
 *   <li>Fence: for each silent voter, a committed fence covers the epoch that the voter had when this node registered.
 *       Those voters have been in no quorum since, and a responder has the log up to the fences.
 *   <li>Witnessed fence, for the controller: every witness of this replica's fence reports it, so the replica has been
 *       in no quorum without a witness.
 *   <li>Confirmed seal, for the controller: a clean stop stored this replica's fence and process in
 *       {@code raft/controller-seal}, and every witness says that no other incarnation has asked it since. Every
 *       restart asks a witness, so the disk is current.
 *   <li>Trusted disks: {@code recover --trust-disks} is running, or {@code recovery.trust_disks} is set and 5 s have
 *       passed. A majority must have reported logs that are not empty, damaged or behind their seal. This relies on the
 *       operator's statement that no disk is a restored copy.
 * </ul>
 *
 * <p>A leader appends a fence for a member that it has not heard for four leader timeouts, and that the controller has
 * not heard for 1 s. The member stays a voter. Every replica with the entry rejects the member's messages up to that
 * node epoch, and the member then registers again. Snapshots retain fences, and the child of a split inherits them.
 *
 * <h2>Witnessed fences</h2>
 *
 * <p>Each replica of the controller calls the other members twice a second. A member is silent after 1 s if connections
 * to it fail, after 2 s otherwise, and at a clean stop after one failed call or while it is impaired. A replica that was itself paused or
 * without a majority fences nobody for 2 s. Except at a clean stop, it must also have heard a majority since the
 * silence began.
 *
 * <ol>
 *   <li>If more voters are silent than the case of five voters covers, and the rest are a majority, the replica accepts
 *       Raft messages only from the rest, which are its witnesses ({@link FenceOwner}).
 *   <li>A witness keeps that fence in memory once its term and log have reached the owner's ({@link FenceWitness}). A
 *       single-use token keeps a delayed request from restoring a revoked fence.
 *   <li>When a fenced member answers, the owner revokes the fence. It accepts that member once any one witness has
 *       discarded the fence, or has exited. The evidence of an exit is the orderly close of an idle connection,
 *       followed by a refused connection ({@link ExitWatch}). A firewall produces no such close.
 *   <li>A new fence must share a witness with each fence that is still in force.
 *   <li>A new incarnation inherits each reported fence that no witness has discarded.
 *   <li>A clean stop stores what the replica witnesses, only to confirm seals while it starts again. That start deletes
 *       the file, and stores what is left of it again if it stops cleanly while it still waits.
 * </ol>
 *
 * <p>{@code RestartModelTest} checks these rules on random schedules of Raft, and {@code FenceModelTest} in every state
 * of a smaller model. Both check that omitting a condition loses a write. The options
 * {@code -Dmodel.seed_count=300000 -Dmodel.restart_count=3} make them long runs.
 */
package com.worthwise.consensus.restart;
