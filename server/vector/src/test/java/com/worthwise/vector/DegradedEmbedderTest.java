package com.worthwise.vector;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.embedder.EmbeddingException;
import com.worthwise.embedder.EmbeddingException.Kind;
import com.worthwise.runtime.settings.Settings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The embedder fails for some request sizes, for one node or for one page. */
class DegradedEmbedderTest {
    private final VectorCluster cluster = new VectorCluster(1, Settings.DEFAULTS);

    @ParameterizedTest
    @ValueSource(ints = {200, 2000})
    void loadSheddingDividesAndRejectsNoChunk(int bytesPerSecond) {
        long startMillis = cluster.log.getTimeMillis();
        AtomicLong usedBytes = new AtomicLong();
        cluster.embedder.faults = inputs -> {
            int requestBytes = String.join("", inputs).length();
            if (usedBytes.get() + requestBytes > (cluster.log.getTimeMillis() - startMillis) * bytesPerSecond / 1000) {
                return new EmbeddingException(Kind.RETRYABLE, "503");
            }
            usedBytes.addAndGet(requestBytes);
            return null;
        };

        assertChunksWaitAndAreEmbeddedWhole();
    }

    @Test
    void serverThatAnswersOnlyShortInputsInTimeDividesAndRejectsNoChunk() {
        cluster.embedder.faults = inputs ->
                String.join("", inputs).length() > 400 ? new EmbeddingException(Kind.RETRYABLE, "timeout") : null;

        assertChunksWaitAndAreEmbeddedWhole();
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 10_000})
    void longForbiddenInputIsRejected(int maxInputLength) {
        cluster.embedder.faults = inputs -> {
            if (hasFailingInput(inputs)) {
                return new EmbeddingException(Kind.CONFIGURATION, "403");
            }
            return inputs.getFirst().length() > maxInputLength
                    ? new EmbeddingException(Kind.INPUT_TOO_LONG, "400")
                    : null;
        };
        cluster.log.putDocument("w", "page", "failing ".repeat(100));

        cluster.runFor(60_000);

        assertThat(cluster.readFreshness(1, "w").getRejectedChunkCount()).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"INPUT,", "RETRYABLE, PT1S"})
    void followerEmbedsWhileEveryCallOfTheOwnerFails(Kind kind, Duration retryDelay) {
        ScriptedEmbedder ownerEmbedder = new ScriptedEmbedder(cluster.simulation);
        ownerEmbedder.faults = _ -> new EmbeddingException(kind, "injected", retryDelay);
        cluster.getReplica(1).node.kill();
        TestReplica owner = new TestReplica(
                cluster.simulation.startNode(VectorCluster.getAddress(1), Settings.DEFAULTS),
                1,
                cluster.log,
                ownerEmbedder);
        owner.handle.shard = cluster.getReplica(2).handle.shard;
        owner.openStore();
        cluster.importDocuments("w", 100, 4);

        cluster.runFor(45_000);
        assertThat(cluster.listHashes(1, "w")).hasSize(400);

        ownerEmbedder.faults = _ -> null;
        assertThat(countLateEdits(10)).isZero();
        assertThat(ownerEmbedder.embeddedTexts).isNotEmpty().hasSize(410 - cluster.embedder.embeddedTexts.size());
    }

    @Test
    void pageWhoseCallsHaveTimedOutDelaysNoOtherWorkspace() {
        putHangingPage();
        cluster.runFor(100_000);

        assertThat(countLateEdits(60)).isZero();
    }

    @Test
    @ExpectedToFail("Calls that hang hold every slot until their first timeout")
    void pageWhoseCallsHangDelaysNoOtherWorkspace() {
        putHangingPage();
        cluster.runFor(1000);

        assertThat(countLateEdits(10)).isZero();
    }

    @Test
    @ExpectedToFail("Each chunk has its own backoff, so many of them keep the server down")
    void pageWhoseChunksCrashTheServerDelaysFewEditsOfOtherWorkspaces() {
        AtomicLong restartMillis = new AtomicLong();
        cluster.embedder.faults = inputs -> {
            long nowMillis = cluster.log.getTimeMillis();
            if (nowMillis >= restartMillis.get() && hasFailingInput(inputs)) {
                restartMillis.set(nowMillis + 3000);
            }
            return nowMillis < restartMillis.get() ? new EmbeddingException(Kind.RETRYABLE, "502") : null;
        };
        putFailingPage(40);
        cluster.runFor(120_000);

        assertThat(countLateEdits(60)).isLessThan(10);
    }

    private void putHangingPage() {
        cluster.embedder.workerCount = 10_000;
        cluster.embedder.serviceTime =
                () -> Duration.ofSeconds(hasFailingInput(cluster.embedder.calls.getLast()) ? 30 : 0);
        cluster.embedder.faults =
                inputs -> hasFailingInput(inputs) ? new EmbeddingException(Kind.RETRYABLE, "timeout") : null;
        putFailingPage(1500);
    }

    private void putFailingPage(int chunkCount) {
        cluster.log.putDocument(
                "w",
                "page",
                IntStream.range(0, chunkCount)
                        .mapToObj(index -> "failing " + index)
                        .toArray(String[]::new));
    }

    private static boolean hasFailingInput(List<String> inputs) {
        return inputs.stream().anyMatch(input -> input.contains("failing"));
    }

    private void assertChunksWaitAndAreEmbeddedWhole() {
        List<String> texts = IntStream.range(100, 300)
                .mapToObj(index -> ("word" + index + " ").repeat(90))
                .toList();
        cluster.log.putDocument("w", "page", texts.toArray(String[]::new));
        for (int second = 0; second < 60; second++) {
            cluster.runFor(1000);
            assertThat(cluster.readFreshness(1, "w").getRejectedChunkCount()).isZero();
        }
        cluster.embedder.faults = _ -> null;
        cluster.waitUntilEmbedded(2, Duration.ofSeconds(120));
        assertThat(cluster.embedder.embeddedTexts).containsExactlyInAnyOrderElementsOf(texts);
    }

    /** Returns the number of edits, each in a new workspace, that are not searchable after 2 s. */
    private int countLateEdits(int editCount) {
        int lateCount = 0;
        for (int index = 0; index < editCount; index++) {
            String workspaceId = "tenant" + index;
            cluster.log.putDocument(workspaceId, "page", "edit " + index);
            cluster.runFor(2000);
            lateCount += cluster.listHashes(2, workspaceId).isEmpty() ? 1 : 0;
        }
        return lateCount;
    }
}
