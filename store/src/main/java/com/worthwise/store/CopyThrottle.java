package com.worthwise.store;

import com.worthwise.runtime.Clock;
import java.time.Duration;

/** Limits the rate at which the replicas of one store on a node copy rows. Thread-safe. */
final class CopyThrottle {
    private final Clock clock;
    private final double nanosPerByte;
    private long nextFreeNanos = Long.MIN_VALUE;

    CopyThrottle(Clock clock, long bytesPerSecond) {
        this.clock = clock;
        nanosPerByte = 1e9 / Math.max(1, bytesPerSecond);
    }

    /** Charges {@code byteCount} bytes requested at {@code requestNanos}, and returns the delay of the next request. */
    synchronized Duration chargeBytes(long byteCount, long requestNanos) {
        nextFreeNanos = Math.max(nextFreeNanos, requestNanos) + (long) (byteCount * nanosPerByte);
        return Duration.ofNanos(Math.max(0, nextFreeNanos - clock.getMonotonicNanos()));
    }
}
