package com.worthwise.backup.operation;

import com.google.protobuf.Empty;
import com.worthwise.backup.bucket.Bucket;
import com.worthwise.backup.continuous.BackupCoordinator;
import com.worthwise.backup.continuous.BackupReports;
import com.worthwise.backup.job.BackupContext;
import com.worthwise.backup.job.BackupSettings;
import com.worthwise.backup.task.Tasks;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.backup.BackupMethods;
import com.worthwise.protocol.message.BackupOperationRequest;
import com.worthwise.protocol.message.BackupReport;
import com.worthwise.protocol.message.GetOperationRequest;
import com.worthwise.protocol.message.OperationStatus;
import com.worthwise.protocol.message.RestoreRecord;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.net.URI;
import java.util.Comparator;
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
    private final Map<BackupOperationRequest, RunningOperation> runningByRequest = new HashMap<>();

    private CompletableFuture<Boolean> resumption = CompletableFuture.completedFuture(true);

    /** {@code stored} completes once a change of leader can no longer lose the operation. */
    private record RunningOperation(
            OperationStatus.Builder status,
            CompletableFuture<?> stored,
            @Nullable StoredRestore restore) {
        CompletableFuture<OperationStatus> getStatusOnceStored() {
            return stored.thenApply(_ -> status.build());
        }
    }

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
        return coordinator == null
                ? BackupReports.describeUnconfiguredLeader(context.getPeers())
                : coordinator.createReport();
    }

    public boolean ownsBackup() {
        return coordinator != null && coordinator.ownsBackup();
    }

    /** Fails as REJECTED if the ID is unknown. The controller has the restores of earlier leaders. */
    public CompletableFuture<OperationStatus> getOperation(GetOperationRequest request) {
        OperationStatus.Builder status = statusesById.get(request.getOperationId());
        return status != null
                ? CompletableFuture.completedFuture(status.build())
                : context.callLocalController(tasks, ControlMethods.GET_OPERATION, request);
    }

    /** Fails as REJECTED if {@code request} is invalid. A restore is durable on return. */
    public CompletableFuture<OperationStatus> startOperation(BackupOperationRequest request) {
        return request.hasRestore()
                ? resumeRestores().thenCompose(_ -> startOrJoinOperation(request))
                : startOrJoinOperation(request);
    }

    /** Runs every restore that the controller has stored, and that does not run here yet. */
    public CompletableFuture<Boolean> resumeRestores() {
        if (resumption.isDone()) {
            resumption = context.callLocalController(
                            tasks, BackupMethods.LIST_RUNNING_RESTORES, Empty.getDefaultInstance())
                    .thenApply(records -> {
                        records.getRestoresList().stream()
                                .filter(record -> !statusesById.containsKey(
                                        record.getStatus().getOperationId()))
                                // A cancellation must find the restore that it stops.
                                .sorted(Comparator.comparing(
                                        record -> record.getRequest().getCancel()))
                                .forEach(record -> startRestore(record, true));
                        return true;
                    });
        }
        return resumption;
    }

    private CompletableFuture<OperationStatus> startOrJoinOperation(BackupOperationRequest request) {
        // A flush covers the writes before its own request, so it never joins an earlier one.
        BackupOperationRequest key = request.hasFlush()
                ? request
                : request.toBuilder().clearOperationId().build();
        RunningOperation running = runningByRequest.get(key);
        if (running != null) {
            return running.getStatusOnceStored();
        }
        OperationStatus.Builder known = statusesById.get(request.getOperationId());
        if (known != null) {
            return CompletableFuture.completedFuture(known.build());
        }
        requireCapacity(request);
        OperationStatus.Builder status = OperationStatus.newBuilder().setOperationId(request.getOperationId());
        if (request.hasRestore()) {
            validateRestore(request.getRestore());
            return startRestore(
                            RestoreRecord.newBuilder()
                                    .setStatus(status.setKind("restore").setDetail("waiting to start"))
                                    .setRequest(request.getRestore())
                                    .build(),
                            false)
                    .getStatusOnceStored();
        }
        RunningOperation operation = new RunningOperation(status, CompletableFuture.completedFuture(true), null);
        trackOperation(key, operation, describeOutcome(status, runOperation(request, status)));
        return operation.getStatusOnceStored();
    }

    private RunningOperation startRestore(RestoreRecord record, boolean stored) {
        OperationStatus.Builder status = record.getStatus().toBuilder();
        BackupOperationRequest.Builder key = BackupOperationRequest.newBuilder();
        if (record.hasRequest()) {
            key.setRestore(record.getRequest());
        } else {
            key.setOperationId(status.getOperationId());
        }
        // A resent request can be that of a restore that has ended under an earlier leader.
        StoredRestore restore = new StoredRestore(new RestoreCluster(context, tasks, status), record, stored);
        CompletableFuture<OperationStatus> saved =
                stored ? CompletableFuture.completedFuture(record.getStatus()) : restore.saveStatus(record.getStatus());
        RunningOperation operation =
                new RunningOperation(status, saved.thenCompose(_ -> restore.waitUntilResumable()), restore);
        trackOperation(
                key.build(),
                operation,
                saved.thenCompose(current -> current.getState() != OperationStatus.State.RUNNING
                        ? CompletableFuture.completedFuture(current)
                        : describeOutcome(
                                        status,
                                        restore.runRestore(
                                                this::openBucket, () -> findCancelledRestore(record.getRequest())))
                                .thenCompose(restore::saveStatus)));
        return operation;
    }

    private Optional<StoredRestore.CancelledRestore> findCancelledRestore(BackupOperationRequest.Restore cancellation) {
        for (Map.Entry<BackupOperationRequest, RunningOperation> entry : runningByRequest.entrySet()) {
            BackupOperationRequest key = entry.getKey();
            StoredRestore restore = entry.getValue().restore();
            if (restore != null
                    && !key.getRestore().getCancel()
                    && key.getRestore().getTargetWorkspaceKey().equals(cancellation.getTargetWorkspaceKey())) {
                RunningOperation operation = entry.getValue();
                // It can still be removing its vectors, and a repeated command must not join it.
                return Optional.of(new StoredRestore.CancelledRestore(
                        restore,
                        () -> restore.stopRestore().thenAccept(status -> {
                            runningByRequest.remove(key, operation);
                            statusesById.put(status.getOperationId(), status.toBuilder());
                        })));
            }
        }
        return Optional.empty();
    }

    private static CompletableFuture<OperationStatus> describeOutcome(
            OperationStatus.Builder status, CompletableFuture<String> outcome) {
        return outcome.handle((detail, failure) -> (failure == null
                        ? status.clone()
                                .setState(OperationStatus.State.SUCCEEDED)
                                .setProgress(1)
                                .setDetail(detail)
                        : status.clone()
                                .setState(OperationStatus.State.FAILED)
                                .setDetail(Tasks.describeFailure(failure)))
                .build());
    }

    /** If {@code outcome} fails, the controller has not stored it. The operation is forgotten, and resumes from its record. */
    private void trackOperation(
            BackupOperationRequest key, RunningOperation operation, CompletableFuture<OperationStatus> outcome) {
        String operationId = operation.status().getOperationId();
        statusesById.put(operationId, operation.status());
        runningByRequest.put(key, operation);
        outcome.whenComplete((status, failure) -> {
            runningByRequest.remove(key, operation);
            if (failure != null) {
                statusesById.remove(operationId);
                return;
            }
            statusesById.put(operationId, status.toBuilder());
            LOGGER.info("{} ended: operationId={} state={}", status.getKind(), operationId, status.getState());
        });
    }

    private void validateRestore(BackupOperationRequest.Restore restore) {
        if (restore.getCancel()) {
            return;
        }
        URI url = openBucket(restore.getUrl(), tasks).url();
        if (restore.getTakeOver() && !context.getSettings().url().equals(Optional.of(url))) {
            throw Tasks.createRejection("to take the backup over, this cluster needs the setting backup.url=" + url);
        }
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
        return switch (request.getKindCase()) {
            case FLUSH -> {
                status.setKind("backup_flush").setDetail("waiting for the next restore point");
                yield Optional.ofNullable(coordinator)
                        .orElseThrow(this::createDisabledError)
                        .flushBackup();
            }
            case VERIFIED_URL ->
                new BackupVerification(
                                new RestoreCluster(context, tasks, status.setKind("backup_verification")),
                                openBucket(request.getVerifiedUrl(), tasks))
                        .verifyBackup(coordinator);
            case RESTORE, KIND_NOT_SET -> throw Tasks.createRejection("the request names no kind of operation");
        };
    }

    private Bucket openBucket(String url, Tasks scope) {
        try {
            return context.openBucket(
                    url.isEmpty()
                            ? context.getSettings().url().orElseThrow(this::createDisabledError)
                            : BackupSettings.parseUrl(url),
                    scope);
        } catch (IllegalArgumentException e) {
            throw Tasks.createRejection(String.valueOf(e.getMessage()));
        }
    }

    private RpcException createDisabledError() {
        String disagreement = context.getPeers().describeDisagreement();
        return Tasks.createRejection(
                disagreement.isEmpty() ? "the cluster has no backup, because backup.url is not set" : disagreement);
    }
}
