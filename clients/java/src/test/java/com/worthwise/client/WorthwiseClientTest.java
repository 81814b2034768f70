package com.worthwise.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.worthwise.client.model.BatchResult;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.client.model.WorkspaceLimits;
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
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The retry rules, against a scripted gateway. */
final class WorthwiseClientTest {
    private record Reply(int status, String contentType, String body, int retryAfterSeconds) {}

    private record Request(String target, String ifMatch, String bound, String body) {}

    private static final Reply DISCONNECT = new Reply(0, "", "", 0);
    private static final Reply STALL = new Reply(1, "", "", 0);
    private static final Reply ACK = createReply("{\"version\": 7, \"chunk_count\": 1, \"unknown\": true}");
    private static final WriteOperation PUT = createPut("d");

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
    void namesAPathThatAProxyCouldResolve() {
        List<String> sentPaths = new CopyOnWriteArrayList<>();
        server.createContext("/v1/workspaces/w", exchange -> {
            sentPaths.add(exchange.getRequestHeaders().getFirst("Worthwise-Path"));
            handleRequest(exchange);
        });
        replies.add(ACK);

        client.writeDocument(WriteOperation.delete("w", "x/../keep").withSourceVersion(1));

        assertThat(sentPaths).containsExactly("/v1/workspaces/w/documents/x%2F..%2Fkeep");
    }

    @ParameterizedTest
    @MethodSource("listRetryCases")
    void passesRetryCase(JsonNode retryCase) {
        retryCase.get("replies").forEach(reply -> replies.add(expandReply(reply)));

        assertThat(retryCase.get("calls").valueStream().flatMap(call -> RetryCases.runCall(client, call)))
                .containsExactlyElementsOf(RetryCases.listTexts(retryCase.get("expected_results")));
        assertThat(requests)
                .map(request -> RetryCases.formatRequest(request.target, request.ifMatch, request.bound, request.body))
                .containsExactlyElementsOf(RetryCases.listTexts(retryCase.get("expected_requests")));
    }

    static Stream<Named<JsonNode>> listRetryCases() {
        return RetryCases.SUITE
                .get("cases")
                .valueStream()
                .map(node -> Named.of(node.get("name").asText(), node));
    }

    private static Reply expandReply(JsonNode reference) {
        JsonNode table = RetryCases.SUITE.get("replies");
        if (reference.isArray()) {
            return createReply(reference
                    .valueStream()
                    .map(name -> table.get(name.asText()).get("body").toString())
                    .collect(Collectors.joining(",", "{\"results\": [", "]}")));
        }
        if (reference.asText().equals("disconnect")) {
            return DISCONNECT;
        }
        JsonNode reply = table.get(reference.asText());
        int status = reply.get("status").asInt();
        String contentType = reply.path("content_type").asText(status == 200 ? "application/json" : PROBLEM_TYPE);
        return new Reply(status, contentType, reply.get("body").toString(), 0);
    }

    @Test
    void sendsOnlyTheFieldsOfAWriteAndRefusesAMalformedId() {
        replies.addAll(List.of(ACK, createBatchAck(1)));
        client.writeDocument(PUT.withIfVersion(3));
        client.writeBatch(List.of(PUT));
        assertThat(requests)
                .extracting(Request::body)
                .containsExactly(
                        "{\"text\":\"x\"}",
                        "{\"operations\":[{\"op\":\"put\",\"workspace_id\":\"w\",\"document_id\":\"d\",\"text\":\"x\"}]}");
        assertThatThrownBy(() -> client.deleteDocument("w", "\uD800")).hasMessageContaining("well-formed Unicode");
    }

    @Test
    void emptyProblemDocumentIsNoRefusal() {
        replies.addAll(List.of(new Reply(503, PROBLEM_TYPE, "", 0), ACK));
        assertThatThrownBy(() -> client.writeDocument(PUT)).hasMessageContaining("504 outcome_unknown");
    }

    @Test
    void doesNotResendAnAdministrationRequestThatCouldUndoALaterOne() {
        replies.addAll(List.of(DISCONNECT, DISCONNECT));
        assertThatThrownBy(() -> client.getAdmin().startReembedding("next", null))
                .hasMessageContaining("outcome_unknown");
        assertThatThrownBy(() -> client.getAdmin().putLimits("w", new WorkspaceLimits(null, null, null)))
                .hasMessageContaining("outcome_unknown");
        assertThat(requests).hasSize(2);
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
    void dividesBatchByCountAndSize() {
        replies.addAll(List.of(createBatchAck(1000), createBatchAck(2), createBatchAck(1)));
        List<WriteOperation> operations = new ArrayList<>(Collections.nCopies(1001, PUT));
        operations.addAll(Collections.nCopies(
                2, WriteOperation.put("w", "large", DocumentWrite.ofText("x".repeat(3 << 20)))));
        assertThat(client.writeBatch(operations)).hasSize(1003).allMatch(BatchResult::isAcknowledged);
        assertThat(requests).hasSize(3);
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
                    exchange.getRequestHeaders().getFirst("Worthwise-Max-Overwritten-Version"),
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
}
