package com.worthwise.client.model;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A split, verification, drain, compaction, reembedding, move or repair. {@code progress} is from 0 to 1, and a reembedding estimates {@code remainingSeconds}. */
public record Operation(
        @Nullable String operationId,
        @Nullable String kind,
        String state,
        @Nullable String detail,
        double progress,
        @Nullable Long remainingSeconds,
        @Nullable Verification result) {
    /** A document with {@code chunkCount} chunks that the embedder refuses in every form. */
    public record RejectedDocument(String workspaceId, String documentId, int chunkCount) {}

    /** {@code rejectedDocuments} has the first 100. */
    public record Verification(
            long checkedDocumentCount,
            long missingCount,
            long orphanedCount,
            long mismatchedCount,
            long pendingChunkCount,
            long rejectedChunkCount,
            List<RejectedDocument> rejectedDocuments) {
        public long countDifferences() {
            return missingCount + orphanedCount + mismatchedCount;
        }
    }

    @JsonIgnore
    public boolean isRunning() {
        return state.equals("running");
    }

    @JsonIgnore
    public boolean isSucceeded() {
        return state.equals("succeeded");
    }
}
