package com.worthwise.runtime;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** Measures the CPU utilization when it is asked, at most once a second. Thread-safe. */
final class CpuSampler {
    private static final long INTERVAL_NANOS = 1_000_000_000;

    private final Clock clock;
    private final OperatingSystemMXBean system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    private long sampleNanos;
    private long sampleCpuNanos = system.getProcessCpuTime();
    private double utilization;
    private double processCoreCount;

    CpuSampler(Clock clock) {
        this.clock = clock;
        sampleNanos = clock.getMonotonicNanos();
    }

    /** Returns the number of cores that this process keeps busy. */
    synchronized double getProcessCoreCount() {
        getUtilization();
        return processCoreCount;
    }

    /** Returns the utilization of the machine or container, or that of the cores which this process may use if that is higher. */
    synchronized double getUtilization() {
        long elapsedNanos = clock.getMonotonicNanos() - sampleNanos;
        if (elapsedNanos >= INTERVAL_NANOS) {
            long cpuNanos = system.getProcessCpuTime();
            double coreCount = (double) (cpuNanos - sampleCpuNanos) / elapsedNanos;
            processCoreCount = coreCount;
            // getCpuLoad is negative if it is unknown.
            utilization = Math.clamp(Math.max(system.getCpuLoad(), coreCount / system.getAvailableProcessors()), 0, 1);
            sampleNanos += elapsedNanos;
            sampleCpuNanos = cpuNanos;
        }
        return utilization;
    }
}
