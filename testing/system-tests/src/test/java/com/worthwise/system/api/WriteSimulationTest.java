package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.message.WriteRequest;
import com.worthwise.protocol.message.WriteResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Writes with lost messages, failed leaders and overload. All times are virtual. */
class WriteSimulationTest {
    private static final String OVERWRITE_HEADER = "Worthwise-Max-Overwritten-Version";

    private final SimulatedApi api = new SimulatedApi(2, Map.of("gateway.max_concurrent_writes", "20"));
    private final TestWorkspace workspace = api.workspace;

    /** The write requests that a leader processed. A redirect by a follower has no effect and is not counted. */
    private int acceptedRequestCount;

    @Test
    void lostResponseIsAnUnknownOutcomeAndIsNotResent() {
        long version = workspace.putText("page", "first");
        loseFirstWriteResponse();
        Reply conditional = workspace.putDocument("page", "{'text': 'second'}", "If-Match", "\"" + version + "\"");
        assertThat(conditional
                        .requireProblem(504, "outcome_unknown")
                        .path("retryable")
                        .asBoolean())
                .isTrue();
        assertThat(acceptedRequestCount).isEqualTo(1);

        loseFirstWriteResponse();
        Reply plain = workspace.putDocument("page", "{'text': 'third'}");
        assertThat(plain.requireProblem(504, "outcome_unknown")
                        .path("retryable")
                        .asBoolean())
                .isFalse();
        // A resend after the reply would apply the write twice too.
        api.simulation.runFor(Duration.ofSeconds(30));
        assertThat(acceptedRequestCount).isEqualTo(1);
        assertThat(workspace.getDocument("page").requireSuccess().path("text").asText())
                .isEqualTo("third");
    }

    @Test
    void writeWithSourceVersionIsResentAndAppliedOnce() {
        workspace.putText("page", "first");
        loseFirstWriteResponse();
        CompletableFuture<Reply> put = startPut("page", "{'text': 'second', 'source_version': 1}");
        api.simulation.runFor(Duration.ofMillis(100));
        long version = workspace.getDocument("page").getVersion();

        assertThat(api.client.waitForReply(put).getVersion()).isEqualTo(version);
        assertThat(acceptedRequestCount).isEqualTo(2);
        assertThat(workspace.getWorkspace().getFreshness("committed_version")).isEqualTo(version);
    }

