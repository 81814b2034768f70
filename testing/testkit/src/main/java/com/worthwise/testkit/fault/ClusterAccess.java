package com.worthwise.testkit.fault;

import com.worthwise.launcher.ClusterFile;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * How to reach a cluster.
 *
 * @param embedderUrls the origins of its fake embedders; may be empty
 * @param nodeUrlsByName replaces the advertised addresses, which can be those of a proxy
 */
public record ClusterAccess(
        List<String> gatewayUrls,
        String apiKey,
        @Nullable Path caFile,
        List<String> embedderUrls,
        Map<String, String> nodeUrlsByName) {
    public static ClusterAccess fromClusterFile(ClusterFile file) {
        Path caFile = file.caFile() == null ? null : Path.of(file.caFile());
        return new ClusterAccess(
                file.gateways(),
                file.readApiKey(),
                caFile,
                List.of(file.embedder()),
                file.nodes().stream().collect(Collectors.toMap(ClusterFile.Node::name, ClusterFile.Node::url)));
    }

    /** Leaves out the key. */
    @Override
    public String toString() {
        return String.join(",", gatewayUrls);
    }
}
