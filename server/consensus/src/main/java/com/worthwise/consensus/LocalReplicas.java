package com.worthwise.consensus;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.message.PartitionReplacement;
import com.worthwise.protocol.message.Replica;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * This node's replicas of one kind of group, at most one for each group. Thread-safe, and no method blocks. Futures fail
 * with {@code RpcException}. A replica deletes itself once it learns that its group has committed its removal. If a
 * forced recovery has removed it, it moves to the quarantine instead.
 */
public interface LocalReplicas<S extends StateMachine> {
    /** Returns the state machine of an open replica, serving or not, or null. */
    @Nullable
    S findStateMachine(long groupId);

    /** Returns the state machine of a serving replica, or throws {@code RpcException} with UNAVAILABLE. */
    S getServingStateMachine(long groupId);

    /** Returns the status of every replica, in the order of group IDs. */
    List<ReplicaStatus> listStatuses();

    /**
     * Creates this node's replica of a new group, unless it exists, and returns it once it is durable. Every member must
     * be given the same {@code initialMembers}, with distinct nonzero replica IDs. The replica follows the restart rule,
     * so it starts when all of them answer, and it joins the group if that exists already. A node may therefore call
     * this at each start. Fails with REJECTED if the group has removed this replica.
     */
    CompletableFuture<Replica> createInitialReplica(long groupId, List<Replica> initialMembers);

    /**
     * Recreates this node's replica among {@code members} under the restart rule, after its data was lost or a split
     * was passed by a copy. Does nothing if that replica was removed. An existing replica that does not serve
     * asks {@code members} too.
     */
    CompletableFuture<@Nullable Void> recoverReplica(long groupId, List<Replica> members);

    /** Records that the group was split off after a command for which {@link RaftGroup#isApplyingNewEntry} was true. */
    void reportNewChild(long groupId);

    /**
     * Creates a replica with a new ID for the leader to add as a learner, or returns an unused one. Fails with
     * REJECTED while the node has a replica that is a member, or that cannot learn of its removal.
     *
     * @param memberAddresses the addresses of the current members
     */
    CompletableFuture<Replica> createLearner(long groupId, List<String> memberAddresses);

    /**
     * Asks the other members, and {@code memberAddresses}, whether this node's replica is a member, and deletes it if it
     * is not: it was removed while unreachable, or it is a learner that was never added. Returns true if no replica
     * remains. Safe to call on any hint.
     */
    CompletableFuture<Boolean> deleteReplicaIfRemoved(long groupId, List<String> memberAddresses);

    /** Returns the groups, of any kind, of which the node has a database and no record. */
    List<Long> listUnrecordedGroupIds();

    /** Starts to quarantine a database without a record. A majority must have confirmed a membership without this node. */
    void quarantineUnrecordedDatabase(long groupId);

    /**
     * Starts to delete a replica that has neither log nor state, and that no member has supplied with either. It is safe to call
     * on any hint: {@link #recoverReplica} creates the replica again, as after a lost disk.
     */
    void deleteReplicaIfEmpty(long groupId);

    /**
     * Closes the replica without asking its group, and keeps its databases and log until an operator deletes or restores them.
     * A replica without data is deleted. Completes once the node has no replica of the group.
     *
     * @param reason a clause for operators, such as "a forced recovery has discarded its split"
     */
    CompletableFuture<?> quarantineReplica(long groupId, String reason);

    /**
     * Makes the reachable replica with the best log the only voter of the group, with all of its entries committed. This
     * loses the acknowledged writes that it lacks. A partition gets a new ID, and is empty if no replica is left. Fails with
     * REJECTED if the group has a leader.
     */
    CompletableFuture<PartitionReplacement> forceRecovery(long groupId);

    /** Returns the commands after the log's snapshot, committed or not. They include all that are not applied. */
    CompletableFuture<List<ByteString>> listRecentCommands(long groupId);

    /** Hands over leadership, flushes and closes every replica. */
    CompletableFuture<@Nullable Void> stopGracefully();
}
