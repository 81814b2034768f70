package com.worthwise.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Spherical k-means on sign codes. */
final class KMeans implements StagedComputation {
    private static final int POINTS_PER_TASK = 2048;
    private static final int CLUSTERS_PER_TASK = 128;

    /** A cluster below the mean size divided by this is dissolved, and the largest one is divided instead. */
    private static final int MIN_SIZE_DIVISOR = 4;

    private final VectorCodec codec;
    private final List<long[]> points;
    private final int clusterCount;
    private final int[] assignments;
    private int remainingIterationCount;
    private int[][] members = {};
    private byte[][] codes = {};
    private boolean assigning;

    /** {@code points} must not be empty. The result can have fewer than {@code maxClusterCount} clusters. */
    KMeans(VectorCodec codec, List<long[]> points, int maxClusterCount, int iterationCount) {
        this.codec = codec;
        this.points = points;
        clusterCount = Math.min(maxClusterCount, points.size());
        assignments = new int[points.size()];
        remainingIterationCount = iterationCount;
    }

    @Override
    public List<Runnable> createNextTasks() {
        if (codes.length == 0) {
            int[] order = IntArrays.shuffle(IntStream.range(0, points.size()).toArray(), new Random(0));
            return createUpdateTasks(Arrays.stream(order, 0, clusterCount)
                    .mapToObj(index -> new int[] {index})
                    .toList());
        }
        if (assigning) {
            assigning = false;
            remainingIterationCount--;
            return createUpdateTasks(
                    remainingIterationCount > 1 ? balanceClusters(collectClusters()) : collectClusters());
        }
        if (remainingIterationCount == 0) {
            return List.of();
        }
        assigning = true;
        CentroidTable centroids = getCentroids();
        return StagedComputation.divideRange(
                points.size(),
                POINTS_PER_TASK,
                index -> assignments[index] = centroids.findNearest(new BitPlanes(points.get(index), 1, 1)));
    }

    CentroidTable getCentroids() {
        return new CentroidTable(codec, codes);
    }

    /** Returns the indexes of each centroid's points. None is empty. */
    int[][] getMembers() {
        return members;
    }

    private List<Runnable> createUpdateTasks(List<int[]> clusters) {
        members = clusters.toArray(int[][]::new);
        codes = new byte[members.length][];
        return StagedComputation.divideRange(
                members.length, CLUSTERS_PER_TASK, id -> codes[id] = computeCentroid(members[id]));
    }

    private List<int[]> collectClusters() {
        List<IntArrayList> clusters =
                Stream.generate(IntArrayList::new).limit(codes.length).toList();
        for (int index = 0; index < assignments.length; index++) {
            clusters.get(assignments[index]).add(index);
        }
        return clusters.stream()
                .filter(cluster -> !cluster.isEmpty())
                .map(cluster -> cluster.toIntArray())
                .toList();
    }

    private List<int[]> balanceClusters(List<int[]> clusters) {
        PriorityQueue<int[]> largestFirst = new PriorityQueue<>(Comparator.comparingInt(cluster -> -cluster.length));
        int minSize = points.size() / clusterCount / MIN_SIZE_DIVISOR;
        clusters.stream().filter(cluster -> cluster.length >= minSize).forEach(largestFirst::add);
        while (largestFirst.size() < clusterCount && largestFirst.element().length > 1) {
            int[] largest = largestFirst.remove();
            largestFirst.add(Arrays.copyOf(largest, largest.length / 2));
            largestFirst.add(Arrays.copyOfRange(largest, largest.length / 2, largest.length));
        }
        return List.copyOf(largestFirst);
    }

    private byte[] computeCentroid(int[] pointIndexes) {
        float[] sum = new float[codec.getWordsPerPlane() * Long.SIZE];
        // The quarter keeps the sum of opposite points from being zero.
        Arrays.fill(sum, 0.25f - (float) pointIndexes.length / 2);
        // Each byte counts the set bits of one coordinate.
        long[] counters = new long[sum.length / Long.BYTES];
        for (int index = 0; index < pointIndexes.length; index++) {
            long[] point = points.get(pointIndexes[index]);
            for (int counter = 0; counter < counters.length; counter++) {
                counters[counter] += (point[counter >> 3] >>> (counter & 7)) & BitPlanes.LOWEST_BIT_OF_EACH_BYTE;
            }
            if (index % 255 == 254 || index == pointIndexes.length - 1) {
                for (int coordinate = 0; coordinate < sum.length; coordinate++) {
                    sum[coordinate] += (float) ((counters[coordinate >> 3] >>> (Byte.SIZE * (coordinate & 7))) & 0xFF);
                }
                Arrays.fill(counters, 0);
            }
        }
        return codec.encodeRotatedVector(sum);
    }
}
