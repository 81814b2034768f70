package com.worthwise.launcher;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.worthwise.client.WorthwiseClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code cluster.json}, which other programs read. A PID is that of the latest start, or 0 before the
 * first. {@code caFile} is present only with TLS.
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ClusterFile(
        List<String> gateways,
        String embedder,
        long embedderPid,
        String apiKeyFile,
        @Nullable String caFile,
        List<Node> nodes) {
    static final String FILE_NAME = "cluster.json";

    public record Node(String name, List<String> roles, long pid, String dataDir, String url, String failureDomain) {}

    public static ClusterFile readFrom(Path directory) {
        return StateFiles.readJson(directory, FILE_NAME, ClusterFile.class);
    }

    public String readApiKey() {
        try {
            return Files.readString(Path.of(apiKeyFile)).strip();
        } catch (IOException e) {
            throw new LaunchException("cannot read the API key", e);
        }
    }

    /** Returns a builder that has the gateways, the administrator key and the CA file. */
    public WorthwiseClient.Builder createClientBuilder() {
        return WorthwiseClient.builder()
                .setGateways(gateways)
                .setApiKey(readApiKey())
                .setCaFile(caFile == null ? null : Path.of(caFile));
    }
}
