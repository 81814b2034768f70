package com.worthwise.vector;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.embedder.EmbeddingException;
import com.worthwise.embedder.EmbeddingException.Kind;
import com.worthwise.runtime.settings.Settings;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The gauge from which a node reports that its embedder is failing. */
class EmbedderOutageTest {
    private final VectorCluster cluster = new VectorCluster(1, Settings.DEFAULTS);

    @ParameterizedTest
    @CsvSource({"RETRYABLE, 429", "INPUT, 500"})
    void reportsALongRetryAfterUntilACallSucceeds(Kind kind, int status) {
        putPageAndFail(new EmbeddingException(kind, "injected", Duration.ofSeconds(120), status));
        assertThat(sampleOutage(9)).containsOnly(false);
        cluster.runFor(1000);
        assertThat(sampleOutage(220)).containsOnly(true);

        cluster.embedder.faults = _ -> null;
        cluster.runFor(15_000);

        assertThat(sampleOutage(200)).containsOnly(false);
    }

    @Test
    void reportsCallsThatHang() {
        cluster.embedder.stallCalls();
        cluster.log.putDocument("w", "page", "some text");

        assertThat(sampleOutage(12)).startsWith(false).endsWith(true);
    }

    @Test
    void endsTheReportOnceNoChunkWaits() {
        putPageAndFail(new EmbeddingException(Kind.RETRYABLE, "429", Duration.ofSeconds(120), 429));
        assertThat(sampleOutage(40)).endsWith(true);

        cluster.log.deleteDocument("w", "page");

        assertThat(sampleOutage(25)).endsWith(false);
    }

    @Test
    void ignoresOneShortRetryAfter() {
        putPageAndFail(new EmbeddingException(Kind.RETRYABLE, "429", Duration.ofSeconds(1), 429));
        cluster.runFor(500);
        cluster.embedder.faults = _ -> null;

        assertThat(sampleOutage(200)).containsOnly(false);
    }

    @Test
    void ignoresTheRetryAfterOfARejectedChunk() {
        cluster.embedder.faults = inputs -> inputs.contains("some text")
                ? new EmbeddingException(Kind.INPUT, "500", Duration.ofSeconds(30), 500)
                : null;
        cluster.log.putDocument("w", "page", "some text");
        cluster.waitUntilEmbedded(1, Duration.ofSeconds(300));

        assertThat(cluster.readFreshness(1, "w").getRejectedChunkCount()).isOne();
        assertThat(sampleOutage(100)).containsOnly(false);
    }

    private void putPageAndFail(EmbeddingException failure) {
        cluster.embedder.faults = _ -> failure;
        cluster.log.putDocument("w", "page", "some text");
    }

    /** Returns the owner's report after each second. */
    private List<Boolean> sampleOutage(int durationSeconds) {
        return IntStream.range(0, durationSeconds)
                .mapToObj(_ -> {
                    cluster.runFor(1000);
                    return cluster.getReplica(1).getMeter("embedding.outage") > 0;
                })
                .toList();
    }
}
