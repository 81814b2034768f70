package com.worthwise.index;

/**
 * Decides which bands one search reads. The density of results in a band falls with its list's rank, with its position
 * in the list, with its cosine to the centroid, and steeply with the gap between the score that its centroid predicts and the score that a result needs.
 * All scores are cosines beside the mean direction.
 */
final class StopRule {
    /** The fewest best estimates by which the rule judges, since a handful would be too small a sample. */
    private static final int MIN_SAMPLE_COUNT = 32;

    private static final int WORKSPACE_SAMPLE_COUNT = 50;

    /** The yield at which a search stops, up to a mean of {@link Selectivity#easyYield}. */
    private static final float MAX_FINAL_YIELD = 0.45f;

    /** The yield at which a search of difficult data stops. */
    private static final float MIN_FINAL_YIELD = 0.07f;

    private static final double EASE_EXPONENT = 5;

    /**
     * The codes of an undivided workspace from which a search of easy data starts no further round. Otherwise the few queries that
     * relate to no list would cost a third of the CPU of a very large workspace.
     */
    private static final double MAX_EASY_CODE_COUNT = 5_000_000;

    /** The first budget for {@link #REFERENCE_LIST_COUNT} lists. More lists divide a topic further, and get more. */
    private static final float REFERENCE_BUDGET = 280;

    private static final float MIN_BUDGET = 185;

    private static final double REFERENCE_LIST_COUNT = 2000;
    private static final double LIST_COUNT_EXPONENT = 0.5;

    /** Lists below their usual length hold a smaller share of the results, and are cheaper to read. */
    private static final double SHORTNESS_EXPONENT = 0.2;

    private static final double MAX_SHORTNESS = 4;

    /** Lists predict the results less well if chunks are far from their centroids, so a lower outlier cosine raises the budget. */
    private static final float REFERENCE_OUTLIER_COSINE = 0.5f;

    private static final float MIN_OUTLIER_COSINE = 0.2f;

    /** The budget of a reduced scan of easy data, relative to that of a full one. See journal/reduced-scans.md. */
    private static final float REDUCED_BUDGET_SHARE = 0.25f;

    /** Limits a reduced scan to about twice its median length. */
    private static final float REDUCED_CODES_PER_BUDGET = 600;

    private static final float SECONDARY_COST = 8;
    private static final float REFERENCE_COSINE = 0.6f;
    private static final float REFERENCE_GAP = 0.24f;
    private static final float GAP_OFFSET = 0.04f;
    private static final float MIN_GAP = 0.02f;

    private static final double SCORE_EXPONENT = 10;
    private static final float[] BAND_COSTS = new float[CodeList.BAND_COUNT];

    static {
        for (int band = 0; band < BAND_COSTS.length; band++) {
            BAND_COSTS[band] = (float) Math.sqrt((band + 0.5) / BAND_COSTS.length);
        }
    }

    private final float bestCentroidScore;
    private final float minBandCosine;
    private final float maxYield;
    private final float reducedBudgetShare;
    private double maxCodeCount;
    private float budget;
    private float requiredScore = Float.NEGATIVE_INFINITY;
    private float scoreFactor = Float.POSITIVE_INFINITY;

