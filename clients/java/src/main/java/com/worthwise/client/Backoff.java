package com.worthwise.client;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/** The delays between the attempts of one request: exponential with jitter, within a total timeout. */
final class Backoff {
    private static final long MAX_DELAY_MILLIS = 2000;

    private final Sleeper sleeper;
    private final Map<Integer, Integer> failureCountsByGatewayIndex = new HashMap<>();
    private long deadlineNanos;
    private long delayMillis = 50;

    @FunctionalInterface
    interface Sleeper {
        void sleepFor(Duration delay) throws InterruptedException;
    }

    Backoff(Duration retryTimeout, Sleeper sleeper) {
        this.sleeper = sleeper;
        deadlineNanos = System.nanoTime() + retryTimeout.toNanos();
    }

    /**
     * Records a lost response or a 5xx. One such attempt could use up the total timeout, so the first on each gateway does
     * not count while another gateway is left to try. Nor does the first timeout of a single URL, which may be a proxy's.
     */
    void recordFailure(int gatewayIndex, int gatewayCount, long elapsedNanos, boolean timedOut) {
        if (failureCountsByGatewayIndex.merge(gatewayIndex, 1, Integer::sum) == 1
                && (failureCountsByGatewayIndex.size() < gatewayCount || (timedOut && gatewayCount == 1))) {
            deadlineNanos += elapsedNanos;
        }
    }

    int getFailureCount(int gatewayIndex) {
        return failureCountsByGatewayIndex.getOrDefault(gatewayIndex, 0);
    }

    /**
     * Sleeps for at least {@code retryAfter}. Returns false if the next attempt would begin after the timeout, or if the
     * thread is interrupted.
     */
    boolean sleepBeforeRetry(Duration retryAfter) {
        Duration delay = retryAfter.plusMillis(ThreadLocalRandom.current().nextLong(delayMillis / 2, delayMillis));
        delayMillis = Math.min(2 * delayMillis, MAX_DELAY_MILLIS);
        if (delay.toNanos() > deadlineNanos - System.nanoTime()) {
            return false;
        }
        try {
            sleeper.sleepFor(delay);
            return true;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
    }
}
