package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.gateway.auth.Authenticator;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.system.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Keys are changed at one gateway and used at another. All times are virtual. */
class ApiKeySimulationTest {
    private static final String OTHER_GATEWAY = "gateway-2";

    private final SimulatedApi api = new SimulatedApi(1, Map.of());
    private final ApiClient otherClient = api.connectToGateway(OTHER_GATEWAY, "api-client:2");

    @Test
    void changesReachAGatewayThatIsCutOffFromTheController() {
        api.workspace.putText("page", "apple");
        api.dropMessages(message -> ControlMethods.HEARTBEAT.equals(message.method())
                && message.sender().startsWith(OTHER_GATEWAY));

        JsonNode key = createKey();
        putAtOtherGateway(key).requireSuccess();
        api.client.waitForReply(startRevocation(key)).requireSuccess();

        putAtOtherGateway(key).requireProblem(401, "unauthorized");
    }

    @Test
    void gatewayThatMissedACreationDoesNotCallTheKeyUnknown() {
        api.dropMessages(message ->
                message.sender().startsWith(OTHER_GATEWAY) || message.receiver().startsWith(OTHER_GATEWAY));

        JsonNode key = createKey();

        putAtOtherGateway(key).requireProblem(503, "unavailable", "API key");
        api.simulation.getNetwork().removeInterceptor();
        api.simulation.runFor(Duration.ofSeconds(5));
        putAtOtherGateway(key).requireSuccess();
        putAtOtherGateway(ApiClient.parseJson(Map.of("key", Authenticator.generateKey())))
                .requireProblem(401, "unauthorized");
    }

    @Test
    void revocationWaitsForAPausedGateway() {
        JsonNode key = createKey();
        api.cluster.pauseNode(OTHER_GATEWAY);

        CompletableFuture<Reply> revocation = startRevocation(key);
        api.simulation.runFor(Duration.ofSeconds(3));

        assertThat(revocation).isNotDone();
        api.cluster.resumeNode(OTHER_GATEWAY);
        api.client.waitForReply(revocation).requireSuccess();
        putAtOtherGateway(key).requireProblem(401, "unauthorized");
    }

    @Test
    void revocationNamesAnUnreachableGatewayAndCanBeRepeated() {
        JsonNode key = createKey();
        api.simulation.getNetwork().isolateMachine(SimulatedCluster.getAddress(OTHER_GATEWAY));

        api.client.waitForReply(startRevocation(key)).requireProblem(504, "outcome_unknown", OTHER_GATEWAY);

        putDocument(api.client, key).requireProblem(401, "unauthorized");
        api.cluster.healPartitions();
        api.client.waitForReply(startRevocation(key)).requireSuccess();
        putAtOtherGateway(key).requireProblem(401, "unauthorized");
    }

    @Test
    void revocationNeedsNeitherADrainedGatewayNorEveryLogNode() {
        JsonNode key = createKey();
        api.cluster.killNode(OTHER_GATEWAY);
        api.client
                .sendRequest("POST", "/v1/admin/drains", Map.of("node", OTHER_GATEWAY))
                .requireStatus(202);
        api.cluster.killNode("log-1");
        api.cluster.killNode("text-1");
        api.simulation.runFor(Duration.ofSeconds(20));

        api.client.waitForReply(startRevocation(key)).requireSuccess();
    }

    @Test
    void revocationAfterAnElectionReachesADrainedGatewayThatStillRuns() {
        JsonNode key = createKey();
        api.waitForOperation(api.client.sendRequest("POST", "/v1/admin/drains", Map.of("node", OTHER_GATEWAY)));
        api.dropMessages(message -> ControlMethods.HEARTBEAT.equals(message.method())
                && message.sender().startsWith(OTHER_GATEWAY));
        replaceControllerLeader();

        api.client.waitForReply(startRevocation(key)).requireSuccess();

        putAtOtherGateway(key).requireProblem(401, "unauthorized");
    }

    @Test
    void revocationAfterAnElectionDoesNotWaitForADrainedGatewayThatHasStopped() {
        JsonNode key = createKey();
        api.waitForOperation(api.client.sendRequest("POST", "/v1/admin/drains", Map.of("node", OTHER_GATEWAY)));
        api.cluster.stopNodes(List.of(OTHER_GATEWAY));
        replaceControllerLeader();

        api.client.waitForReply(startRevocation(key)).requireSuccess();
    }

