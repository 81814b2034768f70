package com.worthwise.cli.transfer;

import java.time.Duration;

/** Bounds how long one write of an import waits for an unavailable cluster. Not thread-safe. */
final class OutageTimer {
    static final Duration RESEND_DELAY = Duration.ofSeconds(1);

    /** Also the minimum number of attempts, because one that meets a silent gateway can take longer than all timeouts. */
    private static final int RETRY_TIMEOUT_COUNT = 5;

    private final Duration maxOutage;
    private long startNanos = System.nanoTime();
    private int failureCount;

    OutageTimer(Duration retryTimeout) {
        maxOutage = retryTimeout.multipliedBy(RETRY_TIMEOUT_COUNT);
    }

    /** Records the end of an attempt, and returns whether another may follow. */
    boolean recordAttempt(boolean unavailable) {
        if (!unavailable) {
            startNanos = System.nanoTime();
            failureCount = 0;
            return true;
        }
        return ++failureCount < RETRY_TIMEOUT_COUNT
                || Duration.ofNanos(System.nanoTime() - startNanos).compareTo(maxOutage) < 0;
    }
}
