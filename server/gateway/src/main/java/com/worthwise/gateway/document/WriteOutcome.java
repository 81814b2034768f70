package com.worthwise.gateway.document;

import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.ErrorCode;
import com.worthwise.gateway.http.RefusalSource;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteResult;
import java.util.List;

/** The answer to one write operation. */
sealed interface WriteOutcome {
    /** The operation is on a majority of its partition's replicas. */
    record Acknowledged(long version, boolean unchanged, List<String> replaced) implements WriteOutcome {}

    /** The operation was refused, or its outcome is unknown. */
    record Failed(ApiException error) implements WriteOutcome {}

    /** Converts any result except MOVED and BASE_REPLACED. */
    static WriteOutcome fromResult(WriteOperation operation, WriteResult result) {
        return switch (result.getOutcome()) {
            case APPLIED -> new Acknowledged(result.getVersion(), result.getUnchanged(), result.getReplacedList());
            case NOT_FOUND -> createFailure(ErrorCode.NOT_FOUND, "the document does not exist");
            case STALE_SOURCE_VERSION ->
                createConflict(
                        result,
                        ErrorCode.STALE_SOURCE_VERSION,
                        describeSourceVersion(operation)
                                + " is lower than the document's highest, or a later write has undone it");
            case SOURCE_VERSION_CONFLICT ->
                createConflict(
                        result,
                        ErrorCode.SOURCE_VERSION_CONFLICT,
                        operation.getRestore().getKeepChanges()
                                ? "the stored document differs from the record, and can be newer"
                                : describeSourceVersion(operation) + " was used by a different operation");
            case SOURCE_VERSIONS_LOST ->
                createFailure(
                        ErrorCode.DOCUMENT_DAMAGED,
                        describeSourceVersion(operation)
                                + " cannot be ordered, because a disk fault destroyed the document's source versions:"
                                + " restore its current state with readers and source_version, by `import --overwrite`"
                                + " or a batch operation \"restore\" with \"overwrite\": true");
            case WORKSPACE_DELETED -> new Failed(ApiException.ofDeletedWorkspace(result.getVersion(), 0));
            case WORKSPACE_REOPENED ->
                new Failed(ApiException.ofReopenedWorkspace(
                        operation.getIfDeletedVersion(), result.getVersion(), result.getDeletedTimeMillis()));
            case VERSION_MISMATCH -> new Failed(createMismatchError(operation, result));
            case BACKLOG_FULL ->
                createFailure(
                        ErrorCode.BACKLOG_FULL,
                        "the backlog of changes that wait to become searchable is at its bound");
            case QUOTA_EXCEEDED ->
                createFailure(
                        ErrorCode.QUOTA_EXCEEDED,
                        "the put would raise the workspace's chunk count above max_chunks=" + operation.getMaxChunks());
            case WORKSPACE_RESTORING ->
                createFailure(ErrorCode.UNAVAILABLE, "the workspace is being restored from a backup");
            case DISK_FULL ->
                new Failed(ApiException.ofOverload(
                        RefusalSource.DISK, "the disk of the workspace's log partition is nearly full"));
            case STORE_LAGGING ->
                new Failed(ApiException.ofOverload(
                        RefusalSource.STORE_LAG,
                        "a store applies the workspace's changes more slowly than they arrive"));
            case DEFERRED ->
                createFailure(
                        ErrorCode.OVERLOADED,
                        "the writes change more documents with large readers or attributes than the log partition can apply in time");
            case DOCUMENT_OVERWRITTEN -> new Failed(createOverwriteError(operation, result));
            case UNDONE_BY_RESTORE ->
                createFailure(
                        ErrorCode.DOCUMENT_OVERWRITTEN,
                        "a restore undid " + describeSourceVersion(operation) + " at version " + result.getVersion()
                                + ", after source_time_ms " + operation.getSourceTimeMillis());
            case MOVED, BASE_REPLACED, UNRECOGNIZED ->
                new Failed(ApiException.ofUnknownOutcome("unexpected outcome " + result.getOutcomeValue(), false));
        };
    }

    /** Returns true if the restore that {@code result} names is after the {@code max_overwritten_version} that the client sent. */
    static boolean exceedsClientBound(WriteOperation operation, WriteResult result) {
        return operation.hasMaxOverwrittenVersion() && result.getVersion() > operation.getMaxOverwrittenVersion();
    }

    private static ApiException createOverwriteError(WriteOperation operation, WriteResult result) {
        String cause = "a restore overwrote the document at version " + result.getVersion();
        if (!exceedsClientBound(operation, result)) {
            // The client must not repeat the write either, because that would undo the restore.
            return ApiException.ofUnknownOutcome("the log did not answer, and " + cause, false);
        }
        return ApiException.ofFailedCondition(
                ErrorCode.DOCUMENT_OVERWRITTEN,
                "max_overwritten_version is " + operation.getMaxOverwrittenVersion() + ", but " + cause,
                json -> json.writeNumberField(
                        "committed_version", Math.max(result.getVersion(), result.getCommittedVersion())));
    }

    private static ApiException createMismatchError(WriteOperation operation, WriteResult result) {
        if (operation.getPutWorkspace().hasDeletion() && result.getVersion() != 0) {
            return new ApiException(
                    ErrorCode.VERSION_MISMATCH,
                    "the workspace has missed that deletion"
                            + (operation.getPutWorkspace().getOverwrite()
                                    ? ", but no import filled it, so its documents may be newer"
                                    : ""));
        }
        String detail = operation.hasRestore()
                ? "the document changed, or its workspace was deleted, after version "
                        + operation.getRestore().getIfUnchangedSince()
                : "expected version " + operation.getIfVersion() + ", but "
                        + (result.getVersion() == 0
                                ? "there is no live version"
                                : "the version is " + result.getVersion());
        return operation.hasPutWorkspace() || operation.hasDeleteWorkspace()
                ? new ApiException(ErrorCode.VERSION_MISMATCH, detail)
                : ApiException.ofFailedCondition(ErrorCode.VERSION_MISMATCH, detail, json -> {
                    json.writeNumberField("live_version", result.getVersion());
                    json.writeNumberField("committed_version", result.getCommittedVersion());
                    if (result.getRetainsReaders()) {
                        json.writeBooleanField("retains_readers", true);
                    }
                    if (result.getRestricted()) {
                        json.writeBooleanField("restricted", true);
                    }
                    if (result.hasRestrictedCount()) {
                        json.writeNumberField("restricted_count", result.getRestrictedCount());
                    }
                });
    }

    private static WriteOutcome createConflict(WriteResult result, ErrorCode code, String detail) {
        return new Failed(ApiException.ofFailedCondition(code, detail, json -> {
            json.writeNumberField("stored_version", result.getStoredVersion());
            if (result.hasStoredSourceVersion()) {
                json.writeNumberField("stored_source_version", result.getStoredSourceVersion());
            }
        }));
    }

    private static WriteOutcome createFailure(ErrorCode code, String detail) {
        return new Failed(new ApiException(code, detail));
    }

    private static String describeSourceVersion(WriteOperation operation) {
        return operation.hasRestore()
                ? "the record's source version"
                : "source_version " + operation.getSourceVersion();
    }
}
