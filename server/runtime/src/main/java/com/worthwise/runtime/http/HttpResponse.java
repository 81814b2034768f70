package com.worthwise.runtime.http;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A whole response. Header names are in lower case, and the server adds {@code content-length}.
 *
 * @param bodySegments the consecutive parts of the body, so that a large one needs neither a copy nor contiguous heap
 */
public record HttpResponse(int status, Map<String, String> headers, List<byte[]> bodySegments) {
    private static final Map<String, String> JSON_HEADERS = Map.of("content-type", "application/json");

    public HttpResponse(int status, Map<String, String> headers, byte[] body) {
        this(status, headers, List.of(body));
    }

    /** Returns the body in one array, which is a copy if it has several segments. */
    public byte[] body() {
        if (bodySegments.size() == 1) {
            return bodySegments.getFirst();
        }
        ByteBuffer body = ByteBuffer.allocate(getBodyLength());
        bodySegments.forEach(body::put);
        return body.array();
    }

    /** Returns a copy with the header {@code name}, which must be in lower case. */
    public HttpResponse withHeader(String name, String value) {
        Map<String, String> extended = new TreeMap<>(headers);
        extended.put(name, value);
        return new HttpResponse(status, extended, bodySegments);
    }

    public int getBodyLength() {
        int length = 0;
        for (byte[] segment : bodySegments) {
            length += segment.length;
        }
        return length;
    }

    public static HttpResponse ofJson(int status, byte[] body) {
        return ofJson(status, List.of(body));
    }

    public static HttpResponse ofJson(int status, List<byte[]> bodySegments) {
        return new HttpResponse(status, JSON_HEADERS, bodySegments);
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
