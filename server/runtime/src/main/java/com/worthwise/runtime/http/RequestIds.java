package com.worthwise.runtime.http;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import java.util.HexFormat;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The header {@code X-Request-Id}. A value that cannot be logged or forwarded as it is counts as absent. */
public final class RequestIds {
    public static final AsciiString HEADER = AsciiString.cached("x-request-id");

    private static final int MAX_LENGTH = 200;

    private RequestIds() {}

    /** Returns the ID in {@code headers} if it has 1 to 200 visible ASCII characters, and otherwise null. */
    public static @Nullable String findId(HttpHeaders headers) {
        String id = headers.get(HEADER);
        if (id == null || id.isEmpty() || id.length() > MAX_LENGTH) {
            return null;
        }
        for (int index = 0; index < id.length(); index++) {
            if (id.charAt(index) < '!' || id.charAt(index) > '~') {
                return null;
            }
        }
        return id;
    }

    static String generateId() {
        return HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
    }
}
