package com.worthwise.log.legacy;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.StateMachine.ReplayConflict;
import com.worthwise.log.evaluation.AppliedRows;
import com.worthwise.log.evaluation.Decision;
import com.worthwise.log.evaluation.RuleSet;
import com.worthwise.log.evaluation.TextStatus;
import com.worthwise.log.evaluation.WriteTransaction;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.LogCommand;
import com.worthwise.log.message.PositionRow;
import com.worthwise.log.message.RowHint;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.log.rows.AppliedState;
import com.worthwise.log.rows.Changes;
import com.worthwise.log.rows.LogTables;
import com.worthwise.log.rows.LostSources;
import com.worthwise.log.state.PartitionState;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteResult;
import com.worthwise.runtime.disk.DiskException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.function.Supplier;

/** Evaluates the operations of one entry by the rules of its release, and applies the outcomes. Confined to the group's event loop. */
public final class LegacyWrites {
    /** A small operation can rewrite a row of 1 MB, so an entry is applied in batches of about this size. */
    private static final int MAX_BATCH_BYTES = 512 << 10;

    private final PartitionState state;
    private final long index;
    private final LogCommand command;

    public LegacyWrites(PartitionState state, long index, LogCommand command) {
        this.state = state;
        this.index = index;
        this.command = command;
    }

    /** Returns the first of {@code unappliedCommands} that would be evaluated against another row than at first, because of damage. */
    public static Optional<ReplayConflict> findReplayConflict(
            PartitionState state, Supplier<NavigableMap<Long, ByteString>> unappliedCommands) {
        if (state.getApplied().position().getReplayCheckIndex() == 0) {
            return Optional.empty();
        }
        return unappliedCommands.get().entrySet().stream()
                .map(entry -> new LegacyWrites(
                        state, entry.getKey(), LogTables.parseMessage(LogCommand.parser(), entry.getValue())))
                .flatMap(writes -> writes.findAlteredRow().stream())
                .findFirst();
    }

    /** Applies the operations that the position does not include yet, and returns their results. */
    public List<WriteResult> applyOperations() {
        findAlteredRow().ifPresent(conflict -> {
            throw new DiskException(
                    DiskException.Kind.CORRUPT, "cannot apply index=" + index + ", because " + conflict.cause(), null);
        });
        List<WriteResult> results = new ArrayList<>();
        while (state.getApplied().position().getAppliedIndex() < index) {
            applyBatch(results);
        }
        return results;
    }

    private void applyBatch(List<WriteResult> results) {
        AppliedState applied = state.getApplied();
        PositionRow.Builder position = state.advancePosition(index, command);
        WriteTransaction transaction = new WriteTransaction(
                new IntactRows(),
                new RuleSet(command.getOrdersFields(), command.getTracksLostSources(), false, false, false, false),
                applied.partition().getRange(),
                position.getAppliedVersion(),
                position.getLogTimeMillis());
        LegacySalvage salvage = new LegacySalvage(transaction);
        int operationIndex = countAppliedOperations();
        for (;
                operationIndex < command.getOperationsCount() && transaction.getSizeBytes() < MAX_BATCH_BYTES;
                operationIndex++) {
            WriteOperation operation = parseOperation(operationIndex);
            RowHint hint =
                    command.getHintsCount() == 0 ? RowHint.getDefaultInstance() : command.getHints(operationIndex);
            TextStatus textStatus = command.getHintsCount() == 0
                    ? compareText(operation, transaction)
                    : new TextStatus(hint.getComparedTextVersion(), hint.getTextEqual(), hint.getTextLost());
            Decision decision = command.getSalvaged()
                    ? salvage.evaluateOperation(operation, hint, textStatus)
                    : transaction.evaluateOperation(operation, textStatus);
            transaction.addDecision(decision);
            results.add(decision.result());
        }
        if (operationIndex < command.getOperationsCount()) {
            position.setAppliedIndex(applied.position().getAppliedIndex())
                    .setReplayCheckIndex(applied.position().getReplayCheckIndex())
                    .setPartialIndex(index)
                    .setPartialOperationCount(operationIndex);
        }
        state.applyOutcomes(transaction.createOutcomes().build(), position.build());
    }

    private Optional<ReplayConflict> findAlteredRow() {
        if (index > state.getApplied().position().getReplayCheckIndex()) {
            return Optional.empty();
        }
        for (int operationIndex = countAppliedOperations();
                operationIndex < command.getOperationsCount();
                operationIndex++) {
            ByteString key = parseOperation(operationIndex).getKey();
            String cause = "no replica has an intact row of workspaceId=" + Keys.getWorkspaceId(key);
            if (LogTables.parseMessage(WorkspaceRow.parser(), state.readStoredWorkspace(Keys.getWorkspaceKey(key)))
                    .getReconstructed()) {
                return Optional.of(new ReplayConflict(index, cause));
            }
            if (!Keys.isWorkspaceBoundary(key)
                    && LostSources.hasLostSources(LogTables.decodeDocument(state.readStoredRow(key)))) {
                return Optional.of(new ReplayConflict(index, cause + " documentId=" + Keys.getDocumentId(key)));
            }
        }
        return Optional.empty();
    }

    private int countAppliedOperations() {
        PositionRow position = state.getApplied().position();
        return position.getPartialIndex() == index ? position.getPartialOperationCount() : 0;
    }

    private WriteOperation parseOperation(int operationIndex) {
        return LogTables.parseMessage(WriteOperation.parser(), command.getOperations(operationIndex));
    }

    /** In format version 1, each replica compared the texts itself. */
    private static TextStatus compareText(WriteOperation operation, WriteTransaction transaction) {
        if (!operation.getPut().hasPageText() || !transaction.containsKey(operation.getKey())) {
            return TextStatus.UNKNOWN;
        }
        DocumentRow row = transaction.readDocument(operation.getKey());
        return !row.hasDelta() && Changes.hasChunks(row, operation.getPut())
                ? new TextStatus(
                        row.getTextVersion(), transaction.hasText(operation.getKey(), row, operation.getPut()), false)
                : TextStatus.UNKNOWN;
    }

    /** Throws CORRUPT for a text that is damaged only here, because the other replicas compare it. */
    private final class IntactRows extends AppliedRows {
        IntactRows() {
            super(state);
        }

        @Override
        public void handleUnreadableText(DocumentRow row) {
            if (!state.isTextLost(row)) {
                throw new DiskException(
                        DiskException.Kind.CORRUPT, "cannot read textVersion=" + row.getTextVersion(), null);
            }
        }
    }
}
