package com.worthwise.runtime;

/** The time source of a node. */
public interface Clock {
    /** Returns nanoseconds from an arbitrary origin. The value never decreases within one process. */
    long getMonotonicNanos();

    /** Returns milliseconds since the Unix epoch. The value can jump in either direction. */
    long getWallClockMillis();

    default long getMonotonicMillis() {
        return Math.floorDiv(getMonotonicNanos(), 1_000_000);
    }
}
