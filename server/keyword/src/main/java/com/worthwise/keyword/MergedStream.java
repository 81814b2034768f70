package com.worthwise.keyword;

/** Merges two {@link PostingStream}s that have no posting in common. */
final class MergedStream implements PostingStream {
    private final Side left;
    private final Side right;
    private final PackedPostings batch;

    private static final class Side {
        final PostingStream stream;
        PackedPostings postings = new PackedPostings();
        int index;

        Side(PostingStream stream) {
            this.stream = stream;
        }

        /** Returns the unread postings of the current batch, which are 0 only at the end of the stream. */
        int loadPostings() {
            if (index == postings.count) {
                postings = stream.readBatch();
                index = 0;
            }
            return postings.count - index;
        }
    }

    MergedStream(PostingStream left, PostingStream right, RunBuffers buffers) {
        batch = buffers.takeList();
        this.left = new Side(left);
        this.right = new Side(right);
    }

    @Override
    public PackedPostings readBatch() {
        batch.count = 0;
        while (batch.count < BATCH_SIZE) {
            int leftCount = left.loadPostings();
            int rightCount = right.loadPostings();
            if (leftCount == 0 || rightCount == 0) {
                Side side = leftCount == 0 ? right : left;
                batch.addPostings(side.postings.elements, side.index, side.postings.count);
                side.index = side.postings.count;
                break;
            }
            mergeBatches(Math.min(2 * BATCH_SIZE, leftCount + rightCount));
        }
        return batch;
    }

    /** Adds up to {@code maxCount} postings, until the batch of one side ends. */
    private void mergeBatches(int maxCount) {
        long[] merged = batch.reserveElements(maxCount);
        long[] leftPostings = left.postings.elements;
        long[] rightPostings = right.postings.elements;
        int leftIndex = left.index;
        int rightIndex = right.index;
        int leftEnd = left.postings.count;
        int rightEnd = right.postings.count;
        int index = batch.count;
        for (int end = index + maxCount; index < end && leftIndex < leftEnd && rightIndex < rightEnd; index++) {
            long rightPosting = rightPostings[rightIndex];
            long difference = leftPostings[leftIndex] - rightPosting;
            // All ones if the left posting is lower. A branch would often be mispredicted.
            long leftMask = difference >> 63;
            merged[index] = rightPosting + (difference & leftMask);
            leftIndex -= (int) leftMask;
            rightIndex += 1 + (int) leftMask;
        }
        left.index = leftIndex;
        right.index = rightIndex;
        batch.count = index;
    }
}
