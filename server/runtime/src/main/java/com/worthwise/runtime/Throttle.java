package com.worthwise.runtime;

import java.time.Duration;

/** Limits the combined rate of requests by their cost, such as bytes or time. Thread-safe. */
public final class Throttle {
    /** The unused time that a reservation may make up for, so that rounded timers do not lower the rate. */
    private static final long BURST_NANOS = 10_000_000;

    private final Clock clock;
    private final double nanosPerUnit;
    private long nextFreeNanos = Long.MIN_VALUE;

    public Throttle(Clock clock, long unitsPerSecond) {
        this.clock = clock;
        nanosPerUnit = 1e9 / Math.max(1, unitsPerSecond);
    }

    /** Charges {@code unitCount} for a request whose cost is known in advance, and returns the delay of that request. */
    public synchronized Duration reserveUnits(long unitCount) {
        long nowNanos = clock.getMonotonicNanos();
        long startNanos = Math.max(nextFreeNanos, nowNanos - BURST_NANOS);
        nextFreeNanos = startNanos + (long) (unitCount * nanosPerUnit);
        return Duration.ofNanos(Math.max(0, startNanos - nowNanos));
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
