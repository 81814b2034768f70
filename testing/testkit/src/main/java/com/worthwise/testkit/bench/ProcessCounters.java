package com.worthwise.testkit.bench;

import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The increases of one process's counters since its first sample, across restarts of the process. */
final class ProcessCounters {
    private final Map<String, Double> totalsByName = new TreeMap<>();
    private @Nullable Map<String, Double> lastValuesByName;
    private long lastSampleNanos;
    private long periodStartNanos;

    /** Starts a measurement. If the process misses the sample at this time, its next increase counts only in proportion. */
    void startPeriod(long nanos) {
        periodStartNanos = nanos;
    }

    void addSample(Map<String, Double> valuesByName, long nanos) {
        // The first sample has the values of the process's whole life.
        Map<String, Double> previous = Objects.requireNonNullElse(lastValuesByName, valuesByName);
        double share = periodStartNanos == lastSampleNanos
                ? 1
                : (double) (nanos - periodStartNanos) / Math.max(1, nanos - lastSampleNanos);
        valuesByName.forEach((name, value) -> {
            double increase = value - previous.getOrDefault(name, 0.0);
            totalsByName.merge(name, share * (increase >= 0 ? increase : value), Double::sum);
        });
        lastValuesByName = valuesByName;
        lastSampleNanos = nanos;
        periodStartNanos = nanos;
    }

    boolean hasSample() {
        return lastValuesByName != null;
    }

    double getTotal(String name) {
        return totalsByName.getOrDefault(name, 0.0);
    }

    Map<String, Double> getTotals() {
        return totalsByName;
    }
}
