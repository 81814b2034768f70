package com.worthwise.client.model;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * An error of the API. {@code deletedVersion} accompanies status 410 and {@code workspace_reopened}. The latter, and the 410 of a read, can have {@code deletedTimeMs}.
 *
 * @param storedSourceVersion with status 409: the document's highest source version, if it has one
 * @param committedVersion with {@code document_overwritten}, and {@code version_mismatch} of a document: the latest version of the workspace
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Problem(
        int status,
        String code,
        String detail,
        boolean retryable,
        @Nullable Long deletedVersion,
        @Nullable Long deletedTimeMs,
        @Nullable Long storedSourceVersion,
        @Nullable Long committedVersion) {
    public static final String OUTCOME_UNKNOWN = "outcome_unknown";

    public Problem(int status, String code, String detail, boolean retryable, @Nullable Long deletedVersion) {
        this(status, code, detail, retryable, deletedVersion, null, null, null);
    }

    public static Problem ofUnknownOutcome(String detail, boolean retryable) {
        return new Problem(504, OUTCOME_UNKNOWN, detail, retryable, null);
    }

    public static Problem ofUnavailable(String detail) {
        return new Problem(503, "unavailable", detail, true, null);
    }

    /** Returns whether the request had no effect and can be sent again later. */
    @JsonIgnore
    public boolean isRefusal() {
        return status == 429 || status == 503;
    }

    /** Returns whether a write may have taken effect, or may still do so. */
    @JsonIgnore
    public boolean isOutcomeUnknown() {
        return status >= 500 && status != 503 && !"document_damaged".equals(code);
    }
}
