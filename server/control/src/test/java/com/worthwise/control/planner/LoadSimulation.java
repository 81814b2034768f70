package com.worthwise.control.planner;

import com.worthwise.control.planner.ClusterView.GroupView;
import com.worthwise.control.planner.ClusterView.NodeView;
import com.worthwise.control.planner.ClusterView.PartitionView;
import com.worthwise.control.planner.ClusterView.ReplicaRates;
import com.worthwise.control.planner.ClusterView.ReplicaView;
import com.worthwise.control.state.ControlSettings;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.StoreReplicaStatus.State;
import com.worthwise.runtime.settings.Settings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.ToDoubleFunction;

/**
 * Runs the planner with its default settings against a {@link WorkloadModel}, one round a second. A copy ends only once
 * it has overtaken the growth of its range, and its target takes disk space beside the source.
 */
final class LoadSimulation {
    private static final double COPY_CHUNKS_PER_SECOND_PER_REPLICA = 30_000;
    private static final double COPY_CHUNKS_PER_SECOND_PER_STORE = 80_000;

    final WorkloadModel workload = new WorkloadModel();
    final PlannerHarness harness;
    long diskBytes = PlannerHarness.DISK_BYTES;
    long peakUsedDiskBytes;
    long peakShardChunkCount;

    /** The highest ratio of a shard's chunks to its limit. */
    double peakShardFill;
    /** The chunks that all new vector replicas had at their cut-over. */
    long copiedVectorCount;

    private final SplittableRandom random = new SplittableRandom(1);
    private long largeWritesPerSecond;
    private final Map<Long, ReplicaView> servingReplicas = new HashMap<>();
    private final Map<Long, Double> copiedCountsByReplicaId = new HashMap<>();

    LoadSimulation(int nodeCount) {
        harness = PlannerHarness.createCluster(nodeCount, 2 * nodeCount);
        harness.limits = ControlSettings.readLimits(Settings.DEFAULTS);
        harness.splitKeyFinder = workload::findSplitKeys;
        harness.viewFilter = this::addLoad;
        runSeconds(10);
    }

    /** Returns the steps of this period that started a copy. */
    List<Step> runSeconds(int secondCount) {
        List<Step> steps = new ArrayList<>();
        for (int second = 0; second < secondCount; second++) {
            workload.advanceSecond();
            long writesPerSecond = Math.round(workload.large.getWritesPerSecond());
            largeWritesPerSecond = Math.min(
                    writesPerSecond,
                    updateAverage(largeWritesPerSecond, writesPerSecond, 3 * harness.limits.loadWindowMillis()));
            harness.model.listShards().forEach(this::advanceShard);
            List<ShardDescriptor> targets = listTargets();
            advanceCopies(targets);
            updateDisks(targets);
            steps.addAll(harness.runRound());
        }
        steps.removeIf(step -> !(step instanceof Step.MoveShard
                || step instanceof Step.SplitShard
                || step instanceof Step.AddLearner));
        return steps;
    }

    List<ShardDescriptor> listLargeShards(Role store) {
        return harness.model.listShards().stream()
                .filter(shard -> shard.getStore() == store
                        && KeyRanges.isOverlapping(shard.getRange(), WorkloadModel.LARGE_RANGE))
                .toList();
    }

    /** Returns, for each node that is not draining, the sum of {@code measure} over its replicas of {@code role}. */
    DoubleSummaryStatistics summarizeNodes(Role role, ToDoubleFunction<KeyRange> measure) {
        Map<String, Double> totals = sumByNode(role, measure);
        return harness.nodes.values().stream()
                .filter(node -> !node.draining())
                .mapToDouble(node -> totals.getOrDefault(node.address(), 0.0))
                .summaryStatistics();
    }

    private Map<String, Double> sumByNode(Role role, ToDoubleFunction<KeyRange> measure) {
        Map<String, Double> totals = new HashMap<>();
        BiConsumer<KeyRange, List<Replica>> adder = (range, replicas) -> replicas.forEach(
                replica -> totals.merge(replica.getAddress(), measure.applyAsDouble(range), Double::sum));
        if (role == Role.LOG) {
            harness.model
                    .partitions
                    .values()
                    .forEach(partition -> adder.accept(partition.descriptor.getRange(), partition.listMembers()));
        }
        harness.model.listShards().stream()
                .filter(shard -> shard.getStore() == role)
                .forEach(shard -> adder.accept(shard.getRange(), shard.getReplicasList()));
        return totals;
    }

    private void advanceShard(ShardDescriptor shard) {
        long chunkCount = workload.countChunks(shard.getRange());
        peakShardChunkCount = Math.max(peakShardChunkCount, chunkCount);
        peakShardFill = Math.max(
                peakShardFill,
                (double) chunkCount
                        / (double) harness.limits.getMaxChunkCount(
                                shard.getStore(),
                                shard.getRange(),
                                2 * (workload.large.chunkCount + workload.small.chunkCount) / harness.nodes.size(),
                                0));
        ReplicaRates demand = workload.computeRates(shard.getStore(), shard.getRange());
        for (Replica replica : shard.getReplicasList()) {
            ReplicaView previous = servingReplicas.get(replica.getReplicaId());
            ReplicaRates sample = new ReplicaRates(
                    Math.min(1_000_000, addNoise(demand.loopMicrosPerSecond())),
                    addNoise(demand.readMicrosPerSecond()),
                    addNoise(demand.addedChunksPerSecond()));
            long windowMillis = harness.limits.loadWindowMillis();
            servingReplicas.put(
                    replica.getReplicaId(),
                    new ReplicaView(
                            State.SERVING,
                            chunkCount,
                            0,
                            workload.computeBytes(shard.getStore(), shard.getRange()),
                            previous == null ? sample : updateAverages(previous.rates(), sample, windowMillis),
                            previous == null
                                    ? sample
                                    : updateAverages(previous.recentRates(), sample, windowMillis / 4),
                            previous == null ? 0 : previous.stateMillis() + 1000,
                            0));
        }
    }

