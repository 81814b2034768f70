package com.worthwise.control.planner;

import com.google.protobuf.ByteString;
import com.worthwise.control.planner.ClusterView.GroupView;
import com.worthwise.control.planner.ClusterView.Health;
import com.worthwise.control.planner.ClusterView.MemberView;
import com.worthwise.control.planner.ClusterView.PartitionView;
import com.worthwise.control.planner.ClusterView.PendingSplit;
import com.worthwise.control.planner.ClusterView.ReplicaView;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.StoreReplicaStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Advances the splits that operations wait for, and starts splits by size, by load and for added nodes. */
final class SplitRules {
    /** Load and spreading never split a shard below this size: halving a few hot documents gains nothing. */
    static final long MIN_SPLIT_CHUNKS = 1000;

    private static final long MIN_IMPORT_BACKLOG_CHUNKS = 100_000;

    private SplitRules() {}

    static void planPendingSplits(Round round) {
        Map<Long, PartitionView> partitions = new HashMap<>();
        round.view.partitions().forEach(partition -> partitions.put(partition.getPartitionId(), partition));
        for (PendingSplit split : round.view.pendingSplits()) {
            PartitionView partition = partitions.get(split.subject().partitionId());
            if (partition == null
                    || split.splitKey().isEmpty()
                    || partition.group().leaderAddress().isEmpty()) {
                continue;
            }
            if (split.store() == Role.LOG) {
                planPartitionSplit(round, partition, split.splitKey());
            } else {
                planBoundary(round, partition, split.store(), split.splitKey());
            }
        }
    }

    static void planAutomaticSplits(Round round) {
        for (NodePool pool : round.getPools()) {
            long pendingCount = round.view.pendingSplits().stream()
                    .filter(split -> split.store() == pool.role)
                    .count();
            long remainingCount = pool.getLoads().size() - pendingCount;
            List<ReplicaSet> candidates = new ArrayList<>();
            for (ReplicaSet set : pool.movableSets) {
                if (!round.isIdle(set)
                        || round.view.unsplittableSubjects().contains(set.getSubject())
                        || isOneWorkspacePartition(set)) {
                    continue;
                }
                candidates.add(set);
                if (remainingCount > 0 && planSplitByLimits(round, pool.role, set)) {
                    remainingCount--;
                }
            }
            if (remainingCount == pool.getLoads().size() && round.view.nodeCountSettled()) {
                planSpreadingSplits(round, pool, candidates);
            }
        }
    }

    private static void planPartitionSplit(Round round, PartitionView partition, ByteString splitKey) {
        boolean hasBoundaries = true;
        for (Role store : ShardTables.STORE_ROLES) {
            hasBoundaries &= planBoundary(round, partition, store, splitKey);
        }
        GroupView group = partition.group();
        if (hasBoundaries
                && partition.descriptor().getTransitionsCount() == 0
                && !round.hasStepInPartition(group.groupId())
                && group.members().size() <= PlannerLimits.getReplicationFactor(Role.LOG)
                && group.members().stream().noneMatch(MemberView::learner)) {
            round.addStep(new Step.SplitPartition(Subject.ofGroup(group.groupId()), group, splitKey));
        }
    }

    /** Returns true if a shard of {@code store} starts at {@code splitKey}, and otherwise works towards that. */
    private static boolean planBoundary(Round round, PartitionView partition, Role store, ByteString splitKey) {
        for (ShardDescriptor shard : partition.descriptor().getShardsList()) {
            if (shard.getStore() == store && KeyRanges.containsKey(shard.getRange(), splitKey)) {
                if (shard.getRange().getStartKey().equals(splitKey)) {
                    return true;
                }
                planShardSplit(round, partition, shard, splitKey);
            }
        }
        return false;
    }

    private static void planShardSplit(
            Round round, PartitionView partition, ShardDescriptor shard, ByteString splitKey) {
        NodePool pool = round.getPool(shard.getStore());
        Subject subject = Subject.ofShard(partition.getPartitionId(), shard);
        if (round.hasStep(subject)
                || round.findStep(Subject.ofGroup(subject.partitionId())) instanceof Step.SplitPartition
                || Transitions.indexBySource(partition.descriptor()).containsKey(shard.getShardId())
                || shard.getReplicasList().stream()
                        .noneMatch(replica -> partition.hasState(replica, StoreReplicaStatus.State.SERVING))
                || !pool.hasSourceCapacity(
                        Transitions.listAddresses(shard.getReplicasList()), NodePool.Priority.REQUIRED)) {
            return;
        }
        long sizeBytes = partition.measureShard(shard, ReplicaView::sizeBytes);
        // The halves are placed by the load after the cut-over, when the source's replicas are gone.
        round.countShard(shard, -1, sizeBytes);
        List<String> lower = pool.chooseReplicaSet(sizeBytes / 2);
        lower.forEach(address -> pool.countReplica(address, 1, sizeBytes / 2));
        // Halves on the same nodes would divide neither the load nor the growth that caused the split.
        List<String> upper = new ArrayList<>(pool.chooseReplicaSet(sizeBytes / 2, lower));
        lower.forEach(address -> pool.countReplica(address, -1, sizeBytes / 2));
        round.countShard(shard, 1, sizeBytes);
        if (lower.isEmpty() || upper.isEmpty()) {
            return;
        }
        if (upper.getFirst().equals(lower.getFirst())) {
            Collections.rotate(upper, 1);
        }
        round.addShardStep(new Step.SplitShard(subject, shard, splitKey, lower, upper), sizeBytes);
    }

