package com.worthwise.backup.operation;

import com.worthwise.backup.bucket.Bucket;
import com.worthwise.backup.task.Tasks;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.backup.BackupMethods;
import com.worthwise.protocol.message.BackupOperationRequest;
import com.worthwise.protocol.message.OperationStatus;
import com.worthwise.protocol.message.RestoreRecord;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.rpc.RpcException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs one restore from its record in the controller, and keeps that record current. */
final class StoredRestore {
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);
    private static final Duration MAX_CHECKPOINT_WAIT = Duration.ofSeconds(1);
    private static final String CANCELLED_DETAIL = "the restore was cancelled";

    private final RestoreCluster cluster;
    private final RestoreRecord.Builder record;
    private final boolean resumed;
    /** The scope of the restore's own steps. The record is still saved after its cancellation. */
    private final Tasks steps;
    /** Completes once the controller has the checkpoint, or the restore has ended. */
    private final CompletableFuture<Boolean> checkpointStored = new CompletableFuture<>();

    private final CompletableFuture<String> stepsOutcome = new CompletableFuture<>();

    private @Nullable WorkspaceRestore workspaceRestore;
    private boolean stopped;

    /** A running restore as its cancellation sees it. {@code stopper} runs {@link #stopRestore}. */
    record CancelledRestore(StoredRestore restore, Supplier<CompletableFuture<?>> stopper) {}

    /** {@code resumed} is true if an earlier leader has started the restore. */
    StoredRestore(RestoreCluster cluster, RestoreRecord record, boolean resumed) {
        this.resumed = resumed;
        this.cluster = cluster;
        this.record = record.toBuilder();
        steps = cluster.tasks().createScope();
    }

    /** Returns the stored status, which differs from {@code status} if the restore has ended earlier. */
    CompletableFuture<OperationStatus> saveStatus(OperationStatus status) {
        record.setStatus(status);
        return cluster.retryStep(this::saveRecord);
    }

    /** A take-over can be resumed only with its checkpoint, so its start is acknowledged with that, unless the bucket is slow. */
    CompletableFuture<?> waitUntilResumable() {
        return record.getRequest().getTakeOver()
                ? CompletableFuture.anyOf(checkpointStored, cluster.tasks().waitFor(MAX_CHECKPOINT_WAIT))
                : CompletableFuture.completedFuture(true);
    }

    /** Completes with false if the restore of a workspace has not changed that, and otherwise with true once a cancellation can find its fence. */
    CompletableFuture<Boolean> waitForFence() {
        if (record.getCheckpoint() != 0) {
            return CompletableFuture.completedFuture(true);
        }
        return workspaceRestore != null && workspaceRestore.hasRequestedFence()
                ? checkpointStored.thenApply(_ -> true)
                : CompletableFuture.completedFuture(false);
    }

    /** Stops the steps at once, and returns the stored status, after which no leader resumes the restore. */
    CompletableFuture<OperationStatus> stopRestore() {
        stopped = true;
        steps.cancel();
        // A step that waits for the bucket would delay the removal of the loaded vectors.
        stepsOutcome.completeExceptionally(Tasks.createRejection(CANCELLED_DETAIL));
        return saveStatus(cluster.status()
                .clone()
                .setState(OperationStatus.State.FAILED)
                .setDetail(CANCELLED_DETAIL)
                .build());
    }

    /**
     * Returns the operation's last detail.
     *
     * @param bucketOpener takes the URL of the request
     * @param cancelledSource for a cancellation: finds the running restore of its workspace
     */
    CompletableFuture<String> runRestore(
            BiFunction<String, Tasks, Bucket> bucketOpener, Supplier<Optional<CancelledRestore>> cancelledSource) {
        Tasks tasks = cluster.tasks();
        Futures.forwardOutcome(
                steps.<String>runStep(() -> startRestore(
                        new RestoreCluster(cluster.context(), steps, cluster.status()), bucketOpener, cancelledSource)),
                stepsOutcome);
        CompletableFuture<String> outcome = stepsOutcome
                .whenComplete((_, _) -> checkpointStored.complete(true))
                .exceptionallyCompose(
                        failure -> unloadWorkspaceVectors(bucketOpener).handle((_, _) -> {
                            throw stopped ? Tasks.createRejection(CANCELLED_DETAIL) : RpcException.fromFailure(failure);
                        }));
        tasks.repeatStep(() -> tasks.waitFor(PROGRESS_INTERVAL).thenCompose(_ -> {
            OperationStatus status = cluster.status().build();
            if (outcome.isDone() || stopped || status.equals(record.getStatus())) {
                return CompletableFuture.completedFuture(!outcome.isDone());
            }
            record.setStatus(status);
            return saveRecord().handle((_, _) -> true);
        }));
        return outcome;
    }

    /** A restore of a workspace that has failed or was cancelled leaves no vectors, because a repeated one loads them again. */
    private CompletableFuture<?> unloadWorkspaceVectors(BiFunction<String, Tasks, Bucket> bucketOpener) {
        BackupOperationRequest.Restore request = record.getRequest();
        return request.getCancel() || request.getWorkspaceKey().isEmpty()
                ? CompletableFuture.completedFuture(true)
                : cluster.tasks()
                        .runStep(() -> VectorRestore.unloadVectors(
                                cluster,
                                bucketOpener.apply(request.getUrl(), cluster.tasks()),
                                Keys.getPrefixRange(request.getTargetWorkspaceKey())));
    }

    private CompletableFuture<String> startRestore(
            RestoreCluster scoped,
            BiFunction<String, Tasks, Bucket> bucketOpener,
            Supplier<Optional<CancelledRestore>> cancelledSource) {
        if (record.hasLostPartition()) {
            return new PartitionRefill(scoped, record.getLostPartition()).fillPartition();
        }
        BackupOperationRequest.Restore request = record.getRequest();
        if (request.getCancel()) {
            return new RestoreCancellation(
                            scoped, request.getTargetWorkspaceKey(), cancelledSource.get(), this::recordCheckpoint)
                    .cancelRestore(record.getCheckpoint());
        }
        Bucket bucket = bucketOpener.apply(request.getUrl(), steps);
        if (request.getWorkspaceKey().isEmpty()) {
            return new ClusterRestore(
                            scoped,
                            bucket,
                            request,
                            new BackupTakeOver(
                                    scoped,
                                    bucket,
                                    resumed && record.getCheckpoint() == 0
                                            ? BackupTakeOver.UNKNOWN_SEQUENCE
                                            : record.getCheckpoint(),
                                    this::recordCheckpoint))
                    .restoreCluster();
        }
        if (record.getCheckpoint() == 0) {
            workspaceRestore =
                    new WorkspaceRestore(scoped, bucket, request, this::recordCheckpoint, this::requireRunning);
            return workspaceRestore.restoreWorkspace();
        }
        // Without the overwrite, it continues only while the workspace has a fence.
        BackupOperationRequest.Restore pinned = request.toBuilder()
                .setTimeMillis(record.getCheckpoint())
                .setOverwrite(false)
                .build();
        return new WorkspaceRestore(scoped, bucket, pinned, this::recordCheckpoint, this::requireRunning)
                .resumeFencedRestore();
    }

    private CompletableFuture<?> recordCheckpoint(long checkpoint) {
        record.setCheckpoint(checkpoint);
        return requireRunning().whenComplete((_, _) -> checkpointStored.complete(true));
    }

    private CompletableFuture<?> requireRunning() {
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
