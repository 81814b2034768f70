package com.worthwise.gateway.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.embedder.EmbedderSettings;
import com.worthwise.embedder.OpenAiEmbedder;
import com.worthwise.runtime.http.HttpResponse;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.simulator.Simulation;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QueryEmbedderTest {
    @Test
    void forbiddenQueryFailsNoOtherQueryOfItsCall() {
        Simulation simulation = new Simulation(1);
        simulation
                .startNode("embedder:1", Settings.DEFAULTS)
                .setHttpHandler(request -> CompletableFuture.completedFuture(
                        new String(request.body(), StandardCharsets.UTF_8).contains("forbidden")
                                ? HttpResponse.ofJson(403, new byte[0])
                                : HttpResponse.ofJson(
                                        200, "{\"data\": [{\"embedding\": [1]}]}".getBytes(StandardCharsets.UTF_8))));
        SimulatedNode node = simulation.startNode(
                "gateway:1",
                Settings.DEFAULTS
                        .with(EmbedderSettings.DOCUMENT_URL, "http://embedder:1/v1/embeddings")
                        .with(EmbedderSettings.DIMENSIONS, "1"));
        QueryEmbedder embedder = new QueryEmbedder(
                node,
                OpenAiEmbedder.forQueries(node),
                Duration.ofMillis(5),
                new CheckTimer(node, Duration.ofMillis(100)));

        // The first query is sent at once, and the others share a call.
        List<CompletableFuture<float[]>> vectors = Stream.of("first", "forbidden", "allowed")
                .map(text -> embedder.embedQuery(ByteString.copyFromUtf8(text), node.getMonotonicMillis() + 2000))
                .toList();
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(vectors)
                .extracting(CompletableFuture::state)
                .containsExactly(Future.State.SUCCESS, Future.State.FAILED, Future.State.SUCCESS);
        assertThat(vectors.get(1).exceptionNow()).hasMessageContaining("refuses this query and accepts others");
    }
}
