package com.worthwise.system.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.testkit.check.Violations;
import com.worthwise.testkit.fault.ClusterOperator;
import com.worthwise.testkit.fault.FaultKind;
import com.worthwise.testkit.fault.RandomFaults;
import com.worthwise.testkit.history.CheckedTraffic;
import com.worthwise.testkit.scenario.CheckedLoad;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Edits long pages, so that most puts are deltas, during splits and random faults. A copy takes many responses, each from
 * another snapshot. A store that lacks a base page rebuilds itself without a wrong answer, so the test counts rebuilds.
 */
@Execution(ExecutionMode.CONCURRENT)
class DeltaFaultsSimulationTest {
    static LongStream listSeeds() {
        return SimulationSeeds.listSeeds(6);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void keepsEveryPromiseWithoutRebuildingAReplica(long seed) {
        runFaults(seed, "24h");
    }

    static LongStream listErasureSeeds() {
        return SimulationSeeds.listSeeds(3);
    }

    /** The replicas overwrite the unused text of their base pages at different times. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listErasureSeeds")
    void keepsEveryPromiseDuringConstantErasure(long seed) {
        runFaults(seed, "3s");
    }

    private static void runFaults(long seed, String erasureMaxDelay) {
        SimulationSeeds.listCpuUtilizations(seed)
                .forEach(cpuUtilization -> runSchedule(seed, cpuUtilization, erasureMaxDelay));
    }

    private static void runSchedule(long seed, int cpuUtilization, String erasureMaxDelay) {
        SplittableRandom random = new SplittableRandom(seed);
        // With the small cache, a store that falls behind reads the change index.
        Map<String, String> settings = Map.of(
                "log.feed_cache_bytes",
                seed % 2 == 0 ? "64KiB" : "128MiB",
                "raft.max_retained_bytes",
                "128KiB",
                "store.batch_size",
                "16KiB",
                "store.flush_interval",
                "2s",
                "copy.max_bytes_per_second",
                "256KiB",
                "erasure.max_delay",
                erasureMaxDelay,
                "repair.delay",
                "4s");
        SimulatedCluster cluster = new SimulatedCluster(seed, "all=4", settings);
        cluster.getSimulation().setCpuUtilization(cpuUtilization);
        ClusterOperator operator = cluster.getOperator();
        List<String> workspaceIds =
                IntStream.range(0, 6).mapToObj(index -> "workspace-" + index).toList();
        Violations violations = new Violations();
        CheckedLoad load = new CheckedLoad(
                cluster, violations, random.split(), workspaceIds, new CheckedTraffic.Shape(60, 10, 20, 0.002), 800);
        load.getWorkspaces().forEach(workspace -> load.addPages(workspace, 10));
        RandomFaults faults = new RandomFaults(
                cluster,
                random.split(),
                List.of(FaultKind.values()),
                workspaceIds,
                Duration.ofSeconds(6),
                event -> System.out.println("seed " + seed + ": " + event));

        load.startTraffic();
        for (String store : List.of("text", "log", "vector", "text")) {
            Optional<String> operationId = operator.tryStartOperation(
                    "splits", new TreeMap<>(Map.of("store", store, "workspace_id", workspaceIds.getFirst())));
            faults.injectFaults(Duration.ofSeconds(10));
            operationId.ifPresent(id -> operator.waitForOperation(id, ClusterOperator.RECOVERY_TIMEOUT));
            operator.waitUntilHealthy();
        }
        load.stopTraffic();
        load.auditWorkspaces();
        load.verifyStores(ClusterOperator.RECOVERY_TIMEOUT);

        assertThat(violations.getExamples()).isEmpty();
        assertThat(cluster.sumCounter("worthwise.store.rebuilds")).isZero();
        assertThat(cluster.sumCounter("worthwise.log.deltas"))
                .isGreaterThan(load.getOutcomeCounts().get("write 200") / 4);
    }
}
