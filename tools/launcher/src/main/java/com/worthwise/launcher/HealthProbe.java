package com.worthwise.launcher;

import com.worthwise.client.TrustedCertificates;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;

/** Asks the processes of a cluster for their health. */
final class HealthProbe implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final ClusterLayout layout;
    private final HttpClient httpClient;

    HealthProbe(ClusterLayout layout) {
        this.layout = layout;
        HttpClient.Builder builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).proxy(HttpClient.Builder.NO_PROXY);
        String caFile = layout.findCaFile();
        if (caFile != null) {
            builder.sslContext(TrustedCertificates.createSslContext(Path.of(caFile)));
        }
        httpClient = builder.build();
    }

    /** Returns whether the node answers {@code path} with 200. The embedder is ready as soon as it listens. */
    boolean checkEndpoint(String name, String path) {
        String url = name.equals(LocalCluster.EMBEDDER_NAME)
                ? layout.formatEmbedderUrl() + "/stats"
                : layout.formatNodeUrl(layout.findNode(name)) + path;
        try {
            HttpRequest request =
                    HttpRequest.newBuilder(URI.create(url)).timeout(TIMEOUT).build();
            HttpResponse<String> response = httpClient.send(request, HttpResponse.BodyHandlers.ofString());
            // A cluster whose restore has failed must start, so that the restore can be repeated.
            return response.statusCode() == 200
                    || (path.equals("/readyz") && response.body().contains("waits for `worthwise restore`"));
        } catch (IOException e) {
            return false;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    @Override
    public void close() {
        httpClient.shutdownNow();
    }
}
