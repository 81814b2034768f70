package com.worthwise.realembedder;

import static org.assertj.core.api.Assertions.assertThat;

import ai.onnxruntime.OrtException;
import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.BatchResult;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.client.model.WriteOperation;
import com.worthwise.launcher.ClusterSpec;
import com.worthwise.launcher.Polling;
import com.worthwise.launcher.PortRange;
import com.worthwise.launcher.TemporaryCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** Three nodes whose embedder is a real model. */
record ModelCluster(PortRange ports, ModelServer server, TemporaryCluster temporary, WorthwiseClient client)
        implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofMinutes(30);

    static ModelCluster startCluster(Path directory) throws IOException, OrtException {
        return startCluster(directory, "embedder.");
    }

    /** The model gets the settings that start with {@code prefix}. */
    static ModelCluster startCluster(Path directory, String prefix) throws IOException, OrtException {
        String embedderKey = UUID.randomUUID().toString();
        Path keyFile = Files.writeString(directory.resolve("key"), embedderKey);
        PortRange ports = PortRange.reserveFreeRange();
        ModelServer server = new ModelServer(new MiniLmModel(), embedderKey, ports.getBasePort());
        TemporaryCluster temporary = TemporaryCluster.startCluster(ClusterSpec.parseNodes("all=3")
                .withSettings(Map.of(
                        prefix + "document_url", server.getUrl(),
                        prefix + "api_key_file", keyFile.toString(),
                        prefix + "model", MiniLmModel.NAME,
                        prefix + "dimensions", Integer.toString(MiniLmModel.DIMENSIONS),
                        prefix + "max_batch_inputs", Integer.toString(ModelServer.MAX_BATCH_INPUTS))));
        return new ModelCluster(ports, server, temporary, temporary.getCluster().createClient());
    }

    /** Returns when every document is searchable. */
    void putDocuments(String workspaceId, Map<String, DocumentWrite> documents) {
        List<WriteOperation> puts = documents.entrySet().stream()
                .map(entry -> WriteOperation.put(
                        workspaceId, entry.getKey(), entry.getValue().withSourceVersion(1)))
                .toList();
        assertThat(client.writeBatch(puts)).allMatch(BatchResult::isAcknowledged);
        assertThat(Polling.waitUntil(TIMEOUT, () -> getLagMillis(workspaceId) == 0))
                .as("every chunk is embedded")
                .isTrue();
    }

    private long getLagMillis(String workspaceId) {
        return client.getWorkspace(workspaceId).orElseThrow().freshness().lagMs();
    }

    @Override
    public void close() {
        try (ports;
                server;
                temporary) {
            client.close();
        }
    }
}
