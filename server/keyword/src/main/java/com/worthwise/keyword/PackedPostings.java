package com.worthwise.keyword;

import com.worthwise.keyword.analysis.ChunkTerms;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;

/** A growable list of postings, each one positive number that sorts as a run does: term hash (32 bits), ordinal (23), frequency (8). */
final class PackedPostings {
    static final int ORDINAL_BITS = 23;
    static final int HASH_SHIFT = ORDINAL_BITS + Byte.SIZE;
    static final long ORDINAL_MASK = ((1L << ORDINAL_BITS) - 1) << Byte.SIZE;

    long[] elements = {};
    int count;

    static long createPosting(long hash, int ordinal, int frequency) {
        return hash << HASH_SHIFT | (long) ordinal << Byte.SIZE | frequency;
    }

    static long getHash(long posting) {
        return posting >>> HASH_SHIFT;
    }

    static int getOrdinal(long posting) {
        return (int) (posting & ORDINAL_MASK) >>> Byte.SIZE;
    }

    static int getFrequency(long posting) {
        return (int) posting & ChunkTerms.MAX_FREQUENCY;
    }

    /** Returns {@link #elements}, with room for {@code addedCount} further postings. */
    long[] reserveElements(int addedCount) {
        if (count + addedCount > elements.length) {
            elements = Arrays.copyOf(
                    elements, Math.max(2 * elements.length, ArrayUtil.oversize(count + addedCount, Long.BYTES)));
        }
        return elements;
    }

    void addPostings(long[] postings, int start, int end) {
        System.arraycopy(postings, start, reserveElements(end - start), count, end - start);
        count += end - start;
    }
}
