package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.protocol.TenantMethods;
import com.worthwise.simulator.KnownFailure;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junitpioneer.jupiter.ExpectedToFail;

@Execution(ExecutionMode.CONCURRENT)
class TenantSimulationTest {
    private static final String PARAGRAPH = "word ".repeat(140) + "\n\n";

    private final SimulatedApi api = new SimulatedApi(1, Map.of("limits.max_chunks", "1000"));
    private final ApiClient secondGateway = api.connectToGateway("gateway-2", "api-client:2");

    @Test
    void reportsDefaultsAndReplacesAllLimits() {
        assertThat(putLimits("a", "{'searches_per_second': 5, 'max_chunks': 7}"))
                .hasToString("{\"searches_per_second\":5,\"writes_per_second\":null,\"max_chunks\":7}");
        putLimits("a", "{'writes_per_second': 3, 'max_chunks': null}");

        assertThat(secondGateway
                        .sendRequest("GET", "/v1/admin/workspaces/a/limits")
                        .requireSuccess())
                .hasToString("{\"searches_per_second\":null,\"writes_per_second\":3,\"max_chunks\":1000}");
        for (String body : List.of("{'max_chunks': -1}", "{'max_chunks': '1'}", "{'chunks': 1}")) {
            api.client.sendRequest("PUT", "/v1/admin/workspaces/a/limits", body).requireProblem(400, "invalid_request");
        }
        api.client.sendRequest("GET", "/v1/admin/top-workspaces?by=size").requireProblem(400, "invalid_request");
    }

    @Test
    void rateHoldsForAllGatewaysTogetherAndForOneAlone() {
        putPage(api.client, "a", "page", 1).requireSuccess();
        putLimits("a", "{'searches_per_second': 5}");

        assertThat(countSearchesInTenSeconds(List.of(api.client, secondGateway)))
                .isBetween(45, 62);
        assertThat(countSearchesInTenSeconds(List.of(secondGateway))).isBetween(45, 56);
        searchWorkspace(api.client, "b").requireSuccess();
    }

    @Test
    void noLimitRefusesADeleteOrAPatchOfReaders() {
        putPage(api.client, "a", "first", 2).requireSuccess();
        putPage(api.client, "a", "second", 2).requireSuccess();
        putLimits("a", "{'writes_per_second': 0, 'max_chunks': 0}");

        putPage(secondGateway, "a", "first", 1).requireProblem(429, "rate_limited");
        String path = "/v1/workspaces/a/documents/first";
        secondGateway.sendRequest("PATCH", path, "{'title': 'new'}").requireProblem(429, "rate_limited");
        secondGateway.sendRequest("PATCH", path, "{'readers': ['ann', 'bob']}").requireSuccess();
        JsonNode results = secondGateway
                .sendRequest("POST", "/v1/batch", """
                {'operations': [
                  {'op': 'put', 'workspace_id': 'a', 'document_id': 'first', 'text': 'new'},
                  {'op': 'put', 'workspace_id': 'b', 'document_id': 'first', 'text': 'new'},
                  {'op': 'restrict', 'workspace_id': 'a', 'document_id': 'first', 'readers': ['ann']},
                  {'op': 'delete', 'workspace_id': 'a', 'document_id': 'second'}]}
                """)
                .requireSuccess()
                .path("results");
        assertThat(results.findValuesAsText("status")).containsExactly("429", "200", "200", "200");
        secondGateway.sendRequest("DELETE", path).requireSuccess();
        secondGateway.sendRequest("DELETE", "/v1/workspaces/a").requireSuccess();
    }

    @Test
    void quotaRefusesExactlyThePutsThatAddChunksAboveIt() {
        putLimits("a", "{'max_chunks': 5}");
        List<Map<String, String>> puts = IntStream.range(0, 8)
                .mapToObj(index ->
                        Map.of("op", "put", "workspace_id", "a", "document_id", "page" + index, "text", "one chunk"))
                .toList();
        assertThat(api.client
                        .sendRequest("POST", "/v1/batch", Map.of("operations", puts))
                        .requireSuccess()
                        .findValuesAsText("code"))
                .containsExactly("quota_exceeded", "quota_exceeded", "quota_exceeded");

        putLimits("a", "{'max_chunks': 2}");
        putPage(secondGateway, "a", "page0", 1).requireSuccess();
        putPage(secondGateway, "a", "page0", 2).requireProblem(403, "quota_exceeded");
        putLimits("a", "{}");
        putPage(secondGateway, "a", "page0", 2).requireSuccess();
    }

