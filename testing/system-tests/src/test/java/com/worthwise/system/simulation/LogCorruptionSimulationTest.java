package com.worthwise.system.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.simulator.SimulatedDisk;
import com.worthwise.testkit.check.Violations;
import com.worthwise.testkit.fault.ClusterOperator;
import com.worthwise.testkit.history.CheckedTraffic;
import com.worthwise.testkit.scenario.CheckedLoad;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Damages random rows and texts on every replica of the log and the controller at once, under checked traffic. */
@Execution(ExecutionMode.CONCURRENT)
class LogCorruptionSimulationTest {
    private static final Map<String, String> SETTINGS = Map.of(
            "log.initial_partition_count",
            "1",
            "raft.scrub_interval",
            "10s",
            "log.feed_cache_bytes",
            "64KiB",
            "raft.max_retained_bytes",
            "128KiB");

    static LongStream listSeeds() {
        return SimulationSeeds.listSeeds(4);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void keepsEveryPromiseAndRepairsEveryReplica(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        SimulatedCluster cluster = new SimulatedCluster(seed, "all=3", SETTINGS);
        List<String> nodes = cluster.listNodes("log");
        List<String> workspaceIds =
                IntStream.range(0, 4).mapToObj(index -> "workspace-" + index).toList();
        Violations violations = new Violations();
        CheckedLoad load = new CheckedLoad(
                cluster, violations, random.split(), workspaceIds, new CheckedTraffic.Shape(20, 3, 3, 0.002), 600);
        load.getWorkspaces().forEach(workspace -> load.addPages(workspace, 50));
        load.startTraffic();

        for (int round = 0; round < 3; round++) {
            cluster.waitFor(Duration.ofMillis(random.nextInt(8000, 10_000)));
            boolean restarts = random.nextInt(3) > 0;
            if (restarts && random.nextBoolean()) {
                cluster.stopNodes(nodes);
            } else if (restarts) {
                nodes.forEach(cluster::killNode);
            }
            nodes.forEach(node -> damageReplicas(getDisk(cluster, node), random));
            if (restarts) {
                nodes.forEach(cluster::startNode);
            }
            waitForRepair(cluster, nodes);
        }
        load.stopTraffic();
        long damageCount = countDamage(cluster);
        // A restart empties the caches, so the next scrub reads every row from the disk.
        cluster.stopNodes(nodes);
        nodes.forEach(cluster::startNode);
        waitForRepair(cluster, nodes);
        load.auditWorkspaces();
        load.verifyStores(ClusterOperator.RECOVERY_TIMEOUT);

        assertThat(violations.getExamples()).isEmpty();
        assertThat(load.getOutcomeCounts())
                .containsKeys("write 200", "search 200", "read 200")
                .doesNotContainKey("read 500");
        assertThat(countDamage(cluster)).isPositive().isEqualTo(damageCount);
    }

    private static long countDamage(SimulatedCluster cluster) {
        return cluster.sumCounter("worthwise.raft.corruptions") + cluster.sumCounter("worthwise.log.damaged.texts");
    }

    private static void damageReplicas(SimulatedDisk disk, RandomGenerator random) {
        for (String path : disk.listPaths()) {
            if (path.matches("raft/state/\\d+") && random.nextInt(4) > 0) {
                disk.corruptRow(path, random);
            } else if (path.matches("raft/state/.*\\.blob") && disk.readPath(path).length > 32 << 10) {
                // In a smaller file, all replicas would often lose the same text.
                disk.corruptPath(path, random);
            }
        }
    }

    /** Waits until each node has run two scrub passes for each of its two replicas, and keeps no damaged database. */
    private static void waitForRepair(SimulatedCluster cluster, List<String> nodes) {
        Map<String, Double> earlierCounts =
                nodes.stream().collect(Collectors.toMap(node -> node, node -> countScrubPasses(cluster, node)));
        for (String node : nodes) {
            cluster.getSimulation()
                    .runUntil(
                            node + " is scrubbed",
                            ClusterOperator.RECOVERY_TIMEOUT,
                            () -> countScrubPasses(cluster, node) >= earlierCounts.get(node) + 4
                                    && getDisk(cluster, node).listPaths().stream()
                                            .noneMatch(path -> path.startsWith("raft/damaged")));
        }
        cluster.getOperator().waitUntilHealthy();
    }

    private static double countScrubPasses(SimulatedCluster cluster, String node) {
        return cluster.findProcess(node)
                .getMeterRegistry()
                .get("worthwise.raft.scrub.passes")
                .counter()
                .count();
    }

    private static SimulatedDisk getDisk(SimulatedCluster cluster, String node) {
        return cluster.getSimulation().getDisk(SimulatedCluster.getAddress(node));
    }
}
