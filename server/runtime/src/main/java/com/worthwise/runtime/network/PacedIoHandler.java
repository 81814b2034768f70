package com.worthwise.runtime.network;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Limits how often a network thread polls, as a network card coalesces interrupts. While the thread sleeps between two
 * polls, nobody pays for waking it, and the frames for one peer accumulate into one system call.
 *
 * <p>A token bucket lets a burst of polls through without delay, so a lightly loaded node adds no latency. A thread with
 * more than one interval of work for each poll never sleeps.
 */
final class PacedIoHandler implements IoHandler {
    private static final int BURST_POLL_COUNT = 32;

    private final IoHandler delegate;
    private final LongSupplier intervalSource;
    private long nextPollNanos = System.nanoTime();

    /** {@code intervalSource} returns the current interval in nanoseconds. */
    PacedIoHandler(IoHandler delegate, LongSupplier intervalSource) {
        this.delegate = delegate;
        this.intervalSource = intervalSource;
    }

    @Override
    public int run(IoHandlerContext context) {
        long intervalNanos = intervalSource.getAsLong();
        if (intervalNanos > 0 && context.canBlock()) {
            long nowNanos = System.nanoTime();
            if (nextPollNanos - nowNanos > 0) {
                // Polling on multiples of the interval makes the threads of a machine wake together.
                LockSupport.parkNanos(intervalNanos - Math.floorMod(nowNanos, intervalNanos));
            }
            nextPollNanos =
                    Math.clamp(nextPollNanos, nowNanos - BURST_POLL_COUNT * intervalNanos, nowNanos + intervalNanos)
                            + intervalNanos;
        }
        return delegate.run(context);
    }

    @Override
    public void initialize() {
        delegate.initialize();
    }

    @Override
    public void prepareToDestroy() {
        delegate.prepareToDestroy();
    }

    @Override
    public void destroy() {
        delegate.destroy();
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return new RetainedRegistration(delegate.register(handle));
    }

    @Override
    public void wakeup() {
        delegate.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return delegate.isCompatible(handleType);
    }
}
