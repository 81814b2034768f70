package com.worthwise.launcher;

import com.worthwise.client.Json;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Reads the statistics and changes the behavior of a running fake embedder. */
public final class FakeEmbedderControl implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final HttpClient httpClient =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final String url;

    /** {@code url} is {@link ClusterFile#embedder()}. */
    public FakeEmbedderControl(String url) {
        this.url = url;
    }

    /** Returns the number of chunks embedded since the embedder started. */
    public long getDocumentInputCount() throws IOException, InterruptedException {
        String body = sendRequest("GET", "/stats", HttpRequest.BodyPublishers.noBody());
        return Json.MAPPER.readTree(body).requiredAt("/documents/input_count").longValue();
    }

    /** Limits the document pool: 0 stalls it, and null removes the limit. */
    public void setDocumentRate(@Nullable Integer inputsPerSecond) throws IOException, InterruptedException {
        updateConfig("{\"documents\": {\"max_inputs_per_second\": " + inputsPerSecond + "}}");
    }

    /** Sends {@code json} to {@code PUT /config}. */
    public void updateConfig(String json) throws IOException, InterruptedException {
        sendRequest("PUT", "/config", HttpRequest.BodyPublishers.ofString(json));
    }

    @Override
    public void close() {
        httpClient.shutdownNow();
    }

    private String sendRequest(String method, String path, HttpRequest.BodyPublisher body)
            throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create(url + path))
                .timeout(TIMEOUT)
                .header("Content-Type", "application/json")
                .method(method, body)
                .build();
        HttpResponse<String> response = httpClient.send(request, HttpResponse.BodyHandlers.ofString());
        if (response.statusCode() / 100 != 2) {
            throw new IOException(
                    method + " " + url + path + " answered " + response.statusCode() + ": " + response.body());
        }
        return response.body();
    }
}
