package com.worthwise.index;

import java.util.ArrayList;
import java.util.List;

/**
 * Encodes a stream of vectors, and adds a refinement to their codes while unrelated vectors of the stream are similar,
 * or all are as dissimilar as random ones. The best scores then lie so close together that the error of a plain code would reorder them. Thread-safe.
 */
public final class AdaptiveEncoder {
    static final double MIN_MEAN_SIMILARITY = 0.4;

    /** The mean similarity is a moving average over about this many vectors. */
    private static final int AVERAGED_COUNT = 32;

    /** The mean squared cosine of signs, relative to that of random vectors, below which a stream has no structure. */
    private static final double MIN_RELATIVE_VARIANCE = 1.2;

    private static final int MIN_VARIANCE_SAMPLE_COUNT = 1024;
    private static final int MAX_VARIANCE_SAMPLE_COUNT = 4096;

    /** Plain codes with this many bits rank random vectors at a recall above 0.95. */
    private static final int SUFFICIENT_BIT_COUNT = 7;

    /** Neighbors in the stream are often chunks of one page, so vectors are compared with much earlier ones. */
    private static final int REFERENCE_INTERVAL = 251;

    private static final int MAX_REFERENCE_COUNT = 32;

    private final VectorCodec codec;
    private final List<long[]> referenceSignCodes = new ArrayList<>();
    private long vectorCount;
    private double meanSimilarity;
    private double relativeVariance;

    public AdaptiveEncoder(VectorCodec codec) {
        this.codec = codec;
    }

    /** Returns a plain or refined code of {@code vector}, whose components must be finite. */
    public byte[] encodeVector(float[] vector) {
        float[] rotated = codec.rotateVector(vector);
        byte[] code = codec.encodeRotatedVector(rotated);
        return needsRefinement(codec.readSignCode(code, 0)) ? codec.refineCode(code, rotated) : code;
    }

    /** Returns a refined code, whatever the stream's similarity. */
    public byte[] encodeRefinedVector(float[] vector) {
        return codec.encodeRefinedVector(vector);
    }

    /** Also adds {@code signCode} to the statistics. */
    private synchronized boolean needsRefinement(long[] signCode) {
        if (!referenceSignCodes.isEmpty()) {
            long[] reference = referenceSignCodes.get(Math.floorMod(vectorCount, referenceSignCodes.size()));
            double signCosine = BitPlanes.computeSignCosine(signCode, reference);
            meanSimilarity += (StrictMath.sin(Math.PI / 2 * signCosine) - meanSimilarity) / AVERAGED_COUNT;
            relativeVariance += (signCosine * signCosine * signCode.length * Long.SIZE - relativeVariance)
                    / (double) Math.min(vectorCount, MAX_VARIANCE_SAMPLE_COUNT);
        }
        if (vectorCount++ % REFERENCE_INTERVAL == 0) {
            if (referenceSignCodes.size() == MAX_REFERENCE_COUNT) {
                referenceSignCodes.removeFirst();
            }
            referenceSignCodes.add(signCode);
        }
        boolean unstructured = vectorCount > MIN_VARIANCE_SAMPLE_COUNT && relativeVariance < MIN_RELATIVE_VARIANCE;
        return meanSimilarity >= MIN_MEAN_SIMILARITY
                || (unstructured && codec.getBitsPerDimension() < SUFFICIENT_BIT_COUNT);
    }
}
