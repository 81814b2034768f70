package com.worthwise.index;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;

/**
 * Estimates the scores of one query from one or two bit planes of stored codes, on one thread.
 *
 * <pre>
 * sign plane   = the sign codes of a set of vectors, interleaved as {@link Kernels} reads them
 * second plane = for each vector: one bit for each coordinate | scale (float32), all little-endian
 * </pre>
 *
 * The second bit tells whether a coordinate exceeds a quarter of the largest one. That is near the best 2-bit quantizer
 * of a Gaussian, unlike the second plane of the full code, whose threshold is half of the largest.
 */
public final class PlaneEstimator {
    private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final ValueLayout.OfFloat FLOAT =
            ValueLayout.JAVA_FLOAT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle ARRAY_LONG =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int BLOCK_SIZE = 4 * Kernels.GROUP_SIZE;

    // The variances of estimates, times the dimension count: for orthogonal vectors, and for equal ones.
    private static final double SIGN_VARIANCE = Math.PI / 2 - 1;
    private static final double TWO_PLANE_VARIANCE = 0.16;
    private static final double EQUAL_VECTOR_VARIANCE = 0.06;

    /** The cosine between a rotated vector and its two planes, which differs by about 0.01 between vectors. */
    private static final double TWO_PLANE_COSINE = 0.935;

    private final CoarseQuery query;
    private final long[] queryWords;
    private final int wordCount;
    private final long[] blockWords;
    private final long[] blockDistances = new long[BLOCK_SIZE];

    public PlaneEstimator(QueryVector queryVector) {
        query = queryVector.getCoarseQuery();
        queryWords = query.getPlanes().words();
        wordCount = query.getPlanes().getWordsPerPlane();
        blockWords = new long[BLOCK_SIZE * wordCount];
    }

    public static int getSignPlaneBytes(VectorCodec codec, int vectorCount) {
        return Kernels.roundUpToGroup(vectorCount) * codec.getWordsPerPlane() * Long.BYTES;
    }

    public static int getSecondPlaneBytes(VectorCodec codec, int vectorCount) {
        return vectorCount * (codec.getWordsPerPlane() * Long.BYTES + Float.BYTES);
    }

