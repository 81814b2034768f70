package com.worthwise.gateway.search;

import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.ErrorCode;
import com.worthwise.routing.CongestionWindow;

/**
 * Bounds a gateway's searches in flight while all of them are slow. Their messages then wait in socket buffers and task
 * queues, and without a bound most would time out after their work was done. Thread-safe.
 */
final class SearchThrottle {
    /** It excludes the embedding of the query, because refusals would not make a slow model faster. */
    private static final long LATE_EXECUTION_MILLIS = 400;

    private static final long WINDOW_MILLIS = 750;

    private final CongestionWindow window = new CongestionWindow(0);
    private int inFlightCount;

    /** Throws a refusal, or else the caller must call {@link #releaseSearch}. */
    synchronized void admitSearch(boolean lightWorkspace, long nowMillis) {
        if (!lightWorkspace && !window.admitWork(inFlightCount, WINDOW_MILLIS, nowMillis)) {
            throw new ApiException(
                    ErrorCode.OVERLOADED, "searches arrive faster than they complete: request_count=" + inFlightCount);
        }
        inFlightCount++;
    }

    synchronized void releaseSearch() {
        inFlightCount--;
    }

    /** Records a complete result. A failure or a partial result can be an outage, so it is no evidence of overload. */
    synchronized void recordResult(long executionMillis, long nowMillis) {
        window.recordProgress(window.getCompletedCount() + 1, executionMillis > LATE_EXECUTION_MILLIS, nowMillis);
    }
}