    @Test
    void gatewayThatMissedAChangeLearnsItAndKeepsItAcrossARestart() {
        api.dropMessages(message -> TenantMethods.CACHE_LIMITS.equals(message.method()));
        putLimits("a", "{'searches_per_second': 0}");
        api.simulation.runFor(Duration.ofSeconds(2));
        searchWorkspace(api.client, "a").requireProblem(429, "rate_limited");

        api.dropMessages(message -> TenantMethods.LIST_LIMITS.equals(message.method()));
        api.cluster.killNode(SimulatedApi.GATEWAY);
        api.cluster.startNode(SimulatedApi.GATEWAY);
        api.simulation.runFor(Duration.ofSeconds(2));
        searchWorkspace(api.client, "a").requireProblem(429, "rate_limited");
    }

    @Test
    void startingGatewayEnforcesAQuotaThatWasSetWhileItWasDown() {
        putPage(api.client, "a", "first", 1).requireSuccess();
        api.cluster.killNode("gateway-2");
        putLimits("a", "{'max_chunks': 1}");
        api.simulation
                .getNetwork()
                .setInterceptor((message, deliver) -> api.simulation.schedule(
                        Duration.ofMillis(TenantMethods.LIST_LIMITS.equals(message.method()) ? 1000 : 0),
                        () -> deliver.accept(message.payload())));
        api.cluster.startNode("gateway-2");
        api.simulation.runFor(Duration.ofMillis(500));

        putPage(secondGateway, "a", "second", 1).requireProblem(403, "quota_exceeded");
    }

    @Test
    void resumedGatewayDoesNotChargeTheRequestsOfItsPauseAtOnce() {
        putPage(api.client, "a", "page", 1).requireSuccess();
        putLimits("a", "{'searches_per_second': 50}");
        api.cluster.pauseNode("gateway-2");
        assertThat(countSearchesInTenSeconds(List.of(api.client))).isGreaterThan(300);
        api.cluster.resumeNode("gateway-2");
        api.simulation.runFor(Duration.ofSeconds(1));

        searchWorkspace(secondGateway, "a").requireSuccess();
        assertThat(countSearchesInTenSeconds(List.of(api.client, secondGateway)))
                .isLessThan(600);
    }

    @Test
    @ExpectedToFail(
            value = "each gateway has a whole bucket, and learns of the others' requests 50 ms later",
            withExceptions = KnownFailure.class)
    void burstAtSeveralGatewaysIsOneSecondOfTheRate() {
        putLimits("a", "{'writes_per_second': 100}");
        Map<String, Object> batch = Map.of(
                "operations",
                IntStream.range(0, 150)
                        .mapToObj(index ->
                                Map.of("op", "put", "workspace_id", "a", "document_id", "page" + index, "text", "word"))
                        .toList());

        long acceptedCount = Stream.of(api.client, secondGateway)
                .map(gateway -> gateway.startRequest("POST", "/v1/batch", batch))
                .toList()
                .stream()
                .flatMap(reply -> api.client.waitForReply(reply).requireSuccess().findValues("version").stream())
                .count();

        KnownFailure.runAssertion(() -> assertThat(acceptedCount).isLessThan(150));
    }

    @Test
    void ranksWorkspacesByTheUsageOfTheLastMinuteAtAllGateways() {
        putLimits("refused", "{'searches_per_second': 0}");
        for (ApiClient gateway : List.of(api.client, secondGateway)) {
            for (int index = 0; index < 3; index++) {
                putPage(gateway, "writer", "page" + index, 20).requireSuccess();
                searchWorkspace(gateway, "reader").requireSuccess();
                searchWorkspace(gateway, "refused").requireStatus(429);
            }
        }
        putPage(api.client, "reader", "page", 1).requireSuccess();

        assertThat(listTop("writes", 10)).containsExactly("writer=0.1", "reader=0.016667");
        assertThat(listTop("writes", 1)).containsExactly("writer=0.1");
        assertThat(listTop("searches", 10)).containsExactly("reader=0.1");
        assertThat(listTop("refusals", 10)).containsExactly("refused=0.1");
        assertThat(listTop("cpu", 10).getFirst()).startsWith("writer=");
        api.simulation.runFor(Duration.ofSeconds(71));
        assertThat(listTop("writes", 10)).isEmpty();
    }

