package com.worthwise.log.legacy;

import com.google.protobuf.ByteString;
import com.worthwise.log.evaluation.Decision;
import com.worthwise.log.evaluation.DocumentWrites;
import com.worthwise.log.evaluation.OutcomeSalvage;
import com.worthwise.log.evaluation.TextStatus;
import com.worthwise.log.evaluation.WorkspaceWrites;
import com.worthwise.log.evaluation.WriteTransaction;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.RowHint;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.log.rows.Changes;
import com.worthwise.log.rows.LogTables;
import com.worthwise.log.rows.SourceOrder;
import com.worthwise.log.rows.SourceOrder.Field;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.PatchDocument;
import com.worthwise.protocol.message.StringList;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteResult;
import com.worthwise.protocol.message.WriteResult.Outcome;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates operations that a forced recovery has appended again after a lost entry. The rows then lack that entry's writes and have
 * other versions, so the hint is the only record of the row that an operation first met.
 */
final class LegacySalvage {
    private final WriteTransaction transaction;
    private final Set<ByteString> changedKeys = new HashSet<>();

    /** True for a document that can have content that a lost or dropped write had replaced. */
    private final Map<ByteString, Boolean> outdatedByKey = new HashMap<>();

    LegacySalvage(WriteTransaction transaction) {
        this.transaction = transaction;
    }

    Decision evaluateOperation(WriteOperation operation, RowHint hint, TextStatus textStatus) {
        ByteString key = operation.getKey();
        if (!transaction.containsKey(key)) {
            return transaction.evaluateOperation(operation, textStatus);
        }
        ByteString workspaceKey = Keys.getWorkspaceKey(key);
        WorkspaceRow hinted = LogTables.parseMessage(WorkspaceRow.parser(), hint.getWorkspace());
        if (hinted.getDeletedLogTimeMillis()
                > transaction.readWorkspace(workspaceKey).getDeletedLogTimeMillis()) {
            transaction.addDecision(new WorkspaceWrites(transaction, workspaceKey).repeatDeletion(hinted));
        }
        return key.equals(workspaceKey)
                ? transaction.evaluateOperation(replaceCondition(operation, hint), textStatus)
                : evaluateDocumentOperation(operation, hint, textStatus);
    }

    private Decision evaluateDocumentOperation(WriteOperation original, RowHint hint, TextStatus textStatus) {
        ByteString key = original.getKey();
        DocumentRow current = transaction.readDocument(key);
        DocumentRow hinted = LogTables.decodeDocument(hint.getDocument());
        boolean outdated = outdatedByKey.computeIfAbsent(
                key, _ -> !hint.hasDocument() || !hinted.getHeader().equals(current.getHeader()));
        boolean outcomeUnknown = hasCondition(original) && !hint.hasConditionHolds();
        WriteOperation operation = replaceCondition(rebaseDelta(original, hinted, current), hint);
        if (outcomeUnknown && !findCertainReaders(original, current).equals(current.getReaders())) {
            operation = WriteOperation.newBuilder()
                    .setKey(key)
                    .setPatch(PatchDocument.newBuilder().setReaders(findCertainReaders(original, current)))
                    .build();
        }
        Decision decision = transaction.evaluateOperation(operation, textStatus);
        WriteResult refusal = checkHintedRow(operation, hinted, current);
        if (refusal != null) {
            decision = new Decision.Unchanged(refusal);
        }
        if (decision instanceof Decision.DocumentChange change) {
            Set<Field> fields = SourceOrder.selectFields(operation, current);
            boolean inheritsReaders = changedKeys.add(key)
                    && !fields.contains(Field.READERS)
                    && !operation.getRestore().getTombstone().hasReaders();
            if (inheritsReaders && (hinted.hasReaders() || (change.row().hasReaders() && !hint.hasDocument()))) {
                // The lost entry can have restricted the readers.
                change = change.replaceReaders(
                        hinted.getLogTimeMillis() > current.getLogTimeMillis()
                                ? hinted.getReaders()
                                : OutcomeSalvage.intersectReaders(hinted.getReaders(), current.getReaders()));
            }
            if (outdated && change.row().hasHeader() && !fields.contains(Field.TEXT)) {
                change = change.replaceReaders(
                        OutcomeSalvage.intersectReaders(change.row().getReaders(), current.getReaders()));
            }
            outdated &= !(operation.hasPut() && fields.contains(Field.TEXT));
            decision = change;
        }
        outdatedByKey.put(key, outdated || outcomeUnknown || decision.result().getOutcome() == Outcome.BASE_REPLACED);
        return decision;
    }

