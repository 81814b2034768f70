package com.worthwise.gateway.http;

import com.worthwise.runtime.http.RequestIds;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** The valid trace headers that a caller has sent with one request. An absent or invalid one is empty. */
public record RequestTrace(String requestId, String traceparent) {
    public static final RequestTrace NONE = new RequestTrace("", "");

    private static final AsciiString TRACEPARENT = AsciiString.cached("traceparent");

    /** W3C Trace Context: version, trace ID, parent ID and flags. Only a version above 00 can have further fields. */
    private static final Pattern TRACEPARENT_FORMAT = Pattern.compile(
            "(?!ff|00.{54})[0-9a-f]{2}-(?!0{32})[0-9a-f]{32}-(?!0{16})[0-9a-f]{16}-[0-9a-f]{2}(-[0-9a-z-]{0,144})?");

    /** Servers commonly refuse a header line above 8 KiB. */
    private static final int MAX_JOINED_ID_LENGTH = 4000;

    public static RequestTrace parseHeaders(HttpHeaders headers) {
        String requestId = RequestIds.findId(headers);
        String traceparent = headers.get(TRACEPARENT);
        boolean traced =
                traceparent != null && TRACEPARENT_FORMAT.matcher(traceparent).matches();
        return requestId == null && !traced
                ? NONE
                : new RequestTrace(requestId == null ? "" : requestId, traced ? traceparent : "");
    }

    /**
     * Returns the headers of one call that serves the requests with {@code traces}. It lists their IDs, and has the first
     * {@code traceparent} whose trace is sampled, or else the first one, because a call has one parent.
     */
    public static Map<String, String> mergeHeaders(List<RequestTrace> traces) {
        StringJoiner requestIds = new StringJoiner(", ");
        String parent = "";
        for (RequestTrace trace : traces) {
            if (!trace.requestId.isEmpty() && requestIds.length() < MAX_JOINED_ID_LENGTH) {
                requestIds.add(trace.requestId);
            }
            if (parent.isEmpty() || (!isSampled(parent) && isSampled(trace.traceparent))) {
                parent = trace.traceparent;
            }
        }
        Map<String, String> headers = new TreeMap<>();
        headers.put(RequestIds.HEADER.toString(), requestIds.toString());
        headers.put(TRACEPARENT.toString(), parent);
        headers.values().removeIf(String::isEmpty);
        return headers;
    }

    /** The lowest bit of the flags, whose second digit is at index 54, marks a sampled trace. */
    private static boolean isSampled(String traceparent) {
        return !traceparent.isEmpty() && Character.digit(traceparent.charAt(54), 16) % 2 == 1;
    }
}
