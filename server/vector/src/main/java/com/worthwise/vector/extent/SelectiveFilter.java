package com.worthwise.vector.extent;

import com.worthwise.extent.DocumentEntry;
import com.worthwise.extent.DocumentList;
import com.worthwise.extent.EntryReference;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;

/**
 * Applies a filter that passes few documents before a slice is scored. In the order of the scores, the scan would sort nearly all
 * vectors, and look for the newest header of nearly every document in every layer.
 */
final class SelectiveFilter {
    private static final int MIN_DOCUMENT_COUNT = 96;

    /** A filter is selective if it passes none of this many evenly spaced documents. */
    private static final int SAMPLE_COUNT = 48;

    /** The failed accesses of a source that are remembered. More of them means that they are mostly distinct. */
    private static final int MAX_MEMOIZED_COUNT = 48;

    private SelectiveFilter() {}

    /**
     * Returns the numbers of all vectors of the documents that have a matching header in any layer, or null if the filter is not
     * selective.
     */
    static int @Nullable [] listVectorNumbers(Slice slice, ScanTarget target) {
        if (!isSelective(slice, target)) {
            return null;
        }
        LongSet documentHashes = new LongOpenHashSet();
        LongSet mismatchedAccessIds = new LongOpenHashSet(2 * MAX_MEMOIZED_COUNT);
        IntArrayList numbers = new IntArrayList();
        for (VectorSource source : slice.sources) {
            DocumentList documents = source.documents;
            mismatchedAccessIds.clear();
            for (int index = 0; index < documents.getDocumentCount(); index++) {
                if (documents.getVersion(index) == DocumentEntry.NO_HEADER
                        || !target.matchesDocumentHash(documents.getDocumentHash(index))
                        || mismatchedAccessIds.contains(documents.getAccessId(index))) {
                    continue;
                }
                if (!target.matchesAccess(documents, index)) {
                    if (mismatchedAccessIds.size() < MAX_MEMOIZED_COUNT) {
                        mismatchedAccessIds.add(documents.getAccessId(index));
                    }
                } else if (documentHashes.add(documents.getDocumentHash(index))) {
                    for (EntryReference entry : slice.listEntries(documents.getDocumentHash(index))) {
                        addNumbers(entry, ((VectorSource) entry.source()).firstNumber, numbers);
                    }
                }
            }
        }
        return numbers.toIntArray();
    }

    private static void addNumbers(EntryReference entry, int firstNumber, IntArrayList numbers) {
        DocumentList documents = entry.source().documents;
        int endIndex = documents.getFirstItemIndex(entry.documentIndex() + 1);
        for (int index = documents.getFirstItemIndex(entry.documentIndex()); index < endIndex; index++) {
            numbers.add(firstNumber + index);
        }
    }

    private static boolean isSelective(Slice slice, ScanTarget target) {
        int documentCount = 0;
        for (VectorSource source : slice.sources) {
            documentCount += source.documents.getDocumentCount();
        }
        if (documentCount < MIN_DOCUMENT_COUNT) {
            return false;
        }

        int index = 0;
        for (VectorSource source : slice.sources) {
            DocumentList documents = source.documents;
            for (; index < documents.getDocumentCount(); index += documentCount / SAMPLE_COUNT) {
                if (documents.getVersion(index) != DocumentEntry.NO_HEADER
                        && target.matchesDocumentHash(documents.getDocumentHash(index))
                        && target.matchesAccess(documents, index)) {
                    return false;
                }
            }
            index -= documents.getDocumentCount();
        }
        return true;
    }
}
