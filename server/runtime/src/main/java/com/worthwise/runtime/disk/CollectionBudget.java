package com.worthwise.runtime.disk;

import java.util.function.LongSupplier;

/**
 * Limits the disk bandwidth of the blob collections of a node. Thread-safe. While they copy more than their budget, they
 * tolerate more garbage, which lowers the bytes copied for each byte released.
 */
final class CollectionBudget {
    static final double MIN_GARBAGE_RATIO = 0.15;
    static final double MAX_GARBAGE_RATIO = 1.2;
    static final long BYTES_PER_SECOND = 24 << 20;

    private static final long MAX_EXCESS_BYTES = 30 * BYTES_PER_SECOND;
    /** All replicas of a log node flush at once, and their collections would saturate the disk together. */
    private static final int MAX_RUNNING_COUNT = 2;

    private final LongSupplier nanoClock;
    private int runningCount;
    private double excessBytes;
    private long updateNanos;

    CollectionBudget(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        updateNanos = nanoClock.getAsLong();
    }

    synchronized boolean isBusy() {
        return runningCount >= MAX_RUNNING_COUNT;
    }

    synchronized void beginCollection() {
        runningCount++;
    }

    synchronized void endCollection(long copiedBytes) {
        runningCount--;
        addExcessBytes(copiedBytes);
    }

    /** Returns the garbage that a collection may leave, as a share of the live bytes. */
    synchronized double getGarbageRatio() {
        addExcessBytes(0);
        return MIN_GARBAGE_RATIO + (MAX_GARBAGE_RATIO - MIN_GARBAGE_RATIO) * excessBytes / MAX_EXCESS_BYTES;
    }

    private void addExcessBytes(long byteCount) {
        long nowNanos = nanoClock.getAsLong();
        double remainingBytes = Math.max(0, excessBytes - (nowNanos - updateNanos) / 1e9 * BYTES_PER_SECOND);
        excessBytes = Math.min(remainingBytes + byteCount, (double) MAX_EXCESS_BYTES);
        updateNanos = nowNanos;
    }
}
