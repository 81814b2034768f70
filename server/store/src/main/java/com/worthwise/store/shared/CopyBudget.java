package com.worthwise.store.shared;

import com.worthwise.protocol.message.CopyRowsResponse;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.SlowReadCounter;
import com.worthwise.runtime.Throttle;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Shares a node's memory and bandwidth among its copies. Thread-safe. Unless a rate is configured, the rate grows by a
 * quarter in each window, and halves after a window in which reads were slow here or at a source.
 */
public final class CopyBudget {
    private static final long WINDOW_MILLIS = 250;
    /** A tenth of the 200 ms that a search may take. */
    private static final long MAX_READ_DELAY_MILLIS = 20;

    private static final double MIN_SPEEDUP = 0.25;
    private static final double MAX_SPEEDUP = 32;
    private static final double SPEEDUP_GROWTH = 1.25;
    private static final int MAX_REQUESTS_PER_COPY = 8;
    private static final int MAX_REQUEST_COUNT = 16;
    /** A larger response is a humongous object for G1. */
    private static final int MAX_RESPONSE_BYTES = 448 << 10;

    private final Clock clock;
    private final boolean automatic;
    private final SlowReadCounter slowReads = new SlowReadCounter(MAX_READ_DELAY_MILLIS);
    private final AtomicInteger copyCount = new AtomicInteger();
    private long windowStartMillis;
    private boolean congested;
    private boolean sourceCongested;
    private boolean throttled;
    private double speedup = 1;

    CopyBudget(Clock clock, boolean automatic) {
        this.clock = clock;
        this.automatic = automatic;
        windowStartMillis = clock.getMonotonicMillis();
    }

    /** {@code delayMillis} is the part of a read's latency that is near zero on an idle node. */
    public void recordRead(long delayMillis) {
        slowReads.recordRead(delayMillis);
    }

    public void addCopy() {
        copyCount.incrementAndGet();
    }

    public void removeCopy() {
        copyCount.decrementAndGet();
    }

    /** Returns how many responses one copy may await or hold. */
    public int getRequestCount() {
        return Math.clamp(MAX_REQUEST_COUNT / Math.max(1, copyCount.get()), 1, MAX_REQUESTS_PER_COPY);
    }

    public int getResponseBytes() {
        return MAX_RESPONSE_BYTES * MAX_REQUEST_COUNT / Math.max(MAX_REQUEST_COUNT, copyCount.get());
    }

    public synchronized boolean isCongested() {
        advanceWindow();
        return congested;
    }

    /** Charges {@code response} to {@code throttle}, which has the base rate, and returns the delay of the next request. */
    public synchronized Duration chargeResponse(Throttle throttle, CopyRowsResponse response, long requestNanos) {
        advanceWindow();
        sourceCongested |= response.getSourceCongested();
        Duration delay = throttle.chargeUnits((long) (response.getSerializedSize() / speedup), requestNanos);
        throttled |= delay.isPositive();
        return delay;
    }

    private void advanceWindow() {
        long elapsedMillis = clock.getMonotonicMillis() - windowStartMillis;
        if (elapsedMillis < WINDOW_MILLIS) {
            return;
        }
        windowStartMillis += elapsedMillis;
        congested = slowReads.endWindow();
        if (elapsedMillis > 8 * WINDOW_MILLIS) {
            // The rate of an earlier copy says nothing about the present load.
            speedup = 1;
        } else if (congested || sourceCongested) {
            speedup = Math.max(automatic ? MIN_SPEEDUP : 1, speedup / 2);
        } else if (throttled && automatic) {
            speedup = Math.min(MAX_SPEEDUP, speedup * SPEEDUP_GROWTH);
        }
        sourceCongested = false;
        throttled = false;
    }
}
