package com.worthwise.embedder;

import com.google.protobuf.ByteString;
import com.worthwise.embedder.EmbeddingException.Kind;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.http.HttpClient;
import com.worthwise.runtime.http.HttpRequest;
import com.worthwise.runtime.http.HttpResponse;
import com.worthwise.runtime.settings.Setting;
import com.worthwise.runtime.settings.Settings;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A client of the OpenAI embeddings protocol, which vLLM, Text Embeddings Inference and Ollama also serve. The factory
 * methods throw {@link IllegalArgumentException} if no URL is set or the key file is unusable.
 */
public final class OpenAiEmbedder implements Embedder {
    /** The number of inputs at the end of a request that only check the server. */
    public static final String CHECK_INPUTS_HEADER = "x-worthwise-check-inputs";

    private static final Duration MODEL_LOAD_TIMEOUT = Duration.ofMinutes(5);

    private final AtomicBoolean hasLoadRequest = new AtomicBoolean();
    private final EventLoop timer;
    private final ByteString prefix;
    private final HttpClient httpClient;
    private final Clock clock;
    private final EmbedderMetrics metrics;
    private final EmbeddingRequestEncoder requestEncoder;
    private final String requestUri;
    private final Supplier<String> apiKey;
    private final String apiKeyHeader;
    private final Duration timeout;
    private final String model;
    private final int dimensions;
    private final int maxBatchInputs;
    private final int maxBatchBytes;

    OpenAiEmbedder(
            NodeEnvironment environment,
            Function<URI, HttpClient> createHttpClient,
            String embedder,
            String pool,
            String url,
            Setting<String> prefix,
            Setting<Duration> timeout) {
        if (url.isEmpty()) {
            throw new IllegalArgumentException("setting "
                    + EmbedderSettings.selectSetting(embedder, EmbedderSettings.DOCUMENT_URL)
                            .key()
                    + " is required: expected the URL of an OpenAI-compatible endpoint, ending in /embeddings");
        }
        Settings settings = environment.getSettings();
        URI endpoint = URI.create(url);
        this.requestUri = endpoint.getRawPath() + (endpoint.getRawQuery() == null ? "" : "?" + endpoint.getRawQuery());
        this.apiKeyHeader = settings.get(EmbedderSettings.selectSetting(embedder, EmbedderSettings.API_KEY_HEADER));
        this.apiKey = environment.registerLoader(current -> readApiKey(current, embedder));
        this.timeout = settings.get(EmbedderSettings.selectSetting(embedder, timeout));
        this.model = settings.get(EmbedderSettings.selectSetting(embedder, EmbedderSettings.MODEL));
        this.dimensions = settings.get(EmbedderSettings.selectSetting(embedder, EmbedderSettings.DIMENSIONS));
        this.maxBatchInputs = settings.get(EmbedderSettings.selectSetting(embedder, EmbedderSettings.MAX_BATCH_INPUTS));
        this.maxBatchBytes = settings.get(EmbedderSettings.selectSetting(embedder, EmbedderSettings.MAX_BATCH_BYTES));
        this.requestEncoder = new EmbeddingRequestEncoder(
                model,
                settings.get(EmbedderSettings.selectSetting(embedder, EmbedderSettings.SEND_DIMENSIONS))
                        ? dimensions
                        : null,
                settings.get(EmbedderSettings.selectSetting(embedder, EmbedderSettings.ENCODING_FORMAT)));
        String prefixText = settings.get(EmbedderSettings.selectSetting(embedder, prefix));
        this.prefix = ByteString.copyFromUtf8(prefixText.isEmpty() ? "" : prefixText + " ");
        this.timer = environment.getTimer();
        this.clock = environment.getClock();
        this.metrics = new EmbedderMetrics(environment.getMeterRegistry(), EmbedderSettings.formatPool(embedder, pool));
        this.httpClient = createHttpClient.apply(endpoint);
    }

    public static OpenAiEmbedder forDocuments(NodeEnvironment environment, String embedder) {
        return new OpenAiEmbedder(
                environment,
                environment::createHttpClient,
                embedder,
                "documents",
                environment.getSettings().get(EmbedderSettings.selectSetting(embedder, EmbedderSettings.DOCUMENT_URL)),
                EmbedderSettings.DOCUMENT_PREFIX,
                EmbedderSettings.DOCUMENT_TIMEOUT);
    }

    public static OpenAiEmbedder forQueries(NodeEnvironment environment, String embedder) {
        String queryUrl =
                environment.getSettings().get(EmbedderSettings.selectSetting(embedder, EmbedderSettings.QUERY_URL));
        return new OpenAiEmbedder(
                environment,
                environment::createSearchHttpClient,
                embedder,
                "queries",
                queryUrl.isEmpty()
                        ? environment
                                .getSettings()
                                .get(EmbedderSettings.selectSetting(embedder, EmbedderSettings.DOCUMENT_URL))
                        : queryUrl,
                EmbedderSettings.QUERY_PREFIX,
                EmbedderSettings.QUERY_TIMEOUT);
    }

