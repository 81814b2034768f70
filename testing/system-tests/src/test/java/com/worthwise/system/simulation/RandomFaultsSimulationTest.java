package com.worthwise.system.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.client.model.Operation;
import com.worthwise.testkit.check.Violations;
import com.worthwise.testkit.fault.ClusterOperator;
import com.worthwise.testkit.fault.FaultKind;
import com.worthwise.testkit.fault.RandomFaults;
import com.worthwise.testkit.history.CheckedTraffic;
import com.worthwise.testkit.scenario.CheckedLoad;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the whole cluster under every fault, with lost unsynced writes. The seed selects the topology, the traffic and the
 * faults. To replay a failure, or to run other seeds, set {@code -Dsimulation.first_seed} and {@code
 * -Dsimulation.seed_count}.
 */
@Execution(ExecutionMode.CONCURRENT)
class RandomFaultsSimulationTest {
    private static final List<String> TOPOLOGIES =
            List.of("all=3", SimulatedCluster.SEPARATE_ROLES, "all=5", "log=4,text=3,metadata=3,vector=3,gateway=2");

    static LongStream listSeeds() {
        return SimulationSeeds.listSeeds(24);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void keepsEveryPromise(long seed) {
        runSeed(seed, Duration.ofSeconds(90), Map.of());
    }

    /** Only the topologies with spare nodes repair replicas. */
    static LongStream listRepairSeeds() {
        return SimulationSeeds.listSeeds(12).filter(seed -> Math.floorMod(seed, TOPOLOGIES.size()) >= 2);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listRepairSeeds")
    void keepsEveryPromiseWithSlowFileCopies(long seed) {
        runSeed(
                seed,
                Duration.ofSeconds(90),
                Map.of("repair.delay", "2s", "copy.min_file_copy_size", "0", "copy.max_bytes_per_second", "64KiB"));
    }

    static LongStream listReembeddingSeeds() {
        return SimulationSeeds.listSeeds(8);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listReembeddingSeeds")
    void keepsEveryPromiseWhileTheModelChanges(long seed) {
        Map<String, String> settings = SimulatedCluster.createModelSettings(96);
        settings.putAll(SimulatedCluster.createModelSettings(40));
        runSeed(seed, settings, (cluster, faults) -> {
            SplittableRandom random = new SplittableRandom(seed);
            ClusterOperator operator = cluster.getOperator();
            for (int round = 0; round < 8; round++) {
                // The cluster refuses a second embedder during a change, and a cancellation outside one.
                Map<String, Object> request = new TreeMap<>(Map.of("max_chunks_per_second", 50 + random.nextInt(200)));
                if (round > 0 && random.nextInt(4) == 0) {
                    request.put("cancel", true);
                } else {
                    request.put(
                            "embedder", List.of("fake-96", "fake-40", "default").get(round % 3));
                }
                operator.tryStartOperation("reembeddings", request);
                faults.injectFaults(Duration.ofSeconds(8));
            }
            operator.tryStartOperation("reembeddings", Map.of("cancel", true));
            Operation last = operator.waitForOperation(
                    operator.startOperation("reembeddings", Map.of("embedder", "fake-96")),
                    ClusterOperator.RECOVERY_TIMEOUT);
            assertThat(last.isSucceeded()).as("%s", last).isTrue();
            assertThat(operator.waitUntilHealthy().shards())
                    .filteredOn(shard -> shard.store().equals("vector"))
                    .allMatch(shard -> "fake-96".equals(shard.embedder()));
        });
    }

    @Test
    void repeatsRunForEqualSeed() {
        assertThat(runSeed(3, Duration.ofSeconds(30), Map.of()))
                .isEqualTo(runSeed(3, Duration.ofSeconds(30), Map.of()));
    }

    private static long runSeed(long seed, Duration faultDuration, Map<String, String> overrides) {
        return runSeed(seed, overrides, (_, faults) -> faults.injectFaults(faultDuration));
    }

    /** Returns the trace hash of the run. {@code scenario} runs while the traffic does. */
    private static long runSeed(
            long seed, Map<String, String> overrides, BiConsumer<SimulatedCluster, RandomFaults> scenario) {
        long traceHash = 0;
        for (int cpuUtilization : SimulationSeeds.listCpuUtilizations(seed)) {
            traceHash ^= runSchedule(seed, cpuUtilization, overrides, scenario);
        }
        return traceHash;
    }

    private static long runSchedule(
            long seed,
            int cpuUtilization,
            Map<String, String> overrides,
            BiConsumer<SimulatedCluster, RandomFaults> scenario) {
        SplittableRandom random = new SplittableRandom(seed);
        // A repair delay below the longest fault makes replicas move to other nodes.
        Map<String, String> settings = new TreeMap<>(Map.of("repair.delay", random.nextBoolean() ? "4s" : "60s"));
        settings.putAll(overrides);
        SimulatedCluster cluster =
                new SimulatedCluster(seed, TOPOLOGIES.get(Math.floorMod(seed, TOPOLOGIES.size())), settings);
        cluster.getSimulation().setCpuUtilization(cpuUtilization);
        List<String> workspaceIds =
                IntStream.range(0, 8).mapToObj(index -> "workspace-" + index).toList();
        Violations violations = new Violations();
        CheckedLoad load = new CheckedLoad(
                cluster, violations, random.split(), workspaceIds, new CheckedTraffic.Shape(40, 10, 3, 0.002), 600);
        load.getWorkspaces().forEach(workspace -> load.addPages(workspace, 5));
        load.addPages(load.getWorkspaces().getFirst(), 50);
        RandomFaults faults = new RandomFaults(
                cluster,
                random.split(),
                List.of(FaultKind.values()),
                workspaceIds,
                Duration.ofSeconds(12),
                event -> System.out.println(
                        "seed " + seed + " at " + cluster.getSimulation().getNowNanos() / 1_000_000 + " ms: " + event));

        load.startTraffic();
        scenario.accept(cluster, faults);
        cluster.getOperator().waitUntilHealthy();
        cluster.waitFor(Duration.ofSeconds(2));
        load.stopTraffic();
        load.auditWorkspaces();
        load.verifyStores(ClusterOperator.RECOVERY_TIMEOUT);

        System.out.println("seed " + seed + ": " + load.getOutcomeCounts());
        assertThat(violations.getExamples())
                .as("replay with -Dsimulation.first_seed=%d -Dsimulation.seed_count=1", seed)
                .isEmpty();
        assertThat(load.getOutcomeCounts()).containsKeys("write 200", "search 200", "read 200");
        return cluster.getSimulation().getTraceHash();
    }
}
