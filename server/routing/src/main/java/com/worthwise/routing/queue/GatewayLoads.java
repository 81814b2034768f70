package com.worthwise.routing.queue;

import java.util.HashMap;
import java.util.Map;

/**
 * Combines what the gateways report about their admission. One gateway cannot tell a saturated cluster from its own slow machine, and
 * one that refuses nothing does not know that the others refuse for it. Not thread-safe.
 */
public final class GatewayLoads {
    /** A report counts for this long, and so does an overload, which bridges the seconds in which a gateway happens to refuse little. */
    private static final long REPORT_MILLIS = 3000;

    /** Below 1, so that the limits can fall together. */
    private static final double MIN_LIMIT_SHARE = 0.75;

    private final Map<String, Report> reportsByAddress = new HashMap<>();

    private record Report(long endMillis, long overloadEndMillis, double limit) {}

    /**
     * What every gateway is told.
     *
     * @param overloaded true if most gateways refuse requests for all partitions
     * @param minLimit the limit on running requests below which no gateway should stay. Infinite if most gateways need none.
     */
    public record Summary(boolean overloaded, double minLimit) {
        public static final Summary UNKNOWN = new Summary(false, 0);
    }

    /** {@code limit} is infinite for a gateway without a limit, and 0 for one without searches. */
    public void recordReport(String address, boolean overloaded, double limit, long nowMillis) {
        Report previous = reportsByAddress.get(address);
        long endMillis = nowMillis + REPORT_MILLIS;
        long previousEndMillis = previous == null ? nowMillis : previous.overloadEndMillis();
        reportsByAddress.put(address, new Report(endMillis, overloaded ? endMillis : previousEndMillis, limit));
    }

    public Summary computeSummary(long nowMillis) {
        reportsByAddress.values().removeIf(report -> report.endMillis() <= nowMillis);
        int overloadedCount = 0;
        int unlimitedCount = 0;
        int limitedCount = 0;
        double limitSum = 0;
        for (Report report : reportsByAddress.values()) {
            overloadedCount += report.overloadEndMillis() > nowMillis ? 1 : 0;
            if (Double.isInfinite(report.limit())) {
                unlimitedCount++;
            } else if (report.limit() > 0) {
                limitedCount++;
                limitSum += report.limit();
            }
        }
        return new Summary(
                2 * overloadedCount > reportsByAddress.size(),
                unlimitedCount > limitedCount
                        ? Double.POSITIVE_INFINITY
                        : MIN_LIMIT_SHARE * limitSum / Math.max(1, limitedCount));
    }
}
