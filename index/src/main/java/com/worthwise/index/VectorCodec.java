package com.worthwise.index;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Encodes vectors of one dimension count for cosine scoring. Immutable.
 *
 * <pre>code = bit planes of the rotated vector, the signs first | scale (float32), all little-endian</pre>
 *
 * The standard error of a score is about {@code 2 / (2^bits * sqrt(dimensions))}.
 */
public final class VectorCodec {
    public static final int MAX_DIMENSIONS = 8192;

    private static final int QUERY_PLANE_COUNT = 8;
    private static final VarHandle FLOAT_VIEW =
            MethodHandles.byteArrayViewVarHandle(float[].class, ByteOrder.LITTLE_ENDIAN);

    private final int dimensions;
    private final int planeCount;
    private final int wordsPerPlane;
    private final Rotation rotation;
    private final long[] shifts;

    /** Uses the fewest bits, at least 6, at which an error of 0.01 is seven standard errors or more. */
    public VectorCodec(int dimensions) {
        this(dimensions, dimensions > 512 ? 6 : dimensions > 128 ? 7 : 8);
    }

    public VectorCodec(int dimensions, int bitsPerDimension) {
        if (dimensions < 1 || dimensions > MAX_DIMENSIONS || bitsPerDimension < 1 || bitsPerDimension > Byte.SIZE) {
            throw new IllegalArgumentException("dimensions=" + dimensions + " bitsPerDimension=" + bitsPerDimension
                    + ": expected 1 to " + MAX_DIMENSIONS + " dimensions and 1 to 8 bits");
        }
        this.dimensions = dimensions;
        planeCount = bitsPerDimension;
        wordsPerPlane = Math.ceilDiv(dimensions, Long.SIZE);
        rotation = new Rotation(wordsPerPlane * Long.SIZE);
        shifts = new long[planeCount * wordsPerPlane];
        for (int wordIndex = 0; wordIndex < shifts.length; wordIndex++) {
            shifts[wordIndex] = planeCount - 1L - wordIndex / wordsPerPlane;
        }
    }

    public int getDimensions() {
        return dimensions;
    }

    public int getBitsPerDimension() {
        return planeCount;
    }

    public int getCodeBytes() {
        return shifts.length * Long.BYTES + Float.BYTES;
    }

    /** Returns the code of {@code vector}, whose components must be finite. Its length does not affect scores. */
    public byte[] encodeVector(float[] vector) {
        return encodeRotatedVector(rotateVector(vector));
    }

    public QueryVector prepareQuery(float[] vector) {
        float[] rotated = rotateVector(vector);
        return new QueryVector(
                createScorer(BitPlanes.quantizeVector(rotated, QUERY_PLANE_COUNT)),
                BitPlanes.quantizeVector(rotated, Kernels.COARSE_PLANE_COUNT));
    }

    /** Returns the first plane of the code at {@code offset}. */
    public long[] readSignCode(byte[] code, int offset) {
        long[] signCode = new long[wordsPerPlane];
        for (int wordIndex = 0; wordIndex < wordsPerPlane; wordIndex++) {
            signCode[wordIndex] = (long) BitPlanes.LONG_VIEW.get(code, offset + wordIndex * Long.BYTES);
        }
        return signCode;
    }

    int getWordsPerPlane() {
        return wordsPerPlane;
    }

    byte[] encodeRotatedVector(float[] rotated) {
        BitPlanes planes = BitPlanes.quantizeVector(rotated, planeCount);
        byte[] code = new byte[getCodeBytes()];
        for (int wordIndex = 0; wordIndex < shifts.length; wordIndex++) {
            BitPlanes.LONG_VIEW.set(code, wordIndex * Long.BYTES, planes.words()[wordIndex]);
        }
        FLOAT_VIEW.set(code, shifts.length * Long.BYTES, planes.scale());
        return code;
    }

    CodeScorer createScorer(BitPlanes query) {
        long[] repeatedWords = new long[query.planeCount() * shifts.length];
        for (int start = 0; start < repeatedWords.length; start += wordsPerPlane) {
            System.arraycopy(query.words(), start / shifts.length * wordsPerPlane, repeatedWords, start, wordsPerPlane);
        }
        return new CodeScorer(shifts, repeatedWords, query.getMaxInnerProduct(planeCount), query.scale());
    }

    private float[] rotateVector(float[] vector) {
        if (vector.length != dimensions) {
            throw new IllegalArgumentException("vector has " + vector.length + " dimensions: expected " + dimensions);
        }
        return rotation.rotateVector(vector);
    }

    /** Computes the inner products of one quantized vector with codes. */
    record CodeScorer(long[] shifts, long[] queryWords, long maxInnerProduct, float queryScale) {
        float scoreCode(byte[] code, int offset) {
            long distance = KernelSelection.getCodeKernels().computeCodeDistance(code, offset, shifts, queryWords);
            float codeScale = (float) FLOAT_VIEW.get(code, offset + shifts.length * Long.BYTES);
            return (float) (maxInnerProduct - 2 * distance) * codeScale * queryScale;
        }
    }
}
