package com.worthwise.testkit.bench;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The effect of one of the {@link ExternalFaults} on the requests that were scheduled until the next one. The requests that
 * were sent to the faulted machine's own gateway count in the last two components only.
 *
 * @param degradedSearchPercent at most 1 if the p99 of the searches kept its limit
 * @param failedSearchCount includes partial responses
 */
public record ExternalFaultReport(
        String name,
        double startSeconds,
        double degradedSearchSeconds,
        double degradedWriteSeconds,
        double degradedSearchPercent,
        long failedSearchCount,
        long failedWriteCount,
        long ownGatewayRequestCount,
        long ownGatewayDegradedCount) {

    static List<ExternalFaultReport> fromMeasurements(RunMeasurements run) {
        List<Map.Entry<String, Long>> faults =
                new ArrayList<>(run.plan().externalFaults().startMillisByName().entrySet());
        faults.sort(Map.Entry.comparingByValue());
        List<ExternalFaultReport> reports = new ArrayList<>();
        int endWindow = run.getWindows(Series.SEARCHES).length;
        for (Map.Entry<String, Long> fault : faults.reversed()) {
            int startWindow =
                    Math.clamp((fault.getValue() - FaultReport.LEAD_MILLIS) / Series.WINDOW_MILLIS, 0, endWindow);
            reports.addFirst(
                    new Period(run, startWindow, endWindow, true).createReport(fault.getKey(), fault.getValue()));
            endWindow = startWindow;
        }
        return reports;
    }

    List<Rule> evaluateRules() {
        return List.of(
                Rule.requireAtMost(name + ".search_seconds", degradedSearchSeconds, 1, 0),
                Rule.requireAtMost(name + ".write_seconds", degradedWriteSeconds, 2, 0),
                Rule.requireAtMost(name + ".failed_searches", (double) failedSearchCount, 0, 0));
    }

    record Period(RunMeasurements run, int startWindow, int endWindow, boolean excludesOwnGateways) {
        ExternalFaultReport createReport(String name, long startMillis) {
            long[] searches = subtractSeries(Series.SEARCHES, Series.OWN_GATEWAY_SEARCHES);
            long[] degradedSearches = subtractSeries(Series.DEGRADED_SEARCHES, Series.OWN_GATEWAY_DEGRADED_SEARCHES);
            return new ExternalFaultReport(
                    name,
                    startMillis / 1e3,
                    DegradedInterval.sumSeconds(DegradedInterval.findIntervals(searches, degradedSearches)),
                    DegradedInterval.sumSeconds(DegradedInterval.findIntervals(
                            subtractSeries(Series.WRITES, Series.OWN_GATEWAY_WRITES),
                            subtractSeries(Series.DEGRADED_WRITES, Series.OWN_GATEWAY_DEGRADED_WRITES))),
                    100.0
                            * Arrays.stream(degradedSearches).sum()
                            / Math.max(1, Arrays.stream(searches).sum()),
                    Arrays.stream(subtractSeries(Series.FAILED_SEARCHES, Series.OWN_GATEWAY_FAILED_SEARCHES))
                                    .sum()
                            + sumSeries(Series.PARTIAL_SEARCHES),
                    Arrays.stream(subtractSeries(Series.FAILED_WRITES, Series.OWN_GATEWAY_FAILED_WRITES))
                            .sum(),
                    sumSeries(Series.OWN_GATEWAY_SEARCHES) + sumSeries(Series.OWN_GATEWAY_WRITES),
                    sumSeries(Series.OWN_GATEWAY_DEGRADED_SEARCHES) + sumSeries(Series.OWN_GATEWAY_DEGRADED_WRITES));
        }

        private long sumSeries(Series name) {
            return Arrays.stream(run.getWindows(name), startWindow, endWindow).sum();
        }

        private long[] subtractSeries(Series total, Series part) {
            return IntStream.range(startWindow, endWindow)
                    .mapToLong(window ->
                            run.getWindows(total)[window] - (excludesOwnGateways ? run.getWindows(part)[window] : 0))
                    .toArray();
        }
    }
}
