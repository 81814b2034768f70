package com.worthwise.vector;

import static com.worthwise.vector.VectorCluster.createSearch;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.ClusterSettings;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.message.Candidate;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.SearchVectorsRequest;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedDisk;
import com.worthwise.testkit.workload.TextGenerator;
import com.worthwise.vector.rows.VectorTables;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class IndexPersistenceTest {
    private static final int PAGE_COUNT = 3000;
    private static final int CHUNKS_PER_PAGE = 4;
    private static final int MODEL_ROW_COUNT = 1;

    private final VectorCluster cluster = new VectorCluster(
            4,
            Settings.DEFAULTS
                    .with(VectorSettings.CACHE_THRESHOLD, "100")
                    .with(VectorSettings.CLUSTERING_THRESHOLD, "3000")
                    .with(ClusterSettings.ERASURE_MAX_DELAY, "100s"));

    @BeforeEach
    void loadWorkspace() {
        putPages(0, PAGE_COUNT);
        loadIndex(2);
        assertThat(cluster.getReplica(2).getMeter("index.assignments")).isEqualTo(PAGE_COUNT * CHUNKS_PER_PAGE);
    }

    @Test
    void restartGivesTheSameResultsWithoutAssigningAVector() {
        List<List<Candidate>> expected = searchPages(2);

        restartAndLoad(2);

        assertThat(cluster.getReplica(2).getMeter("index.assignments")).isZero();
        assertThat(searchPages(2)).isEqualTo(expected);
    }

    @Test
    void restartAssignsAtMostAnEighthOfAGrownWorkspace() {
        putPages(PAGE_COUNT, PAGE_COUNT * 3 / 2);
        putPages(2 * PAGE_COUNT, 2 * PAGE_COUNT + 1);

        restartAndLoad(2);

        assertThat(cluster.getReplica(2).getMeter("index.assignments"))
                .isLessThanOrEqualTo(1.5 * PAGE_COUNT * CHUNKS_PER_PAGE / 8);
    }

    @Test
    void restartRestoresTheIndexWithTheChangesSinceItsCheckpoint() {
        cluster.log.deleteDocument("w", "page0");
        cluster.log.putDocument("w", "page1", createText(1, 0), createText(PAGE_COUNT, 0));
        cluster.log.putDocument("w", "added", createText(PAGE_COUNT + 1, 0));
        cluster.assertConverged();
        cluster.getReplica(2).database.flush();
        cluster.getReplica(2).node.kill();
        cluster.log.putDocument("w", "page2", createText(PAGE_COUNT + 2, 0));

        cluster.restartReplica(2);
        cluster.runFor(500);
        loadIndex(2);

        assertThat(cluster.getReplica(2).getMeter("index.restores")).isOne();
        assertThat(cluster.getReplica(2).getMeter("index.assignments")).isEqualTo(3);
        assertIndexHasExactlyTheStoredVectors(2);
        assertThat(List.of(createText(1, 0), createText(PAGE_COUNT, 0), createText(PAGE_COUNT + 2, 0)))
                .allMatch(this::isFirstCandidate);
    }

    @Test
    void restoredIndexHasTheReadersOfTheRows() {
        cluster.log.patchReaders("w", "page3", "guest");
        cluster.assertConverged();

        restartAndLoad(2);

        assertThat(cluster.getReplica(2).getMeter("index.restores")).isOne();
        assertThat(cluster.getReplica(2).getMeter("index.assignments")).isZero();
        assertThat(cluster.listHashes(2, "w"))
                .hasSize((PAGE_COUNT - 1) * CHUNKS_PER_PAGE)
                .doesNotContain(VectorCluster.hashText(createText(3, 0)));
        SearchVectorsRequest.Builder search = createSearch("w", "any", 10);
        search.getFilterBuilder().clearPrincipals().addPrincipals("guest");
        assertThat(cluster.searchReplica(2, search).getCandidatesList()).hasSize(CHUNKS_PER_PAGE);
    }

    @Test
    void checkpointThatIsNewerThanTheRowsAddsNothing() {
        cluster.getReplica(2).database.flush();
        putPages(PAGE_COUNT, PAGE_COUNT * 5 / 4);
        assertThat(cluster.getReplica(2).getMeter("index.checkpoints")).isGreaterThan(1);
        cluster.restartReplica(2);
        cluster.getReplica(2).feedPaused = true;
        cluster.runFor(500);
        cluster.searchReplica(2, createSearch("w", "any", 1));
        cluster.runFor(1000);

        assertThat(cluster.getReplica(2).getMeter("index.restores")).isOne();
        assertIndexHasExactlyTheStoredVectors(2);
        cluster.getReplica(2).feedPaused = false;
        cluster.assertConverged();
        // A change can wait 150 ms in the queue of the index, which a search reports as lag.
        cluster.runFor(200);
        assertIndexHasExactlyTheStoredVectors(2);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "0, true", "1, true"})
    void damagedCheckpointIsReplaced(int fileIndex, boolean truncated) {
        List<List<Candidate>> expected = searchPages(2);
        try (DiskFile file = cluster.getReplica(2)
                .node
                .getDisk()
                .openFile(listCheckpointFiles(2).get(fileIndex))) {
            if (truncated) {
                file.truncate(file.getSizeBytes() - 1);
            } else {
                file.write(file.getSizeBytes() / 2, ByteBuffer.allocate(64));
            }
            file.sync();
        }

        restartAndLoad(2);

        assertThat(cluster.getReplica(2).getMeter("index.restores")).isZero();
        assertThat(searchPages(2)).isEqualTo(expected);
        restartAndLoad(2);
        assertThat(cluster.getReplica(2).getMeter("index.restores")).isOne();
    }

    @Test
    void erasureDeletesACheckpointWithARemovedVectorAndKeepsOneWithout() {
        TestReplica replica = cluster.getReplica(2);
        List<String> files = listCheckpointFiles(2);
        assertThat(files).hasSize(2);
        eraseReplica(replica);
        assertThat(listCheckpointFiles(2)).isEqualTo(files);
        cluster.log.deleteDocument("w", "page0");
        cluster.assertConverged();
        long previousBytes = sumCheckpointBytes(2);

        eraseReplica(replica);

        assertThat(sumCheckpointBytes(2)).isNotEqualTo(previousBytes);
        cluster.runFor(5000);
        assertThat(replica.getMeter("index.checkpoints")).isEqualTo(2);
        cluster.log.deleteWorkspace("w");
        cluster.assertConverged();
        cluster.runFor(100);
        assertThat(listCheckpointFiles(2)).isEmpty();
    }

    /** The kill follows after {@code delayMillis} of the erasure, or at its end. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 4, 8, 16, 32, Integer.MAX_VALUE})
    void restartDuringOrAfterAnErasureRestoresTheIndex(int delayMillis) {
        cluster.log.deleteDocument("w", "page0");
        cluster.assertConverged();
        TestReplica replica = cluster.getReplica(2);
        replica.database.flush();
        CompletableFuture<?> erasure = replica.startErasure();
        for (int millis = 0; millis < delayMillis && !erasure.isDone(); millis++) {
            cluster.runFor(1);
        }

        cluster.restartReplica(2);
        cluster.runFor(500);
        loadIndex(2);

        assertThat(cluster.getReplica(2).getMeter("index.restores")).isEqualTo(1);
        assertThat(cluster.getReplica(2).getMeter("index.assignments")).isZero();
    }

    @Test
    void erasureUnderEditsReplacesTheCodebookAndEveryFileWithOneTraining() {
        cluster.log.deleteDocument("w", "page0");
        cluster.assertConverged();
        TestReplica replica = cluster.getReplica(2);
        List<String> files = listCheckpointFiles(2);
        double trainingCount = replica.getMeter("index.trainings");

        CompletableFuture<?> erasure = replica.startErasure();
        for (int page = 1; !erasure.isDone(); page++) {
            cluster.log.deleteDocument("w", "page" + page);
            cluster.runFor(1);
        }

        assertThat(erasure).isCompleted();
        assertThat(listCheckpointFiles(2)).hasSameSizeAs(files).doesNotContainAnyElementsOf(files);
        cluster.runFor(5000);
        assertThat(replica.getMeter("index.trainings")).isEqualTo(trainingCount + 1);
    }

    @Test
    void erasureDeletesTheStoredIndexIfItsReplacementIsLate() {
        cluster.log.deleteDocument("w", "page0");
        cluster.assertConverged();
        TestReplica replica = cluster.getReplica(2);
        replica.handle.executorsPaused = true;

        eraseReplica(replica);

        assertThat(listCheckpointFiles(2)).isEmpty();
        assertThat(replica.countRows(VectorTables.MODEL)).isEqualTo(MODEL_ROW_COUNT);
    }

    @Test
    void erasureDoesNotWaitForACheckpointThatTheDiskCannotHold() {
        cluster.log.deleteDocument("w", "page0");
        cluster.assertConverged();
        TestReplica replica = cluster.getReplica(2);
        SimulatedDisk disk = cluster.simulation.getDisk(replica.node.getAddress());
        disk.setTotalBytes(disk.getUsedBytes() + sumCheckpointBytes(2) / 2);

        CompletableFuture<?> erasure = replica.startErasure();
        // The timeout of the wait is 3,125 ms.
        cluster.runFor(2000);

        assertThat(erasure).isCompleted();
        assertThat(listCheckpointFiles(2)).isEmpty();
    }

    @Test
    void copyOfTheFilesIncludesTheCheckpoint() {
        TestReplica replica = cluster.getReplica(2);

        replica.store.getFiles(replica.database).createCheckpoint("copy");

        assertThat(replica.node.getDisk().listFiles("copy/index")).hasSize(2);
    }

    private void eraseReplica(TestReplica replica) {
        CompletableFuture<CompletableFuture<?>> started = new CompletableFuture<>();
        replica.handle.getLoop().execute(() -> started.complete(replica.store.eraseRemovedContent()));
        cluster.simulation.waitForResult(started.thenCompose(erased -> erased));
    }

    private List<String> listCheckpointFiles(long replicaId) {
        TestReplica replica = cluster.getReplica(replicaId);
        String directory = replica.handle.getDatabasePath() + "/index";
        return replica.node.getDisk().listFiles(directory).stream()
                .map(name -> directory + "/" + name)
                .sorted()
                .toList();
    }

    private long sumCheckpointBytes(long replicaId) {
        long sizeBytes = 0;
        for (String path : listCheckpointFiles(replicaId)) {
            try (DiskFile file = cluster.getReplica(replicaId).node.getDisk().openFile(path)) {
                sizeBytes += file.getSizeBytes();
            }
        }
        return sizeBytes;
    }

    /** A search for more candidates than there are chunks scores one full code for each entry of the index. */
    private void assertIndexHasExactlyTheStoredVectors(long replicaId) {
        // Workers apply the newest vectors to the index after they are stored.
        cluster.runFor(500);
        TestReplica replica = cluster.getReplica(replicaId);
        double previousCount = replica.getMeter("searches.index_reranks");
        assertThat(cluster.listHashes(replicaId, "w")).hasSize(replica.countRows(VectorTables.VECTORS));
        assertThat(replica.getMeter("searches.index_reranks") - previousCount)
                .isEqualTo(replica.countRows(VectorTables.VECTORS));
    }

    private boolean isFirstCandidate(String text) {
        return cluster.searchReplica(2, createSearch("w", text, 1))
                .getCandidates(0)
                .getChunkHash()
                .equals(VectorCluster.hashText(text));
    }

    @Test
    void targetOfASplitAssignsNothingEvenAfterItsSourceIsGone() {
        startTarget();
        assertThat(cluster.getReplica(3).getMeter("index.assignments")).isZero();
        cluster.getReplica(1).node.kill();
        cluster.getReplica(2).node.kill();

        restartAndLoad(3);

        assertThat(cluster.getReplica(3).getMeter("index.assignments")).isZero();
        List<ByteString> hashes = cluster.listHashes(3, "w");
        assertThat(IntStream.range(0, 200)
                        .mapToObj(page -> createText(page, 0))
                        .filter(text -> hashes.contains(VectorCluster.hashText(text))))
                .hasSizeGreaterThan(50)
                .allMatch(text -> cluster.searchReplica(3, createSearch("w", text, 1))
                        .getCandidates(0)
                        .getChunkHash()
                        .equals(VectorCluster.hashText(text)));
    }

    @Test
    void importTrainsOnceForEachEightfoldGrowthAndASplitInEightTrainsNothing() {
        double firstCount = cluster.getReplica(2).getMeter("index.trainings");
        putPages(PAGE_COUNT, PAGE_COUNT * 9 / 4);
        assertThat(cluster.getReplica(2).getMeter("index.trainings")).isEqualTo(firstCount + 1);

        TestReplica target = startTarget(cluster.log.liveDocuments.size() * 7 / 8);
        putPages(PAGE_COUNT * 9 / 4, PAGE_COUNT * 5);

        assertThat(cluster.getReplica(2).getMeter("index.trainings")).isEqualTo(firstCount + 1);
        assertThat(target.getMeter("index.trainings")).isZero();
    }

    @Test
    void targetErasesTheCodebookByTheDeadlineOfItsSource() {
        cluster.log.deleteDocument("w", "page0");
        cluster.runFor(60_000);
        TestReplica target = startTarget();
        assertThat(target.countRows(VectorTables.MODEL)).isGreaterThan(MODEL_ROW_COUNT);

        cluster.runFor(30_000);

        assertThat(target.getMeter("index.trainings")).isEqualTo(1);
    }

    @Test
    void erasedReplicaDoesNotStoreTheCodebookOfAPeerThatIsNotErasedYet() {
        cluster.log.deleteDocument("w", "page0");
        cluster.assertConverged();
        TestReplica replica = cluster.getReplica(1);
        CompletableFuture<?> erasure = replica.startErasure();

        loadIndex(1);

        assertThat(erasure).isCompleted();
        assertThat(replica.getMeter("index.trainings")).isZero();
        assertThat(replica.countRows(VectorTables.MODEL)).isEqualTo(MODEL_ROW_COUNT);
    }

    private TestReplica startTarget() {
        return startTarget(PAGE_COUNT / 2);
    }

    /** The target gets the pages from {@code firstPageIndex} on, in key order. */
    private TestReplica startTarget(int firstPageIndex) {
        KeyRange range = KeyRanges.createRange(
                List.copyOf(cluster.log.liveDocuments.keySet()).get(firstPageIndex), ByteString.EMPTY);
        TestReplica target = cluster.startReplica(3, cluster.createShard(range, 3));
        target.handle.transitionTarget = true;
        target.handle.sourceShard = cluster.getReplica(2).handle.shard;
        target.copyRows(cluster.getReplica(2));
        target.openStore();
        cluster.runFor(500);
        loadIndex(3);
        assertThat(target.getMeter("index.trainings")).isZero();
        return target;
    }

    private void restartAndLoad(long replicaId) {
        cluster.getReplica(replicaId).database.flush();
        cluster.restartReplica(replicaId);
        cluster.runFor(500);
        loadIndex(replicaId);
        assertThat(cluster.getReplica(replicaId).getMeter("index.trainings")).isZero();
    }

    private void loadIndex(long replicaId) {
        cluster.waitUntilEmbedded(replicaId, Duration.ofSeconds(10));
        cluster.searchReplica(replicaId, createSearch("w", "any", 1));
        cluster.runFor(1000);
        assertThat(cluster.getReplica(replicaId).getMeter("index.loads")).isEqualTo(1);
    }

    private List<List<Candidate>> searchPages(long replicaId) {
        return IntStream.range(0, 20)
                .mapToObj(page -> cluster.searchReplica(replicaId, createSearch("w", createText(page, 0), 3))
                        .getCandidatesList())
                .toList();
    }

    private void putPages(int start, int end) {
        IntStream.range(start, end)
                .forEach(page -> cluster.log.putDocument(
                        "w",
                        "page" + page,
                        IntStream.range(0, CHUNKS_PER_PAGE)
                                .mapToObj(chunk -> createText(page, chunk))
                                .toArray(String[]::new)));
        cluster.assertConverged();
        cluster.runFor(1000);
    }

    private static String createText(int page, int chunk) {
        return new String(TextGenerator.createParagraph(page, chunk, 400), StandardCharsets.US_ASCII);
    }
}