    private long addNoise(long value) {
        return Math.round((double) value * random.nextDouble(0.7, 1.3));
    }

    private static ReplicaRates updateAverages(ReplicaRates averages, ReplicaRates sample, long windowMillis) {
        return new ReplicaRates(
                updateAverage(averages.loopMicrosPerSecond(), sample.loopMicrosPerSecond(), windowMillis),
                updateAverage(averages.readMicrosPerSecond(), sample.readMicrosPerSecond(), windowMillis),
                updateAverage(averages.addedChunksPerSecond(), sample.addedChunksPerSecond(), windowMillis));
    }

    private static long updateAverage(long average, long sample, long windowMillis) {
        return average + (sample - average) * 1000 / windowMillis;
    }

    /** Returns the targets of all transitions, with their new replicas only. */
    private List<ShardDescriptor> listTargets() {
        return harness.model.partitions.values().stream()
                .flatMap(partition -> partition.descriptor.getTransitionsList().stream())
                .flatMap(transition -> transition.getTargetsList().stream())
                .map(target -> target.toBuilder()
                        .clearReplicas()
                        .addAllReplicas(target.getReplicasList().stream()
                                .filter(replica -> !servingReplicas.containsKey(replica.getReplicaId()))
                                .toList())
                        .build())
                .toList();
    }

    private void advanceCopies(List<ShardDescriptor> targets) {
        List<String> copyingStores = targets.stream()
                .flatMap(target -> target.getReplicasList().stream()
                        .filter(harness.model::isCopying)
                        .map(replica -> replica.getAddress() + target.getStore()))
                .toList();
        for (ShardDescriptor target : targets) {
            long chunkCount = workload.countChunks(target.getRange());
            for (Replica replica : target.getReplicasList()) {
                if (!harness.model.isCopying(replica)) {
                    continue;
                }
                double rate = Math.min(
                        COPY_CHUNKS_PER_SECOND_PER_REPLICA,
                        COPY_CHUNKS_PER_SECOND_PER_STORE
                                / Collections.frequency(copyingStores, replica.getAddress() + target.getStore()));
                boolean finished =
                        copiedCountsByReplicaId.merge(replica.getReplicaId(), rate, Double::sum) >= (double) chunkCount;
                harness.model.setCopyTicks(replica, finished ? 1 : 2);
                copiedVectorCount += finished && target.getStore() == Role.VECTOR ? chunkCount : 0;
            }
        }
    }

    private void updateDisks(List<ShardDescriptor> targets) {
        Map<String, Long> usedBytes = new HashMap<>();
        for (Role role : PlannerHarness.ROLES) {
            sumByNode(role, range -> (double) workload.computeBytes(role, range))
                    .forEach((address, sizeBytes) -> usedBytes.merge(address, sizeBytes.longValue(), Long::sum));
        }
        for (ShardDescriptor target : targets) {
            target.getReplicasList()
                    .forEach(replica -> usedBytes.merge(
                            replica.getAddress(),
                            workload.computeBytes(target.getStore(), target.getRange()),
                            Long::sum));
        }
        peakUsedDiskBytes = Math.max(peakUsedDiskBytes, Collections.max(usedBytes.values()));
        harness.nodes.replaceAll((address, node) -> new NodeView(
                address,
                node.roles(),
                node.failureDomain(),
                node.health(),
                node.draining(),
                diskBytes - usedBytes.getOrDefault(address, 0L),
                diskBytes));
    }

    private PartitionView addLoad(PartitionView view) {
        view.replicas().replaceAll((replicaId, replica) -> servingReplicas.getOrDefault(replicaId, replica));
        KeyRange range = view.descriptor().getRange();
        GroupView group = view.group();
        return new PartitionView(
                view.descriptor(),
                new GroupView(
                        group.groupId(),
                        group.membershipIndex(),
                        group.leaderAddress(),
                        group.members(),
                        workload.computeBytes(Role.LOG, range)),
                view.replicas(),
                view.replicas().values().stream()
                        .mapToLong(ReplicaView::stateMillis)
                        .min()
                        .orElse(0),
                workload.measureRange(
                        range,
                        population -> population == workload.large
                                ? (double) largeWritesPerSecond
                                : population.getWritesPerSecond()),
                WorkloadModel.LARGE_WORKSPACE_KEY,
                WorkloadModel.computeLargeShare(range) * (double) largeWritesPerSecond,
                workload.measureRange(
                        range, population -> population == workload.large ? 0 : population.getWritesPerSecond()));
    }
}
