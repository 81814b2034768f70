package com.worthwise.control.planner;

import com.worthwise.control.planner.ClusterView.ReplicaView;
import com.worthwise.protocol.StoreTrait;
import java.util.Objects;
import java.util.Optional;
import java.util.function.ToLongFunction;

/** Decides which shards of one store are split for their size, growth or load. See journal/placement-by-load.md. */
final class ShardSplitPolicy {
    /** A shard that would exceed its limit within this time is split now, while the copy is short. */
    private static final long EARLY_SPLIT_SECONDS = 120;
    /** The parts of a split have capacity for this much further growth. */
    private static final long PROJECTION_SECONDS = 300;
    /** The same for the first split of a workspace, which copies far less than any later round of splits. */
    private static final long FIRST_PROJECTION_SECONDS = 600;

    /** Above the net growth from the edits that one loop can apply. */
    private static final long MIN_IMPORT_CHUNKS_PER_SECOND = 4000;

    private static final double MIN_EARLY_SPLIT_FILL = 0.125;
    private static final long MIN_LARGE_WORKSPACE_CHUNKS = 1_000_000;

    /** A search of a smaller part of a workspace costs hardly less, so a split would multiply the load. */
    private static final long MIN_SEARCHED_PART_CHUNKS = 200_000;

    /** New parts are busy with cold caches and indexing, and each further part adds work to every search. */
    private static final int RESPLIT_WINDOW_COUNT = 12;
    /** Below 1, so that the idle workspaces of a shard are divided too. */
    private static final double LOAD_SPLIT_WORK_SHARE = 0.9;

    private final NodePool pool;
    private final PlannerLimits limits;
    private final FanOutLimit fanOutLimit;
    private final long medianAddedChunksPerSecond;
    private final long medianLoopMicrosPerSecond;
    private final long medianChunkCount;
    private final boolean domainOutage;

    /** Of all stores of a node, since they share its cores. */
    private final double meanNodeMicrosPerSecond;

    ShardSplitPolicy(PlanningRound round, NodePool pool) {
        this.pool = pool;
        limits = round.limits;
        domainOutage = pool.hasDomainOutage();
        fanOutLimit = new FanOutLimit(round, pool, 1);
        medianAddedChunksPerSecond = computeMedian(pool, ReplicaView::getAddedChunksPerSecond);
        medianChunkCount = computeMedian(pool, ReplicaView::chunkCount);
        medianLoopMicrosPerSecond = computeMedian(pool, ReplicaView::getLoopMicrosPerSecond);
        meanNodeMicrosPerSecond = pool.computeMean(node -> round.getBusyMicrosPerSecond(node.getAddress()));
    }

