package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.launcher.ClusterFile;
import com.worthwise.launcher.LocalCluster;
import com.worthwise.system.ClusterExtension;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Tests {@code X-Request-Id} and the log of slow requests, on real processes. */
@ExtendWith(ClusterExtension.class)
class RequestLogTest {
    private static final String TRACEPARENT = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01";

    /** It waits for longer than the default {@code gateway.slow_request_threshold}. */
    private static final String SLOW_SEARCH =
            "{'query': 'secretword', 'min_version': 9000000000000, 'timeout_ms': 1200}";

    private final LocalCluster cluster;
    private final ClusterFile clusterFile;
    private final ApiClient client;

    RequestLogTest(LocalCluster cluster, ClusterFile clusterFile) {
        this.cluster = cluster;
        this.clusterFile = clusterFile;
        client = ApiClient.connectToGateway(clusterFile, 0);
    }

    @Test
    void everyResponseHasTheRequestsIdOrANewOne() {
        String path = client.createWorkspace().getDocumentPath("page");
        assertThat(List.of(
                        client.sendRequest("PUT", path, "{'text': ''}", "x-request-id", "r-1"),
                        client.sendRequest(
                                "PUT", path, "not gzip data", "x-request-id", "r-1", "content-encoding", "gzip"),
                        client.withAuthorization("Bearer wrong").sendRequest("GET", path, "", "x-request-id", "r-1"),
                        client.sendRequest("GET", "/v1/unknown", "", "x-request-id", "r-1")))
                .map(reply -> reply.status() + " " + reply.headers().get("x-request-id"))
                .containsExactly("200 r-1", "400 r-1", "401 r-1", "404 r-1");
        assertThat(List.of(
                        client.sendRequest("GET", path),
                        client.sendRequest("GET", path, "", "x-request-id", "two words"),
                        client.sendRequest("GET", path, "", "x-request-id", "r".repeat(201))))
                .map(reply -> reply.headers().get("x-request-id"))
                .allMatch(id -> id.matches("[0-9a-f]{16}"))
                .doesNotHaveDuplicates();
    }

    @Test
    void slowRequestsAreLoggedWithoutTextAtABoundedRate() throws IOException {
        TestWorkspace workspace = new TestWorkspace(client, "slow\" status=200");
        workspace.putText("page", "plan");
        String path = workspace.getPath() + "/search";

        // Other tests share the cluster and its rate of lines.
        for (int attempt = 0; attempt < 5 && readLogLines("request_id=slow-1").isEmpty(); attempt++) {
            client.sendRequest("POST", path, SLOW_SEARCH, "x-request-id", "slow-1", "traceparent", TRACEPARENT)
                    .requireStatus(503);
        }
        List<CompletableFuture<Reply>> searches = IntStream.range(0, 100)
                .mapToObj(_ -> client.startRequest("POST", path, SLOW_SEARCH, "x-request-id", "slow-2"))
                .toList();
        searches.forEach(client::waitForReply);

        assertThat(readLogLines("request_id=slow-1"))
                .singleElement()
                .asString()
                .contains(
                        "slow request: POST /v1/workspaces/{workspace_id}/search workspace_id=\"slow%22%20status%3D200\""
                                + " request_id=slow-1 traceparent=" + TRACEPARENT + " status=503 duration_ms=")
                .containsPattern(" queue_ms=[0-9.]+ embed_ms=[0-9.]+ scan_ms=[0-9.]+ check_ms=[0-9.]+ join_ms=[0-9.]+");
        assertThat(readLogLines("request_id=slow-2")).hasSizeLessThan(100);
        assertThat(readLogLines("secretword")).isEmpty();
    }

    private List<String> readLogLines(String part) throws IOException {
        List<String> lines = new ArrayList<>();
        for (ClusterFile.Node node : clusterFile.nodes()) {
            lines.addAll(Files.readAllLines(cluster.getLogFile(node.name()), StandardCharsets.ISO_8859_1));
        }
        lines.removeIf(line -> !line.contains(part));
        return lines;
    }
}
