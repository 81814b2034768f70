package com.worthwise.client;

import com.worthwise.client.model.BatchResult;
import com.worthwise.client.model.Problem;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One operation of a batch, and what its attempts so far have established. */
final class BatchEntry {
    static final String INVALID_REQUEST = "invalid_request";

    /** Versions only rise, so every attempt that arrives later fails the same condition. */
    private static final Set<String> PERMANENT_CONDITION_CODES = Set.of(
            "version_mismatch",
            "stale_source_version",
            "source_version_conflict",
            "workspace_deleted",
            DeletedVersions.WORKSPACE_REOPENED,
            DeletedVersions.DOCUMENT_OVERWRITTEN);

    record DocumentKey(String workspaceId, String documentId) {}

    final DocumentKey key;
    final boolean idempotent;
    final boolean hasSourceVersion;
    byte[] json = {};
    boolean mayHaveApplied;
    /** An attempt without a response can still change the document, at any later time. */
    boolean mayApplyLater;

    /** The caller has chosen the deleted version, and handles each refusal itself. */
    boolean returnsRefusals;

    boolean omitsOverwrittenVersion;

    DeletedVersions.@Nullable Conditions conditions;

    @Nullable
    BatchResult result;

    /** An {@code operation} that has no JSON form gets its result at once. */
    BatchEntry(DocumentKey key, Object operation, boolean idempotent, boolean hasSourceVersion) {
        this.key = key;
        this.idempotent = idempotent;
        this.hasSourceVersion = hasSourceVersion;
        try {
            json = Json.encodeValue(operation);
        } catch (IllegalArgumentException e) {
            result = BatchResult.ofProblem(
                    new Problem(400, INVALID_REQUEST, String.valueOf(e.getMessage()), false, null));
        }
    }

    void recordResult(BatchResult attemptResult) {
        if (attemptResult.isAcknowledged()) {
            result = attemptResult;
            mayApplyLater = false;
            return;
        }
        Problem problem = attemptResult.toProblem();
        result = mayHaveApplied ? BatchResult.ofProblem(GatewayPool.describeFailedResend(problem)) : attemptResult;
        mayHaveApplied |= problem.isOutcomeUnknown();
        mayApplyLater =
                problem.isOutcomeUnknown() || (mayApplyLater && !PERMANENT_CONDITION_CODES.contains(problem.code()));
    }
}
