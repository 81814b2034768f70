package com.worthwise.control.planner;

import com.worthwise.control.planner.ClusterView.Health;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.StoreTrait;
import com.worthwise.protocol.message.Role;
import java.util.Comparator;
import java.util.List;

/** Splits the largest sets of a role when no move can bring every node near the mean. Runs after balancing. */
final class SpreadRules {
    /** A shard below this share of a vector shard's chunk limit is not worth a wider fan-out of searches. */
    private static final double MIN_UNEVEN_SHARD_FILL = 0.0625;

    private SpreadRules() {}

    static void planSplits(PlanningRound round, NodePool pool) {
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
                || round.view.overloaded()
                || !round.view.nodeCountSettled()
                || round.isSplitting(pool.role)) {
            return;
        }
        // A partition cannot be divided inside a workspace, which is the usual cause of its excess size.
        boolean uneven = pool.role != Role.LOG && !pool.isImporting() && ExchangeRules.hasUnevenData(pool);
        if (!uneven && NodePool.canSpreadEvenly(replicaCount, nodeCount)) {
            return;
        }
        double maxChunkCount = Math.max(
                pool.computeMean(load -> load.chunkCount) / 2,
                MIN_UNEVEN_SHARD_FILL
                        * (double) round.getPool(StoreTrait.SCANS.getStore()).getMaxChunkCount(KeyRanges.ALL_KEYS));
        FanOutLimit fanOutLimit = new FanOutLimit(round, pool, uneven ? 2 : 1);
        for (ReplicaSet set : listLargestSets(round, pool, nodeCount)) {
            double chunkCount = (double) set.load().chunkCount();
            boolean oversized = uneven && chunkCount > maxChunkCount;
            if (!oversized && NodePool.canSpreadEvenly(replicaCount, nodeCount)) {
                return;
            }
            int partCount = oversized ? SplitRules.countParts(chunkCount, SplitRules.PART_FILL * maxChunkCount) : 2;
            partCount = fanOutLimit.reserveParts(set, partCount);
            if (partCount < 2) {
                continue;
            }
            round.addStep(set.createSplit(
                    partCount,
                    0,
                    (oversized ? "too large a shard for " : "too few shards for ") + nodeCount + " nodes"));
            replicaCount += (partCount - 1L) * pool.replicationFactor;
        }
    }

    private static List<ReplicaSet> listLargestSets(PlanningRound round, NodePool pool, int maxCount) {
        return pool.movableSets.stream()
                .filter(set ->
                        set.load().chunkCount() >= SplitRules.MIN_SPLIT_CHUNKS && SplitRules.isSplittable(round, set))
                .sorted(Comparator.comparingLong(set -> -set.load().chunkCount()))
                .limit(maxCount)
                .toList();
    }
}
