package com.worthwise.gateway.admission;

import com.worthwise.protocol.message.ContentionReport;
import com.worthwise.protocol.message.LatencyCounts;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * What the nodes report about one suspect in one period.
 *
 * @param costShare the suspects' highest share of a node's measured cost, among the nodes where it is at least a third and this
 *     suspect is a part of it; 0 if there is no such node
 * @param othersActive true if some node has measured a cost of another workspace
 * @param counts the other workspaces' searches and other requests, on such nodes and on all nodes
 */
record Contention(double costShare, boolean othersActive, List<LatencyCounts> counts) {
    private static final double MIN_TOTAL_SHARE = 1.0 / 3;
    private static final double MIN_OWN_SHARE = 1.0 / 32;

    /** A workspace whose requests queue behind a flood is no suspect, if the flood costs this many times as much. */
    private static final int MAX_COST_RATIO = 4;

    boolean isDominant() {
        return costShare > 0;
    }

    /** Returns true if over a quarter of the other workspaces' requests of one kind are slow. */
    boolean areOthersSlow() {
        return counts.stream().anyMatch(kindCounts -> 4 * kindCounts.getSlowCount() > kindCounts.getRequestCount());
    }

    /** Returns the highest share of late requests among the kinds. */
    double computeLateShare() {
        return counts.stream()
                .mapToDouble(kindCounts -> (double) kindCounts.getLateCount() / kindCounts.getRequestCount())
                .max()
                .orElse(0);
    }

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
                        && computeShare(report, suspectIndexes) >= MIN_TOTAL_SHARE)
                .toList();
        return new Contention(
                dominated.stream()
                        .mapToDouble(report -> computeShare(report, suspectIndexes))
                        .max()
                        .orElse(0),
                reports.stream().anyMatch(report -> report.getTotalBusyNanos() > report.getBusyNanos(index)),
                Stream.<Function<ContentionReport, LatencyCounts>>of(
                                ContentionReport::getSearches, ContentionReport::getOtherRequests)
                        .flatMap(getCounts -> Stream.of(sumCounts(dominated, getCounts), sumCounts(reports, getCounts)))
                        .filter(counts -> counts.getRequestCount() > 0)
                        .toList());
    }

    private static double computeShare(ContentionReport report, List<Integer> indexes) {
        return (double) indexes.stream().mapToLong(report::getBusyNanos).sum() / (double) report.getTotalBusyNanos();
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
