package com.worthwise.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.embedder.Embedder;
import com.worthwise.embedder.EmbedderSettings;
import com.worthwise.embedder.OpenAiEmbedder;
import com.worthwise.embedder.fake.FakeEmbedderHandler;
import com.worthwise.runtime.http.HttpHandler;
import com.worthwise.runtime.http.HttpResponse;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.simulator.Simulation;
import com.worthwise.vector.metrics.VectorMetrics;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EmbedderOutageDetectorTest {
    private final Simulation simulation = new Simulation(1);
    private final SimulatedNode server = simulation.startNode("embedder:1", Settings.DEFAULTS);
    private final SimulatedNode node = simulation.startNode(
            "vector:1",
            Settings.DEFAULTS.with(
                    EmbedderSettings.DOCUMENT_URL, "http://embedder:1" + FakeEmbedderHandler.DOCUMENT_PATH));
    private final HttpHandler healthyHandler =
            new FakeEmbedderHandler(server.getTimer(), server, server.createRandom(), 768);
    private final Embedder embedder = OpenAiEmbedder.forDocuments(node);
    private final VectorMetrics metrics = new VectorMetrics(node.getMeterRegistry());
    private final EmbedderOutageDetector detector =
            new EmbedderOutageDetector(node.getMeterRegistry(), Duration.ofSeconds(30));
    private long nowSeconds;

    @Test
    void reportsALongRetryAfterUntilACallSucceeds() {
        callEmbedder(healthyHandler);
        callEmbedder(createThrottlingHandler(120));
        assertThat(sampleOutage(10)).containsOnly(false);
        assertThat(sampleOutage(110)).containsOnly(true);
        callEmbedder(createThrottlingHandler(120));
        assertThat(sampleOutage(120)).containsOnly(true);
        callEmbedder(healthyHandler);
        assertThat(sampleOutage(200)).containsOnly(false);
    }

    @Test
    void reportsALongRetryAfterWithStatus500() {
        metrics.pendingChunks.set(1);
        callEmbedder(healthyHandler);
        assertThat(sampleOutage(200)).containsOnly(false);
        callEmbedder(_ ->
                CompletableFuture.completedFuture(new HttpResponse(500, Map.of("retry-after", "120"), new byte[0])));
        assertThat(sampleOutage(9)).containsOnly(false);
        assertThat(sampleOutage(111)).containsOnly(true);
        assertThat(sampleOutage(40)).endsWith(false);
    }

    @Test
    void ignoresTheRetryAfterOfARejectedChunk() {
        callEmbedder(healthyHandler);
        for (int retryIndex = 0; retryIndex < 5; retryIndex++) {
            metrics.pendingChunks.set(1);
            callEmbedder(_ ->
                    CompletableFuture.completedFuture(new HttpResponse(500, Map.of("retry-after", "30"), new byte[0])));
            assertThat(sampleOutage(1)).containsOnly(false);
            metrics.pendingChunks.set(0);
            assertThat(sampleOutage(19)).containsOnly(false);
        }
    }

    @Test
    void endsTheReportIfNoRetryFollows() {
        callEmbedder(createThrottlingHandler(120));
        assertThat(sampleOutage(160)).contains(true).endsWith(false);
    }

    @Test
    void ignoresOneShortRetryAfter() {
        callEmbedder(createThrottlingHandler(1));
        assertThat(sampleOutage(200)).containsOnly(false);
    }

    private static HttpHandler createThrottlingHandler(int retryAfterSeconds) {
        return _ -> CompletableFuture.completedFuture(
                new HttpResponse(429, Map.of("retry-after", String.valueOf(retryAfterSeconds)), new byte[0]));
    }

    private void callEmbedder(HttpHandler handler) {
        server.setHttpHandler(handler);
        simulation.waitForResult(
                embedder.embedTexts(List.of(ByteString.copyFromUtf8("text"))).handle((_, _) -> true));
    }

    /** Returns one result of the detector for each second. */
    private List<Boolean> sampleOutage(int durationSeconds) {
        return IntStream.range(0, durationSeconds)
                .mapToObj(_ -> detector.detectOutage(1000 * ++nowSeconds))
                .toList();
    }
}
