package com.worthwise.client;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/** The delays between the attempts of one request: exponential with jitter, within a total timeout. */
final class Backoff {
    private static final long MAX_DELAY_MILLIS = 2000;

    private final Sleeper sleeper;
    private final Set<Integer> timedOutGatewayIndexes = new HashSet<>();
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
     * The first timeout on a gateway does not count towards the total, which it could use up before any retry. Only the
     * last of several gateways is exempt from that, because no other is left to try.
     */
    void recordTimeout(int gatewayIndex, int gatewayCount, Duration timeout) {
        if (timedOutGatewayIndexes.add(gatewayIndex) && timedOutGatewayIndexes.size() < Math.max(2, gatewayCount)) {
            deadlineNanos += timeout.toNanos();
        }
    }

    boolean hasTimedOut(int gatewayIndex) {
        return timedOutGatewayIndexes.contains(gatewayIndex);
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
