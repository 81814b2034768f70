package com.worthwise.routing.queue;

import java.util.ArrayDeque;
import java.util.Deque;

/** The recent values of a counter that never decreases, with a resolution of 1/32 of its span. Not thread-safe. */
public final class CounterHistory {
    private static final int SAMPLES_PER_SPAN = 32;

    private final long spanMillis;
    private final Deque<Sample> samples = new ArrayDeque<>();
    private long value;
    private long earlierValue;

    /** The value that the counter had reached by {@code endMillis}. */
    private static final class Sample {
        final long endMillis;
        long value;

        Sample(long endMillis) {
            this.endMillis = endMillis;
        }
    }

    public CounterHistory(long spanMillis, long initialValue) {
        this.spanMillis = spanMillis;
        value = initialValue;
        earlierValue = initialValue;
    }

    public long getValue() {
        return value;
    }

    /** Raises the counter to {@code newValue}. A lower one is ignored. */
    public void recordValue(long newValue, long nowMillis) {
        if (newValue <= value) {
            return;
        }
        value = newValue;
        if (samples.isEmpty() || samples.getLast().endMillis < nowMillis) {
            removeOldSamples(nowMillis);
            samples.addLast(new Sample(nowMillis + spanMillis / SAMPLES_PER_SPAN));
        }
        samples.getLast().value = newValue;
    }

    /** Returns a value that the counter had reached one span before {@code nowMillis}. */
    public long getEarlierValue(long nowMillis) {
        removeOldSamples(nowMillis);
        return earlierValue;
    }

    private void removeOldSamples(long nowMillis) {
        while (!samples.isEmpty() && samples.getFirst().endMillis <= nowMillis - spanMillis) {
            earlierValue = samples.removeFirst().value;
        }
    }
}
