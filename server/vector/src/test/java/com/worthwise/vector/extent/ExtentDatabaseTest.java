package com.worthwise.vector.extent;

import static com.worthwise.vector.extent.ModeledDatabase.createKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import com.worthwise.extent.file.SectionCache;
import com.worthwise.extent.file.SegmentFile;
import com.worthwise.protocol.Keys;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.format.RowFormat;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedDisk;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.simulator.Simulation;
import com.worthwise.storage.engine.LocalDisk;
import com.worthwise.vector.rows.VectorRows;
import com.worthwise.vector.rows.VectorTables;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ExtentDatabaseTest {
    private static final String ADDRESS = "node:1";
    private static final String JOURNAL_DIRECTORY = ModeledDatabase.PATH + "/journal";

    private Simulation simulation = new Simulation(1);
    private SimulatedNode node;
    private ModeledDatabase replica;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void vectorsMatchTheRowsAfterRandomChangesAndPowerLosses(long seed) {
        simulation = new Simulation(seed);
        SplittableRandom random = new SplittableRandom(seed);
        long cacheBytes = seed % 3 * 100_000;
        long bufferBytes = seed % 2 == 0 ? 8000 : 60_000;
        startReplica(cacheBytes, bufferBytes);
        List<Map<ByteString, ModeledDatabase.Document>> states = new ArrayList<>(List.of(Map.of()));
        int crashCount = 0;
        for (int step = 0; step < 4000; step++) {
            node.getTimer().execute(() -> changeRandomly(random));
            simulation.runFor(Duration.ofMillis(1));
            states.add(new TreeMap<>(replica.documents));
            if (!node.isRunning()) {
                crashCount++;
                startReplica(cacheBytes, bufferBytes);
                // The first state with the surviving rows requires the vectors that were written before them.
                replica.documents.putAll(findState(states));
                states = new ArrayList<>(List.of(new TreeMap<>(replica.documents)));
            } else if (random.nextInt(300) == 0) {
                node.crashAtDiskOperation(random.nextInt(1, 60));
            }
            if (states.size() == 1 || step % 100 == 0) {
                // A scheduled power loss can also interrupt the check's reads. The next step then checks the restart.
                Throwable failure = catchThrowable(() -> replica.assertWorkspace(pickWorkspace(random), "ann"));
                if (node.isRunning()) {
                    assertThat(failure).isNull();
                } else {
                    assertThat(failure).hasMessageContaining("has stopped");
                }
            }
        }
        assertThat(crashCount).isGreaterThan(3);
    }

    /** Each response of a copy opens a cursor on every segment. */
    @Test
    void shortScanAllocatesLittleForEachSegment() {
        startReplica(0, 1 << 20);
        for (int index = 0; index < 6000; index++) {
            replica.putDocument(createKey("w", index), "*", IntStream.range(8 * index, 8 * index + 8));
            replica.storeVectors(createKey("w", index));
        }
        List<ByteString> keys = List.copyOf(replica.documents.keySet());
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long allocatedBytes = 0;
        // The first scan loads the classes.
        for (int startIndex : new int[] {1000, 3000}) {
            long startBytes = threads.getCurrentThreadAllocatedBytes();
            try (DatabaseReader.Cursor cursor = replica.database.openCursor(
                    VectorTables.VECTORS,
                    keys.get(startIndex).toByteArray(),
                    keys.get(startIndex + 200).toByteArray())) {
                int rowCount = 0;
                while (cursor.advance()) {
                    rowCount++;
                }
                assertThat(rowCount).isEqualTo(1600);
            }
            allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
        }
        assertThat(allocatedBytes).isLessThan(3 << 20);
    }

    @Test
    void mergesReleaseTheSpaceOfDeletedDocumentsAndWorkspaces() {
        startReplica(0, 1 << 20);
        replica.importDocuments("deleted", 500);
        replica.importDocuments("halved", 500);
        long importedBytes = settleAndMeasureBytes();

        replica.deleteWorkspace("deleted");
        assertThat(settleAndMeasureBytes()).isLessThan(importedBytes * 6 / 10);

        IntStream.range(0, 250).forEach(index -> replica.deleteDocument(createKey("halved", index)));
        assertThat(settleAndMeasureBytes()).isLessThan(importedBytes * 3 / 10);
        replica.assertWorkspace("halved", "*");
    }

    @ParameterizedTest
    @CsvSource({"80, 16, false", "80, 64, true", "64, 96, false"})
    void nodeCollectsTheReplicaWithTheMostGarbageOnceTheirSumIsTooLarge(
            int ownDeletedCount, int otherDeletedCount, boolean collected) {
        startReplica(0, 8 << 20);
        ModeledDatabase other = new ModeledDatabase(replica.context, "other");
        replica.importDocuments("w", 500);
        other.importDocuments("w", 500);
        other.database.compactRange(VectorTables.VECTORS, new byte[0], new byte[0]);
        long importedBytes = settleAndMeasureBytes() / 2;

        IntStream.range(0, ownDeletedCount).forEach(index -> replica.deleteDocument(createKey("w", index)));
        IntStream.range(0, otherDeletedCount).forEach(index -> other.deleteDocument(createKey("w", index)));
        List.of(replica, other, replica, other).forEach(modeled -> modeled.database.flush());
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(replica.database.estimateRangeBytes(VectorTables.VECTORS, new byte[0], new byte[0]) < importedBytes)
                .isEqualTo(collected);
    }

    @ParameterizedTest
    @CsvSource({"true, 4", "false, 8"})
    void segmentsOfEditsAreMergedInLevelsAndThoseOfImportsAreNot(boolean replacesDocuments, int expectedSegmentCount) {
        startReplica(0, 1 << 24);
        replica.importDocuments("w", 4000);
        simulation.waitForResult(replica.database.eraseObsoleteData());

        for (int round = 0; round < 7; round++) {
            for (int index = 0; index < 50; index++) {
                ByteString key = createKey("w", (replacesDocuments ? 0 : 4000) + 50 * round + index);
                if (replacesDocuments) {
                    replica.deleteDocument(key);
                }
                replica.putDocument(key, "*", IntStream.range(100_000 + 8 * index, 100_008 + 8 * index));
                replica.storeVectors(key);
            }
            // The second flush finds the replica idle.
            replica.database.flush();
            replica.database.flush();
            simulation.runFor(Duration.ofSeconds(1));
        }

        assertThat(node.getDisk().listDirectory(SegmentFile.getDirectory(ModeledDatabase.PATH)))
                .hasSize(expectedSegmentCount);
    }

    @Test
    void rowsInKeyOrderAreWrittenOnce() {
        startReplica(0, 20_000);
        replica.importDocuments("w", 1000);

        assertThat((double) settleAndMeasureBytes())
                .isGreaterThanOrEqualTo(replica.metrics.segmentWrittenBytes.count());
    }

    @Test
    void erasureWaitsForReadersAndLeavesNoEndedVectorOrDocumentId() {
        startReplica(1 << 20, 50_000);
        replica.importDocuments("w", 200);
        replica.putDocument(createKey("deleted", 777), "*", IntStream.of(5000));
        replica.storeVectors(createKey("deleted", 777));
        settleAndMeasureBytes();
        List<String> secrets = List.of("page777.", "page3.", readLastPlanes(5000), readLastPlanes(0));
        assertThat(readAllFiles()).contains(secrets);
        WorkspaceView reader = replica.database.openWorkspace(Keys.createWorkspaceKey("w"));
        replica.deleteWorkspace("deleted");
        replica.deleteDocument(createKey("w", 3));
        replica.putDocument(createKey("w", 0), "*", IntStream.range(1, 8));

        CompletableFuture<Void> erasure = replica.database.eraseObsoleteData();
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(erasure).isNotDone();
        reader.close();
        simulation.waitForResult(erasure);

        assertThat(secrets).noneMatch(readAllFiles()::contains);
        replica.assertWorkspace("w", "*");
    }

    @Test
    void everyFlippedByteOfASegmentIsDetected() {
        startReplica(0, 1 << 20);
        replica.importDocuments("w", 130);
        replica.importDocuments("small", 2);
        long sizeBytes = settleAndMeasureBytes();
        for (long distance = 1; distance <= sizeBytes; distance += Math.min(distance, 997)) {
            invertByte(sizeBytes - distance);
            assertThatThrownBy(() -> {
                        startReplica(0, 1 << 20);
                        replica.database.verifyChecksums();
                    })
                    .isInstanceOfSatisfying(
                            DiskException.class,
                            failure -> assertThat(failure.getKind()).isEqualTo(DiskException.Kind.CORRUPT));
            invertByte(sizeBytes - distance);
        }
        invertByte(sizeBytes / 2);
        startReplica(0, 1 << 20);
        assertThatThrownBy(() -> replica.searchWorkspace("w", "*", 0, 10, true)).hasMessageContaining("checksum");
    }

    @Test
    void journalIsWrittenOnlyForAFlushAndDeletedWithItsBuffer() {
        startReplica(0, 8 << 20);
        replica.importDocuments("w", 5);
        assertThat(replica.metrics.journalWrittenBytes.count()).isZero();

        replica.database.flush();
        assertThat(node.getDisk().listDirectory(JOURNAL_DIRECTORY)).hasSize(1);
        Map<ByteString, ModeledDatabase.Document> documents = replica.documents;
        startReplica(0, 8 << 20);
        replica.documents.putAll(documents);
        replica.assertWorkspace("w", "*");

        settleAndMeasureBytes();
        assertThat(node.getDisk().listDirectory(JOURNAL_DIRECTORY)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"overwritten", "truncated", "deleted"})
    void damagedJournalIsDetected(String damage) {
        startReplica(0, 8 << 20);
        replica.importDocuments("w", 5);
        replica.database.flush();
        try (DiskFile file = node.getDisk().openFile(JOURNAL_DIRECTORY + "/1")) {
            switch (damage) {
                case "overwritten" -> file.write(file.getSizeBytes() - 20, ByteBuffer.allocate(4));
                case "truncated" -> file.truncate(file.getSizeBytes() - 1);
                default -> node.getDisk().deletePath(JOURNAL_DIRECTORY + "/1");
            }
        }

        assertThatThrownBy(() -> startReplica(0, 8 << 20))
                .isInstanceOfSatisfying(
                        DiskException.class,
                        failure -> assertThat(failure.getKind()).isEqualTo(DiskException.Kind.CORRUPT));
    }

    @Test
    void checkpointIncludesBufferedVectors() {
        startReplica(0, 50_000);
        replica.importDocuments("w", 100);
        replica.database.createCheckpoint("copy");
        ModeledDatabase copy = new ModeledDatabase(replica.context, "copy");
        copy.documents.putAll(replica.documents);

        replica.deleteWorkspace("w");
        settleAndMeasureBytes();

        copy.assertWorkspace("w", "*");
    }

    @Test
    void checkpointWhoseJournalDoesNotFitWritesNoneOfIt() {
        startReplica(0, 8 << 20);
        replica.importDocuments("w", 1000);
        replica.database.flush();
        SimulatedDisk disk = simulation.getDisk(ADDRESS);
        disk.setTotalBytes(disk.getUsedBytes() + disk.readPath(JOURNAL_DIRECTORY + "/1").length - 1);

        assertThatThrownBy(() -> replica.database.createCheckpoint("copy")).hasMessageContaining("requiredBytes=");

        assertThat(disk.listPaths()).noneMatch(path -> path.startsWith("copy/journal"));
        replica.assertWorkspace("w", "*");
    }

    @Test
    void snapshotKeepsBufferedVectorsWhileTheirMemoryCouldBeReused() {
        startReplica(0, 100_000);
        replica.importDocuments("w", 10);
        try (Database.Snapshot snapshot = replica.database.createSnapshot()) {
            replica.deleteWorkspace("w");
            replica.importDocuments("other", 300);

            byte[] key = VectorRows.createKey(createKey("w", 7), ModeledDatabase.createHash(56));
            assertThat(snapshot.getValue(VectorTables.VECTORS, key)).isEqualTo(ModeledDatabase.createValue(56));
        }
    }

    @Test
    void migrationKeepsEveryVectorThroughAPowerLossAtAnyStep() {
        node = simulation.startNode(ADDRESS, Settings.DEFAULTS);
        Map<ByteString, ModeledDatabase.Document> documents = new HashMap<>();
        WriteBatch batch = new WriteBatch();
        batch.put(RowFormat.FORMAT_TABLE, "format_version".getBytes(StandardCharsets.UTF_8), new byte[] {0, 0, 0, 1});
        for (int index = 0; index < 200; index++) {
            ByteString key = createKey("w" + index % 2, index / 2);
            documents.put(
                    key,
                    new ModeledDatabase.Document(
                            index, "*", Set.of(index, index + 1, index + 2), Set.of(index, index + 1)));
            batch.put(
                    VectorTables.DOCUMENTS,
                    key.toByteArray(),
                    documents.get(key).encodeRow());
            for (byte slot = 0; slot < 2; slot++) {
                batch.put(
                        VectorTables.VERSION_1_VECTORS,
                        key.concat(ByteString.copyFrom(new byte[] {0, slot})).toByteArray(),
                        ModeledDatabase.createValue(index + slot));
            }
        }
        Database rows = node.getDisk()
                .openDatabase(
                        ModeledDatabase.PATH,
                        List.of(RowFormat.FORMAT_TABLE, VectorTables.DOCUMENTS, VectorTables.VERSION_1_VECTORS));
        rows.write(batch);
        rows.flush();
        node.kill();

        int attemptCount = 0;
        while (replica == null) {
            node = simulation.startNode(ADDRESS, Settings.DEFAULTS);
            node.crashAtDiskOperation(++attemptCount);
            node.getTimer()
                    .execute(() ->
                            replica = new ModeledDatabase(node.getDisk(), node.getBackgroundExecutor(), 0, 1 << 20));
            simulation.runFor(Duration.ofSeconds(1));
        }

        assertThat(attemptCount).isGreaterThan(5);
        startReplica(0, 1 << 20);
        replica.documents.putAll(documents);
        replica.assertWorkspace("w0", "*");
        replica.assertWorkspace("w1", "*");
        assertThat(replica.database.estimateRangeBytes(VectorTables.VERSION_1_VECTORS, new byte[0], new byte[0]))
                .isZero();
    }

    @Test
    void uncachedSmallWorkspaceTakesOneReadWhateverItsFilter() {
        startReplica(0, 1 << 20);
        IntStream.range(0, 5).forEach(index -> replica.importDocuments("w" + index, 50));
        replica.putDocument(createKey("w2", 7), "ann", IntStream.range(56, 64));
        settleAndMeasureBytes();

        assertThat(replica.searchWorkspace("w2", "*", 99, 10, false).getFirst().chunkSeed())
                .isEqualTo(99);
        assertThat(replica.searchWorkspace("w2", "ann", 99, 10, false)).hasSize(8);

        assertThat(replica.metrics.extentReads.count()).isEqualTo(2);
    }

    @Test
    void newVectorIsReadByKeyWithoutTheExtentsOfItsWorkspace() {
        startReplica(0, 1 << 20);
        replica.importDocuments("w", 50);
        settleAndMeasureBytes();
        replica.putDocument(createKey("w", 7), "*", IntStream.of(56, 1000));
        replica.storeVectors(createKey("w", 7));

        byte[] key = VectorRows.createKey(createKey("w", 7), ModeledDatabase.createHash(1000));
        assertThat(replica.database.getValue(VectorTables.VECTORS, key)).isEqualTo(ModeledDatabase.createValue(1000));
        assertThat(replica.metrics.extentReads.count()).isZero();

        settleAndMeasureBytes();
        assertThat(replica.database.getValue(VectorTables.VECTORS, key)).isEqualTo(ModeledDatabase.createValue(1000));
        assertThat(replica.metrics.extentReads.count()).isEqualTo(1);
    }

    @Test
    void moreCacheLowersTheReadCostAtEqualRecall() {
        startReplica(0, 8 << 20);
        replica.importDocuments("w", 2500);
        settleAndMeasureBytes();
        List<Double> costs = new ArrayList<>();
        for (int bytesPerVector : List.of(0, 28, 50, 250)) {
            startReplica(bytesPerVector * 20_000L, 1 << 20);
            measureReadCost("w");
            costs.add(measureReadCost("w"));
            assertThat(replica.metrics.cacheBytes.get()).isLessThanOrEqualTo(bytesPerVector * 20_000L);
            assertThat(IntStream.range(-30, 0)
                            .mapToLong(seed -> replica.searchWorkspace("w", "*", seed, 10, false).stream()
                                    .filter(replica.searchWorkspace("w", "*", seed, 10, true)::contains)
                                    .count())
                            .sum())
                    .isGreaterThanOrEqualTo(291);
        }
        assertThat(costs)
                .isSortedAccordingTo(Comparator.reverseOrder())
                .doesNotHaveDuplicates()
                .endsWith(0.0);
    }

    @Test
    void frequentlySearchedWorkspaceStaysCachedAmongRareOnes() {
        startReplica(100_000, 8 << 20);
        IntStream.range(0, 40).forEach(index -> replica.importDocuments("w" + index, 20));
        settleAndMeasureBytes();
        IntStream.range(1, 20).forEach(index -> replica.searchWorkspace("w" + index, "*", 0, 10, false));
        measureReadCost("w0");

        IntStream.range(20, 40).forEach(index -> replica.searchWorkspace("w" + index, "*", 0, 10, false));

        assertThat(measureReadCost("w0")).isZero();
        assertThat(replica.metrics.cacheBytes.get()).isBetween(50_000L, 100_000L);
    }

    @Test
    void directoriesAndSectionsShareOneBudget() {
        startReplica(50_000, 8 << 20);
        IntStream.range(0, 1000).forEach(index -> replica.importDocuments("w" + index, 1));
        settleAndMeasureBytes();
        IntStream.range(0, 100).forEach(index -> replica.searchWorkspace("w" + index, "*", 0, 10, false));

        assertThat(replica.metrics.directoryBytes.get()).isBetween(20_000L, 30_000L);
        assertThat(replica.metrics.directoryBytes.get() + replica.metrics.cacheBytes.get())
                .isBetween(45_000L, 50_000L);
    }

    /** The sizes give whole, split and self-contained records, and the edits give small extents with planes. */
    @ParameterizedTest
    @CsvSource({"100, 0", "400, 0", "400, 4000000", "2000, 0", "2000, 4000000"})
    void everyLayoutKeepsItsVectorsAndItsRecall(int documentCount, long cacheBytes) {
        startReplica(cacheBytes, 8 << 20);
        replica.importDocuments("w", documentCount);
        long sizeBytes = settleAndMeasureBytes();
        for (int index = 0; index < 80; index++) {
            replica.putDocument(
                    createKey("w", index),
                    "*",
                    IntStream.concat(IntStream.range(8 * index, 8 * index + 8), IntStream.of(100_000 + index)));
            replica.storeVectors(createKey("w", index));
            if (index == 40) {
                measureReadCost("w");
                settleAndMeasureBytes();
            }
        }
        measureReadCost("w");

        replica.assertWorkspace("w", "*");
        for (int seed : IntStream.concat(IntStream.range(0, 20), IntStream.range(100_000, 100_080))
                .toArray()) {
            assertThat(replica.searchWorkspace("w", "*", seed, 1, false)
                            .getFirst()
                            .chunkSeed())
                    .isEqualTo(seed);
        }
        // A vector takes about 165 bytes, and a second copy of two planes adds 32.
        assertThat(sizeBytes / (8L * documentCount)).isLessThan(documentCount <= 400 ? 175 : 205);
    }

    @Test
    void rareWorkspacesDoNotFillTheSpaceOfAnEvictedSection() {
        startReplica(1_000_000, 8 << 20);
        SectionCache cache = replica.context.cache;
        IntFunction<SectionCache.Key> createKey = offset -> new SectionCache.Key(this, offset, 0);
        IntStream.range(0, 20)
                .forEach(index -> cache.offerSection(createKey.apply(index), 49_744, _ -> {}, 50_000, 10));
        cache.offerSection(createKey.apply(20), 1000, _ -> {}, 17_000, 10);
        assertThat(replica.metrics.cacheEvictions.count()).isEqualTo(1);

        assertThat(cache.isAdmissible(1000, 17_000, 0)).isFalse();
        assertThat(cache.isAdmissible(1000, 17_000, 10)).isTrue();
    }

    @Test
    void readByKeyDoesNotReadTheOtherRecordsOfAnExtent() {
        startReplica(0, 1 << 20);
        replica.importDocuments("w", 100);
        long sizeBytes = settleAndMeasureBytes();

        byte[] key = VectorRows.createKey(createKey("w", 7), ModeledDatabase.createHash(56));
        assertThat(replica.database.getValue(VectorTables.VECTORS, key)).isEqualTo(ModeledDatabase.createValue(56));
        assertThat(replica.metrics.extentReadBytes.count()).isLessThan(sizeBytes / 10.0);
    }

    @Test
    void searchesBetweenChangesSeeEachOfThem() {
        startReplica(100_000, 400_000);
        SplittableRandom random = new SplittableRandom(7);
        for (int step = 0; step < 2500; step++) {
            changeRandomly(random);
            simulation.runFor(Duration.ofMillis(1));
            if (step % 700 == 699) {
                replica.deleteWorkspace("w0");
            }
            if (step % 10 == 0) {
                replica.assertWorkspace("w0", "ann");
            }
        }
    }

    @Test
    void workspaceLargerThanASliceIsScannedExactlyOnce() {
        startReplica(0, 4 << 20);
        for (int index = 0; index < 900; index++) {
            replica.putDocument(
                    createKey("w", index % 600),
                    index % 7 < 3 ? "ann" : index + "x".repeat(40_000),
                    IntStream.of(index % 600, index));
            replica.storeVectors(createKey("w", index % 600));
        }

        assertThat(replica.database.estimateRangeBytes(VectorTables.VECTORS, new byte[0], new byte[0]))
                .isGreaterThan(3L * WorkspaceView.MAX_SLICE_BYTES);
        replica.assertWorkspace("w", "ann");
    }

    @Test
    void searchesBesideWritesMergesAndEvictionsOnARealDisk(@TempDir Path directory) {
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            replica = new ModeledDatabase(new LocalDisk(directory, 64 << 20), threads, 150_000, 100_000);
            replica.importDocuments("w", 200);
            AtomicBoolean writing = new AtomicBoolean(true);
            List<CompletableFuture<Void>> tasks = new ArrayList<>();
            for (int count = 0; count < 2; count++) {
                tasks.add(CompletableFuture.runAsync(
                        () -> {
                            for (int seed = 0; writing.get(); seed = (seed + 8) % 1600) {
                                assertThat(replica.searchWorkspace("w", "*", seed, 5, false)
                                                .getFirst()
                                                .chunkSeed())
                                        .isEqualTo(seed);
                            }
                        },
                        threads));
            }
            try {
                for (int step = 200; step < 3000; step++) {
                    replica.putDocument(
                            createKey("w", step % 200),
                            "*",
                            IntStream.concat(IntStream.of(step % 200 * 8), IntStream.range(8 * step, 8 * step + 7)));
                    replica.storeVectors(createKey("w", step % 200));
                    if (step % 1000 == 0) {
                        tasks.add(replica.database.eraseObsoleteData());
                    }
                }
            } finally {
                writing.set(false);
            }
            tasks.forEach(CompletableFuture::join);
            replica.assertWorkspace("w", "*");
            replica.database.close();
        }
        assertThat(replica.metrics.cacheBytes.get()).isZero();
    }

    private void startReplica(long cacheBytes, long bufferBytes) {
        if (node != null && node.isRunning()) {
            node.kill();
        }
        node = simulation.startNode(ADDRESS, Settings.DEFAULTS);
        replica = new ModeledDatabase(node.getDisk(), node.getBackgroundExecutor(), cacheBytes, bufferBytes);
    }

    private static String pickWorkspace(SplittableRandom random) {
        return random.nextInt(4) > 0 ? "w0" : "w" + random.nextInt(6);
    }

    private void changeRandomly(SplittableRandom random) {
        ByteString key = createKey(pickWorkspace(random), random.nextInt(120));
        int choice = random.nextInt(400);
        if (choice == 0) {
            replica.deleteWorkspace("w" + random.nextInt(6));
        } else if (choice < 6) {
            replica.database.flush();
        } else if (choice < 150 || !replica.documents.containsKey(key)) {
            replica.putDocument(
                    key,
                    List.of("", "ann", "ann", "bob").get(random.nextInt(4)),
                    random.ints(random.nextInt(40), 0, 40));
        } else if (choice < 165) {
            replica.deleteDocument(key);
        } else {
            replica.storeVectors(key);
        }
    }

    private Map<ByteString, ModeledDatabase.Document> findState(
            List<Map<ByteString, ModeledDatabase.Document>> states) {
        Map<ByteString, byte[]> rows = new HashMap<>();
        try (DatabaseReader.Cursor cursor = VectorTables.openTableCursor(replica.database, VectorTables.DOCUMENTS)) {
            while (cursor.advance()) {
                rows.put(ByteString.copyFrom(cursor.getKey()), cursor.getValue());
            }
        }
        return states.stream()
                .filter(state -> state.size() == rows.size()
                        && state.entrySet().stream()
                                .allMatch(
                                        entry -> Arrays.equals(entry.getValue().encodeRow(), rows.get(entry.getKey()))))
                .findFirst()
                .orElseThrow();
    }

    /** Lets the replica become idle, and returns the size of its segment files. */
    private long settleAndMeasureBytes() {
        for (int count = 0; count < 2; count++) {
            replica.database.flush();
            simulation.runFor(Duration.ofSeconds(1));
        }
        SimulatedDisk disk = simulation.getDisk(ADDRESS);
        return disk.listPaths().stream()
                .filter(path -> path.contains("/segments/"))
                .mapToLong(path -> disk.readPath(path).length)
                .sum();
    }

    private double measureReadCost(String workspaceId) {
        double startCost = getReadCost();
        for (int seed = 0; seed < 20; seed++) {
            replica.searchWorkspace(workspaceId, "*", seed, 10, false);
            simulation.runFor(Duration.ofMillis(100));
        }
        return getReadCost() - startCost;
    }

    private double getReadCost() {
        return replica.metrics.extentReads.count() * SectionCache.READ_COST_BYTES
                + replica.metrics.extentReadBytes.count();
    }

    private void invertByte(long offset) {
        try (DiskFile file = node.getDisk().openFile(SegmentFile.getDirectory(ModeledDatabase.PATH) + "/1")) {
            ByteBuffer buffer = ByteBuffer.allocate(1);
            file.read(offset, buffer);
            file.write(offset, buffer.put(0, (byte) ~buffer.get(0)).flip());
        }
    }

    private String readAllFiles() {
        SimulatedDisk disk = simulation.getDisk(ADDRESS);
        return disk.listPaths().stream()
                .map(path -> decodeBytes(disk.readPath(path)))
                .collect(Collectors.joining());
    }

    /** Returns the part of a vector that every layout stores unchanged. */
    private static String readLastPlanes(int seed) {
        return decodeBytes(ModeledDatabase.createValue(seed))
                .substring(VectorRows.CODE_OFFSET + 3 * ModeledDatabase.CODEC.getDimensions() / Byte.SIZE);
    }

    private static String decodeBytes(byte[] bytes) {
        return new String(bytes, StandardCharsets.ISO_8859_1);
    }
}