    StopRule(
            float bestCentroidScore,
            InvertedFile file,
            Selectivity selectivity,
            float meanYield,
            double workspaceShare) {
        Codebook codebook = file.codebook;
        double listCount = codebook.centroids.getCount();
        double shortness =
                Math.clamp(CodebookTrainer.ENTRIES_PER_CENTROID * listCount / file.getEntryCount(), 1, MAX_SHORTNESS);
        double sizeFactor = StrictMath.pow(listCount / REFERENCE_LIST_COUNT, LIST_COUNT_EXPONENT)
                * StrictMath.pow(shortness, SHORTNESS_EXPONENT);
        float spreadFactor = REFERENCE_OUTLIER_COSINE
                / Math.clamp(codebook.calibration.outlierCosine(), MIN_OUTLIER_COSINE, REFERENCE_OUTLIER_COSINE);
        budget = Math.max(MIN_BUDGET, REFERENCE_BUDGET * (float) sizeFactor) * spreadFactor * selectivity.budgetFactor;
        float ease = Math.min(1, selectivity.easyYield / meanYield);
        reducedBudgetShare = selectivity == Selectivity.LOCALIZED ? 1 : REDUCED_BUDGET_SHARE / (ease * ease);
        maxYield = Math.max(MIN_FINAL_YIELD, MAX_FINAL_YIELD * (float) StrictMath.pow(ease, EASE_EXPONENT));
        maxCodeCount = selectivity == Selectivity.LOCALIZED
                ? Double.POSITIVE_INFINITY
                : MAX_EASY_CODE_COUNT * Math.sqrt(workspaceShare) / StrictMath.pow(ease, 2 * EASE_EXPONENT);
        this.bestCentroidScore = bestCentroidScore;
        minBandCosine = codebook.calibration.getNovelCosine();
    }

    static int computeSampleCount(double workspaceShare) {
        return Math.max(MIN_SAMPLE_COUNT, (int) (WORKSPACE_SAMPLE_COUNT * workspaceShare));
    }

    /** {@code yield} is the share of the sample that the scan found last, for each factor of e by which it grew. */
    boolean hasConverged(float yield, int codeCount) {
        return yield <= maxYield || codeCount >= maxCodeCount;
    }

    /** For a query whose results the lists do not predict, although they are related to it. */
    void removeCodeLimit() {
        maxCodeCount = Double.POSITIVE_INFINITY;
    }

    boolean isDifficult() {
        return maxYield <= MIN_FINAL_YIELD;
    }

    /** Prepares a scan of one short round, or returns false if the lists predict the results too badly for that. */
    boolean tryReduceBudget() {
        budget *= Math.min(1, reducedBudgetShare);
        return reducedBudgetShare < 1;
    }

    /** Returns true if a reduced scan must end after {@code codeCount} codes. It never does before its sample is full. */
    boolean exceedsReducedLimit(int codeCount) {
        return requiredScore > Float.NEGATIVE_INFINITY && (float) codeCount > REDUCED_CODES_PER_BUDGET * budget;
    }

    void doubleBudget() {
        budget *= 2;
    }

    /** {@code score} is the lowest estimate in the sample, or negative infinity while the sample is not full. */
    void setRequiredScore(float score) {
        if (score > requiredScore) {
            requiredScore = score;
            scoreFactor = (float) StrictMath.exp(SCORE_EXPONENT * Math.max(-0.5, score - bestCentroidScore));
        }
    }

    /** Returns the number of bands of {@code list} to read, at least {@code readCount}. {@code rank} starts at 1. */
    int countBands(CodeList list, int readCount, int rank, float centroidScore, boolean secondary) {
        float maxCost = budget * scoreFactor / ((float) rank * (secondary ? SECONDARY_COST : 1));
        int band = readCount;
        for (; band < CodeList.BAND_COUNT; band++) {
            if (computeCost(band, centroidScore, list.getBandCosine(band)) > maxCost) {
                break;
            }
        }
        return band;
    }

    /** Returns true if no list from {@code rank} on, with at most {@code centroidScore}, has a band to read. */
    boolean isBeyondBudget(int rank, float centroidScore) {
        // The logarithm of the cost is concave in the cosine, so its minimum is at one end.
        float score = Math.max(0, centroidScore);
        return (float) rank * Math.min(computeCost(0, score, minBandCosine), computeCost(0, score, 1))
                > budget * scoreFactor;
    }

    private float computeCost(int band, float centroidScore, float cosine) {
        float gap = Math.max(MIN_GAP, requiredScore + GAP_OFFSET - centroidScore * cosine) / REFERENCE_GAP;
        float closeness = (1 + cosine) / (1 + REFERENCE_COSINE);
        return BAND_COSTS[band] * gap * gap * gap * gap * closeness * closeness * closeness;
    }
}
