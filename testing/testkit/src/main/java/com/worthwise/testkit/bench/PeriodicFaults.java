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

/** The schedule of {@code --faults}: one outage at a time, at equal intervals. */
final class PeriodicFaults implements Benchmark.FaultSchedule {
    private static final Duration OUTAGE = Duration.ofSeconds(8);
    private static final Duration MIN_INTERVAL = Duration.ofSeconds(12);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(3);

    private final LocalCluster cluster;
    private final List<NodeFault> faults;
    private final Consumer<String> progress;

    PeriodicFaults(LocalCluster cluster, List<NodeFault> faults, Consumer<String> progress) {
        this.cluster = cluster;
        this.faults = faults;
        this.progress = progress;
    }

    static void requireDuration(RunPlan plan, int faultCount) {
        Duration minDuration = MIN_INTERVAL.multipliedBy(faultCount);
        if (plan.durationMillis() < minDuration.toMillis()) {
            throw new IllegalArgumentException(
                    faultCount + " faults need a --duration of at least " + minDuration.toSeconds() + "s");
        }
    }

    /** A fault is postponed until every replica serves. */
    @Override
    public List<InjectedFault> injectFaults(Instant start, Duration duration) throws InterruptedException {
        List<InjectedFault> injected = new ArrayList<>();
        Violations exits = new Violations();
        try (WorthwiseClient client = cluster.createClient();
                ProcessCluster processes = new ProcessCluster(exits, BenchmarkSetup.REFERENCE_DIMENSIONS)) {
            processes.attachCluster(ClusterAccess.fromClusterFile(cluster.readClusterFile()), cluster);
            for (NodeFault fault : faults) {
                Instant due = start.plus(duration.multipliedBy(injected.size()).dividedBy(faults.size()));
                Thread.sleep(Duration.between(Instant.now(), due));
                waitUntilHealthy();
                String nodeName = chooseNode(fault.role(), client.getAdmin().getClusterStatus(null));
                Thread.sleep(FaultReport.LEAD_MILLIS);
                injected.add(injectFault(processes, fault, nodeName));
            }
        }
        if (exits.getTotalCount() > 0) {
            throw new BenchmarkException(exits.getExamples().getFirst());
        }
        return injected;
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

    private InjectedFault injectFault(ProcessCluster processes, NodeFault fault, String nodeName)
            throws InterruptedException {
        boolean isPause = fault.action() == FaultKind.PAUSE;
        progress.accept((isPause ? "Pausing " : "Killing ") + nodeName + " at " + Instant.now());
        long startMillis = System.currentTimeMillis();
        Runnable endOutage = processes.beginOutage(fault.action(), nodeName);
        long endMillis = startMillis + OUTAGE.toMillis();
        try {
            Thread.sleep(Math.max(0, endMillis - System.currentTimeMillis()));
        } finally {
            endOutage.run();
        }
        if (!cluster.waitUntilReady(nodeName, RECOVERY_TIMEOUT)) {
            throw new BenchmarkException(
                    nodeName + " was not ready " + RECOVERY_TIMEOUT.toSeconds() + " s after " + fault.formatName());
        }
        waitUntilHealthy();
        return new InjectedFault(fault, nodeName, startMillis, endMillis, System.currentTimeMillis());
    }

    private void waitUntilHealthy() {
        if (!cluster.waitUntilHealthy(RECOVERY_TIMEOUT)) {
            throw new BenchmarkException("not every replica was serving after " + RECOVERY_TIMEOUT.toSeconds() + " s");
        }
    }
}
