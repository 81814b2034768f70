package com.worthwise.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.worthwise.gateway.http.RequestTrace;
import com.worthwise.runtime.Clock;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs the requests that are slow or fail with status 500. A line has the route's pattern instead of the path, so it holds
 * no document ID, query or text. Thread-safe.
 */
final class SlowRequestLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(GatewayService.class);
    private static final int MAX_LINES_PER_SECOND = 10;

    private final Clock clock;
    private final long thresholdNanos;
    private long currentSecond;
    private int lineCount;
    private long omittedCount;

    /** {@code workspaceId} can be {@link AdmissionPool#NO_WORKSPACE}, and {@code serverTiming} is null for all but a search. */
    record Entry(
            Route route,
            String workspaceId,
            String requestId,
            RequestTrace trace,
            int status,
            long durationNanos,
            @Nullable String serverTiming) {}

    SlowRequestLog(Clock clock, Duration threshold) {
        this.clock = clock;
        thresholdNanos = threshold.toNanos();
    }

    boolean isLogged(int status, long durationNanos) {
        return durationNanos >= thresholdNanos || status == 500;
    }

    void recordRequest(Entry entry) {
        long omittedBefore;
        synchronized (this) {
            long second = TimeUnit.MILLISECONDS.toSeconds(clock.getMonotonicMillis());
            lineCount = second == currentSecond ? lineCount + 1 : 1;
            currentSecond = second;
            if (lineCount > MAX_LINES_PER_SECOND) {
                omittedCount++;
                return;
            }
            omittedBefore = omittedCount;
            omittedCount = 0;
        }
        LOGGER.warn(
                "{} request: {} {}{} request_id={}{} status={} duration_ms={}{}{}",
                entry.durationNanos >= thresholdNanos ? "slow" : "failed",
                entry.route.method(),
                String.join("/", entry.route.segments()),
                entry.workspaceId.equals(AdmissionPool.NO_WORKSPACE)
                        ? ""
                        : " workspace_id=\""
                                + URLEncoder.encode(entry.workspaceId, UTF_8).replace("+", "%20") + '"',
                AuditLog.escapeBytes(entry.requestId),
                entry.trace.traceparent().isEmpty() ? "" : " traceparent=" + entry.trace.traceparent(),
                entry.status,
                TimeUnit.NANOSECONDS.toMillis(entry.durationNanos),
                entry.serverTiming == null
                        ? ""
                        : " " + entry.serverTiming.replace(";dur", "_ms").replace(",", ""),
                omittedBefore == 0 ? "" : " omitted_count=" + omittedBefore);
    }
}
