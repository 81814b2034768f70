package com.worthwise.embedder;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.google.protobuf.ByteString;
import com.worthwise.embedder.EmbeddingException.Kind;
import com.worthwise.embedder.fake.FakeEmbedderHandler;
import com.worthwise.embedder.fake.FakeEmbedding;
import com.worthwise.protocol.EmbedderNames;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.http.HttpClient;
import com.worthwise.runtime.http.HttpRequest;
import com.worthwise.runtime.http.HttpResponse;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.simulator.Simulation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OpenAiEmbedderTest {
    private static final Settings SETTINGS = Settings.DEFAULTS.with(
            EmbedderSettings.DOCUMENT_URL, "http://embedder:1" + FakeEmbedderHandler.DOCUMENT_PATH);
    private static final Settings TWO_DIMENSIONS = SETTINGS.with(EmbedderSettings.DIMENSIONS, "2");
    private static final List<String> TEXTS =
            List.of("budget \"plan\"\n\\", "café 東京 😀", "holiday\u0001calendar", "secret marker", "last page");

    private final Simulation simulation = new Simulation(1);
    private final SimulatedNode server = simulation.startNode("embedder:1", Settings.DEFAULTS);
    private final FakeEmbedderHandler fake =
            new FakeEmbedderHandler(server.getTimer(), server, server.createRandom(), 768);
    private int nodeCount;

    @ParameterizedTest
    @CsvSource({"0", "1"})
    void returnsVectorsInInputOrder(int shuffleRate) {
        server.setHttpHandler(fake);
        fake.updateConfig("{\"documents\":{\"shuffle_rate\":" + shuffleRate + "}}");

        List<float[]> vectors = simulation.waitForResult(embedTexts(SETTINGS, TEXTS));

        assertThat(vectors).hasSameSizeAs(TEXTS);
        for (int i = 0; i < TEXTS.size(); i++) {
            assertThat(vectors.get(i)).containsExactly(FakeEmbedding.embedText(TEXTS.get(i), 768), within(1e-6f));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "throttle_rate,1,RETRYABLE",
        "stall_rate,1,RETRYABLE",
        "max_inputs_per_second,0,RETRYABLE",
        "short_batch_rate,1,RETRYABLE",
        "error_rate,1,INPUT",
        "nan_rate,1,INPUT",
        "failing_text,'\"marker\"',INPUT",
        "wrong_dimensions_rate,1,CONFIGURATION"
    })
    void faultYieldsNoVector(String fault, String value, Kind expectedKind) {
        server.setHttpHandler(fake);
        fake.updateConfig("{\"documents\":{\"" + fault + "\":" + value + "}}");

        assertThat(waitForFailure(embedTexts(SETTINGS, TEXTS)).getKind()).isEqualTo(expectedKind);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
                400 | secret                                                                   | INPUT
                422 | secret                                                                   | INPUT
                424 | secret                                                                   | INPUT
                400 | secret: maximum context length is 512 tokens                             | INPUT_TOO_LONG
                500 | secret: input is too large to process                                    | INPUT_TOO_LONG
                500 | secret: input (602 tokens) is too large to process                       | INPUT_TOO_LONG
                413 | secret                                                                   | REQUEST_TOO_LARGE
                429 | Request too large for secret on tokens per min (TPM)                     | REQUEST_TOO_LARGE
                429 | Rate limit reached for secret on tokens per min (TPM)                    | RETRYABLE
                401 | secret                                                                   | CONFIGURATION
                404 | secret                                                                   | CONFIGURATION
                429 | {'error':{'code':'insufficient_quota'}}                                  | CONFIGURATION
                503 | secret                                                                   | RETRYABLE
                200 | secret                                                                   | RETRYABLE
                200 | {'data':[]}                                                              | RETRYABLE
                200 | {'data':[{'index':0,'embedding':[1,                                      | RETRYABLE
                200 | {'data':[{'index':0,'embedding':'secret!!!!!!'}]}                        | RETRYABLE
                200 | {'data':[{'index':1,'embedding':[1,0]}]}                                 | RETRYABLE
                200 | {'data':[{'index':0,'embedding':[1,0]},{'index':0,'embedding':[1,0]}]}   | RETRYABLE
                200 | {'data':[{'index':0,'embedding':null}]}                                  | INPUT
                200 | {'data':[{'index':0,'embedding':[0,0]}]}                                 | INPUT
                200 | {'data':[{'index':0,'embedding':[NaN,1]}]}                               | INPUT
                200 | {'data':[{'index':0,'embedding':[null,1]}]}                              | INPUT
                200 | {'data':[{'index':0,'embedding':[1e99,1]}]}                              | INPUT
                200 | {'data':[{'index':0,'embedding':[1,0,0]}]}                               | CONFIGURATION
                """)
    void classifiesResponseWithoutQuotingIt(int status, String body, Kind expectedKind) {
        respondWith(status, Map.of(), body);

        EmbeddingException failure = waitForFailure(embedTexts(TWO_DIMENSIONS, List.of("text")));

        assertThat(failure.getKind()).isEqualTo(expectedKind);
        assertThat(failure).hasMessageNotContaining("secret").hasNoCause();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {"[3, 4.0]|0.6|0.8", "'AABAQAAAgEA='|0.6|0.8", "'AAAAAAAAgD8\\u003d'|0|1"})
    void normalizesNumericAndBase64Vectors(String embedding, float first, float second) {
        respondWith(200, Map.of(), "{'usage':{'data':[1]},'data':[{'embedding': " + embedding + ",'index':0}]}");

        assertThat(simulation
                        .waitForResult(embedTexts(TWO_DIMENSIONS, List.of("text")))
                        .getFirst())
                .containsExactly(new float[] {first, second}, within(1e-6f));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'embedding':[1,0]},{'embedding':[0,1]}",
                "{'index':null,'embedding':[1,0]},{'index':null,'embedding':[0,1]}",
                "{'index':1,'embedding':[0,1]},{'embedding':[1,0]}"
            })
    void acceptsResponseWithoutOptionalFields(String items) {
        respondWith(200, Map.of(), "{'model':null,'data':[" + items + "]}");

        assertThat(simulation.waitForResult(embedTexts(TWO_DIMENSIONS, List.of("first", "second"))))
                .containsExactly(new float[] {1, 0}, new float[] {0, 1});
    }

    @ParameterizedTest
    @CsvSource({"float,base64", "none,encoding_format"})
    void usesServerThatRefusesBase64(String encodingFormat, String refusedText) {
        server.setHttpHandler(request -> new String(request.body(), UTF_8).contains(refusedText)
                ? CompletableFuture.completedFuture(HttpResponse.ofJson(400, new byte[0]))
                : fake.handleRequest(request));

        assertThat(simulation.waitForResult(
                        embedTexts(SETTINGS.with(EmbedderSettings.ENCODING_FORMAT, encodingFormat), TEXTS)))
                .hasSameSizeAs(TEXTS);
    }

    @ParameterizedTest
    @ValueSource(ints = {4096, 8192})
    void acceptsLargeDimensionCount(int dimensions) {
        server.setHttpHandler(new FakeEmbedderHandler(server.getTimer(), server, server.createRandom(), dimensions));
        Settings settings = SETTINGS.with(EmbedderSettings.DIMENSIONS, String.valueOf(dimensions));

        assertThat(simulation.waitForResult(embedTexts(settings, TEXTS)).getFirst())
                .hasSize(dimensions);
    }

    @Test
    void keepsOneRequestOpenAfterItsTimeoutSoThatAModelCanLoad() {
        SimulatedNode node = simulation.startNode("gateway:1", SETTINGS);
        List<Duration> connectionTimeouts = new ArrayList<>();
        HttpClient loadingServer = new HttpClient() {
            @Override
            public CompletableFuture<HttpResponse> sendRequest(HttpRequest request, Duration timeout) {
                connectionTimeouts.add(timeout);
                return new CompletableFuture<>();
            }

            @Override
            public void close() {}
        };
        Embedder embedder = new OpenAiEmbedder(
                node,
                _ -> loadingServer,
                EmbedderNames.DEFAULT,
                "queries",
                "http://embedder:1/v1/embeddings",
                EmbedderSettings.QUERY_PREFIX,
                EmbedderSettings.QUERY_TIMEOUT);
        List<ByteString> texts = List.of(ByteString.copyFromUtf8("plan"));

        CompletableFuture<List<float[]>> first = embedder.embedTexts(texts);
        simulation.runFor(Duration.ofSeconds(6));
        embedder.embedTexts(texts);

        assertThat(first).isCompletedExceptionally();
        assertThat(connectionTimeouts).containsExactly(Duration.ofSeconds(305), Duration.ofSeconds(5));
    }

    @Test
    void readsRetryDelayInEachForm() {
        String date = DateTimeFormatter.RFC_1123_DATE_TIME.format(
                Instant.ofEpochMilli(server.getWallClockMillis() + 30_000).atOffset(ZoneOffset.UTC));

        assertThat(getRetryDelay(Map.of("retry-after", date)))
                .isBetween(Duration.ofSeconds(28), Duration.ofSeconds(30));
        assertThat(getRetryDelay(Map.of("retry-after", "2", "retry-after-ms", "150")))
                .hasMillis(150);
        assertThat(getRetryDelay(Map.of("retry-after", "2"))).hasSeconds(2);
        assertThat(getRetryDelay(Map.of("retry-after", "99999"))).hasSeconds(120);
        assertThat(getRetryDelay(Map.of("retry-after", "soon"))).isNull();
    }

    @Test
    void sendsKeyAndQueryPrefixToTheDocumentUrlByDefault(@TempDir Path directory) throws IOException {
        List<HttpRequest> requests = new ArrayList<>();
        server.setHttpHandler(request -> {
            requests.add(request);
            return fake.handleRequest(request);
        });
        Settings settings = TWO_DIMENSIONS
                .with(
                        EmbedderSettings.API_KEY_FILE,
                        Files.writeString(directory.resolve("key"), "abc\n").toString())
                .with(EmbedderSettings.SEND_DIMENSIONS, "true")
                .with(EmbedderSettings.QUERY_PREFIX, "query:");

        simulation.waitForResult(
                OpenAiEmbedder.forQueries(simulation.startNode("gateway:1", settings), EmbedderNames.DEFAULT)
                        .embedTexts(List.of(ByteString.copyFromUtf8("plan"))));

        assertThat(requests.getFirst().headers().get("authorization")).isEqualTo("Bearer abc");
        assertThat(new String(requests.getFirst().body(), UTF_8)).contains("\"input\":[\"query: plan\"]");
    }

    @Test
    void refusesMissingUrlAndKeyFile() {
        assertThatThrownBy(() -> embedTexts(Settings.DEFAULTS, TEXTS)).hasMessageContaining("embedder.document_url");
        assertThatThrownBy(
                        () -> embedTexts(SETTINGS.with(EmbedderSettings.DOCUMENT_URL, "http://embedder:1/v1"), TEXTS))
                .hasMessageContaining("/embeddings");
        assertThatThrownBy(() -> embedTexts(SETTINGS.with(EmbedderSettings.API_KEY_FILE, "absent"), TEXTS))
                .hasMessageContaining("embedder.api_key_file=absent");
    }

    private Duration getRetryDelay(Map<String, String> headers) {
        respondWith(429, headers, "");
        return waitForFailure(embedTexts(SETTINGS, TEXTS)).getRetryDelay();
    }

    private void respondWith(int status, Map<String, String> headers, String body) {
        server.setHttpHandler(_ -> CompletableFuture.completedFuture(
                new HttpResponse(status, headers, body.replace('\'', '"').getBytes(UTF_8))));
    }

    private CompletableFuture<List<float[]>> embedTexts(Settings settings, List<String> texts) {
        nodeCount++;
        return OpenAiEmbedder.forDocuments(simulation.startNode("vector:" + nodeCount, settings), EmbedderNames.DEFAULT)
                .embedTexts(texts.stream().map(ByteString::copyFromUtf8).toList());
    }

    private EmbeddingException waitForFailure(CompletableFuture<List<float[]>> vectors) {
        Throwable failure = simulation.waitForResult(vectors.handle((_, cause) -> cause));
        assertThat(failure).isNotNull();
        return (EmbeddingException) Futures.unwrapFailure(failure);
    }
}
