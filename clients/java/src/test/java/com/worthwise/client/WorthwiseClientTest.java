package com.worthwise.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.worthwise.client.model.BatchResult;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.client.model.Problem;
import com.worthwise.client.model.WriteOperation;
import com.worthwise.client.model.WriteResult;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The retry rules, against a scripted gateway. */
final class WorthwiseClientTest {
    private record Reply(int status, String contentType, String body, int retryAfterSeconds) {}

    private record Request(String target, String ifMatch, String body) {}

    private static final Reply DISCONNECT = new Reply(0, "", "", 0);
    private static final Reply STALL = new Reply(1, "", "", 0);
    private static final Reply ACK = createReply("{\"version\": 7, \"chunk_count\": 1, \"unknown\": true}");
    private static final WriteOperation PUT = createPut("d");
    /** The operation after this one starts a new request. */
    private static final WriteOperation FULL_REQUEST_PUT =
            WriteOperation.put("w", "d", DocumentWrite.ofText("x".repeat(4 << 20)));

    private static final String PROBLEM_TYPE = "application/problem+json";

    private final Queue<Reply> replies = new ConcurrentLinkedQueue<>();
    private final List<Request> requests = new CopyOnWriteArrayList<>();
    private final List<Duration> retryDelays = new CopyOnWriteArrayList<>();
    private HttpServer server;
    private WorthwiseClient client;

    @BeforeEach
    void startGateway() throws IOException {
        server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", this::handleRequest);
        server.start();
        client = createBuilder(server.getAddress().getPort())
                .setSleeper(retryDelays::add)
                .build();
    }

    @AfterEach
    void stopGateway() {
        client.close();
        server.stop(0);
    }

    @Test
    void encodesIdsAndConditions() {
        replies.addAll(List.of(ACK, ACK));
        client.writeDocument(createPut("a/b c+é?").withIfVersion(3));
        client.writeDocument(WriteOperation.delete("w", "d").withSourceVersion(0));
        assertThat(requests)
                .extracting(request -> request.target + " " + request.ifMatch + " " + request.body)
                .containsExactly(
                        "PUT /v1/workspaces/w/documents/a%2Fb%20c%2B%C3%A9%3F \"3\" {\"text\":\"x\"}",
                        "DELETE /v1/workspaces/w/documents/d?source_version=0&if_deleted_version=0 null ");
        assertThatThrownBy(() -> client.deleteDocument("w", "\uD800")).hasMessageContaining("well-formed Unicode");
    }

    @Test
    void retriesRefusalAfterRetryAfter() {
        replies.addAll(List.of(createProblem(429, 1), ACK));
        assertThat(client.writeDocument(PUT)).isEqualTo(new WriteResult(7, 1));
        assertThat(retryDelays).hasSize(1);
        assertThat(retryDelays.getFirst()).isBetween(Duration.ofMillis(1000), Duration.ofMillis(1050));
    }

    @Test
    void retriesRefusedOperationAfterTheRetryAfterOfItsBatch() {
        replies.add(new Reply(200, "application/json", "{\"results\": [" + formatProblem(429) + "]}", 1));
        replies.add(createBatchAck(1));
        assertThat(client.writeBatch(List.of(PUT))).allMatch(BatchResult::isAcknowledged);
        assertThat(retryDelays.getFirst()).isBetween(Duration.ofMillis(1000), Duration.ofMillis(1050));
    }

