package com.worthwise.gateway.admission;

import com.worthwise.protocol.message.ContentionReport;
import com.worthwise.protocol.message.LatencyCounts;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * What the nodes report about one suspect in one period.
 *
 * @param dominant true if the suspects cause at least a third of some node's measured cost, and this one is a part of that
 * @param counts the other workspaces' searches and other requests, on such nodes if they had any
 */
record Contention(boolean dominant, List<LatencyCounts> counts) {
    private static final double MIN_TOTAL_SHARE = 1.0 / 3;
    private static final double MIN_OWN_SHARE = 1.0 / 32;

    /** A workspace whose requests queue behind a flood is no suspect, if the flood costs this many times as much. */
    private static final int MAX_COST_RATIO = 4;

    /** Returns true if the workspace at {@code index} of the request costs some node about as much as the most costly one does any. */
    static boolean isCostly(List<ContentionReport> reports, int index) {
        long maxNanos = reports.stream()
                .mapToLong(ContentionReport::getMaxBusyNanos)
                .max()
                .orElse(0);
        return reports.stream().anyMatch(report -> MAX_COST_RATIO * report.getBusyNanos(index) > maxNanos);
    }

    /** {@code suspectIndexes} and {@code index} refer to the workspaces of the request. */
    static Contention fromReports(List<ContentionReport> reports, List<Integer> suspectIndexes, int index) {
        List<ContentionReport> dominated = reports.stream()
                .filter(report -> suspectIndexes.contains(index)
                        && (double) report.getBusyNanos(index) > MIN_OWN_SHARE * (double) report.getTotalBusyNanos()
                        && (double) suspectIndexes.stream()
                                        .mapToLong(report::getBusyNanos)
                                        .sum()
                                >= MIN_TOTAL_SHARE * (double) report.getTotalBusyNanos())
                .toList();
        return new Contention(
                !dominated.isEmpty(),
                Stream.<Function<ContentionReport, LatencyCounts>>of(
                                ContentionReport::getSearches, ContentionReport::getOtherRequests)
                        .map(getCounts -> {
                            LatencyCounts counts = sumCounts(dominated, getCounts);
                            return counts.getRequestCount() > 0 ? counts : sumCounts(reports, getCounts);
                        })
                        .filter(counts -> counts.getRequestCount() > 0)
                        .toList());
    }

    private static LatencyCounts sumCounts(
            List<ContentionReport> reports, Function<ContentionReport, LatencyCounts> getCounts) {
        return reports.stream()
                .map(getCounts)
                .reduce(
                        LatencyCounts.getDefaultInstance(),
                        (left, right) -> LatencyCounts.newBuilder()
                                .setRequestCount(left.getRequestCount() + right.getRequestCount())
                                .setSlowCount(left.getSlowCount() + right.getSlowCount())
                                .setLateCount(left.getLateCount() + right.getLateCount())
                                .build());
    }
}
