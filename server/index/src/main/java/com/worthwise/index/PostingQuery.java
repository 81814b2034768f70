package com.worthwise.index;

/**
 * The arguments of {@link Kernels#estimatePostings}, in fixed-point arithmetic so that all kernels agree.
 *
 * <pre>estimate = meanWeight * meanFactor + centroidWeight * centroidFactor + signWeight * (signOffset + distance * distanceFactor)</pre>
 *
 * The {@link PostingBatch} has {@code centroidFactor}. A posting matches if its estimate reaches {@code minEstimate}, or with {@code signWeight * marginFactor} reaches {@code minBound}.
 */
final class PostingQuery {
    /** The four planes of the query. */
    final long[] words;

    long meanFactor;
    long signOffset;
    long distanceFactor;
    long marginFactor;
    long minEstimate;
    long minBound;

    PostingQuery(long[] words) {
        this.words = words;
    }
}
