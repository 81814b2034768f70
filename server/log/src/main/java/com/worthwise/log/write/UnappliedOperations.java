package com.worthwise.log.write;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.RowHint;
import com.worthwise.log.state.PartitionState;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.WriteOperation;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Predicts which rows the operations of one unapplied entry will change. Each operation is evaluated once, against the applied state.
 * So a query must have returned false for the earlier entries. Owned by the group's event loop.
 */
final class UnappliedOperations {
    /** In log order, without the operations that are known to change nothing. */
    private final Map<ByteString, Deque<Candidate>> candidatesByKey = new LinkedHashMap<>();

    private final Set<ByteString> overwrittenWorkspaceKeys = new HashSet<>();

    private record Candidate(WriteOperation operation, RowHint hint, long hintVersion, boolean isKnownChange) {}

    void addOperation(WriteOperation operation, RowHint hint, long hintVersion) {
        candidatesByKey
                .computeIfAbsent(operation.getKey(), _ -> new ArrayDeque<>(1))
                .add(new Candidate(operation, hint, hintVersion, false));
        if (operation.getPutWorkspace().hasDeletion()
                && operation.getPutWorkspace().getOverwrite()) {
            overwrittenWorkspaceKeys.add(operation.getKey());
        }
    }

    /** Returns true if the entry creates, deletes or reopens the workspace. */
    boolean changesWorkspace(ByteString workspaceKey, PartitionState state) {
        return hasChange(candidatesByKey.get(workspaceKey), state);
    }

    /** Returns true if an import can delete the workspace after other operations have removed its last document. */
    boolean mayOverwriteWorkspace(ByteString workspaceKey) {
        return overwrittenWorkspaceKeys.contains(workspaceKey);
    }

    /** For a workspace's {@code key}, any of its documents counts. {@link #changesWorkspace} must have returned false. */
    boolean changesDocument(ByteString key, PartitionState state) {
        if (Keys.getWorkspaceKey(key).size() < key.size()) {
            return hasChange(candidatesByKey.get(key), state);
        }
        return candidatesByKey.entrySet().stream()
                .filter(entry -> entry.getKey().startsWith(key))
                .anyMatch(entry -> hasChange(entry.getValue(), state));
    }

    private static boolean hasChange(@Nullable Deque<Candidate> candidates, PartitionState state) {
        while (candidates != null && !candidates.isEmpty()) {
            Candidate first = candidates.getFirst();
            boolean isChange = first.isKnownChange()
                    || state.wouldAssignVersion(
                            first.operation(),
                            LeaderWriter.createWriteCommand(first.hintVersion())
                                    .addHints(first.hint())
                                    .build());
            candidates.removeFirst();
            if (isChange) {
                candidates.addFirst(new Candidate(first.operation(), first.hint(), first.hintVersion(), true));
                return true;
            }
        }
        return false;
    }
}
