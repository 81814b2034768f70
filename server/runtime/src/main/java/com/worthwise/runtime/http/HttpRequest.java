package com.worthwise.runtime.http;

import com.worthwise.runtime.memory.FairPool;
import io.netty.handler.codec.http.HttpHeaders;
import org.jspecify.annotations.Nullable;

/**
 * A whole request.
 *
 * @param uri the path and query as sent, not decoded
 * @param memory set by a server, which has charged the body to it and closes it when the response is sent
 * @param requestId set by a server, which returns it in {@code X-Request-Id}; otherwise empty
 */
public record HttpRequest(
        String method,
        String uri,
        HttpHeaders headers,
        byte[] body,
        FairPool.@Nullable Lease memory,
        String requestId) {
    public HttpRequest(String method, String uri, HttpHeaders headers, byte[] body, FairPool.@Nullable Lease memory) {
        this(method, uri, headers, body, memory, "");
    }

    public HttpRequest(String method, String uri, HttpHeaders headers, byte[] body) {
        this(method, uri, headers, body, null);
    }
}
