package com.worthwise.store;

import java.util.concurrent.Semaphore;

/**
 * Bounds the heap that the replicas of one store on a node hold while they build and commit write batches. Thread-safe.
 *
 * <p>A writer divides its work into parts of {@link #getMaxPartBytes}, which share the capacity. A document is committed
 * atomically, so its part can exceed any capacity. Parts above half of it run one at a time, and delay no smaller one.
 */
public final class ApplyBudget {
    private static final long MAX_PART_BYTES = 8 << 20;
    private static final int MIN_CONCURRENT_PART_COUNT = 4;

    /** A part below the capacity divided by this never waits, so ordinary edits are independent of other replicas. */
    private static final int UNCOUNTED_PART_DIVISOR = 64;

    private static final int BYTES_PER_PERMIT = 1024;

    private final long capacityBytes;
    private final Semaphore sharedPermits;
    private final Semaphore oversizedPermit = new Semaphore(1, true);

    public ApplyBudget(long capacityBytes) {
        this.capacityBytes = capacityBytes;
        sharedPermits = new Semaphore(countPermits(capacityBytes), true);
    }

    public long getMaxPartBytes() {
        return Math.min(MAX_PART_BYTES, capacityBytes / MIN_CONCURRENT_PART_COUNT);
    }

    /** Blocks until {@code sizeBytes} are free, and holds them while it runs {@code part}, which must not call this method. */
    public void runPart(long sizeBytes, Runnable part) {
        if (sizeBytes < capacityBytes / UNCOUNTED_PART_DIVISOR) {
            part.run();
            return;
        }
        boolean oversized = sizeBytes > capacityBytes / 2;
        Semaphore permits = oversized ? oversizedPermit : sharedPermits;
        int permitCount = oversized ? 1 : countPermits(sizeBytes);
        permits.acquireUninterruptibly(permitCount);
        try {
            part.run();
        } finally {
            permits.release(permitCount);
        }
    }

    private static int countPermits(long sizeBytes) {
        return Math.toIntExact(sizeBytes / BYTES_PER_PERMIT);
    }
}