    /** Returns the result of an operation that did not change {@code hinted}, unless {@code current} is newer than that row. */
    private static @Nullable WriteResult checkHintedRow(
            WriteOperation operation, DocumentRow hinted, DocumentRow current) {
        if (operation.hasRestore()
                || hinted.getVersion() == 0
                || hinted.getLogTimeMillis() < current.getLogTimeMillis()) {
            return null;
        }
        // A rebased delta does not name the base of the hinted row.
        WriteOperation withoutDelta = operation.getPut().hasDelta()
                ? operation.toBuilder()
                        .setPut(operation.getPut().toBuilder().clearDelta())
                        .build()
                : operation;
        return DocumentWrites.checkConditions(withoutDelta, SourceOrder.selectFields(operation, hinted), hinted);
    }

    /** Returns false for a reopening, whose {@code if_version} identifies a deletion. */
    private static boolean hasCondition(WriteOperation operation) {
        return operation.hasRestore()
                ? operation.getRestore().hasIfUnchangedSince()
                : operation.hasIfVersion() && !operation.hasPutWorkspace();
    }

    /** Returns {@code operation} with a version condition that passes only if {@code hint} proves that the original one did. */
    private static WriteOperation replaceCondition(WriteOperation operation, RowHint hint) {
        if (!hasCondition(operation)) {
            return operation;
        }
        WriteOperation.Builder replaced = operation.toBuilder();
        if (operation.hasRestore()) {
            replaced.getRestoreBuilder().setIfUnchangedSince(hint.getConditionHolds() ? Long.MAX_VALUE : -1);
        } else if (hint.getConditionHolds()) {
            replaced.clearIfVersion();
        } else {
            replaced.setIfVersion(-1);
        }
        return replaced.build();
    }

    /** Returns the readers that {@code row} has whether or not {@code operation} applies. */
    private static StringList findCertainReaders(WriteOperation operation, DocumentRow row) {
        if (operation.hasDelete()) {
            return StringList.getDefaultInstance();
        }
        if (operation.getPut().hasReaders()) {
            return OutcomeSalvage.intersectReaders(
                    row.getReaders(), operation.getPut().getReaders());
        }
        return operation.getPatch().hasReaders()
                ? OutcomeSalvage.intersectReaders(
                        row.getReaders(), operation.getPatch().getReaders())
                : row.getReaders();
    }

    /** Returns {@code operation} with a delta against {@code row}, if that has the chunks of {@code hinted} at the same offsets of its base. */
    private static WriteOperation rebaseDelta(WriteOperation operation, DocumentRow hinted, DocumentRow row) {
        if (!operation.getPut().hasDelta()
                || !row.hasHeader()
                || !hinted.hasHeader()
                || operation.getPut().getDelta().getPreviousTextVersion() != hinted.getTextVersion()
                || !row.getHeader().getChunkList().equals(hinted.getHeader().getChunkList())
                || !row.getDelta().getBaseOffsets().equals(hinted.getDelta().getBaseOffsets())
                || row.getDelta().getBaseBytes() != hinted.getDelta().getBaseBytes()) {
            return operation;
        }
        WriteOperation.Builder rebased = operation.toBuilder();
        rebased.getPutBuilder()
                .getDeltaBuilder()
                .setBaseVersion(Changes.getBaseVersion(row))
                .setPreviousTextVersion(row.getTextVersion());
        return rebased.build();
    }
}
