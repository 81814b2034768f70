package com.worthwise.index;

import com.worthwise.index.terms.DocumentSet;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the scores of one query from sign codes, and offers the best postings to a collector. Most postings score so far
 * below the results that the head of the code proves it. The others are queued, so that the cache misses of their tails overlap.
 */
final class PostingEstimator {
    private static final int QUEUE_CAPACITY = 128;

    /** Batches start small and double, because the first ones have no threshold yet and read every tail. */
    private static final int FIRST_GROUP_COUNT = 8;

    /** In standard errors. A tail is read if the estimate from the head is at most this far below the last result's. */
    private static final float HEAD_MARGIN = 2f;

    /** The value of a score of 1 in fixed-point arithmetic. */
    private static final float SCORE_UNIT = 0x1p44f;

    /** The variance of a normal variable beside what its sign explains. */
    private static final float SIGN_VARIANCE = (float) (1 - 2 / Math.PI);

    /** The relative variance that the truncation of the query to four planes adds. */
    private static final float QUERY_VARIANCE = 0.016f;

    private static final float MIN_HEAD_SHARE = 0.05f;

    private final CandidateCollector collector;
    private final ResidualScorer scorer;
    private final @Nullable DocumentSet documents;
    private final PostingQuery headQuery;
    private final BitPlanes tailQuery;

    /** The share of the query's squared length in the coordinates of a head. */
    private final float headShare;

    private final float lengthFactor;
    private final float errorFactor;
    private final float headMargin;
    private final long signFactor;
    private final long maxTailProduct;
    private final Prefetcher prefetcher;

    // The queued groups.
    private final PostingBatch batch = new PostingBatch();
    private final int[] groupStarts = new int[PostingBatch.MAX_GROUP_COUNT];
    private final int[] groupRangeIndexes = new int[PostingBatch.MAX_GROUP_COUNT];

    /** One bit for each posting of a group, which is clear if it is beyond its range or fails the filter. */
    private final byte[] groupMasks = new byte[PostingBatch.MAX_GROUP_COUNT];

    // The ranges of those groups.
    private final CodeList[] rangeLists = new CodeList[PostingBatch.MAX_GROUP_COUNT];
    private final float[] rangeScores = new float[PostingBatch.MAX_GROUP_COUNT];
    private int rangeCount;
    private int maxGroupCount = FIRST_GROUP_COUNT;

    private final long[] tailWords;
    private final long[] tailDistances = new long[QUEUE_CAPACITY];

    // The queued postings. A partial estimate lacks the term of the tail.
    private final CodeList[] lists = new CodeList[QUEUE_CAPACITY];
    private final int[] positions = new int[QUEUE_CAPACITY];
    private final int[] scannedCounts = new int[QUEUE_CAPACITY];
    private final long[] tailAddresses = new long[QUEUE_CAPACITY];
    private final long[] partialEstimates = new long[QUEUE_CAPACITY];
    private final short[] signWeights = new short[QUEUE_CAPACITY];
    private final float[] centroidScores = new float[QUEUE_CAPACITY];
    private int queuedCount;

    /** Unless {@code documents} is null, it tests that filter before it reads a tail. */
    PostingEstimator(
            ResidualScorer scorer, BitPlanes planes, @Nullable DocumentSet documents, CandidateCollector collector) {
        this.scorer = scorer;
        this.collector = collector;
        this.documents = documents;
        prefetcher = scorer.prefetcher;
        CenteredVector query = scorer.query;
        int headWordCount = CodeList.getHeadWordCount(planes.getWordsPerPlane());
        BitPlanes head = planes.sliceWords(0, headWordCount);
        tailQuery = planes.sliceWords(headWordCount, planes.getWordsPerPlane());
        tailWords = new long[QUEUE_CAPACITY * tailQuery.getWordsPerPlane()];
        maxTailProduct = tailQuery.getMaxInnerProduct(1);
        headShare = computeHeadShare(query.remainder(), headWordCount * Long.SIZE);
        lengthFactor = query.length() * SCORE_UNIT / Posting.WEIGHT_UNIT;
        errorFactor = lengthFactor / (float) Math.sqrt(query.remainder().length);
        signFactor = (long) (errorFactor * planes.scale());
        long headFactor = (long) ((float) signFactor / headShare);
        headQuery = new PostingQuery(head.words());
        headQuery.meanFactor = (long) (query.meanProjection() * SCORE_UNIT / Posting.WEIGHT_UNIT);
        headQuery.signOffset = headFactor * head.getMaxInnerProduct(1);
        headQuery.distanceFactor = -2 * headFactor;
        double headError = errorFactor * Math.sqrt((1 + QUERY_VARIANCE) / headShare - 2 / Math.PI);
        headMargin = (float)
                Math.max(HEAD_MARGIN * headError, CandidateCollector.COLLECTION_MARGIN * computeErrorPerWeight(0));
    }

