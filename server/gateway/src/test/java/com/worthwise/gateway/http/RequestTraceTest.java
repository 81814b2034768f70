package com.worthwise.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RequestTraceTest {
    private static final String IDS = "-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-";

    @Test
    void acceptsOnlyValidTraceparents() {
        assertThat(List.of("00" + IDS + "01", "00" + IDS + "00", "01" + IDS + "01-later"))
                .allMatch(value -> parseTraceparent(value).equals(value));
        assertThat(List.of(
                        "ff" + IDS + "01",
                        "00" + IDS + "01-later",
                        "00" + IDS + "0",
                        "00" + IDS.replace('b', 'B') + "01",
                        "00-" + "0".repeat(32) + "-00f067aa0ba902b7-01",
                        "00-4bf92f3577b34da6a3ce929d0e0e4736-0000000000000000-01"))
                .allMatch(value -> parseTraceparent(value).isEmpty());
    }

    @Test
    void sharedCallListsTheIdsAndHasASampledParent() {
        List<RequestTrace> traces = List.of(
                RequestTrace.NONE,
                new RequestTrace("a", "00" + IDS + "00"),
                new RequestTrace("", "00" + IDS + "03"),
                new RequestTrace("b", "00" + IDS + "01"));

        assertThat(RequestTrace.mergeHeaders(traces))
                .isEqualTo(Map.of("x-request-id", "a, b", "traceparent", "00" + IDS + "03"));
        assertThat(RequestTrace.mergeHeaders(Collections.nCopies(500, new RequestTrace("r".repeat(200), ""))))
                .containsOnlyKeys("x-request-id")
                .allSatisfy((_, value) -> assertThat(value).hasSizeLessThan(8000));
    }

    private static String parseTraceparent(String value) {
        return RequestTrace.parseHeaders(new DefaultHttpHeaders().add("traceparent", value))
                .traceparent();
    }
}
