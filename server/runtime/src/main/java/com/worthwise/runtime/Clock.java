package com.worthwise.runtime;

/** The time source of a node. */
public interface Clock {
    /** Returns nanoseconds from an arbitrary origin. The value never decreases within one process. */
    long getMonotonicNanos();

    /** Returns milliseconds since the Unix epoch. The value can jump in either direction. */
    long getWallClockMillis();

    /**
     * Returns the CPU time of the calling platform thread, from an arbitrary origin. A clock of a simulated machine, whose
     * threads never wait for a core, returns its monotonic time.
     */
    default long getThreadCpuNanos() {
        return getMonotonicNanos();
    }

    /** Like {@link #getWallClockMillis}, with the best resolution that the clock has. */
    default long getWallClockNanos() {
        return getWallClockMillis() * 1_000_000;
    }

    default long getMonotonicMillis() {
        return Math.floorDiv(getMonotonicNanos(), 1_000_000);
    }
}
