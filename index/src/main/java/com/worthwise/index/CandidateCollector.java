package com.worthwise.index;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * The state of one search of a {@link CodeIndex}. It keeps the entries whose estimates are within a margin of the best
 * {@code resultCount}, as {@code distance << 32 | entry ID}. An entry that is scanned twice yields equal candidates.
 *
 * <p>The scan computes the distances of prefixes, reads the suffixes of the few entries that those do not rule out, and
 * appends to a buffer. From time to time the buffer is sorted, the filter is evaluated for the best entries alone, and
 * the bounds are tightened. So the filter, which costs cache misses, sees few entries unless it is selective.
 */
final class CandidateCollector {
    /** In standard errors. It covers the rerank margin and the upward bias of the best estimates. */
    static float COLLECTION_MARGIN = 3.25f;

    /** In standard errors: how far a prefix may fall short of its share of the last result's estimate. */
    static float PREFIX_MARGIN = 1.75f;

    static long selectedTotal;

    /** The same for the last entry of the sample. If many of the sample were skipped, probing would stop too early. */
    static float SAMPLE_PREFIX_MARGIN = 0.4f;

    /** An estimate of {@code n} standard errors that is among the best is too high by about this many, divided by n. */
    private static final float SELECTION_BIAS = 8;

    private static final int BASE_SHORTLIST_SIZE = 2000;
    private static final int SHORTLIST_SIZE_PER_RESULT = 10;

    /** The most suffixes that are read together, so that their cache misses overlap. */
    private static final int BATCH_SIZE = 128;

    private final QueryVector query;
    private final CodeSuffixes suffixes;
    private final int resultCount;
    private final int sampleCount;
    private final IntPredicate filter;

    private final int[] batchEntryIds = new int[BATCH_SIZE];
    private final int[] batchPrefixDistances = new int[BATCH_SIZE];
    private final int[] batchSuffixDistances = new int[BATCH_SIZE];
    private int batchCount;
    private long[] listDistances = {};

    /** The best entries that pass the filter, at most {@link #sampleCount}, in ascending order. Never modified. */
    private long[] best = {};

    /** Entries that may be better than the last of {@link #best}. The filter has not seen them. */
    private final LongArrayList contenders = new LongArrayList();

    /** Entries that are worse than the last of {@link #best}, but were within the margin. */
    private final LongArrayList reserve = new LongArrayList();

    private long maxPrefixDistance = Long.MAX_VALUE;
    private long maxContenderDistance = Long.MAX_VALUE;
    private long maxReserveDistance = Long.MAX_VALUE;
    private int scannedCount;

    CandidateCollector(
            QueryVector query, CodeSuffixes suffixes, int resultCount, int sampleCount, IntPredicate filter) {
        this.query = query;
        this.suffixes = suffixes;
        this.resultCount = resultCount;
        this.sampleCount = sampleCount;
        this.filter = filter;
    }

    void scanList(CodeList prefixes) {
        int size = prefixes.getSize();
        if (listDistances.length < size) {
            listDistances = new long[Kernels.roundUpToGroup(Math.max(size, 2 * listDistances.length))];
        }
        KernelSelection.getQueryKernels()
                .computeQueryDistances(prefixes.getCodes(), size, query.getPrefixWords(), listDistances);
        scannedCount += size;
        for (int position = findNearPrefix(0, size); position < size; position = findNearPrefix(position + 1, size)) {
            batchEntryIds[batchCount] = prefixes.getEntryId(position);
            batchPrefixDistances[batchCount++] = (int) listDistances[position];
            if (batchCount == BATCH_SIZE) {
                completeBatch(sampleCount);
            }
        }
    }

    /** Returns the best candidates so far that pass the filter, at most {@code sampleCount}, in ascending order. */
    long[] collectSample() {
        completeBatch(1);
        return best;
    }

    Shortlist createShortlist(boolean allListsScanned) {
        completeBatch(1);
        boolean complete = allListsScanned && best.length < resultCount;
        reserve.addElements(reserve.size(), best);
        reserve.removeIf(candidate -> getDistance(candidate) > maxReserveDistance);
        long[] sorted = reserve.elements();
        int count = sortDistinct(reserve);
        int capacity = Math.min(count, BASE_SHORTLIST_SIZE + SHORTLIST_SIZE_PER_RESULT * resultCount);
        int[] entryIds = new int[capacity];
        float[] estimates = new float[capacity];
        Int2IntOpenHashMap copyCounts = new Int2IntOpenHashMap();
        int size = 0;
        for (int index = 0; index < count && size < capacity; index++) {
            long distance = getDistance(sorted[index]);
            int entryId = (int) sorted[index];
            // Copies of one code beyond resultCount cannot be results, and would displace other candidates.
            boolean frequentDistance = index >= resultCount && getDistance(sorted[index - resultCount]) == distance;
            if (filter.test(entryId)
                    && (!frequentDistance
                            || copyCounts.addTo(suffixes.hashSuffix(entryId) + (int) distance, 1) < resultCount)) {
                entryIds[size] = entryId;
                estimates[size++] = query.estimateScore(distance);
            }
        }
        return new Shortlist(
                Arrays.copyOf(entryIds, size), estimates, query.getStandardError(), complete, scannedCount);
    }