    /** {@code rangeStart} must be a multiple of the kernels' group size. */
    void queueRange(CodeList list, int rangeStart, int end, float centroidScore) {
        long centroidFactor = (long) (lengthFactor * centroidScore);
        long groupBytes = list.getGroupBytes();
        for (int start = rangeStart; start < end; ) {
            int firstGroup = batch.groupCount;
            int count = Math.min(maxGroupCount - firstGroup, Math.ceilDiv(end - start, Kernels.GROUP_SIZE));
            long address = list.getHeadAddress(start, 0);
            for (int group = firstGroup; group < firstGroup + count; group++) {
                batch.addresses[group] = address;
                batch.centroidFactors[group] = centroidFactor;
                groupStarts[group] = start;
                groupRangeIndexes[group] = rangeCount;
                groupMasks[group] = (byte) ((1 << Math.min(Kernels.GROUP_SIZE, end - start)) - 1);
                address += groupBytes;
                start += Kernels.GROUP_SIZE;
            }
            collector.countScannedCodes(Math.min(start, end) - groupStarts[firstGroup]);
            finishRange(list, centroidScore, count);
        }
    }

    /** The same for the postings of {@code filter}. Whether a group has one is unpredictable, so that takes no branch. */
    void queueMatches(CodeList list, int rangeStart, int end, float centroidScore, DocumentSet filter) {
        long centroidFactor = (long) (lengthFactor * centroidScore);
        long groupBytes = list.getGroupBytes();
        long address = list.getHeadAddress(rangeStart, 0);
        for (int start = rangeStart; start < end; ) {
            int group = batch.groupCount;
            for (; start < end && group < maxGroupCount; start += Kernels.GROUP_SIZE, address += groupBytes) {
                int mask = end - start >= Kernels.GROUP_SIZE
                        ? list.computeMatchMask(start, Kernels.GROUP_SIZE, filter)
                        : list.computeMatchMask(start, end - start, filter);
                batch.addresses[group] = address;
                batch.centroidFactors[group] = centroidFactor;
                groupStarts[group] = start;
                groupRangeIndexes[group] = rangeCount;
                groupMasks[group] = (byte) mask;
                group += Integer.signum(mask);
            }
            int count = group - batch.groupCount;
            if (count > 0) {
                collector.countScannedCodes(count * Kernels.GROUP_SIZE);
                finishRange(list, centroidScore, count);
            }
        }
    }

    private void finishRange(CodeList list, float centroidScore, int groupCount) {
        rangeLists[rangeCount] = list;
        rangeScores[rangeCount++] = centroidScore;
        batch.groupCount += groupCount;
        if (batch.groupCount == maxGroupCount) {
            estimateHeads();
        }
    }

    /** Offers the collector the best of all queued postings. */
    void estimateQueuedRanges() {
        estimateHeads();
        estimateTails();
    }

