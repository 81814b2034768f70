package com.worthwise.simulator;

import com.worthwise.runtime.Clock;
import java.time.Duration;

/** A clock that a test advances by itself, for a class that needs no {@link Simulation}. Both times start at 0. */
public final class ManualClock implements Clock {
    private long nowNanos;

    public void advanceTime(Duration duration) {
        nowNanos += duration.toNanos();
    }

    @Override
    public long getMonotonicNanos() {
        return nowNanos;
    }

    @Override
    public long getWallClockMillis() {
        return getMonotonicMillis();
    }
}
