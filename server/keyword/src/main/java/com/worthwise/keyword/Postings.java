package com.worthwise.keyword;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.SmallFloat;

/**
 * Decoded postings of one term, in ascending order of their chunk ordinals. An <em>impact</em> is what BM25 needs of a posting: its
 * frequency in the high byte, and in the low one the chunk's <em>norm</em>, which is its length rounded as Lucene does.
 */
final class Postings {
    /** Nearly all chunks are shorter. */
    private static final byte[] NORMS_BY_LENGTH = new byte[1024];

    static {
        for (int length = 0; length < NORMS_BY_LENGTH.length; length++) {
            NORMS_BY_LENGTH[length] = SmallFloat.intToByte4(length);
        }
    }

    int[] ordinals;
    char[] impacts;
    int count;

    Postings(int capacity) {
        ordinals = new int[capacity];
        impacts = new char[capacity];
    }

    static int encodeNorm(int length) {
        return Byte.toUnsignedInt(
                length < NORMS_BY_LENGTH.length ? NORMS_BY_LENGTH[length] : SmallFloat.intToByte4(length));
    }

    static char createImpact(int frequency, int norm) {
        return (char) (frequency << Byte.SIZE | norm);
    }

    static int getFrequency(char impact) {
        return impact >>> Byte.SIZE;
    }

    static int getNorm(char impact) {
        return impact & 0xFF;
    }

    void addPosting(int ordinal, char impact) {
        ensureCapacity(count + 1);
        ordinals[count] = ordinal;
        impacts[count++] = impact;
    }

    void ensureCapacity(int capacity) {
        if (capacity > ordinals.length) {
            ordinals = Arrays.copyOf(ordinals, ArrayUtil.oversize(capacity, Integer.BYTES));
            impacts = Arrays.copyOf(impacts, ordinals.length);
        }
    }
}
