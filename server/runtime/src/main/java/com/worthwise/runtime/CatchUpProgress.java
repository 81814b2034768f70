package com.worthwise.runtime;

/**
 * Divides the batches of one catch-up into backlog and new writes. Throttling only the backlog lets the catch-up end at
 * any write rate. Not thread-safe.
 */
public final class CatchUpProgress {
    private long minBacklogCount = Long.MAX_VALUE;

    /**
     * Returns the share, from 0 to 1, of the versions in ({@code afterVersion}, {@code throughVersion}] by which the
     * distance to {@code sourceVersion} is shorter than ever before.
     */
    public double recordBatch(long afterVersion, long throughVersion, long sourceVersion) {
        long previousCount = Math.min(minBacklogCount, sourceVersion - afterVersion);
        minBacklogCount = Math.min(previousCount, sourceVersion - throughVersion);
        return (double) (previousCount - minBacklogCount) / Math.max(1, throughVersion - afterVersion);
    }
}
