package com.worthwise.system.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.client.model.RestoreRequest;
import com.worthwise.simulator.SimulatedObjectStore;
import com.worthwise.system.simulation.SimulatedCluster;
import com.worthwise.system.simulation.SimulationSeeds;
import com.worthwise.testkit.check.Violations;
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

/** Backs a cluster up under checked load and every fault, and restores it into a cluster of another size, under faults too. */
@Execution(ExecutionMode.CONCURRENT)
class BackupFaultsSimulationTest {
    private static final List<String> TOPOLOGIES = List.of("all=3", SimulatedCluster.SEPARATE_ROLES, "all=5");
    private static final List<String> WORKSPACE_IDS =
            IntStream.range(0, 8).mapToObj(index -> "workspace-" + index).toList();
    private static final SimulatedObjectStore.Faults BUCKET_FAULTS =
            new SimulatedObjectStore.Faults(0.1, Duration.ofMillis(300), false);
    private static final RestoreRequest RESTORE = RestoreRequest.ofCluster(BackupCluster.URL, null, false);
    private static final int COUNTER_DOCUMENT_COUNT = 7;

    static LongStream listSeeds() {
        return SimulationSeeds.listSeeds(3);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void restoresEveryWriteAfterFaults(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        SimulatedObjectStore bucket = new SimulatedObjectStore();
        bucket.setFaults(BUCKET_FAULTS);
        BackupCluster source = new BackupCluster(
                seed,
                TOPOLOGIES.get(Math.floorMod(seed, 3)),
                bucket,
                "backup.url",
                BackupCluster.URL,
                "repair.delay",
                "4s",
                "backup.interval",
                random.nextBoolean() ? "1s" : "10s",
                "backup.retention",
                random.nextBoolean() ? "40s" : "7d");
        Violations violations = new Violations();
        CheckedLoad load = new CheckedLoad(
                source.cluster,
                violations,
                random.split(),
                WORKSPACE_IDS,
                new CheckedTraffic.Shape(20, 3, 1, 0.002),
                600);
        load.getWorkspaces().forEach(workspace -> load.addPages(workspace, 10));
        load.startTraffic();
        source.cluster.injectEveryFault(random.split(), WORKSPACE_IDS, Duration.ofSeconds(12), Duration.ofSeconds(60));
        source.operator.waitUntilHealthy();

        // One write each second, so the state after any prefix of them is known.
        int writeCount = 40;
        for (int number = 1; number <= writeCount; number++) {
            source.putDocument(
                    "counter", "document-" + number % COUNTER_DOCUMENT_COUNT, Map.of("text", String.valueOf(number)));
            source.cluster.waitFor(Duration.ofSeconds(1));
        }
        SimulatedObjectStore unflushedBucket = new SimulatedObjectStore();
        unflushedBucket.getObjects().putAll(bucket.getObjects());
        load.stopTraffic();
        load.auditWorkspaces();
        assertThat(violations.getExamples()).isEmpty();
        source.flushBackup();
        source.requireOutcome("succeeded", "backup/verifications", Map.of());

        BackupCluster afterDestruction = new BackupCluster(seed + 1000, "all=1", unflushedBucket);
        afterDestruction.restoreBackup(RESTORE);
        List<Integer> numbers = afterDestruction.listRecords("counter").stream()
                .map(record -> record.path("text").asInt())
                .sorted()
                .toList();
        assertThat(numbers.getLast()).isGreaterThan(writeCount - 30);
        assertThat(numbers)
                .isEqualTo(IntStream.rangeClosed(numbers.getLast() - COUNTER_DOCUMENT_COUNT + 1, numbers.getLast())
                        .boxed()
                        .toList());
        afterDestruction.verifyStores();

        BackupCluster target = new BackupCluster(
                seed + 2000, TOPOLOGIES.get(Math.floorMod(seed + 1, 3)), bucket, "log.initial_partition_count", "3");
        bucket.setFaults(new SimulatedObjectStore.Faults(0.1, Duration.ofSeconds(2), false));
        String operationId = target.startOperation("restores", RESTORE);
        target.cluster.waitFor(Duration.ofSeconds(random.nextInt(10)));
        new RandomFaults(
                        target.cluster,
                        random.split(),
                        List.of(
                                FaultKind.KILL,
                                FaultKind.KILL_ALL,
                                FaultKind.PAUSE,
                                FaultKind.PARTITION,
                                FaultKind.MESSAGE_FAULTS,
                                FaultKind.EMPTY_DISK),
                        WORKSPACE_IDS,
                        Duration.ofSeconds(6),
                        System.out::println)
                .injectFaults(Duration.ofSeconds(20));
        target.requireRestored(operationId);
        assertThat(target.listContent()).containsExactlyElementsOf(source.listContent());
        target.verifyStores();
    }
}
