package com.worthwise.vector.extent;

import com.google.protobuf.ByteString;
import com.worthwise.extent.DocumentList;
import com.worthwise.protocol.text.ChunkHash;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The search that a scan of extents works for. */
public interface ScanTarget {
    int getCandidateCount();

    /** Returns the score below which a candidate is of no use, or negative infinity until it has its candidate count. */
    float getMinScore();

    boolean matchesAccess(DocumentList documents, int documentIndex);

    /** Returns false if the search is limited to documents with other hashes. */
    default boolean matchesDocumentHash(long documentHash) {
        return true;
    }

    /** Returns the documents whose chunks are of no use, whatever their access. */
    default Set<ByteString> getExcludedKeys() {
        return Set.of();
    }

    /** Returns what receives the estimates of the best chunks, or null if the search needs none. */
    default @Nullable ScoreEstimates getEstimates() {
        return null;
    }

    void offerCandidate(float score, ByteString documentKey, ChunkHash hash, long version);

    /** Throws if the search has run out of time. */
    void checkDeadline();
}
