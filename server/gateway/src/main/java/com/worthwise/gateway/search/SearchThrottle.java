package com.worthwise.gateway.search;

import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.ErrorCode;
import com.worthwise.routing.queue.CongestionWindow;

/**
 * Bounds a gateway's searches in flight while all of them are slow. Their messages then wait in socket buffers and task
 * queues, and without a bound most would time out after their work was done. Thread-safe.
 */
final class SearchThrottle {
    /** A search is late if it takes this much longer than twice the usual time. */
    private static final long QUEUEING_MILLIS = 300;

    private static final long MAX_USUAL_MILLIS = 200;
    private static final double SAMPLE_WEIGHT = 1.0 / 1024;

    private static final long WINDOW_MILLIS = 750;

    private final CongestionWindow window = new CongestionWindow(0);
    private int inFlightCount;

    /** The mean of the searches that were not late, without the embedding, which refusals would not shorten. */
    private double usualMillis;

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
        boolean late = (double) executionMillis > QUEUEING_MILLIS + 2 * usualMillis;
        if (!late) {
            usualMillis += SAMPLE_WEIGHT * ((double) Math.min(executionMillis, MAX_USUAL_MILLIS) - usualMillis);
        }
        window.recordProgress(window.getCompletedCount() + 1, late, nowMillis);
    }
}
