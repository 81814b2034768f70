package com.worthwise.keyword;

import org.apache.lucene.util.SmallFloat;

/**
 * Decoded postings of one term, in ascending order of their chunk ordinals. An <em>impact</em> is what BM25 needs of a posting: its
 * frequency in the high byte, and in the low one the chunk's <em>norm</em>, which is its length rounded as Lucene does.
 */
final class Postings {
    /** A posting fits into this many bits. */
    static final int BITS = 40;

    /** Nearly all chunks are shorter. */
    private static final byte[] NORMS_BY_LENGTH = new byte[1024];

    static {
        for (int length = 0; length < NORMS_BY_LENGTH.length; length++) {
            NORMS_BY_LENGTH[length] = SmallFloat.intToByte4(length);
        }
    }

    /** From {@link #start} on. Each is an ordinal above an impact. */
    final long[] elements;

    final int start;
    int count;

    Postings(long[] elements, int start) {
        this.elements = elements;
        this.start = start;
    }

    static long createPosting(int ordinal, char impact) {
        return (long) ordinal << Character.SIZE | impact;
    }

    static int getOrdinal(long posting) {
        return (int) (posting >>> Character.SIZE);
    }

    static char getImpact(long posting) {
        return (char) posting;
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
        elements[start + count++] = createPosting(ordinal, impact);
    }

    /** Returns the index in {@link #elements} of the first posting whose ordinal is not below {@code ordinal}. */
    int findOrdinal(int ordinal) {
        long minPosting = createPosting(ordinal, (char) 0);
        int low = start;
        for (int size = count; size > 0; size /= 2) {
            low += elements[low + (size - 1) / 2] < minPosting ? (size + 1) / 2 : 0;
        }
        return low;
    }

    /** Returns 0 if the chunk with {@code ordinal} lacks the term. */
    char findImpact(int ordinal) {
        int index = findOrdinal(ordinal);
        return index < start + count && getOrdinal(elements[index]) == ordinal ? getImpact(elements[index]) : 0;
    }
}
