package com.worthwise.control.planner;

import com.worthwise.control.planner.ClusterView.PartitionView;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.ShardTransition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Makes the backfill shards of a reembedding follow the splits of the vector shards that they will replace. {@link ShardRules}
 * repairs them. They are never balanced, and count for no node's load until their partition has switched.
 */
final class BackfillRules {
    private BackfillRules() {}

    /** Counts the running copies of backfill shards against the copy capacity and the disks of their nodes. */
    static void countCopies(PlanningRound round, PartitionView partition, Map<Long, ShardTransition> transitions) {
        for (ShardDescriptor shard : partition.descriptor().getBackfillShardsList()) {
            ShardTransition transition = transitions.get(shard.getShardId());
            if (transition != null) {
                round.getPool(Role.VECTOR)
                        .countCopies(
                                Transitions.listAddresses(shard.getReplicasList()),
                                Transitions.listAddresses(Transitions.listNewReplicas(shard, transition)),
                                ReplicaLoad.ofShard(partition, shard).sizeBytes() / transition.getTargetsCount());
            }
        }
    }

    static void planSplits(PlanningRound round) {
        for (PartitionView partition : round.view.partitions()) {
            if (!partition.group().leaderAddress().isEmpty()) {
                partition.descriptor().getBackfillShardsList().forEach(shard -> planSplit(round, partition, shard));
            }
        }
    }

    private static void planSplit(PlanningRound round, PartitionView partition, ShardDescriptor shard) {
        NodePool pool = round.getPool(Role.VECTOR);
        StepTarget stepTarget = StepTarget.ofShard(partition.getPartitionId(), shard);
        List<ShardDescriptor> currentShards =
                ShardTables.findShards(partition.descriptor(), Role.VECTOR, shard.getRange());
        if (currentShards.size() < 2 || !round.isReadyToSplit(partition, shard, pool)) {
            return;
        }
        ReplicaLoad load = ReplicaLoad.ofShard(partition, shard);
        List<Step.SplitPart> parts = new ArrayList<>();
        for (ShardDescriptor current : currentShards) {
            List<String> addresses = Transitions.listAddressesFromOwner(current);
            // The current shard is repaired first, or the split would be aborted at once.
            if (!addresses.stream()
                    .allMatch(address -> pool.isRetained(address)
                            && pool.getHealth(address).isUp()
                            && pool.hasDiskSpace(
                                    pool.getLoad(address),
                                    load.sizeBytes() / currentShards.size(),
                                    NodePool.Priority.REQUIRED))) {
                return;
            }
            parts.add(new Step.SplitPart(KeyRanges.intersectRanges(current.getRange(), shard.getRange()), addresses));
        }
        round.addShardStep(new Step.SplitShard(stepTarget, shard, parts), load);
    }
}
