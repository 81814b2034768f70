package com.worthwise.system.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.simulator.SimulatedDisk;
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
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Flips bits in the blob files of all running nodes between power losses, pauses and partitions. */
@Execution(ExecutionMode.CONCURRENT)
class LatentDamageSimulationTest {
    private static final List<FaultKind> FAULT_KINDS =
            List.of(FaultKind.KILL, FaultKind.KILL_ALL, FaultKind.PAUSE, FaultKind.PARTITION);

    static LongStream listSeeds() {
        return SimulationSeeds.listSeeds(4);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void keepsEveryPromiseWhileOneLogReplicaIsIntact(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        SimulatedCluster cluster = new SimulatedCluster(seed, "all=3", Map.of("store.scrub_interval", "10s"));
        List<String> workspaceIds =
                IntStream.range(0, 4).mapToObj(index -> "workspace-" + index).toList();
        Violations violations = new Violations();
        CheckedLoad load = new CheckedLoad(
                cluster, violations, random.split(), workspaceIds, new CheckedTraffic.Shape(20, 5, 3, 0.002), 600);
        load.getWorkspaces().forEach(workspace -> load.addPages(workspace, 30));
        RandomFaults faults = new RandomFaults(
                cluster,
                random.split(),
                FAULT_KINDS,
                workspaceIds,
                Duration.ofSeconds(5),
                event -> System.out.println("seed " + seed + ": " + event));
        List<String> nodes = cluster.listNodes("log");
        String intactLogNode = nodes.get(random.nextInt(nodes.size()));

        load.startTraffic();
        int flipCount = 0;
        for (int round = 0; round < 4; round++) {
            for (String node : nodes) {
                SimulatedDisk disk = cluster.getSimulation().getDisk(SimulatedCluster.getAddress(node));
                for (String path : disk.listPaths()) {
                    boolean excluded = node.equals(intactLogNode) && path.startsWith("raft/");
                    if (path.contains("/blobs/") && !excluded && random.nextBoolean()) {
                        disk.corruptPath(path, random);
                        flipCount++;
                    } else if (path.matches("raft/state/\\d+") && !excluded && random.nextInt(4) == 0) {
                        disk.corruptRow(path, random);
                    }
                }
            }
            faults.injectFaults(Duration.ofSeconds(8));
        }
        cluster.waitFor(Duration.ofSeconds(30));
        cluster.getOperator().waitUntilHealthy();
        load.stopTraffic();
        load.auditWorkspaces();
        load.verifyStores(ClusterOperator.RECOVERY_TIMEOUT);

        assertThat(violations.getExamples()).isEmpty();
        assertThat(load.getOutcomeCounts()).containsKeys("write 200", "search 200", "read 200");
        assertThat(flipCount).isGreaterThan(10);
    }
}
