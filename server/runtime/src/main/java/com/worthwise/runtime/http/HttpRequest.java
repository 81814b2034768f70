package com.worthwise.runtime.http;

import com.worthwise.runtime.memory.FairPool;
import io.netty.handler.codec.http.HttpHeaders;
import org.jspecify.annotations.Nullable;

/**
 * A whole request.
 *
 * @param uri the path and query as sent, not decoded
 * @param memory set by a server, which has charged the body to it and closes it when the response is sent
 */
public record HttpRequest(
        String method, String uri, HttpHeaders headers, byte[] body, FairPool.@Nullable Lease memory) {
    public HttpRequest(String method, String uri, HttpHeaders headers, byte[] body) {
        this(method, uri, headers, body, null);
    }
}