    /** Writes the full code at {@code offset}, which must have three planes or more, to {@code position} of both planes. */
    public static void writePlanes(
            VectorCodec codec,
            byte[] code,
            int offset,
            int position,
            MemorySegment signPlane,
            MemorySegment secondPlane) {
        BitPlanes planes = codec.readPlanes(code, offset);
        long[] words = planes.words();
        int wordCount = codec.getWordsPerPlane();
        long secondOffset = getSecondPlaneBytes(codec, position);
        long distance = 0;
        for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
            long signs = words[wordIndex];
            long second = signs ^ ((signs ^ words[wordCount + wordIndex]) & (signs ^ words[2 * wordCount + wordIndex]));
            signPlane.setAtIndex(
                    LONG, Kernels.getWordOffset(position, wordCount) + (long) wordIndex * Kernels.GROUP_SIZE, signs);
            secondPlane.set(LONG, secondOffset + (long) wordIndex * Long.BYTES, second);
            long sum = 0;
            for (int index = wordIndex; index < words.length; index += wordCount) {
                sum = 2 * (sum + Long.bitCount(signs ^ words[index])) + Long.bitCount(second ^ words[index]);
            }
            distance += sum;
        }
        float ownProduct = (float) (planes.getMaxInnerProduct(2) - 2 * distance) * planes.scale();
        secondPlane.set(FLOAT, secondOffset + (long) wordCount * Long.BYTES, ownProduct == 0 ? 0 : 1 / ownProduct);
    }

    /** Writes the signs of the full code at {@code offset} to {@code position} of {@code signPlane}. */
    public static void writeSigns(VectorCodec codec, byte[] code, int offset, int position, long[] signPlane) {
        copySigns(code, offset, codec.getWordsPerPlane(), position, signPlane);
    }

    private static void copySigns(byte[] code, int offset, int wordCount, int position, long[] signPlane) {
        for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
            signPlane[Kernels.getWordOffset(position, wordCount) + wordIndex * Kernels.GROUP_SIZE] =
                    (long) ARRAY_LONG.get(code, offset + wordIndex * Long.BYTES);
        }
    }

    /** Writes the distance of each vector of {@code signPlane} to {@code distances}, from {@code startIndex} on. */
    public void computeSignDistances(MemorySegment signPlane, int[] distances, int startIndex, int vectorCount) {
        for (int start = 0; start < vectorCount; start += BLOCK_SIZE) {
            int count = Math.min(BLOCK_SIZE, vectorCount - start);
            MemorySegment.copy(
                    signPlane,
                    LONG,
                    (long) start * wordCount * Long.BYTES,
                    blockWords,
                    0,
                    Kernels.roundUpToGroup(count) * wordCount);
            computeBlockDistances(distances, startIndex + start, count);
        }
    }

    /** The same for the full codes in {@code records}, of which one starts every {@code recordBytes}. */
    public void computeSignDistances(
            MemorySegment records, int recordBytes, int[] distances, int startIndex, int vectorCount) {
        ByteBuffer bytes = records.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
        for (int start = 0; start < vectorCount; start += BLOCK_SIZE) {
            int count = Math.min(BLOCK_SIZE, vectorCount - start);
            // The inner loop reads one word of each record, so that their cache misses overlap.
            for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
                for (int index = 0; index < count; index++) {
                    blockWords[Kernels.getWordOffset(index, wordCount) + wordIndex * Kernels.GROUP_SIZE] =
                            bytes.getLong((start + index) * recordBytes + wordIndex * Long.BYTES);
                }
            }
            computeBlockDistances(distances, startIndex + start, count);
        }
    }

    /** The same for full codes of which each has its own array and offset. */
    public void computeSignDistances(
            IntFunction<byte[]> getArray,
            IntUnaryOperator getOffset,
            int[] distances,
            int startIndex,
            int vectorCount) {
        for (int start = 0; start < vectorCount; start += BLOCK_SIZE) {
            int count = Math.min(BLOCK_SIZE, vectorCount - start);
            for (int index = 0; index < count; index++) {
                copySigns(
                        getArray.apply(start + index),
                        getOffset.applyAsInt(start + index),
                        wordCount,
                        index,
                        blockWords);
            }
            computeBlockDistances(distances, startIndex + start, count);
        }
    }

    private void computeBlockDistances(int[] distances, int start, int count) {
        KernelSelection.getQueryKernels().computeQueryDistances(blockWords, count, queryWords, blockDistances);
        for (int index = 0; index < count; index++) {
            distances[start + index] = (int) blockDistances[index];
        }
    }

    /** Returns the distance of the plane of one vector at {@code offset}. A full code starts with its signs. */
    int computeDistance(MemorySegment bytes, long offset) {
        MemorySegment.copy(bytes, LONG, offset, blockWords, 0, wordCount);
        return computeCopiedDistance(0);
    }

    /** Returns the distance of the plane at {@code startIndex} of {@link #blockWords}. */
    private int computeCopiedDistance(int startIndex) {
        int distance = 0;
        for (int index = 0; index < wordCount; index++) {
            long word = blockWords[startIndex + index];
            distance += 8 * Long.bitCount(word ^ queryWords[index])
                    + 4 * Long.bitCount(word ^ queryWords[wordCount + index])
                    + 2 * Long.bitCount(word ^ queryWords[2 * wordCount + index])
                    + Long.bitCount(word ^ queryWords[3 * wordCount + index]);
        }
        return distance;
    }

    public float estimateFromSigns(int signDistance) {
        return query.estimateScore(signDistance);
    }

    public float estimateFromTwoPlanes(int signDistance, MemorySegment secondPlane, int position) {
        long offset = position * ((long) wordCount * Long.BYTES + Float.BYTES);
        return computeTwoPlaneProduct(signDistance, computeDistance(secondPlane, offset))
                * secondPlane.get(FLOAT, offset + (long) wordCount * Long.BYTES);
    }

    /** The same for the code at {@code offset} that {@link CodePacker} has packed with its planes, which has no scale for them. */
    public float estimateFromPackedCode(int signDistance, MemorySegment records, long offset) {
        MemorySegment.copy(records, LONG, offset, blockWords, 0, 2 * wordCount);
        // A coordinate is 1 in magnitude where the two planes differ, and otherwise 3.
        int squaredNorm = 9 * Long.SIZE * wordCount;
        for (int index = 0; index < wordCount; index++) {
            squaredNorm -= 8 * Long.bitCount(blockWords[index] ^ blockWords[wordCount + index]);
        }
        return computeTwoPlaneProduct(signDistance, computeCopiedDistance(wordCount))
                / (float) (TWO_PLANE_COSINE * Math.sqrt(squaredNorm));
    }

    private float computeTwoPlaneProduct(int signDistance, int secondDistance) {
        return (float) (query.getPlanes().getMaxInnerProduct(2) - 2 * (2L * signDistance + secondDistance))
                * query.getPlanes().scale();
    }

    /** Returns the standard error of an estimate from 1 or 2 planes of a vector whose true score is {@code score}. */
    public float getStandardError(int planeCount, float score) {
        double squaredScore = Math.clamp(score, 0, 1) * Math.clamp(score, 0, 1);
        double variance = (planeCount == 1 ? SIGN_VARIANCE : TWO_PLANE_VARIANCE) * (1 - squaredScore)
                + EQUAL_VECTOR_VARIANCE * squaredScore;
        return (float) Math.sqrt(variance / (wordCount * Long.SIZE));
    }
}
