package com.worthwise.embedder.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import com.worthwise.embedder.Embedder;
import com.worthwise.embedder.EmbedderSettings;
import com.worthwise.embedder.EmbeddingException;
import com.worthwise.embedder.fake.FakeEmbedding;
import com.worthwise.protocol.EmbedderNames;
import com.worthwise.protocol.message.ModelRecord;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.http.HttpResponse;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.simulator.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** An embedding server whose model, noise, truncation and refusals a test sets, and a node that calls it. */
final class TestServer {
    static final int DIMENSIONS = 256;

    final Simulation simulation = new Simulation(1);
    final List<List<String>> requests = new ArrayList<>();
    Settings settings = Settings.DEFAULTS
            .with(EmbedderSettings.DOCUMENT_URL, "http://embedder:1/v1/embeddings")
            .with(EmbedderSettings.DIMENSIONS, String.valueOf(DIMENSIONS));
    String modelName = "first";

    /** Selects the weights for each request, by the distance by which a vector's values are rotated. */
    IntSupplier rotation = () -> 0;

    /** The share of the requests that get status 429. */
    double throttledShare;

    /** The expected length of the random error of a unit vector. */
    double noiseNorm;

    UnaryOperator<String> truncation = UnaryOperator.identity();
    Predicate<String> refusal = _ -> false;
    int refusalStatus = 400;
    ModelRecord controllerRecord;
    boolean controllerDown;

    private final RandomGenerator random = new SplittableRandom(1);
    private SimulatedNode node;

    TestServer() {
        simulation
                .startNode("embedder:1", Settings.DEFAULTS)
                .setHttpHandler(request -> CompletableFuture.completedFuture(createResponse(request.body())));
    }

    /** Starts the calling node, or restarts it with its disk. */
    ModelCheckingEmbedder startNode(BiFunction<NodeEnvironment, ModelRegistry, ModelCheckingEmbedder> factory) {
        if (node != null) {
            simulation.runFor(Duration.ofSeconds(1));
            node.crash();
        }
        node = simulation.startNode("node:1", settings);
        ModelRegistry registry = new ModelRegistry(node, EmbedderNames.DEFAULT, this::resolveModel);
        ModelCheckingEmbedder embedder = factory.apply(node, registry);
        registry.start();
        embedder.start();
        return embedder;
    }

    float[] embedText(Embedder embedder, String text) {
        return simulation
                .waitForResult(embedder.embedTexts(List.of(ByteString.copyFromUtf8(text))))
                .getFirst();
    }

    /** Returns the kind of the failure of a call with {@code text}, or null if it succeeds. */
    EmbeddingException.Kind findFailureKind(Embedder embedder, String text) {
        return simulation.waitForResult(embedder.embedTexts(List.of(ByteString.copyFromUtf8(text)))
                .handle((_, failure) ->
                        failure == null ? null : ((EmbeddingException) Futures.unwrapFailure(failure)).getKind()));
    }

    private CompletableFuture<ModelRecord> resolveModel(ModelRecord request) {
        if (controllerDown) {
            return CompletableFuture.failedFuture(new IOException("no controller"));
        }
        if (controllerRecord == null && request.getReferenceVectorCount() > 0) {
            controllerRecord = request;
        }
        return CompletableFuture.completedFuture(Objects.requireNonNullElse(controllerRecord, request));
    }

    private HttpResponse createResponse(byte[] body) {
        ObjectMapper json = new ObjectMapper();
        try {
            List<String> inputs = json.readTree(body)
                    .get("input")
                    .valueStream()
                    .map(JsonNode::asText)
                    .toList();
            requests.add(inputs);
            if (inputs.stream().anyMatch(refusal)) {
                return HttpResponse.ofJson(refusalStatus, new byte[0]);
            }
            if (throttledShare > 0 && random.nextDouble() < throttledShare) {
                return HttpResponse.ofJson(429, new byte[0]);
            }
            int distance = rotation.getAsInt();
            List<?> items = inputs.stream()
                    .map(input -> Map.of("embedding", computeVector(input, distance)))
                    .toList();
            return HttpResponse.ofJson(200, json.writeValueAsBytes(Map.of("model", modelName, "data", items)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private double[] computeVector(String input, int distance) {
        float[] exact = FakeEmbedding.embedText(truncation.apply(input), DIMENSIONS);
        return IntStream.range(0, DIMENSIONS)
                .mapToDouble(index -> exact[(index + distance) % DIMENSIONS]
                        + random.nextGaussian() * noiseNorm / Math.sqrt(DIMENSIONS))
                .toArray();
    }
}
