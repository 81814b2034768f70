package com.worthwise.backup.operation;

import com.worthwise.backup.BackupSettings;
import com.worthwise.backup.bucket.Bucket;
import com.worthwise.backup.continuous.BackupCoordinator;
import com.worthwise.backup.job.BackupContext;
import com.worthwise.backup.task.Tasks;
import com.worthwise.protocol.message.BackupOperationRequest;
import com.worthwise.protocol.message.BackupReport;
import com.worthwise.protocol.message.OperationStatus;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The operations of one leadership of the controller. Confined to the backup's loop. */
public final class BackupOperations {
    private static final Logger LOGGER = LoggerFactory.getLogger(BackupOperations.class);
    private static final int MAX_RUNNING_COUNT = 64;
    private static final int MAX_KEPT_COUNT = 500;

    private final BackupContext context;
    private final Tasks tasks;
    private final @Nullable BackupCoordinator coordinator;
    private final Map<String, OperationStatus.Builder> statusesById = new LinkedHashMap<>();

    /** The keys have no operation ID, so that a repeated command follows the operation that is running. */
    private final Map<BackupOperationRequest, OperationStatus.Builder> runningByRequest = new HashMap<>();

    /** Starts the continuous backup, if one is configured. */
    public BackupOperations(BackupContext context, Tasks tasks) {
        this.context = context;
        this.tasks = tasks;
        coordinator = context.getSettings()
                .url()
                .map(url -> new BackupCoordinator(context, context.openBucket(url, tasks)))
                .orElse(null);
        if (coordinator != null) {
            coordinator.start();
        }
    }

    public void close() {
        tasks.cancel();
    }

    /** Thread-safe. */
    public BackupReport createReport() {
        return coordinator == null ? BackupReport.getDefaultInstance() : coordinator.createReport();
    }

    public OperationStatus getOperation(String operationId) {
        OperationStatus.Builder status = statusesById.get(operationId);
        if (status == null) {
            throw Tasks.createRejection("operation " + operationId
                    + " is unknown. If the controller's leader has changed, send its request again to continue it");
        }
        return status.build();
    }

    /** Throws REJECTED if {@code request} is invalid. */
    public OperationStatus startOperation(BackupOperationRequest request) {
        // A flush covers the writes before its own request, so it never joins an earlier one.
        BackupOperationRequest key = request.hasFlush()
                ? request
                : request.toBuilder().clearOperationId().build();
        OperationStatus.Builder known = statusesById.getOrDefault(request.getOperationId(), runningByRequest.get(key));
        if (known != null) {
            return known.build();
        }
        requireCapacity(request);
        OperationStatus.Builder status = OperationStatus.newBuilder().setOperationId(request.getOperationId());
        CompletableFuture<String> outcome = runOperation(request, status);
        statusesById.put(request.getOperationId(), status);
        runningByRequest.put(key, status);
        outcome.whenComplete((detail, failure) -> {
            runningByRequest.remove(key);
            if (failure == null) {
                status.setState(OperationStatus.State.SUCCEEDED).setProgress(1).setDetail(detail);
            } else {
                status.setState(OperationStatus.State.FAILED).setDetail(Tasks.describeFailure(failure));
            }
            LOGGER.info(
                    "{} ended: operationId={} state={}", status.getKind(), status.getOperationId(), status.getState());
        });
        return status.build();
    }

    private void requireCapacity(BackupOperationRequest request) {
        if (runningByRequest.size() >= MAX_RUNNING_COUNT) {
            throw new RpcException(RpcStatus.OVERLOADED, MAX_RUNNING_COUNT + " backup operations are running already");
        }
        if (request.hasRestore()
                && !request.getRestore().getCancel()
                && runningByRequest.keySet().stream()
                        .anyMatch(other -> other.hasRestore()
                                && other.getRestore()
                                        .getTargetWorkspaceKey()
                                        .equals(request.getRestore().getTargetWorkspaceKey()))) {
            throw Tasks.createRejection("a restore with other parameters is running for the same target");
        }
        statusesById
                .values()
                .removeIf(status ->
                        statusesById.size() >= MAX_KEPT_COUNT && status.getState() != OperationStatus.State.RUNNING);
    }

    private CompletableFuture<String> runOperation(BackupOperationRequest request, OperationStatus.Builder status) {
        BackupOperationRequest.Restore restore = request.getRestore();
        return switch (request.getKindCase()) {
            case FLUSH -> {
                status.setKind("backup_flush").setDetail("waiting for the next restore point");
                yield Optional.ofNullable(coordinator)
                        .orElseThrow(BackupOperations::createDisabledError)
                        .flushBackup();
            }
            case VERIFIED_URL ->
                new BackupVerification(
                                new RestoreCluster(context, tasks, status.setKind("backup_verification")),
                                openBucket(request.getVerifiedUrl()))
                        .verifyBackup();
            case RESTORE -> {
                RestoreCluster cluster = new RestoreCluster(context, tasks, status.setKind("restore"));
                if (restore.getCancel()) {
                    yield WorkspaceRestore.cancelRestore(cluster, restore.getTargetWorkspaceKey());
                }
                Bucket bucket = openBucket(restore.getUrl());
                yield restore.getWorkspaceKey().isEmpty()
                        ? new ClusterRestore(cluster, bucket, restore).restoreCluster()
                        : new WorkspaceRestore(cluster, bucket, restore).restoreWorkspace();
            }
            case KIND_NOT_SET -> throw Tasks.createRejection("the request names no kind of operation");
        };
    }

    private Bucket openBucket(String url) {
        try {
            return context.openBucket(
                    url.isEmpty()
                            ? context.getSettings().url().orElseThrow(BackupOperations::createDisabledError)
                            : BackupSettings.parseUrl(url),
                    tasks);
        } catch (IllegalArgumentException e) {
            throw Tasks.createRejection(String.valueOf(e.getMessage()));
        }
    }

    private static RpcException createDisabledError() {
        return Tasks.createRejection("the cluster has no backup, because backup.url is not set");
    }
}
