package com.worthwise.index;

/** How a search treats its filter, by the share of the documents that pass it. */
enum Selectivity {
    /** It tests the filter only for the best estimates. */
    BROAD(1, 0.1f),

    /** It tests the filter for each estimate that may be a result. */
    NARROW(1.15f, 0.12f),

    /** Most groups of sign codes have no match, so it tests the filter before it reads them. */
    SELECTIVE(1.7f, 0.12f),

    /** Also, the matches are in few lists or far from the query, so it ranks only the lists that hold one. */
    LOCALIZED(2.4f, 0.08f);

    private static final double MAX_NARROW_SHARE = 0.3;
    private static final double MAX_SELECTIVE_SHARE = 0.08;

    /** Fewer matches are spread over more lists. */
    final float budgetFactor;

    /** The highest mean yield of first rounds at which most searches need no further one. */
    final float easyYield;

    Selectivity(float budgetFactor, float easyYield) {
        this.easyYield = easyYield;
        this.budgetFactor = budgetFactor;
    }

    static Selectivity classifyFilter(int matchCount, int documentCount) {
        if (matchCount < MAX_SELECTIVE_SHARE * documentCount) {
            return SELECTIVE;
        }
        return matchCount < MAX_NARROW_SHARE * documentCount ? NARROW : BROAD;
    }
}
