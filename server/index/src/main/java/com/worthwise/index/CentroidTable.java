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

    private final VectorCodec codec;
    private final int codeBytes;
    private final byte[] codes;
    private final float[] planeScales;
    private final float[] inverseNorms;
    private final @Nullable CentroidTable groups;
    private final int[][] idsByGroup;
    private final long[][] signsByGroup;
    private final int maxGroupSize;

    /** {@code codes} are codes of {@code codec}, which has {@link #PLANE_COUNT} planes. */
    CentroidTable(VectorCodec codec, byte[][] codes) {
        this.codec = codec;
        codeBytes = codec.getCodeBytes();
        this.codes = new byte[codes.length * codeBytes];
        inverseNorms = new float[codes.length];
        int wordCount = codec.getWordsPerPlane();
        planeScales = new float[codes.length];
        List<long[]> signCodes = new ArrayList<>();
        for (int id = 0; id < codes.length; id++) {
            BitPlanes planes = codec.readPlanes(codes[id], 0);
            float squaredNorm = codec.createScorer(planes).scoreCode(codes[id], 0);
            inverseNorms[id] = (float) (1 / Math.sqrt(squaredNorm));
            planeScales[id] = planes.scale() * inverseNorms[id];
            System.arraycopy(codes[id], 0, this.codes, id * codeBytes, codeBytes);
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
        return inverseNorms.length;
    }

    /** Returns the concatenated codes, which the caller must not change. */
    byte[] getCodes() {
        return codes;
    }

    void prefetchCentroids(short[] ids, int start, int end, Prefetcher prefetcher) {
        int sum = 0;
        for (int line = 0; line < codeBytes + Prefetcher.LINE_BYTES; line += Prefetcher.LINE_BYTES) {
            int offset = Math.min(line, codeBytes - 1);
            for (int index = start; index < end; index++) {
                sum += codes[ids[index] * codeBytes + offset];
            }
        }
        for (int index = start; index < end; index++) {
            sum += Float.floatToRawIntBits(inverseNorms[ids[index]]);
        }
        prefetcher.consumeValue(sum);
    }

    /** Returns the planes of a centroid, with the scale that makes it a unit vector. */
    BitPlanes readCentroid(int id) {
        return new BitPlanes(codec.readPlanes(codes, id * codeBytes).words(), PLANE_COUNT, planeScales[id]);
    }

    VectorCodec.CodeScorer createScorer(BitPlanes vector) {
        return codec.createScorer(vector);
    }

    float scoreCentroid(VectorCodec.CodeScorer scorer, int id) {
        return scorer.scoreCode(codes, id * codeBytes) * inverseNorms[id];
    }

    /** Returns all IDs, in descending order of the scores of their signs, which it divides into {@code bucketCount} values. */
    short[] sortBySigns(BitPlanes vector, int bucketCount) {
        CoarseQuery query = new CoarseQuery(vector);
        // A bucket is linear in the distance, here in fixed-point arithmetic.
        long offset = (long) ((1 - query.estimateScore(0)) * bucketCount * 0x1p31);
        long factor = (long) ((query.estimateScore(0) - query.estimateScore(1 << 16)) * bucketCount * 0x1p15);
        long[] distances = getDistanceBuffer();
        short[] buckets = new short[getCount()];
        int[] starts = new int[bucketCount + 1];
        for (int group = 0, index = 0; group < idsByGroup.length; group++) {
            int size = idsByGroup[group].length;
            KernelSelection.getQueryKernels()
                    .computeQueryDistances(signsByGroup[group], size, vector.words(), distances);
            for (int position = 0; position < size; position++) {
                int bucket = Math.clamp((offset + factor * distances[position]) >> Integer.SIZE, 0, bucketCount - 1);
                buckets[index++] = (short) bucket;
                starts[bucket + 1]++;
            }
        }
        for (int bucket = 1; bucket < starts.length; bucket++) {
            starts[bucket] += starts[bucket - 1];
        }
        short[] sorted = new short[buckets.length];
        int index = 0;
        for (int[] ids : idsByGroup) {
            for (int id : ids) {
                sorted[starts[buckets[index++]]++] = (short) id;
            }
        }
        return sorted;
    }

    /** Returns the ID of a centroid near {@code vector}, which has one or four planes. */
    int findNearest(BitPlanes vector) {
        return findNearest(vector, createScorer(vector));
    }

    /** {@code scorer} is that of {@code vector}. */
    int findNearest(BitPlanes vector, VectorCodec.CodeScorer scorer) {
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
        long[] distances = getDistanceBuffer();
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

    /** Returns an array for the distances of one group, which the thread's next call overwrites. */
    private long[] getDistanceBuffer() {
        long[] buffer =
                EncodingBuffers.getBuffers(codec.getWordsPerPlane() * Long.SIZE).blockWords();
        return Kernels.roundUpToGroup(maxGroupSize) <= buffer.length
                ? buffer
                : new long[Kernels.roundUpToGroup(maxGroupSize)];
    }

    private static void interleaveWords(long[] words, long[] target, int position, int wordCount) {
        for (int index = 0; index < wordCount; index++) {
            target[Kernels.getWordOffset(position, wordCount) + index * Kernels.GROUP_SIZE] = words[index];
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
