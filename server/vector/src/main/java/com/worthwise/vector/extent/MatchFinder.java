package com.worthwise.vector.extent;

import com.worthwise.extent.DocumentList;
import com.worthwise.extent.EntryReference;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Evaluates, on demand and once for each document, whether the vectors of one slice are live and pass a filter. */
final class MatchFinder {
    private static final long NO_ACCESS_ID = -1;

    private final Slice slice;
    private final ScanTarget target;
    private final int[] distances;
    /** By the number of a document's first vector in one source. */
    private final Int2ObjectOpenHashMap<EntryReference> matchingHeaders;
    /** For each source, the last access that passed the filter. Most documents of a workspace have the same. */
    private final long[] matchingAccessIds;

    /** It sets the {@code distances} of the vectors that do not match to {@link DistanceOrder#EXCLUDED}. */
    MatchFinder(Slice slice, ScanTarget target, int[] distances) {
        this.slice = slice;
        this.target = target;
        this.distances = distances;
        matchingHeaders = new Int2ObjectOpenHashMap<>(Math.min(slice.getVectorCount() / 4, 90));
        matchingAccessIds = new long[slice.sources.size()];
        Arrays.fill(matchingAccessIds, NO_ACCESS_ID);
    }

    /** Excludes the documents whose unsigned hashes are not from {@code firstHash} through {@code lastHash}. */
    void excludeOtherDocuments(long firstHash, long lastHash) {
        for (VectorSource source : slice.sources) {
            DocumentList documents = source.documents;
            if (firstHash != 0) {
                excludeDocuments(source, 0, documents.findDocument(firstHash));
            }
            if (lastHash != -1) {
                excludeDocuments(source, documents.findDocument(lastHash + 1), documents.getDocumentCount());
            }
        }
    }

    /** Returns the header of the vector's document, or null if the vector is excluded, has ended or fails the filter. */
    @Nullable
    EntryReference findMatch(VectorSource source, int number) {
        if (distances[number] == DistanceOrder.EXCLUDED) {
            return null;
        }
        int vectorIndex = number - source.firstNumber;
        int documentIndex = source.documents.findItemDocument(vectorIndex);
        int firstNumber = source.firstNumber + source.documents.getFirstItemIndex(documentIndex);
        EntryReference header = matchingHeaders.get(firstNumber);
        if (header == null) {
            header = target.matchesDocumentHash(source.documents.getDocumentHash(documentIndex))
                    ? slice.findHeader(source, documentIndex)
                    : null;
            if (header == null || !matchesFilter(header)) {
                excludeDocuments(source, documentIndex, documentIndex + 1);
                return null;
            }
            matchingHeaders.put(firstNumber, header);
        }
        if (!header.mayKeepItem(source, vectorIndex)) {
            distances[number] = DistanceOrder.EXCLUDED;
            return null;
        }
        return header;
    }

    private void excludeDocuments(VectorSource source, int startIndex, int endIndex) {
        Arrays.fill(
                distances,
                source.firstNumber + source.documents.getFirstItemIndex(startIndex),
                source.firstNumber + source.documents.getFirstItemIndex(endIndex),
                DistanceOrder.EXCLUDED);
    }

    private boolean matchesFilter(EntryReference header) {
        if (!target.getExcludedKeys().isEmpty() && target.getExcludedKeys().contains(header.getKey())) {
            return false;
        }
        VectorSource source = (VectorSource) header.source();
        long accessId = source.documents.getAccessId(header.documentIndex());
        if (matchingAccessIds[source.sourceIndex] != accessId
                && !target.matchesAccess(source.documents, header.documentIndex())) {
            return false;
        }
        matchingAccessIds[source.sourceIndex] = accessId;
        return true;
    }
}