    @Test
    void ranksTheUsageOfAGatewayThatJoinedLater() {
        String name = api.cluster.addNode("gateway");
        api.simulation.runFor(Duration.ofSeconds(2));
        searchWorkspace(api.connectToGateway(name, "api-client:3"), "reader").requireSuccess();

        assertThat(listTop("searches", 10)).containsExactly("reader=0.016667");
    }

    @Test
    void ranksByChunksAfterGrowthDeletionsAndASplit() {
        String id = api.workspace.id();
        putPage(api.client, id, "page", 3).requireSuccess();
        putPage(api.client, "b", "page", 2).requireSuccess();
        assertThat(listTop("chunks", 10)).containsExactly(id + "=3", "b=2");

        putPage(api.client, "c", "page", 5).requireSuccess();
        putPage(api.client, id, "page", 1).requireSuccess();
        assertThat(listTop("chunks", 2)).containsExactly("c=5", "b=2");
        api.splitShard("log");
        api.client.sendRequest("DELETE", "/v1/workspaces/c").requireSuccess();
        assertThat(listTop("chunks", 10)).containsExactly("b=2", id + "=1");
    }

    @Test
    void findsAnOmittedWorkspaceOnceTheLargerOnesHaveShrunk() {
        SimulatedApi single = new SimulatedApi(2, "all=1", "node-1", Map.of("log.initial_partition_count", "1"));
        putPage(single.client, "small", "page", 1).requireSuccess();
        for (String kind : List.of("put", "delete")) {
            List<Map<String, String>> operations = IntStream.range(0, 2100)
                    .mapToObj(index -> kind.equals("put")
                            ? Map.of(
                                    "op",
                                    kind,
                                    "workspace_id",
                                    "w" + index,
                                    "document_id",
                                    "page",
                                    "text",
                                    createText(2))
                            : Map.of("op", kind, "workspace_id", "w" + index, "document_id", "page"))
                    .toList();
            assertThat(single.client
                            .sendRequest("POST", "/v1/batch", Map.of("operations", operations))
                            .requireSuccess()
                            .findValues("code"))
                    .isEmpty();
            assertThat(single.client
                            .sendRequest("GET", "/v1/admin/top-workspaces?by=chunks&limit=1")
                            .requireSuccess()
                            .findValuesAsText("value"))
                    .containsExactly(kind.equals("put") ? "2" : "1");
        }
    }

    private int countSearchesInTenSeconds(List<ApiClient> gateways) {
        int successCount = 0;
        for (long endMillis = api.getNowMillis() + 10_000; api.getNowMillis() < endMillis; ) {
            for (ApiClient gateway : gateways) {
                successCount += searchWorkspace(gateway, "a").status() == 200 ? 1 : 0;
            }
            api.simulation.runFor(Duration.ofMillis(20));
        }
        return successCount;
    }

    private List<String> listTop(String measure, int limit) {
        return api.client
                .sendRequest("GET", "/v1/admin/top-workspaces?by=" + measure + "&limit=" + limit)
                .requireSuccess()
                .path("workspaces")
                .valueStream()
                .map(entry -> entry.path("workspace_id").asText() + "="
                        + entry.path("value").asText())
                .toList();
    }

    private JsonNode putLimits(String workspaceId, String body) {
        return api.client
                .sendRequest("PUT", "/v1/admin/workspaces/" + workspaceId + "/limits", body)
                .requireSuccess();
    }

    private static Reply searchWorkspace(ApiClient gateway, String workspaceId) {
        return gateway.sendRequest("POST", "/v1/workspaces/" + workspaceId + "/search", "{'query': 'word'}");
    }

    private static Reply putPage(ApiClient gateway, String workspaceId, String documentId, int chunkCount) {
        return gateway.sendRequest(
                "PUT",
                "/v1/workspaces/" + workspaceId + "/documents/" + documentId,
                Map.of("text", createText(chunkCount)));
    }

    private static String createText(int chunkCount) {
        return IntStream.range(0, chunkCount)
                .mapToObj(index -> index + " " + PARAGRAPH)
                .collect(Collectors.joining());
    }
}
