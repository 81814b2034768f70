package com.worthwise.system.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.embedder.fake.FakeEmbedderHandler;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.StoreMethods;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.http.HttpRequest;
import com.worthwise.runtime.rpc.RpcMethod;
import com.worthwise.simulator.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests {@code explain_document_id}, {@code Server-Timing} and the trace headers. */
class DiagnosisSimulationTest {
    private static final String TRACEPARENT = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01";
    private static final Duration DELAY = Duration.ofMillis(300);

    private final List<HttpRequest> queryCalls = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(strings = {"vector", "keyword", "hybrid"})
    void explanationNamesTheFirstReasonThatApplies(String mode) {
        SimulatedApi api = startCluster("log=3,text=2,metadata=2,vector=2,gateway=2", SimulatedApi.GATEWAY);
        TestWorkspace workspace = api.workspace;
        String search = "'mode': '" + mode + "', 'top_k': 1, 'filter': {'archived': {'exists': false}}";
        assertThat(explainDocument(workspace, "best", search).path("detail").asText())
                .contains("workspace does not exist");
        workspace.putText("best", "launch plan");
        workspace.putDocument("private", "{'text': 'launch plan', 'readers': ['ann'], 'attributes': {'archived': 1}}");
        workspace.putDocument("archived", "{'text': 'launch plan', 'attributes': {'archived': 1}}");
        workspace.putText("deleted", "launch plan");
        long deletedVersion = workspace.deleteDocument("deleted").getVersion();
        api.waitUntilSettled();
        workspace.putText("waiting", "a plan that the embedder leaves unanswered");
        api.simulation.runFor(Duration.ofSeconds(1));
        // It is newer than searchable_version, but has its vector.
        workspace.putText("worse", "the plan for lunch and other things");
        api.simulation.runFor(Duration.ofSeconds(5));

        Map.of(
                        "best", "returned",
                        "never-written", "absent",
                        "deleted", "absent",
                        "private", "readers",
                        "archived", "filter",
                        "waiting", mode.equals("keyword") ? "outranked" : "pending",
                        "worse", "outranked")
                .forEach((id, reason) -> assertThat(explainDocument(workspace, id, search)
                                .path("reason")
                                .asText())
                        .as(id)
                        .isEqualTo(reason));
        assertThat(explainDocument(workspace, "waiting", search)
                        .path("pending_chunk_count")
                        .asInt())
                .isOne();
        assertThat(explainDocument(workspace, "deleted", search)
                        .path("deleted_version")
                        .asLong())
                .isEqualTo(deletedVersion);
        assertThat(explainDocument(workspace, "never-written", search).has("deleted_version"))
                .isFalse();
        assertThat(explainDocument(workspace, "best", "'document_ids': []")
                        .path("reason")
                        .asText())
                .isEqualTo("filter");
        assertThat(explainDocument(workspace, "best", "'mode': 'keyword', 'phrases': ['plan launch']")
                        .path("reason")
                        .asText())
                .isEqualTo("filter");

        api.stallFeed("text");
        workspace.putText("unindexed", "launch plan launch plan");
        assertThat(explainDocument(workspace, "unindexed", "'mode': 'keyword'")
                        .path("reason")
                        .asText())
                .isEqualTo("pending");
        long workspaceVersion = workspace.deleteWorkspace().getVersion();
        assertThat(explainDocument(workspace, "best", search)
                        .path("deleted_version")
                        .asLong())
                .isEqualTo(workspaceVersion);
    }

    @ParameterizedTest
    @ValueSource(strings = {"vector", "keyword", "hybrid"})
    void searchWithoutItsTextStoreIsPartialAndExplainedAsSuch(String mode) {
        SimulatedApi api = startCluster("log=3,text=2,metadata=2,vector=2,gateway=2", SimulatedApi.GATEWAY);
        api.workspace.putText("page", "launch plan");
        api.waitUntilSettled();
        List.of("text-1", "text-2").forEach(api.cluster::killNode);

        Reply reply = api.workspace.searchDocuments(
                Map.of("mode", mode, "query", "launch plan", "explain_document_id", "page"));

        assertThat(reply.isPartial()).isTrue();
        assertThat(reply.body().at("/explanation/reason").asText()).isEqualTo("partial");
    }

    @Test
    void chunkThatReturnsAfterItsDeletionIsPendingUntilItIsEmbeddedAgain() {
        SimulatedApi api = new SimulatedApi(1, Map.of());
        api.workspace.putText("page", "launch plan");
        api.workspace.putText("other", "lunch");
        api.waitUntilSettled();
        api.waitForOperation(api.client.sendRequest("POST", "/v1/admin/compactions", Map.of()));
        api.workspace.deleteDocument("page");
        api.waitUntilSettled();
        api.cluster.getEmbedderNode().setHttpHandler(_ -> new CompletableFuture<>());
        api.workspace.putText("page", "launch plan");
        api.simulation.runFor(Duration.ofSeconds(1));

        assertThat(explainDocument(api.workspace, "page", "'mode': 'keyword'")
                        .path("pending_chunk_count")
                        .asInt())
                .isOne();
    }

