package com.worthwise.index;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongComparators;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The state of one search of a {@link CodeIndex}. It keeps every entry whose estimate is within a margin of the best
 * {@code resultCount}, as {@code distance << 32 | ordinal of the scanned list << 10 | position}.
 */
final class CandidateCollector {
    /** In standard errors. It covers the rerank margin and the upward bias of the best estimates. */
    private static final float COLLECTION_MARGIN = 3f;

    /** The fewest best entries by which convergence is judged, since a handful would be too small a sample. */
    private static final int MIN_SAMPLE_COUNT = 64;

    /** A search has converged if its last round found at most this share of the best entries. */
    private static final double CONVERGED_SHARE = 0.04;

    private static final int BASE_SHORTLIST_SIZE = 2000;
    private static final int SHORTLIST_SIZE_PER_RESULT = 10;
    private static final int POSITION_BITS = 10;

    private final QueryVector query;
    private final int resultCount;
    private final int sampleCount;
    private final IntPredicate filter;
    private final int marginDistance;
    private final long[] distances;
    private final List<CodeList> scannedLists = new ArrayList<>();
    private final LongArrayList candidates = new LongArrayList();
    private final LongHeapPriorityQueue bestResults;
    private final LongHeapPriorityQueue bestSample;
    private long maxCandidateDistance = Long.MAX_VALUE;
    private long maxSampleDistance = Long.MAX_VALUE;
    private int roundStartOrdinal;
    private int roundStartCandidateIndex;
    private int scannedCount;

    CandidateCollector(QueryVector query, int resultCount, IntPredicate filter, int maxListSize) {
        this.query = query;
        this.resultCount = resultCount;
        this.sampleCount = Math.max(resultCount, MIN_SAMPLE_COUNT);
        this.filter = filter;
        marginDistance = query.convertToDistance(COLLECTION_MARGIN * query.getStandardError());
        distances = new long[Kernels.roundUpToGroup(2 * maxListSize)];
        bestResults = new LongHeapPriorityQueue(LongComparators.OPPOSITE_COMPARATOR);
        bestSample = new LongHeapPriorityQueue(LongComparators.OPPOSITE_COMPARATOR);
    }

    void scanList(CodeList list) {
        int size = list.getSize();
        Kernels.computeQueryDistances(list.getCodes(), size, query.getCoarseWords(), distances);
        int firstReference = scannedLists.size() << POSITION_BITS;
        scannedLists.add(list);
        scannedCount += size;
        long maxDistance = Math.max(maxCandidateDistance, maxSampleDistance);
        for (int position = 0; position < size; position++) {
            if (distances[position] <= maxDistance && filter.test(list.getEntryId(position))) {
                addCandidate(distances[position] << Integer.SIZE | (firstReference + position));
                maxDistance = Math.max(maxCandidateDistance, maxSampleDistance);
            }
        }
    }

    void startRound() {
        roundStartOrdinal = scannedLists.size();
        roundStartCandidateIndex = candidates.size();
    }

    /** Returns true if the lists scanned since {@link #startRound} hold almost none of the best entries. */
    boolean hasConverged() {
        if (bestSample.size() < sampleCount || roundStartOrdinal == 0) {
            return false;
        }
        long worstSample = bestSample.firstLong();
        int foundCount = 0;
        for (int index = roundStartCandidateIndex; index < candidates.size(); index++) {
            foundCount += candidates.getLong(index) <= worstSample ? 1 : 0;
        }
        return foundCount <= CONVERGED_SHARE * sampleCount;
    }

    Shortlist createShortlist(boolean allListsScanned) {
        boolean complete = allListsScanned && candidates.size() <= resultCount && bestResults.size() < resultCount;
        candidates.removeIf(candidate -> candidate >>> Integer.SIZE > maxCandidateDistance);
        long[] sorted = candidates.toLongArray();
        Arrays.sort(sorted);
        int capacity = Math.min(sorted.length, BASE_SHORTLIST_SIZE + SHORTLIST_SIZE_PER_RESULT * resultCount);
        int[] entryIds = new int[capacity];
        float[] estimates = new float[capacity];
        Int2IntOpenHashMap copyCounts = new Int2IntOpenHashMap();
        int size = 0;
        for (int index = 0; index < sorted.length && size < capacity; index++) {
            long distance = sorted[index] >>> Integer.SIZE;
            CodeList list = scannedLists.get((int) sorted[index] >>> POSITION_BITS);
            int position = (int) sorted[index] & ((1 << POSITION_BITS) - 1);
            // Copies of one code beyond resultCount cannot be results, and would displace other candidates.
            boolean frequentDistance = index >= resultCount && sorted[index - resultCount] >>> Integer.SIZE == distance;
            if (!frequentDistance || copyCounts.addTo(Arrays.hashCode(list.readCode(position)), 1) < resultCount) {
                entryIds[size] = list.getEntryId(position);
                estimates[size++] = query.estimateScore(distance);
            }
        }
        return new Shortlist(
                Arrays.copyOf(entryIds, size), estimates, query.getStandardError(), complete, scannedCount);
    }

    private void addCandidate(long candidate) {
        candidates.add(candidate);
        if (offerCandidate(bestSample, sampleCount, candidate)) {
            maxSampleDistance = bestSample.firstLong() >>> Integer.SIZE;
        }
        if (offerCandidate(bestResults, resultCount, candidate)) {
            maxCandidateDistance = (bestResults.firstLong() >>> Integer.SIZE) + marginDistance;
        }
    }

    /** Keeps the {@code capacity} lowest values in {@code heap}, and returns true if it changed and is full. */
    private static boolean offerCandidate(LongHeapPriorityQueue heap, int capacity, long candidate) {
        if (heap.size() == capacity) {
            if (candidate > heap.firstLong()) {
                return false;
            }
            heap.dequeueLong();
        }
        heap.enqueue(candidate);
        return heap.size() == capacity;
    }
}