    /** Starts a split of {@code set} if it exceeds a limit, and returns whether it did. */
    private static boolean planSplitByLimits(Round round, Role role, ReplicaSet set) {
        PlannerLimits limits = round.limits;
        PartitionView partition = set.partition();
        ShardDescriptor shard = set.shard();
        ByteString workspaceKey = ByteString.EMPTY;
        String reason;
        if (shard != null) {
            long chunkCount = set.countChunks();
            long requestsPerSecond = partition.measureShard(shard, replica -> (long) replica.requestsPerSecond());
            if (chunkCount > limits.maxShardChunks()) {
                reason = chunkCount + " chunks exceed shard.max_chunks";
            } else if (requestsPerSecond > limits.maxShardRequestsPerSecond() && chunkCount >= MIN_SPLIT_CHUNKS) {
                reason = requestsPerSecond + " requests/s exceed shard.max_requests_per_second";
            } else {
                return false;
            }
        } else if (partition.busiestWorkspaceWritesPerSecond() > limits.hotWorkspaceWritesPerSecond()
                && KeyRanges.containsKey(set.getRange(), partition.busiestWorkspaceKey())
                && !isImporting(partition, limits)) {
            workspaceKey = partition.busiestWorkspaceKey();
            reason = (long) partition.busiestWorkspaceWritesPerSecond()
                    + " writes/s of one workspace exceed partition.hot_workspace_writes_per_second";
        } else if (set.sizeBytes() > limits.maxPartitionBytes()) {
            reason = set.sizeBytes() + " bytes exceed partition.max_bytes";
        } else if (partition.writesPerSecond() > limits.maxPartitionWritesPerSecond()
                && set.countChunks() >= MIN_SPLIT_CHUNKS) {
            reason = (long) partition.writesPerSecond() + " writes/s exceed partition.max_writes_per_second";
        } else {
            return false;
        }
        round.addStep(new Step.StartSplit(set.getSubject(), role, set.getRange(), workspaceKey, reason));
        return true;
    }

    /**
     * Isolating a workspace copies its shards twice without dividing them, and delays the splits by size that give an
     * import more embedding owners. See journal/cluster-bottlenecks.md.
     */
    private static boolean isImporting(PartitionView partition, PlannerLimits limits) {
        return partition.replicas().values().stream()
                .anyMatch(replica -> replica.pendingCount() > MIN_IMPORT_BACKLOG_CHUNKS
                        || replica.chunkCount() > limits.maxShardChunks());
    }

    /** Splits the largest sets while there are too few for every node to be near the mean, once the pool is quiet. */
    private static void planSpreadingSplits(Round round, NodePool pool, List<ReplicaSet> candidates) {
        long replicaCount = 0;
        int nodeCount = 0;
        for (NodeLoad load : pool.getLoads()) {
            if (!load.isRetained() && load.replicaCount == 0) {
                continue;
            }
            if (load.node.health() != Health.STABLE || load.node.draining() || load.incomingCopyCount > 0) {
                return;
            }
            replicaCount += load.replicaCount;
            nodeCount++;
        }
        if (nodeCount == 0
                || NodePool.canSpreadEvenly(replicaCount, nodeCount)
                || round.view.pendingSplits().stream().anyMatch(split -> split.store() == Role.LOG)) {
            return;
        }
        List<ReplicaSet> largestFirst = candidates.stream()
                .filter(set -> set.countChunks() >= MIN_SPLIT_CHUNKS)
                .sorted(Comparator.comparingLong(ReplicaSet::countChunks).reversed())
                .limit(nodeCount)
                .toList();
        for (ReplicaSet set : largestFirst) {
            if (NodePool.canSpreadEvenly(replicaCount, nodeCount)) {
                return;
            }
            if (!round.isIdle(set)) {
                continue;
            }
            round.addStep(new Step.StartSplit(
                    set.getSubject(),
                    pool.role,
                    set.getRange(),
                    ByteString.EMPTY,
                    "too few shards for " + nodeCount + " nodes"));
            replicaCount += pool.replicationFactor;
        }
    }

    /** Returns true for a partition whose range is exactly one workspace, which cannot be divided. */
    private static boolean isOneWorkspacePartition(ReplicaSet set) {
        ByteString startKey = set.getRange().getStartKey();
        return set.shard() == null
                && startKey.size() > Long.BYTES
                && KeyRanges.containsRange(Keys.getPrefixRange(startKey), set.getRange());
    }
}
