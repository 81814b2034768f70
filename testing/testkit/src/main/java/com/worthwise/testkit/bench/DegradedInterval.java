package com.worthwise.testkit.bench;

import java.util.ArrayList;
import java.util.List;

/**
 * Consecutive 100 ms windows in each of which over 1% of the scheduled requests were degraded.
 *
 * @param startMillis counted from the end of the warm-up
 */
public record DegradedInterval(long startMillis, long durationMillis, long requestCount, long degradedCount) {
    static List<DegradedInterval> findIntervals(long[] requestCounts, long[] degradedCounts) {
        List<DegradedInterval> intervals = new ArrayList<>();
        for (int window = 0; window < requestCounts.length; window++) {
            if (100 * degradedCounts[window] <= requestCounts[window]) {
                continue;
            }
            long startMillis = (long) window * Series.WINDOW_MILLIS;
            boolean isAdjacent = !intervals.isEmpty()
                    && intervals.getLast().startMillis + intervals.getLast().durationMillis == startMillis;
            DegradedInterval previous =
                    isAdjacent ? intervals.removeLast() : new DegradedInterval(startMillis, 0, 0, 0);
            intervals.add(new DegradedInterval(
                    previous.startMillis,
                    previous.durationMillis + Series.WINDOW_MILLIS,
                    previous.requestCount + requestCounts[window],
                    previous.degradedCount + degradedCounts[window]));
        }
        return intervals;
    }

    static double sumSeconds(List<DegradedInterval> intervals) {
        return intervals.stream().mapToLong(DegradedInterval::durationMillis).sum() / 1e3;
    }
}
