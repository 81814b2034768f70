package com.worthwise.vector.pending;

/**
 * The failed embedder calls of one pending chunk. It is kept with the chunk, because a handover of the shard withdraws the chunk
 * from the scheduler. The scheduler's lock guards it.
 */
public final class FailureHistory {
    public final long firstFailureMillis;

    /** The most chunks, all of one workspace, in the next call with this chunk. It is 0 if the chunk may share any call. */
    public int maxBatchSize;

    /** The failed calls that had only the current input and began after a successful call. */
    public int soloFailureCount;

    /** The part of {@link #soloFailureCount} that was counted in {@link #evidenceGeneration}. */
    public int consistentFailureCount;

    public long evidenceGeneration;

    /** The outages of the server that directly followed a call with only this chunk. */
    public int crashCount;

    /** True once those outages are no coincidence. */
    public boolean crashesServer;

    public FailureHistory(long firstFailureMillis) {
        this.firstFailureMillis = firstFailureMillis;
    }
}
