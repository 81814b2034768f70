package com.worthwise.vector.extent;

import com.worthwise.extent.DocumentList;
import com.worthwise.extent.EntryReference;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Evaluates, on demand and once for each document, whether the vectors of one source are live and pass a filter. */
final class MatchFinder {
    final VectorSource source;

    private final Slice slice;
    private final ScanTarget target;
    private final BitSet mismatchedVectors = new BitSet(0);
    private final @Nullable EntryReference[] matchingHeaders;
    private final Long2ObjectOpenHashMap<Boolean> matchesByAccessId = new Long2ObjectOpenHashMap<>(4);

    /** Only documents with the unsigned hashes from {@code firstHash} through {@code lastHash} match. */
    MatchFinder(Slice slice, VectorSource source, ScanTarget target, long firstHash, long lastHash) {
        this.slice = slice;
        this.source = source;
        this.target = target;
        DocumentList documents = source.documents;
        matchingHeaders = new EntryReference[documents.getDocumentCount()];
        if (firstHash != 0) {
            mismatchedVectors.set(0, documents.getFirstItemIndex(documents.findDocument(firstHash)));
        }
        if (lastHash != -1) {
            mismatchedVectors.set(documents.getFirstItemIndex(documents.findDocument(lastHash + 1)), source.itemCount);
        }
    }

    boolean isKnownMismatch(int vectorIndex) {
        return mismatchedVectors.get(vectorIndex);
    }

    /** Returns null if the vector has ended or its document fails the filter. */
    Slice.@Nullable Location findMatch(int vectorIndex) {
        if (mismatchedVectors.get(vectorIndex)) {
            return null;
        }
        DocumentList documents = source.documents;
        int documentIndex = documents.findItemDocument(vectorIndex);
        EntryReference header = matchingHeaders[documentIndex];
        if (header == null) {
            long documentHash = documents.getDocumentHash(documentIndex);
            header = target.matchesDocumentHash(documentHash)
                    ? new EntryReference(source, documentIndex).selectHeader(slice.listEntries(documentHash))
                    : null;
            if (header == null || !matchesFilter(header)) {
                mismatchedVectors.set(
                        documents.getFirstItemIndex(documentIndex), documents.getFirstItemIndex(documentIndex + 1));
                return null;
            }
            matchingHeaders[documentIndex] = header;
        }
        return header.mayKeepItem(source, vectorIndex) ? new Slice.Location(source, vectorIndex, header) : null;
    }

    private boolean matchesFilter(EntryReference header) {
        if (!target.getExcludedKeys().isEmpty() && target.getExcludedKeys().contains(header.getKey())) {
            return false;
        }
        DocumentList documents = header.source().documents;
        if (!header.source().equals(source)) {
            return target.matchesAccess(documents.getAccess(header.documentIndex()));
        }
        return matchesByAccessId.computeIfAbsent(
                documents.getAccessId(header.documentIndex()),
                (long _) -> target.matchesAccess(documents.getAccess(header.documentIndex())));
    }
}
