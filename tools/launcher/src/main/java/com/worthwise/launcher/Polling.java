package com.worthwise.launcher;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for conditions in other processes. */
public final class Polling {
    private static final Duration INTERVAL = Duration.ofMillis(50);

    private Polling() {}

    /** Returns true as soon as {@code condition} holds, or false after {@code timeout}. */
    public static boolean waitUntil(Duration timeout, BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                return false;
            }
            try {
                Thread.sleep(INTERVAL);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new LaunchException("interrupted while waiting", e);
            }
        }
        return true;
    }
}