    Optional<Step.StartSplit> proposeSplit(ReplicaSet set) {
        long chunkCount = set.load().chunkCount();
        long maxChunkCount = pool.getMaxChunkCount(set.getRange());
        boolean measured = set.hasServedFor(limits.loadWindowMillis()) && chunkCount >= SplitRules.MIN_SPLIT_CHUNKS;
        long addedChunksPerSecond = measured ? measureSet(set, ReplicaView::getAddedChunksPerSecond) : 0;
        long projectionSeconds = set.load().hasSiblings() ? PROJECTION_SECONDS : FIRST_PROJECTION_SECONDS;
        // Soon after an import starts, the sustained growth is far below the true one.
        double addedCount =
                measured ? (double) measureSet(set, ReplicaView::getRecentAddedChunksPerSecond) * projectionSeconds : 0;
        double projectedCount = (double) chunkCount + addedCount;
        double partChunkCount = SplitRules.PART_FILL * (double) maxChunkCount;
        int partCount = Math.max(
                SplitRules.countParts((double) chunkCount, partChunkCount),
                Math.min(SplitRules.countParts(projectedCount, partChunkCount), pool.getRetainedNodeCount()));
        if (measureSet(set, ReplicaView::getPeakAddedChunksPerSecond) > MIN_IMPORT_CHUNKS_PER_SECOND
                && addedChunksPerSecond > 2 * medianAddedChunksPerSecond) {
            partCount = fanOutLimit.roundUpParts(set, partCount);
        }
        if (chunkCount > maxChunkCount) {
            int requiredCount = SplitRules.countParts((double) chunkCount, partChunkCount);
            return Optional.of(set.createSplit(
                    Math.max(requiredCount, fanOutLimit.reserveParts(set, partCount)),
                    addedCount / projectedCount,
                    chunkCount + " chunks exceed shard.max_chunks"));
        }
        long maxIndexBytes = pool.getMaxShardIndexBytes();
        if (set.load().indexBytes() > maxIndexBytes && chunkCount >= SplitRules.MIN_SPLIT_CHUNKS) {
            return Optional.of(set.createSplit(
                    SplitRules.countParts(
                            (double) set.load().indexBytes(), SplitRules.PART_FILL * (double) maxIndexBytes),
                    0,
                    "its indexes exceed the memory of every node"));
        }
        if (needsEarlySplit(chunkCount, maxChunkCount, addedChunksPerSecond)) {
            return createOptionalSplit(
                    set,
                    partCount,
                    addedCount / projectedCount,
                    chunkCount + " chunks and " + addedChunksPerSecond + " more a second will exceed shard.max_chunks");
        }
        boolean importing = measureSet(set, ReplicaView::getPeakAddedChunksPerSecond) > MIN_IMPORT_CHUNKS_PER_SECOND
                || measureSet(set, ReplicaView::pendingCount) > SplitRules.MIN_IMPORT_BACKLOG_CHUNKS;
        if (measured && hasLargeWorkspace(set)) {
            return Optional.of(set.createSplit(
                    SplitRules.countParts((double) chunkCount, (double) (chunkCount - medianChunkCount) / 2),
                    0,
                    chunkCount + " chunks, against a median of " + medianChunkCount + ", indicate a large workspace"));
        }
        return measured && !domainOutage ? proposeSplitByLoad(set, partCount, importing) : Optional.empty();
    }

    /**
     * Hashing evens out small workspaces, so the excess of a shard over many equal ones is a large workspace. It is spread
     * before its searches begin, because a copy from two saturated nodes takes minutes.
     */
    private boolean hasLargeWorkspace(ReplicaSet set) {
        return StoreTrait.SCANS.appliesTo(pool.role)
                && !set.load().hasSiblings()
                && set.load().chunkCount() - medianChunkCount
                        >= Math.max(MIN_LARGE_WORKSPACE_CHUNKS, medianChunkCount / 2)
                && pool.getRetainedNodeCount() >= 4 * pool.replicationFactor
                && !pool.isImporting()
                && 4
                                * pool.movableSets.stream()
                                        .filter(other -> other.getRange()
                                                        .equals(other.partition()
                                                                .descriptor()
                                                                .getRange())
                                                && Math.abs(other.load().chunkCount() - medianChunkCount)
                                                        <= medianChunkCount / 4)
                                        .count()
                        >= 3L * pool.movableSets.size();
    }

    private Optional<Step.StartSplit> createOptionalSplit(
            ReplicaSet set, int partCount, double workShare, String reason) {
        int allowedCount = fanOutLimit.reserveParts(set, partCount);
        return allowedCount < 2 ? Optional.empty() : Optional.of(set.createSplit(allowedCount, workShare, reason));
    }

    /** An early split is a guess, made only if it can use other nodes and those are not growing just as fast. */
    private boolean needsEarlySplit(long chunkCount, long maxChunkCount, long addedChunksPerSecond) {
        return pool.getRetainedNodeCount() >= 2 * pool.replicationFactor
                && addedChunksPerSecond > 2 * medianAddedChunksPerSecond
                && (double) chunkCount >= MIN_EARLY_SPLIT_FILL * (double) maxChunkCount
                && chunkCount + addedChunksPerSecond * EARLY_SPLIT_SECONDS > maxChunkCount;
    }

