package com.worthwise.index;

/**
 * Estimates the scores of one query for the postings that pass a filter, and offers them to a collector. Most ranges are
 * short and none is in the CPU's cache. So it queues them, and reads their cache lines in a loop whose misses overlap.
 */
final class ListScanner {
    private static final int BLOCK_SIZE = Long.SIZE;
    private static final int QUEUE_CAPACITY = 32;

    /** The prefetched postings must fit the second-level cache. */
    private static final int MAX_QUEUED_POSTING_COUNT = 768;

    /** The value of a score of 1 in fixed-point arithmetic. */
    private static final float SCORE_UNIT = 0x1p44f;

    /** The variance of a normal variable beside what its sign explains. */
    private static final float SIGN_VARIANCE = (float) (1 - 2 / Math.PI);

    /** The relative variance that the truncation of the query to four planes adds. */
    private static final float QUERY_VARIANCE = 0.016f;

    private final CandidateCollector collector;
    private final ResidualScorer scorer;
    private final DocumentSet documents;
    private final Selectivity selectivity;
    private final PostingQuery query;
    private final float lengthFactor;
    private final float errorFactor;
    private final long[] estimates = new long[BLOCK_SIZE];
    private final RangeQueue unfilteredRanges = new RangeQueue();
    private final RangeQueue ranges = new RangeQueue();
    private final Prefetcher prefetcher = new Prefetcher();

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
        this.scorer = scorer;
        this.collector = collector;
        this.documents = documents;
        this.selectivity = selectivity;
        CenteredVector queryVector = scorer.query;
        lengthFactor = queryVector.length() * SCORE_UNIT / Posting.WEIGHT_UNIT;
        errorFactor = lengthFactor / (float) Math.sqrt(queryVector.remainder().length);
        long signFactor = (long) (errorFactor * planes.scale());
        query = new PostingQuery(planes.words());
        query.meanFactor = (long) (queryVector.meanProjection() * SCORE_UNIT / Posting.WEIGHT_UNIT);
        query.signOffset = signFactor * planes.getMaxInnerProduct(1);
        query.distanceFactor = -2 * signFactor;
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
            prefetcher.prefetchBytes(
                    list.getDocumentAddress(queue.starts[index]), list.getDocumentAddress(queue.ends[index]));
        }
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
            prefetcher.prefetchBytes(
                    list.getWordAddress(ranges.starts[index], 0),
                    list.getWordAddress(Kernels.roundUpToGroup(ranges.ends[index]), 0));
        }
        for (int index = 0; index < ranges.size; index++) {
            scanRange(ranges.lists[index], ranges.starts[index], ranges.ends[index], ranges.centroidScores[index]);
        }
        ranges.clear();
        collector.updateThresholds();
    }

    private void scanRange(CodeList list, int rangeStart, int end, float score) {
        float errorPerWeight =
                errorFactor * (float) Math.sqrt(SIGN_VARIANCE * Math.max(0, 1 - score * score) + QUERY_VARIANCE);
        query.centroidFactor = (long) (lengthFactor * score);
        query.marginFactor = (long) (CandidateCollector.COLLECTION_MARGIN * errorPerWeight);
        collector.countScannedCodes(end - rangeStart);
        for (int start = rangeStart; start < end; start += BLOCK_SIZE) {
            int count = Math.min(BLOCK_SIZE, end - start);
            query.minBound = convertThreshold(collector.getMinBound());
            query.minEstimate = convertThreshold(collector.getMinSampleEstimate());
            long matches = KernelSelection.getPostingKernels()
                    .estimatePostings(
                            list.getWordAddress(start, 0), Math.ceilDiv(count, Kernels.GROUP_SIZE), query, estimates);
            matches &= -1L >>> (BLOCK_SIZE - count);
            if (matches != 0) {
                offerMatches(list, start, matches, score, errorPerWeight);
            }
        }
    }

    private void offerMatches(CodeList list, int start, long matches, float centroidScore, float errorPerWeight) {
        boolean filtered = selectivity != Selectivity.BROAD;
        for (long remaining = matches; remaining != 0; remaining &= remaining - 1) {
            int index = Long.numberOfTrailingZeros(remaining);
            if (!filtered || documents.containsDocument(list.getDocumentId(start + index))) {
                float error = errorPerWeight * Posting.getSignWeight(list.getWeights(start + index));
                collector.offerCandidate(new Candidate(
                        scorer,
                        list,
                        start + index,
                        centroidScore,
                        estimates[index],
                        (float) estimates[index] / SCORE_UNIT,
                        error / SCORE_UNIT));
            }
        }
    }

    private static long convertThreshold(float score) {
        // The limit is below every estimate, and prevents an overflow.
        return (long) (Math.max(score, -1024) * SCORE_UNIT);
    }
}
