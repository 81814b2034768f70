package com.worthwise.extent;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * A Bloom filter of the documents that one segment has of one workspace, with which a lookup skips the segments that lack its
 * document. It learns each extent when a lookup first loads that, so it costs no read. Thread-safe.
 */
public final class DocumentPresence {
    /** A document takes at least 34 bytes of its section, so it gets at least 17 bits, and under 2% of the tests pass by chance. */
    private static final int SECTION_BYTES_PER_WORD = 128;

    /** Long lists of readers make the sections far larger than that. This suffices for 2 million documents. */
    private static final int MAX_WORD_COUNT = 1 << 19;

    private final Segment.ExtentRange range;
    private final AtomicLongArray words;

    /** For each extent of the range, 1 once its documents are in {@link #words}. */
    private final AtomicIntegerArray knownFlags;

    private final AtomicInteger unknownCount;

    DocumentPresence(Segment.ExtentRange range) {
        this.range = range;
        words = new AtomicLongArray(
                (int) Math.min(MAX_WORD_COUNT, 1 + range.sumDocumentBytes() / SECTION_BYTES_PER_WORD));
        knownFlags = new AtomicIntegerArray(range.endIndex() - range.startIndex());
        unknownCount = new AtomicInteger(knownFlags.length());
    }

    /** Returns false only if the segment has no entry with {@code documentHash}. */
    public boolean mayHaveDocument(long documentHash) {
        // The flag is read first, because it is set after the bits.
        boolean known = unknownCount.get() == 0 || isExtentKnown(range.findExtent(documentHash));
        return !known || (~words.get(getWordIndex(documentHash)) & getMask(documentHash)) == 0;
    }

    /** {@code documents} are those of the extent that can hold {@code documentHash}. */
    public void addExtent(long documentHash, DocumentList documents) {
        if (unknownCount.get() == 0) {
            return;
        }
        int extentIndex = range.findExtent(documentHash);
        if (!isExtentKnown(extentIndex)) {
            IntStream.range(0, documents.getDocumentCount())
                    .mapToLong(documents::getDocumentHash)
                    .forEach(hash ->
                            words.accumulateAndGet(getWordIndex(hash), getMask(hash), (left, right) -> left | right));
            if (knownFlags.compareAndSet(extentIndex - range.startIndex(), 0, 1)) {
                unknownCount.decrementAndGet();
            }
        }
    }

    private boolean isExtentKnown(int extentIndex) {
        return knownFlags.get(extentIndex - range.startIndex()) != 0;
    }

    /** It avoids the highest bits, which are alike within a shard. */
    private int getWordIndex(long documentHash) {
        return (int) ((((documentHash >>> 12) & 0xFFFF_FFFFL) * words.length()) >>> Integer.SIZE);
    }

    private static long getMask(long documentHash) {
        return (1L << documentHash) | (1L << (documentHash >>> 6));
    }
}