    @Test
    void waitsForASlowWriteWhoseResendWouldBeRefused() throws IOException {
        HttpServer slow = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", exchange -> {
            new CompletableFuture<Boolean>()
                    .completeOnTimeout(true, 1300, TimeUnit.MILLISECONDS)
                    .join();
            handleRequest(exchange);
        });
        slow.start();
        replies.addAll(List.of(ACK, createBatchAck(1), createBatchAck(2)));
        try (WorthwiseClient waiting = createBuilder(slow.getAddress().getPort())
                .setRetryTimeout(Duration.ofSeconds(2))
                .build()) {
            assertThat(waiting.writeDocument(PUT.withIfVersion(1)).version()).isEqualTo(7);
            assertThat(waiting.writeBatch(List.of(PUT.withIfVersion(1)))).allMatch(BatchResult::isAcknowledged);
            assertThat(waiting.writeBatch(List.of(PUT.withSourceVersion(1), PUT.withSourceVersion(2))))
                    .allMatch(BatchResult::isAcknowledged);
        } finally {
            slow.stop(0);
        }
    }

    @Test
    void doesNotResendUnconditionalWriteAfterUnknownOutcome() {
        for (Reply reply : List.of(DISCONNECT, createProblem(504, 0), new Reply(503, "text/html", "from a proxy", 0))) {
            requests.clear();
            replies.add(reply);
            assertThatThrownBy(() -> client.writeDocument(PUT)).hasMessageContaining("(504 ");
            assertThat(requests).hasSize(1);
        }
    }

    @Test
    void resendsWriteWithSourceVersion() {
        replies.addAll(List.of(DISCONNECT, createProblem(504, 0), ACK));
        assertThat(client.writeDocument(PUT.withSourceVersion(5)).version()).isEqualTo(7);
    }

    @Test
    void reportsUnknownOutcomeWhenResendFailsItsCondition() {
        replies.addAll(List.of(DISCONNECT, createProblem(412, 0)));
        assertThatThrownBy(() -> client.writeDocument(PUT.withIfVersion(5)))
                .hasMessageContainingAll("resend got 412", "504 outcome_unknown");
    }

    @Test
    void followsAReopeningOnlyBeforeAnUnknownOutcome() {
        replies.addAll(List.of(
                new Reply(412, "application/problem+json", formatReopening(4), 0),
                DISCONNECT,
                new Reply(412, "application/problem+json", formatReopening(9), 0)));
        assertThatThrownBy(() -> client.writeDocument(PUT.withSourceVersion(5)))
                .hasMessageContainingAll("workspace_reopened", "504 outcome_unknown");
        assertThat(requests)
                .extracting(request -> request.target.replaceAll(".*if_deleted_version=", ""))
                .containsExactly("0", "4", "4");
    }

    @Test
    void batchFollowsAReopeningOnlyBeforeAnUnknownOutcome() {
        replies.addAll(List.of(
                createReply("{\"results\": [" + formatReopening(4) + "]}"),
                DISCONNECT,
                createReply("{\"results\": [" + formatReopening(9) + "]}")));
        assertThat(client.writeBatch(List.of(PUT.withSourceVersion(5))))
                .extracting(BatchResult::status)
                .containsExactly(504);
        assertThat(requests)
                .extracting(request -> request.body.replaceAll(".*if_deleted_version\":(\\d+).*", "$1"))
                .containsExactly("0", "4", "4");
    }

    @Test
    void batchFollowsAReopeningWithEveryRefusedOperationOfItsWorkspace() {
        replies.add(createReply("{\"results\": ["
                + String.join(",", formatProblem(429), formatReopening(4), formatProblem(504), formatProblem(429))
                + "]}"));
        replies.add(createBatchAck(4));

        client.writeBatch(List.of(
                createPut("a"),
                WriteOperation.delete("w", "a"),
                createPut("b").withSourceVersion(1),
                WriteOperation.delete("other", "a").withSourceVersion(1)));

        assertThat(requests.get(1).body.replaceAll(".*?if_deleted_version\":(\\d+,)|.+", "$1"))
                .isEqualTo("4,4,0,0,");
    }

    @Test
    void skipsGatewayThatRefusesConnections() throws IOException {
        replies.add(ACK);
        // A bound socket that does not listen refuses connections.
        try (Socket stopped = new Socket()) {
            stopped.bind(new InetSocketAddress("127.0.0.1", 0));
            try (WorthwiseClient failingOver = createBuilder(
                            stopped.getLocalPort(), server.getAddress().getPort())
                    .setRetryTimeout(Duration.ZERO)
                    .build()) {
                assertThat(failingOver.writeDocument(PUT).version()).isEqualTo(7);
            }
        }
    }

    @Test
    void resendsRefusedOperationUnlessLaterOneOnItsDocumentFinished() {
        replies.add(createReply("{\"results\": [" + formatProblem(429) + "," + formatProblem(429)
                + ", {\"status\": 200, \"version\": 1}]}"));
        replies.add(createBatchAck(1));
        List<BatchResult> results =
                client.writeBatch(List.of(createPut("a"), createPut("b"), WriteOperation.delete("w", "a")));
        assertThat(results).extracting(BatchResult::status).containsExactly(429, 200, 200);
        assertThat(requests.get(1).body)
                .isEqualTo(
                        "{\"operations\":[{\"op\":\"put\",\"workspace_id\":\"w\",\"document_id\":\"b\",\"text\":\"x\"}]}");
    }

    @Test
    void resendsOnlyIdempotentOperationsOfLostBatch() {
        replies.addAll(List.of(DISCONNECT, createBatchAck(1)));
        assertThat(client.writeBatch(List.of(createPut("a"), createPut("b").withSourceVersion(1))))
                .extracting(BatchResult::status)
                .containsExactly(504, 200);
    }

    @Test
    void dividesBatchByCountAndSize() {
        replies.addAll(List.of(createBatchAck(1000), createBatchAck(2), createBatchAck(1)));
        List<WriteOperation> operations = new ArrayList<>(Collections.nCopies(1001, PUT));
        operations.addAll(Collections.nCopies(
                2, WriteOperation.put("w", "large", DocumentWrite.ofText("x".repeat(3 << 20)))));
        assertThat(client.writeBatch(operations)).hasSize(1003).allMatch(BatchResult::isAcknowledged);
        assertThat(requests).hasSize(3);
    }

    @Test
    void dividesBatchThatAProxyRefusesAndRemembersItsLimit() {
        Reply tooLarge = new Reply(413, "text/html", "from a proxy", 0);
        replies.addAll(List.of(
                tooLarge,
                createBatchAck(2),
                tooLarge,
                tooLarge,
                createBatchAck(1),
                createBatchAck(1),
                createBatchAck(1)));
        WriteOperation put = WriteOperation.put("w", "d", DocumentWrite.ofText("x".repeat(500_000)));

        assertThat(client.writeBatch(Collections.nCopies(4, put)))
                .extracting(BatchResult::status)
                .containsExactly(200, 200, 413, 200);
        assertThat(client.writeBatch(List.of(put, put))).allMatch(BatchResult::isAcknowledged);
    }

    @Test
    void refusesOperationThatAnAbandonedRequestCouldUndo() {
        for (WriteOperation later : List.of(WriteOperation.delete("w", "d"), PUT.withSourceVersion(2))) {
            replies.addAll(List.of(DISCONNECT, createBatchAck(1)));
            assertThat(client.writeBatch(List.of(FULL_REQUEST_PUT, later, createPut("other"))))
                    .extracting(BatchResult::status)
                    .containsExactly(504, 424, 200);
            assertThat(requests.getLast().body).doesNotContain("\"d\"");
        }
    }

    @Test
    void refusesOperationThatTheFirstHalfOfADividedRequestCouldUndo() {
        replies.addAll(List.of(new Reply(413, "text/html", "from a proxy", 0), DISCONNECT, createBatchAck(1)));
        assertThat(client.writeBatch(List.of(PUT, WriteOperation.delete("w", "d"))))
                .extracting(BatchResult::status)
                .containsExactly(504, 424);
    }

    @Test
    void doesNotResendOperationThatFollowsAnUnconditionalOneOfALostRequest() {
        replies.addAll(List.of(DISCONNECT, createBatchAck(1)));
        assertThat(client.writeBatch(
                        List.of(PUT, WriteOperation.delete("w", "d").withSourceVersion(2))))
                .extracting(BatchResult::status)
                .containsExactly(504, 504);
    }

    @Test
    void sendsOperationThatAnAbandonedRequestCannotUndo() {
        WriteOperation delete = WriteOperation.delete("w", "d");
        replies.addAll(List.of(DISCONNECT, createBatchAck(1), createBatchAck(1)));
        assertThat(client.writeBatch(List.of(FULL_REQUEST_PUT.withSourceVersion(1), delete)))
                .allMatch(BatchResult::isAcknowledged);

        String mismatch = formatProblem(412).replace("scripted", "version_mismatch");
        replies.addAll(List.of(DISCONNECT, createReply("{\"results\": [" + mismatch + "]}"), createBatchAck(1)));
        assertThat(client.writeBatch(List.of(FULL_REQUEST_PUT.withIfVersion(1), delete)))
                .extracting(BatchResult::status)
                .containsExactly(504, 200);

        replies.addAll(List.of(DISCONNECT, createProblem(401, 0), createBatchAck(1)));
        assertThat(client.writeBatch(
                        List.of(FULL_REQUEST_PUT.withSourceVersion(1), delete.withSourceVersion(2), delete)))
                .extracting(BatchResult::status)
                .containsExactly(504, 200, 424);
    }

    @Test
    void resendsRefusedPutWithThePatchThatMissedItsDocument() {
        replies.add(createReply("{\"results\": [" + formatProblem(429) + "," + formatProblem(404) + "]}"));
        replies.add(createBatchAck(2));
        assertThat(client.writeBatch(List.of(PUT, WriteOperation.patch("w", "d", DocumentWrite.EMPTY.withTitle("t")))))
                .allMatch(BatchResult::isAcknowledged);
        assertThat(requests.get(1).body).isEqualTo(requests.getFirst().body);
    }

    @Test
    void operationWithoutJsonFormFailsAlone() {
        for (Object value : List.of(Double.NaN, Float.POSITIVE_INFINITY, LocalDate.EPOCH)) {
            replies.add(createBatchAck(2));
            WriteOperation invalid =
                    WriteOperation.patch("w", "d", DocumentWrite.EMPTY.withAttributes(Map.of("a", value)));
            assertThat(client.writeBatch(List.of(PUT, invalid, PUT)))
                    .extracting(BatchResult::status)
                    .containsExactly(200, 400, 200);
            assertThatThrownBy(() -> client.writeDocument(invalid)).hasMessageContaining("cannot encode");
        }
    }

    @Test
    void dividesRequestThatOneOperationInvalidates() {
        Reply invalid = new Reply(400, PROBLEM_TYPE, formatProblem(400).replace("scripted", "invalid_request"), 0);
        replies.addAll(List.of(invalid, invalid, createBatchAck(1)));
        assertThat(client.writeBatch(List.of(createPut("a"), createPut("b"))))
                .extracting(BatchResult::status)
                .containsExactly(400, 200);
    }

    @Test
    void problemDocumentOfAProxyIsNoRefusal() {
        for (String body :
                List.of("{\"title\": \"Service Unavailable\", \"status\": 503}", formatProblem(503), "null", "")) {
            replies.clear();
            replies.addAll(List.of(new Reply(503, PROBLEM_TYPE, body, 0), ACK));
            assertThatThrownBy(() -> client.writeDocument(PUT)).hasMessageContaining("504 outcome_unknown");
        }
        replies.clear();
        String refusal = new String(Json.encodeValue(Problem.ofUnavailable("no leader")), StandardCharsets.UTF_8);
        replies.addAll(List.of(new Reply(503, PROBLEM_TYPE, refusal, 0), ACK));
        assertThat(client.writeDocument(PUT).version()).isEqualTo(7);
    }

    @Test
    void onlyTheGatewaysAnswerForADocumentMeansThatItIsAbsent() {
        String fields = "{\"status\": 404, \"code\": \"not_found\", \"detail\": \"\"";
        for (String rest :
                List.of("}", ", \"retryable\": false, \"unknown_endpoint\": true}", ", \"retryable\": false}")) {
            replies.add(new Reply(404, PROBLEM_TYPE, fields + rest, 0));
        }
        assertThatThrownBy(() -> client.getDocument("w", "d")).hasMessageContaining("404 unexpected_response");
        assertThatThrownBy(() -> client.getDocument("w", "d")).hasMessageContaining("404 unknown_endpoint");
        assertThat(client.getDocument("w", "d")).isEmpty();
    }

    /** As with the defaults, the request timeout would take the whole retry timeout. */
    @ParameterizedTest
    @ValueSource(strings = {"headers", "body", "503"})
    @Timeout(60)
    void failsOverWhenAResponseStalls(String stalledPart) throws IOException {
        HttpServer stalled = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", exchange -> {
            if (stalledPart.equals("body")) {
                exchange.sendResponseHeaders(200, 100);
                exchange.getResponseBody().write('{');
                exchange.getResponseBody().flush();
            } else if (stalledPart.equals("503")) {
                exchange.sendResponseHeaders(
                        new CompletableFuture<Integer>()
                                .completeOnTimeout(503, 3, TimeUnit.SECONDS)
                                .join(),
                        -1);
            }
        });
        stalled.start();
        replies.addAll(List.of(ACK, ACK));
        // Loads the classes of the HTTP client outside the retry timeout.
        client.writeDocument(PUT);
        try (WorthwiseClient failingOver = createBuilder(
                        stalled.getAddress().getPort(), server.getAddress().getPort())
                .setRequestTimeout(Duration.ofSeconds(5))
                .setRetryTimeout(Duration.ofSeconds(3))
                .build()) {
            assertThat(failingOver.writeDocument(PUT.withSourceVersion(1)).version())
                    .isEqualTo(7);
        } finally {
            stalled.stop(0);
        }
    }

    @Test
    void beginsNoRetryAfterTheRetryTimeout() {
        replies.addAll(List.of(STALL, ACK));
        int port = server.getAddress().getPort();
        try (WorthwiseClient expiring = createBuilder(port, port)
                .setRequestTimeout(Duration.ofSeconds(2))
                .setRetryTimeout(Duration.ofSeconds(1))
                .build()) {
            assertThatThrownBy(() -> expiring.writeDocument(PUT.withSourceVersion(1)))
                    .isInstanceOf(WorthwiseException.class);
        }
        assertThat(requests).isEmpty();
    }

    @Test
    void batchWithSourceVersionsIsResentAfterATimeout() {
        replies.addAll(List.of(STALL, createBatchAck(1)));
        try (WorthwiseClient resending = createBuilder(server.getAddress().getPort())
                .setRequestTimeout(Duration.ofSeconds(10))
                .setRetryTimeout(Duration.ofSeconds(10))
                .build()) {
            assertThat(resending.writeBatch(List.of(PUT.withSourceVersion(1)))).allMatch(BatchResult::isAcknowledged);
        }
    }

    @Test
    void receivesAResponseWhileTheCommonPoolIsBusy() {
        int taskCount = ForkJoinPool.getCommonPoolParallelism();
        Semaphore started = new Semaphore(0);
        Semaphore finished = new Semaphore(0);
        for (int index = 0; index < taskCount; index++) {
            ForkJoinPool.commonPool().execute(() -> {
                started.release();
                finished.acquireUninterruptibly();
            });
        }
        try {
            started.acquireUninterruptibly(taskCount);
            replies.add(ACK);
            assertThat(client.writeDocument(PUT).version()).isEqualTo(7);
        } finally {
            finished.release(taskCount);
        }
    }

    @Test
    void sendsSmallerRequestsAfterATimeout() {
        replies.addAll(List.of(STALL, createBatchAck(1), createBatchAck(1)));
        List<WriteOperation> puts =
                Collections.nCopies(2, WriteOperation.put("w", "d", DocumentWrite.ofText("x".repeat(300_000))));
        try (WorthwiseClient slowClient = createBuilder(server.getAddress().getPort())
                .setRequestTimeout(Duration.ofSeconds(8))
                .build()) {
            assertThat(slowClient.writeBatch(puts)).noneMatch(BatchResult::isAcknowledged);
            assertThat(slowClient.writeBatch(puts)).allMatch(BatchResult::isAcknowledged);
        }
    }

    @Test
    void resendsRefusedPutAfterALaterPatchIfBothHaveASourceVersion() {
        replies.add(createReply("{\"results\": [" + formatProblem(429) + ", {\"status\": 200, \"version\": 1}]}"));
        replies.add(createBatchAck(1));
        assertThat(client.writeBatch(List.of(
                        PUT.withSourceVersion(1),
                        WriteOperation.patch("w", "d", DocumentWrite.EMPTY.withSourceVersion(2)))))
                .allMatch(BatchResult::isAcknowledged);
    }

    @Test
    void keyForAllWorkspacesHasAnEmptyList() {
        replies.add(createReply("{\"keys\": [{\"key_id\": \"k\", \"workspace_ids\": null}]}"));
        assertThat(client.getAdmin().listKeys().getFirst().workspaceIds()).isEmpty();
    }

    @Test
    void refusesHostThatTheJdkCannotAddress() {
        assertThatThrownBy(() -> WorthwiseClient.builder().setGateways(List.of("http://gateway_1:7400")))
                .hasMessageContaining("invalid gateway URL");
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        if (replies.remove(STALL)) {
            return;
        }
        try (exchange) {
            requests.add(new Request(
                    exchange.getRequestMethod() + " " + exchange.getRequestURI(),
                    exchange.getRequestHeaders().getFirst("If-Match"),
                    new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8)));
            Reply reply = Objects.requireNonNullElse(replies.poll(), DISCONNECT);
            if (!reply.equals(DISCONNECT)) {
                exchange.getResponseHeaders().add("Content-Type", reply.contentType);
                exchange.getResponseHeaders().add("Retry-After", Integer.toString(reply.retryAfterSeconds));
                exchange.sendResponseHeaders(reply.status, 0);
                exchange.getResponseBody().write(reply.body.getBytes(StandardCharsets.UTF_8));
            }
        }
    }

    private static WorthwiseClient.Builder createBuilder(int... ports) {
        return WorthwiseClient.builder()
                .setApiKey("key")
                .setGateways(IntStream.of(ports)
                        .mapToObj(port -> "http://127.0.0.1:" + port)
                        .toList());
    }

    private static WriteOperation createPut(String documentId) {
        return WriteOperation.put("w", documentId, DocumentWrite.ofText("x"));
    }

    private static Reply createReply(String body) {
        return new Reply(200, "application/json", body, 0);
    }

    private static Reply createBatchAck(int count) {
        return createReply("{\"results\": ["
                + String.join(",", Collections.nCopies(count, "{\"status\": 200, \"version\": 2}")) + "]}");
    }

    private static Reply createProblem(int status, int retryAfterSeconds) {
        return new Reply(status, "application/problem+json", formatProblem(status), retryAfterSeconds);
    }

    private static String formatProblem(int status) {
        return "{\"status\": " + status + ", \"code\": \"scripted\", \"detail\": \"\", \"retryable\": false}";
    }

    private static String formatReopening(long deletedVersion) {
        return "{\"status\": 412, \"code\": \"workspace_reopened\", \"detail\": \"\", \"deleted_version\": "
                + deletedVersion + "}";
    }
}