    @Override
    public CompletableFuture<List<float[]>> embedTexts(List<ByteString> texts) {
        return embedTexts(texts, Map.of());
    }

    @Override
    public CompletableFuture<List<float[]>> embedTexts(List<ByteString> texts, Map<String, String> traceHeaders) {
        return embedInputs(texts, List.of(), traceHeaders).thenApply(EmbeddingResponse::vectors);
    }

    /** Returns the input that the server gets for {@code text}. */
    public ByteString addPrefix(ByteString text) {
        return prefix.concat(text);
    }

    /**
     * Embeds {@code texts} with the prefix, followed by {@code checkInputs} as they are. A request without texts counts
     * neither as a success nor as a failure in the metrics.
     */
    public CompletableFuture<EmbeddingResponse> embedInputs(List<ByteString> texts, List<ByteString> checkInputs) {
        return embedInputs(texts, checkInputs, Map.of());
    }

    /** The same, with {@code traceHeaders} added to the request. */
    public CompletableFuture<EmbeddingResponse> embedInputs(
            List<ByteString> texts, List<ByteString> checkInputs, Map<String, String> traceHeaders) {
        List<ByteString> inputs = new ArrayList<>(texts.size() + checkInputs.size());
        texts.forEach(text -> inputs.add(addPrefix(text)));
        inputs.addAll(checkInputs);
        int textCount = texts.size();
        int inputCount = inputs.size();
        if (inputCount < 1 || inputCount > maxBatchInputs) {
            throw new IllegalArgumentException("inputCount=" + inputCount + " is outside 1.." + maxBatchInputs);
        }
        HttpHeaders headers = new DefaultHttpHeaders().add("content-type", "application/json");
        traceHeaders.forEach(headers::add);
        if (!checkInputs.isEmpty()) {
            headers.addInt(CHECK_INPUTS_HEADER, checkInputs.size());
        }
        String key = apiKey.get();
        if (!key.isEmpty()) {
            headers.add(apiKeyHeader, apiKeyHeader.equals("authorization") ? "Bearer " + key : key);
        }
        HttpRequest request = new HttpRequest("POST", requestUri, headers, requestEncoder.encodeRequest(inputs));
        long startNanos = clock.getMonotonicNanos();
        metrics.recordCheckInputs(checkInputs.size());
        CompletableFuture<EmbeddingResponse> result = new CompletableFuture<>();
        sendRequest(request).whenComplete((response, failure) -> {
            try {
                if (failure != null) {
                    throw new EmbeddingException(
                            Kind.RETRYABLE,
                            "embedder request failed: "
                                    + Futures.unwrapFailure(failure).getMessage());
                }
                EmbeddingResponse decoded = readResponse(response, inputCount);
                if (textCount > 0) {
                    metrics.recordSuccess(textCount, clock.getMonotonicNanos() - startNanos);
                }
                result.complete(decoded);
            } catch (EmbeddingException e) {
                if (textCount > 0) {
                    metrics.recordFailure(e);
                }
                result.completeExceptionally(e);
            }
        });
        return result;
    }

    @Override
    public String getModel() {
        return model;
    }

    @Override
    public int getDimensions() {
        return dimensions;
    }

    @Override
    public int getMaxBatchInputs() {
        return maxBatchInputs;
    }

    @Override
    public int getMaxBatchBytes() {
        return maxBatchBytes;
    }

    /**
     * A server that loads its model on demand aborts the load when the connection of the request that started it closes.
     * One request at a time therefore keeps its connection open after the caller has seen the timeout.
     */
    private CompletableFuture<HttpResponse> sendRequest(HttpRequest request) {
        if (!hasLoadRequest.compareAndSet(false, true)) {
            return httpClient.sendRequest(request, timeout);
        }
        CompletableFuture<HttpResponse> response = httpClient
                .sendRequest(request, timeout.plus(MODEL_LOAD_TIMEOUT))
                .whenComplete((_, _) -> hasLoadRequest.set(false));
        return Futures.failAfterTimeout(
                response.copy(),
                timer,
                timeout,
                () -> new IOException("no response within " + timeout.toMillis() + " ms"));
    }

    private EmbeddingResponse readResponse(HttpResponse response, int inputCount) {
        if (response.status() != 200) {
            throw ErrorResponses.classifyResponse(response, clock.getWallClockMillis());
        }
        return EmbeddingResponseDecoder.decodeResponse(response.body(), inputCount, dimensions);
    }

    /** Returns an empty key if {@code embedder} has no key file. */
    private static String readApiKey(Settings settings, String embedder) {
        Setting<String> setting = EmbedderSettings.selectSetting(embedder, EmbedderSettings.API_KEY_FILE);
        String keyFile = settings.get(setting);
        if (keyFile.isEmpty()) {
            return "";
        }
        String description = setting.key() + "=" + keyFile;
        try {
            String key = Files.readString(Path.of(keyFile)).strip();
            if (!key.matches("\\p{Graph}+")) {
                throw new IllegalArgumentException(description + " must hold one line of printable ASCII");
            }
            return key;
        } catch (IOException e) {
            throw new IllegalArgumentException("cannot read " + description + ": " + e, e);
        }
    }
}
