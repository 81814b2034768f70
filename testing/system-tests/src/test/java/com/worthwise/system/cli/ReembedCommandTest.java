package com.worthwise.system.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.WorthwiseException;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.client.model.SearchRequest;
import com.worthwise.client.model.SearchResponse;
import com.worthwise.client.model.WriteOperation;
import com.worthwise.embedder.fake.FakeEmbedding;
import com.worthwise.launcher.ClusterSpec;
import com.worthwise.launcher.LocalCluster;
import com.worthwise.launcher.Polling;
import com.worthwise.launcher.TemporaryCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The runbook for a change of the model, on real processes. */
@Timeout(600)
final class ReembedCommandTest {
    @Test
    void changesTheModelAfterACancellation() throws InterruptedException {
        ClusterSpec spec = ClusterSpec.parseNodes("all=1")
                .withSetting("embedders.small.dimensions", "48")
                .withSetting("store.retirement_grace", "1s");
        try (TemporaryCluster temporary = TemporaryCluster.startCluster(spec);
                WorthwiseClient client = temporary.getCluster().createClient()) {
            LocalCluster cluster = temporary.getCluster();
            client.writeBatch(IntStream.range(0, 300)
                    .mapToObj(index -> WriteOperation.put(
                            "w",
                            "page-" + index,
                            DocumentWrite.ofText("subject" + index + " notes").withSourceVersion(1)))
                    .toList());
            // A partition whose chunks are all recent can switch at once, because its freshness does not decrease.
            assertThat(Polling.waitUntil(
                            Duration.ofMinutes(1),
                            () -> client.getWorkspace("w")
                                            .orElseThrow()
                                            .freshness()
                                            .lagMs()
                                    == 0))
                    .isTrue();
            Thread.sleep(Duration.ofSeconds(2));
            assertThat(runCommand(cluster, "reembed", "--embedder", "absent").errors())
                    .contains("embedders.absent.document_url");

            runCommand(cluster, "reembed", "--embedder", "small", "--max-chunks-per-second", "1", "--no-wait")
                    .requireOutput();
            assertThat(Polling.waitUntil(
                            Duration.ofMinutes(1),
                            () -> client.getAdmin().getClusterStatus(null).operations().stream()
                                    .anyMatch(operation -> operation.remainingSeconds() != null)))
                    .isTrue();
            assertThat(runCommand(cluster, "status").requireOutput())
                    .containsPattern("left, changing to embedder small: \\d+ of 300 chunks");
            assertThat(runCommand(cluster, "reembed", "--cancel").requireOutput())
                    .contains("every partition has embedder default");
            assertThat(runCommand(cluster, "reembed", "--embedder", "small").requireOutput())
                    .contains("the other vectors are deleted");

            SearchRequest byVector = SearchRequest.ofVector(FakeEmbedding.embedText("subject7 notes", 48));
            for (SearchRequest request :
                    List.of(SearchRequest.ofQuery("subject7 notes"), byVector.withEmbedder("small"))) {
                SearchResponse response = client.searchWorkspace("w", request);
                assertThat(response.embedder()).isEqualTo("small");
                assertThat(response.hits().getFirst().documentId()).isEqualTo("page-7");
            }
            assertThatThrownBy(() -> client.searchWorkspace("w", byVector))
                    .isInstanceOfSatisfying(
                            WorthwiseException.class,
                            error -> assertThat(error.getProblem().code()).isEqualTo("embedder_mismatch"));
            assertThat(runCommand(cluster, "status").requireOutput()).contains("Vectors of embedder small.");
        }
    }

    private static CommandResult runCommand(LocalCluster cluster, String... arguments) {
        return CommandResult.runCommand(Stream.concat(
                        Stream.of(arguments),
                        Stream.of("--data-dir", cluster.getDirectory().toString()))
                .toArray(String[]::new));
    }
}
