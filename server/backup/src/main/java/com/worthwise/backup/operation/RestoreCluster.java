package com.worthwise.backup.operation;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.worthwise.backup.bucket.Bucket;
import com.worthwise.backup.job.BackupContext;
import com.worthwise.backup.task.Tasks;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.StoreMethods;
import com.worthwise.protocol.backup.BackupMethods;
import com.worthwise.protocol.message.BackupJob;
import com.worthwise.protocol.message.BackupJobStatus;
import com.worthwise.protocol.message.GetOperationRequest;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.OperationStatus;
import com.worthwise.protocol.message.ReplicaRequest;
import com.worthwise.protocol.message.RestoreStep;
import com.worthwise.protocol.message.RestoreStepResponse;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.StartOperationRequest;
import com.worthwise.protocol.message.StoreReplicaStatus;
import com.worthwise.routing.PartitionRoute;
import com.worthwise.routing.PartitionRouter;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.rpc.RpcMethod;
import com.worthwise.runtime.rpc.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** The cluster as one operation reaches it. Each call is retried through elections and restarts, for a minute or more. */
record RestoreCluster(BackupContext context, Tasks tasks, OperationStatus.Builder status) {
    static final int MAX_ATTEMPT_COUNT = 40;

    /** The nodes limit their own jobs, so this only bounds the requests that wait there. */
    static final int CONCURRENCY = 1024;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);

    /** Starts a step that takes the operation's progress from {@code startProgress} to {@code endProgress}. */
    Phase startPhase(String detail, double startProgress, double endProgress) {
        status.setDetail(detail).setProgress((float) startProgress);
        return new Phase(status, startProgress, endProgress);
    }

    <T> CompletableFuture<T> retryStep(Supplier<CompletableFuture<T>> step) {
        return tasks.retryStep(MAX_ATTEMPT_COUNT, step);
    }

    <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callController(
            RpcMethod<Q, R> method, Q request) {
        return retryStep(() -> context.callController(tasks, method, request));
    }

    /** Completes once the result of {@code condition} is true. */
    CompletableFuture<Boolean> waitUntil(Supplier<CompletableFuture<Boolean>> condition) {
        return tasks.repeatStep(() -> condition
                .get()
                .thenCompose(holds -> holds ? CompletableFuture.completedFuture(false) : tasks.waitFor(POLL_INTERVAL)));
    }

    /** Runs an operation of the controller to its end. {@code purpose} follows "cannot" in the message of a failure. */
    CompletableFuture<?> runOperation(String purpose, StartOperationRequest request) {
        return callController(ControlMethods.START_OPERATION, request)
                .thenCompose(started -> waitUntil(() -> callController(
                                ControlMethods.GET_OPERATION,
                                GetOperationRequest.newBuilder()
                                        .setOperationId(started.getOperationId())
                                        .build())
                        .thenApply(operation -> {
                            if (operation.getState() == OperationStatus.State.FAILED) {
                                throw Tasks.createRejection("cannot " + purpose + ": " + operation.getDetail());
                            }
                            return operation.getState() == OperationStatus.State.SUCCEEDED;
                        })));
    }

    /** Returns the state of the partition that holds {@code key}, linearizably. */
    CompletableFuture<RestoreStepResponse> readPartition(ByteString key) {
        return applyStep(key, RestoreStep.newBuilder());
    }

    /** Applies {@code step} to the partition that holds {@code key}. */
    CompletableFuture<RestoreStepResponse> applyStep(ByteString key, RestoreStep.Builder step) {
        return retryStep(() -> applyStepOnce(key, step));
    }

    /** Applies {@code step} to each partition that overlaps {@code range}, and returns their states in key order. */
    CompletableFuture<List<RestoreStepResponse>> applyStepToRange(KeyRange range, RestoreStep.Builder step) {
        List<RestoreStepResponse> partitions = new ArrayList<>();
        return tasks.repeatStep(() -> applyStep(
                                partitions.isEmpty()
                                        ? range.getStartKey()
                                        : partitions
                                                .getLast()
                                                .getPartition()
                                                .getRange()
                                                .getEndKey(),
                                step)
                        .thenApply(partition -> {
                            partitions.add(partition);
                            ByteString endKey =
                                    partition.getPartition().getRange().getEndKey();
                            return !endKey.isEmpty() && KeyRanges.containsKey(range, endKey);
                        }))
                .thenApply(_ -> partitions);
    }

    CompletableFuture<List<RestoreStepResponse>> listPartitions(KeyRange range) {
        return applyStepToRange(range, RestoreStep.newBuilder());
    }

    /** Runs {@code job} on the leader of the partition that holds {@code key}. */
    CompletableFuture<BackupJobStatus> runOnLeader(
            Bucket bucket, ByteString key, BackupJob.Builder job, LongConsumer progress) {
        return retryStep(() -> applyStepOnce(key, RestoreStep.newBuilder())
                .thenCompose(_ -> resolveRoute(key))
                .thenCompose(route -> context.runJob(
                        bucket,
                        route.getClient().getLeaderAddress(),
                        job.setRole(Role.LOG).setTargetId(route.getPartitionId()),
                        progress)));
    }

    /**
     * Waits until the store shards of {@code range} have applied what their partitions have now: every replica that answers, and
     * at least one of each shard.
     */
    CompletableFuture<Boolean> waitForStores(KeyRange range, Phase phase) {
        return listPartitions(range)
                .thenCompose(partitions -> tasks.runForEach(partitions, CONCURRENCY, partition -> {
                    // The stores apply the loaded rows in version order.
                    long unitCount = partition.getState().getLoadedVersion() + 1;
                    LongConsumer progress = phase.addPart(unitCount);
                    KeyRange part = KeyRanges.intersectRanges(
                            range, partition.getPartition().getRange());
                    return waitUntil(() -> listShards(part)
                                    .thenCompose(shards -> Futures.collectResults(shards.stream()
                                            .map(this::readAppliedVersion)
                                            .toList()))
                                    .thenApply(versions -> {
                                        versions.stream()
                                                .min(Long::compare)
                                                .ifPresent(
                                                        version -> progress.accept(Math.min(version, unitCount - 1)));
                                        return versions.stream()
                                                .allMatch(version -> version >= partition.getAppliedVersion());
                                    }))
                            .thenRun(() -> progress.accept(unitCount));
                }));
    }

    CompletableFuture<List<ShardDescriptor>> listShards(KeyRange range) {
        return listPartitions(range)
                .thenApply(partitions -> partitions.stream()
                        .flatMap(partition -> partition.getPartition().getShardsList().stream())
                        .filter(shard -> KeyRanges.isOverlapping(shard.getRange(), range))
                        .toList());
    }

    /** Returns the lowest version of the replicas that answer, or -1 if there are none or one of them does not serve. */
    private CompletableFuture<Long> readAppliedVersion(ShardDescriptor shard) {
        Transport transport = context.getNode().environment().getTransport();
        return Futures.collectResults(shard.getReplicasList().stream()
                        .map(replica -> tasks.<StoreReplicaStatus>runStep(() -> transport.call(
                                        replica.getAddress(),
                                        StoreMethods.GET_REPLICA_STATUS,
                                        ReplicaRequest.newBuilder()
                                                .setReplicaId(replica.getReplicaId())
                                                .build(),
                                        STATUS_TIMEOUT))
                                .handle((answer, failure) -> failure != null
                                        ? Optional.<Long>empty()
                                        : Optional.of(
                                                answer.getState() == StoreReplicaStatus.State.SERVING
                                                        ? answer.getAppliedVersion()
                                                        : -1L)))
                        .toList())
                .thenApply(answers -> answers.stream()
                        .flatMap(Optional::stream)
                        .min(Long::compare)
                        .orElse(-1L));
    }

    private CompletableFuture<RestoreStepResponse> applyStepOnce(ByteString key, RestoreStep.Builder step) {
        PartitionRouter router = context.getNode().router();
        return resolveRoute(key)
                .thenCompose(route -> BackupContext.callLeader(
                        tasks,
                        route.getClient(),
                        BackupMethods.APPLY_RESTORE_STEP,
                        step.setPartitionId(route.getPartitionId()).setKey(key).build()))
                .whenComplete((response, failure) -> {
                    if (failure == null) {
                        router.learnDescriptor(response.getPartition());
                    } else {
                        router.learnFromFailure(failure);
                    }
                });
    }

    private CompletableFuture<PartitionRoute> resolveRoute(ByteString key) {
        return tasks.runStep(() -> context.getNode().router().resolveRoute(key));
    }
}
