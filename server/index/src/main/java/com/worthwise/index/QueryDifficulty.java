package com.worthwise.index;

/**
 * The moving average of the yield of the first rounds of recent searches, which tells how well the lists fit the data and
 * its queries. Thread-safe.
 */
final class QueryDifficulty {
    private static final int AVERAGED_COUNT = 512;

    /** A reduced scan records no yield, so one in this many of them is a full one instead. */
    private static final int FULL_SCAN_INTERVAL = 64;

    /** Until searches have shown otherwise, the data counts as difficult. */
    private volatile float meanYield = 0.5f;

    private int searchCount = 1;
    private int reducedScanCount;

    float getMeanYield() {
        return meanYield;
    }

    /** Counts a request for a reduced scan, and returns true if it must be a full one to keep the average current. */
    synchronized boolean needsFullScan() {
        reducedScanCount = (reducedScanCount + 1) % FULL_SCAN_INTERVAL;
        return reducedScanCount == 0;
    }

    synchronized void recordYield(float yield) {
        searchCount = Math.min(searchCount + 1, AVERAGED_COUNT);
        meanYield += (yield - meanYield) / (float) searchCount;
    }
}
