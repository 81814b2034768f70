package com.worthwise.runtime.http;

import java.nio.charset.StandardCharsets;
import java.util.Map;

/** A whole response. Header names are in lower case, and the server adds {@code content-length}. */
public record HttpResponse(int status, Map<String, String> headers, byte[] body) {
    private static final Map<String, String> JSON_HEADERS = Map.of("content-type", "application/json");

    public static HttpResponse ofJson(int status, byte[] body) {
        return new HttpResponse(status, JSON_HEADERS, body);
    }

    public static HttpResponse ofText(int status, String text) {
        return new HttpResponse(
                status, Map.of("content-type", "text/plain; charset=utf-8"), text.getBytes(StandardCharsets.UTF_8));
    }

    /** Returns an error of the HTTP API with a constant text: {@code detail} must not need escaping in JSON. */
    public static HttpResponse ofProblem(int status, String code, String detail, boolean retryable) {
        String contentType = "application/problem+json";
        String body = "{\"status\":%d,\"code\":\"%s\",\"detail\":\"%s\",\"retryable\":%b}"
                .formatted(status, code, detail, retryable);
        return new HttpResponse(
                status,
                retryable
                        ? Map.of("content-type", contentType, "retry-after", "1")
                        : Map.of("content-type", contentType),
                body.getBytes(StandardCharsets.UTF_8));
    }
}
