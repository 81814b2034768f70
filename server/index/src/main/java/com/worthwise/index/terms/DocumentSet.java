package com.worthwise.index.terms;

import java.util.BitSet;
import java.util.stream.IntStream;
import org.roaringbitmap.ContainerPointer;
import org.roaringbitmap.RoaringBitmap;

/** The documents that one search may return, as one bit for each document ID. */
public final class DocumentSet {
    private static final int CONTAINER_WORD_COUNT = 1024;
    private static final int UNCOUNTED = -1;

    private final long[] words;
    private int documentCount = UNCOUNTED;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from removing the prefetches.
    private int prefetchedSum;

    /** Creates an empty set for the IDs from 1 up to, but excluding, {@code idLimit}. */
    public DocumentSet(int idLimit) {
        words = new long[idLimit / Long.SIZE + 1];
    }

    DocumentSet(long[] words) {
        this.words = words;
    }

    /** The set must not have been counted or searched. */
    public void addDocument(int documentId) {
        words[documentId >> 6] |= 1L << documentId;
    }

    void addDocuments(RoaringBitmap documentIds) {
        prefetchContainers(documentIds);
        long[] containerWords = null;
        for (ContainerPointer pointer = documentIds.getContainerPointer();
                pointer.getContainer() != null;
                pointer.advance()) {
            if (pointer.isBitmapContainer()) {
                containerWords = containerWords == null ? new long[CONTAINER_WORD_COUNT] : containerWords;
                pointer.getContainer().copyBitmapTo(containerWords, 0);
                int start = pointer.key() * CONTAINER_WORD_COUNT;
                int count = Math.min(CONTAINER_WORD_COUNT, words.length - start);
                for (int index = 0; index < count; index++) {
                    words[start + index] |= containerWords[index];
                }
            } else {
                pointer.getContainer().forEach(pointer.key(), this::addDocument);
            }
        }
    }

    /** A sparse bitmap has many small containers, whose cache misses overlap here. */
    private void prefetchContainers(RoaringBitmap documentIds) {
        int sum = documentIds.getCardinality();
        for (ContainerPointer pointer = documentIds.getContainerPointer();
                pointer.getContainer() != null;
                pointer.advance()) {
            sum += pointer.isBitmapContainer() ? 0 : pointer.getContainer().first();
        }
        prefetchedSum += sum;
    }

    /** {@code other} must have at least the same ID limit. */
    void retainDocuments(DocumentSet other) {
        for (int index = 0; index < words.length; index++) {
            words[index] &= other.words[index];
        }
    }

    /** Replaces this set with those of {@code other} that it lacks. {@code other} must have at least the same ID limit. */
    void complementWithin(DocumentSet other) {
        for (int index = 0; index < words.length; index++) {
            words[index] = ~words[index] & other.words[index];
        }
    }

    /** {@code other} must have at least the same ID limit, and no ID beyond that of this set. */
    void addDocuments(DocumentSet other) {
        for (int index = 0; index < words.length; index++) {
            words[index] |= other.words[index];
        }
    }

    /** Returns those of {@code documentIds} that this set has. They must be below its ID limit. */
    public DocumentSet copyWithOnly(int[] documentIds) {
        DocumentSet selected = new DocumentSet(new long[words.length]);
        for (int documentId : documentIds) {
            if (containsDocument(documentId)) {
                selected.addDocument(documentId);
            }
        }
        return selected;
    }

    /** Returns a copy of this set without {@code documentIds}, which must be below its ID limit. */
    public DocumentSet copyWithout(int[] documentIds) {
        long[] remainingWords = words.clone();
        for (int documentId : documentIds) {
            remainingWords[documentId >> 6] &= ~(1L << documentId);
        }
        return new DocumentSet(remainingWords);
    }

    public boolean containsDocument(int documentId) {
        return getBit(documentId) != 0;
    }

    /** Returns 1 if the set has {@code documentId}, and otherwise 0, without a branch. */
    public int getBit(int documentId) {
        return (int) (words[documentId >> 6] >>> documentId) & 1;
    }

    public int countDocuments() {
        if (documentCount == UNCOUNTED) {
            int count = 0;
            for (long word : words) {
                count += Long.bitCount(word);
            }
            documentCount = count;
        }
        return documentCount;
    }

    public int[] listDocumentIds() {
        int[] documentIds = new int[countDocuments()];
        for (int index = 0, count = 0; index < words.length; index++) {
            for (long remaining = words[index]; remaining != 0; remaining &= remaining - 1) {
                documentIds[count++] = index * Long.SIZE + Long.numberOfTrailingZeros(remaining);
            }
        }
        return documentIds;
    }

    public IntStream streamDocumentIds() {
        return BitSet.valueOf(words).stream();
    }
}
