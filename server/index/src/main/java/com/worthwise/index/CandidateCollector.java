package com.worthwise.index;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * The state of one search of a {@link CodeIndex}. It keeps the entries whose estimates are within a margin of the best
 * {@code resultCount}, as a long of three fields: distance, fingerprint of the code, entry ID. An entry that is scanned twice yields equal candidates.
 *
 * <p>The scan only appends to a buffer. From time to time the buffer is sorted, the filter is evaluated for the best
 * entries alone, and the bound on the distance is tightened. So the filter, which costs cache misses, sees few entries
 * unless it is selective.
 */
final class CandidateCollector {
    /** In standard errors. It covers the rerank margin and the upward bias of the best estimates. */
    private static final float COLLECTION_MARGIN = 3.25f;

    private static final int BASE_SHORTLIST_SIZE = 2000;
    private static final int SHORTLIST_SIZE_PER_RESULT = 10;

    private static final int ID_BITS = 31;

    /** It leaves 17 bits for the distance, which is at most 15 for each of up to 8,192 dimensions. */
    private static final int FINGERPRINT_BITS = 15;

    private static final int DISTANCE_SHIFT = ID_BITS + FINGERPRINT_BITS;

    // A thread has one collector at a time.
    private static final ThreadLocal<Buffers> BUFFERS = ThreadLocal.withInitial(Buffers::new);
    private static final int MAX_REUSED_CAPACITY = 32_768;

    private final SignEstimator query;
    private final int resultCount;
    private final int sampleCount;
    private final EntryFilter filter;

    private final Buffers buffers = BUFFERS.get();

    /** The best entries that pass the filter, at most {@link #sampleCount}, in ascending order. Never modified. */
    private long[] best = {};

    /** Entries that may be better than the last of {@link #best}. The filter has not seen them. */
    private final LongArrayList contenders = reuseBuffer(buffers.contenders);

    /** Entries that are worse than the last of {@link #best}, but were within the margin. */
    private final LongArrayList reserve = reuseBuffer(buffers.reserve);

    private long maxContenderDistance = Long.MAX_VALUE;
    private long maxReserveDistance = Long.MAX_VALUE;
    private int scannedCount;

    @SuppressWarnings("unused") // The write keeps the compiler from removing the reads that prefetch.
    private long prefetchSum;

    private static final class Buffers {
        final LongArrayList contenders = new LongArrayList();
        final LongArrayList reserve = new LongArrayList();
        long[] distances = {};
        int[] positions = {};
    }

    CandidateCollector(SignEstimator query, int resultCount, int sampleCount, EntryFilter filter) {
        this.query = query;
        this.resultCount = resultCount;
        this.sampleCount = sampleCount;
        this.filter = filter;
    }

    void prefetchList(CodeList list) {
        prefetchSum += list.prefetchStart();
    }

    void scanList(CodeList list) {
        int size = list.getSize();
        if (buffers.distances.length < size) {
            buffers.distances = new long[Kernels.roundUpToGroup(2 * size)];
            buffers.positions = new int[buffers.distances.length];
        }
        query.computeDistances(list, buffers.distances);
        // The first entries go in short slices, so that few are hashed and sorted before there is a bound.
        for (int start = 0; start < size; ) {
            int count = (int) Math.min(size - start, 3L * Math.max(sampleCount, scannedCount));
            collectSlice(list, start, start + count);
            scannedCount += count;
            start += count;
        }
    }

    /** Returns the best candidates so far that pass the filter, at most {@code sampleCount}, in ascending order. */
    long[] collectSample() {
        mergeContenders();
        return best;
    }

