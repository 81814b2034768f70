package com.worthwise.index;

import it.unimi.dsi.fastutil.doubles.DoubleHeapPriorityQueue;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Keeps the entries of one search whose estimates are within their error of the best ones. */
final class CandidateCollector {
    /** In standard errors. A full code is scored if its estimate is at most this far below the last result's score. */
    static final float RERANK_MARGIN = 2.25f;

    /** Wider than {@link #RERANK_MARGIN}, because the best estimates are on average above their true scores. */
    static final float COLLECTION_MARGIN = RERANK_MARGIN + 1.25f;

    /** {@link #RERANK_MARGIN} for an estimate from residual planes, whose error is close to the gaps between results. */
    private static final float REFINED_MARGIN = 1.5f;

    private static final int BASE_SHORTLIST_SIZE = 8000;
    private static final int SHORTLIST_SIZE_PER_RESULT = 10;

    private final int resultCount;
    private final int sampleCount;
    private final int maxShortlistSize;
    private final DoubleHeapPriorityQueue resultEstimates = new DoubleHeapPriorityQueue();
    private final DoubleHeapPriorityQueue sampleEstimates = new DoubleHeapPriorityQueue();
    private final FloatArrayList roundEstimates = new FloatArrayList();
    private final LongSet seenHandles = new LongOpenHashSet(1024);
    private final Long2IntOpenHashMap copyCounts = new Long2IntOpenHashMap(1024);
    private LongArrayList handles = new LongArrayList();
    private FloatArrayList upperBounds = new FloatArrayList();
    private float minResultEstimate = Float.NEGATIVE_INFINITY;
    private float minSampleEstimate = Float.NEGATIVE_INFINITY;
    private float minUpperBound = Float.NEGATIVE_INFINITY;
    private int scannedCount;

    /** Returns a better estimate of an entry than that of its signs, or null if there is none. */
    interface Refiner {
        ResidualScorer.@Nullable Estimate refineEstimate(int documentId, int chunkTag);
    }

    CandidateCollector(int resultCount, double workspaceShare) {
        this.resultCount = resultCount;
        sampleCount = Math.max(resultCount, StopRule.computeSampleCount(workspaceShare));
        maxShortlistSize = BASE_SHORTLIST_SIZE + SHORTLIST_SIZE_PER_RESULT * resultCount;
    }

    /** Returns what the estimate of a candidate plus {@link #COLLECTION_MARGIN} must reach. */
    float getMinBound() {
        return minResultEstimate;
    }

    float getMinSampleEstimate() {
        return minSampleEstimate;
    }

    void countScannedCodes(int count) {
        scannedCount += count;
    }

    /** Entries with an equal {@code vectorHash} are copies of one vector, of which a few suffice. */
    void offerEntry(int documentId, int chunkTag, long vectorHash, float estimate, float standardError) {
        float upperBound = estimate + RERANK_MARGIN * standardError;
        long handle = (long) documentId << Integer.SIZE | Integer.toUnsignedLong(chunkTag);
        if (upperBound <= minUpperBound || copyCounts.get(vectorHash) > sampleCount || !seenHandles.add(handle)) {
            return;
        }
        copyCounts.addTo(vectorHash, 1);
        handles.add(handle);
        upperBounds.add(upperBound);
        if (estimate > minSampleEstimate) {
            roundEstimates.add(estimate);
            minSampleEstimate = addEstimate(sampleEstimates, sampleCount, estimate);
        }
        if (estimate > minResultEstimate) {
            minResultEstimate = addEstimate(resultEstimates, resultCount, estimate);
        }
        if (handles.size() == 2 * maxShortlistSize) {
            sortAndTruncate();
            minUpperBound = upperBounds.getFloat(maxShortlistSize - 1);
        }
    }

    /** Returns the share of the sample that was found since the previous call. */
    double finishRound() {
        long recentCount = roundEstimates
                .doubleStream()
                .filter(estimate -> estimate >= minSampleEstimate)
                .count();
        roundEstimates.clear();
        return (double) recentCount / sampleCount;
    }

    Shortlist createShortlist(Refiner refiner) {
        sortAndTruncate();
        int promisingCount = refineBounds(refiner);
        int[] documentIds = new int[handles.size()];
        int[] chunkTags = new int[handles.size()];
        for (int rank = 0; rank < documentIds.length; rank++) {
            documentIds[rank] = (int) (handles.getLong(rank) >>> Integer.SIZE);
            chunkTags[rank] = (int) handles.getLong(rank);
        }
        // Until it has resultCount entries, a search skips no band and drops no entry.
        return new Shortlist(
                documentIds,
                chunkTags,
                upperBounds.toFloatArray(),
                minResultEstimate,
                documentIds.length < resultCount,
                scannedCount,
                promisingCount);
    }

    /** Narrows the bounds of the entries whose signs leave them a chance to be results, and returns their number. */
    private int refineBounds(Refiner refiner) {
        DoubleHeapPriorityQueue refinedEstimates = new DoubleHeapPriorityQueue();
        float minRefinedEstimate = Float.NEGATIVE_INFINITY;
        float minBound = minResultEstimate;
        int rank = 0;
        for (; rank < handles.size() && upperBounds.getFloat(rank) >= minBound; rank++) {
            long handle = handles.getLong(rank);
            ResidualScorer.Estimate estimate = refiner.refineEstimate((int) (handle >>> Integer.SIZE), (int) handle);
            if (estimate != null) {
                upperBounds.set(rank, estimate.score() + REFINED_MARGIN * estimate.standardError());
                minRefinedEstimate = addEstimate(refinedEstimates, resultCount, estimate.score());
                // The last result may score below its estimate, and the bounds that then count must be narrow too.
                minBound = minRefinedEstimate - estimate.standardError();
            }
        }
        if (!refinedEstimates.isEmpty()) {
            minResultEstimate = refinedEstimates.size() == resultCount ? minRefinedEstimate : minResultEstimate;
            sortAndTruncate();
        }
        return rank;
    }

    /** Returns the lowest of the best {@code capacity} estimates, or negative infinity if there are fewer. */
    private static float addEstimate(DoubleHeapPriorityQueue best, int capacity, float estimate) {
        best.enqueue(estimate);
        if (best.size() > capacity) {
            best.dequeueDouble();
        }
        return best.size() == capacity ? (float) best.firstDouble() : Float.NEGATIVE_INFINITY;
    }

    private void sortAndTruncate() {
        long[] order = new long[handles.size()];
        Arrays.setAll(order, index -> Ranking.packRanked(-upperBounds.getFloat(index), index));
        Arrays.sort(order);
        LongArrayList sortedHandles = new LongArrayList(order.length);
        FloatArrayList sortedBounds = new FloatArrayList(order.length);
        for (int rank = 0; rank < Math.min(order.length, maxShortlistSize); rank++) {
            sortedHandles.add(handles.getLong((int) order[rank]));
            sortedBounds.add(upperBounds.getFloat((int) order[rank]));
        }
        handles = sortedHandles;
        upperBounds = sortedBounds;
    }
}
