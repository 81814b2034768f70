package com.worthwise.kafka;

import static com.worthwise.kafka.SinkSimulation.INVALID_READERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.worthwise.client.WorthwiseClient;
import com.worthwise.kafka.SinkSimulation.Fault;
import com.worthwise.launcher.ClusterFile;
import com.worthwise.launcher.ClusterSpec;
import com.worthwise.launcher.TemporaryCluster;
import com.worthwise.simulator.KnownFailure;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Once the sink has caught up, every page equals its row. A page whose write is refused is no more public than its row, and delays no
 * other. {@code -Dsimulation.first_seed} and {@code -Dsimulation.seed_count} select the random runs.
 */
class SinkSimulationTest {
    private static final List<String> PUBLIC = List.of("*");
    private static final List<String> ANN = List.of("user:ann");
    private static final List<String> BOB = List.of("user:bob");
    private static final long AMPLE_BYTES = 1 << 24;

    /** Holds about three records, and 55 evicted changes. */
    private static final long SCARCE_BYTES = 22_000;

    private static TemporaryCluster cluster;
    private static ClusterFile clusterFile;
    private static WorthwiseClient client;

    @BeforeAll
    static void startCluster() {
        cluster = TemporaryCluster.startCluster(ClusterSpec.parseNodes("all=1"));
        clusterFile = cluster.getCluster().readClusterFile();
        client = cluster.getCluster().createClient();
    }

