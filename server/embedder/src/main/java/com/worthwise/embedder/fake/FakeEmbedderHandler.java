package com.worthwise.embedder.fake;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.worthwise.embedder.OpenAiEmbedder;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.http.HttpHandler;
import com.worthwise.runtime.http.HttpRequest;
import com.worthwise.runtime.http.HttpResponse;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * The fake embedder's HTTP API: {@code POST /documents/v1/embeddings}, {@code POST /queries/v1/embeddings}, {@code GET
 * /stats}, {@code GET} and {@code PUT /config}, and {@code GET /healthz}. Thread-safe, and deterministic in the
 * simulator.
 */
public final class FakeEmbedderHandler implements HttpHandler {
    public static final String DOCUMENT_PATH = "/documents/v1/embeddings";
    public static final String QUERY_PATH = "/queries/v1/embeddings";

    private static final ObjectMapper JSON =
            new ObjectMapper().enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES);

    private final int dimensions;
    private final EmbedderPool documents;
    private final EmbedderPool queries;
    private final Map<String, EmbedderPool> poolsByName = new LinkedHashMap<>();

    public FakeEmbedderHandler(EventLoop loop, Clock clock, RandomGenerator random, int dimensions) {
        this.dimensions = dimensions;
        this.documents = new EmbedderPool(loop, clock, random.nextLong(), PoolConfig.withLatency(50));
        this.queries = new EmbedderPool(loop, clock, random.nextLong(), PoolConfig.withLatency(10));
        poolsByName.put("documents", documents);
        poolsByName.put("queries", queries);
    }

    @Override
    public CompletableFuture<HttpResponse> handleRequest(HttpRequest request) {
        String route = request.method() + " " + request.uri().split("\\?", 2)[0];
        try {
            return switch (route) {
                case "POST " + DOCUMENT_PATH -> documents.submitRequest(parseRequest(request));
                case "POST " + QUERY_PATH -> queries.submitRequest(parseRequest(request));
                case "GET /stats" -> respondWithJson(getStats());
                case "GET /config", "GET /healthz" -> respondWithJson(getConfig());
                case "PUT /config" -> {
                    updateConfig(new String(request.body(), StandardCharsets.UTF_8));
                    yield respondWithJson(getConfig());
                }
                default -> respondWithError(404, "no route for " + route);
            };
        } catch (IOException | IllegalArgumentException e) {
            return respondWithError(400, String.valueOf(e.getMessage()));
        }
    }

    /**
     * Applies the body of a {@code PUT /config}. Fields that it omits keep their values. If it is invalid, nothing
     * changes and the method throws {@link IllegalArgumentException}.
     */
    public synchronized void updateConfig(String json) {
        Map<EmbedderPool, PoolConfig> configs = new LinkedHashMap<>();
        try {
            if (!(JSON.readTree(json) instanceof ObjectNode update)) {
                throw new IllegalArgumentException("the configuration must be a JSON object");
            }
            for (Map.Entry<String, JsonNode> entry : update.properties()) {
                EmbedderPool pool = poolsByName.get(entry.getKey());
                if (pool == null || !(entry.getValue() instanceof ObjectNode fields)) {
                    throw new IllegalArgumentException(
                            "invalid field " + entry.getKey() + ": expected objects named documents or queries");
                }
                ObjectNode merged = JSON.valueToTree(pool.getConfig());
                configs.put(pool, JSON.treeToValue(merged.setAll(fields), PoolConfig.class));
            }
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException("invalid configuration: " + e.getMessage(), e);
        }
        configs.forEach(EmbedderPool::setConfig);
    }

    /** Returns the number of chunks embedded since the start. */
    public long getDocumentInputCount() {
        return documents.getInputCount();
    }

    private EmbeddingsRequest parseRequest(HttpRequest request) throws IOException {
        return EmbeddingsRequest.fromJson(
                JSON.readTree(request.body()),
                dimensions,
                request.headers().getInt(OpenAiEmbedder.CHECK_INPUTS_HEADER, 0));
    }

    private ObjectNode getStats() {
        ObjectNode stats = JSON.createObjectNode();
        poolsByName.forEach((name, pool) -> stats.putObject(name)
                .put("input_count", pool.getInputCount())
                .put("input_bytes", pool.getInputBytes()));
        return stats;
    }

    private ObjectNode getConfig() {
        ObjectNode config = JSON.createObjectNode();
        poolsByName.forEach((name, pool) -> config.set(name, JSON.valueToTree(pool.getConfig())));
        return config;
    }

    private static CompletableFuture<HttpResponse> respondWithJson(JsonNode body) {
        return CompletableFuture.completedFuture(
                HttpResponse.ofJson(200, body.toString().getBytes(StandardCharsets.UTF_8)));
    }

    private static CompletableFuture<HttpResponse> respondWithError(int status, String message) {
        return CompletableFuture.completedFuture(EmbedderPool.createError(status, message));
    }
}