    /** The load of a shard that is {@code importing} is temporary, so only a saturated loop then counts. */
    private Optional<Step.StartSplit> proposeSplitByLoad(ReplicaSet set, int minPartCount, boolean importing) {
        double partMicrosPerSecond = (double) limits.maxBusyMicrosPerSecond() / 2;
        long loopMicrosPerSecond = measureSet(set, ReplicaView::getLoopMicrosPerSecond);
        double busyMicrosPerSecond = (double) set.load().busyMicrosPerSecond();
        int partCount;
        String reason;
        boolean saturated = isLoopSaturated(set, loopMicrosPerSecond, importing);
        if (saturated) {
            partCount = SplitRules.countParts((double) loopMicrosPerSecond, partMicrosPerSecond);
            reason = "applying changes with " + loopMicrosPerSecond / 10_000
                    + "% of a core exceeds shard.max_busy_percent";
        } else if (!importing
                && (!set.load().hasSiblings() || set.hasServedFor(RESPLIT_WINDOW_COUNT * limits.loadWindowMillis()))
                && busyMicrosPerSecond > Math.max(2 * partMicrosPerSecond, 2 * meanNodeMicrosPerSecond)) {
            partCount = SplitRules.countParts(
                    busyMicrosPerSecond, Math.max(partMicrosPerSecond / 2, meanNodeMicrosPerSecond));
            if (StoreTrait.SCANS.appliesTo(pool.role) && set.load().hasSiblings()) {
                partCount = (int) Math.min(partCount, set.load().chunkCount() / MIN_SEARCHED_PART_CHUNKS);
                if (partCount < 2) {
                    return Optional.empty();
                }
            }
            reason = "a replica is busy for " + Math.round(busyMicrosPerSecond / 1000)
                    + " ms a second, and the mean node for " + Math.round(meanNodeMicrosPerSecond / 1000);
        } else {
            return Optional.empty();
        }
        partCount = Math.max(minPartCount, partCount);
        // An import only slows down, but edits that saturate a loop are refused.
        return saturated && !importing
                ? Optional.of(set.createSplit(partCount, LOAD_SPLIT_WORK_SHARE, reason))
                : createOptionalSplit(set, partCount, LOAD_SPLIT_WORK_SHARE, reason);
    }

    /**
     * If most loops are about as busy, the machines are the limit, and if only one replica is, its node is slow. More
     * loops then gain nothing. An import saturates any cluster. So it must be
     * concentrated on this shard, and not yet have two loops on each of the shard's nodes.
     */
    private boolean isLoopSaturated(ReplicaSet set, long loopMicrosPerSecond, boolean importing) {
        long limit = limits.maxBusyMicrosPerSecond();
        return loopMicrosPerSecond > Math.max(limit, (importing ? 4 : 2) * medianLoopMicrosPerSecond)
                && set.allReplicasMatch(replica -> replica.getLoopMicrosPerSecond() > limit / 3)
                && (!importing
                        || set.addresses().stream()
                                .anyMatch(address -> pool.getLoad(address).getSiblingCount(set.load()) < 2));
    }

    private static long measureSet(ReplicaSet set, ToLongFunction<ReplicaView> measure) {
        return set.partition().measureShard(Objects.requireNonNull(set.shard()), measure);
    }

    /** Returns the lower median over the shards, or 0 if there is no second shard to compare with. */
    private static long computeMedian(NodePool pool, ToLongFunction<ReplicaView> measure) {
        long[] values = pool.movableSets.stream()
                .mapToLong(set -> measureSet(set, measure))
                .sorted()
                .toArray();
        return values.length < 2 ? 0 : values[(values.length - 1) / 2];
    }
}
