package com.worthwise.control.state;

import com.worthwise.control.planner.ClusterView.PartitionView;
import com.worthwise.control.planner.Step;
import com.worthwise.protocol.message.OperationStatus;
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
    final AtomicLong shardCount;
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
        shardCount = createGauge("shards", "Store shards");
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
        partitionCount.set(partitions.size());
        shardCount.set(partitions.stream()
                .mapToLong(partition -> partition.descriptor().getShardsCount())
                .sum());
        transitionCount.set(partitions.stream()
                .mapToLong(partition -> partition.descriptor().getTransitionsCount())
                .sum());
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
