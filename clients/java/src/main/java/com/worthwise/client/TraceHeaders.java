package com.worthwise.client;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The values of {@code X-Request-Id} and {@code traceparent} for every attempt of one search. A null one is not sent. */
public record TraceHeaders(
        @Nullable String requestId, @Nullable String traceparent) {
    static final TraceHeaders NONE = new TraceHeaders(null, null);
    static final String REQUEST_ID = "X-Request-Id";

    private static final Pattern VALUE = Pattern.compile("[!-~]{1,200}");
    private static final Pattern PHASE = Pattern.compile("(\\w+);dur=(\\d+(?:\\.\\d+)?)");

    public TraceHeaders {
        requireValid(requestId, "requestId");
        requireValid(traceparent, "traceparent");
    }

    /** Returns the milliseconds of each phase in the value of {@code Server-Timing}. */
    static Map<String, Double> parseServerTiming(String header) {
        Map<String, Double> millisByPhase = new LinkedHashMap<>();
        for (Matcher phase = PHASE.matcher(header); phase.find(); ) {
            millisByPhase.put(phase.group(1), Double.valueOf(phase.group(2)));
        }
        return millisByPhase;
    }

    private static void requireValid(@Nullable String value, String name) {
        if (value != null && !VALUE.matcher(value).matches()) {
            throw new IllegalArgumentException(name + " must have 1 to 200 visible ASCII characters");
        }
    }
}
