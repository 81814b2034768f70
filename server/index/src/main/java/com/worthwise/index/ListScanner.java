package com.worthwise.index;

/**
 * Passes the ranges of postings that one search selects, less the groups that fail its filter, to an estimator. Most ranges are
 * short and none is in the CPU's cache. So it queues them, and reads their cache lines in a loop whose misses overlap.
 */
final class ListScanner {
    private static final int QUEUE_CAPACITY = 32;

    /** The prefetched postings must fit the second-level cache. */
    private static final int MAX_QUEUED_POSTING_COUNT = 1024;

    private final DocumentSet documents;
    private final Selectivity selectivity;
    private final PostingEstimator estimator;
    private final RangeQueue unfilteredRanges = new RangeQueue();
    private final RangeQueue ranges = new RangeQueue();
    private final Prefetcher prefetcher;

    private static final class RangeQueue {
        final CodeList[] lists = new CodeList[QUEUE_CAPACITY];
        final int[] starts = new int[QUEUE_CAPACITY];
        final int[] ends = new int[QUEUE_CAPACITY];
        final float[] centroidScores = new float[QUEUE_CAPACITY];
        int size;
        int postingCount;

        void addRange(CodeList list, int start, int end, float centroidScore) {
            lists[size] = list;
            starts[size] = start;
            ends[size] = end;
            centroidScores[size++] = centroidScore;
            postingCount += end - start;
        }

        void clear() {
            size = 0;
            postingCount = 0;
        }
    }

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
                new PostingEstimator(scorer, planes, selectivity == Selectivity.BROAD ? null : documents, collector);
    }

    /** {@code start} must be a multiple of the kernels' group size. */
    void queueRange(CodeList list, int start, int end, float centroidScore) {
        if (start >= end) {
            return;
        }
        if (selectivity == Selectivity.BROAD || selectivity == Selectivity.NARROW) {
            queueCodes(list, start, end, centroidScore);
            return;
        }
        unfilteredRanges.addRange(list, start, end, centroidScore);
        if (unfilteredRanges.size == QUEUE_CAPACITY) {
            filterRanges();
        }
    }

    void scanQueuedRanges() {
        filterRanges();
        scanRanges();
    }

    private void queueCodes(CodeList list, int start, int end, float centroidScore) {
        for (int position = start; position < end; position += MAX_QUEUED_POSTING_COUNT) {
            ranges.addRange(list, position, Math.min(end, position + MAX_QUEUED_POSTING_COUNT), centroidScore);
            if (ranges.size == QUEUE_CAPACITY || ranges.postingCount >= MAX_QUEUED_POSTING_COUNT) {
                scanRanges();
            }
        }
    }

    private void filterRanges() {
        RangeQueue queue = unfilteredRanges;
        for (int index = 0; index < queue.size; index++) {
            CodeList list = queue.lists[index];
            prefetcher.queueBytes(
                    list.getDocumentAddress(queue.starts[index]), list.getDocumentAddress(queue.ends[index]));
        }
        prefetcher.readQueuedLines();
        for (int index = 0; index < queue.size; index++) {
            CodeList list = queue.lists[index];
            int end = queue.ends[index];
            for (int start = list.findMatchingGroup(queue.starts[index], end, documents); start < end; ) {
                int groupEnd = Math.min(end, start + Kernels.GROUP_SIZE);
                queueCodes(list, start, groupEnd, queue.centroidScores[index]);
                start = list.findMatchingGroup(groupEnd, end, documents);
            }
        }
        queue.clear();
    }

    private void scanRanges() {
        for (int index = 0; index < ranges.size; index++) {
            CodeList list = ranges.lists[index];
            prefetcher.queueBytes(
                    list.getHeadAddress(ranges.starts[index], 0),
                    list.getHeadAddress(Kernels.roundUpToGroup(ranges.ends[index]), 0));
        }
        prefetcher.readQueuedLines();
        for (int index = 0; index < ranges.size; index++) {
            estimator.estimateRange(
                    ranges.lists[index], ranges.starts[index], ranges.ends[index], ranges.centroidScores[index]);
        }
        ranges.clear();
        estimator.estimateQueuedTails();
    }
}
