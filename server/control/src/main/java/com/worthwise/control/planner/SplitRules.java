package com.worthwise.control.planner;

import com.google.protobuf.ByteString;
import com.worthwise.control.planner.ClusterView.GroupView;
import com.worthwise.control.planner.ClusterView.MemberView;
import com.worthwise.control.planner.ClusterView.PartitionView;
import com.worthwise.control.planner.ClusterView.PendingSplit;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Starts the splits that a policy proposes, and advances those that operations wait for. */
final class SplitRules {
    /** Load and spreading never split a shard below this size: halving a few hot documents gains nothing. */
    static final long MIN_SPLIT_CHUNKS = 1000;

    /** The share of a size limit that the parts of a split are to reach. */
    static final double PART_FILL = 0.75;

    /** The pending chunks of a shard that indicate an import. */
    static final long MIN_IMPORT_BACKLOG_CHUNKS = 100_000;

    static final int MAX_PART_COUNT = 8;

    /** The chunks of a node, relative to the mean, up to which the parts of a split stay on it. */
    private static final double MAX_IN_PLACE_FILL = 1.3;

    private SplitRules() {}

    /** Returns the number of parts for a split that brings {@code total} down to {@code partLimit} for each. */
    static int countParts(double total, double partLimit) {
        return Math.clamp((long) Math.ceil(total / partLimit), 2, MAX_PART_COUNT);
    }

    static void planPendingSplits(PlanningRound round) {
        Map<Long, List<PendingSplit>> splitsByPartitionId = round.view.pendingSplits().stream()
                .filter(split -> !split.splitKey().isEmpty())
                .collect(Collectors.groupingBy(split -> split.stepTarget().partitionId()));
        for (PartitionView partition : round.view.partitions()) {
            List<PendingSplit> splits = splitsByPartitionId.get(partition.getPartitionId());
            if (splits == null || partition.group().leaderAddress().isEmpty()) {
                continue;
            }
            for (ShardDescriptor shard : partition.descriptor().getShardsList()) {
                List<KeyRange> ranges = divideRange(shard, splits);
                if (ranges.size() > 1) {
                    planShardSplit(round, partition, shard, ranges);
                }
            }
            splits.stream()
                    .filter(split -> split.store() == Role.LOG)
                    .forEach(split -> planPartitionSplit(round, partition, split.splitKey()));
        }
    }

    /** Returns true if an operation waits for a split of {@code shard}. */
    static boolean isAwaited(PlanningRound round, ShardDescriptor shard) {
        return round.view.pendingSplits().stream()
                .anyMatch(split -> split.store() == shard.getStore()
                        && !split.splitKey().isEmpty()
                        && isDividedBy(shard, split.splitKey()));
    }

    /** Starts the splits that {@code policy} returns, up to one running split for each node of {@code pool}. */
    static void startSplits(
            PlanningRound round, NodePool pool, Function<ReplicaSet, Optional<Step.StartSplit>> policy) {
        long pendingCount = round.view.pendingSplits().stream()
                .filter(split -> split.store() == pool.role)
                .map(PendingSplit::stepTarget)
                .distinct()
                .count();
        pool.movableSets.stream()
                .filter(set -> isSplittable(round, set))
                .flatMap(set -> policy.apply(set).stream())
                .limit(Math.max(0, pool.getLoads().size() - pendingCount))
                .forEach(round::addStep);
    }

    static boolean isSplittable(PlanningRound round, ReplicaSet set) {
        return round.isIdle(set)
                && !round.view.unsplittableStepTargets().contains(set.getStepTarget())
                && !isOneWorkspacePartition(set);
    }

    /** Divides {@code shard} at every key that its store or the log waits for, so that one copy serves them all. */
    private static List<KeyRange> divideRange(ShardDescriptor shard, List<PendingSplit> splits) {
        List<ByteString> splitKeys = splits.stream()
                .filter(split -> split.store() == Role.LOG || split.store() == shard.getStore())
                .map(PendingSplit::splitKey)
                .filter(key -> isDividedBy(shard, key))
                .distinct()
                .sorted(Keys::compareKeys)
                .toList();
        List<KeyRange> ranges = new ArrayList<>();
        ByteString startKey = shard.getRange().getStartKey();
        for (ByteString key : splitKeys) {
            ranges.add(KeyRanges.createRange(startKey, key));
            startKey = key;
        }
        ranges.add(KeyRanges.createRange(startKey, shard.getRange().getEndKey()));
        return ranges;
    }

    private static boolean isDividedBy(ShardDescriptor shard, ByteString key) {
        return KeyRanges.containsKey(shard.getRange(), key)
                && !shard.getRange().getStartKey().equals(key);
    }

    private static void planPartitionSplit(PlanningRound round, PartitionView partition, ByteString splitKey) {
        GroupView group = partition.group();
        if (ShardTables.listAllShards(partition.descriptor()).stream().noneMatch(shard -> isDividedBy(shard, splitKey))
                && partition.descriptor().getTransitionsCount() == 0
                && !round.hasStepInPartition(group.groupId())
                && group.members().size() <= PlannerLimits.getReplicationFactor(Role.LOG)
                && group.members().stream().noneMatch(MemberView::learner)) {
            round.addStep(new Step.SplitPartition(StepTarget.ofGroup(group.groupId()), group, splitKey));
        }
    }

