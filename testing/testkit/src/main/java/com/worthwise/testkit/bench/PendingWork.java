package com.worthwise.testkit.bench;

import com.worthwise.launcher.Polling;
import com.worthwise.runtime.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Counts unfinished futures and keeps the first failure, so that a bug in a callback cannot go unnoticed. */
final class PendingWork {
    private final AtomicLong pendingCount = new AtomicLong();
    private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();

    void trackFuture(CompletableFuture<?> future) {
        pendingCount.incrementAndGet();
        future.whenComplete((_, failure) -> {
            if (failure != null) {
                firstFailure.compareAndSet(null, Futures.unwrapFailure(failure));
            }
            pendingCount.decrementAndGet();
        });
    }

    void throwIfFailed() {
        Throwable failure = firstFailure.get();
        if (failure != null) {
            throw new IllegalStateException("the load generator failed", failure);
        }
    }

    /** Returns whether all futures completed within {@code timeout}. */
    boolean pollUntilDone(Duration timeout) {
        boolean isDone = Polling.waitUntil(timeout, () -> pendingCount.get() == 0);
        throwIfFailed();
        return isDone;
    }

    void waitUntilDone(Duration timeout) {
        if (!pollUntilDone(timeout)) {
            throw new BenchmarkException(pendingCount + " requests are unfinished after " + timeout.toSeconds() + " s");
        }
    }
}
