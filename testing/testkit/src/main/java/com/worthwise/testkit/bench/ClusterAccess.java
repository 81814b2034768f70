package com.worthwise.testkit.bench;

import com.worthwise.launcher.ClusterFile;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How to reach a cluster. {@code embedderUrls} are the origins of its fake embedders, and may be empty. */
public record ClusterAccess(
        List<String> gatewayUrls, String apiKey, @Nullable Path caFile, List<String> embedderUrls) {
    public static ClusterAccess fromClusterFile(ClusterFile file) {
        Path caFile = file.caFile() == null ? null : Path.of(file.caFile());
        return new ClusterAccess(file.gateways(), file.readApiKey(), caFile, List.of(file.embedder()));
    }

    /** Leaves out the key. */
    @Override
    public String toString() {
        return String.join(",", gatewayUrls);
    }
}
