package com.worthwise.backup.job;

import com.worthwise.backup.task.Tasks;
import com.worthwise.protocol.backup.BackupMethods;
import com.worthwise.protocol.message.FencedWriteRequest;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteRequest;
import com.worthwise.protocol.message.WriteResponse;
import com.worthwise.routing.PartitionRoute;
import com.worthwise.routing.PartitionRouter;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Writes to a workspace that is being restored. */
public final class FencedWrites {
    private FencedWrites() {}

    /** Sends {@code operations}, which are of one workspace, to the leader of its partition. */
    public static CompletableFuture<WriteResponse> sendOperations(
            Tasks tasks, PartitionRouter router, long restoreId, List<WriteOperation> operations) {
        return tasks.<PartitionRoute>runStep(
                        () -> router.resolveRoute(operations.getFirst().getKey()))
                .thenCompose(route -> BackupContext.callLeader(
                        tasks,
                        route.getClient(),
                        BackupMethods.WRITE_FENCED,
                        FencedWriteRequest.newBuilder()
                                .setRestoreId(restoreId)
                                .setWrite(WriteRequest.newBuilder()
                                        .setPartitionId(route.getPartitionId())
                                        .addAllOperations(operations))
                                .build()))
                .whenComplete((response, failure) -> {
                    if (failure == null) {
                        router.learnDescriptor(response.getPartition());
                    } else {
                        router.learnFromFailure(failure);
                    }
                });
    }
}
