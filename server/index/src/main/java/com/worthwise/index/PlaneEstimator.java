package com.worthwise.index;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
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

    private static final int BLOCK_SIZE = EncodingBuffers.BLOCK_SIZE;

    // The variances of estimates, times the dimension count: for orthogonal vectors, and for equal ones.
    private static final double SIGN_VARIANCE = Math.PI / 2 - 1;
    private static final double TWO_PLANE_VARIANCE = 0.16;
    private static final double EQUAL_VECTOR_VARIANCE = 0.06;

    /** The cosine between a rotated vector and its two planes, which differs by about 0.01 between vectors. */
    private static final double TWO_PLANE_COSINE = 0.935;

    private final CoarseQuery query;
    private final long[] queryWords;
    private final int wordCount;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from removing the prefetches.
    private int prefetchedSum;

    public PlaneEstimator(QueryVector queryVector) {
        query = queryVector.getCoarseQuery();
        queryWords = query.getPlanes().words();
        wordCount = query.getPlanes().getWordsPerPlane();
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
        int wordCount = codec.getWordsPerPlane();
        int planeBytes = wordCount * Long.BYTES;
        int planeCount = codec.getBitsPerDimension();
        long secondOffset = getSecondPlaneBytes(codec, position);
        long distance = 0;
        for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
            int wordOffset = offset + wordIndex * Long.BYTES;
            long signs = readWord(code, wordOffset);
            long second = signs
                    ^ ((signs ^ readWord(code, wordOffset + planeBytes))
                            & (signs ^ readWord(code, wordOffset + 2 * planeBytes)));
            signPlane.setAtIndex(
                    LONG, Kernels.getWordOffset(position, wordCount) + (long) wordIndex * Kernels.GROUP_SIZE, signs);
            secondPlane.set(LONG, secondOffset + (long) wordIndex * Long.BYTES, second);
            long sum = 0;
            for (int plane = 0; plane < planeCount; plane++) {
                long word = readWord(code, wordOffset + plane * planeBytes);
                sum = 2 * (sum + Long.bitCount(signs ^ word)) + Long.bitCount(second ^ word);
            }
            distance += sum;
        }
        float ownProduct = (float) (BitPlanes.computeMaxInnerProduct(wordCount, planeCount, 2) - 2 * distance)
                * codec.readScale(code, offset);
        secondPlane.set(FLOAT, secondOffset + (long) wordCount * Long.BYTES, ownProduct == 0 ? 0 : 1 / ownProduct);
    }

    /** Writes the signs of the full code at {@code offset} to {@code position} of {@code signPlane}. */
    public static void writeSigns(VectorCodec codec, byte[] code, int offset, int position, long[] signPlane) {
        copySigns(code, offset, codec.getWordsPerPlane(), position, signPlane);
    }

    private static void copySigns(byte[] code, int offset, int wordCount, int position, long[] signPlane) {
        for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
            signPlane[Kernels.getWordOffset(position, wordCount) + wordIndex * Kernels.GROUP_SIZE] =
                    readWord(code, offset + wordIndex * Long.BYTES);
        }
    }

    private static long readWord(byte[] code, int offset) {
        return (long) BitPlanes.LONG_VIEW.get(code, offset);
    }

    /** Writes the distance of each vector of {@code signPlane} to {@code distances}, from {@code startIndex} on. */
    public void computeSignDistances(MemorySegment signPlane, int[] distances, int startIndex, int vectorCount) {
        EncodingBuffers buffers = EncodingBuffers.getBuffers(wordCount * Long.SIZE);
        long[] blockWords = buffers.blockWords();
        for (int start = 0; start < vectorCount; start += BLOCK_SIZE) {
            int count = Math.min(BLOCK_SIZE, vectorCount - start);
            MemorySegment.copy(
                    signPlane,
                    LONG,
                    (long) start * wordCount * Long.BYTES,
                    blockWords,
                    0,
                    Kernels.roundUpToGroup(count) * wordCount);
            computeBlockDistances(buffers, distances, startIndex + start, count);
        }
    }

    /** The same for the full codes in {@code records}, of which one starts every {@code recordBytes}. */
    public void computeSignDistances(
            MemorySegment records, int recordBytes, int[] distances, int startIndex, int vectorCount) {
        ByteBuffer bytes = records.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
        EncodingBuffers buffers = EncodingBuffers.getBuffers(wordCount * Long.SIZE);
        long[] blockWords = buffers.blockWords();
        for (int start = 0; start < vectorCount; start += BLOCK_SIZE) {
            int count = Math.min(BLOCK_SIZE, vectorCount - start);
            // The inner loop reads one word of each record, so that their cache misses overlap.
            for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
                for (int index = 0; index < count; index++) {
                    blockWords[Kernels.getWordOffset(index, wordCount) + wordIndex * Kernels.GROUP_SIZE] =
                            bytes.getLong((start + index) * recordBytes + wordIndex * Long.BYTES);
                }
            }
            computeBlockDistances(buffers, distances, startIndex + start, count);
        }
    }

    /** The same for full codes of which each has its own array and offset. */
    public void computeSignDistances(
            IntFunction<byte[]> getArray,
            IntUnaryOperator getOffset,
            int[] distances,
            int startIndex,
            int vectorCount) {
        EncodingBuffers buffers = EncodingBuffers.getBuffers(wordCount * Long.SIZE);
        long[] blockWords = buffers.blockWords();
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
            computeBlockDistances(buffers, distances, startIndex + start, count);
        }
    }

    private void computeBlockDistances(EncodingBuffers buffers, int[] distances, int start, int count) {
        long[] blockDistances = buffers.blockDistances();
        KernelSelection.getQueryKernels()
                .computeQueryDistances(buffers.blockWords(), count, queryWords, blockDistances);
        for (int index = 0; index < count; index++) {
            distances[start + index] = (int) blockDistances[index];
        }
    }

    /** Returns the distance of the plane of one vector at {@code offset}. A full code starts with its signs. */
    int computeDistance(MemorySegment bytes, long offset) {
        int distance = 0;
        for (int index = 0; index < wordCount; index++) {
            long word = bytes.get(LONG, offset + (long) index * Long.BYTES);
            distance += 8 * Long.bitCount(word ^ queryWords[index])
                    + 4 * Long.bitCount(word ^ queryWords[wordCount + index])
                    + 2 * Long.bitCount(word ^ queryWords[2 * wordCount + index])
                    + Long.bitCount(word ^ queryWords[3 * wordCount + index]);
        }
        return distance;
    }

    /** Prefetches what {@link #estimateFromTwoPlanes} reads. */
    public void prefetchSecondPlane(MemorySegment secondPlane, int position) {
        int sizeBytes = wordCount * Long.BYTES + Float.BYTES;
        prefetchBytes(secondPlane, (long) position * sizeBytes, sizeBytes);
    }

    /** Prefetches what {@link #estimateFromPackedCode} reads. */
    public void prefetchPackedPlanes(MemorySegment records, long offset) {
        prefetchBytes(records, offset, 2 * wordCount * Long.BYTES);
    }

    /** Reads a byte of each cache line. The misses of consecutive calls overlap, unlike those of long computations. */
    public void prefetchBytes(MemorySegment bytes, long offset, int sizeBytes) {
        int sum = bytes.get(ValueLayout.JAVA_BYTE, offset + sizeBytes - 1);
        for (int index = 0; index < sizeBytes; index += Prefetcher.LINE_BYTES) {
            sum += bytes.get(ValueLayout.JAVA_BYTE, offset + index);
        }
        prefetchedSum += sum;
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
        long secondOffset = offset + (long) wordCount * Long.BYTES;
        // A coordinate is 1 in magnitude where the two planes differ, and otherwise 3.
        int squaredNorm = 9 * Long.SIZE * wordCount;
        for (int index = 0; index < wordCount; index++) {
            squaredNorm -= 8
                    * Long.bitCount(records.get(LONG, offset + (long) index * Long.BYTES)
                            ^ records.get(LONG, secondOffset + (long) index * Long.BYTES));
        }
        return computeTwoPlaneProduct(signDistance, computeDistance(records, secondOffset))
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
