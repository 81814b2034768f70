package com.worthwise.routing.health;

import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.HeartbeatResponse;
import com.worthwise.protocol.message.NodeProblem;
import com.worthwise.routing.ControllerLink;
import com.worthwise.routing.LogReachability;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;

/** The problems that one node knows of, and their metrics. Thread-safe. */
public final class ProblemMonitor implements ControllerLink.Participant {
    private static final Problem NO_CONTROLLER =
            new Problem(ProblemKind.CONTROLLER_UNREACHABLE, 1, "the controller has no leader that this node can reach");

    private final LogReachability reachability;
    private final List<Supplier<Optional<NodeProblem>>> sources = new CopyOnWriteArrayList<>();
    private volatile Supplier<String> stallReasonSource = () -> "";
    private volatile List<Problem> clusterProblems = List.of();
    private volatile boolean controllerReachable;

    public ProblemMonitor(MeterRegistry registry, LogReachability reachability) {
        this.reachability = reachability;
        for (ProblemKind kind : ProblemKind.values()) {
            createGauge("worthwise.problems", kind)
                    .description("Occurrences of a problem, at the controller's leader and at nodes that reach none")
                    .tag("kind", kind.formatName())
                    .register(registry);
        }
        createGauge("worthwise.control.partitions.leaderless", ProblemKind.PARTITION_UNAVAILABLE)
                .description("Log partitions without a leader")
                .register(registry);
        createGauge("worthwise.control.shards.unavailable", ProblemKind.SHARD_UNAVAILABLE)
                .description("Store shards without a serving replica")
                .register(registry);
        createGauge("worthwise.control.shards.degraded", ProblemKind.REDUNDANCY_REDUCED)
                .description("Available store shards and log partitions with a replica that does not serve")
                .register(registry);
    }

    /** {@code source} is called for each heartbeat, and must not block. */
    public void addSource(Supplier<Optional<NodeProblem>> source) {
        sources.add(source);
    }

    /** {@code source} returns why no partition is available, or an empty string. */
    public void setStallReasonSource(Supplier<String> source) {
        stallReasonSource = source;
    }

    /** The controller's leader calls it repeatedly, and with an empty list when its term ends. */
    public void setClusterProblems(List<Problem> problems) {
        clusterProblems = problems;
    }

    /** Returns what this node can establish without a controller. */
    public List<Problem> listOutageProblems() {
        int minorityCount = reachability.countPartitionsWithoutMajority();
        if (minorityCount > 0) {
            return createOutage(
                    minorityCount,
                    "this node reaches no majority of " + minorityCount + " log partitions, so their requests fail");
        }
        return stallReasonSource.get().isEmpty()
                ? List.of(NO_CONTROLLER)
                : createOutage(
                        reachability.countPartitions(),
                        "every log partition waits for missing nodes, so all requests fail");
    }

    @Override
    public void addToHeartbeat(HeartbeatRequest.Builder heartbeat) {
        sources.forEach(source -> source.get().ifPresent(heartbeat::addProblems));
    }

    @Override
    public void handleHeartbeatResponse(HeartbeatResponse response) {
        controllerReachable = true;
    }

    @Override
    public void handleHeartbeatFailure() {
        controllerReachable = false;
    }

    private static List<Problem> createOutage(int partitionCount, String detail) {
        return List.of(NO_CONTROLLER, new Problem(ProblemKind.PARTITION_UNAVAILABLE, partitionCount, detail));
    }

    private Gauge.Builder<Supplier<Number>> createGauge(String name, ProblemKind kind) {
        return Gauge.builder(
                name,
                () -> (controllerReachable ? clusterProblems : listOutageProblems())
                        .stream()
                                .filter(problem -> problem.kind() == kind)
                                .mapToInt(Problem::count)
                                .sum());
    }
}