    private void estimateHeads() {
        if (batch.groupCount == 0) {
            return;
        }
        prefetcher.readGroups(batch.addresses, batch.groupCount, rangeLists[0].getGroupBytes());
        headQuery.marginFactor = (long) (headMargin * scorer.getHeadMarginFactor());
        headQuery.minBound = convertThreshold(collector.getMinBound());
        headQuery.minEstimate = convertThreshold(collector.getMinSampleEstimate());
        KernelSelection.getPostingKernels().estimatePostings(batch, headQuery);
        for (int word = 0; word < batch.matches.length; word++) {
            long mask = (long) BitPlanes.LONG_VIEW.get(groupMasks, word * Long.BYTES);
            for (long remaining = batch.matches[word] & mask; remaining != 0; remaining &= remaining - 1) {
                queueTail(word * Long.SIZE + Long.numberOfTrailingZeros(remaining));
            }
        }
        batch.groupCount = 0;
        rangeCount = 0;
        if (maxGroupCount < PostingBatch.MAX_GROUP_COUNT || queuedCount >= QUEUE_CAPACITY / 2) {
            maxGroupCount = Math.min(2 * maxGroupCount, PostingBatch.MAX_GROUP_COUNT);
            estimateTails();
        }
    }

    private void estimateTails() {
        int wordCount = tailQuery.getWordsPerPlane();
        // The inner loop reads one word of each tail, so that their cache misses overlap.
        for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
            for (int index = 0; index < queuedCount; index++) {
                tailWords[Kernels.getWordOffset(index, wordCount) + wordIndex * Kernels.GROUP_SIZE] =
                        NativeMemory.readLong(tailAddresses[index] + (long) wordIndex * Long.BYTES);
            }
        }
        if (wordCount > 0) {
            KernelSelection.getQueryKernels()
                    .computeQueryDistances(tailWords, queuedCount, tailQuery.words(), tailDistances);
        }
        for (int index = 0; index < queuedCount; index++) {
            long fixedEstimate = partialEstimates[index]
                    + signWeights[index] * signFactor * (maxTailProduct - 2 * tailDistances[index]);
            float estimate = (float) fixedEstimate / SCORE_UNIT;
            float error = computeErrorPerWeight(centroidScores[index])
                    * scorer.getMarginFactor()
                    * signWeights[index]
                    / SCORE_UNIT;
            if (estimate + CandidateCollector.COLLECTION_MARGIN * error >= collector.getMinBound()
                    || estimate >= collector.getMinSampleEstimate()) {
                collector.offerCandidate(new Candidate(
                        scorer,
                        lists[index],
                        positions[index],
                        scannedCounts[index],
                        centroidScores[index],
                        fixedEstimate,
                        estimate,
                        error));
            }
        }
        queuedCount = 0;
        collector.updateThresholds();
    }

    /** {@code index} is that of a posting in the batch. */
    private void queueTail(int index) {
        int group = index / Kernels.GROUP_SIZE;
        int range = groupRangeIndexes[group];
        CodeList list = rangeLists[range];
        int position = groupStarts[group] + index % Kernels.GROUP_SIZE;
        if (documents != null && !documents.containsDocument(list.getDocumentId(position))) {
            return;
        }
        long weights = list.getWeights(position);
        long centroidTerm = Posting.getMeanWeight(weights) * headQuery.meanFactor
                + Posting.getCentroidWeight(weights) * batch.centroidFactors[group];
        lists[queuedCount] = list;
        positions[queuedCount] = position;
        scannedCounts[queuedCount] = collector.getScannedCount();
        tailAddresses[queuedCount] = list.getTailAddress(position);
        partialEstimates[queuedCount] =
                centroidTerm + (long) ((double) (batch.estimates[index] - centroidTerm) * headShare);
        signWeights[queuedCount] = Posting.getSignWeight(weights);
        centroidScores[queuedCount++] = rangeScores[range];
        if (queuedCount == QUEUE_CAPACITY) {
            estimateTails();
        }
    }

    private float computeErrorPerWeight(float centroidScore) {
        return errorFactor
                * (float) Math.sqrt(SIGN_VARIANCE * Math.abs(1 - centroidScore * centroidScore) + QUERY_VARIANCE);
    }

    private static float computeHeadShare(float[] query, int headLength) {
        float[] head = Arrays.copyOf(query, headLength);
        float squaredLength = BitPlanes.computeInnerProduct(query, query);
        return squaredLength == 0
                ? 1
                : Math.max(MIN_HEAD_SHARE, BitPlanes.computeInnerProduct(head, head) / squaredLength);
    }

    private static long convertThreshold(float score) {
        // The limit is below every estimate, and prevents an overflow.
        return (long) (Math.max(score, -1024) * SCORE_UNIT);
    }
}
