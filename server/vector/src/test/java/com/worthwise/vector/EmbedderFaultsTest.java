package com.worthwise.vector;

import static com.worthwise.vector.VectorCluster.hashText;
import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.embedder.EmbeddingException;
import com.worthwise.protocol.message.Change;
import com.worthwise.runtime.settings.Settings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class EmbedderFaultsTest {
    private final VectorCluster cluster = new VectorCluster(2, Settings.DEFAULTS);

    @ParameterizedTest
    @EnumSource(EmbeddingException.Kind.class)
    void outageLosesNoChunkAndIsRetriedAtABoundedRate(EmbeddingException.Kind kind) {
        cluster.embedder.faults = _ -> new EmbeddingException(kind, "injected");
        cluster.importDocuments("w", 300, 4);
        cluster.runFor(60_000);
        assertThat(cluster.embedder.calls).hasSizeBetween(5, 60 * 8);
        assertThat(cluster.readFreshness(2, "w").getVersion()).isZero();
        assertThat(cluster.getReplica(1).getMeter("chunks.quarantined")).isZero();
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
    void inputThatAlwaysFailsHoldsBackOnlyItsOwnWorkspace() {
        rejectInputsStartingWith("rejected");
        cluster.importDocuments("w", 20, 3);
        Change failing = cluster.log.putDocument("w", "page", "good neighbor", "rejected input");
        cluster.importDocuments("other", 20, 3);
        for (int second = 0; second < 60; second++) {
            cluster.log.putDocument("other", "page", "edit " + second);
            cluster.runFor(1000);
            assertThat(cluster.readFreshness(2, "other").getVersion()).isEqualTo(cluster.log.history.size());
        }
        assertThat(cluster.readFreshness(2, "w").getVersion()).isEqualTo(failing.getVersion() - 1);
        assertThat(cluster.listHashes(2, "w")).hasSize(61).contains(hashText("good neighbor"));
        assertThat(cluster.getReplica(1).getMeter("chunks.quarantined")).isEqualTo(1);
        assertThat(cluster.embedder.calls.stream().filter(call -> call.contains("rejected input")))
                .hasSizeBetween(5, 20);
        cluster.embedder.faults = _ -> null;
        cluster.assertConverged();
        assertThat(cluster.getReplica(1).getMeter("chunks.quarantined")).isZero();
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
        cluster.embedder.serviceTime = Duration.ofMillis(serviceMillis);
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
