package com.worthwise.control.state;

import com.worthwise.control.planner.ClusterView.PartitionView;
import com.worthwise.control.planner.Step;
import com.worthwise.protocol.message.OperationStatus;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.StoreReplicaStatus;
import com.worthwise.protocol.message.VerificationCounts;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;

/** The meters of the controller. The gauges are 0 on a node that does not lead the controller group. */
public final class ControlMetrics {
    private static final String PREFIX = "worthwise.control.";

    public final AtomicLong leader;
    public final AtomicLong upNodeCount;
    public final AtomicLong downNodeCount;
    final AtomicLong partitionCount;
    final AtomicLong leaderlessPartitionCount;
    final AtomicLong shardCount;
    final AtomicLong degradedShardCount;
    final AtomicLong unavailableShardCount;
    final AtomicLong transitionCount;
    public final AtomicLong runningOperationCount;
    public final Counter heartbeats;
    public final Counter planningRounds;
    public final Counter plannerVisits;

    private final Counter verificationDifferences;
    private final MeterRegistry registry;
    private final List<AtomicLong> gauges = new ArrayList<>();

    public ControlMetrics(MeterRegistry registry) {
        this.registry = registry;
        leader = createGauge("leader", "1 on the leader of the controller group");
        upNodeCount = createGauge("nodes.up", "Nodes that send heartbeats");
        downNodeCount = createGauge("nodes.down", "Registered nodes that send no heartbeats");
        partitionCount = createGauge("partitions", "Log partitions");
        leaderlessPartitionCount = createGauge("partitions.leaderless", "Log partitions without a leader");
        shardCount = createGauge("shards", "Store shards");
        degradedShardCount =
                createGauge("shards.degraded", "Store shards and log partitions with a replica that does not serve");
        unavailableShardCount = createGauge("shards.unavailable", "Store shards without a serving replica");
        transitionCount = createGauge("transitions", "Running splits, moves and repairs of store shards");
        runningOperationCount =
                createGauge("operations.running", "Running splits, verifications, drains and compactions");
        heartbeats = createCounter("heartbeats", "Heartbeats that the controller accepted");
        verificationDifferences = createCounter(
                "verification.differences", "Missing, orphaned and mismatched rows that verifications found");
        planningRounds = createCounter("planner.rounds", "Planning rounds");
        plannerVisits = createCounter("planner.visits", "Shards and nodes that the planner examined");
    }

    public void countStep(Step step, boolean succeeded) {
        registry.counter(
                        PREFIX + "steps",
                        "step",
                        step.getClass().getSimpleName(),
                        "outcome",
                        succeeded ? "succeeded" : "failed")
                .increment();
    }

    public void countFinishedOperation(OperationStatus status) {
        VerificationCounts counts = status.getVerification();
        verificationDifferences.increment(
                (double) (counts.getMissingCount() + counts.getOrphanedCount() + counts.getMismatchedCount()));
        registry.counter(
                        PREFIX + "operations.finished",
                        "kind",
                        status.getKind(),
                        "outcome",
                        status.getState().name().toLowerCase(Locale.ROOT))
                .increment();
    }

    public void updateShardGauges(List<PartitionView> partitions) {
        long leaderlessCount = 0;
        long totalShardCount = 0;
        long degradedCount = 0;
        long unavailableCount = 0;
        long totalTransitionCount = 0;
        for (PartitionView partition : partitions) {
            leaderlessCount += partition.group().leaderAddress().isEmpty() ? 1 : 0;
            degradedCount +=
                    partition.group().members().stream().allMatch(member -> member.learner() || member.caughtUp())
                            ? 0
                            : 1;
            totalTransitionCount += partition.descriptor().getTransitionsCount();
            totalShardCount += partition.descriptor().getShardsCount();
            for (ShardDescriptor shard : partition.descriptor().getShardsList()) {
                long servingCount = shard.getReplicasList().stream()
                        .filter(replica -> partition.hasState(replica, StoreReplicaStatus.State.SERVING))
                        .count();
                degradedCount += servingCount < shard.getReplicasCount() ? 1 : 0;
                unavailableCount += servingCount == 0 ? 1 : 0;
            }
        }
        partitionCount.set(partitions.size());
        leaderlessPartitionCount.set(leaderlessCount);
        shardCount.set(totalShardCount);
        degradedShardCount.set(degradedCount);
        unavailableShardCount.set(unavailableCount);
        transitionCount.set(totalTransitionCount);
    }

    public void resetGauges() {
        gauges.forEach(gauge -> gauge.set(0));
    }

    private AtomicLong createGauge(String name, String description) {
        AtomicLong value = new AtomicLong();
        Gauge.builder(PREFIX + name, value, AtomicLong::get)
                .description(description)
                .register(registry);
        gauges.add(value);
        return value;
    }

    private Counter createCounter(String name, String description) {
        return Counter.builder(PREFIX + name).description(description).register(registry);
    }
}
