package com.worthwise.vector;

import static com.worthwise.vector.VectorCluster.hashText;
import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.embedder.EmbeddingException;
import com.worthwise.protocol.message.Candidate;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.RejectedDocument;
import com.worthwise.protocol.message.VerificationCounts;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.vector.rows.VectorTables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class EmbedderFaultsTest {
    private VectorCluster cluster = new VectorCluster(2, Settings.DEFAULTS);

    @ParameterizedTest
    @EnumSource(EmbeddingException.Kind.class)
    void outageLosesNoChunkAndIsRetriedAtABoundedRate(EmbeddingException.Kind kind) {
        cluster.embedder.faults = _ -> new EmbeddingException(kind, "injected");
        cluster.importDocuments("w", 300, 4);
        cluster.runFor(60_000);
        assertThat(cluster.embedder.calls).hasSizeBetween(5, 60 * 8);
        assertThat(cluster.readFreshness(2, "w").getVersion()).isZero();
        assertThat(cluster.getReplica(1).getMeter("chunks.rejected")).isZero();
        cluster.embedder.faults = _ -> null;
        cluster.waitUntilEmbedded(2, Duration.ofSeconds(10));
        cluster.assertConverged();
        assertThat(cluster.embedder.embeddedTexts).hasSize(1200).doesNotHaveDuplicates();
    }

    @Test
    void obeysTheRequestedRetryDelay() {
        cluster.embedder.faults =
                _ -> new EmbeddingException(EmbeddingException.Kind.RETRYABLE, "429", Duration.ofSeconds(7));
        cluster.log.putDocument("w", "page", "text");
        cluster.runFor(6900);
        assertThat(cluster.embedder.calls).hasSize(1);
        cluster.embedder.faults = _ -> null;
        cluster.assertConverged();
    }

    @Test
    void refusedChunkDelaysNoEditOfAnotherWorkspace() {
        rejectInputsStartingWith("rejected");
        cluster.importDocuments("w", 20, 3);
        cluster.log.putDocument("w", "page", "good neighbor", "rejected input");
        cluster.importDocuments("other", 20, 3);
        for (int second = 0; second < 60; second++) {
            // Each page has a pause of 2 s between its edits, so none is held as a typing session.
            cluster.log.putDocument("other", "page" + second % 2, "edit " + second);
            cluster.runFor(1000);
            assertThat(cluster.readFreshness(2, "other").getVersion()).isEqualTo(cluster.log.history.size());
        }
        assertThat(cluster.embedder.calls.stream().filter(call -> call.contains("rejected input")))
                .hasSizeBetween(5, 20);
    }

    @Test
    void chunkThatIsRefusedInEveryFormIsCountedAndRetriedSlowly() {
        rejectInputsStartingWith("rejected");
        cluster.importDocuments("w", 20, 3);
        Change failing = cluster.log.putDocument("w", "page", "good neighbor", "rejected input");
        cluster.importDocuments("other", 20, 3);
        cluster.runFor(5000);
        cluster.getReplica(1).database.flush();
        cluster.restartReplica(1);
        cluster.restartReplica(2);
        cluster.embedder.calls.clear();
        cluster.runFor(70_000);

        for (long replicaId = 1; replicaId <= 2; replicaId++) {
            assertThat(cluster.readFreshness(replicaId, "w").getVersion()).isEqualTo(cluster.log.history.size());
            assertThat(cluster.listHashes(replicaId, "w")).hasSize(61).contains(hashText("good neighbor"));
            assertThat(readRejectedCount(replicaId, "w")).isEqualTo(1);
            assertThat(readRejectedCount(replicaId, "other")).isZero();
            assertThat(cluster.getReplica(replicaId).getMeter("chunks.rejected"))
                    .isEqualTo(1);
            assertThat(cluster.getReplica(replicaId).verifyRows())
                    .isEqualTo(VerificationCounts.newBuilder()
                            .setRejectedChunkCount(1)
                            .addRejectedDocuments(RejectedDocument.newBuilder()
                                    .setDocumentKey(failing.getKey())
                                    .setChunkCount(1))
                            .build());
        }
        assertThat(cluster.embedder.calls).hasSize(3).containsOnly(List.of("rejected input"));

        cluster.embedder.faults = _ -> null;
        cluster.runFor(45_000);
        cluster.assertConverged();
        assertThat(readRejectedCount(2, "w")).isZero();
        assertThat(cluster.getReplica(1).getMeter("chunks.rejected")).isZero();
    }

    @Test
    void rejectionEndsWithItsChunk() {
        rejectInputsStartingWith("rejected");
        List<String> workspaceIds = List.of("edited", "deleted page", "deleted workspace");
        workspaceIds.forEach(workspaceId -> cluster.log.putDocument(workspaceId, "page", "rejected ".repeat(100)));
        cluster.runFor(10_000);
        assertThat(workspaceIds).allMatch(workspaceId -> readRejectedCount(2, workspaceId) == 1);

        cluster.log.putDocument("edited", "page", "accepted");
        cluster.log.deleteDocument("deleted page", "page");
        cluster.log.deleteWorkspace("deleted workspace");

        cluster.assertConverged();
        assertThat(workspaceIds).allMatch(workspaceId -> readRejectedCount(2, workspaceId) == 0);
        assertThat(cluster.getReplica(2).countRows(VectorTables.REJECTED)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void embedderThatFailsHalfOfItsCallsCausesNoRejectionOrDivision(boolean alternating) {
        SplittableRandom random = new SplittableRandom(1);
        AtomicInteger callCount = new AtomicInteger();
        cluster.embedder.faults = _ -> (alternating ? callCount.incrementAndGet() % 2 == 1 : random.nextBoolean())
                ? new EmbeddingException(EmbeddingException.Kind.INPUT, "500")
                : null;
        List<String> texts = IntStream.range(0, 200)
                .mapToObj(index -> ("word" + index + " ").repeat(1 + index % 40))
                .toList();
        for (String text : texts) {
            cluster.log.putDocument("w", "page", text);
            cluster.waitUntilEmbedded(1, Duration.ofSeconds(60));
        }

        assertThat(cluster.embedder.embeddedTexts).isEqualTo(texts);
    }

    private long readRejectedCount(long replicaId, String workspaceId) {
        return cluster.searchReplica(replicaId, VectorCluster.createSearch(workspaceId, "any", 1))
                .getFreshness()
                .getRejectedChunkCount();
    }

    @Test
    void importOfInputsThatAllFailDoesNotDelayOthers() {
        rejectInputsStartingWith("rejected");
        cluster.importDocuments("rejected", 2000, 8);
        assertEditsAreSearchableWithinFiveSeconds();
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 150})
    void importThatSaturatesTheEmbedderDoesNotDelayOthers(int serviceMillis) {
        cluster.embedder.serviceTime = () -> Duration.ofMillis(serviceMillis);
        cluster.importDocuments("import", 30_000, 8);
        assertEditsAreSearchableWithinFiveSeconds();
        assertThat(cluster.getReplica(1).store.getPendingCount()).isPositive();
        long capacity = cluster.simulation.getNowNanos() / 1_000_000 / serviceMillis * 32;
        assertThat(cluster.embedder.embeddedTexts).hasSizeGreaterThan((int) (capacity * 0.8));
        assertThat(cluster.getReplica(2).getMeter("chunks.pulled")).isGreaterThan(capacity * 0.75);
    }

    @Test
    void slowModelStillGetsConcurrentCalls() {
        cluster.embedder.latency = Duration.ofSeconds(3);
        cluster.importDocuments("w", 1000, 8);
        // One call at a time would take 750 s.
        cluster.waitUntilEmbedded(2, Duration.ofSeconds(150));
    }

    @ParameterizedTest
    @CsvSource({"1,false", "4,false", "16,false", "64,false", "16,true"})
    void slowEmbedderWithVaryingLatencyRunsNearItsCapacityAndStaysFair(int workerCount, boolean fastAtFirst) {
        cluster.embedder.workerCount = workerCount;
        if (fastAtFirst) {
            cluster.importDocuments("earlier", 100, 8);
            cluster.waitUntilEmbedded(2, Duration.ofSeconds(10));
        }
        SplittableRandom random = new SplittableRandom(workerCount);
        cluster.embedder.latency = Duration.ofMillis(1);
        cluster.embedder.serviceTime = () -> Duration.ofMillis(random.nextInt(500, 1501));
        cluster.importDocuments("import", workerCount * 60, 64);
        cluster.runFor(40_000);
        int startCount = cluster.embedder.embeddedTexts.size();
        long startNanos = cluster.simulation.getNowNanos();
        cluster.runFor(25_000);

        assertEditsAreSearchableWithinFiveSeconds();

        double capacity = (cluster.simulation.getNowNanos() - startNanos) / 1e9 * workerCount * 32;
        assertThat((cluster.embedder.embeddedTexts.size() - startCount) / capacity)
                .isGreaterThan(0.9);
    }

    @ParameterizedTest
    @EnumSource(
            value = EmbeddingException.Kind.class,
            names = {"INPUT", "INPUT_TOO_LONG", "REQUEST_TOO_LARGE"})
    void chunkThatIsTooLongIsEmbeddedFromAllItsParts(EmbeddingException.Kind kind) {
        cluster.embedder.faults = inputs -> inputs.stream().anyMatch(input -> input.length() > 512)
                ? new EmbeddingException(kind, "injected")
                : null;
        String words = "first ".repeat(100) + "middle ".repeat(100) + "last ".repeat(100);
        cluster.log.putDocument("w", "page", "7".repeat(600), words, "short");

        cluster.waitUntilEmbedded(2, Duration.ofSeconds(5));

        cluster.assertConverged();
        for (String query : List.of("first", "middle", "last")) {
            Candidate best = cluster.searchReplica(2, VectorCluster.createSearch("w", query, 1))
                    .getCandidates(0);
            assertThat(best.getChunkHash()).isEqualTo(hashText(words));
            assertThat(best.getScore()).isGreaterThan(0.3f);
        }
    }

    @ParameterizedTest
    @EnumSource(
            value = EmbeddingException.Kind.class,
            names = {"RETRYABLE", "REQUEST_TOO_LARGE"})
    void batchAboveTheTokenRateLimitIsDivided(EmbeddingException.Kind kind) {
        cluster.embedder.faults =
                inputs -> String.join("", inputs).length() > 10_000 ? new EmbeddingException(kind, "429") : null;
        cluster.log.putDocument(
                "w",
                "page",
                IntStream.range(0, 200)
                        .mapToObj(index -> ("word" + index + " ").repeat(200))
                        .toArray(String[]::new));
        cluster.log.putDocument("other", "page", "text");

        cluster.waitUntilEmbedded(2, Duration.ofSeconds(30));

        assertThat(cluster.embedder.embeddedTexts).hasSize(201).doesNotHaveDuplicates();
    }

    private void rejectInputsStartingWith(String prefix) {
        cluster.embedder.faults = inputs -> inputs.stream().anyMatch(input -> input.startsWith(prefix))
                ? new EmbeddingException(EmbeddingException.Kind.INPUT, "injected")
                : null;
    }

    private void assertEditsAreSearchableWithinFiveSeconds() {
        List<Change> edits = new ArrayList<>();
        for (int step = 0; step < 100; step++) {
            edits.add(cluster.log.putDocument("tenant" + step, "page", "edit " + step));
            cluster.runFor(250);
            if (step >= 19) {
                assertThat(cluster.readFreshness(2, "tenant" + (step - 19)).getVersion())
                        .as("edit %d", step - 19)
                        .isGreaterThanOrEqualTo(edits.get(step - 19).getVersion());
            }
        }
    }
}
