package com.worthwise.runtime.timing;

import java.time.Duration;

/** The delay before another attempt: {@code firstDelay}, doubled for each further failure, up to {@code maxDelay}. */
public record RetryPolicy(Duration firstDelay, Duration maxDelay) {
    /** For a call that a client's request waits for. */
    public static final RetryPolicy FOREGROUND = ofMillis(10, 200);

    /** For replication and maintenance. The maximum bounds how late they notice that a peer has returned. */
    public static final RetryPolicy BACKGROUND = ofMillis(100, 400);

    public RetryPolicy {
        if (!firstDelay.isPositive() || maxDelay.compareTo(firstDelay) < 0) {
            throw new IllegalArgumentException(
                    "expected 0 < firstDelay <= maxDelay: firstDelay=" + firstDelay + " maxDelay=" + maxDelay);
        }
    }

    public static RetryPolicy ofMillis(long firstDelayMillis, long maxDelayMillis) {
        return new RetryPolicy(Duration.ofMillis(firstDelayMillis), Duration.ofMillis(maxDelayMillis));
    }

    /** Returns the delay after {@code failureCount} consecutive failures. A count below 1 counts as 1. */
    public Duration getDelay(long failureCount) {
        long firstNanos = firstDelay.toNanos();
        int exponent = Math.clamp(failureCount - 1, 0, Long.numberOfLeadingZeros(firstNanos) - 1);
        return Duration.ofNanos(Math.min(firstNanos << exponent, maxDelay.toNanos()));
    }
}
