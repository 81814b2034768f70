package com.worthwise.gateway.document;

import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.ErrorCode;
import com.worthwise.routing.queue.CongestionWindow;
import com.worthwise.routing.queue.CounterHistory;
import com.worthwise.runtime.Clock;

/**
 * Refuses single puts for an overloaded partition before the gateway has parsed and compressed them. Thread-safe.
 *
 * <p>It counts only writes that are a request of their own. Those of batches wait, within the admission pool's bytes.
 */
final class PutThrottle {
    private static final long MAX_LATENCY_MILLIS = 1000;
    private static final long WINDOW_MILLIS = 750;

    private final Clock clock;
    private final CongestionWindow window = new CongestionWindow(0);
    private final CounterHistory exemptPuts = new CounterHistory(CongestionWindow.OBSERVATION_MILLIS, 0);
    private int unansweredCount;

    PutThrottle(Clock clock) {
        this.clock = clock;
    }

    /** Throws if the log is congested. Light workspaces are exempt until they take half of its rate, because they can be thousands. */
    synchronized void requireCapacity(boolean lightWorkspace) {
        long nowMillis = clock.getMonotonicMillis();
        if (window.admitWork(unansweredCount, WINDOW_MILLIS, nowMillis)) {
            return;
        }
        long recentExemptCount = exemptPuts.getValue() - exemptPuts.getEarlierValue(nowMillis);
        if (lightWorkspace && 2 * recentExemptCount < window.getRecentCount(nowMillis)) {
            exemptPuts.recordValue(exemptPuts.getValue() + 1, nowMillis);
        } else {
            throw new ApiException(
                    ErrorCode.OVERLOADED,
                    "the workspace's log partition is overloaded: unanswered_write_count=" + unansweredCount);
        }
    }

    synchronized void recordEnqueuedWrite() {
        unansweredCount++;
    }

    synchronized void recordFailedWrites(int writeCount) {
        unansweredCount -= writeCount;
    }

    /** Records the leader's answer to {@code writeCount} writes, the oldest from {@code enqueuedMillis}. */
    synchronized void recordAnsweredWrites(int writeCount, long enqueuedMillis) {
        long nowMillis = clock.getMonotonicMillis();
        unansweredCount -= writeCount;
        window.recordProgress(
                window.getCompletedCount() + writeCount, nowMillis - enqueuedMillis > MAX_LATENCY_MILLIS, nowMillis);
    }
}
