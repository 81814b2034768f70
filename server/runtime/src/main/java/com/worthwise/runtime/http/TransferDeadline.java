package com.worthwise.runtime.http;

import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Ends the transfer of a body that holds memory for too long. Confined to the thread of its connection. */
final class TransferDeadline {
    static final long MIN_BYTES_PER_SECOND = 16 << 10;
    static final long MAX_SECONDS = 240;

    private static final long CHECK_INTERVAL_SECONDS = 60;

    private final EventExecutor executor;
    private final LongSupplier transferredBytes;
    private final Runnable onExpiry;
    private Future<?> check;
    private long elapsedSeconds;

    TransferDeadline(EventExecutor executor, LongSupplier transferredBytes, Runnable onExpiry) {
        this.executor = executor;
        this.transferredBytes = transferredBytes;
        this.onExpiry = onExpiry;
        check = scheduleCheck();
    }

    void cancel() {
        check.cancel(false);
    }

    private Future<?> scheduleCheck() {
        return executor.schedule(this::checkProgress, CHECK_INTERVAL_SECONDS, TimeUnit.SECONDS);
    }

    private void checkProgress() {
        elapsedSeconds += CHECK_INTERVAL_SECONDS;
        if (elapsedSeconds >= MAX_SECONDS || transferredBytes.getAsLong() < MIN_BYTES_PER_SECOND * elapsedSeconds) {
            onExpiry.run();
        } else {
            check = scheduleCheck();
        }
    }
}
