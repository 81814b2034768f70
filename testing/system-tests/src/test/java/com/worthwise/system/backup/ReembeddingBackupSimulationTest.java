package com.worthwise.system.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.client.model.RestoreRequest;
import com.worthwise.simulator.SimulatedObjectStore;
import com.worthwise.system.simulation.SimulatedCluster;
import com.worthwise.testkit.check.FakeModels;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Restore points from before, during and after a change of the model. */
@Execution(ExecutionMode.CONCURRENT)
class ReembeddingBackupSimulationTest {
    private static final int DIMENSIONS = 96;
    private static final String EMBEDDER = FakeModels.formatName(DIMENSIONS);
    private static final int WORKSPACE_COUNT = 8;

    private final SimulatedObjectStore bucket = new SimulatedObjectStore();
    private final BackupCluster source =
            createCluster(1, "backup.url", BackupCluster.URL, "log.initial_partition_count", "6");

    ReembeddingBackupSimulationTest() {
        IntStream.range(0, WORKSPACE_COUNT).forEach(index -> source.putPages("w" + index, 10));
    }

    @Test
    void restoresEachPartitionWithTheEmbedderThatItHad() {
        source.flushBackup();
        source.startOperation("reembeddings", Map.of("embedder", EMBEDDER, "max_chunks_per_second", 20));
        source.operator.waitForValue(
                "a switch with pages",
                BackupCluster.TIMEOUT,
                () -> Optional.of(listEmbedders(source)).filter(embedders -> embedders.contains(EMBEDDER)));
        source.startOperation("reembeddings", Map.of("embedder", EMBEDDER, "max_chunks_per_second", 1));
        source.cluster.waitFor(Duration.ofSeconds(5));
        source.flushBackup();
        List<String> embedders = listEmbedders(source);
        assertThat(embedders).contains("default", EMBEDDER);

        BackupCluster target = createCluster(2);
        assertThat(target.restoreBackup(RestoreRequest.ofCluster(BackupCluster.URL, null, false)))
                .contains("run `worthwise reembed` to continue");

        assertThat(listEmbedders(target)).isEqualTo(embedders);
        assertThat(target.countEmbeddedChunks()).isZero();
        target.requireOutcome("succeeded", "reembeddings", Map.of("embedder", EMBEDDER));
        assertThat(listEmbedders(target)).containsOnly(EMBEDDER);
        target.verifyStores();
    }

    @Test
    void restoresAfterTheChange() {
        String timeBeforeChange = source.flushBackup();
        source.requireOutcome("succeeded", "reembeddings", Map.of("embedder", EMBEDDER));
        source.flushBackup();

        assertThat(new BackupCluster(2, "all=3", bucket)
                        .requireOutcome("failed", "restores", RestoreRequest.ofCluster(BackupCluster.URL, null, false)))
                .contains("embedders." + EMBEDDER + ".dimensions=96", "no such embedder");
        BackupCluster target = createCluster(3, "embedder.document_url", "");
        target.restoreBackup(RestoreRequest.ofCluster(BackupCluster.URL, null, false));
        assertThat(listEmbedders(target)).containsOnly(EMBEDDER);
        assertThat(target.countEmbeddedChunks()).isZero();

        long embeddedCount = source.countEmbeddedChunks();
        source.restoreBackup(RestoreRequest.ofWorkspace(BackupCluster.URL, null, "w0", "copy", false));
        assertThat(source.countEmbeddedChunks()).isEqualTo(embeddedCount);
        source.restoreBackup(RestoreRequest.ofWorkspace(BackupCluster.URL, timeBeforeChange, "w0", null, true));
        source.verifyStores();
        assertThat(source.countEmbeddedChunks()).isGreaterThan(embeddedCount);
        assertThat(listEmbedders(source)).containsOnly(EMBEDDER);
    }

    private BackupCluster createCluster(long seed, String... keysAndValues) {
        List<String> settings = new ArrayList<>(List.of(keysAndValues));
        SimulatedCluster.createModelSettings(DIMENSIONS)
                .forEach((key, value) -> Collections.addAll(settings, key, value));
        return new BackupCluster(seed, "all=3", bucket, settings.toArray(String[]::new));
    }

    /** Searches each workspace for one of its chunks, checks the hit, and returns the embedders of the responses. */
    private static List<String> listEmbedders(BackupCluster cluster) {
        cluster.waitUntilEmbedded();
        return IntStream.range(0, WORKSPACE_COUNT)
                .mapToObj(index -> {
                    String uri = "/v1/workspaces/w" + index;
                    String text = cluster.requireSuccess("GET", uri + "/documents/page-3", null)
                            .path("chunks")
                            .path(0)
                            .path("text")
                            .asText();
                    JsonNode response = cluster.requireSuccess("POST", uri + "/search", Map.of("query", text));
                    assertThat(response.path("hits").path(0).path("document_id").asText())
                            .isEqualTo("page-3");
                    assertThat(response.path("hits").path(0).path("score").asDouble())
                            .isGreaterThan(0.98);
                    return response.path("embedder").asText();
                })
                .toList();
    }
}
