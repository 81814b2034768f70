package com.worthwise.client;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP request, independent of the gateway that receives it.
 *
 * @param serverWait how long the server may hold the request, which is added to the request timeout
 */
record ApiRequest(
        String method,
        String path,
        byte @Nullable [] body,
        @Nullable Long ifVersion,
        Effect effect,
        Duration serverWait,
        TraceHeaders trace,
        @Nullable Long maxOverwrittenVersion) {
    ApiRequest(
            String method,
            String path,
            byte @Nullable [] body,
            @Nullable Long ifVersion,
            Effect effect,
            Duration serverWait) {
        this(method, path, body, ifVersion, effect, serverWait, TraceHeaders.NONE, null);
    }

    /** Determines what may be resent after an unknown outcome. */
    enum Effect {
        READ,
        IDEMPOTENT_WRITE,
        /** A resend is safe, but is refused if an earlier attempt has applied, which leaves the outcome unknown. */
        CONDITIONAL_WRITE,
        WRITE
    }

    static ApiRequest ofRead(String path) {
        return new ApiRequest("GET", path, null, null, Effect.READ, Duration.ZERO);
    }

    static ApiRequest ofWrite(
            String method, String path, @Nullable Object body, @Nullable Long ifVersion, boolean idempotent) {
        return new ApiRequest(
                method,
                path,
                body == null ? null : Json.encodeValue(body),
                ifVersion,
                idempotent ? Effect.IDEMPOTENT_WRITE : Effect.WRITE,
                Duration.ZERO);
    }

    ApiRequest withEffect(Effect newEffect) {
        return new ApiRequest(method, path, body, ifVersion, newEffect, serverWait, trace, maxOverwrittenVersion);
    }

    ApiRequest withMaxOverwrittenVersion(long version) {
        return new ApiRequest(method, path, body, ifVersion, effect, serverWait, trace, version);
    }

    /** Percent-encodes a path segment or query value. */
    static String encodeComponent(String value) {
        // URLEncoder would replace a lone surrogate with "?", which addresses another document.
        if (value.isEmpty() || !StandardCharsets.UTF_8.newEncoder().canEncode(value)) {
            throw new IllegalArgumentException("invalid ID \"" + value + "\": expected non-empty, well-formed Unicode");
        }
        return URLEncoder.encode(value, StandardCharsets.UTF_8).replace("+", "%20");
    }
}
