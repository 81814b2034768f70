package com.worthwise.index;

/**
 * The moving average of the yield of the first rounds of recent searches, which tells how well the lists fit the data and
 * its queries. Thread-safe.
 */
final class QueryDifficulty {
    private static final int AVERAGED_COUNT = 512;

    /** Until searches have shown otherwise, the data counts as difficult. */
    private volatile float meanYield = 0.5f;

    private int searchCount = 1;

    float getMeanYield() {
        return meanYield;
    }

    synchronized void recordYield(float yield) {
        searchCount = Math.min(searchCount + 1, AVERAGED_COUNT);
        meanYield += (yield - meanYield) / (float) searchCount;
    }
}