    @Test
    void refusedSearchHasServerTiming() {
        SimulatedApi api = new SimulatedApi(1, Map.of());
        api.workspace.putText("page", "plan");
        api.client
                .sendRequest(
                        "PUT", "/v1/admin/workspaces/" + api.workspace.id() + "/limits", "{'searches_per_second': 1}")
                .requireSuccess();
        api.simulation.runFor(Duration.ofSeconds(3));

        List<Reply> replies = Stream.generate(() -> api.workspace.searchDocuments("{'query': 'plan'}"))
                .limit(10)
                .toList();

        assertThat(replies)
                .anyMatch(reply -> reply.status() == 429)
                .allSatisfy(reply ->
                        assertThat(reply.headers().get("server-timing")).startsWith("queue;dur="));
    }

    @Test
    void serverTimingAttributesADelayToItsPhase() {
        SimulatedApi api = startCluster("log=3,text=2,metadata=2,vector=2,gateway=2", SimulatedApi.GATEWAY);
        api.workspace.putText("page", "plan");
        api.waitUntilSettled();

        requireSlowPhase(api.workspace.searchDocuments("{'query': 'delayed'}"), "embed");
        Map<String, RpcMethod<?, ?>> methodsByPhase = Map.of(
                "scan",
                StoreMethods.SEARCH_VECTORS,
                "check",
                LogMethods.CHECK_VERSIONS,
                "join",
                StoreMethods.GET_CHUNK_TEXTS);
        for (String phase : List.of("scan", "check", "join")) {
            api.simulation
                    .getNetwork()
                    .setInterceptor((message, deliver) -> api.cluster
                            .getEmbedderNode()
                            .getTimer()
                            .schedule(
                                    message.response() && message.method().equals(methodsByPhase.get(phase))
                                            ? DELAY
                                            : Duration.ZERO,
                                    () -> deliver.accept(message.payload())));
            requireSlowPhase(api.workspace.searchDocuments("{'query': 'plan'}"), phase);
        }
        api.dropMessages(message -> message.method().equals(StoreMethods.SEARCH_VECTORS));
        Reply failed = api.workspace.searchDocuments("{'query': 'plan', 'timeout_ms': 400}");
        failed.requireStatus(503);
        requireSlowPhase(failed, "scan");
    }

    @Test
    void forwardedSearchKeepsItsTraceHeadersAndTiming() {
        SimulatedApi api = startCluster("all=3,gateway=1", SimulatedApi.GATEWAY);
        api.workspace.putText("page", "plan");
        api.waitUntilSettled();
        String path = api.workspace.getPath() + "/search";
        queryCalls.clear();

        api.client.sendRequest("POST", path, "{'query': 'a'}", "x-request-id", "r-1", "traceparent", TRACEPARENT);
        api.client.sendRequest("POST", path, "{'query': 'b'}", "x-request-id", "r 2", "traceparent", "00-invalid");

        assertThat(queryCalls).map(call -> call.headers().get("x-request-id")).containsExactly("r-1", null);
        assertThat(queryCalls).map(call -> call.headers().get("traceparent")).containsExactly(TRACEPARENT, null);
        requireSlowPhase(api.workspace.searchDocuments("{'query': 'delayed'}"), "embed");
        assertThat(api.readCounter("search.forwarded")).isGreaterThanOrEqualTo(3);
    }

    /** The embedder never answers a text with "unanswered", and answers one with "delayed" late. */
    private SimulatedApi startCluster(String topology, String gatewayName) {
        SimulatedApi api = new SimulatedApi(1, topology, gatewayName, Map.of());
        SimulatedNode node = api.cluster.getEmbedderNode();
        FakeEmbedderHandler embedder =
                new FakeEmbedderHandler(node.getTimer(), node, node.createRandom(), api.cluster.getDimensions());
        node.setHttpHandler(request -> {
            String body = new String(request.body(), UTF_8);
            if (request.uri().equals(FakeEmbedderHandler.QUERY_PATH) && body.matches(".*\"[ab]\".*")) {
                queryCalls.add(request);
            }
            return body.contains("unanswered")
                    ? new CompletableFuture<>()
                    : Futures.createDelay(node.getTimer(), body.contains("delayed") ? DELAY : Duration.ZERO)
                            .thenCompose(_ -> embedder.handleRequest(request));
        });
        return api;
    }

    private static JsonNode explainDocument(TestWorkspace workspace, String documentId, String fields) {
        return workspace
                .searchDocuments(
                        "{'query': 'launch plan', 'explain_document_id': '" + documentId + "', " + fields + "}")
                .requireSuccess()
                .required("explanation");
    }

    private static void requireSlowPhase(Reply reply, String slowPhase) {
        Map<String, Double> millisByPhase = Arrays.stream(
                        reply.headers().get("server-timing").split(", "))
                .map(metric -> metric.split(";dur=", 2))
                .collect(Collectors.toMap(parts -> parts[0], parts -> Double.valueOf(parts[1])));
        assertThat(millisByPhase).containsOnlyKeys("queue", "embed", "scan", "check", "join");
        assertThat(millisByPhase)
                .allSatisfy((phase, millis) -> assertThat(millis > 200)
                        .as("%s in %s", phase, millisByPhase)
                        .isEqualTo(phase.equals(slowPhase)));
    }
}
