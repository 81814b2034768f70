package com.worthwise.testkit.bench;

import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.ClusterStatus;
import com.worthwise.launcher.ClusterFile;
import com.worthwise.launcher.LocalCluster;
import com.worthwise.testkit.check.Violations;
import com.worthwise.testkit.fault.FaultKind;
import com.worthwise.testkit.fault.ProcessCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** The schedule of {@code --faults}: one outage at a time, at equal intervals. */
final class PeriodicFaults implements Benchmark.FaultSchedule {
    private static final Duration MIN_RECOVERY_TIME = Duration.ofSeconds(4);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(3);

    private final ProcessCluster processes;
    private final Violations exits;
    private final Duration outage;
    private final LocalCluster cluster;
    private final List<NodeFault> faults;
    private final Consumer<String> progress;

    /** {@code exits} is where {@code processes} reports the nodes that exit by themselves. */
    PeriodicFaults(
            ProcessCluster processes,
            Violations exits,
            List<NodeFault> faults,
            Duration outage,
            Consumer<String> progress) {
        this.processes = processes;
        this.exits = exits;
        this.outage = outage;
        this.cluster = processes.getLocalCluster();
        this.faults = faults;
        this.progress = progress;
    }

    static void requireDuration(RunPlan plan, int faultCount, Duration outage) {
        Duration minDuration = outage.plus(MIN_RECOVERY_TIME).multipliedBy(faultCount);
        if (plan.durationMillis() < minDuration.toMillis()) {
            throw new IllegalArgumentException(
                    faultCount + " faults need a --duration of at least " + minDuration.toSeconds() + "s");
        }
    }

    /** A fault is postponed until every replica serves. */
    @Override
    public List<InjectedFault> injectFaults(Instant start, Duration duration) throws InterruptedException {
        List<InjectedFault> injected = new ArrayList<>();
        try (WorthwiseClient client = cluster.createClient()) {
            for (NodeFault fault : faults) {
                Instant due = start.plus(duration.multipliedBy(injected.size()).dividedBy(faults.size()));
                Thread.sleep(Duration.between(Instant.now(), due));
                waitUntilHealthy();
                String targetName = fault.affectsZone()
                        ? listZoneNodes().getFirst().failureDomain()
                        : chooseNode(fault.role(), client.getAdmin().getClusterStatus(null));
                Thread.sleep(FaultReport.LEAD_MILLIS);
                injected.add(injectFault(fault, targetName));
            }
        }
        if (exits.getTotalCount() > 0) {
            throw new BenchmarkException(exits.getExamples().getFirst());
        }
        return injected;
    }

    @Override
    public List<String> listFaultedGateways() {
        return faults.stream().anyMatch(NodeFault::affectsZone)
                ? listZoneNodes().stream().map(ClusterFile.Node::url).toList()
                : List.of();
    }

    /** Returns the nodes of the first zone, which gets every fault of a zone. */
    private List<ClusterFile.Node> listZoneNodes() {
        List<ClusterFile.Node> nodes = cluster.readClusterFile().nodes();
        return nodes.stream()
                .filter(node -> node.failureDomain().equals(nodes.getFirst().failureDomain()))
                .toList();
    }

    /** Returns the node with {@code role} that leads the most shards, whose failure has the largest effect. */
    private String chooseNode(String role, ClusterStatus status) {
        return cluster.readClusterFile().nodes().stream()
                .filter(node -> node.roles().contains(role))
                .map(ClusterFile.Node::name)
                .max(Comparator.comparingLong(name -> status.shards().stream()
                        .filter(shard -> name.equals(shard.leader()))
                        .count()))
                .orElseThrow(() -> new BenchmarkException("no node has the role " + role));
    }

    private InjectedFault injectFault(NodeFault fault, String targetName) throws InterruptedException {
        List<String> nodeNames = fault.affectsZone()
                ? listZoneNodes().stream().map(ClusterFile.Node::name).toList()
                : List.of(targetName);
        progress.accept("Injecting " + fault.formatName() + " into " + targetName + " at " + Instant.now());
        long startMillis = System.currentTimeMillis();
        long endMillis = startMillis + outage.toMillis();
        Runnable endOutage = beginOutage(fault.action(), nodeNames);
        try {
            Thread.sleep(Math.max(0, endMillis - System.currentTimeMillis()));
        } finally {
            endOutage.run();
        }
        for (String nodeName : nodeNames) {
            if (!cluster.waitUntilReady(nodeName, RECOVERY_TIMEOUT)) {
                throw new BenchmarkException(
                        nodeName + " was not ready " + RECOVERY_TIMEOUT.toSeconds() + " s after " + fault.formatName());
            }
        }
        waitUntilHealthy();
        return new InjectedFault(fault, targetName, startMillis, endMillis, System.currentTimeMillis());
    }

    /** Returns the action that ends the outage. All nodes fail together, and return together. */
    private Runnable beginOutage(FaultKind action, List<String> nodeNames) {
        if (action != FaultKind.PARTITION) {
            List<Runnable> endings = callConcurrently(nodeNames, name -> processes.beginOutage(action, name));
            return () -> callConcurrently(endings, ending -> {
                ending.run();
                return true;
            });
        }
        for (ClusterFile.Node other : cluster.readClusterFile().nodes()) {
            if (!nodeNames.contains(other.name())) {
                for (String name : nodeNames) {
                    processes.blockLink(name, other.name());
                    processes.blockLink(other.name(), name);
                }
            }
        }
        return processes::healPartitions;
    }

    private static <T, R> List<R> callConcurrently(List<T> inputs, Function<T, R> function) {
        return inputs.stream()
                .gather(Gatherers.mapConcurrent(inputs.size(), function))
                .toList();
    }

    private void waitUntilHealthy() {
        if (!cluster.waitUntilHealthy(RECOVERY_TIMEOUT)) {
            throw new BenchmarkException("not every replica was serving after " + RECOVERY_TIMEOUT.toSeconds() + " s");
        }
    }
}