    Shortlist createShortlist(boolean allListsScanned) {
        mergeContenders();
        boolean complete = allListsScanned && best.length < resultCount;
        reserve.addElements(reserve.size(), best);
        long[] sorted = reserve.elements();
        int keptCount = 0;
        for (int index = 0; index < reserve.size(); index++) {
            sorted[keptCount] = sorted[index];
            keptCount += countIfWithin(getDistance(sorted[index]), maxReserveDistance);
        }
        reserve.size(keptCount);
        int count = sortDistinct(reserve);
        int capacity = Math.min(count, BASE_SHORTLIST_SIZE + SHORTLIST_SIZE_PER_RESULT * resultCount);
        prefetchEntries(sorted, capacity);
        int[] entryIds = new int[capacity];
        float[] estimates = new float[capacity];
        int size = 0;
        int copyCount = 0;
        for (int index = 0; index < count && size < capacity; index++) {
            if (index > 0 && sorted[index] >>> ID_BITS != sorted[index - 1] >>> ID_BITS) {
                copyCount = 0;
            }
            // Further copies of one code would only displace other candidates.
            if (copyCount < 2L * resultCount && filter.matchesEntry(getEntryId(sorted[index]))) {
                copyCount++;
                entryIds[size] = getEntryId(sorted[index]);
                estimates[size++] = query.estimateScore(getDistance(sorted[index]));
            }
        }
        return new Shortlist(
                Arrays.copyOf(entryIds, size), estimates, query.getStandardError(), complete, scannedCount);
    }

    private void collectSlice(CodeList list, int startPosition, int endPosition) {
        long[] distances = buffers.distances;
        int[] positions = buffers.positions;
        long maxDistance = Math.max(maxContenderDistance, maxReserveDistance);
        int nearCount = 0;
        for (int position = startPosition; position < endPosition; position++) {
            positions[nearCount] = position;
            nearCount += countIfWithin(distances[position], maxDistance);
        }
        for (int index = 0; index < nearCount; index++) {
            int position = positions[index];
            long distance = distances[position];
            long fingerprint = list.hashSignCode(position) >>> (Long.SIZE - FINGERPRINT_BITS);
            (distance < maxContenderDistance ? contenders : reserve)
                    .add(distance << DISTANCE_SHIFT | fingerprint << ID_BITS | list.getEntryId(position));
        }
        if (contenders.size() >= sampleCount) {
            mergeContenders();
        }
    }

    /** Returns 1 if {@code distance} is at most {@code maxDistance} and otherwise 0, without a branch to mispredict. */
    private static int countIfWithin(long distance, long maxDistance) {
        return (int) (~(maxDistance - distance) >>> (Long.SIZE - 1));
    }

    private void prefetchEntries(long[] candidates, int count) {
        int sum = 0;
        for (int index = 0; index < count; index++) {
            sum += filter.prefetchEntry(getEntryId(candidates[index]));
        }
        prefetchSum = sum;
    }

    private void mergeContenders() {
        if (contenders.isEmpty()) {
            return;
        }
        int contenderCount = sortDistinct(contenders);
        prefetchEntries(contenders.elements(), (int) Math.min(contenderCount, 2L * sampleCount));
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
                if (filter.matchesEntry(getEntryId(contender))) {
                    merged[size++] = contender;
                }
            }
        }
        reserve.addElements(reserve.size(), best, bestIndex, best.length - bestIndex);
        reserve.addElements(reserve.size(), contenders.elements(), contenderIndex, contenderCount - contenderIndex);
        contenders.clear();
        best = size == merged.length ? merged : Arrays.copyOf(merged, size);
        if (best.length >= resultCount) {
            maxReserveDistance = getDistance(best[resultCount - 1])
                    + query.convertToDistance(COLLECTION_MARGIN * query.getStandardError());
        }
        if (best.length == sampleCount) {
            maxContenderDistance = getDistance(best[sampleCount - 1]);
        }
    }

    private static LongArrayList reuseBuffer(LongArrayList buffer) {
        buffer.clear();
        buffer.trim(MAX_REUSED_CAPACITY);
        return buffer;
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
        return candidate >>> DISTANCE_SHIFT;
    }

    private static int getEntryId(long candidate) {
        return (int) candidate & Integer.MAX_VALUE;
    }
}
