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
    private static final int MIN_SAMPLE_COUNT = Integer.getInteger("sc", 128);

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

    static long selectedTotal;
    static final double SHARE = Double.parseDouble(System.getProperty("sh", "0.09")),
            POW = Double.parseDouble(System.getProperty("pw", "0.6")),
            PRIOR = Double.parseDouble(System.getProperty("pr", "0.5"));
    static final int PK = Integer.getInteger("pk", 1);
    private int[] positions = {};
    private SliceQuery sliceQuery;

    void scanList(CodeList list) {
        int firstOrdinal = registerList(list);
        KernelSelection.getQueryKernels()
                .computeQueryDistances(list.getCodes(), list.getSize(), query.getCoarseWords(), distances);
        long maxDistance = Math.max(maxContenderDistance, maxReserveDistance);
        for (int position = 0; position < list.getSize(); position++) {
            if (distances[position] <= maxDistance) {
                addCandidate(distances[position], firstOrdinal + position);
            }
        }
    }

    /** Computes the distances of only those members that the slices do not rule out. */
    void scanCluster(Cluster cluster) {
        if (cluster.getSize() == 0) {
            return;
        }
        if (sliceQuery == null) {
            sliceQuery = query.createSliceQuery();
        }
        int firstOrdinal = registerList(cluster.getMembers());
        if (positions.length < distances.length) {
            positions = new int[distances.length];
        }
        int rank = Math.max(PK, resultCount);
        int maxMismatchCount = best.size() < rank
                ? sliceQuery.rows().length
                : sliceQuery.computeMaxMismatchCount(
                        query.estimateScore(best.getLong(rank - 1) >>> Integer.SIZE) - query.getStandardError() / 2);
        int count = cluster.selectPositions(sliceQuery, maxMismatchCount, positions);
        selectedTotal += count;
        KernelSelection.getSelectedKernels()
                .computeSelectedDistances(
                        cluster.getMembers().getCodes(), positions, count, query.getCoarseWords(), distances);
        for (int index = 0; index < count; index++) {
            addCandidate(distances[index], firstOrdinal + positions[index]);
        }
    }

    boolean hasConverged(int unclusteredCount, int entryCount) {
        mergeContenders();
        int firstRecentOrdinal = (unclusteredCount + scannedCount) >>> 1;
        int foundCount = 0;
        for (int index = 0; index < best.size(); index++) {
            foundCount += (int) best.getLong(index) >= firstRecentOrdinal ? 1 : 0;
        }
        double probedShare = (double) (scannedCount - unclusteredCount) / (entryCount - unclusteredCount);
        return best.size() == sampleCount
                && foundCount + PRIOR <= SHARE * StrictMath.pow(probedShare, POW) * sampleCount;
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

    /** Returns the ordinal of the first entry of {@code list}, which must not be empty. */
    private int registerList(CodeList list) {
        if (distances.length < list.getSize()) {
            distances = new long[Kernels.roundUpToGroup(Math.max(list.getSize(), 2 * distances.length))];
        }
        firstOrdinals.add(scannedCount);
        scannedLists.add(list);
        scannedCount += list.getSize();
        return firstOrdinals.topInt();
    }

    private void addCandidate(long distance, int ordinal) {
        if (distance < maxContenderDistance) {
            contenders.add(distance << Integer.SIZE | ordinal);
            if (contenders.size() >= 2 * sampleCount) {
                mergeContenders();
            }
        } else if (distance <= maxReserveDistance) {
            reserve.add(distance << Integer.SIZE | ordinal);
        }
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
