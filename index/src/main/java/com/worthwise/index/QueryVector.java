package com.worthwise.index;

/** A query, prepared once for scoring full codes and sign codes. Immutable. */
public final class QueryVector {
    private final VectorCodec.CodeScorer scorer;
    private final BitPlanes coarsePlanes;
    private final long maxCoarseProduct;
    private final float signScale;
    private final float standardError;

    QueryVector(VectorCodec.CodeScorer scorer, BitPlanes coarsePlanes) {
        this.scorer = scorer;
        this.coarsePlanes = coarsePlanes;
        maxCoarseProduct = coarsePlanes.getMaxInnerProduct(1);
        int dimensions = coarsePlanes.getWordsPerPlane() * Long.SIZE;
        // After the rotation, the inner product of a unit vector with its own signs is close to sqrt(2 * d / pi).
        signScale = coarsePlanes.scale() / (float) Math.sqrt(2 * dimensions / Math.PI);
        standardError = (float) Math.sqrt((Math.PI / 2 - 1) / dimensions);
    }

    /** Returns the cosine similarity, from -1 to 1, to the vector whose code is at {@code offset}. */
    public float scoreCode(byte[] code, int offset) {
        return Math.clamp(scorer.scoreCode(code, offset), -1f, 1f);
    }

    BitPlanes getCoarsePlanes() {
        return coarsePlanes;
    }

    /** Returns the cosine similarity that a result of {@link Kernels#computeQueryDistances} suggests. */
    float estimateScore(long distance) {
        return (float) (maxCoarseProduct - 2 * distance) * signScale;
    }

    /** Returns the standard error of {@link #estimateScore}. */
    float getStandardError() {
        return standardError;
    }

    /** Returns the difference of distances that corresponds to {@code scoreDifference}. */
    int convertToDistance(float scoreDifference) {
        return signScale == 0 ? 0 : (int) (scoreDifference / (2 * signScale));
    }
}
