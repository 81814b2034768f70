package com.worthwise.client;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/** The delays between the attempts of one request: exponential with jitter, within a total timeout. */
final class Backoff {
    private static final long MAX_DELAY_MILLIS = 2000;

    private final Sleeper sleeper;
    private final long deadlineNanos;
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
