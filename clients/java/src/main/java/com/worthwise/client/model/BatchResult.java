package com.worthwise.client.model;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * The result of one operation of a batch: a version, or else a code and a detail.
 *
 * @param unchanged true for a restore that found the document as its record has it
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record BatchResult(
        int status,
        long version,
        @Nullable String code,
        @Nullable String detail,
        boolean retryable,
        @Nullable Long deletedVersion,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean unchanged) {
    public static BatchResult ofProblem(Problem problem) {
        return new BatchResult(
                problem.status(),
                0,
                problem.code(),
                problem.detail(),
                problem.retryable(),
                problem.deletedVersion(),
                false);
    }

    @JsonIgnore
    public boolean isAcknowledged() {
        return status == 200;
    }

    /** Returns the error of an operation that was not acknowledged. */
    public Problem toProblem() {
        return new Problem(status, code == null ? "" : code, detail == null ? "" : detail, retryable, deletedVersion);
    }
}
