package com.worthwise.index;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;

/**
 * Encodes vectors of one dimension count for cosine scoring. Immutable.
 *
 * <pre>
 * plain code   = bit planes of the rotated vector, the signs first | scale (float32), all little-endian
 * refined code = plain code | two bit planes of its error | their scale
 * </pre>
 *
 * The standard error of a score is about {@code 2 / (2^bits * sqrt(dimensions))}, and a quarter of that with a
 * refined code. A refinement of zeros has no effect, so a plain code can be padded.
 */
public final class VectorCodec {
    public static final int MAX_DIMENSIONS = 8192;

    private static final int QUERY_PLANE_COUNT = 8;
    private static final int REFINEMENT_PLANE_COUNT = 2;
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
        shifts = createShifts(planeCount, wordsPerPlane);
    }

    public int getDimensions() {
        return dimensions;
    }

    public int getBitsPerDimension() {
        return planeCount;
    }

    /** Returns the size of a plain code. */
    public int getCodeBytes() {
        return shifts.length * Long.BYTES + Float.BYTES;
    }

    public int getRefinedCodeBytes() {
        return getCodeBytes() + REFINEMENT_PLANE_COUNT * wordsPerPlane * Long.BYTES + Float.BYTES;
    }

    public boolean isCodeSize(int sizeBytes) {
        return sizeBytes == getCodeBytes() || sizeBytes == getRefinedCodeBytes();
    }

    /** Returns the plain code of {@code vector}, whose components must be finite. Its length does not affect scores. */
    public byte[] encodeVector(float[] vector) {
        return encodeRotatedVector(rotateVector(vector));
    }

    /** Returns the refined code of {@code vector}, or the plain one if that has no error. */
    public byte[] encodeRefinedVector(float[] vector) {
        float[] rotated = rotateVector(vector);
        return refineCode(encodeRotatedVector(rotated), rotated);
    }

    /** Returns true if the code from {@code offset} to the end of {@code bytes} has a refinement that is not padding. */
    boolean isRefined(byte[] bytes, int offset) {
        return bytes.length - offset == getRefinedCodeBytes()
                && (float) FLOAT_VIEW.get(bytes, bytes.length - Float.BYTES) != 0;
    }

    public QueryVector prepareQuery(float[] vector) {
        return prepareQuery(FloatBuffer.wrap(vector));
    }

    /** It consumes {@code vector}. */
    public QueryVector prepareQuery(FloatBuffer vector) {
        float[] rotated = rotateVector(vector);
        BitPlanes planes = BitPlanes.quantizeVector(rotated, QUERY_PLANE_COUNT);
        return new QueryVector(this, planes);
    }

    /** Returns the first plane of the code at {@code offset}. */
    long[] readSignCode(byte[] code, int offset) {
        return readWords(code, offset, wordsPerPlane);
    }

    BitPlanes readPlanes(byte[] code, int offset) {
        return new BitPlanes(readWords(code, offset, shifts.length), planeCount, readScale(code, offset));
    }

    float readScale(byte[] code, int offset) {
        return (float) FLOAT_VIEW.get(code, offset + shifts.length * Long.BYTES);
    }

    int getWordsPerPlane() {
        return wordsPerPlane;
    }

    byte[] encodeRotatedVector(float[] rotated) {
        byte[] code = new byte[getCodeBytes()];
        writePlanes(BitPlanes.quantizeVector(rotated, planeCount), 1, code, 0);
        return code;
    }

    /** Returns the refined code of {@code rotated}, whose plain code is {@code code}. */
    byte[] refineCode(byte[] code, float[] rotated) {
        float norm = (float) Math.sqrt(BitPlanes.computeInnerProduct(rotated, rotated));
        if (norm == 0) {
            return code;
        }
        BitPlanes planes = readPlanes(code, 0);
        float[] error = planes.decodeUnitVector();
        float decodedNorm = norm / BitPlanes.computeInnerProduct(error, rotated);
        for (int index = 0; index < error.length; index++) {
            error[index] = rotated[index] / norm - decodedNorm * error[index];
        }
        BitPlanes refinement = BitPlanes.quantizeVector(error, REFINEMENT_PLANE_COUNT);
        float[] direction = refinement.decodeUnitVector();
        float squaredError = BitPlanes.computeInnerProduct(error, error);
        if (squaredError == 0) {
            return code;
        }
        // The remaining error is made orthogonal to the vector, so that it hardly affects the scores of similar ones.
        float excess = squaredError
                / BitPlanes.computeInnerProduct(direction, error)
                * BitPlanes.computeInnerProduct(direction, rotated)
                / norm;
        byte[] refined = new byte[getRefinedCodeBytes()];
        writePlanes(planes, 1 - excess, refined, 0);
        writePlanes(refinement, (float) Math.sqrt(squaredError), refined, code.length);
        return refined;
    }

    CodeScorer createScorer(BitPlanes query) {
        return createScorer(query, shifts);
    }

    private CodeScorer createScorer(BitPlanes query, long[] codeShifts) {
        long[] repeatedWords = new long[query.planeCount() * codeShifts.length];
        for (int start = 0; start < repeatedWords.length; start += wordsPerPlane) {
            System.arraycopy(
                    query.words(), start / codeShifts.length * wordsPerPlane, repeatedWords, start, wordsPerPlane);
        }
        return new CodeScorer(
                codeShifts, repeatedWords, query.getMaxInnerProduct(codeShifts.length / wordsPerPlane), query.scale());
    }

    CodeScorer createRefinementScorer(BitPlanes query) {
        return createScorer(query, REFINEMENT_PLANE_COUNT);
    }

    CodeScorer createScorer(BitPlanes query, int codePlaneCount) {
        return createScorer(query, createShifts(codePlaneCount, wordsPerPlane));
    }

    private static long[] createShifts(int planeCount, int wordsPerPlane) {
        long[] shifts = new long[planeCount * wordsPerPlane];
        for (int wordIndex = 0; wordIndex < shifts.length; wordIndex++) {
            shifts[wordIndex] = planeCount - 1L - wordIndex / wordsPerPlane;
        }
        return shifts;
    }

    private static void writePlanes(BitPlanes planes, float norm, byte[] code, int offset) {
        long[] words = planes.words();
        for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
            BitPlanes.LONG_VIEW.set(code, offset + wordIndex * Long.BYTES, words[wordIndex]);
        }
        FLOAT_VIEW.set(code, offset + words.length * Long.BYTES, planes.scale() * norm);
    }

    private static long[] readWords(byte[] code, int offset, int wordCount) {
        long[] words = new long[wordCount];
        for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
            words[wordIndex] = (long) BitPlanes.LONG_VIEW.get(code, offset + wordIndex * Long.BYTES);
        }
        return words;
    }

    /** The thread's next call overwrites the result. */
    float[] rotateVector(float[] vector) {
        return rotateVector(FloatBuffer.wrap(vector));
    }

    private float[] rotateVector(FloatBuffer vector) {
        if (vector.remaining() != dimensions) {
            throw new IllegalArgumentException(
                    "vector has " + vector.remaining() + " dimensions: expected " + dimensions);
        }
        return rotation.rotateVector(vector);
    }

    /** Computes the inner products of one quantized vector with codes. */
    record CodeScorer(long[] shifts, long[] queryWords, long maxInnerProduct, float queryScale) {
        float scoreCode(byte[] code, int offset) {
            return computeProduct(code, offset) * (float) FLOAT_VIEW.get(code, offset + shifts.length * Long.BYTES);
        }

        /** Returns the inner product with the integer coordinates of a code, which needs no scale. */
        float computeProduct(byte[] code, int offset) {
            long distance = KernelSelection.getCodeKernels().computeCodeDistance(code, offset, shifts, queryWords);
            return (float) (maxInnerProduct - 2 * distance) * queryScale;
        }
    }
}
