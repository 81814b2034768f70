package com.worthwise.runtime;

import java.time.Duration;

/** Limits the combined rate of requests whose cost, such as bytes or time, is known only afterwards. Thread-safe. */
public final class Throttle {
    private final Clock clock;
    private final double nanosPerUnit;
    private long nextFreeNanos = Long.MIN_VALUE;

    public Throttle(Clock clock, long unitsPerSecond) {
        this.clock = clock;
        nanosPerUnit = 1e9 / Math.max(1, unitsPerSecond);
    }

    /** Charges {@code unitCount} for a request sent at {@code requestNanos}, and returns the delay of the next one. */
    public synchronized Duration chargeUnits(long unitCount, long requestNanos) {
        if (unitCount <= 0) {
            return Duration.ZERO;
        }
        nextFreeNanos = Math.max(nextFreeNanos, requestNanos) + (long) (unitCount * nanosPerUnit);
        return Duration.ofNanos(Math.max(0, nextFreeNanos - clock.getMonotonicNanos()));
    }
}
