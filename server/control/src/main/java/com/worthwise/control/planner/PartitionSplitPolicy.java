package com.worthwise.control.planner;

import com.worthwise.control.planner.ClusterView.PartitionView;
import com.worthwise.control.planner.ClusterView.ReplicaView;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.message.Role;
import java.util.Optional;

/** Decides which log partitions are split for their size, their write rate or a hot workspace. */
final class PartitionSplitPolicy {
    private static final long MIN_IMPORT_CHUNKS_PER_SECOND = 1000;

    /** Of {@code partition.hot_workspace_writes_per_second}: what the other workspaces must write for a split by load. */
    private static final double MIN_OTHER_WRITE_SHARE = 0.1;

    private PartitionSplitPolicy() {}

    static Optional<Step.StartSplit> proposeSplit(PlanningRound round, ReplicaSet set) {
        return checkLimits(set, round.limits).filter(_ -> !hasUrgentShardWork(round, set.partition()));
    }

    private static Optional<Step.StartSplit> checkLimits(ReplicaSet set, PlannerLimits limits) {
        PartitionView partition = set.partition();
        // A workspace's log cannot be divided, so a split around the only busy one copies its stores and relieves
        // nothing.
        boolean hasSeveralBusyWorkspaces = partition.otherWritesPerSecond()
                >= MIN_OTHER_WRITE_SHARE
                        * (double) Math.min(limits.hotWorkspaceWritesPerSecond(), limits.maxPartitionWritesPerSecond());
        if (hasSeveralBusyWorkspaces
                && partition.busiestWorkspaceWritesPerSecond() > limits.hotWorkspaceWritesPerSecond()
                && KeyRanges.containsKey(set.getRange(), partition.busiestWorkspaceKey())) {
            return Optional.of(new Step.StartSplit(
                    set.getStepTarget(),
                    Role.LOG,
                    set.getRange(),
                    partition.busiestWorkspaceKey(),
                    2,
                    0,
                    (long) partition.busiestWorkspaceWritesPerSecond()
                            + " writes/s of one workspace exceed partition.hot_workspace_writes_per_second"));
        }
        if (set.load().sizeBytes() > limits.maxPartitionBytes()) {
            return Optional.of(set.createSplit(2, 0, set.load().sizeBytes() + " bytes exceed partition.max_bytes"));
        }
        if (hasSeveralBusyWorkspaces
                && partition.writesPerSecond() > limits.maxPartitionWritesPerSecond()
                && set.load().chunkCount() >= SplitRules.MIN_SPLIT_CHUNKS) {
            return Optional.of(set.createSplit(
                    2, 0, (long) partition.writesPerSecond() + " writes/s exceed partition.max_writes_per_second"));
        }
        return Optional.empty();
    }

    /**
     * A partition split copies a shard of each store, possibly without dividing its data, and a shard has one transition
     * at a time. So it yields to imports and to the splits by size and load. See journal/placement-by-load.md.
     */
    private static boolean hasUrgentShardWork(PlanningRound round, PartitionView partition) {
        // An import adds several chunks with each write, and edits add a fraction of one.
        double importChunksPerSecond = Math.max(MIN_IMPORT_CHUNKS_PER_SECOND, partition.writesPerSecond());
        return partition.descriptor().getTransitionsCount() > 0
                // The replicas of a recent cut-over have no averages yet.
                || partition.descriptorAgeMillis() < 2 * round.limits.loadWindowMillis()
                || round.hasStepInPartition(partition.getPartitionId())
                || (double) partition.measurePartition(ReplicaView::getPeakAddedChunksPerSecond) > importChunksPerSecond
                || partition.descriptor().getShardsList().stream()
                        .anyMatch(shard -> partition.measureShard(shard, ReplicaView::chunkCount)
                                > round.getPool(shard.getStore()).getMaxChunkCount(shard.getRange()))
                || partition.replicas().values().stream().anyMatch(replica -> isOverloaded(replica, round.limits));
    }

    private static boolean isOverloaded(ReplicaView replica, PlannerLimits limits) {
        return replica.pendingCount() > SplitRules.MIN_IMPORT_BACKLOG_CHUNKS
                || (replica.recentRates().loopMicrosPerSecond() > limits.maxBusyMicrosPerSecond()
                        && replica.chunkCount() >= SplitRules.MIN_SPLIT_CHUNKS);
    }
}
