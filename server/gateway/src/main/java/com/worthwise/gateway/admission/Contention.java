package com.worthwise.gateway.admission;

import com.worthwise.protocol.message.ContentionReport;
import java.util.function.Function;
import com.worthwise.protocol.message.LatencyCounts;
import java.util.List;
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

    static Contention fromReports(List<ContentionReport> reports, int suspectIndex) {
        List<ContentionReport> dominated = reports.stream()
                .filter(report -> report.getShares(suspectIndex) >= MIN_OWN_SHARE
                        && report.getSharesList().stream().mapToDouble(share -> share).sum() >= MIN_TOTAL_SHARE)
                .toList();
        return new Contention(
                !dominated.isEmpty(),
                Stream.<Function<ContentionReport, LatencyCounts>>of(ContentionReport::getSearches, ContentionReport::getOtherRequests)
                        .map(getCounts -> {
                            LatencyCounts counts = sumCounts(dominated, getCounts);
                            return counts.getRequestCount() > 0 ? counts : sumCounts(reports, getCounts);
                        })
                        .filter(counts -> counts.getRequestCount() > 0)
                        .toList());
    }

    private static LatencyCounts sumCounts(List<ContentionReport> reports, Function<ContentionReport, LatencyCounts> getCounts) {
        return reports.stream()
                .map(getCounts)
                .reduce(LatencyCounts.getDefaultInstance(), (left, right) -> LatencyCounts.newBuilder()
                        .setRequestCount(left.getRequestCount() + right.getRequestCount())
                        .setSlowCount(left.getSlowCount() + right.getSlowCount())
                        .setLateCount(left.getLateCount() + right.getLateCount())
                        .build());
    }
}
