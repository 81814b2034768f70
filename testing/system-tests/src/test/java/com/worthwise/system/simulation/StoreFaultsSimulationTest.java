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
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Splits shards and partitions under traffic, with slow copies in small responses, and injects a fault into a store node
 * during each split. {@code -Dsimulation.first_seed} and {@code -Dsimulation.seed_count} select the seeds.
 */
@Execution(ExecutionMode.CONCURRENT)
class StoreFaultsSimulationTest {
    private static final List<String> STORES = List.of("text", "metadata", "vector");
    private static final int SPLIT_COUNT = 8;
    private static final Map<String, String> SETTINGS = Map.of(
            "store.batch_size", "4KiB",
            "store.flush_interval", "1s",
            "store.retirement_grace", "5s",
            "copy.max_bytes_per_second", "32KiB");

    static LongStream listSeeds() {
        return SimulationSeeds.listSeeds(4);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void splitsSurviveFaultsOfStoreNodes(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        SimulatedCluster cluster = new SimulatedCluster(seed, "log=3,text=3,metadata=3,vector=3,gateway=1", SETTINGS);
        ClusterOperator operator = cluster.getOperator();
        List<String> workspaceIds =
                IntStream.range(0, 6).mapToObj(index -> "workspace-" + index).toList();
        Violations violations = new Violations();
        CheckedLoad load = new CheckedLoad(
                cluster, violations, random.split(), workspaceIds, new CheckedTraffic.Shape(20, 5, 3, 0.002), 600);
        load.getWorkspaces().forEach(workspace -> load.addPages(workspace, 30));
        load.startTraffic();

        int succeededCount = 0;
        for (int splitIndex = 0; splitIndex < SPLIT_COUNT; splitIndex++) {
            String store = chooseElement(STORES, random);
            Map<String, String> request = new TreeMap<>(Map.of(
                    "store", splitIndex % 4 == 3 ? "log" : store, "workspace_id", chooseElement(workspaceIds, random)));
            var operationId = operator.tryStartOperation("splits", request);
            cluster.waitFor(Duration.ofMillis(random.nextInt(3000)));
            injectFault(cluster, chooseElement(cluster.listNodes(store), random), random);
            if (operationId.isPresent()
                    && operator.waitForOperation(operationId.get(), ClusterOperator.RECOVERY_TIMEOUT)
                            .isSucceeded()) {
                succeededCount++;
            }
        }
        operator.waitUntilHealthy();
        load.stopTraffic();
        load.auditWorkspaces();
        load.verifyStores(ClusterOperator.RECOVERY_TIMEOUT);

        assertThat(violations.getExamples()).as("seed %d", seed).isEmpty();
        assertThat(succeededCount).as("succeeded splits of seed %d", seed).isPositive();
    }

    /** Returns after the fault has ended. */
    private static void injectFault(SimulatedCluster cluster, String node, RandomGenerator random) {
        SimulatedDisk disk = cluster.getSimulation().getDisk(SimulatedCluster.getAddress(node));
        Duration duration = Duration.ofMillis(random.nextInt(8000));
        switch (random.nextInt(5)) {
            case 0 -> {
                cluster.pauseNode(node);
                cluster.waitFor(duration);
                cluster.resumeNode(node);
            }
            case 1 -> {
                long totalBytes = disk.getTotalBytes();
                disk.setTotalBytes(disk.getUsedBytes());
                cluster.waitFor(duration);
                disk.setTotalBytes(totalBytes);
            }
            case 2 -> {
                cluster.killNode(node);
                disk.listPaths().stream()
                        .filter(path -> path.startsWith("store/") && random.nextBoolean())
                        .forEach(path -> disk.corruptPath(path, random));
            }
            case 3 -> {
                cluster.killNode(node);
                cluster.emptyDisk(node);
            }
            default -> {
                cluster.killNode(node);
                cluster.waitFor(duration);
            }
        }
        cluster.startNode(node);
    }

    private static String chooseElement(List<String> elements, RandomGenerator random) {
        return elements.get(random.nextInt(elements.size()));
    }
}
