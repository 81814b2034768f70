package com.worthwise.runtime.http;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Sends requests to one origin over a pool of persistent connections. Thread-safe. It never resends a request. */
public interface HttpClient extends AutoCloseable {
    /**
     * Returns the response, on a network thread, or fails with an {@link com.worthwise.runtime.rpc.RpcException} whose
     * status is UNREACHABLE, OVERLOADED (every connection is busy), TIMEOUT or CONNECTION_LOST. The client adds the
     * {@code host} and {@code content-length} headers.
     */
    CompletableFuture<HttpResponse> sendRequest(HttpRequest request, Duration timeout);

    @Override
    void close();
}
