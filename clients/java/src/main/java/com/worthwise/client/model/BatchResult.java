package com.worthwise.client.model;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of one operation of a batch: a version, or else a code and a detail.
 *
 * @param unchanged true for a restore that found the document as its record has it
 * @param liveVersion with {@code version_mismatch}: the version of the document, or 0 if it is absent
 * @param committedVersion with {@code version_mismatch} or {@code document_overwritten}: the latest version of the workspace
 * @param retainsReaders with {@code version_mismatch}: the document is deleted, and has other readers than the default
 * @param restricted with {@code version_mismatch}: the document or its tombstone lacks the reader {@code *}
 * @param restrictedCount with {@code version_mismatch}, if it is known: the workspace's documents and tombstones without the reader {@code *}
 * @param storedVersion with status 409: the version of the document or its tombstone
 * @param storedSourceVersion with status 409: the document's highest source version, if it has one
 * @param replaced the fields of a live document that a restore changed, or {@code deletion}. Null if there are none
 * @param deletedTimeMs with {@code workspace_reopened}: the time of the workspace's latest deletion, if it is known
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record BatchResult(
        int status,
        long version,
        @Nullable String code,
        @Nullable String detail,
        boolean retryable,
        @Nullable Long deletedVersion,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean unchanged,
        @Nullable Long liveVersion,
        @Nullable Long committedVersion,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean retainsReaders,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean restricted,
        @Nullable Long restrictedCount,
        @Nullable Long storedVersion,
        @Nullable Long storedSourceVersion,
        @Nullable List<String> replaced,
        @Nullable Long deletedTimeMs) {
    public BatchResult(
            int status,
            long version,
            @Nullable String code,
            @Nullable String detail,
            boolean retryable,
            @Nullable Long deletedVersion,
            boolean unchanged) {
        this(
                status,
                version,
                code,
                detail,
                retryable,
                deletedVersion,
                unchanged,
                null,
                null,
                false,
                false,
                null,
                null,
                null,
                null,
                null);
    }

    public static BatchResult ofProblem(Problem problem) {
        return new BatchResult(
                problem.status(),
                0,
                problem.code(),
                problem.detail(),
                problem.retryable(),
                problem.deletedVersion(),
                false,
                null,
                problem.committedVersion(),
                false,
                false,
                null,
                null,
                problem.storedSourceVersion(),
                null,
                problem.deletedTimeMs());
    }

    @JsonIgnore
    public boolean isAcknowledged() {
        return status == 200;
    }

    /** Returns the error of an operation that was not acknowledged. */
    public Problem toProblem() {
        return new Problem(
                status,
                code == null ? "" : code,
                detail == null ? "" : detail,
                retryable,
                deletedVersion,
                deletedTimeMs,
                storedSourceVersion,
                committedVersion);
    }
}
