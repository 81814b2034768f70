package com.worthwise.control.planner;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.StoreTrait;
import com.worthwise.protocol.message.Role;
import java.util.HashMap;
import java.util.Map;

/**
 * Limits the optional splits of one round. Each shard adds calls to the searches of its workspace, and more of them
 * spread nothing once the workspace has a replica on every node.
 */
final class FanOutLimit {
    /** Up to this many nodes get two replicas each, which costs little and spares a later round of splits. */
    private static final int SMALL_NODE_COUNT = 6;

    private final PlanningRound round;
    private final NodePool pool;
    private final int maxShardCount;
    private final Map<ByteString, Integer> addedCountsByWorkspace = new HashMap<>();

    /** A workspace may have {@code replicasPerNode} replicas on the mean node. */
    FanOutLimit(PlanningRound round, NodePool pool, int replicasPerNode) {
        int nodeCount = pool.getRetainedNodeCount();
        int replicaCount = (nodeCount <= SMALL_NODE_COUNT ? 2 : replicasPerNode) * nodeCount;
        maxShardCount = Math.max(2, Math.ceilDiv(replicaCount, PlannerLimits.getReplicationFactor(pool.role)));
        this.round = round;
        this.pool = pool;
    }

    /** A growing workspace that would cover over a third of the nodes gets all of them, because later splits would leave unequal shards. */
    int roundUpParts(ReplicaSet set, int partCount) {
        return StoreTrait.SCANS.appliesTo(pool.role) && !set.load().hasSiblings() && 3 * partCount > maxShardCount
                ? Math.max(partCount, Math.min(maxShardCount, SplitRules.MAX_PART_COUNT))
                : partCount;
    }

    /** Returns the number of parts, up to {@code partCount}, into which {@code set} may be split. 1 forbids the split. */
    int reserveParts(ReplicaSet set, int partCount) {
        if (pool.role == Role.LOG) {
            return partCount;
        }
        if (!set.load().hasSiblings()) {
            return Math.min(partCount, maxShardCount);
        }
        if (round.isSplitting(pool.role)) {
            // The parts of a split that still lacks its keys are not counted yet.
            return 1;
        }
        ByteString workspaceKey = set.load().workspaceKey();
        int replicaCount = pool.getLoads().stream()
                .mapToInt(node -> node.getSiblingCount(set.load()))
                .sum();
        int shardCount = replicaCount / pool.replicationFactor + addedCountsByWorkspace.getOrDefault(workspaceKey, 0);
        int addedCount = Math.clamp(maxShardCount - shardCount, 0, partCount - 1);
        addedCountsByWorkspace.merge(workspaceKey, addedCount, Integer::sum);
        return 1 + addedCount;
    }
}
