package com.worthwise.log.write;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.RowHint;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.log.state.Changes;
import com.worthwise.log.state.LogTables;
import com.worthwise.log.state.PartitionState;
import com.worthwise.log.state.VersionConditions;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.runtime.rpc.RpcException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/**
 * Records in a hint whether its operation's version condition will hold. A recovery past a lost entry cannot evaluate the condition,
 * because it renumbers the versions. It runs on the group's event loop.
 */
public final class ConditionRecorder {
    private final PartitionState state;
    private final List<ProposedEntry> unappliedEntries = new ArrayList<>();
    private UnappliedOperations entryOperations = new UnappliedOperations();
    private long entryCount;
    private long lastAppliedNumber;
    private long lastFailedNumber;

    private record ProposedEntry(long number, UnappliedOperations operations, Future<?> proposal) {}

    public ConditionRecorder(PartitionState state) {
        this.state = state;
    }

    /** Before an entry with a condition, the group must have appended or refused every earlier proposal. */
    public void startEntry() {
        removeFinishedEntries();
        entryOperations = new UnappliedOperations();
    }

    /** Returns {@code hint} with the result, if that is certain. Call it for every operation of the entry, in order. */
    public RowHint recordOperation(WriteOperation operation, RowHint hint, long hintVersion) {
        Optional<Boolean> holds = VersionConditions.hasCondition(operation)
                ? predictResult(operation, hint, hintVersion)
                : Optional.empty();
        if (!operation.hasDeleteWorkspace() || holds.orElse(true)) {
            entryOperations.addOperation(operation, hint, hintVersion);
        }
        return holds.isEmpty()
                ? hint
                : hint.toBuilder().setConditionHolds(holds.get()).build();
    }

    public void finishEntry(Future<?> proposal) {
        unappliedEntries.add(new ProposedEntry(++entryCount, entryOperations, proposal));
        entryOperations = new UnappliedOperations();
    }

    /** Releases the operations of the proposals that have completed. */
    void removeFinishedEntries() {
        unappliedEntries.removeIf(entry -> {
            Future.State outcome = entry.proposal().state();
            if (outcome == Future.State.SUCCESS) {
                lastAppliedNumber = Math.max(lastAppliedNumber, entry.number());
            } else if (outcome == Future.State.FAILED
                    && !RpcException.fromFailure(entry.proposal().exceptionNow())
                            .getStatus()
                            .isDefiniteRefusal()) {
                lastFailedNumber = Math.max(lastFailedNumber, entry.number());
            }
            return outcome != Future.State.RUNNING;
        });
    }

    /** A proposal that timed out can still apply, until a later one has applied. */
    boolean hasExpiredProposal() {
        return lastFailedNumber > lastAppliedNumber;
    }

    private Optional<Boolean> predictResult(WriteOperation operation, RowHint hint, long hintVersion) {
        ByteString key = operation.getKey();
        ByteString workspaceKey = Keys.getWorkspaceKey(key);
        WorkspaceRow workspace = LogTables.parseMessage(WorkspaceRow.parser(), state.readStoredWorkspace(workspaceKey));
        // Versions only increase, so no unapplied write can satisfy a condition on a version that a client has seen.
        if (!evaluateCondition(operation, hint, hintVersion, workspace)) {
            return Optional.of(false);
        }
        if (hasExpiredProposal()
                || streamEntries()
                        .anyMatch(entry -> entry.changesWorkspace(workspaceKey, state)
                                || (operation.hasRestore() && entry.mayOverwriteWorkspace(workspaceKey)))) {
            return Optional.empty();
        }
        if (streamEntries().noneMatch(entry -> entry.changesDocument(key, state))) {
            return Optional.of(true);
        }
        return operation.getRestore().getIfUnchangedSince() > state.getApplied().getAppliedVersion()
                ? Optional.empty()
                : Optional.of(false);
    }

    /** In log order, ending with the current entry. */
    private Stream<UnappliedOperations> streamEntries() {
        return Stream.concat(unappliedEntries.stream().map(ProposedEntry::operations), Stream.of(entryOperations));
    }

    private boolean evaluateCondition(
            WriteOperation operation, RowHint hint, long hintVersion, WorkspaceRow workspace) {
        ByteString key = operation.getKey();
        if (operation.hasDeleteWorkspace()) {
            return operation.getIfVersion() == workspace.getLatestVersion();
        }
        DocumentRow row =
                Changes.hideIfDeleted(LogTables.decodeDocument(state.resolveHint(key, hint, hintVersion)), workspace);
        return operation.hasRestore()
                ? VersionConditions.isUnchanged(operation.getRestore(), row, workspace.getDeletedVersion())
                : VersionConditions.matchesVersion(operation, row);
    }
}