    /** Returns the first position from {@code startPosition} on that is within the bound, or {@code size}. */
    private int findNearPrefix(int startPosition, int size) {
        for (int position = startPosition; position < size; position++) {
            if (listDistances[position] <= maxPrefixDistance) {
                return position;
            }
        }
        return size;
    }

    /** Adds the suffixes' distances, and merges the contenders if there are {@code minContenderCount}. */
    private void completeBatch(int minContenderCount) {
        suffixes.computeDistances(batchEntryIds, batchCount, query.getSuffixWords(), batchSuffixDistances);
        for (int index = 0; index < batchCount; index++) {
            long distance = (long) batchPrefixDistances[index] + batchSuffixDistances[index];
            if (distance < maxContenderDistance || distance <= maxReserveDistance) {
                (distance < maxContenderDistance ? contenders : reserve)
                        .add(distance << Integer.SIZE | batchEntryIds[index]);
            }
        }
        selectedTotal += batchCount;
        batchCount = 0;
        if (contenders.size() >= minContenderCount) {
            mergeContenders();
            tightenBounds();
        }
    }

    private void mergeContenders() {
        int contenderCount = sortDistinct(contenders);
        long[] merged = new long[Math.min(sampleCount, best.length + contenderCount)];
        int size = 0;
        int bestIndex = 0;
        int contenderIndex = 0;
        while (size < merged.length && (bestIndex < best.length || contenderIndex < contenderCount)) {
            long contender = contenderIndex < contenderCount ? contenders.getLong(contenderIndex) : Long.MAX_VALUE;
            if (bestIndex < best.length && best[bestIndex] <= contender) {
                contenderIndex += best[bestIndex] == contender ? 1 : 0;
                merged[size++] = best[bestIndex++];
            } else {
                contenderIndex++;
                if (filter.test((int) contender)) {
                    merged[size++] = contender;
                }
            }
        }
        reserve.addElements(reserve.size(), best, bestIndex, best.length - bestIndex);
        reserve.addElements(reserve.size(), contenders.elements(), contenderIndex, contenderCount - contenderIndex);
        contenders.clear();
        best = size == merged.length ? merged : Arrays.copyOf(merged, size);
    }

    private void tightenBounds() {
        if (best.length < resultCount) {
            return;
        }
        long resultDistance = getDistance(best[resultCount - 1]);
        maxReserveDistance = resultDistance + query.convertToDistance(COLLECTION_MARGIN * query.getStandardError());
        if (best.length == sampleCount) {
            maxContenderDistance = getDistance(best[sampleCount - 1]);
            // The best estimates are too high, the more so the closer they are to the noise.
            float error = query.getStandardError();
            float overestimate =
                    SELECTION_BIAS / Math.max(SELECTION_BIAS / 2, query.estimateScore(resultDistance) / error);
            long resultBound = query.estimatePrefixDistance(resultDistance)
                    + query.convertToDistance((PREFIX_MARGIN + overestimate) * error);
            long sampleBound = query.estimatePrefixDistance(maxContenderDistance)
                    + query.convertToDistance(SAMPLE_PREFIX_MARGIN * error);
            maxPrefixDistance = Math.max(resultBound, sampleBound) + Math.max(0, measurePrefixBias());
        }
    }

    /**
     * Returns by how much the prefixes of the best entries exceed their share of the distance on average. A component
     * that all results have in common shifts all their prefixes alike. The batch must be empty.
     */
    private long measurePrefixBias() {
        int count = Math.min(best.length, BATCH_SIZE / 4);
        long distanceSum = 0;
        for (int index = 0; index < count; index++) {
            batchEntryIds[index] = (int) best[index];
            distanceSum += getDistance(best[index]);
        }
        suffixes.computeDistances(batchEntryIds, count, query.getSuffixWords(), batchSuffixDistances);
        long excess = distanceSum - query.estimatePrefixDistance(distanceSum);
        for (int index = 0; index < count; index++) {
            excess -= batchSuffixDistances[index];
        }
        return excess / count;
    }

    /** Moves the distinct {@code candidates} to the front in ascending order, and returns their number. */
    private static int sortDistinct(LongArrayList candidates) {
        long[] elements = candidates.elements();
        Arrays.sort(elements, 0, candidates.size());
        int count = 0;
        for (int index = 0; index < candidates.size(); index++) {
            if (count == 0 || elements[index] != elements[count - 1]) {
                elements[count++] = elements[index];
            }
        }
        return count;
    }

    private static long getDistance(long candidate) {
        return candidate >>> Integer.SIZE;
    }
}
