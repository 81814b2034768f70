package com.worthwise.embedder.fake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.worthwise.runtime.http.HttpRequest;
import com.worthwise.runtime.http.HttpResponse;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.simulator.Simulation;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FakeEmbedderHandlerTest {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String TWO_INPUTS = "{'model':'any','input':['budget plan','café']}";

    private final Simulation simulation = new Simulation(1);
    private final SimulatedNode node = simulation.startNode("embedder:1", Settings.DEFAULTS);
    private final FakeEmbedderHandler handler = new FakeEmbedderHandler(node.getTimer(), node, node.createRandom(), 16);

    @Test
    void bothPoolsGiveTheSameVectorAndCountSeparately() throws IOException {
        JsonNode documents = readJson(embedDocuments());
        JsonNode queries = readJson(sendRequest("POST", FakeEmbedderHandler.QUERY_PATH, "{'input':'café'}"));

        assertThat(JSON.treeToValue(queries.at("/data/0/embedding"), float[].class))
                .isEqualTo(FakeEmbedding.embedText("café", 16));
        assertThat(documents.at("/data/1/embedding")).isEqualTo(queries.at("/data/0/embedding"));
        assertThat(readJson(sendRequest("GET", "/stats", "")).toString().replace('"', '\''))
                .isEqualTo(
                        "{'documents':{'input_count':2,'input_bytes':16},'queries':{'input_count':1,'input_bytes':5}}");
    }

    @Test
    void rateLimitQueuesRequests() {
        sendRequest("PUT", "/config", "{'documents':{'max_inputs_per_second':4}}");
        List<CompletableFuture<HttpResponse>> responses =
                Stream.generate(this::embedDocuments).limit(10).toList();

        simulation.runFor(Duration.ofMillis(2300));
        assertThat(responses).filteredOn(CompletableFuture::isDone).containsExactlyElementsOf(responses.subList(0, 4));
        assertThat(simulation.waitForResult(responses.getLast()).status()).isEqualTo(200);
    }

    @Test
    void stalledPoolResumesWithoutEmbeddingExpiredRequests() {
        sendRequest("PUT", "/config", "{'documents':{'max_inputs_per_second':0}}");
        assertThat(simulation.waitForResult(embedDocuments()).status()).isEqualTo(503);
        CompletableFuture<HttpResponse> waiting = embedDocuments();
        sendRequest("PUT", "/config", "{'documents':{'latency_ms':1}}");
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(waiting).isNotDone();

        sendRequest("PUT", "/config", "{'documents':{'max_inputs_per_second':null}}");

        assertThat(simulation.waitForResult(waiting).status()).isEqualTo(200);
        assertThat(handler.getDocumentInputCount()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "{'document':{}}",
                "{'documents':{'latency':1}}",
                "{'documents':{'latency_ms':null}}",
                "{'documents':{'latency_ms':1},'queries':{'error_rate':2}}"
            })
    void invalidConfigChangesNothing(String config) throws IOException {
        JsonNode before = readJson(sendRequest("GET", "/config", ""));
        assertThat(sendRequest("PUT", "/config", config).join().status()).isEqualTo(400);
        assertThat(readJson(sendRequest("GET", "/config", ""))).isEqualTo(before);
    }

    @ParameterizedTest
    @ValueSource(strings = {"{", "{}", "{'input':[]}", "{'input':''}", "{'input':[1]}", "{'input':'a','dimensions':0}"})
    void refusesInvalidRequest(String body) {
        assertThat(sendRequest("POST", FakeEmbedderHandler.QUERY_PATH, body)
                        .join()
                        .status())
                .isEqualTo(400);
    }

    private CompletableFuture<HttpResponse> embedDocuments() {
        return sendRequest("POST", FakeEmbedderHandler.DOCUMENT_PATH, TWO_INPUTS);
    }

    private CompletableFuture<HttpResponse> sendRequest(String method, String uri, String body) {
        return handler.handleRequest(new HttpRequest(
                method, uri, EmptyHttpHeaders.INSTANCE, body.replace('\'', '"').getBytes(UTF_8)));
    }

    private JsonNode readJson(CompletableFuture<HttpResponse> response) throws IOException {
        return JSON.readTree(simulation.waitForResult(response).body());
    }
}
