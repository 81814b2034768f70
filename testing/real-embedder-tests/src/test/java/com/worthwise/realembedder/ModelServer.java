package com.worthwise.realembedder;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.worthwise.client.Json;
import com.worthwise.embedder.ChunkDivision;
import com.worthwise.protocol.text.EncodedData;
import com.worthwise.testkit.check.Vectors;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Serves a model on loopback with the OpenAI embeddings protocol, to callers that have the key. */
final class ModelServer implements AutoCloseable {
    static final int MAX_BATCH_INPUTS = 16;

    private final MiniLmModel model;
    private final String apiKey;
    private final HttpServer server;
    private final ExecutorService executor =
            Executors.newFixedThreadPool(Math.min(5, Runtime.getRuntime().availableProcessors()));
    private final Map<String, float[]> vectorsByText = new ConcurrentHashMap<>();
    private final Set<String> receivedTexts = ConcurrentHashMap.newKeySet();

    ModelServer(MiniLmModel model, String apiKey, int port) throws IOException {
        this.model = model;
        this.apiKey = apiKey;
        server = HttpServer.create(new InetSocketAddress("127.0.0.1", port), 0);
        server.createContext("/v1/embeddings", this::handleRequest);
        server.setExecutor(executor);
        server.start();
    }

    String getUrl() {
        return "http://127.0.0.1:" + server.getAddress().getPort() + "/v1/embeddings";
    }

    /** Returns the float32 unit vector of {@code text}, which is computed once. */
    float[] embedText(String text) {
        float[] vector = vectorsByText.get(text);
        if (vector == null) {
            vector = model.embed(text).content().vector();
            vectorsByText.put(text, vector);
        }
        return vector;
    }

    /** Returns the normalized sum of the parts in which the cluster has sent {@code chunk}, weighted by their lengths. */
    float[] embedChunk(String chunk) {
        List<ByteString> parts = listReceivedParts(ByteString.copyFromUtf8(chunk));
        float[] vector = new float[MiniLmModel.DIMENSIONS];
        for (ByteString part : parts) {
            float[] partVector = embedText(toInput(part));
            for (int index = 0; index < vector.length; index++) {
                vector[index] += part.size() * partVector[index];
            }
        }
        float length = (float) Math.sqrt(Vectors.computeDotProduct(vector, vector));
        for (int index = 0; index < vector.length; index++) {
            vector[index] /= length;
        }
        return vector;
    }

    /** A node can send a text whole before it has measured the input limit, so the finest complete division counts. */
    private List<ByteString> listReceivedParts(ByteString text) {
        List<List<ByteString>> partsByHalf = ChunkDivision.dividePart(text).stream()
                .map(this::listReceivedParts)
                .toList();
        if (!partsByHalf.isEmpty() && partsByHalf.stream().noneMatch(List::isEmpty)) {
            return partsByHalf.stream().flatMap(List::stream).toList();
        }
        return receivedTexts.contains(toInput(text)) ? List.of(text) : List.of();
    }

    private static String toInput(ByteString part) {
        return EncodedData.removeData(part).toStringUtf8();
    }

    @Override
    public void close() {
        server.stop(0);
        executor.shutdownNow();
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        JsonNode request = Json.MAPPER.readTree(exchange.getRequestBody());
        if (!("Bearer " + apiKey).equals(exchange.getRequestHeaders().getFirst("authorization"))) {
            sendError(exchange, 401, "invalid API key");
        } else if (!request.path("model").asText().equals(MiniLmModel.NAME)) {
            sendError(exchange, 404, "unknown model");
        } else if (request.path("input").size() > MAX_BATCH_INPUTS) {
            sendError(exchange, 422, "input has more than " + MAX_BATCH_INPUTS + " texts");
        } else {
            List<Object> items = new ArrayList<>();
            for (JsonNode input : request.path("input")) {
                receivedTexts.add(input.asText());
                items.add(Map.of("object", "embedding", "index", items.size(), "embedding", embedText(input.asText())));
            }
            sendJson(exchange, 200, Map.of("object", "list", "model", MiniLmModel.NAME, "data", items));
        }
    }

    private static void sendError(HttpExchange exchange, int status, String message) throws IOException {
        sendJson(exchange, status, Map.of("error", Map.of("message", message)));
    }

    private static void sendJson(HttpExchange exchange, int status, Object body) throws IOException {
        byte[] bytes = Json.MAPPER.writeValueAsBytes(body);
        try (exchange) {
            exchange.getResponseHeaders().set("content-type", "application/json");
            exchange.sendResponseHeaders(status, bytes.length);
            exchange.getResponseBody().write(bytes);
        }
    }
}
