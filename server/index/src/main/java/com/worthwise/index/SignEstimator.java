package com.worthwise.index;

/** Estimates the scores of one query from sign codes, as integer distances of up to 17 bits that fall as the score rises. */
interface SignEstimator {
    /** Writes the distance of each entry of {@code list}. */
    void computeDistances(CodeList list, long[] distances);

    /** Returns the cosine similarity that {@code distance} suggests. */
    float estimateScore(long distance);

    /** Returns the standard error of {@link #estimateScore}. */
    float getStandardError();

    /** Returns the difference of distances that corresponds to {@code scoreDifference}. */
    int convertToDistance(float scoreDifference);
}
