package com.worthwise.backup.operation;

import com.worthwise.backup.bucket.Bucket;
import com.worthwise.backup.task.Tasks;
import com.worthwise.protocol.backup.BackupMethods;
import com.worthwise.protocol.message.BackupOperationRequest;
import com.worthwise.protocol.message.OperationStatus;
import com.worthwise.protocol.message.RestoreRecord;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Runs one restore from its record in the controller, and keeps that record current. */
final class StoredRestore {
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);

    private final RestoreCluster cluster;
    private final RestoreRecord.Builder record;

    StoredRestore(RestoreCluster cluster, RestoreRecord record) {
        this.cluster = cluster;
        this.record = record.toBuilder();
    }

    /** Returns the stored status, which differs from {@code status} if the restore has ended earlier. */
    CompletableFuture<OperationStatus> saveStatus(OperationStatus status) {
        record.setStatus(status);
        return cluster.retryStep(this::saveRecord);
    }

    /** Returns the operation's last detail. {@code bucketOpener} takes the URL of the request. */
    CompletableFuture<String> runRestore(Function<String, Bucket> bucketOpener) {
        Tasks tasks = cluster.tasks();
        CompletableFuture<String> outcome = tasks.runStep(() -> startRestore(bucketOpener));
        tasks.repeatStep(() -> tasks.waitFor(PROGRESS_INTERVAL).thenCompose(_ -> {
            OperationStatus status = cluster.status().build();
            if (outcome.isDone() || status.equals(record.getStatus())) {
                return CompletableFuture.completedFuture(!outcome.isDone());
            }
            record.setStatus(status);
            return saveRecord().handle((_, _) -> true);
        }));
        return outcome;
    }

    private CompletableFuture<String> startRestore(Function<String, Bucket> bucketOpener) {
        if (record.hasLostPartition()) {
            return new PartitionRefill(cluster, record.getLostPartition()).fillPartition();
        }
        BackupOperationRequest.Restore request = record.getRequest();
        if (request.getCancel()) {
            return WorkspaceRestore.cancelRestore(cluster, request.getTargetWorkspaceKey());
        }
        Bucket bucket = bucketOpener.apply(request.getUrl());
        if (request.getWorkspaceKey().isEmpty()) {
            return new ClusterRestore(cluster, bucket, request).restoreCluster();
        }
        if (record.getFencedTimeMillis() == 0) {
            return new WorkspaceRestore(cluster, bucket, request, this::recordFence).restoreWorkspace();
        }
        // Without the overwrite, it continues only while the workspace has a fence.
        BackupOperationRequest.Restore resumed = request.toBuilder()
                .setTimeMillis(record.getFencedTimeMillis())
                .setOverwrite(false)
                .build();
        return new WorkspaceRestore(cluster, bucket, resumed, this::recordFence).resumeFencedRestore();
    }

    private CompletableFuture<?> recordFence(long pointTimeMillis) {
        record.setFencedTimeMillis(pointTimeMillis);
        return cluster.retryStep(this::saveRecord).thenAccept(stored -> {
            if (stored.getState() != OperationStatus.State.RUNNING) {
                throw Tasks.createRejection("the restore has ended: " + stored.getDetail());
            }
        });
    }

    private CompletableFuture<OperationStatus> saveRecord() {
        return cluster.context().callLocalController(cluster.tasks(), BackupMethods.SAVE_RESTORE, record.build());
    }
}
