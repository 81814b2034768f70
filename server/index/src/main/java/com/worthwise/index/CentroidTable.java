package com.worthwise.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Unit vectors of four bit planes each, in groups of similar ones for an approximate nearest-neighbor lookup. Immutable. */
final class CentroidTable {
    static final int PLANE_COUNT = 4;

    private static final int MAX_UNGROUPED_COUNT = 640;
    private static final int PROBED_GROUP_COUNT = 8;
    private static final int GROUPING_ITERATION_COUNT = 4;

    /** A lookup scores this many centroids, the nearest by their signs, with all planes. */
    private static final int RESCORED_COUNT = 8;

    private static final int BLOCK_SIZE = 64;

    private final VectorCodec codec;
    private final byte[][] codes;

    /** The planes of each {@link #BLOCK_SIZE} centroids, interleaved as if each plane were a sign code. */
    private final long[][] planeBlocks;

    private final float[] planeScales;
    private final float[] inverseNorms;
    private final @Nullable CentroidTable groups;
    private final int[][] idsByGroup;
    private final long[][] signsByGroup;
    private final int maxGroupSize;

    /** {@code codes} are codes of {@code codec}, which has {@link #PLANE_COUNT} planes. */
    CentroidTable(VectorCodec codec, byte[][] codes) {
        this.codec = codec;
        this.codes = codes;
        inverseNorms = new float[codes.length];
        int wordCount = codec.getWordsPerPlane();
        planeScales = new float[codes.length];
        planeBlocks = new long[Math.ceilDiv(codes.length, BLOCK_SIZE)]
                [Kernels.roundUpToGroup(Math.min(codes.length, BLOCK_SIZE) * PLANE_COUNT) * wordCount];
        List<long[]> signCodes = new ArrayList<>();
        for (int id = 0; id < codes.length; id++) {
            BitPlanes planes = codec.readPlanes(codes[id], 0);
            float squaredNorm = codec.createScorer(planes).scoreCode(codes[id], 0);
            inverseNorms[id] = (float) (1 / Math.sqrt(squaredNorm));
            planeScales[id] = planes.scale() * inverseNorms[id];
            interleaveWords(planes.words(), planeBlocks[id / BLOCK_SIZE], id % BLOCK_SIZE * PLANE_COUNT, wordCount);
            signCodes.add(codec.readSignCode(codes[id], 0));
        }
        if (codes.length <= MAX_UNGROUPED_COUNT) {
            groups = null;
            idsByGroup = new int[][] {IntStream.range(0, codes.length).toArray()};
        } else {
            KMeans grouping =
                    new KMeans(codec, signCodes, (int) (2 * Math.sqrt(codes.length)), GROUPING_ITERATION_COUNT);
            grouping.runTasks();
            groups = grouping.getCentroids();
            idsByGroup = grouping.getMembers();
        }
        signsByGroup = new long[idsByGroup.length][];
        for (int group = 0; group < idsByGroup.length; group++) {
            int[] ids = idsByGroup[group];
            signsByGroup[group] = new long[Kernels.roundUpToGroup(ids.length) * wordCount];
            for (int position = 0; position < ids.length; position++) {
                interleaveWords(signCodes.get(ids[position]), signsByGroup[group], position, wordCount);
            }
        }
        maxGroupSize =
                Arrays.stream(idsByGroup).mapToInt(ids -> ids.length).max().orElseThrow();
    }

    int getCount() {
        return codes.length;
    }

    byte[] getCode(int id) {
        return codes[id];
    }

    /** Returns the planes of a centroid, with the scale that makes it a unit vector. */
    BitPlanes readCentroid(int id) {
        return new BitPlanes(codec.readPlanes(codes[id], 0).words(), PLANE_COUNT, planeScales[id]);
    }

    VectorCodec.CodeScorer createScorer(BitPlanes vector) {
        return codec.createScorer(vector);
    }

    float scoreCentroid(VectorCodec.CodeScorer scorer, int id) {
        return scorer.scoreCode(codes[id], 0) * inverseNorms[id];
    }

    /** Returns the cosine of each centroid to {@code vector}, which has four planes. */
    float[] scoreAllCentroids(BitPlanes vector) {
        float[] scores = new float[codes.length];
        long[] distances = new long[BLOCK_SIZE * PLANE_COUNT];
        long maxProduct = vector.getMaxInnerProduct(PLANE_COUNT);
        for (int start = 0; start < scores.length; start += BLOCK_SIZE) {
            int count = Math.min(BLOCK_SIZE, scores.length - start);
            KernelSelection.getQueryKernels()
                    .computeQueryDistances(
                            planeBlocks[start / BLOCK_SIZE], count * PLANE_COUNT, vector.words(), distances);
            for (int index = 0; index < count; index++) {
                long distance = 0;
                for (int plane = 0; plane < PLANE_COUNT; plane++) {
                    distance = 2 * distance + distances[index * PLANE_COUNT + plane];
                }
                scores[start + index] =
                        (float) (maxProduct - 2 * distance) * vector.scale() * planeScales[start + index];
            }
        }
        return scores;
    }

    /** Returns the ID of a centroid near {@code vector}, which has one or four planes. */
    int findNearest(BitPlanes vector) {
        VectorCodec.CodeScorer scorer = createScorer(vector);
        long best = Long.MAX_VALUE;
        for (int id : findNearestSigns(vector, RESCORED_COUNT)) {
            best = Math.min(best, Ranking.packRanked(-scoreCentroid(scorer, id), id));
        }
        return (int) best;
    }

    /** Returns the IDs of 1 to {@code maxCount} centroids whose signs are near {@code vector}. */
    private int[] findNearestSigns(BitPlanes vector, int maxCount) {
        long[] nearest = new long[maxCount];
        Arrays.fill(nearest, Long.MAX_VALUE);
        long[] distances = new long[Kernels.roundUpToGroup(maxGroupSize)];
        int count = 0;
        for (int group : groups == null ? new int[1] : groups.findNearestSigns(vector, PROBED_GROUP_COUNT)) {
            int[] ids = idsByGroup[group];
            if (vector.planeCount() == 1) {
                KernelSelection.getHammingKernels()
                        .computeHammingDistances(signsByGroup[group], ids.length, vector.words(), distances);
            } else {
                KernelSelection.getQueryKernels()
                        .computeQueryDistances(signsByGroup[group], ids.length, vector.words(), distances);
            }
            for (int position = 0; position < ids.length; position++) {
                insertSorted(nearest, distances[position] << Integer.SIZE | ids[position]);
            }
            count = count + ids.length;
        }
        int[] ids = new int[Math.min(count, maxCount)];
        for (int rank = 0; rank < ids.length; rank++) {
            ids[rank] = (int) nearest[rank];
        }
        return ids;
    }

    private static void interleaveWords(long[] words, long[] target, int position, int wordCount) {
        for (int index = 0; index < words.length; index++) {
            target[
                            Kernels.getWordOffset(position + index / wordCount, wordCount)
                                    + index % wordCount * Kernels.GROUP_SIZE] =
                    words[index];
        }
    }

    private static void insertSorted(long[] smallest, long value) {
        int index = smallest.length - 1;
        if (value < smallest[index]) {
            for (; index > 0 && value < smallest[index - 1]; index--) {
                smallest[index] = smallest[index - 1];
            }
            smallest[index] = value;
        }
    }
}
