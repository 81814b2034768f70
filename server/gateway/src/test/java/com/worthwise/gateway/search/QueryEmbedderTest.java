package com.worthwise.gateway.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.embedder.EmbedderSettings;
import com.worthwise.embedder.OpenAiEmbedder;
import com.worthwise.gateway.http.RequestTrace;
import com.worthwise.protocol.EmbedderNames;
import com.worthwise.protocol.Keys;
import com.worthwise.runtime.http.HttpResponse;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.simulator.Simulation;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueryEmbedderTest {
    private static final ByteString WORKSPACE_KEY = Keys.createWorkspaceKey("workspace");
    private static final HttpResponse VECTOR_RESPONSE =
            HttpResponse.ofJson(200, "{\"data\": [{\"embedding\": [1]}]}".getBytes(StandardCharsets.UTF_8));

    @Test
    void forbiddenQueryFailsNoOtherQueryOfItsCall() {
        Simulation simulation = new Simulation(1);
        simulation
                .startNode("embedder:1", Settings.DEFAULTS)
                .setHttpHandler(request -> CompletableFuture.completedFuture(
                        new String(request.body(), StandardCharsets.UTF_8).contains("forbidden")
                                ? HttpResponse.ofJson(403, new byte[0])
                                : VECTOR_RESPONSE));
        SimulatedNode node = startGateway(simulation);
        QueryEmbedder embedder = new QueryEmbedder(
                node,
                OpenAiEmbedder.forQueries(node, EmbedderNames.DEFAULT),
                Duration.ofMillis(5),
                new CheckTimer(node, Duration.ofMillis(100)));

        // The first five queries are sent at once, and the others share a call.
        for (int index = 0; index < 5; index++) {
            embedder.embedQuery(
                    WORKSPACE_KEY,
                    ByteString.copyFromUtf8("first"),
                    RequestTrace.NONE,
                    node.getMonotonicMillis() + 2000);
        }
        List<CompletableFuture<float[]>> vectors = Stream.of("forbidden", "allowed")
                .map(text -> embedder.embedQuery(
                        WORKSPACE_KEY,
                        ByteString.copyFromUtf8(text),
                        RequestTrace.NONE,
                        node.getMonotonicMillis() + 2000))
                .toList();
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(vectors)
                .extracting(CompletableFuture::state)
                .containsExactly(Future.State.FAILED, Future.State.SUCCESS);
        assertThat(vectors.getFirst().exceptionNow()).hasMessageContaining("refuses this query and accepts others");
    }

    @ParameterizedTest
    @CsvSource({"~,400", "~~~~~~~~~~~~,400", "a~b~c~d~e~,422", "~,403", "~,500"})
    void queryWhoseEveryExcerptIsRefusedIsInvalid(String query, int status) {
        Simulation simulation = new Simulation(1);
        simulation
                .startNode("embedder:1", Settings.DEFAULTS)
                .setHttpHandler(request -> CompletableFuture.completedFuture(
                        new String(request.body(), StandardCharsets.UTF_8).contains("~")
                                ? HttpResponse.ofJson(status, new byte[0])
                                : VECTOR_RESPONSE));
        SimulatedNode node = startGateway(simulation);
        QueryEmbedder embedder = new QueryEmbedder(
                node,
                OpenAiEmbedder.forQueries(node, EmbedderNames.DEFAULT),
                Duration.ofMillis(5),
                new CheckTimer(node, Duration.ofMillis(100)));

        CompletableFuture<float[]> vector = embedder.embedQuery(
                WORKSPACE_KEY, ByteString.copyFromUtf8(query), RequestTrace.NONE, node.getMonotonicMillis() + 2000);
        simulation.runFor(Duration.ofSeconds(3));

        assertThat(vector.exceptionNow()).hasMessageContaining("refuses this query and accepts others");
    }

    @Test
    void queriesWaitOnlyWhileSeveralCallsAreRunning() {
        Simulation simulation = new Simulation(1);
        List<CompletableFuture<HttpResponse>> calls = new ArrayList<>();
        simulation.startNode("embedder:1", Settings.DEFAULTS).setHttpHandler(_ -> {
            calls.add(new CompletableFuture<>());
            return calls.getLast();
        });
        SimulatedNode node = startGateway(simulation);
        QueryEmbedder embedder = new QueryEmbedder(
                node,
                OpenAiEmbedder.forQueries(node, EmbedderNames.DEFAULT),
                Duration.ofSeconds(1),
                new CheckTimer(node, Duration.ofMillis(100)));

        for (int index = 0; index < 20; index++) {
            embedder.embedQuery(
                    WORKSPACE_KEY,
                    ByteString.copyFromUtf8("query " + index),
                    RequestTrace.NONE,
                    node.getMonotonicMillis() + 2000);
        }
        simulation.runFor(Duration.ofMillis(50));
        assertThat(calls).hasSize(5);

        calls.subList(0, 2).forEach(call -> call.complete(VECTOR_RESPONSE));
        simulation.runFor(Duration.ofMillis(50));
        assertThat(calls).hasSize(6);
    }

    private static SimulatedNode startGateway(Simulation simulation) {
        return simulation.startNode(
                "gateway:1",
                Settings.DEFAULTS
                        .with(EmbedderSettings.DOCUMENT_URL, "http://embedder:1/v1/embeddings")
                        .with(EmbedderSettings.DIMENSIONS, "1"));
    }
}
