package com.worthwise.index;

import java.util.ArrayList;
import java.util.List;

/**
 * Encodes a stream of vectors, and adds a refinement to their codes while unrelated vectors of the stream are similar.
 * The scores of such a model lie so close together that the error of a plain code would reorder them. Thread-safe.
 */
public final class AdaptiveEncoder {
    static final double MIN_MEAN_SIMILARITY = 0.4;

    /** The mean similarity is a moving average over about this many vectors. */
    private static final int AVERAGED_COUNT = 32;

    /** Neighbors in the stream are often chunks of one page, so vectors are compared with much earlier ones. */
    private static final int REFERENCE_INTERVAL = 251;

    private static final int MAX_REFERENCE_COUNT = 32;

    private final VectorCodec codec;
    private final List<long[]> referenceSignCodes = new ArrayList<>();
    private long vectorCount;
    private double meanSimilarity;

    public AdaptiveEncoder(VectorCodec codec) {
        this.codec = codec;
    }

    /** Returns a plain or refined code of {@code vector}, whose components must be finite. */
    public byte[] encodeVector(float[] vector) {
        float[] rotated = codec.rotateVector(vector);
        byte[] code = codec.encodeRotatedVector(rotated);
        return updateMeanSimilarity(codec.readSignCode(code, 0)) < MIN_MEAN_SIMILARITY
                ? code
                : codec.refineCode(code, rotated);
    }

    /** Returns a refined code, whatever the stream's similarity. */
    public byte[] encodeRefinedVector(float[] vector) {
        return codec.encodeRefinedVector(vector);
    }

    private synchronized double updateMeanSimilarity(long[] signCode) {
        if (!referenceSignCodes.isEmpty()) {
            long[] reference = referenceSignCodes.get(Math.floorMod(vectorCount, referenceSignCodes.size()));
            double similarity = StrictMath.sin(Math.PI / 2 * BitPlanes.computeSignCosine(signCode, reference));
            meanSimilarity += (similarity - meanSimilarity) / AVERAGED_COUNT;
        }
        if (vectorCount++ % REFERENCE_INTERVAL == 0) {
            if (referenceSignCodes.size() == MAX_REFERENCE_COUNT) {
                referenceSignCodes.removeFirst();
            }
            referenceSignCodes.add(signCode);
        }
        return meanSimilarity;
    }
}
