package com.worthwise.runtime.timing;

/**
 * The factor by which the delays of the write path grow with the CPU utilization. Each round of writes has a fixed cost in wake-ups,
 * messages and fsyncs, so spare CPU buys latency, and scarce CPU is saved by larger batches.
 */
public final class BatchScale {
    /** Up to this utilization, no stage waits for further work. */
    private static final double MAX_IDLE_UTILIZATION = 0.25;

    private static final double MAX_SPARE_UTILIZATION = 0.5;
    private static final double MAX_BUSY_UTILIZATION = 0.6;

    public static final int MAX_FACTOR = 4;

    private BatchScale() {}

    /** Returns 0 for an idle node, and otherwise 1, 2 or {@link #MAX_FACTOR}. {@code cpuUtilization} is from 0 to 1. */
    public static int computeFactor(double cpuUtilization) {
        if (cpuUtilization <= MAX_SPARE_UTILIZATION) {
            return cpuUtilization <= MAX_IDLE_UTILIZATION ? 0 : 1;
        }
        return cpuUtilization <= MAX_BUSY_UTILIZATION ? 2 : MAX_FACTOR;
    }
}
