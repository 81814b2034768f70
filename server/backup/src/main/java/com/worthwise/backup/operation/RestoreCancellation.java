package com.worthwise.backup.operation;

import com.google.protobuf.ByteString;
import com.worthwise.backup.task.Tasks;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.RestoreStep;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * Ends an unfinished restore, and deletes and releases its workspace if that has changed. It takes the fence first, so that the {@code
 * running} restore cannot succeed, and releases that only after the controller has stored the restore's end.
 *
 * @param checkpointRecorder stores the outcome before it is complete, because the next leader can find neither a restore nor a fence
 */
record RestoreCancellation(
        RestoreCluster cluster,
        ByteString workspaceKey,
        Optional<StoredRestore.CancelledRestore> running,
        LongFunction<CompletableFuture<?>> checkpointRecorder) {
    private static final long UNCHANGED_CHECKPOINT = 1;
    private static final long DELETED_CHECKPOINT = 2;

    /** Returns the operation's last detail. {@code storedCheckpoint} is that of an earlier leader, or 0. */
    CompletableFuture<String> cancelRestore(long storedCheckpoint) {
        return running.map(cancelled -> cancelled.restore().waitForFence())
                .orElseGet(() -> CompletableFuture.completedFuture(true))
                .thenCompose(mayHaveFence -> mayHaveFence
                        ? CompletableFuture.completedFuture(running.isEmpty() ? storedCheckpoint : 0L)
                        // The restore must stop before it can request its fence, so this does not wait for the
                        // checkpoint.
                        : CompletableFuture.allOf(checkpointRecorder.apply(UNCHANGED_CHECKPOINT), stopRestore())
                                .thenApply(_ -> UNCHANGED_CHECKPOINT))
                .thenCompose(checkpoint -> cluster.readPartition(workspaceKey)
                        .thenCompose(partition -> WorkspaceRestore.isFenced(partition, workspaceKey)
                                ? deleteFencedWorkspace().thenApply(_ -> DELETED_CHECKPOINT)
                                : CompletableFuture.completedFuture(checkpoint)))
                .thenApply(this::describeOutcome);
    }

    private String describeOutcome(long checkpoint) {
        String subject = "workspace " + Keys.getWorkspaceId(workspaceKey);
        if (checkpoint == 0) {
            throw Tasks.createRejection(subject + " has no unfinished restore");
        }
        return "cancelled the restore of " + subject + ", which is "
                + (checkpoint == DELETED_CHECKPOINT ? "now deleted" : "unchanged");
    }

    private CompletableFuture<?> stopRestore() {
        return running.isPresent() ? running.get().stopper().get() : CompletableFuture.completedFuture(true);
    }

    private CompletableFuture<?> deleteFencedWorkspace() {
        long restoreId = cluster.tasks().generateId();
        RestoreStep.Builder fence =
                RestoreStep.newBuilder().setRestoreId(restoreId).setFenceWorkspace(true);
        return cluster.applyStep(workspaceKey, fence)
                .thenCompose(_ -> stopRestore())
                // The restore can have taken the fence back before it was stopped.
                .thenCompose(_ -> cluster.applyStep(workspaceKey, fence))
                .thenCompose(_ -> WorkspaceRestore.writeOperation(
                        cluster, restoreId, WorkspaceRestore.createDeletion(cluster, workspaceKey)))
                .thenCompose(_ -> checkpointRecorder.apply(DELETED_CHECKPOINT))
                .thenCompose(_ -> cluster.applyStep(
                        workspaceKey,
                        RestoreStep.newBuilder().setRestoreId(restoreId).setReleaseWorkspace(true)));
    }
}
