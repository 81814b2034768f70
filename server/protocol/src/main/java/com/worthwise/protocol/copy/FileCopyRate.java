package com.worthwise.protocol.copy;

import com.worthwise.runtime.Clock;
import com.worthwise.runtime.Throttle;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;

/**
 * The rate at which a node sends files, and at which it receives them. Thread-safe. Unless it is configured, it falls
 * while the node's reads are delayed or packets queue on the way from a source, and rises otherwise. The second signal is
 * that of LEDBAT (RFC 6817): the lowest round trip of a window above the lowest of the whole copy.
 */
public final class FileCopyRate {
    /** A repair ends at any load. */
    private static final long MIN_BYTES_PER_SECOND = 16 << 20;

    private static final double INITIAL_SPEEDUP = 2;
    private static final double MAX_SPEEDUP = 128;
    private static final double GROWTH_FACTOR = 1.06;
    private static final double DECREASE_FACTOR = 0.75;
    private static final long WINDOW_MILLIS = 500;

    /** The rate of an earlier copy says nothing about the present load. */
    private static final long EXPIRY_MILLIS = 30_000;

    /** Half of the 200 ms that a search may take. Garbage collections alone delay 1% of the reads by a quarter. */
    private static final long MAX_READ_DELAY_MILLIS = 100;

    private static final double MAX_SLOW_READ_SHARE = 0.01;
    private static final long MAX_QUEUEING_MILLIS = 5;

    private final Clock clock;
    private final boolean automatic;
    private final Throttle sendThrottle;
    private final Throttle receiveThrottle;
    private final LongAdder readCount = new LongAdder();
    private final LongAdder slowReadCount = new LongAdder();
    private long windowStartMillis;
    private long minQueueingMillis = -1;
    private boolean throttled;
    private double speedup = INITIAL_SPEEDUP;

    /** {@code configuredBytesPerSecond} is 0 for the automatic rate. */
    FileCopyRate(Clock clock, long configuredBytesPerSecond) {
        this.clock = clock;
        automatic = configuredBytesPerSecond == 0;
        sendThrottle = new Throttle(clock, automatic ? MIN_BYTES_PER_SECOND : configuredBytesPerSecond);
        receiveThrottle = new Throttle(clock, automatic ? MIN_BYTES_PER_SECOND : configuredBytesPerSecond);
        windowStartMillis = clock.getMonotonicMillis();
    }

    /** {@code delayMillis} is the part of a store read's latency that is near zero on an idle node. */
    public void recordRead(long delayMillis) {
        readCount.increment();
        if (delayMillis > MAX_READ_DELAY_MILLIS) {
            slowReadCount.increment();
        }
    }

    synchronized void recordQueueing(long queueingMillis) {
        minQueueingMillis = minQueueingMillis < 0 ? queueingMillis : Math.min(minQueueingMillis, queueingMillis);
    }

    /** Returns true while delayed reads or packets keep the rate below its initial value. */
    synchronized boolean isReduced() {
        return speedup < INITIAL_SPEEDUP;
    }

    /** Returns the delay after which {@code byteCount} may be sent. */
    Duration reserveSending(long byteCount) {
        return reserveBytes(sendThrottle, byteCount);
    }

    Duration reserveReceiving(long byteCount) {
        return reserveBytes(receiveThrottle, byteCount);
    }

    private synchronized Duration reserveBytes(Throttle throttle, long byteCount) {
        advanceWindow();
        Duration delay = throttle.reserveUnits(automatic ? (long) (byteCount / speedup) : byteCount);
        throttled |= delay.isPositive();
        return delay;
    }

    private void advanceWindow() {
        long elapsedMillis = clock.getMonotonicMillis() - windowStartMillis;
        if (elapsedMillis < WINDOW_MILLIS) {
            return;
        }
        boolean readsDelayed =
                (double) slowReadCount.sumThenReset() > MAX_SLOW_READ_SHARE * (double) readCount.sumThenReset();
        if (elapsedMillis > EXPIRY_MILLIS) {
            speedup = INITIAL_SPEEDUP;
        } else if (readsDelayed || minQueueingMillis > MAX_QUEUEING_MILLIS) {
            speedup = Math.max(1, speedup * DECREASE_FACTOR);
        } else if (throttled) {
            speedup = Math.min(MAX_SPEEDUP, speedup * GROWTH_FACTOR);
        }
        windowStartMillis += elapsedMillis;
        minQueueingMillis = -1;
        throttled = false;
    }
}