    private static void planShardSplit(
            PlanningRound round, PartitionView partition, ShardDescriptor shard, List<KeyRange> ranges) {
        NodePool pool = round.getPool(shard.getStore());
        StepTarget stepTarget = StepTarget.ofShard(partition.getPartitionId(), shard);
        if (round.findStep(StepTarget.ofGroup(stepTarget.partitionId())) instanceof Step.SplitPartition
                || !round.isReadyToSplit(partition, shard, pool)) {
            return;
        }
        ReplicaLoad load = ReplicaLoad.ofShard(partition, shard);
        List<String> addresses = Transitions.listAddresses(shard.getReplicasList());
        if (canSplitInPlace(round, shard, load, ranges)) {
            if (addresses.stream()
                    .allMatch(address -> pool.isDestination(pool.getLoad(address), NodePool.Priority.REQUIRED))) {
                // The embedding owners alternate.
                List<Step.SplitPart> parts = IntStream.range(0, ranges.size())
                        .mapToObj(index -> new Step.SplitPart(
                                ranges.get(index), index % 2 == 0 ? addresses : addresses.reversed()))
                        .toList();
                round.addShardStep(new Step.SplitShard(stepTarget, shard, parts), load);
            }
            return;
        }
        // The parts are placed by the load after the cut-over, when the source's replicas are gone.
        round.countShard(shard, -1, load);
        List<Step.SplitPart> parts = placeParts(pool, partition, load, ranges, dominatesLogNodes(round, partition));
        round.countShard(shard, 1, load);
        if (parts.size() == ranges.size()) {
            round.addShardStep(new Step.SplitShard(stepTarget, shard, parts), load);
        }
    }

    /**
     * A shard of whole workspaces that has grown with the rest of the cluster stays in its placement group. One of a workspace that
     * is spread evenly over all nodes stays too, because any other placement would be followed by exchanges.
     */
    private static boolean canSplitInPlace(
            PlanningRound round, ShardDescriptor shard, ReplicaLoad load, List<KeyRange> ranges) {
        NodePool pool = round.getPool(shard.getStore());
        boolean outgrown = load.chunkCount() > pool.getMaxChunkCount(shard.getRange())
                || round.view.pendingSplits().stream()
                        .anyMatch(split -> split.store() == Role.LOG && isDividedBy(shard, split.splitKey()));
        double maxChunkCount = MAX_IN_PLACE_FILL * pool.computeMean(node -> node.chunkCount);
        boolean spreadEvenly = load.hasSiblings()
                && pool.listAvailableNodes().stream().allMatch(node -> node.getSiblingCount(load) > 0)
                && !ExchangeRules.hasUnevenData(pool)
                && shard.getReplicasList().stream()
                        .map(Replica::getAddress)
                        .allMatch(address -> pool.isRetained(address)
                                && pool.getLoad(address).hasIndexMemory(load)
                                && pool.hasDiskSpace(
                                        pool.getLoad(address), load.sizeBytes(), NodePool.Priority.OPTIONAL));
        return (spreadEvenly || (outgrown && ranges.stream().noneMatch(ReplicaLoad::dividesWorkspace)))
                && shard.getReplicasList().stream()
                        .map(Replica::getAddress)
                        .allMatch(address -> pool.isRetained(address)
                                && pool.getHealth(address).isUp()
                                && (double) pool.getLoad(address).chunkCount <= maxChunkCount
                                && pool.hasDiskSpace(
                                        pool.getLoad(address), load.sizeBytes(), NodePool.Priority.REQUIRED));
    }

    /** Returns true if the partition has, or an import may give it, more data than the mean log node. */
    private static boolean dominatesLogNodes(PlanningRound round, PartitionView partition) {
        NodePool pool = round.getPool(Role.LOG);
        return pool.isImporting()
                || (double) round.getGroupLoad(partition.group()).chunkCount()
                        > pool.computeMean(node -> node.chunkCount);
    }

    /** Returns fewer parts than {@code ranges} if too few nodes are free. Leaves {@code pool} unchanged. */
    private static List<Step.SplitPart> placeParts(
            NodePool pool,
            PartitionView partition,
            ReplicaLoad load,
            List<KeyRange> ranges,
            boolean dominatesLogNodes) {
        List<Step.SplitPart> parts = new ArrayList<>();
        for (KeyRange range : ranges) {
            ReplicaLoad partLoad = load.estimatePart(range, ranges.size());
            // Parts on the same nodes would divide neither the load nor the growth that caused the split.
            List<List<String>> avoided = new ArrayList<>();
            parts.forEach(part -> avoided.add(part.addresses()));
            if (partLoad.hasSiblings() && dominatesLogNodes) {
                // The log cannot divide the workspace, so these nodes already store and send all of it.
                avoided.add(partition.group().listAddresses());
            }
            List<String> addresses = pool.chooseReplicaSet(partLoad, avoided);
            if (addresses.isEmpty()) {
                break;
            }
            pool.countReplicaSet(addresses, 1, partLoad);
            pool.reserveDiskSpace(addresses, partLoad.sizeBytes());
            parts.add(new Step.SplitPart(range, addresses));
        }
        for (Step.SplitPart part : parts) {
            ReplicaLoad partLoad = load.estimatePart(part.range(), ranges.size());
            pool.countReplicaSet(part.addresses(), -1, partLoad);
            pool.reserveDiskSpace(part.addresses(), -partLoad.sizeBytes());
        }
        return parts;
    }

    /** Returns true for a partition whose range is exactly one workspace, which cannot be divided. */
    private static boolean isOneWorkspacePartition(ReplicaSet set) {
        ByteString startKey = set.getRange().getStartKey();
        return set.shard() == null
                && startKey.size() > Long.BYTES
                && KeyRanges.containsRange(Keys.getPrefixRange(startKey), set.getRange());
    }
}
