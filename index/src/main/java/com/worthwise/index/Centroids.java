package com.worthwise.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The centroids of an inverted file, by cluster index. They are computed from sign codes alone. */
final class Centroids {
    /** How many of the centroids nearest by Hamming distance are compared at full precision. */
    private static final int REFINED_COUNT = 8;

    private static final int SPLIT_ITERATION_COUNT = 4;
    private static final int MAX_BYTE_COUNT = 255;

    private final VectorCodec codec;
    private final int codeBytes;
    private final CodeList signCodes;

    /** The full codes, in one array so that ranking them reads memory sequentially. */
    private byte[] codes = {};

    private long[] distances = {};

    Centroids(VectorCodec codec) {
        this.codec = codec;
        codeBytes = codec.getCodeBytes();
        signCodes = new CodeList(codec.getWordsPerPlane());
    }

    /** Sets the centroid of {@code clusterIndex}, an existing index or the next one, to the mean of {@code members}. */
    void setCentroid(int clusterIndex, List<long[]> members) {
        byte[] code = computeMean(members);
        if (codes.length <= clusterIndex * codeBytes) {
            codes = Arrays.copyOf(codes, (clusterIndex + clusterIndex / 4 + 1) * codeBytes);
        }
        System.arraycopy(code, 0, codes, clusterIndex * codeBytes, codeBytes);
        if (clusterIndex == signCodes.getSize()) {
            signCodes.addEntry(0, codec.readSignCode(code, 0));
        } else {

            signCodes.writeCode(clusterIndex, codec.readSignCode(code, 0));
        }
    }

    /** Moves the last centroid to {@code clusterIndex}. */
    void removeCentroid(int clusterIndex) {
        System.arraycopy(codes, (signCodes.getSize() - 1) * codeBytes, codes, clusterIndex * codeBytes, codeBytes);
        signCodes.removeEntry(clusterIndex);
    }

    float scoreCentroid(int clusterIndex, QueryVector query) {
        return query.scoreCode(codes, clusterIndex * codeBytes);
    }

    /** Returns the cluster nearest to {@code signCode}, or {@code currentIndex}, unless it is -1, if none is nearer. Without clusters it returns -1. */
    int findNearestCluster(long[] signCode, int currentIndex) {
        int count = signCodes.getSize();
        if (count == 0) {
            return -1;
        }
        if (distances.length < Kernels.roundUpToGroup(count)) {
            distances = new long[Kernels.roundUpToGroup(2 * count)];
        }
        KernelSelection.getHammingKernels().computeHammingDistances(signCodes.getCodes(), count, signCode, distances);
        // Each element is a distance above a cluster index, in ascending order.
        long[] nearest = new long[Math.min(REFINED_COUNT, count)];
        Arrays.fill(nearest, Long.MAX_VALUE);
        long limit = Long.MAX_VALUE;
        for (int clusterIndex = 0; clusterIndex < count; clusterIndex++) {
            if (distances[clusterIndex] < limit) {
                long element = distances[clusterIndex] << Integer.SIZE | clusterIndex;
                int rank = nearest.length - 1;
                for (; rank > 0 && nearest[rank - 1] > element; rank--) {
                    nearest[rank] = nearest[rank - 1];
                }
                nearest[rank] = element;
                limit = nearest[nearest.length - 1] >>> Integer.SIZE;
            }
        }
        VectorCodec.CodeScorer scorer = createScorer(signCode);
        int bestIndex = currentIndex;
        float bestScore =
                currentIndex < 0 ? Float.NEGATIVE_INFINITY : scorer.scoreCode(codes, currentIndex * codeBytes);
        for (long element : nearest) {
            float score = scorer.scoreCode(codes, (int) element * codeBytes);
            if (score > bestScore) {
                bestScore = score;
                bestIndex = (int) element;
            }
        }
        return bestIndex;
    }

    /**
     * Divides {@code members} by 2-means and returns, for each, whether it belongs to the second part. Each part gets
     * at least a quarter, also if all members are equal.
     */
    boolean[] divideMembers(List<long[]> members) {
        int count = members.size();
        List<VectorCodec.CodeScorer> scorers =
                members.stream().map(this::createScorer).toList();
        List<long[]> first = members.subList(0, 1);
        List<long[]> second = members.subList(count / 2, count / 2 + 1);
        boolean[] inSecond = new boolean[count];
        for (int iteration = 0; iteration < SPLIT_ITERATION_COUNT; iteration++) {
            byte[] firstMean = computeMean(first);
            byte[] secondMean = computeMean(second);
            long[] order = new long[count];
            int firstCount = 0;
            for (int index = 0; index < count; index++) {
                VectorCodec.CodeScorer scorer = scorers.get(index);
                float preference = scorer.scoreCode(secondMean, 0) - scorer.scoreCode(firstMean, 0);
                order[index] = packRanked(preference, index);
                firstCount += preference < 0 ? 1 : 0;
            }
            Arrays.sort(order);
            firstCount = Math.clamp(firstCount, count / 4, count - count / 4);
            first = new ArrayList<>();
            second = new ArrayList<>();
            for (int rank = 0; rank < count; rank++) {
                int index = (int) order[rank];
                inSecond[index] = rank >= firstCount;
                (inSecond[index] ? second : first).add(members.get(index));
            }
        }
        return inSecond;
    }

    /** Returns a number that sorts by {@code value}, with {@code index} in its lower half. */
    static long packRanked(float value, int index) {
        int bits = Float.floatToRawIntBits(value);
        return (long) (bits ^ ((bits >> 31) >>> 1)) << Integer.SIZE | index;
    }

    private VectorCodec.CodeScorer createScorer(long[] signCode) {
        return codec.createScorer(new BitPlanes(signCode, 1, 1));
    }

    private byte[] computeMean(List<long[]> members) {
        int wordCount = codec.getWordsPerPlane();
        float[] sums = new float[wordCount * Long.SIZE];
        // Each long holds eight one-byte counters of set bits, in coordinate order.
        long[] counters = new long[wordCount * Byte.SIZE];
        for (int start = 0; start < members.size(); start += MAX_BYTE_COUNT) {
            List<long[]> part = members.subList(start, Math.min(members.size(), start + MAX_BYTE_COUNT));
            Arrays.fill(counters, 0);
            for (long[] member : part) {
                for (int index = 0; index < counters.length; index++) {
                    counters[index] += (member[index >> 3] >>> (index & 7)) & BitPlanes.LOWEST_BIT_OF_EACH_BYTE;
                }
            }
            for (int index = 0; index < sums.length; index++) {
                int setCount = (int) (counters[index >> 3] >>> ((index & 7) * Byte.SIZE)) & 0xFF;
                sums[index] += (float) (2 * setCount - part.size());
            }
        }
        return codec.encodeRotatedVector(sums);
    }
}
