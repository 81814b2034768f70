package com.worthwise.runtime.http;

import io.netty.handler.codec.http.HttpHeaders;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Serves HTTP requests. It is called on a network thread, so it must not block. */
@FunctionalInterface
public interface HttpHandler {
    /** The server answers a larger body with status 413, without calling the handler. */
    int MAX_BODY_BYTES = 32 << 20;

    CompletableFuture<HttpResponse> handleRequest(HttpRequest request);

    /**
     * Returns a response that refuses a request before its body is read into memory, or null to accept it. The server
     * calls this only for a large body or one of unknown length.
     */
    default @Nullable HttpResponse screenRequest(String method, String uri, HttpHeaders headers) {
        return null;
    }

    /**
     * Returns a response that refuses a request, or null for one that must be served even now. The server calls this
     * before it reads the body, and only while its network thread is overloaded.
     */
    default @Nullable HttpResponse shedRequest(String method, String uri) {
        return null;
    }
}
