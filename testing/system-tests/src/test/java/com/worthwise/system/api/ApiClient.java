package com.worthwise.system.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.worthwise.launcher.ClusterFile;
import com.worthwise.launcher.Polling;
import com.worthwise.runtime.http.HttpRequest;
import com.worthwise.runtime.http.HttpResponse;
import com.worthwise.system.ClusterExtension;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Sends requests exactly as a test writes them, without retries, to a real or simulated gateway, and holds every
 * exchange against the OpenAPI document that the gateway serves.
 *
 * <p>A body is a {@code byte[]}, a string of JSON with single quotes for double quotes, or an object to serialize.
 */
final class ApiClient {
    static final Duration TIMEOUT = Duration.ofSeconds(90);

    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final java.net.http.HttpClient HTTP_CLIENT = java.net.http.HttpClient.newBuilder()
            .version(java.net.http.HttpClient.Version.HTTP_1_1)
            .build();

    private final Function<HttpRequest, CompletableFuture<HttpResponse>> sender;
    private final Function<CompletableFuture<Reply>, Reply> waiter;
    private final OpenApiContract contract;
    private final String authorization;

    private ApiClient(
            Function<HttpRequest, CompletableFuture<HttpResponse>> sender,
            Function<CompletableFuture<Reply>, Reply> waiter,
            OpenApiContract contract,
            String authorization) {
        this.sender = sender;
        this.waiter = waiter;
        this.contract = contract;
        this.authorization = authorization;
    }

    static ApiClient connectToGateway(ClusterFile cluster, int gatewayIndex) {
        String url = cluster.gateways().get(gatewayIndex);
        return createClient(request -> sendOverNetwork(url, request), CompletableFuture::join, cluster.readApiKey());
    }

    static ApiClient createClient(
            Function<HttpRequest, CompletableFuture<HttpResponse>> sender,
            Function<CompletableFuture<Reply>, Reply> waiter,
            String apiKey) {
        HttpRequest request = new HttpRequest("GET", "/openapi.json", new DefaultHttpHeaders(), new byte[0]);
        JsonNode document = waiter.apply(sender.apply(request).thenApply(ApiClient::createReply))
                .requireSuccess();
        assertThat(document.path("openapi").asText()).startsWith("3.1.");
        return new ApiClient(sender, waiter, new OpenApiContract(document), "Bearer " + apiKey);
    }

    static CompletableFuture<HttpResponse> sendOverNetwork(String url, HttpRequest request) {
        var builder = java.net.http.HttpRequest.newBuilder(URI.create(url + request.uri()))
                .timeout(TIMEOUT)
                .method(request.method(), java.net.http.HttpRequest.BodyPublishers.ofByteArray(request.body()));
        request.headers().forEach(header -> builder.header(header.getKey(), header.getValue()));
        return HTTP_CLIENT
                .sendAsync(builder.build(), java.net.http.HttpResponse.BodyHandlers.ofByteArray())
                .thenApply(response -> {
                    Map<String, String> headers = new HashMap<>();
                    response.headers()
                            .map()
                            .forEach((name, values) -> headers.put(name.toLowerCase(Locale.ROOT), values.getFirst()));
                    return new HttpResponse(response.statusCode(), headers, response.body());
                });
    }

    static JsonNode parseJson(Object body) {
        try {
            return MAPPER.readTree(encodeBody(body));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static String encodeSegment(String id) {
        return URLEncoder.encode(id, UTF_8).replace("+", "%20").replace(".", "%2E");
    }

    /** Returns a client that sends {@code value} as its Authorization header, or none if it is empty. */
    ApiClient withAuthorization(String value) {
        return new ApiClient(sender, waiter, contract, value);
    }

    OpenApiContract getContract() {
        return contract;
    }

    TestWorkspace createWorkspace() {
        return new TestWorkspace(this, ClusterExtension.createWorkspaceId());
    }

    Reply sendRequest(String method, String uri) {
        return sendRequest(method, uri, new byte[0]);
    }

    /** {@code headers} alternates names and values. */
    Reply sendRequest(String method, String uri, Object body, String... headers) {
        return waitForReply(startRequest(method, uri, body, headers));
    }

    Reply waitForReply(CompletableFuture<Reply> reply) {
        return waiter.apply(reply);
    }

    CompletableFuture<Reply> startRequest(String method, String uri, Object body, String... headers) {
        HttpRequest request = new HttpRequest(method, uri, new DefaultHttpHeaders(), encodeBody(body));
        if (!authorization.isEmpty()) {
            request.headers().add("authorization", authorization);
        }
        for (int index = 0; index < headers.length; index += 2) {
            request.headers().add(headers[index], headers[index + 1]);
        }
        return sender.apply(request).thenApply(response -> {
            Reply reply = createReply(response);
            contract.checkExchange(method, uri, request.body(), reply);
            return reply;
        });
    }

    /** Returns the results of a batch. */
    List<JsonNode> writeBatch(List<?> operations) {
        return sendRequest("POST", "/v1/batch", Map.of("operations", operations))
                .requireSuccess()
                .required("results")
                .valueStream()
                .toList();
    }

    /** Polls an operation of a real cluster until it has succeeded, and returns it. */
    JsonNode waitForOperation(Reply started) {
        String uri = "/v1/admin/operations/"
                + started.requireStatus(202).required("operation_id").asText();
        Polling.waitUntil(
                TIMEOUT,
                () -> !sendRequest("GET", uri)
                        .requireSuccess()
                        .path("state")
                        .asText()
                        .equals("running"));
        JsonNode operation = sendRequest("GET", uri).requireSuccess();
        assertThat(operation.path("state").asText()).as(operation::toString).isEqualTo("succeeded");
        return operation;
    }

    private static Reply createReply(HttpResponse response) {
        return new Reply(response.status(), response.headers(), parseJson(response.body()));
    }

    private static byte[] encodeBody(Object body) {
        try {
            return switch (body) {
                case byte[] bytes -> bytes;
                case String json -> json.replace('\'', '"').getBytes(UTF_8);
                default -> MAPPER.writeValueAsBytes(body);
            };
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
