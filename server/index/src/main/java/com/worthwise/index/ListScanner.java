package com.worthwise.index;

import com.worthwise.index.terms.DocumentSet;

/**
 * Passes the ranges of postings that one search selects, less the groups that fail a selective filter, to an estimator. Most ranges
 * are short and none is in the CPU's cache. So it queues them, and reads their document IDs in a loop whose misses overlap.
 */
final class ListScanner {
    private static final int QUEUE_CAPACITY = 32;

    private final DocumentSet documents;
    private final Selectivity selectivity;
    private final PostingEstimator estimator;
    private final Prefetcher prefetcher;

    // The ranges that await the filter.
    private final CodeList[] lists = new CodeList[QUEUE_CAPACITY];
    private final int[] starts = new int[QUEUE_CAPACITY];
    private final int[] ends = new int[QUEUE_CAPACITY];
    private final float[] centroidScores = new float[QUEUE_CAPACITY];
    private int queuedCount;

    ListScanner(
            ResidualScorer scorer,
            BitPlanes planes,
            DocumentSet documents,
            Selectivity selectivity,
            CandidateCollector collector) {
        prefetcher = scorer.prefetcher;
        this.documents = documents;
        this.selectivity = selectivity;
        estimator =
                new PostingEstimator(scorer, planes, selectivity == Selectivity.NARROW ? documents : null, collector);
    }

    /** {@code start} must be a multiple of the kernels' group size. */
    void queueRange(CodeList list, int start, int end, float centroidScore) {
        if (start >= end) {
            return;
        }
        if (selectivity == Selectivity.BROAD || selectivity == Selectivity.NARROW) {
            estimator.queueRange(list, start, end, centroidScore);
            return;
        }
        lists[queuedCount] = list;
        starts[queuedCount] = start;
        ends[queuedCount] = end;
        centroidScores[queuedCount++] = centroidScore;
        if (queuedCount == QUEUE_CAPACITY) {
            filterRanges();
        }
    }

    void scanQueuedRanges() {
        filterRanges();
        estimator.estimateQueuedRanges();
    }

    private void filterRanges() {
        for (int index = 0; index < queuedCount; index++) {
            prefetcher.queueBytes(
                    lists[index].getDocumentAddress(starts[index]), lists[index].getDocumentAddress(ends[index]));
        }
        prefetcher.readQueuedLines();
        for (int index = 0; index < queuedCount; index++) {
            estimator.queueMatches(lists[index], starts[index], ends[index], centroidScores[index], documents);
        }
        queuedCount = 0;
    }
}
