package com.worthwise.runtime;

import java.util.concurrent.atomic.LongAdder;

/** Tells a rate controller whether the store reads of its latest window were delayed. Thread-safe. */
public final class SlowReadCounter {
    private static final double MAX_SLOW_READ_SHARE = 0.01;

    private final long maxDelayMillis;
    private final LongAdder readCount = new LongAdder();
    private final LongAdder slowReadCount = new LongAdder();

    public SlowReadCounter(long maxDelayMillis) {
        this.maxDelayMillis = maxDelayMillis;
    }

    public void recordRead(long delayMillis) {
        readCount.increment();
        if (delayMillis > maxDelayMillis) {
            slowReadCount.increment();
        }
    }

    /** Starts the next window, and returns true if over 1% of the last one's reads exceeded {@code maxDelayMillis}. */
    public boolean endWindow() {
        return (double) slowReadCount.sumThenReset() > MAX_SLOW_READ_SHARE * (double) readCount.sumThenReset();
    }
}