    @Test
    void revokedKeysDoNotUseUpTheLimit() {
        Map<String, Object> largeKey = Map.of(
                "scopes",
                List.of("write"),
                "workspace_ids",
                IntStream.range(0, 1000)
                        .mapToObj(index -> index == 0 ? api.workspace.id() : index + "w".repeat(250))
                        .toList());
        List<JsonNode> keys = new ArrayList<>();
        for (int count = 0; count < 16; count++) {
            keys.add(api.client.sendRequest("POST", "/v1/admin/keys", largeKey).requireStatus(201));
        }
        api.client.sendRequest("POST", "/v1/admin/keys", largeKey).requireInvalid("limit");

        for (JsonNode key : keys) {
            api.client.waitForReply(startRevocation(key)).requireSuccess();
            JsonNode replacement =
                    api.client.sendRequest("POST", "/v1/admin/keys", largeKey).requireStatus(201);
            putAtOtherGateway(replacement).requireSuccess();
            putAtOtherGateway(key).requireProblem(401, "unauthorized");
        }

        assertThat(api.client
                        .sendRequest("GET", "/v1/admin/keys")
                        .requireSuccess()
                        .path("keys"))
                .hasSize(16);
        api.client.waitForReply(startRevocation(keys.getFirst())).requireSuccess();
    }

    @Test
    void controllerRelearnsTheKeyChangesThatItLost() {
        JsonNode revoked = createKey();
        api.simulation.runFor(Duration.ofSeconds(10));
        List<String> logNodes = api.cluster.listNodes("log");
        logNodes.forEach(api.cluster::saveDisk);
        JsonNode created = createKey();
        api.client.waitForReply(startRevocation(revoked)).requireSuccess();
        api.simulation.runFor(Duration.ofSeconds(1));

        logNodes.forEach(api.cluster::killNode);
        logNodes.forEach(api.cluster::restoreDisk);
        logNodes.forEach(api.cluster::startNode);
        api.simulation.runFor(Duration.ofSeconds(20));

        assertThat(api.client
                        .sendRequest("GET", "/v1/admin/keys")
                        .requireSuccess()
                        .path("keys"))
                .filteredOn(key -> !key.path("revoked").asBoolean())
                .map(key -> key.path("key_id"))
                .containsExactly(created.path("key_id"));
        api.client.waitForReply(startRevocation(created)).requireSuccess();
        putAtOtherGateway(created).requireProblem(401, "unauthorized");
    }

    @Test
    void keysAreListedAfterARotationOfLargeKeysOverSlowLinks() {
        Map<String, Long> busyUntilMillisBySender = new HashMap<>();
        api.simulation.getNetwork().setInterceptor((message, deliver) -> {
            // Each node sends its large messages one after the other, at 4 MB/s.
            long transferMillis = message.payload().getSerializedSize() / 4000;
            long nowMillis = api.getNowMillis();
            long endMillis = transferMillis == 0
                    ? nowMillis
                    : busyUntilMillisBySender.merge(
                            message.sender(),
                            nowMillis + transferMillis,
                            (busyUntilMillis, idleEndMillis) ->
                                    Math.max(busyUntilMillis + transferMillis, idleEndMillis));
            api.simulation.schedule(Duration.ofMillis(endMillis - nowMillis), () -> deliver.accept(message.payload()));
        });
        Map<String, Object> request = Map.of(
                "scopes",
                List.of("read"),
                "workspace_ids",
                IntStream.range(0, 1000)
                        .mapToObj(index -> new UUID(0, index).toString())
                        .toList());

        for (int index = 0; index < 140; index++) {
            JsonNode key =
                    api.client.sendRequest("POST", "/v1/admin/keys", request).requireStatus(201);
            api.client.waitForReply(startRevocation(key)).requireSuccess();
        }

        assertThat(api.client
                        .sendRequest("GET", "/v1/admin/keys")
                        .requireSuccess()
                        .required("keys"))
                .hasSizeGreaterThan(100)
                .allMatch(key -> key.required("revoked").asBoolean());
    }

    private void replaceControllerLeader() {
        JsonNode status = api.client.sendRequest("GET", "/v1/admin/cluster", "").requireSuccess();
        api.cluster.stopNodes(List.of(status.path("controller_leader").asText()));
    }

    private JsonNode createKey() {
        return api.client
                .sendRequest("POST", "/v1/admin/keys", "{'scopes': ['write']}")
                .requireStatus(201);
    }

    private CompletableFuture<Reply> startRevocation(JsonNode key) {
        return api.client.startRequest(
                "DELETE", "/v1/admin/keys/" + key.path("key_id").asText(), "");
    }

    private Reply putAtOtherGateway(JsonNode key) {
        return putDocument(otherClient, key);
    }

    private Reply putDocument(ApiClient client, JsonNode key) {
        return new TestWorkspace(
                        client.withAuthorization("Bearer " + key.path("key").asText()), api.workspace.id())
                .putDocument("page", "{'text': 'pear'}");
    }
}
