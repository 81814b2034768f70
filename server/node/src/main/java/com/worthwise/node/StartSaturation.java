package com.worthwise.node;

import com.worthwise.runtime.EventLoop;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * Tells whether a new process has used most of its cores ever since it started, as it does while it compiles its code and
 * catches up under load. Thread-safe.
 */
final class StartSaturation {
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(3);
    private static final double SATURATED_SHARE = 0.6;

    /** Opening the files waits for the disk, so an earlier idle sample does not count. */
    private static final int MIN_SAMPLE_COUNT = 4;

    private static final int MAX_SAMPLE_COUNT = 30;

    private final EventLoop timer;
    private final Supplier<Duration> readCpuTime;
    private final int coreCount;
    private volatile boolean saturated = true;

    StartSaturation(EventLoop timer, Supplier<Duration> readCpuTime, int coreCount) {
        this.timer = timer;
        this.readCpuTime = readCpuTime;
        this.coreCount = coreCount;
    }

    void start() {
        scheduleSample(1);
    }

    boolean isSaturated() {
        return saturated;
    }

    private void scheduleSample(int sampleNumber) {
        Duration startCpuTime = readCpuTime.get();
        timer.schedule(SAMPLE_INTERVAL, () -> {
            double usedCores =
                    (double) readCpuTime.get().minus(startCpuTime).toNanos() / (double) SAMPLE_INTERVAL.toNanos();
            saturated = sampleNumber < MIN_SAMPLE_COUNT
                    || (sampleNumber < MAX_SAMPLE_COUNT && usedCores > SATURATED_SHARE * coreCount);
            if (saturated) {
                scheduleSample(sampleNumber + 1);
            }
        });
    }
}
