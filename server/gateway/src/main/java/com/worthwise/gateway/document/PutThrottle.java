package com.worthwise.gateway.document;

import com.google.protobuf.ByteString;
import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.ErrorCode;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.routing.CongestionWindow;
import com.worthwise.runtime.Clock;
import java.util.List;

/**
 * Refuses single puts for an overloaded partition before the gateway has parsed and compressed them. Thread-safe.
 *
 * <p>It counts only writes that are a request of their own. Those of batches wait, within the admission pool's bytes.
 */
final class PutThrottle {
    private static final long MAX_LATENCY_MILLIS = 1000;
    private static final long WINDOW_MILLIS = 750;
    private static final int MAX_DEFERRED_COUNT = 32;

    private final Clock clock;
    private final CongestionWindow window = new CongestionWindow(0);
    private int unansweredCount;
    private int deferredCount;
    private List<KeyRange> laggingRanges = List.of();

    PutThrottle(Clock clock) {
        this.clock = clock;
    }

    /** Throws if the log is congested, or if many puts already wait for the store shard of {@code documentKey}. */
    synchronized void requireCapacity(ByteString documentKey) {
        if (!window.admitWork(unansweredCount, WINDOW_MILLIS, clock.getMonotonicMillis())) {
            throw new ApiException(
                    ErrorCode.OVERLOADED,
                    "the workspace's log partition is overloaded: unanswered_write_count=" + unansweredCount);
        }
        if (deferredCount >= MAX_DEFERRED_COUNT
                && laggingRanges.stream().anyMatch(range -> KeyRanges.containsKey(range, documentKey))) {
            throw WriteOutcome.createStoreLagError();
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

    /** Returns true if one more put may wait for the stores. It then counts until {@link #releaseDeferredPut}. */
    synchronized boolean tryDeferPut(List<KeyRange> currentLaggingRanges) {
        laggingRanges = currentLaggingRanges;
        // The puts that were in flight when the limit was reached have been parsed already.
        if (deferredCount >= 4 * MAX_DEFERRED_COUNT) {
            return false;
        }
        deferredCount++;
        return true;
    }

    synchronized void releaseDeferredPut() {
        deferredCount--;
    }
}
