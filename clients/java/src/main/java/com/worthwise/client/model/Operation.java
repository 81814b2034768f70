package com.worthwise.client.model;

import com.fasterxml.jackson.annotation.JsonIgnore;
import org.jspecify.annotations.Nullable;

/** A split, verification, drain, compaction, move or repair. {@code progress} is from 0 to 1. */
public record Operation(
        @Nullable String operationId,
        @Nullable String kind,
        String state,
        @Nullable String detail,
        double progress,
        @Nullable Verification result) {
    public record Verification(long checkedDocumentCount, long missingCount, long orphanedCount, long mismatchedCount) {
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
