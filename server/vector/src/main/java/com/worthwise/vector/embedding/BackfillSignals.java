package com.worthwise.vector.embedding;

import com.worthwise.runtime.Clock;
import java.time.Duration;

/** What limits the backfills of one node: its share of the rate limit, and whether edits or searches are delayed. Thread-safe. */
public final class BackfillSignals {
    /** The lag of a healthy replica exceeds the coalescing interval by less than this. */
    private static final Duration LAG_MARGIN = Duration.ofSeconds(1);

    private final Clock clock;
    private final long maxLagMillis;

    /** It is 0 until the controller has answered, so that a restart cannot exceed a limit. */
    private volatile double chunksPerSecond;

    private volatile long congestionMillis = Long.MIN_VALUE;

    public BackfillSignals(Clock clock, Duration coalescingInterval) {
        this.clock = clock;
        maxLagMillis = coalescingInterval.plus(LAG_MARGIN).toMillis();
    }

    /** A {@code maxChunksPerSecond} of 0 removes the limit. */
    public void setRateLimit(double maxChunksPerSecond) {
        chunksPerSecond = maxChunksPerSecond > 0 ? maxChunksPerSecond : Double.POSITIVE_INFINITY;
    }

    /** Records the lag of a replica that serves searches. */
    public void recordLag(long lagMillis) {
        if (lagMillis > maxLagMillis) {
            recordCongestion();
        }
    }

    public void recordCongestion() {
        congestionMillis = clock.getMonotonicMillis();
    }

    double getChunksPerSecond() {
        return chunksPerSecond;
    }

    boolean hasCongestionSince(long startMillis) {
        return congestionMillis >= startMillis;
    }
}
