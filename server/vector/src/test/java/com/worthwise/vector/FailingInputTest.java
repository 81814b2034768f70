package com.worthwise.vector;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.embedder.EmbeddingException;
import com.worthwise.runtime.settings.Settings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One input makes the embedder answer as it does in an outage. */
class FailingInputTest {
    private static final String FAILING_TEXT = "failing input";

    private final VectorCluster cluster = new VectorCluster(1, Settings.DEFAULTS);

    @ParameterizedTest
    @CsvSource({"RETRYABLE, false", "RETRYABLE, true", "CONFIGURATION, false", "CONFIGURATION, true"})
    void rejectsOnlyThatInput(EmbeddingException.Kind kind, boolean sharesBatch) {
        cluster.embedder.faults =
                inputs -> inputs.contains(FAILING_TEXT) ? new EmbeddingException(kind, "injected") : null;
        cluster.log.putDocument("w", "page", FAILING_TEXT);
        if (sharesBatch) {
            cluster.importDocuments("w", 20, 3);
            cluster.importDocuments("other", 20, 3);
        }

        assertThat(countLateEdits(60)).isZero();

        assertThat(cluster.readFreshness(2, "w").getRejectedChunkCount()).isEqualTo(1);
        assertThat(cluster.readFreshness(2, "w").getVersion()).isEqualTo(cluster.log.history.size());
        cluster.embedder.faults = _ -> null;
        cluster.runFor(45_000);
        cluster.assertConverged();
    }

    @ParameterizedTest
    @CsvSource({"RETRYABLE", "CONFIGURATION"})
    void importOfSuchInputsDelaysNoOtherWorkspace(EmbeddingException.Kind kind) {
        cluster.embedder.faults = inputs -> inputs.stream().anyMatch(input -> input.startsWith("import"))
                ? new EmbeddingException(kind, "injected")
                : null;
        cluster.importDocuments("import", 1000, 8);

        assertThat(countLateEdits(30)).isZero();
    }

    @Test
    void inputThatTakesTheServerDownIsSentRarely() {
        List<Long> crashTimes = new ArrayList<>(List.of(-10_000L));
        cluster.embedder.faults = inputs -> {
            long nowMillis = cluster.log.getTimeMillis();
            if (nowMillis >= crashTimes.getLast() + 3000 && inputs.contains(FAILING_TEXT)) {
                crashTimes.add(nowMillis);
            }
            return nowMillis < crashTimes.getLast() + 3000
                    ? new EmbeddingException(EmbeddingException.Kind.RETRYABLE, "502")
                    : null;
        };
        cluster.log.putDocument("w", "page", FAILING_TEXT, "neighbor");
        cluster.runFor(120_000);

        assertThat(cluster.listHashes(2, "w")).containsExactly(VectorCluster.hashText("neighbor"));
        assertThat(countLateEdits(60)).isLessThan(10);
    }

    @Test
    void throttlingOfLongInputsRejectsNothing() {
        cluster.embedder.faults = inputs -> inputs.contains(FAILING_TEXT)
                ? new EmbeddingException(EmbeddingException.Kind.RETRYABLE, "429", Duration.ZERO)
                : null;
        cluster.log.putDocument("w", "page", FAILING_TEXT);

        assertChunksWait();
    }

    @Test
    void outageBehindACachingProxyRejectsNothing() {
        cluster.embedder.faults = inputs ->
                inputs.contains(FAILING_TEXT) ? new EmbeddingException(EmbeddingException.Kind.INPUT, "400") : null;
        cluster.log.putDocument("earlier", "page", FAILING_TEXT);
        cluster.runFor(5000);
        Set<List<String>> cachedCalls = new HashSet<>(cluster.embedder.calls);
        cachedCalls.remove(List.of(FAILING_TEXT));

        cluster.embedder.faults = inputs ->
                cachedCalls.contains(inputs) ? null : new EmbeddingException(EmbeddingException.Kind.INPUT, "500");
        cluster.importDocuments("w", 3, 1);

        assertChunksWait();
    }

    private void assertChunksWait() {
        cluster.runFor(120_000);
        assertThat(cluster.readFreshness(1, "w").getRejectedChunkCount()).isZero();
        assertThat(cluster.readFreshness(1, "w").getVersion()).isLessThan(cluster.log.history.size());
    }

    /** Returns the number of edits of another workspace that are not searchable after 2 s. */
    private int countLateEdits(int editCount) {
        int lateCount = 0;
        for (int index = 0; index < editCount; index++) {
            long version =
                    cluster.log.putDocument("other", "page", "edit " + index).getVersion();
            cluster.runFor(2000);
            lateCount += cluster.readFreshness(2, "other").getVersion() < version ? 1 : 0;
        }
        return lateCount;
    }
}
