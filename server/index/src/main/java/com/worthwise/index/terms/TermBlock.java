package com.worthwise.index.terms;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Consecutive terms of {@link TermPostings} with their documents. A term with one document needs no object. */
final class TermBlock {
    private static final int FIXED_BYTES = 192;
    private static final int BITMAP_BYTES = 112;

    private byte[] termBytes = {};

    /** The offset of each term, followed by the end of the last. */
    private final IntArrayList offsets = IntArrayList.of(0);

    /** The document of each term that has no bitmap. */
    private final IntArrayList documentIds = new IntArrayList();

    private final List<@Nullable RoaringBitmap> bitmaps = new ArrayList<>();
    private long bitmapBytes;

    int getTermCount() {
        return documentIds.size();
    }

    int getTermBytes() {
        return termBytes.length;
    }

    long estimateHeapBytes() {
        return FIXED_BYTES + termBytes.length + 16L * getTermCount() + bitmapBytes;
    }

    byte[] getTerm(int index) {
        return Arrays.copyOfRange(termBytes, offsets.getInt(index), offsets.getInt(index + 1));
    }

    void addPosting(byte[] term, int documentId) {
        int index = findCeiling(term);
        if (index == getTermCount() || compareTerm(index, term) != 0) {
            insertTerm(index, term, documentId);
            return;
        }
        RoaringBitmap bitmap = bitmaps.get(index);
        if (bitmap == null) {
            bitmap = RoaringBitmap.bitmapOf(documentIds.getInt(index));
            bitmaps.set(index, bitmap);
            bitmapBytes += BITMAP_BYTES;
        }
        bitmap.add(documentId);
        bitmapBytes += Character.BYTES;
    }

    void collectDocuments(byte[] startTerm, byte[] endTerm, DocumentSet result) {
        collectDocuments(findCeiling(startTerm), findCeiling(endTerm), result);
    }

    void collectAllDocuments(DocumentSet result) {
        collectDocuments(0, getTermCount(), result);
    }

    private void collectDocuments(int startIndex, int endIndex, DocumentSet result) {
        int[] ids = documentIds.elements();
        for (int index = startIndex; index < endIndex; index++) {
            RoaringBitmap bitmap = bitmapBytes == 0 ? null : bitmaps.get(index);
            if (bitmap == null) {
                result.addDocument(ids[index]);
            } else {
                result.addDocuments(bitmap);
            }
        }
    }

    /** Moves the terms from {@code startIndex} up to {@code endIndex} to a new block, without {@code removedIds}. */
    TermBlock moveTerms(int startIndex, int endIndex, RoaringBitmap removedIds) {
        TermBlock target = new TermBlock();
        ByteArrayOutputStream targetBytes = new ByteArrayOutputStream();
        for (int index = startIndex; index < endIndex; index++) {
            RoaringBitmap bitmap = bitmaps.get(index);
            if (bitmap != null) {
                bitmap.andNot(removedIds);
            }
            if (bitmap == null ? !removedIds.contains(documentIds.getInt(index)) : !bitmap.isEmpty()) {
                targetBytes.writeBytes(getTerm(index));
                target.offsets.add(targetBytes.size());
                target.documentIds.add(documentIds.getInt(index));
                target.bitmaps.add(bitmap);
                target.bitmapBytes += bitmap == null ? 0 : BITMAP_BYTES + Character.BYTES * bitmap.getLongCardinality();
            }
        }
        target.termBytes = targetBytes.toByteArray();
        return target;
    }

    private void insertTerm(int index, byte[] term, int documentId) {
        int offset = offsets.getInt(index);
        byte[] extended = Arrays.copyOf(termBytes, termBytes.length + term.length);
        System.arraycopy(term, 0, extended, offset, term.length);
        System.arraycopy(termBytes, offset, extended, offset + term.length, termBytes.length - offset);
        termBytes = extended;
        offsets.add(index, offset);
        for (int later = index + 1; later < offsets.size(); later++) {
            offsets.elements()[later] += term.length;
        }
        documentIds.add(index, documentId);
        bitmaps.add(index, null);
    }

    /** Returns the index of the first term that is at least {@code term}. */
    private int findCeiling(byte[] term) {
        int low = 0;
        int high = getTermCount();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (compareTerm(middle, term) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private int compareTerm(int index, byte[] term) {
        return Arrays.compareUnsigned(
                termBytes, offsets.getInt(index), offsets.getInt(index + 1), term, 0, term.length);
    }
}
