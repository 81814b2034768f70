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
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;

/**
 * Records in a hint whether its operation's version condition will hold. A recovery past a lost entry cannot evaluate the condition,
 * because it renumbers the versions. It runs on the group's event loop.
 */
public final class ConditionRecorder {
    private final PartitionState state;
    private final List<ProposedEntry> unappliedEntries = new ArrayList<>();
    private Set<ByteString> entryKeys = new HashSet<>();
    private long entryCount;
    private long lastAppliedNumber;
    private long lastFailedNumber;

    private record ProposedEntry(long number, Set<ByteString> keys, Future<?> proposal) {}

    public ConditionRecorder(PartitionState state) {
        this.state = state;
    }

    public void startEntry() {
        unappliedEntries.removeIf(entry -> {
            Future.State outcome = entry.proposal().state();
            if (outcome == Future.State.SUCCESS) {
                lastAppliedNumber = Math.max(lastAppliedNumber, entry.number());
            } else if (outcome != Future.State.RUNNING) {
                lastFailedNumber = Math.max(lastFailedNumber, entry.number());
            }
            return outcome != Future.State.RUNNING;
        });
        entryKeys = new HashSet<>();
    }

    /** Returns {@code hint} with the result, if that is certain. Call it for every operation of the entry, in order. */
    public RowHint recordOperation(WriteOperation operation, RowHint hint, long hintVersion) {
        RowHint recorded = hint;
        if (VersionConditions.hasCondition(operation)) {
            boolean holds = evaluateCondition(operation, hint, hintVersion);
            // Versions only increase, so no unapplied write can satisfy a condition on a version that a client has
            // seen.
            if (!holds || !hasUnappliedWrite(operation)) {
                recorded = hint.toBuilder().setConditionHolds(holds).build();
            }
        }
        entryKeys.add(operation.getKey());
        return recorded;
    }

    public void finishEntry(Future<?> proposal) {
        unappliedEntries.add(new ProposedEntry(++entryCount, entryKeys, proposal));
    }

    private boolean evaluateCondition(WriteOperation operation, RowHint hint, long hintVersion) {
        ByteString key = operation.getKey();
        WorkspaceRow workspace =
                LogTables.parseMessage(WorkspaceRow.parser(), state.readStoredWorkspace(Keys.getWorkspaceKey(key)));
        if (operation.hasDeleteWorkspace()) {
            return operation.getIfVersion() == workspace.getLatestVersion();
        }
        DocumentRow row =
                Changes.hideIfDeleted(LogTables.decodeDocument(state.resolveHint(key, hint, hintVersion)), workspace);
        return operation.hasRestore()
                ? VersionConditions.isUnchanged(operation.getRestore(), row, workspace.getDeletedVersion())
                : VersionConditions.matchesVersion(operation, row);
    }

    private boolean hasUnappliedWrite(WriteOperation operation) {
        // A proposal that timed out can still apply, until a later one has applied.
        return lastFailedNumber > lastAppliedNumber
                || affectsCondition(entryKeys, operation)
                || unappliedEntries.stream().anyMatch(entry -> affectsCondition(entry.keys(), operation));
    }

    private static boolean affectsCondition(Set<ByteString> keys, WriteOperation operation) {
        ByteString key = operation.getKey();
        return operation.hasDeleteWorkspace()
                ? keys.stream().map(Keys::getWorkspaceKey).anyMatch(key::equals)
                : keys.contains(key) || keys.contains(Keys.getWorkspaceKey(key));
    }
}
