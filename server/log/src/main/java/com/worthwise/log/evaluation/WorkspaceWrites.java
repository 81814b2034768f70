package com.worthwise.log.evaluation;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.log.rows.Changes;
import com.worthwise.log.rows.WorkspaceDeletions;
import com.worthwise.protocol.message.DeleteWorkspace;
import com.worthwise.protocol.message.PutWorkspace;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteResult;
import com.worthwise.protocol.message.WriteResult.Outcome;

/** Decides one creation, deletion or reopening of a workspace. {@link WorkspaceDeletions} orders deletions against each other. */
public final class WorkspaceWrites {
    private final ByteString key;
    private final RuleSet rules;
    private final long logTimeMillis;
    private final long previousVersion;
    private long lastVersion;
    private WorkspaceRow row;

    public WorkspaceWrites(WriteTransaction transaction, ByteString key) {
        this.key = key;
        rules = transaction.getRules();
        logTimeMillis = transaction.getLogTimeMillis();
        previousVersion = transaction.getLastVersion();
        lastVersion = previousVersion;
        row = transaction.readWorkspace(key);
    }

    /** Repeats the deletion that {@code original} shows, under the version by which clients know it, and the reopening after it. */
    public Decision repeatDeletion(WorkspaceRow original) {
        applyDeletion(DeleteWorkspace.newBuilder()
                .setTimeMillis(original.getDeletedTimeMillis())
                .setExportedVersion(WorkspaceDeletions.getPublicVersion(original))
                .build());
        row = row.toBuilder()
                .setAcknowledgedDeletedVersion(original.getAcknowledgedDeletedVersion())
                .setUnrecordedDeletedVersion(original.getUnrecordedDeletedVersion())
                .clearReservedVersions()
                .addAllReservedVersions(original.getReservedVersionsList())
                .build();
        return Changes.isDeleted(original)
                ? createDecision(Decision.createResult(Outcome.APPLIED, lastVersion))
                : repeatOpening();
    }

    /** Opens the workspace without a condition. */
    Decision repeatOpening() {
        return createDecision(applyOpening());
    }

    Decision evaluateOperation(WriteOperation operation) {
        return createDecision(operation.hasPutWorkspace() ? openWorkspace(operation) : deleteWorkspace(operation));
    }

    /** Returns a result that names the latest deletion of {@code workspace} by {@code version}. */
    static WriteResult createDeletionResult(Outcome outcome, long version, WorkspaceRow workspace) {
        WriteResult result = Decision.createResult(outcome, version);
        return version == workspace.getDeletedVersion()
                ? result
                : result.toBuilder()
                        .setPartitionVersion(workspace.getDeletedVersion())
                        .build();
    }

    private Decision createDecision(WriteResult result) {
        return lastVersion == previousVersion
                ? new Decision.Unchanged(result)
                : new Decision.WorkspaceChange(result, key, row);
    }

    private WriteResult openWorkspace(WriteOperation operation) {
        PutWorkspace put = operation.getPutWorkspace();
        boolean missedDeletion = put.hasDeletion() && WorkspaceDeletions.hasMissed(row, put.getDeletion());
        if (Changes.isDeleted(row)) {
            if (!isReopenedBy(operation.getIfVersion())) {
                return createDeletionResult(Outcome.WORKSPACE_DELETED, WorkspaceDeletions.getPublicVersion(row), row);
            }
        } else if (row.getLatestVersion() == 0) {
            if (operation.hasIfVersion()) {
                return Decision.createResult(Outcome.VERSION_MISMATCH, 0);
            }
        } else if (WorkspaceDeletions.isOrderUnknown(row, put.getDeletion())) {
            return Decision.createResult(Outcome.VERSION_MISMATCH, row.getLatestVersion());
        } else if (!missedDeletion) {
            return Decision.createResult(Outcome.APPLIED, row.getLatestVersion());
        } else if (!put.getOverwrite() || !WorkspaceDeletions.mayBeEmptied(row)) {
            return Decision.createResult(Outcome.VERSION_MISMATCH, row.getLatestVersion());
        }
        if (missedDeletion) {
            applyDeletion(put.getDeletion());
        }
        return applyOpening();
    }

    private boolean isReopenedBy(long version) {
        return WorkspaceDeletions.identifiesDeletion(row, version)
                || (!rules.refusesAmbiguousReopening() && version == WorkspaceDeletions.getAcknowledgedVersion(row));
    }

    private WriteResult deleteWorkspace(WriteOperation operation) {
        boolean deleted = Changes.isDeleted(row);
        if (!deleted && operation.hasIfVersion() && operation.getIfVersion() != row.getLatestVersion()) {
            return Decision.createResult(Outcome.VERSION_MISMATCH, row.getLatestVersion());
        }
        if (!deleted || WorkspaceDeletions.replacesDeletion(row, operation.getDeleteWorkspace())) {
            boolean unwritten = rules.recordsOverwrites()
                    && row.getLatestVersion() == 0
                    && operation.getDeleteWorkspace().getExportedVersion() == 0;
            applyDeletion(operation.getDeleteWorkspace());
            row = row.toBuilder().setDeletedUnwritten(unwritten).build();
        }
        return createDeletionResult(
                Outcome.APPLIED,
                operation.getDeleteWorkspace().getExportedVersion() == 0
                        ? WorkspaceDeletions.getAcknowledgedVersion(row)
                        : WorkspaceDeletions.getPublicVersion(row),
                row);
    }

    private WriteResult applyOpening() {
        row = ReaderRestrictions.startCount(row)
                .setLatestVersion(++lastVersion)
                .setOpenedVersion(lastVersion)
                .setOpenedLogTimeMillis(logTimeMillis)
                .build();
        return Decision.createResult(Outcome.APPLIED, lastVersion);
    }

    private void applyDeletion(DeleteWorkspace deletion) {
        lastVersion = WorkspaceDeletions.selectVersion(row, lastVersion);
        row = WorkspaceDeletions.addIdentity(row, deletion, lastVersion)
                .setLatestVersion(lastVersion)
                .setDeletedVersion(lastVersion)
                .setDeletedLogTimeMillis(logTimeMillis)
                .clearDeletedUnwritten()
                .clearDocumentCount()
                .clearChunkCount()
                .setRestrictedCount(0)
                .build();
    }
}
