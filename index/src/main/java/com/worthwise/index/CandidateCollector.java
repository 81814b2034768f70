package com.worthwise.index;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The state of one search of a {@link CodeIndex}. It keeps every entry whose estimate is within a margin of the best
 * {@code resultCount}, as {@code distance << 32 | ordinal among the scanned entries}.
 *
 * <p>The scan only appends to a buffer. From time to time the buffer is sorted, the filter is evaluated for the best
 * entries alone, and the bound on the distance is tightened. So the filter, which costs cache misses, sees few entries
 * unless it is selective.
 */
final class CandidateCollector {
    /** In standard errors. It covers the rerank margin and the upward bias of the best estimates. */
    private static final float COLLECTION_MARGIN = 3.25f;

    /** The fewest best entries by which convergence is judged, since a handful would be too small a sample. */
    private static final int MIN_SAMPLE_COUNT = 64;

    /** A search has converged if the unscanned lists are expected to hold at most this share of the best entries. */
    private static final double CONVERGED_SHARE = 0.03;

    /** Above this share of the best entries in the recent lists, the data has too little structure to extrapolate. */
    private static final double MAX_RECENT_SHARE = 0.065;

    private static final int BASE_SHORTLIST_SIZE = 2000;
    private static final int SHORTLIST_SIZE_PER_RESULT = 10;

    private final QueryVector query;
    private final int resultCount;
    private final int sampleCount;
    private final IntPredicate filter;
    private final int marginDistance;
    private final List<CodeList> scannedLists = new ArrayList<>();

    /** For each scanned list, the ordinal of its first entry. */
    private final IntArrayList firstOrdinals = new IntArrayList();

    private long[] distances = {};

    /** The best entries that pass the filter, at most {@link #sampleCount}, in ascending order. */
    private LongArrayList best = new LongArrayList();

    /** Entries that may be better than the last of {@link #best}. The filter has not seen them. */
    private final LongArrayList contenders = new LongArrayList();

    /** Entries that are worse than the last of {@link #best}, but were within the margin. */
    private final LongArrayList reserve = new LongArrayList();

    private long maxContenderDistance = Long.MAX_VALUE;
    private long maxReserveDistance = Long.MAX_VALUE;
    private int scannedCount;

    CandidateCollector(QueryVector query, int resultCount, IntPredicate filter, boolean clustered) {
        this.query = query;
        this.resultCount = resultCount;
        this.sampleCount = clustered ? Math.max(resultCount, MIN_SAMPLE_COUNT) : resultCount;
        this.filter = filter;
        marginDistance = query.convertToDistance(COLLECTION_MARGIN * query.getStandardError());
    }

    void scanList(CodeList list) {
        int size = list.getSize();
        if (size == 0) {
            return;
        }
        if (distances.length < size) {
            distances = new long[Kernels.roundUpToGroup(size)];
        }
        KernelSelection.getQueryKernels()
                .computeQueryDistances(list.getCodes(), size, query.getCoarseWords(), distances);
        int firstReference = scannedCount;
        firstOrdinals.add(scannedCount);
        scannedLists.add(list);
        scannedCount += size;
        long maxDistance = Math.max(maxContenderDistance, maxReserveDistance);
        for (int position = 0; position < size; position++) {
            long distance = distances[position];
            if (distance <= maxDistance) {
                (distance < maxContenderDistance ? contenders : reserve)
                        .add(distance << Integer.SIZE | (firstReference + position));
            }
        }
        if (contenders.size() >= sampleCount) {
            mergeContenders();
        }
    }

