package com.worthwise.system.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.launcher.ClusterFile;
import com.worthwise.launcher.Polling;
import com.worthwise.runtime.http.HttpRequest;
import com.worthwise.runtime.http.HttpResponse;
import com.worthwise.system.ClusterExtension;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(ClusterExtension.class)
class AdminApiTest {
    private final ClusterFile cluster;
    private final ApiClient client;
    private final ApiClient otherGateway;
    private final TestWorkspace workspace;

    AdminApiTest(ClusterFile cluster) {
        this.cluster = cluster;
        client = ApiClient.connectToGateway(cluster, 0);
        otherGateway = ApiClient.connectToGateway(cluster, 1);
        workspace = client.createWorkspace();
    }

    @Test
    void listsNodesAndTheShardsOfOneWorkspace() {
        JsonNode status = readSettledStatus("");
        assertThat(status.path("nodes"))
                .map(node -> node.path("name").asText())
                .containsExactlyInAnyOrderElementsOf(
                        cluster.nodes().stream().map(ClusterFile.Node::name).toList());
        assertThat(status.path("nodes"))
                .allMatch(node -> node.path("state").asText().equals("up"));

        for (String store : List.of("log", "text", "metadata", "vector")) {
            JsonNode shard = listShards(store).getFirst();
            assertThat(listShards(store)).hasSize(1);
            assertThat(shard.path("replicas"))
                    .hasSize(store.equals("log") ? 3 : 2)
                    .allMatch(replica -> replica.path("state").asText().equals("serving"));
            assertThat(shard.path("leader").isNull()).isEqualTo(store.equals("text") || store.equals("metadata"));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"text", "metadata", "vector", "log"})
    void splitRaisesEpochsAndKeepsEveryHit(String store) {
        workspace.writeOperations(
                60, index -> workspace.createOperation("put", "d" + index, "text", "text number" + index));
        List<String> hashes = workspace.searchAllChunks().listHitValues("chunk_hash");
        long parentEpoch = listShards(store).getFirst().path("epoch").asLong();
        long versionBefore = workspace.getWorkspace().getFreshness("committed_version");

        otherGateway.waitForOperation(
                client.sendRequest("POST", "/v1/admin/splits", Map.of("store", store, "workspace_id", workspace.id())));

        assertThat(listShards(store))
                .hasSize(store.equals("log") ? 1 : 2)
                .allMatch(shard -> shard.path("epoch").asLong() > parentEpoch);
        assertThat(workspace.searchAllChunks().listHitValues("chunk_hash"))
                .hasSize(60)
                .containsExactlyInAnyOrderElementsOf(hashes);
        assertThat(workspace.deleteDocument("d0").getVersion()).isGreaterThan(versionBefore);
        assertThat(new TestWorkspace(otherGateway, workspace.id())
                        .searchAllChunks()
                        .listHitValues("text"))
                .hasSize(59);
        workspace.verifyStores();
    }

    @Test
    void compactsAndRefusesInvalidOperations() {
        workspace.putText("page", "text");
        client.waitForOperation(
                client.sendRequest("POST", "/v1/admin/compactions", Map.of("workspace_id", workspace.id())));
        client.sendRequest("GET", "/v1/admin/operations/unknown").requireProblem(404, "not_found");
        client.sendRequest("POST", "/v1/admin/splits", "{'store': 'gateway', 'workspace_id': 'w'}")
                .requireInvalid("store");
        client.sendRequest("POST", "/v1/admin/splits", "{'store': 'text'}").requireInvalid("workspace_id");
        client.sendRequest("POST", "/v1/admin/verifications", "{'workspace': 'w'}")
                .requireInvalid("workspace");
        client.sendRequest("POST", "/v1/admin/drains", "{'node': 'absent'}").requireInvalid("absent");
    }

    @Test
    void documentsTheResponseForADamagedDocument() {
        assertThat(List.of("GET", "PUT", "PATCH", "DELETE"))
                .allMatch(method -> client.getContract()
                        .findOperation(method, "/v1/workspaces/w/documents/d")
                        .required("responses")
                        .has("500"));
    }

    @Test
    void everyDocumentedEndpointExistsAndNeedsValidKey() {
        List<String> endpoints = new ArrayList<>();
        ApiClient.parseJson(fetchPath(cluster.gateways().getFirst(), "/openapi.json")
                        .body())
                .path("paths")
                .properties()
                .forEach(entry -> entry.getValue()
                        .propertyStream()
                        .map(Map.Entry::getKey)
                        .filter(name -> !name.equals("parameters"))
                        .forEach(method -> endpoints.add(method.toUpperCase(Locale.ROOT) + " "
                                + entry.getKey().replaceAll("\\{\\w+}", "x"))));
        assertThat(endpoints).hasSize(31);
        for (String endpoint : endpoints) {
            String[] parts = endpoint.split(" ", -1);
            client.sendRequest(parts[0], parts[1] + "?unknown=1").requireInvalid("unknown query parameter");
            for (String authorization :
                    List.of("", "Bearer wrong", "Bearer wwk_wrong", "Basic " + cluster.readApiKey())) {
                client.withAuthorization(authorization)
                        .sendRequest(parts[0], parts[1])
                        .requireProblem(401, "unauthorized");
            }
        }
        client.withAuthorization("")
                .sendRequest("POST", "/v1/batch", new byte[1 << 20])
                .requireProblem(401, "unauthorized");
    }

