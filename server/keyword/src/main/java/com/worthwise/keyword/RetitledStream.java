package com.worthwise.keyword;

import com.worthwise.keyword.analysis.ChunkTerms;
import com.worthwise.keyword.analysis.TitleChange;
import java.util.Arrays;
import java.util.List;

/** Applies {@link TitleChange}s to a {@link PostingStream}, which can add, change and remove postings. */
final class RetitledStream implements PostingStream {
    private final PostingStream source;
    /** Ascending {@link PackedPostings} with signed frequencies. */
    private final long[] differences;

    private final PackedPostings batch;
    private final int differenceCount;
    private int nextIndex;

    /** {@code ranges} must not overlap. */
    RetitledStream(PostingStream source, List<TitleChange.Range> ranges, RunBuffers buffers) {
        batch = buffers.takeList();
        this.source = source;
        PackedPostings postings = buffers.takeList();
        for (TitleChange.Range range : ranges) {
            for (int index = 0; index < range.change().getTermCount(); index++) {
                long hash = range.change().getHash(index);
                int difference = range.change().getDifference(index) & 0xFF;
                for (int ordinal = range.startOrdinal(); ordinal < range.endOrdinal(); ordinal++) {
                    postings.reserveElements(1)[postings.count++] =
                            PackedPostings.createPosting(hash, ordinal, difference);
                }
            }
        }
        differences = postings.elements;
        differenceCount = postings.count;
        Arrays.sort(differences, 0, differenceCount);
    }

    @Override
    public PackedPostings readBatch() {
        batch.count = 0;
        while (batch.count == 0) {
            PackedPostings postings = source.readBatch();
            long maxPosting = postings.count == 0 ? Long.MAX_VALUE : postings.elements[postings.count - 1] | 0xFF;
            if (nextIndex == differenceCount || differences[nextIndex] > maxPosting) {
                return postings;
            }
            int start = 0;
            for (; nextIndex < differenceCount && differences[nextIndex] <= maxPosting; nextIndex++) {
                start = copyThroughDifference(postings, start, differences[nextIndex]);
            }
            batch.addPostings(postings.elements, start, postings.count);
        }
        return batch;
    }

    /** Returns the index of the first of {@code postings} that is above {@code difference}. */
    private int copyThroughDifference(PackedPostings postings, int start, long difference) {
        // No posting has the frequency 0, so the search never finds this one.
        long posting = difference & ~0xFF;
        int end = -1 - Arrays.binarySearch(postings.elements, start, postings.count, posting);
        batch.addPostings(postings.elements, start, end);
        int frequency = (byte) difference;
        if (end < postings.count && (postings.elements[end] & ~0xFF) == posting) {
            frequency += PackedPostings.getFrequency(postings.elements[end++]);
        }
        if (frequency > 0) {
            batch.reserveElements(1)[batch.count++] = posting | Math.min(frequency, ChunkTerms.MAX_FREQUENCY);
        }
        return end;
    }
}