    @Test
    void refusedResendIsAnUnknownOutcome() {
        workspace.putText("page", "first");
        loseFirstWriteResponse();
        CompletableFuture<Reply> put = startPut("page", "{'text': 'second', 'source_version': 1}");
        api.simulation.runFor(Duration.ofMillis(50));
        workspace.putDocument("page", "{'text': 'third', 'source_version': 2}").requireSuccess();

        assertThat(api.client
                        .waitForReply(put)
                        .requireProblem(504, "outcome_unknown")
                        .path("retryable")
                        .asBoolean())
                .isTrue();
        assertThat(acceptedRequestCount).isEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource({"PUT,''", "PUT,?if_deleted_version=0", "PATCH,''", "DELETE,?source_version=20"})
    void resendDoesNotUndoAnOverwritingRestore(String method, String query) {
        workspace.putDocument("page", "{'text': 'first', 'source_version': 11}").requireSuccess();
        loseFirstWriteResponse();
        String body = switch (method) {
            case "PUT" -> "{'text': 'second', 'readers': ['*'], 'source_version': 20}";
            case "PATCH" -> "{'readers': ['*', 'guest'], 'source_version': 20}";
            default -> "";
        };
        CompletableFuture<Reply> write =
                api.client.startRequest(method, workspace.getDocumentPath("page") + query, body);
        api.simulation.runFor(Duration.ofMillis(50));
        long restoredVersion = overwritePage();

        assertThat(api.client
                        .waitForReply(write)
                        .requireProblem(504, "outcome_unknown")
                        .path("retryable")
                        .asBoolean())
                .isFalse();
        assertThat(workspace.getDocument("page").getVersion()).isEqualTo(restoredVersion);
    }

    @ParameterizedTest
    @CsvSource({"PUT,''", "PATCH,''", "DELETE,&source_version=20"})
    void clientsResendDoesNotUndoAnOverwritingRestore(String method, String query) {
        workspace.putDocument("page", "{'text': 'first', 'source_version': 11}").requireSuccess();
        Object body = switch (method) {
            case "PUT" -> Map.of("text", "second", "readers", List.of("*"), "source_version", 20);
            case "PATCH" -> Map.of("readers", List.of("*"), "source_version", 20);
            default -> new byte[0];
        };
        String uri = workspace.getDocumentPath("page") + "?if_deleted_version=0" + query;
        api.client.sendRequest(method, uri, body, OVERWRITE_HEADER, "0").requireSuccess();
        long restoredVersion = overwritePage();
        long latestVersion = workspace.putText("other", "text");

        Reply resend = api.client.sendRequest(method, uri, body, OVERWRITE_HEADER, "0");

        assertThat(resend.requireProblem(412, "document_overwritten")
                        .path("committed_version")
                        .asLong())
                .isEqualTo(latestVersion);
        assertThat(workspace.getDocument("page").getVersion()).isEqualTo(restoredVersion);
        Reply replay = api.client.sendRequest(method, uri, body, OVERWRITE_HEADER, String.valueOf(latestVersion));
        assertThat(replay.requireSuccess().path("version").asLong()).isGreaterThan(latestVersion);
    }

    @Test
    void boundRefusesAnOperationWithoutEffectToo() {
        overwritePage();
        Map<String, Object> restriction =
                workspace.createOperation("restrict", "page", "readers", List.of("board"), "if_deleted_version", 0);

        Reply reply = api.client.sendRequest(
                "POST", "/v1/batch", Map.of("operations", List.of(restriction)), OVERWRITE_HEADER, "0");

        assertThat(reply.requireSuccess().at("/results/0/code").asText()).isEqualTo("document_overwritten");
    }

    @Test
    void batchFieldReplacesTheBoundOfTheHeader() {
        long restoredVersion = overwritePage();
        Map<String, Object> put = workspace.createOperation(
                "put", "page", "text", "second", "source_version", 20, "if_deleted_version", 0);
        Map<String, Object> replay = new HashMap<>(put);
        replay.put("max_overwritten_version", restoredVersion);

        List<List<Integer>> statuses = Stream.of(List.of(put), List.of(put, put), List.of(replay))
                .map(operations -> api.client
                        .sendRequest("POST", "/v1/batch", Map.of("operations", operations), OVERWRITE_HEADER, "0")
                        .requireSuccess()
                        .path("results")
                        .valueStream()
                        .map(result -> result.path("status").asInt())
                        .toList())
                .toList();

        assertThat(statuses).containsExactly(List.of(412), List.of(412, 412), List.of(200));
    }

    /** The restore lowers the source version from 20 to 11, at the time offset 0. */
    @ParameterizedTest
    @CsvSource({"20,-1000,412", "15,-1000,412", "11,-1000,409", "21,-1000,200", "15,60000,200"})
    void sinksRedeliveryDoesNotUndoAnOverwritingRestore(long sourceVersion, long offsetMillis, int expectedStatus) {
        workspace
                .putDocument("page", "{'text': 'second', 'readers': ['*'], 'source_version': 20}")
                .requireSuccess();
        api.simulation.runFor(Duration.ofSeconds(2));
        long sourceTimeMillis = api.cluster.getClock().getWallClockMillis() + offsetMillis;
        long restoredVersion = overwritePage();
        Map<String, Object> put = workspace.createOperation(
                "put",
                "page",
                "text",
                "second",
                "readers",
                List.of("*"),
                "source_version",
                sourceVersion,
                "source_time_ms",
                sourceTimeMillis);

        Reply reply = api.client.sendRequest("POST", "/v1/batch", Map.of("operations", List.of(put)));

        assertThat(reply.requireSuccess().at("/results/0/status").asInt()).isEqualTo(expectedStatus);
        assertThat(workspace.getDocument("page").getVersion() == restoredVersion)
                .isEqualTo(expectedStatus != 200);
    }

    @Test
    void delayedFirstAttemptDoesNotUndoAnOverwritingRestore() {
        workspace.putDocument("page", "{'text': 'first', 'source_version': 11}").requireSuccess();
        List<Runnable> delayedDeliveries = new ArrayList<>();
        api.simulation.getNetwork().setInterceptor((message, deliver) -> {
            if (message.payload() instanceof WriteRequest && delayedDeliveries.isEmpty()) {
                delayedDeliveries.add(() -> deliver.accept(message.payload()));
            } else {
                deliver.accept(message.payload());
            }
        });
        workspace
                .putDocument("page", "{'text': 'second', 'readers': ['*'], 'source_version': 20}")
                .requireSuccess();
        long restoredVersion = overwritePage();
        delayedDeliveries.getFirst().run();
        api.simulation.runFor(Duration.ofSeconds(1));

        assertThat(workspace.getDocument("page").getVersion()).isEqualTo(restoredVersion);
    }

    @Test
    void gatewayThatMissedAnOverwritingRestoreWritesToTheDocument() {
        workspace
                .putDocument("page", "{'text': 'second', 'source_version': 20}")
                .requireSuccess();
        overwritePage();
        restartGateway();

        workspace
                .putDocument("page", "{'text': 'second', 'source_version': 20}")
                .requireSuccess();
        assertThat(workspace.getDocument("page").requireSuccess().path("text").asText())
                .isEqualTo("second");
    }

    @Test
    void resendDoesNotApplyAgainAfterARestoredDeletion() {
        // Each of these responses but the reopening's has the exported version.
        String path = workspace.getPath();
        api.client
                .sendRequest("DELETE", path + "?deleted_version=1000&deleted_time_ms=1")
                .requireSuccess();
        api.client.sendRequest("PUT", path).requireStatus(410);
        api.client.sendRequest("DELETE", path + "/documents/page").requireStatus(410);
        api.client.sendRequest("PUT", path, "", "If-Match", "\"1000\"").requireSuccess();
        api.client
                .sendRequest("DELETE", path + "/documents/page?if_deleted_version=0")
                .requireStatus(412);

        assertResendIsRefusedAfterAReopening();
    }

    @Test
    void gatewayThatMissedARestoredReopeningWritesToTheWorkspace() {
        workspace.putText("page", "first");
        String path = workspace.getPath();
        api.client
                .sendRequest("DELETE", path + "?deleted_version=1&deleted_time_ms=1")
                .requireSuccess();
        api.client.sendRequest("PUT", path, "", "If-Match", "\"1\"").requireSuccess();
        restartGateway();

        workspace.putDocument("page", "{'text': 'second', 'source_version': 1}").requireSuccess();
    }

    @Test
    void resendDoesNotApplyAgainInAReopenedWorkspace() {
        assertResendIsRefusedAfterAReopening();
    }

    private void assertResendIsRefusedAfterAReopening() {
        workspace.putText("page", "first");
        loseFirstWriteResponse();
        CompletableFuture<Reply> put = startPut("page", "{'text': 'second', 'source_version': 1}");
        api.simulation.runFor(Duration.ofMillis(50));
        reopenWorkspace();

        api.client.waitForReply(put).requireProblem(504, "outcome_unknown");
        workspace.getDocument("page").requireStatus(404);
        workspace.putDocument("page", "{'text': 'third', 'source_version': 1}").requireSuccess();
    }

    @Test
    void gatewayThatMissedAReopeningWritesToTheWorkspace() {
        workspace.putText("page", "first");
        reopenWorkspace();
        restartGateway();

        workspace.putDocument("page", "{'text': 'second', 'source_version': 1}").requireSuccess();
    }

    @Test
    void lateReopeningKeepsALaterDeletionOfARestoredWorkspace() {
        assertLateReopeningIsRefused(20, 2);
    }

    @Test
    void reopeningThatIsOverAThousandDeletionsLateKeepsTheDeletion() {
        assertLateReopeningIsRefused(2100, 1001);
    }

    @Test
    void lateReopeningOfTheFirstOfTwoRestoredDeletionsKeepsALaterDeletion() {
        String path = workspace.getPath();
        for (long version : new long[] {30, 1L << 40}) {
            api.client
                    .sendRequest("DELETE", path + "?deleted_time_ms=1&deleted_version=" + version)
                    .requireSuccess();
            api.client
                    .sendRequest("PUT", path, "", "If-Match", "\"%d\"".formatted(version))
                    .requireSuccess();
        }
        for (long version = 0; version < 29; ) {
            version = workspace.putText("page", "text " + version);
        }
        api.client.sendRequest("DELETE", path).requireSuccess();

        api.client.sendRequest("PUT", path, "", "If-Match", "\"30\"").requireStatus(410);
        api.client.sendRequest("PUT", path, "", "If-Match", "\"31\"").requireSuccess();
    }

    private void assertLateReopeningIsRefused(long exportedVersion, int deletionCount) {
        String path = workspace.getPath();
        api.client
                .sendRequest("DELETE", path + "?deleted_time_ms=1&deleted_version=" + exportedVersion)
                .requireSuccess();
        api.client
                .sendRequest("PUT", path, "", "If-Match", "\"%d\"".formatted(exportedVersion))
                .requireSuccess();
        // The first of these gets deleted_version exportedVersion + 1, which the partition reaches at the last
        // deletion.
        for (int index = 0; index < deletionCount; index++) {
            reopenWorkspace();
        }
        for (long version = 0; version < exportedVersion; ) {
            version = workspace.putText("page", "text " + version);
        }
        api.client.sendRequest("DELETE", path).requireSuccess();

        api.client
                .sendRequest("PUT", path, "", "If-Match", "\"%d\"".formatted(exportedVersion + 1))
                .requireStatus(410);
    }

    @Test
    void ifDeletedVersionRefusesAWriteAfterAReopening() {
        String path = workspace.getDocumentPath("page") + "?if_deleted_version=";
        String body = "{'text': 'first', 'source_version': 1}";
        api.client.sendRequest("PUT", path + 0, body).requireSuccess();
        long deletedVersion = reopenWorkspace();

        assertThat(api.client
                        .sendRequest("PUT", path + 0, body)
                        .requireProblem(412, "workspace_reopened")
                        .path("deleted_version")
                        .asLong())
                .isEqualTo(deletedVersion);
        workspace.getDocument("page").requireStatus(404);
        api.client.sendRequest("PUT", path + deletedVersion, body).requireSuccess();
    }

    @Test
    void delayedPutKeepsTheReadersOfALaterPatch() {
        workspace
                .putDocument("page", "{'text': 'first', 'readers': ['*'], 'source_version': 1}")
                .requireSuccess();
        String patch = "{'readers': ['hr'], 'source_version': 3}";
        long patchVersion = workspace.patchDocument("page", patch).getVersion();
        workspace
                .putDocument("page", "{'text': 'second', 'readers': ['*'], 'source_version': 2}")
                .requireSuccess();

        JsonNode document = workspace.getDocument("page").requireSuccess();
        assertThat(document.path("text").asText()).isEqualTo("second");
        assertThat(document.path("readers").toString()).isEqualTo("[\"hr\"]");
        assertThat(document.path("source_version").asLong()).isEqualTo(3);
        assertThat(workspace.patchDocument("page", patch).getVersion()).isEqualTo(patchVersion);
        workspace
                .patchDocument("page", "{'readers': ['hr'], 'title': '', 'source_version': 3}")
                .requireProblem(409, "source_version_conflict");
        workspace
                .patchDocument("page", "{'title': 'old', 'source_version': 0}")
                .requireProblem(409, "stale_source_version");
    }

    @Test
    void writesWaitForTheNewLeaderInsteadOfReachingThePausedOne() {
        workspace.putText("page", "first");
        api.waitUntilSettled();
        api.cluster.pauseNode(api.findLogLeader());
        long startMillis = api.getNowMillis();
        CompletableFuture<Reply> stalled = startPut("stalled", "{'text': 'a'}");
        CompletableFuture<Reply> idempotent = startPut("idempotent", "{'text': 'a', 'source_version': 1}");
        api.simulation.runFor(Duration.ofMillis(200));

        workspace.putText("page", "second");
        assertThat(api.getNowMillis() - startMillis).isLessThan(1500);
        api.client.waitForReply(stalled).requireProblem(504, "outcome_unknown");
        api.client.waitForReply(idempotent).requireSuccess();
        assertThat(api.getNowMillis() - startMillis).isLessThan(2500);
    }

    @Test
    void writeWithoutLogIsRefusedAndNeverApplied() {
        workspace.putText("page", "first");
        api.cluster.listNodes("log").forEach(api.cluster::killNode);
        api.simulation.runFor(Duration.ofSeconds(1));
        // A machine without power refuses no connection, so the first write cannot know that it was not received.
        assertThat(workspace.putDocument("other", "{'text': 'a'}").status()).isIn(503, 504);
        workspace.putDocument("page", "{'text': 'second'}").requireProblem(503, "unavailable");
        api.cluster.listNodes("log").forEach(api.cluster::startNode);
        api.cluster.getOperator().waitUntilHealthy();

        assertThat(workspace.getDocument("page").requireSuccess().path("text").asText())
                .isEqualTo("first");
        workspace.putText("page", "third");
    }

    @Test
    void sendsEachWriteOfALoneClientAtOnce() {
        workspace.putText("page", "first");
        for (int index = 0; index < 10; index++) {
            double batchCount = api.readCounter("write.batches");
            CompletableFuture<Reply> put = startPut("page", "{'text': 'a'}");
            waitForBatchCount(batchCount + 1);
            api.client.waitForReply(put).requireSuccess();
        }
    }

    @Test
    void writeBehindAnUnansweredOneWaitsForTheShortestRound() {
        workspace.putText("page", "first");
        for (int index = 0; index < 10; index++) {
            // Without a pause, every response takes a round, and their median lengthens the rounds.
            api.simulation.runFor(Duration.ofMillis(100 + index));
            double batchCount = api.readCounter("write.batches");
            CompletableFuture<Reply> first = startPut("page", "{'text': 'a'}");
            waitForBatchCount(batchCount + 1);
            CompletableFuture<Reply> second = startPut("other", "{'text': 'a'}");
            api.simulation.runFor(Duration.ofMillis(7));

            assertThat(api.readCounter("write.batches")).isEqualTo(batchCount + 2);
            api.client.waitForReply(first).requireSuccess();
            api.client.waitForReply(second).requireSuccess();
        }
    }

    @Test
    void overloadRefusesPutsBeforeWritingAndAdmitsDeletesAndPatches() {
        // The put finds the leader. The delete is unanswered when the burst starts, so the burst waits for a round.
        workspace.putText("page", "first");
        double initialBatchCount = api.readCounter("write.batches");
        api.client.startRequest("DELETE", workspace.getDocumentPath("absent"), "");
        waitForBatchCount(initialBatchCount + 1);
        double batchCountBefore = api.readCounter("write.batches");
        List<CompletableFuture<Reply>> puts = IntStream.range(0, 60)
                .mapToObj(index -> startPut("d" + index, "{'text': 'a'}"))
                .toList();
        CompletableFuture<Reply> patch =
                api.client.startRequest("PATCH", workspace.getDocumentPath("page"), "{'title': 't'}");
        CompletableFuture<Reply> delete = api.client.startRequest("DELETE", workspace.getDocumentPath("absent"), "");

        api.client.createWorkspace().putText("page", "One workspace gets three quarters of the pool.");
        api.client.waitForReply(patch).requireSuccess();
        api.client.waitForReply(delete).requireSuccess();
        List<Reply> replies = puts.stream().map(api.client::waitForReply).toList();
        assertThat(replies)
                .filteredOn(reply -> reply.status() != 200)
                .hasSize(45)
                .allSatisfy(reply -> reply.requireProblem(429, "overloaded"));
        assertThat(workspace
                        .getWorkspace()
                        .requireSuccess()
                        .path("document_count")
                        .asInt())
                .isEqualTo(16);
        assertThat(api.readCounter("write.batches") - batchCountBefore).isLessThanOrEqualTo(2);
    }

    @Test
    void restartedGatewayServesFromItsSavedDirectoryWithoutTheController() {
        String key = api.client
                .sendRequest("POST", "/v1/admin/keys", "{'scopes': ['read', 'write']}")
                .requireStatus(201)
                .path("key")
                .asText();
        api.dropMessages(message -> message.method().id() / 100 == ControlMethods.HEARTBEAT.id() / 100
                && message.sender().startsWith("gateway"));
        api.cluster.killNode(SimulatedApi.GATEWAY);
        api.cluster.startNode(SimulatedApi.GATEWAY);
        api.simulation.runUntil("the gateway is ready", Duration.ofSeconds(5), api.getGateway()::isReady);

        TestWorkspace withKey = new TestWorkspace(api.client.withAuthorization("Bearer " + key), workspace.id());
        withKey.putText("page", "apple");
        assertThat(withKey.searchAllChunks().listHitValues("text")).containsExactly("apple");
        api.client.sendRequest("GET", "/v1/admin/cluster").requireProblem(503, "unavailable");
    }

    @Test
    void gatewayWithAnOldDiskRefusesARevokedKeyWithoutTheController() {
        JsonNode key = api.client
                .sendRequest("POST", "/v1/admin/keys", "{'scopes': ['read']}")
                .requireStatus(201);
        workspace.putText("page", "apple");
        api.cluster.saveDisk(SimulatedApi.GATEWAY);
        api.client
                .sendRequest("DELETE", "/v1/admin/keys/" + key.path("key_id").asText())
                .requireSuccess();
        api.dropMessages(message -> message.method().id() / 100 == ControlMethods.HEARTBEAT.id() / 100);
        api.cluster.killNode("gateway-2");
        api.cluster.killNode(SimulatedApi.GATEWAY);
        api.cluster.restoreDisk(SimulatedApi.GATEWAY);
        for (String role : List.of("log", "text", "metadata", "vector")) {
            api.cluster.listNodes(role).forEach(node -> api.cluster.blockLink(SimulatedApi.GATEWAY, node));
        }
        api.cluster.startNode(SimulatedApi.GATEWAY);
        TestWorkspace withKey = new TestWorkspace(
                api.client.withAuthorization("Bearer " + key.path("key").asText()), workspace.id());
        api.simulation.runFor(Duration.ofSeconds(5));
        api.cluster.healPartitions();

        assertThat(withKey.getDocument("page").status()).isIn(401, 503);
        api.simulation.runUntil("the gateway is ready", Duration.ofSeconds(10), api.getGateway()::isReady);
        withKey.getDocument("page").requireProblem(401, "unauthorized");
    }

    @Test
    void gracefulStopFinishesAcceptedWritesAndRefusesNewOnes() {
        workspace.putText("page", "first");
        CompletableFuture<Reply> accepted = startPut("page", "{'text': 'second'}");
        api.simulation.runFor(Duration.ofNanos(600_000));
        CompletableFuture<Void> stopped = api.getGateway().stopGracefully();
        assertThat(stopped).isNotDone();

        workspace.putDocument("page", "{'text': 'third'}").requireProblem(503, "unavailable", "stopping");
        api.client.waitForReply(accepted).requireSuccess();
        assertThat(stopped).isDone();
    }

    /** Fails if the requests wait for the linger. */
    private void waitForBatchCount(double expectedCount) {
        api.simulation.runUntil(
                "the write requests are sent",
                Duration.ofMillis(2),
                () -> api.readCounter("write.batches") == expectedCount);
    }

    private CompletableFuture<Reply> startPut(String documentId, String body) {
        return api.client.startRequest("PUT", workspace.getDocumentPath(documentId), body);
    }

    /** Deletes and reopens the workspace, and returns the version of the deletion. */
    private long reopenWorkspace() {
        String path = "/v1/workspaces/" + workspace.id();
        long deletedVersion = api.client.sendRequest("DELETE", path).getVersion();
        api.client
                .sendRequest("PUT", path, "", "If-Match", "\"" + deletedVersion + "\"")
                .requireSuccess();
        return deletedVersion;
    }

    /** Restores a restricted record with source version 11, and returns its version. */
    private long overwritePage() {
        workspace.writeOperations(
                1,
                _ -> workspace.createOperation(
                        "restore",
                        "page",
                        "text",
                        "first",
                        "readers",
                        List.of("board"),
                        "source_version",
                        11,
                        "overwrite",
                        true));
        return workspace.getDocument("page").getVersion();
    }

    private void restartGateway() {
        api.cluster.killNode(SimulatedApi.GATEWAY);
        api.cluster.startNode(SimulatedApi.GATEWAY);
        api.simulation.runUntil("the gateway is ready", Duration.ofSeconds(5), api.getGateway()::isReady);
    }

    private void loseFirstWriteResponse() {
        acceptedRequestCount = 0;
        AtomicBoolean lost = new AtomicBoolean();
        api.dropMessages(message -> {
            if (message.payload() instanceof WriteResponse) {
                acceptedRequestCount++;
            }
            return message.payload() instanceof WriteResponse && !lost.getAndSet(true);
        });
    }
}
