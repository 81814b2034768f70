package com.worthwise.index;

import java.util.ArrayList;
import java.util.List;

/**
 * Estimates the scores of one query for the postings that pass a filter, and offers them to a collector. Most ranges are
 * short, so it queues them and lets their cache misses overlap.
 */
final class ListScanner {
    private static final int BLOCK_SIZE = Long.SIZE;
    private static final int QUEUE_CAPACITY = 16;
    private static final int PREFETCHED_LINE_COUNT = 4;

    /** The value of a score of 1 in fixed-point arithmetic. */
    private static final float SCORE_UNIT = 0x1p44f;

    /** The variance of a normal variable beside what its sign explains. */
    private static final float SIGN_VARIANCE = (float) (1 - 2 / Math.PI);

    /** The relative variance that the truncation of the query to four planes adds. */
    private static final float QUERY_VARIANCE = 0.016f;

    private final CandidateCollector collector;
    private final DocumentSet documents;
    private final boolean selective;
    private final PostingQuery query;
    private final float lengthFactor;
    private final float errorFactor;
    private final long[] groups;
    private final long[] estimates = new long[BLOCK_SIZE];
    private final int[] documentIds = new int[8 * BLOCK_SIZE];
    private final List<Range> unfilteredRanges = new ArrayList<>();
    private final List<Range> ranges = new ArrayList<>();

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from removing the prefetches.
    private long prefetchedSum;

    private record Range(CodeList list, int start, int end, float centroidScore) {}

    /** With {@code selective}, it tests the filter before it reads a sign code, and otherwise after. */
    ListScanner(
            CenteredVector queryVector,
            BitPlanes planes,
            DocumentSet documents,
            boolean selective,
            CandidateCollector collector) {
        this.collector = collector;
        this.documents = documents;
        this.selective = selective;
        lengthFactor = queryVector.length() * SCORE_UNIT / Posting.WEIGHT_UNIT;
        errorFactor = lengthFactor / (float) Math.sqrt(queryVector.remainder().length);
        long signFactor = (long) (errorFactor * planes.scale());
        groups = new long[BLOCK_SIZE * (planes.getWordsPerPlane() + 1)];
        query = new PostingQuery(planes.words());
        query.meanFactor = (long) (queryVector.meanProjection() * SCORE_UNIT / Posting.WEIGHT_UNIT);
        query.signOffset = signFactor * planes.getMaxInnerProduct(1);
        query.distanceFactor = -2 * signFactor;
    }

    /** {@code start} must be a multiple of the kernels' group size. */
    void queueRange(CodeList list, int start, int end, float centroidScore) {
        List<Range> queue = selective ? unfilteredRanges : ranges;
        if (start < end) {
            queue.add(new Range(list, start, end, centroidScore));
        }
        if (queue.size() == QUEUE_CAPACITY) {
            scanQueuedRanges();
        }
    }

    void scanQueuedRanges() {
        for (Range range : unfilteredRanges) {
            consumeValue((long) range.list.getDocumentId(range.start) + range.list.getDocumentId(range.end - 1));
        }
        unfilteredRanges.forEach(this::queueMatchingGroups);
        unfilteredRanges.clear();
        scanRanges();
    }

    /** Takes a value that was read only to bring it into the CPU's cache. */
    void consumeValue(long value) {
        prefetchedSum += value;
    }

    private void queueMatchingGroups(Range range) {
        for (int start = range.start; start < range.end; start += documentIds.length) {
            int count = Math.min(documentIds.length, range.end - start);
            range.list.copyDocumentIds(start, count, documentIds);
            for (int index = documents.findMember(documentIds, 0, count); index < count; ) {
                int groupStart = index & -Kernels.GROUP_SIZE;
                int groupEnd = Math.min(count, groupStart + Kernels.GROUP_SIZE);
                ranges.add(new Range(range.list, start + groupStart, start + groupEnd, range.centroidScore));
                index = documents.findMember(documentIds, groupEnd, count);
            }
        }
    }

    private void scanRanges() {
        long sum = 0;
        for (Range range : ranges) {
            long start = range.list.getWordAddress(range.start, 0);
            long end = Math.min(
                    start + PREFETCHED_LINE_COUNT * CodeList.WORD_STRIDE,
                    range.list.getWordAddress(Kernels.roundUpToGroup(range.end), 0));
            for (long address = start; address < end; address += CodeList.WORD_STRIDE) {
                sum += NativeMemory.readLong(address);
            }
        }
        consumeValue(sum);
        ranges.forEach(this::scanRange);
        ranges.clear();
    }

    private void scanRange(Range range) {
        float score = range.centroidScore;
        float errorPerWeight =
                errorFactor * (float) Math.sqrt(SIGN_VARIANCE * Math.max(0, 1 - score * score) + QUERY_VARIANCE);
        query.centroidFactor = (long) (lengthFactor * score);
        query.marginFactor = (long) (CandidateCollector.COLLECTION_MARGIN * errorPerWeight);
        collector.countScannedCodes(range.end - range.start);
        CodeList list = range.list;
        for (int start = range.start; start < range.end; start += BLOCK_SIZE) {
            int count = Math.min(BLOCK_SIZE, range.end - start);
            query.minBound = convertThreshold(collector.getMinBound());
            query.minEstimate = convertThreshold(collector.getMinSampleEstimate());
            list.copyGroups(start, count, groups);
            long matches = KernelSelection.getPostingKernels()
                    .estimatePostings(groups, Math.ceilDiv(count, Kernels.GROUP_SIZE), query, estimates);
            for (matches &= -1L >>> (BLOCK_SIZE - count); matches != 0; matches &= matches - 1) {
                int index = Long.numberOfTrailingZeros(matches);
                int documentId = list.getDocumentId(start + index);
                if (documents.containsDocument(documentId)) {
                    float error = errorPerWeight * Posting.getSignWeight(list.getWeights(start + index));
                    collector.offerEntry(
                            documentId,
                            list.getChunkTag(start + index),
                            estimates[index],
                            (float) estimates[index] / SCORE_UNIT,
                            error / SCORE_UNIT);
                }
            }
        }
    }

    private static long convertThreshold(float score) {
        // The limit is below every estimate, and prevents an overflow.
        return (long) (Math.max(score, -1024) * SCORE_UNIT);
    }
}
