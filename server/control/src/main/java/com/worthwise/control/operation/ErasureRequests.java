package com.worthwise.control.operation;

import com.worthwise.control.message.OperationRecord;
import com.worthwise.control.state.ControllerState;
import com.worthwise.protocol.message.ErasureRequest;
import com.worthwise.protocol.message.ErasureStatus;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Derives from the operation records which erasure a node owes. Compactions run one at a time, in the order of their
 * start. A node that has missed an earlier one erases all of its replicas.
 */
final class ErasureRequests {
    private final ControllerState state;
    private long scannedIndex = -1;
    /** The oldest running compaction, or else the latest one. */
    private @Nullable OperationRecord compaction;

    private String previousOperationId = "";

    ErasureRequests(ControllerState state) {
        this.state = state;
    }

    /** Returns the request for a node with {@code status}, or null if it owes none. */
    @Nullable
    ErasureRequest findRequest(ErasureStatus status) {
        scanOperations();
        if (compaction == null) {
            return null;
        }
        ErasureRequest.Builder request = ErasureRequest.newBuilder()
                .setOperationId(compaction.getStatus().getOperationId());
        boolean completed = status.getOperationId().equals(request.getOperationId());
        if (completed || status.getOperationId().equals(previousOperationId)) {
            request.setWorkspaceKey(compaction.getCompaction().getWorkspaceKey());
        }
        return completed && !ControllerState.isRunning(compaction) ? null : request.build();
    }

    private void scanOperations() {
        if (scannedIndex == state.getAppliedIndex()) {
            return;
        }
        scannedIndex = state.getAppliedIndex();
        compaction = null;
        for (OperationRecord record : state.getOperations().stream()
                .filter(OperationRecord::hasCompaction)
                .sorted(Comparator.comparingLong(OperationRecord::getStartIndex))
                .toList()) {
            previousOperationId =
                    compaction == null ? "" : compaction.getStatus().getOperationId();
            compaction = record;
            if (ControllerState.isRunning(record)) {
                return;
            }
        }
    }
}
