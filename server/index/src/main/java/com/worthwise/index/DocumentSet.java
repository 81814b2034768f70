package com.worthwise.index;

import java.util.BitSet;
import java.util.stream.IntStream;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.IntConsumer;
import org.roaringbitmap.RoaringBitmap;

/** The documents that one search may return, as one bit for each document ID. */
public final class DocumentSet {
    private final long[] words;

    /** Creates an empty set for the IDs from 1 up to, but excluding, {@code idLimit}. */
    public DocumentSet(int idLimit) {
        words = new long[idLimit / Long.SIZE + 1];
    }

    public void addDocument(int documentId) {
        words[documentId >> 6] |= 1L << documentId;
    }

    void addDocuments(RoaringBitmap documentIds) {
        if (documentIds.getCardinality() > 4 * words.length) {
            addWords(BitSetUtil.toLongArray(documentIds));
        } else {
            documentIds.forEach((IntConsumer) this::addDocument);
        }
    }

    void addWords(long[] otherWords) {
        for (int index = 0; index < Math.min(otherWords.length, words.length); index++) {
            words[index] |= otherWords[index];
        }
    }

    /** {@code other} must have the same ID limit. */
    void retainDocuments(DocumentSet other) {
        for (int index = 0; index < words.length; index++) {
            words[index] &= other.words[index];
        }
    }

    public boolean containsDocument(int documentId) {
        return (words[documentId >> 6] & (1L << documentId)) != 0;
    }

    int countDocuments() {
        int count = 0;
        for (long word : words) {
            count += Long.bitCount(word);
        }
        return count;
    }

    public IntStream streamDocumentIds() {
        return BitSet.valueOf(words).stream();
    }

    /** Returns the first index from {@code start} at which {@code documentIds} has a member, or {@code end}. */
    int findMember(int[] documentIds, int start, int end) {
        for (int index = start; index < end; index++) {
            if (containsDocument(documentIds[index])) {
                return index;
            }
        }
        return end;
    }
}
