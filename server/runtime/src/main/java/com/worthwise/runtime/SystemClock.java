package com.worthwise.runtime;

/** The clocks of the operating system. */
public final class SystemClock implements Clock {
    @Override
    public long getMonotonicNanos() {
        return System.nanoTime();
    }

    @Override
    public long getWallClockMillis() {
        return System.currentTimeMillis();
    }
}
