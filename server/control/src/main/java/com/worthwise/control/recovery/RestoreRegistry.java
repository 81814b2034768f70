package com.worthwise.control.recovery;

import com.worthwise.control.message.ControllerCommand;
import com.worthwise.control.message.OperationRecord;
import com.worthwise.control.state.ControllerState;
import com.worthwise.control.state.LeaderContext;
import com.worthwise.protocol.message.OperationStatus;
import com.worthwise.protocol.message.RestoreRecord;
import com.worthwise.protocol.message.RestoreRecords;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Stores the restores that the backup's service runs on the leader's node, so that the next leader continues them. */
public record RestoreRegistry(LeaderContext context) {
    static OperationRecord createOperationRecord(RestoreRecord restore) {
        return OperationRecord.newBuilder()
                .setStatus(restore.getStatus())
                .setRestore(restore.toBuilder().clearStatus())
                .build();
    }

    /** Creates or updates the record, unless it has ended. Returns the stored status. */
    public CompletableFuture<OperationStatus> saveRestore(RestoreRecord restore) {
        OperationRecord record = createOperationRecord(restore);
        return context.proposeCommand(ControllerCommand.newBuilder()
                        .setStartedOperation(record)
                        .setUpdatedOperation(record))
                .thenApply(_ -> Objects.requireNonNullElse(
                                context.state.findOperation(restore.getStatus().getOperationId()), record)
                        .getStatus());
    }

    public CompletableFuture<RestoreRecords> listRunningRestores() {
        return context.readLinearizably(() -> RestoreRecords.newBuilder()
                .addAllRestores(streamRunningRecords()
                        .map(record -> record.getRestore().toBuilder()
                                .setStatus(record.getStatus())
                                .build())
                        .toList())
                .build());
    }

    public boolean hasRunningRestore() {
        return streamRunningRecords().findAny().isPresent();
    }

    private Stream<OperationRecord> streamRunningRecords() {
        return context.state.getOperations().stream()
                .filter(record -> record.hasRestore() && ControllerState.isRunning(record));
    }
}
