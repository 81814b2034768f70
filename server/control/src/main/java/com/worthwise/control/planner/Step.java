package com.worthwise.control.planner;

import com.google.protobuf.ByteString;
import com.worthwise.control.planner.ClusterView.GroupView;
import com.worthwise.protocol.message.ChangeMembershipRequest;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.ShardTransition;
import java.util.List;

/**
 * One action that the planner decided on. It carries the state that it was derived from, and has no effect if that state
 * is outdated.
 */
public sealed interface Step {
    StepTarget stepTarget();

    record SetOwner(StepTarget stepTarget, ShardDescriptor shard, Replica owner) implements Step {}

    /** Prepares a move or repair, after which {@code shard} has {@code keptReplicas} and one on each new address. */
    record MoveShard(
            StepTarget stepTarget,
            ShardDescriptor shard,
            List<Replica> keptReplicas,
            List<String> newAddresses,
            String reason)
            implements Step {}

    /** One target of a split. The first address is its embedding owner. */
    record SplitPart(KeyRange range, List<String> addresses) {}

    /** Prepares a split into {@code parts}, which are in key order. */
    record SplitShard(StepTarget stepTarget, ShardDescriptor shard, List<SplitPart> parts) implements Step {}

    /** Cuts over, if {@code newReplicas} confirm that they are ready and {@code servingReplicas} that they serve. */
    record CommitTransition(
            StepTarget stepTarget, ShardTransition transition, List<Replica> newReplicas, List<Replica> servingReplicas)
            implements Step {}

    record AbortTransition(StepTarget stepTarget, ShardTransition transition, String reason) implements Step {}

    record SplitPartition(StepTarget stepTarget, GroupView group, ByteString splitKey) implements Step {}

    record AddLearner(StepTarget stepTarget, GroupView group, String address, String reason) implements Step {}

    /** Promotes a learner, removes a member or transfers leadership. */
    record ChangeMembership(
            StepTarget stepTarget, GroupView group, ChangeMembershipRequest.Action action, Replica replica)
            implements Step {}

    /**
     * Starts an operation that divides {@code range} or, given a {@code workspaceKey}, isolates that workspace.
     *
     * @param workShare 0 for parts of equal size, up to 1 for parts of equal recent work
     */
    record StartSplit(
            StepTarget stepTarget,
            Role store,
            KeyRange range,
            ByteString workspaceKey,
            int partCount,
            double workShare,
            String reason)
            implements Step {}
}
