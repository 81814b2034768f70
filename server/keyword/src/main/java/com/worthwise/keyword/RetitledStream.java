package com.worthwise.keyword;

import com.worthwise.keyword.analysis.ChunkTerms;
import com.worthwise.keyword.analysis.TitleChange;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;

/** Applies {@link TitleChange}s to a {@link PostingStream}, which can add, change and remove postings. */
final class RetitledStream implements PostingStream {
    private final PostingStream source;
    /** Ascending {@link PackedPostings} with signed frequencies. */
    private final long[] differences;

    private final PackedPostings batch = new PackedPostings();
    private int nextIndex;

    /** {@code ranges} must not overlap. */
    RetitledStream(PostingStream source, List<TitleChange.Range> ranges) {
        this.source = source;
        LongArrayList postings = new LongArrayList();
        for (TitleChange.Range range : ranges) {
            for (int ordinal = range.startOrdinal(); ordinal < range.endOrdinal(); ordinal++) {
                for (int index = 0; index < range.change().getTermCount(); index++) {
                    postings.add(PackedPostings.createPosting(
                            range.change().getHash(index),
                            ordinal,
                            range.change().getDifference(index) & 0xFF));
                }
            }
        }
        differences = postings.toLongArray();
        Arrays.sort(differences);
    }

    @Override
    public PackedPostings readBatch() {
        batch.count = 0;
        while (batch.count == 0) {
            PackedPostings postings = source.readBatch();
            long maxPosting = postings.count == 0 ? Long.MAX_VALUE : postings.elements[postings.count - 1] | 0xFF;
            if (nextIndex == differences.length || differences[nextIndex] > maxPosting) {
                return postings;
            }
            int start = 0;
            for (; nextIndex < differences.length && differences[nextIndex] <= maxPosting; nextIndex++) {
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