    @Test
    void contractCheckRejectsUndocumentedResponses() {
        Map<String, String> headers = Map.of("content-type", "application/json", "etag", "\"1\"");
        for (Reply reply : List.of(
                new Reply(200, headers, ApiClient.parseJson("{'version': 1, 'extra': 1}")),
                new Reply(200, headers, ApiClient.parseJson("{'version': '1'}")),
                new Reply(200, Map.of("content-type", "application/json"), ApiClient.parseJson("{'version': 1}")),
                new Reply(201, headers, ApiClient.parseJson("{'version': 1}")))) {
            assertThatThrownBy(
                            () -> client.getContract().checkExchange("DELETE", "/v1/workspaces/w", new byte[0], reply))
                    .isInstanceOf(AssertionError.class);
        }
    }

    @Test
    void keyIsLimitedToItsScopesAndWorkspacesUntilRevoked() {
        TestWorkspace outside = client.createWorkspace();
        JsonNode readKey = createKey(Map.of("name", "reader", "scopes", List.of("read")));
        JsonNode writeKey = createKey(Map.of("scopes", List.of("write"), "workspace_ids", List.of(workspace.id())));
        ApiClient reader =
                otherGateway.withAuthorization("Bearer " + readKey.path("key").asText());
        ApiClient writer =
                otherGateway.withAuthorization("Bearer " + writeKey.path("key").asText());

        new TestWorkspace(writer, workspace.id()).putText("page", "text");
        new TestWorkspace(reader, workspace.id()).getDocument("page").requireSuccess();
        assertThat(writer.writeBatch(List.of(
                        outside.createOperation("put", "a", "text", "t"), workspace.createOperation("delete", "a"))))
                .map(result -> result.path("status").asInt())
                .containsExactly(403, 200);
        for (Reply reply : List.of(
                new TestWorkspace(writer, outside.id()).putDocument("page", "{'text': 't'}"),
                new TestWorkspace(writer, workspace.id()).searchDocuments("{'query': 't'}"),
                new TestWorkspace(reader, workspace.id()).deleteWorkspace(),
                reader.sendRequest("POST", "/v1/batch", "{'operations': []}"),
                reader.sendRequest("GET", "/v1/admin/cluster"),
                writer.sendRequest("POST", "/v1/admin/keys", "{'scopes': ['admin']}"))) {
            reply.requireProblem(403, "forbidden");
        }
        outside.getWorkspace().requireProblem(404, "not_found");
        assertThat(client.sendRequest("GET", "/v1/admin/keys").requireSuccess().toString())
                .contains(readKey.path("key_id").asText())
                .doesNotContain(readKey.path("key").asText());

        client.sendRequest("DELETE", "/v1/admin/keys/" + readKey.path("key_id").asText())
                .requireSuccess();
        new TestWorkspace(reader, workspace.id()).getDocument("page").requireProblem(401, "unauthorized");
        client.sendRequest("DELETE", "/v1/admin/keys/unknown").requireProblem(404, "not_found");
        client.sendRequest("POST", "/v1/admin/keys", "{'scopes': ['admin'], 'workspace_ids': ['w']}")
                .requireInvalid("workspace_ids");
        client.sendRequest("POST", "/v1/admin/keys", "{'scopes': ['read'], 'workspace_ids': []}")
                .requireInvalid("workspace_ids");
        client.sendRequest("POST", "/v1/admin/keys", "{'scopes': ['all']}").requireInvalid("scopes");
    }

    @Test
    void everyNodeServesProbesAndMetrics() {
        for (ClusterFile.Node node : cluster.nodes()) {
            assertThat(List.of("/healthz", "/readyz", "/metrics"))
                    .allMatch(path -> fetchPath(node.url(), path).status() == 200);
        }
        assertThat(new String(
                        fetchPath(cluster.gateways().getFirst(), "/metrics").body(), UTF_8))
                .contains(
                        "worthwise_gateway_requests_seconds_bucket",
                        "worthwise_gateway_search_stale_candidates_total",
                        "worthwise_gateway_writes_failed_total");
    }

    private JsonNode createKey(Object body) {
        return client.sendRequest("POST", "/v1/admin/keys", body).requireStatus(201);
    }

    private List<JsonNode> listShards(String store) {
        return readSettledStatus("?workspace_id=" + workspace.id())
                .path("shards")
                .valueStream()
                .filter(shard -> shard.path("store").asText().equals(store))
                .toList();
    }

    /** A new controller leader reports a node as "unknown", and its replicas as "starting", until their next report. After a handover, a partition has no leader until the new one reports. */
    private JsonNode readSettledStatus(String query) {
        AtomicReference<JsonNode> status = new AtomicReference<>();
        Polling.waitUntil(Duration.ofSeconds(5), () -> {
            status.set(client.sendRequest("GET", "/v1/admin/cluster" + query).requireSuccess());
            return Collections.disjoint(status.get().findValuesAsText("state"), List.of("unknown", "starting"))
                    && status.get()
                            .path("shards")
                            .valueStream()
                            .noneMatch(shard -> shard.path("store").asText().equals("log")
                                    && shard.path("leader").isNull());
        });
        return status.get();
    }

    private static HttpResponse fetchPath(String url, String path) {
        return ApiClient.sendOverNetwork(url, new HttpRequest("GET", path, new DefaultHttpHeaders(), new byte[0]))
                .join();
    }
}
