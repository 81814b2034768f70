package com.worthwise.system.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.client.model.ClusterStatus;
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
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Splits and moves log partitions under faults. The Raft log and the feed cache are tiny, so a replica that falls behind
 * needs a state copy, and a store that falls behind reads the change index.
 */
@Execution(ExecutionMode.CONCURRENT)
class LogFaultsSimulationTest {
    private static final Map<String, String> SETTINGS = Map.of(
            "log.initial_partition_count", "1",
            "log.feed_cache_bytes", "32KiB",
            "raft.max_retained_bytes", "64KiB",
            "repair.delay", "4s");
    private static final List<FaultKind> FAULT_KINDS = List.of(
            FaultKind.KILL,
            FaultKind.KILL_ALL,
            FaultKind.PAUSE,
            FaultKind.PARTITION,
            FaultKind.MESSAGE_FAULTS,
            FaultKind.EMPTY_DISK,
            FaultKind.OLD_DISK);

    static LongStream listSeeds() {
        return SimulationSeeds.listSeeds(4);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void keepsEveryPromiseWhilePartitionsSplitAndMove(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        SimulatedCluster cluster = new SimulatedCluster(seed, "all=4", SETTINGS);
        ClusterOperator operator = cluster.getOperator();
        List<String> workspaceIds =
                IntStream.range(0, 8).mapToObj(index -> "workspace-" + index).toList();
        Violations violations = new Violations();
        CheckedLoad load = new CheckedLoad(
                cluster, violations, random.split(), workspaceIds, new CheckedTraffic.Shape(40, 10, 3, 0.002), 600);
        load.getWorkspaces().forEach(workspace -> load.addPages(workspace, 10));
        RandomFaults faults = new RandomFaults(
                cluster,
                random.split(),
                FAULT_KINDS,
                workspaceIds,
                Duration.ofSeconds(10),
                event -> System.out.println("seed " + seed + ": " + event));

        load.startTraffic();
        for (String workspaceId : workspaceIds.subList(0, 4)) {
            String operationId = operator.startOperation(
                    "splits", new TreeMap<>(Map.of("store", "log", "workspace_id", workspaceId)));
            faults.injectFaults(Duration.ofSeconds(12));
            operator.waitForOperation(operationId, ClusterOperator.RECOVERY_TIMEOUT);
        }
        ClusterStatus status = operator.waitUntilHealthy();
        load.stopTraffic();
        load.auditWorkspaces();
        load.verifyStores(ClusterOperator.RECOVERY_TIMEOUT);

        assertThat(violations.getExamples()).isEmpty();
        assertThat(load.getOutcomeCounts()).containsKeys("write 200", "search 200", "read 200");
        assertThat(status.shards())
                .filteredOn(shard -> shard.store().equals("log"))
                .hasSizeGreaterThan(1);
    }
}