    @AfterAll
    static void stopCluster() {
        client.close();
        cluster.close();
    }

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("simulation.first_seed", 0);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("simulation.seed_count", 24));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void pagesEqualTheRowsAfterRandomFaults(long seed) {
        runRandomFaults(seed, seed % 2 == 0 ? AMPLE_BYTES : SCARCE_BYTES, 16, 1);
    }

    static LongStream listFewSeeds() {
        return listSeeds().filter(seed -> seed % 4 == 0);
    }

    @ParameterizedTest
    @MethodSource("listFewSeeds")
    void deferredPagesEqualTheRowsAfterRandomFaults(long seed) {
        runRandomFaults(seed, SCARCE_BYTES, 400, 6);
    }

    /** {@code scale} multiplies the number of changes, and the time in which they must apply. */
    private static void runRandomFaults(long seed, long maxPendingBytes, int rowCount, int scale) {
        SplittableRandom random = new SplittableRandom(seed);
        try (SinkSimulation run = startRun(seed, maxPendingBytes)) {
            for (int step = 0; step < 150; step++) {
                int workerIndex = random.nextInt(SinkSimulation.WORKER_COUNT);
                switch (random.nextInt(24)) {
                    case 0 -> run.rebalanceWorkers(random.nextBoolean(), random.nextInt(4) == 0);
                    case 1 -> run.crashWorker(workerIndex);
                    case 2 -> run.getWorker(workerIndex).readsNothing = random.nextInt(3) == 0;
                    case 3 -> run.repeatEvents(random.nextInt(12));
                    case 4, 5 -> run.getWorker(workerIndex).commitOffsets();
                    case 6, 7, 8 ->
                        run.setFault(random.nextInt(3), Fault.values()[random.nextInt(Fault.values().length)]);
                    case 9 -> run.advanceTime(random.nextInt(100_000));
                    case 10, 11, 12, 13, 14, 15 ->
                        IntStream.range(0, scale * (1 + random.nextInt(8)))
                                .forEach(_ -> changeRow(run, random, rowCount));
                    default -> run.pollWorkers(1 + random.nextInt(3));
                }
            }
            run.endInterruptions();
            run.setFault(0, Fault.QUOTA);
            run.setFault(1, Fault.NONE);
            run.setFault(2, Fault.NONE);
            run.pollWorkers(400 * scale);
            run.assertPagesAreRestricted(0);
            run.assertPagesEqualRows(1, 2);

            run.setFault(0, Fault.NONE);
            if (random.nextBoolean()) {
                run.getWorker(0).commitOffsets();
                run.crashWorker(0);
            }
            run.pollWorkers(600 * scale);
            run.assertPagesEqualRows(0, 1, 2);
            run.assertAllOffsetsAreCommitted();
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void invalidRowsAndDelayedRequestsPublishNoPage(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<List<String>> readerLists = List.of(PUBLIC, PUBLIC, ANN, BOB, INVALID_READERS);
        try (SinkSimulation run = startRunWithInvalidRows(seed, seed % 4 < 2 ? AMPLE_BYTES : SCARCE_BYTES)) {
            if (seed % 2 == 1) {
                run.useConsecutiveVersions();
            }
            for (int step = 0; step < 150; step++) {
                int workerIndex = random.nextInt(SinkSimulation.WORKER_COUNT);
                int id = random.nextInt(6);
                List<String> readers = readerLists.get(random.nextInt(readerLists.size()));
                switch (random.nextInt(24)) {
                    case 0 -> run.rebalanceWorkers(random.nextBoolean(), random.nextInt(4) == 0);
                    case 1 -> run.crashWorker(workerIndex);
                    case 2 -> run.repeatEvents(random.nextInt(12));
                    case 3 -> run.deliverDelayedOperations(_ -> random.nextInt(8) == 0);
                    case 4, 5 -> run.getWorker(workerIndex).commitOffsets();
                    case 6, 7 -> run.setFault(id % 2, Fault.values()[random.nextInt(Fault.values().length)]);
                    case 8, 9 -> run.setFault(id % 2, Fault.QUOTA);
                    case 10 -> run.deleteRow(id);
                    case 11, 12, 13 -> run.patchRow(id, readers);
                    case 14, 15, 16, 17, 18 -> run.putRow(id, id % 2, readers);
                    default -> run.pollWorkers(1 + random.nextInt(3));
                }
            }
            run.setFault(0, Fault.QUOTA);
            run.setFault(1, Fault.NONE);
            run.pollWorkers(100);
            run.deliverDelayedOperations(_ -> random.nextInt(4) == 0);
            run.pollWorkers(20);
            run.assertPagesAreRestricted(0);
            run.assertPagesEqualRows(1);

            run.setFault(0, Fault.NONE);
            run.pollWorkers(600);
            run.assertPagesEqualRows(0, 1);
            run.assertAllOffsetsAreCommitted();
        }
    }

    static Stream<Arguments> listStoredAndRowReaders() {
        return Stream.of(ANN, INVALID_READERS)
                .flatMap(readers -> Stream.of(PUBLIC, BOB, null).map(stored -> Arguments.of(stored, readers)));
    }

    @ParameterizedTest(name = "{index} {0}")
    @MethodSource("listStoredAndRowReaders")
    void delayedPutUndoesNoRestriction(List<String> storedReaders, List<String> rowReaders) {
        try (SinkSimulation run = startRunWithInvalidRows(6, AMPLE_BYTES)) {
            refusePublicPut(run, storedReaders);
            run.setFault(0, Fault.OUTAGE);
            run.putRow(0, 0, rowReaders);
            run.pollWorkers(20);
            run.getWorker(0).commitOffsets();
            run.crashWorker(0);
            run.setFault(0, Fault.QUOTA);
            run.pollWorkers(40);

            deliverPublicPuts(run);

            // The text that only Bob could read has not become Ann's.
            List<String> expected = PUBLIC.equals(storedReaders) && rowReaders.equals(ANN) ? ANN : List.of();
            assertThat(run.listPages(0))
                    .hasSize(storedReaders == null ? 0 : 1)
                    .allSatisfy(page -> assertThat(page.readers()).isEqualTo(expected));
            run.putRow(0, 0, BOB);
            run.setFault(0, Fault.NONE);
            run.crashWorker(0);
            run.pollWorkers(400);
            run.assertPagesEqualRows(0);
        }
    }

    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void unappliedPutOfAReusedIdLeavesNoDeletedText(boolean isInvalid, boolean crashes) {
        try (SinkSimulation run = startRunWithInvalidRows(12, AMPLE_BYTES)) {
            run.putRow(0, 0, PUBLIC);
            run.pollWorkers(20);
            run.setFault(0, Fault.OUTAGE);
            run.deleteRow(0);
            run.pollWorkers(20);
            run.putRow(0, 0, isInvalid ? INVALID_READERS : PUBLIC);
            run.pollWorkers(20);
            if (crashes) {
                run.getWorker(0).commitOffsets();
                run.crashWorker(0);
            }
            run.setFault(0, Fault.QUOTA);
            run.pollWorkers(40);
            assertThat(run.listPages(0)).isEmpty();

            assertCatchesUp(run, 400);
        }
    }

    @Test
    void waitingEditsKeepTheReadersOfARestrictedPage() {
        try (SinkSimulation run = startRun(7, AMPLE_BYTES)) {
            run.putRow(0, 0, ANN);
            run.pollWorkers(20);
            run.setFault(0, Fault.QUOTA);
            IntStream.range(0, 3).forEach(_ -> run.putRow(0, 0, ANN));
            run.pollWorkers(40);

            assertThat(run.listPages(0).getFirst().readers()).isEqualTo(ANN);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void waitingPutUndoesNoRestrictionOfAnInvalidPatch(boolean pageExists) {
        try (SinkSimulation run = startRunWithInvalidRows(8, AMPLE_BYTES)) {
            refusePublicPut(run, pageExists ? PUBLIC : null);
            run.patchRow(0, INVALID_READERS);
            run.pollWorkers(20);
            run.setFault(0, Fault.NONE);
            for (int pollIndex = 0; pollIndex < 40; pollIndex++) {
                run.pollWorkers(1);
                run.assertPagesAreRestricted(0);
            }

            run.patchRow(0, ANN);
            run.pollWorkers(20);
            run.assertPagesEqualRows(0);
            run.assertAllOffsetsAreCommitted();
        }
    }

    @Test
    void invalidPatchesBehindWaitingPutsDelayNoOtherWorkspace() {
        try (SinkSimulation run = startRunWithInvalidRows(11, SCARCE_BYTES)) {
            run.setFault(0, Fault.QUOTA);
            IntStream.range(0, 12).forEach(id -> run.putRow(id, 0, PUBLIC));
            IntStream.range(0, 12).forEach(id -> run.patchRow(id, INVALID_READERS));
            run.pollWorkers(40);
            IntStream.range(12, 16).forEach(id -> run.putRow(id, 1, ANN));
            run.pollWorkers(100);
            run.assertPagesEqualRows(1);

            assertCatchesUp(run, 600);
        }
    }

    @Test
    void invalidRowWithABackwardVersionRestrictsItsPageAndFailsTheTask() {
        try (SinkSimulation run = startRunWithInvalidRows(9, AMPLE_BYTES)) {
            IntStream.range(0, 10).forEach(_ -> run.putRow(0, 0, PUBLIC));
            run.pollWorkers(20);
            run.resetVersions();
            run.putRow(0, 0, INVALID_READERS);

            assertThatThrownBy(() -> run.pollWorkers(400)).hasMessageContaining("went backwards");
            run.assertPagesAreRestricted(0);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void replayedRecordWithTheVersionOfAFenceIsValid(boolean pageExists) {
        try (SinkSimulation run = startRun(10, AMPLE_BYTES)) {
            run.useConsecutiveVersions();
            refusePublicPut(run, pageExists ? PUBLIC : null);
            // These separate the two puts of row 0 by more than one batch.
            IntStream.range(0, 10).forEach(_ -> run.repeatEvents(1));
            run.putRow(0, 0, ANN);
            run.pollWorkers(20);
            deliverPublicPuts(run);
            run.assertPagesAreRestricted(0);

            run.setFault(0, Fault.NONE);
            run.crashWorker(0);
            run.pollWorkers(400);
            run.assertPagesEqualRows(0);
            run.assertAllOffsetsAreCommitted();
        }
    }

    @ParameterizedTest
    @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
    void rebalanceAndCrashDuringARefusalLoseNothing(Fault fault) {
        try (SinkSimulation run = startRun(1, AMPLE_BYTES)) {
            IntStream.range(0, 8).forEach(id -> run.putRow(id, 0, PUBLIC));
            run.pollWorkers(20);
            run.setFault(0, fault);
            IntStream.range(0, 4).forEach(id -> run.putRow(id, 0, ANN));
            IntStream.range(4, 8).forEach(run::deleteRow);
            run.pollWorkers(1);

            run.getWorker(0).readsNothing = true;
            run.rebalanceWorkers(true, false);
            run.pollWorkers(1);
            run.getWorker(0).commitOffsets();
            run.crashWorker(0);
            run.setFault(0, Fault.NONE);
            run.pollWorkers(50);

            run.assertPagesEqualRows(0);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {AMPLE_BYTES, SCARCE_BYTES})
    void limitOfOneWorkspaceDelaysNoOtherAndNoDelete(long maxPendingBytes) {
        try (SinkSimulation run = startRun(2, maxPendingBytes)) {
            IntStream.range(0, 4).forEach(id -> run.putRow(id, id % 2, PUBLIC));
            run.pollWorkers(20);
            run.setFault(0, Fault.QUOTA);
            IntStream.range(10, 50).forEach(id -> run.putRow(id, 0, PUBLIC));
            run.putRow(0, 0, ANN);
            run.putRow(1, 1, ANN);
            run.deleteRow(2);
            run.deleteRow(3);
            run.pollWorkers(40);

            run.assertPagesAreRestricted(0);
            run.assertPagesEqualRows(1);

            run.setFault(0, Fault.RATE_LIMIT);
            run.pollWorkers(400);
            run.assertPagesEqualRows(0);
            run.assertAllOffsetsAreCommitted();
        }
    }

    @ParameterizedTest
    @CsvSource({"true, restart, 20", "true, record, 20", "false, restart, 1", "false, nothing, 120"})
    void expiryOfUnreadRecordsFailsTheTask(boolean commits, String nextEvent, int pollCount) {
        try (SinkSimulation run = startRun(commits ? 13 : 17, AMPLE_BYTES)) {
            run.putRow(0, 0, PUBLIC);
            run.pollWorkers(20);
            if (commits) {
                run.getWorker(0).commitOffsets();
            }
            run.putRow(0, 0, ANN);
            run.expireRecords();
            switch (nextEvent) {
                case "restart" -> run.crashWorker(0);
                case "record" -> run.putRow(4, 0, PUBLIC);
                default -> {}
            }

            int unreadOffset = !commits && nextEvent.equals("restart") ? 0 : 1;
            assertThatThrownBy(() -> run.pollWorkers(pollCount))
                    .hasMessageContainingAll("retention", "offset=" + unreadOffset);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void recreatedTopicFailsTheTaskUntilItsOffsetIsSet(boolean isPaused) {
        try (SinkSimulation run = startRun(19, AMPLE_BYTES)) {
            recreateTopicWithUnreadRecord(run);
            run.getWorker(0).readsNothing = isPaused;

            assertThatThrownBy(() -> run.pollWorkers(120)).hasMessageContaining("recreated");
            run.getWorker(0).commitOffsets();
            IntStream.range(0, 10).forEach(_ -> run.putRow(0, 0, BOB));
            run.crashWorker(0);
            assertThatThrownBy(() -> run.pollWorkers(1)).hasMessageContaining("recreated");

            run.deleteOffsets();
            run.crashWorker(0);
            run.pollWorkers(20);
            run.assertPagesEqualRows(0);
        }
    }

    @Test
    @ExpectedToFail(
            value = "The broker deletes the offsets with the topic, so the next task equals that of a new connector",
            withExceptions = KnownFailure.class)
    void stoppedSinkNoticesARecreatedTopic() {
        try (SinkSimulation run = startRun(20, AMPLE_BYTES)) {
            recreateTopicWithUnreadRecord(run);
            run.crashWorker(0);

            Throwable failure = catchThrowable(() -> run.pollWorkers(120));

            KnownFailure.runAssertion(() -> assertThat(failure).isNotNull());
        }
    }

    private static void recreateTopicWithUnreadRecord(SinkSimulation run) {
        IntStream.range(0, 3).forEach(_ -> run.putRow(0, 0, PUBLIC));
        run.pollWorkers(20);
        run.getWorker(0).commitOffsets();
        run.putRow(0, 0, ANN);
        run.recreateTopic();
        run.putRow(4, 0, PUBLIC);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void quotaDelaysNoOtherWorkspaceAfterARestart(boolean expires) {
        try (SinkSimulation run = startRun(14, AMPLE_BYTES)) {
            writeBehindRefusedPuts(run, 1, 2000);
            if (expires) {
                run.expireRecords();
            }

            for (List<String> readers : List.of(ANN, BOB)) {
                run.crashWorker(0);
                run.putRow(4, 1, readers);
                run.pollWorkers(20);
                run.assertPagesEqualRows(1);
                run.getWorker(0).commitOffsets();
            }

            run.setFault(0, Fault.NONE);
            run.pollWorkers(40);
            assertThat(run.listPages(0)).hasSize(expires ? 0 : 1);
            run.assertAllOffsetsAreCommitted();
        }
    }

    @Test
    void manyRefusedPutsDelayNoOtherWorkspaceAfterARestart() {
        try (SinkSimulation run = startRun(15, AMPLE_BYTES)) {
            writeBehindRefusedPuts(run, 600, 2000);

            run.crashWorker(0);
            run.putRow(4, 1, ANN);
            // These suffice for the refused puts and the records between them.
            run.pollWorkers(400);

            assertThat(run.listPages(1).getFirst().readers()).isEqualTo(ANN);

            run.getWorker(0).commitOffsets();
            run.crashWorker(0);
            run.putRow(4, 1, BOB);
            run.pollWorkers(20);
            run.assertPagesEqualRows(1);
            assertCatchesUp(run, 2000);
        }
    }

    @Test
    void restartBehindARefusedMoveMeetsNoRecordWithoutItsSuccessor() {
        try (SinkSimulation run = startRun(24, AMPLE_BYTES)) {
            run.setFault(0, Fault.QUOTA);
            run.putRow(0, 2, PUBLIC);
            run.putRow(0, 0, PUBLIC);
            run.putRow(4, 1, ANN);
            run.putRow(8, 1, ANN);
            IntStream.range(0, 1100).forEach(_ -> run.repeatEvents(1));
            run.putRow(4, 1, PUBLIC);
            run.pollWorkers(400);
            run.getWorker(0).commitOffsets();

            run.crashWorker(0);
            run.pollWorkers(1000);

            run.assertPagesEqualRows(1, 2);
            assertCatchesUp(run, 400);
        }
    }

    /** Commits a partition in which row 4 follows each refused put, and then has {@code repeatCount} more records. */
    private static void writeBehindRefusedPuts(SinkSimulation run, int putCount, int repeatCount) {
        run.setFault(0, Fault.QUOTA);
        for (int index = 0; index < putCount; index++) {
            run.putRow(8 + 4 * index, 0, PUBLIC);
            run.putRow(4, 1, PUBLIC);
        }
        IntStream.range(0, repeatCount).forEach(_ -> run.repeatEvents(1));
        run.pollWorkers((2 * putCount + repeatCount) / 3);
        run.assertPagesEqualRows(1);
        run.getWorker(0).commitOffsets();
    }

    @Test
    void rateLimitDelaysNoOtherWorkspaceOfATaskWithoutMemory() {
        try (SinkSimulation run = startRun(16, SCARCE_BYTES)) {
            run.setFault(0, Fault.RATE_LIMIT);
            IntStream.range(0, 300).forEach(id -> run.putRow(id, 0, PUBLIC));
            run.putRow(300, 1, PUBLIC);
            run.pollWorkers(60);

            assertThat(run.listPages(1)).hasSize(1);
        }
    }

    @Test
    void pagesThatAreEvictedAgainAndAgainDelayNoOtherReload() {
        // No record fits, and the other workspace's are more than one reload away.
        try (SinkSimulation run = startRun(23, 2500)) {
            run.setFault(1, Fault.QUOTA);
            run.putRow(0, 1, PUBLIC);
            IntStream.range(0, 100).forEach(_ -> run.putRow(4, 2, PUBLIC));
            run.setFault(0, Fault.QUOTA);
            IntStream.range(2, 5).forEach(index -> run.putRow(4 * index, 0, PUBLIC));
            run.pollWorkers(200);

            run.setFault(0, Fault.NONE);
            run.pollWorkers(400);

            run.assertPagesEqualRows(0, 2);
        }
    }

    @Test
    void slowRefusedRetriesLeaveMostOfTheTimeToNewRecords() {
        try (SinkSimulation run = startRun(21, AMPLE_BYTES)) {
            run.setFault(0, Fault.QUOTA);
            IntStream.range(0, 32).forEach(index -> run.putRow(4 * index, 0, PUBLIC));
            run.pollWorkers(20);
            run.setRefusalMillis(40);

            run.pollWorkers(600);

            // The polls themselves take a minute.
            assertThat(run.getTotalRefusalMillis()).isBetween(1L, 20_000L);
        }
    }

    @Test
    void expiryOfARefusedMoveFailsNoTask() {
        try (SinkSimulation run = startRun(18, AMPLE_BYTES)) {
            run.putRow(0, 1, PUBLIC);
            run.setFault(0, Fault.QUOTA);
            run.putRow(0, 0, PUBLIC);
            run.pollWorkers(20);
            run.getWorker(0).commitOffsets();
            run.expireRecords();

            run.crashWorker(0);
            run.putRow(4, 1, ANN);
            run.pollWorkers(120);

            run.assertPagesEqualRows(1);
        }
    }

    @Test
    void taskWithoutMemoryWaitsForARateAndAQuota() {
        try (SinkSimulation run = startRun(3, SCARCE_BYTES)) {
            run.setFault(0, Fault.RATE_LIMIT);
            IntStream.range(0, 300).forEach(id -> run.putRow(id, 0, PUBLIC));
            run.pollWorkers(3000);
            run.assertPagesEqualRows(0);

            run.setFault(0, Fault.QUOTA);
            IntStream.range(0, 300).forEach(id -> run.putRow(id, 0, ANN));
            run.putRow(300, 1, PUBLIC);
            run.pollWorkers(200);
            run.assertPagesAreRestricted(0);
            run.assertPagesEqualRows(1);
            assertCatchesUp(run, 3000);
        }
    }

    @Test
    void deferredPutWithAWaitingSuccessorIsNoBackwardVersion() {
        try (SinkSimulation run = startRun(25, SCARCE_BYTES)) {
            run.omitSourceTimes();
            run.setFault(0, Fault.QUOTA);
            run.setOversizedId("200");
            IntStream.range(0, 60).forEach(index -> run.putRow(4 * index, 0, ANN));
            run.pollWorkers(40);
            run.putRow(200, 0, ANN);
            run.pollWorkers(40);

            run.setFault(0, Fault.NONE);
            run.pollWorkers(1500);

            run.setOversizedId(null);
            assertCatchesUp(run, 400);
        }
    }

    @Test
    void taskWhoseMemoryIsFullOfPatchesFailsForAQuota() {
        try (SinkSimulation run = startRun(3, SCARCE_BYTES)) {
            run.setFault(0, Fault.QUOTA);
            IntStream.range(0, 300).forEach(id -> {
                run.putRow(id, 0, PUBLIC);
                run.patchRow(id, ANN);
            });

            assertThatThrownBy(() -> run.pollWorkers(200))
                    .hasMessageContainingAll("raise max_chunks", "quota_exceeded");
        }
    }

    @Test
    void pauseAndOutageInAReplayAreNoBackwardVersions() {
        try (SinkSimulation run = startRun(4, AMPLE_BYTES)) {
            IntStream.range(0, 100).forEach(id -> run.putRow(id, 0, ANN));
            IntStream.range(0, 100).forEach(id -> run.putRow(id, 0, PUBLIC));
            run.pollWorkers(100);
            run.crashWorker(0);
            run.crashWorker(1);
            run.pollWorkers(2);

            run.getWorker(0).readsNothing = true;
            run.pollWorkers(1000);
            run.endInterruptions();
            run.setFault(0, Fault.OUTAGE);
            run.pollWorkers(1000);

            assertCatchesUp(run, 400);
        }
    }

    @Test
    void repeatWithoutItsSuccessorIsNoBackwardVersion() {
        try (SinkSimulation run = startRun(22, AMPLE_BYTES)) {
            run.putRow(0, 0, ANN);
            run.advanceTime(5000);
            run.putRow(0, 0, PUBLIC);
            run.pollWorkers(20);
            run.getWorker(0).commitOffsets();
            run.crashWorker(0);

            run.repeatEvent(0);

            assertCatchesUp(run, 400);
        }
    }

    @Test
    void backwardVersionsRestrictTheirPagesAndFailEachTask() {
        try (SinkSimulation run = startRun(5, AMPLE_BYTES)) {
            IntStream.range(0, 10).forEach(_ -> run.putRow(0, 0, PUBLIC));
            run.pollWorkers(20);
            run.resetVersions();
            run.putRow(0, 0, ANN);

            for (int restartCount = 0; restartCount < 2; restartCount++) {
                assertThatThrownBy(() -> run.pollWorkers(400)).hasMessageContaining("went backwards");
                run.assertPagesAreRestricted(0);
                for (int workerIndex = 0; workerIndex < SinkSimulation.WORKER_COUNT; workerIndex++) {
                    run.getWorker(workerIndex).commitOffsets();
                    run.crashWorker(workerIndex);
                }
            }
        }
    }

    /** Ends the fault of workspace 0, whose pages must equal their rows after {@code pollCount} polls. */
    private static void assertCatchesUp(SinkSimulation run, int pollCount) {
        run.setFault(0, Fault.NONE);
        run.pollWorkers(pollCount);
        run.assertPagesEqualRows(0);
        run.assertAllOffsetsAreCommitted();
    }

    private static SinkSimulation startRun(long seed, long maxPendingBytes) {
        return new SinkSimulation(clusterFile, client, seed, maxPendingBytes, false);
    }

    private static SinkSimulation startRunWithInvalidRows(long seed, long maxPendingBytes) {
        return new SinkSimulation(clusterFile, client, seed, maxPendingBytes, true);
    }

    /** Leaves a public put of row 0 waiting for the quota. Its page has {@code storedReaders}, or is absent if that is null. */
    private static void refusePublicPut(SinkSimulation run, List<String> storedReaders) {
        if (storedReaders != null) {
            run.putRow(0, 0, storedReaders);
            run.pollWorkers(20);
        }
        run.setFault(0, Fault.QUOTA);
        run.putRow(0, 0, PUBLIC);
        run.pollWorkers(20);
    }

    private static void deliverPublicPuts(SinkSimulation run) {
        run.deliverDelayedOperations(
                operation -> PUBLIC.equals(operation.fields().readers()));
    }

    private static void changeRow(SinkSimulation run, SplittableRandom random, int rowCount) {
        int id = random.nextInt(rowCount);
        if (random.nextInt(4) == 0) {
            run.deleteRow(id);
        } else {
            List<List<String>> readerLists = List.of(PUBLIC, ANN, List.of("user:ann", "user:bob"), List.of());
            run.putRow(id, random.nextInt(5) == 0 ? random.nextInt(3) : id % 3, readerLists.get(random.nextInt(4)));
        }
    }
}
