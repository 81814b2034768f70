package com.worthwise.runtime;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** The clocks of the operating system. */
public final class SystemClock implements Clock {
    @Override
    public long getThreadCpuNanos() {
        return Threads.BEAN.getCurrentThreadCpuTime();
    }

    @Override
    public long getMonotonicNanos() {
        return System.nanoTime();
    }

    @Override
    public long getWallClockMillis() {
        return System.currentTimeMillis();
    }

    /** Defers loading the management classes, which commands of the client never need. */
    private static final class Threads {
        static final ThreadMXBean BEAN = ManagementFactory.getThreadMXBean();
    }

    @Override
    public long getWallClockNanos() {
        return ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now());
    }
}