    /**
     * Returns true if the unscanned lists, which are expected to hold {@code remainingRatio} times as many of the best
     * entries as the last {@code listCount} scanned ones, would add almost none.
     */
    boolean hasConverged(int listCount, double remainingRatio) {
        mergeContenders();
        int firstReference = listCount == 0 || listCount > firstOrdinals.size()
                ? 0
                : firstOrdinals.getInt(firstOrdinals.size() - listCount);
        int foundCount = 0;
        for (int index = 0; index < best.size(); index++) {
            foundCount += (int) best.getLong(index) >= firstReference ? 1 : 0;
        }
        // Half an entry is added because finding none is no proof of a rate of zero.
        return best.size() == sampleCount
                && foundCount <= MAX_RECENT_SHARE * sampleCount
                && (foundCount + 0.5) * remainingRatio <= CONVERGED_SHARE * sampleCount;
    }

    Shortlist createShortlist(boolean allListsScanned) {
        mergeContenders();
        boolean complete = allListsScanned && best.size() < resultCount;
        reserve.addAll(best);
        reserve.removeIf(candidate -> candidate >>> Integer.SIZE > maxReserveDistance);
        long[] sorted = reserve.toLongArray();
        Arrays.sort(sorted);
        int capacity = Math.min(sorted.length, BASE_SHORTLIST_SIZE + SHORTLIST_SIZE_PER_RESULT * resultCount);
        int[] entryIds = new int[capacity];
        float[] estimates = new float[capacity];
        Int2IntOpenHashMap copyCounts = new Int2IntOpenHashMap();
        int size = 0;
        for (int index = 0; index < sorted.length && size < capacity; index++) {
            long distance = sorted[index] >>> Integer.SIZE;
            int entryId = getEntryId(sorted[index]);
            // Copies of one code beyond resultCount cannot be results, and would displace other candidates.
            boolean frequentDistance = index >= resultCount && sorted[index - resultCount] >>> Integer.SIZE == distance;
            if (filter.test(entryId)
                    && (!frequentDistance || copyCounts.addTo(hashSignCode(sorted[index]), 1) < resultCount)) {
                entryIds[size] = entryId;
                estimates[size++] = query.estimateScore(distance);
            }
        }
        return new Shortlist(
                Arrays.copyOf(entryIds, size), estimates, query.getStandardError(), complete, scannedCount);
    }

    private void mergeContenders() {
        if (contenders.isEmpty()) {
            return;
        }
        Arrays.sort(contenders.elements(), 0, contenders.size());
        LongArrayList merged = new LongArrayList(Math.min(sampleCount, best.size() + contenders.size()));
        int bestIndex = 0;
        int contenderIndex = 0;
        while (merged.size() < sampleCount && (bestIndex < best.size() || contenderIndex < contenders.size())) {
            long contender = contenderIndex < contenders.size() ? contenders.getLong(contenderIndex) : Long.MAX_VALUE;
            if (bestIndex < best.size() && best.getLong(bestIndex) < contender) {
                merged.add(best.getLong(bestIndex++));
            } else {
                contenderIndex++;
                if (filter.test(getEntryId(contender))) {
                    merged.add(contender);
                }
            }
        }
        reserve.addElements(reserve.size(), best.elements(), bestIndex, best.size() - bestIndex);
        reserve.addElements(reserve.size(), contenders.elements(), contenderIndex, contenders.size() - contenderIndex);
        contenders.clear();
        best = merged;
        if (best.size() >= resultCount) {
            maxReserveDistance = (best.getLong(resultCount - 1) >>> Integer.SIZE) + marginDistance;
        }
        if (best.size() == sampleCount) {
            maxContenderDistance = best.getLong(sampleCount - 1) >>> Integer.SIZE;
        }
    }

    private int getEntryId(long candidate) {
        int listIndex = findListIndex(candidate);
        return scannedLists.get(listIndex).getEntryId((int) candidate - firstOrdinals.getInt(listIndex));
    }

    private int hashSignCode(long candidate) {
        int listIndex = findListIndex(candidate);
        return Arrays.hashCode(scannedLists.get(listIndex).readCode((int) candidate - firstOrdinals.getInt(listIndex)));
    }

    private int findListIndex(long candidate) {
        int index = Arrays.binarySearch(firstOrdinals.elements(), 0, firstOrdinals.size(), (int) candidate);
        return index >= 0 ? index : -index - 2;
    }
}
