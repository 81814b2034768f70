package com.worthwise.benchmarks;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.benchmarks.PeerHost.Server;
import com.worthwise.client.Json;
import com.worthwise.launcher.NodeResources;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;

/** The processes of a three-node OpenSearch cluster with the k-NN plugin, and an HTTP client for them. */
final class OpenSearchCluster {
    static final int NODE_COUNT = 3;

    private static final String VERSION = "3.5.0";
    private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(30);

    private final int basePort;
    private final List<Server> servers = new ArrayList<>();
    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    /** Installs OpenSearch, and returns when its nodes have formed a cluster. */
    OpenSearchCluster(PeerHost host, int basePort) throws IOException {
        this.basePort = basePort;
        Path prefix = host.installPackages("opensearch=" + VERSION, "openjdk=25");
        host.runCommand(
                List.of(
                        "mvn",
                        "-B",
                        "-q",
                        "org.apache.maven.plugins:maven-dependency-plugin:3.11.0:unpack",
                        "-Dartifact=org.opensearch.plugin:opensearch-knn:" + VERSION + ".0:zip",
                        "-DoutputDirectory=" + prefix.resolve("libexec/opensearch/plugins/opensearch-knn"),
                        "-DmarkersDirectory=" + prefix),
                Map.of());
        for (int node = 0; node < NODE_COUNT; node++) {
            startNode(host, prefix, node);
        }
        waitUntil("/_cluster/health", health -> health.path("number_of_nodes").asInt() == NODE_COUNT);
    }

    List<Server> listServers() {
        return servers;
    }

    /** Polls {@code path} until its response satisfies {@code condition}. */
    void waitUntil(String path, Predicate<JsonNode> condition) throws IOException {
        PeerHost.waitUntilReady(servers, () -> {
            try {
                return condition.test(sendRequest("GET", path, ""));
            } catch (IOException _) {
                return false;
            }
        });
    }

    /** Sends the request to a random node, and fails unless the status is 2xx. */
    JsonNode sendRequest(String method, String path, String body) throws IOException {
        int port = basePort + ThreadLocalRandom.current().nextInt(NODE_COUNT);
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .header("Content-Type", "application/json")
                .timeout(REQUEST_TIMEOUT)
                .build();
        try {
            HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
            if (response.statusCode() / 100 != 2) {
                throw new IOException(
                        method + " " + path + " returned " + response.statusCode() + ": " + response.body());
            }
            return Json.MAPPER.readTree(response.body());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException(method + " " + path);
        }
    }

    /** Each node has its own home directory, because it writes logs and a keystore there. */
    private void startNode(PeerHost host, Path prefix, int node) throws IOException {
        Path home = host.createPrivateDirectory("node" + node);
        host.runCommand(List.of("cp", "-RL", prefix.resolve("libexec/opensearch") + "/.", home.toString()), Map.of());
        Path data = home.resolve("data");
        int firstTransportPort = basePort + NODE_COUNT;
        Files.writeString(home.resolve("config/opensearch.yml"), """
            cluster.name: benchmark
            node.name: node%1$d
            path.data: %2$s
            network.host: 127.0.0.1
            http.port: %3$d
            transport.port: %4$d
            discovery.seed_hosts: ["127.0.0.1:%5$d"]
            cluster.initial_cluster_manager_nodes: [node0]
            cluster.routing.allocation.disk.threshold_enabled: false
            cluster.routing.allocation.balance.prefer_primary: true
            cluster.routing.allocation.node_concurrent_recoveries: 8
            indices.recovery.max_bytes_per_sec: 2gb
            search.concurrent_segment_search.mode: none
            """.formatted(
                        node, data, basePort + node, firstTransportPort + node, firstTransportPort));
        Path temporaryDirectory = Files.createDirectory(home.resolve("tmp"));
        host.transferOwnership(home);
        long heapMib = Math.min(8192, (NodeResources.measureMachine(1).machineMemoryBytes() >> 20) / 8);
        servers.add(host.startServer(
                "node",
                data,
                List.of(home.resolve("bin/opensearch").toString()),
                Map.of(
                        "OPENSEARCH_JAVA_HOME", prefix.resolve("lib/jvm").toString(),
                        "OPENSEARCH_TMPDIR", temporaryDirectory.toString(),
                        "OPENSEARCH_JAVA_OPTS", "-Xms%dm -Xmx%dm".formatted(heapMib, heapMib))));
    }
}
