package com.worthwise.vector;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.embedder.EmbeddingException;
import com.worthwise.embedder.EmbeddingException.Kind;
import com.worthwise.embedder.Excerpts;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Candidate;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.vector.extent.ExtentDatabase;
import com.worthwise.vector.rows.VectorRows;
import com.worthwise.vector.rows.VectorTables;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rejections and provisional vectors last only as long as the embedder's failure. */
class RetryQueueTest {
    private static final String LONG_TEXT = createLongText(0);
    private final EmbeddingException status500 = new EmbeddingException(Kind.INPUT, "500", null, 500);

    private VectorCluster cluster = createCluster(1, false);

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void exactVectorReplacesAProvisionalOneOnEveryReplica(boolean indexed, boolean restarted) {
        cluster = createCluster(1, indexed);
        storeProvisionalVector();
        for (long replicaId = 1; replicaId <= 2 && restarted; replicaId++) {
            writeSegment(replicaId);
            cluster.restartReplica(replicaId);
        }
        for (int step = 0; step < 30; step++) {
            cluster.runFor(1000);
            assertThat(readScore(1 + step % 2, "w", LONG_TEXT)).isLessThan(0.5f);
        }
        assertThat(cluster.getReplica(2).getMeter("chunks.provisional")).isEqualTo(1);

        cluster.embedder.faults = _ -> null;
        cluster.runFor(45_000);

        for (long replicaId = 1; replicaId <= 2; replicaId++) {
            assertThat(readScore(replicaId, "w", LONG_TEXT)).isGreaterThan(0.98f);
            assertThat(cluster.searchReplica(
                                    replicaId,
                                    TestRequests.createSearch(Keys.createWorkspaceKey("w"), embedText(LONG_TEXT), 1))
                            .getCandidates(0)
                            .getChunkHash())
                    .isEqualTo(VectorCluster.hashText(LONG_TEXT));
            assertThat(cluster.getReplica(replicaId).getMeter("searches.index") > 0)
                    .isEqualTo(indexed);
            writeSegment(replicaId);
            assertThat(readScore(replicaId, "w", LONG_TEXT)).isGreaterThan(0.98f);
            ((ExtentDatabase) cluster.getReplica(replicaId).database).mergeSegments();
            assertThat(readScore(replicaId, "w", LONG_TEXT)).isGreaterThan(0.98f);
        }
        assertRetryQueuesEmpty(1, 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void divisionForAStatedLengthIsFinal(boolean limitKnown) {
        cluster.embedder.knownInputLimitBytes = limitKnown ? 400 : Integer.MAX_VALUE;
        failLongInputs(new EmbeddingException(Kind.INPUT_TOO_LONG, "400"));
        cluster.log.putDocument("w", "page", LONG_TEXT);

        cluster.runFor(120_000);

        assertRetryQueuesEmpty(1, 2);
        assertThat(cluster.embedder.calls).hasSize(limitKnown ? 2 : 3);
        assertThat(String.join("", cluster.embedder.embeddedTexts)).isEqualTo(LONG_TEXT);
    }

    @Test
    void vectorIsProvisionalUntilTheInputLimitIsMeasured() {
        cluster.embedder.inputLimitUnmeasured = true;
        cluster.log.putDocument("w", "page", LONG_TEXT);
        cluster.runFor(5000);
        assertThat(cluster.getReplica(2).getMeter("chunks.provisional")).isEqualTo(1);

        cluster.embedder.inputLimitUnmeasured = false;
        cluster.embedder.knownInputLimitBytes = 400;
        cluster.embedder.embeddedTexts.clear();
        cluster.runFor(60_000);

        assertRetryQueuesEmpty(1, 2);
        // The follower makes one attempt of its own.
        assertThat(cluster.embedder.embeddedTexts).hasSizeBetween(2, 4).allMatch(text -> text.length() <= 400);
    }

    @Test
    void copyOfTheRowsReplacesAProvisionalVectorWithoutItsSource() {
        storeProvisionalVector();
        TestReplica copy = cluster.startReplica(3, cluster.createShard(KeyRanges.ALL_KEYS, 3));
        copy.copyRows(cluster.getReplica(2));
        cluster.getReplica(1).node.kill();
        cluster.getReplica(2).node.kill();
        copy.openStore();

        cluster.embedder.faults = _ -> null;
        cluster.runFor(25_000);

        assertThat(readScore(3, "w", LONG_TEXT)).isGreaterThan(0.98f);
        assertRetryQueuesEmpty(3);
    }

    @Test
    void provisionalRowEndsWithItsChunk() {
        failLongInputs(status500);
        List.of("edited", "deleted page", "deleted workspace")
                .forEach(workspaceId -> cluster.log.putDocument(workspaceId, "page", LONG_TEXT));
        cluster.assertConverged();
        assertThat(cluster.getReplica(2).countRows(VectorTables.PROVISIONAL)).isEqualTo(3);

        cluster.log.putDocument("edited", "page", "accepted");
        cluster.log.deleteDocument("deleted page", "page");
        cluster.log.deleteWorkspace("deleted workspace");

        assertRetryQueuesEmpty(1, 2);
    }

    @Test
    void verificationReportsAProvisionalRowWithoutItsChunk() {
        storeProvisionalVector();
        WriteBatch batch = new WriteBatch();
        batch.put(VectorTables.PROVISIONAL, createChunkKey("absent"), new byte[0]);
        cluster.getReplica(1).database.write(batch);

        assertThat(cluster.getReplica(1).verifyRows().getOrphanedCount()).isOne();
    }

    @Test
    void rejectionOfRowFormat2IsRetried() {
        cluster.embedder.faults = inputs -> inputs.contains("refused text") ? status500 : null;
        cluster.log.putDocument("w", "page", "refused text");
        cluster.runFor(5000);
        for (long replicaId = 1; replicaId <= 2; replicaId++) {
            assertThat(cluster.getReplica(replicaId).countRows(VectorTables.REJECTED))
                    .isOne();
            WriteBatch batch = new WriteBatch();
            batch.put(VectorTables.REJECTED, createChunkKey("refused text"), new byte[0]);
            cluster.getReplica(replicaId).database.write(batch);
            writeSegment(replicaId);
            cluster.restartReplica(replicaId);
        }

        cluster.embedder.faults = _ -> null;
        cluster.runFor(45_000);

        assertRetryQueuesEmpty(1, 2);
    }

    @Test
    void retriesUseOneCallAtATimeAndDelayNoOtherWorkspacesRetry() {
        EmbeddingException refusal = new EmbeddingException(Kind.INPUT, "400");
        cluster.embedder.faults = inputs -> inputs.toString().contains("document") ? refusal : null;
        cluster.importDocuments("large", 250, 4);
        List<String> smallIds = List.of("a", "b", "c", "d");
        smallIds.forEach(workspaceId -> cluster.importDocuments(workspaceId, 1, 1));
        cluster.waitUntilEmbedded(2, Duration.ofSeconds(200));
        assertThat(cluster.getReplica(2).getMeter("chunks.rejected")).isEqualTo(1004);

        AtomicLong lastStartNanos = new AtomicLong();
        AtomicLong minIntervalNanos = new AtomicLong(Long.MAX_VALUE);
        cluster.embedder.serviceTime = () -> {
            long nowNanos = cluster.simulation.getNowNanos();
            minIntervalNanos.accumulateAndGet(nowNanos - lastStartNanos.getAndSet(nowNanos), Math::min);
            return Duration.ZERO;
        };
        cluster.embedder.faults = inputs -> inputs.toString().contains("large") ? refusal : null;
        cluster.runFor(60_000);

        assertThat(smallIds)
                .allMatch(workspaceId -> cluster.listHashes(2, workspaceId).size() == 1);
        assertThat(minIntervalNanos.get()).isGreaterThanOrEqualTo(cluster.embedder.latency.toNanos());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void everyVectorIsExactOnceRandomFaultsEnd(long seed) {
        cluster = createCluster(seed, seed % 2 == 0);
        SplittableRandom random = new SplittableRandom(seed);
        Map<String, List<String>> textsByWorkspace = new TreeMap<>();
        double maxQueuedCount = 0;
        failLongInputs(status500);
        for (int step = 0; step < 150; step++) {
            String workspaceId = "w" + random.nextInt(12);
            List<String> texts = random.ints(random.nextInt(5), 0, 8)
                    .distinct()
                    .mapToObj(index -> index < 3 ? "short text " + index : createLongText(index))
                    .toList();
            textsByWorkspace.put(workspaceId, texts);
            cluster.log.putDocument(workspaceId, "page", texts.toArray(String[]::new));
            if (step > 5 && random.nextInt(3) == 0) {
                injectFault(random);
            }
            cluster.runFor(random.nextInt(1, 3000));
            assertThat(cluster.listHashes(1 + step % 2, workspaceId)).doesNotHaveDuplicates();
            maxQueuedCount = Math.max(maxQueuedCount, cluster.getReplica(2).getMeter("chunks.provisional"));
        }

        cluster.embedder.releaseCalls();
        cluster.embedder.faults = _ -> null;
        cluster.runFor(700_000);

        assertThat(maxQueuedCount).isPositive();
        assertRetryQueuesEmpty(1, 2);
        textsByWorkspace.forEach((workspaceId, texts) -> assertThat(texts)
                .allMatch(text -> Math.min(readScore(1, workspaceId, text), readScore(2, workspaceId, text)) > 0.98f));
        String allTexts = IntStream.range(0, 8)
                .mapToObj(index -> "short text " + index + createLongText(index))
                .collect(Collectors.joining());
        assertThat(cluster.embedder.calls.stream().flatMap(List::stream))
                .allMatch(input -> allTexts.contains(input) || Excerpts.isSubstitute(input));
    }

    private void injectFault(SplittableRandom random) {
        long replicaId = random.nextLong(1, 3);
        switch (random.nextInt(11)) {
            case 0, 1 -> failLongInputs(status500);
            case 2 -> cluster.embedder.faults = inputs -> inputs.contains("short text 1") ? status500 : null;
            case 3 -> cluster.embedder.faults = _ -> status500;
            case 4 ->
                cluster.embedder.faults =
                        _ -> random.nextBoolean() ? new EmbeddingException(Kind.RETRYABLE, "502") : null;
            case 5 -> cluster.embedder.stallCalls();
            case 6 -> writeSegment(replicaId);
            case 7 -> cluster.restartReplica(replicaId);
            case 8 -> {
                var shard = cluster.createShard(KeyRanges.ALL_KEYS, replicaId, 3 - replicaId);
                cluster.announceShard(1, shard);
                cluster.announceShard(2, shard);
            }
            default -> cluster.embedder.releaseCalls();
        }
    }

    private static VectorCluster createCluster(long seed, boolean indexed) {
        VectorCluster created = new VectorCluster(
                seed,
                Settings.DEFAULTS
                        .with(VectorSettings.CACHE_THRESHOLD, indexed ? "1" : "50000")
                        .with(VectorSettings.MAX_RESIDENT_CHUNKS, seed % 3 == 0 ? "16" : "10000"));
        created.embedder.embedding = RetryQueueTest::embedText;
        return created;
    }

    /** The vectors of different texts are unrelated, so the sum for a text's parts is far from the exact vector. */
    private static float[] embedText(String text) {
        SplittableRandom random = new SplittableRandom(text.hashCode());
        float[] vector = new float[ScriptedEmbedder.DIMENSIONS];
        for (int index = 0; index < vector.length; index++) {
            vector[index] = (float) ((random.nextBoolean() ? 1 : -1) / Math.sqrt(vector.length));
        }
        return vector;
    }

    private static String createLongText(int index) {
        return ("word" + index + " ").repeat(100);
    }

    private static byte[] createChunkKey(String text) {
        return VectorRows.createKey(FakeLog.createKey("w", "page"), ChunkHash.fromBytes(VectorCluster.hashText(text)));
    }

    private void failLongInputs(EmbeddingException failure) {
        cluster.embedder.faults = inputs -> inputs.stream().anyMatch(input -> input.length() > 400) ? failure : null;
    }

    private void storeProvisionalVector() {
        cluster.importDocuments("w", 500, 4);
        failLongInputs(status500);
        cluster.log.putDocument("w", "page", LONG_TEXT, "neighbor");
        cluster.assertConverged();
    }

    /** The second flush finds the replica idle, and writes its buffer as a segment. */
    private void writeSegment(long replicaId) {
        cluster.getReplica(replicaId).database.flush();
        cluster.getReplica(replicaId).database.flush();
    }

    /** Returns the similarity of the only stored vector of {@code text} to its exact one. */
    private float readScore(long replicaId, String workspaceId, String text) {
        List<Candidate> candidates = cluster
                .searchReplica(
                        replicaId,
                        TestRequests.createSearch(Keys.createWorkspaceKey(workspaceId), embedText(text), 10_000))
                .getCandidatesList()
                .stream()
                .filter(candidate -> candidate.getChunkHash().equals(VectorCluster.hashText(text)))
                .toList();
        assertThat(candidates).hasSize(1);
        return candidates.getFirst().getScore();
    }

    private void assertRetryQueuesEmpty(long... replicaIds) {
        cluster.assertConverged();
        for (long replicaId : replicaIds) {
            TestReplica replica = cluster.getReplica(replicaId);
            assertThat(replica.countRows(VectorTables.PROVISIONAL)).isZero();
            assertThat(replica.countRows(VectorTables.REJECTED)).isZero();
            assertThat(replica.getMeter("chunks.provisional")).isZero();
            assertThat(replica.getMeter("chunks.rejected")).isZero();
        }
    }
}
