package com.worthwise.backup.operation;

import com.google.protobuf.ByteString;
import com.worthwise.backup.bucket.Bucket;
import com.worthwise.backup.bucket.Chains;
import com.worthwise.backup.bucket.RestorePoints;
import com.worthwise.backup.job.FencedWrites;
import com.worthwise.backup.task.Tasks;
import com.worthwise.log.copy.RestoreSteps;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.PartitionEpochs;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.message.BackupJob;
import com.worthwise.protocol.message.BackupJobStatus;
import com.worthwise.protocol.message.BackupManifest;
import com.worthwise.protocol.message.BackupOperationRequest;
import com.worthwise.protocol.message.DeleteWorkspace;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.ObjectChain;
import com.worthwise.protocol.message.PutWorkspace;
import com.worthwise.protocol.message.RestoreStep;
import com.worthwise.protocol.message.RestoreStepResponse;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteResult;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/**
 * Restores one workspace through the log, under new versions. It reads every object once before it changes anything. It then
 * fences the target, deletes and reopens it, writes the documents, and releases the fence. A forced recovery of the partition
 * meanwhile can have discarded any of that, so the restore then fails.
 */
final class WorkspaceRestore {
    private static final int CONDITIONAL_FENCE_CLUSTER_VERSION = 5;

    private final RestoreCluster cluster;
    private final Bucket bucket;
    private final BackupOperationRequest.Restore request;
    private final LongFunction<CompletableFuture<?>> fenceRecorder;
    private final Supplier<CompletableFuture<?>> runningCheck;
    private final ByteString targetKey;
    private final KeyRange targetRange;
    private final long restoreId;

    /** The deletion has a fence of its own, so that a delayed resend of it cannot apply after the documents. */
    private final long deletionId;

    private boolean hasRequestedFence;
    /** That of the partition when the workspace got its fence. */
    private long recoveryCount;

    /**
     * @param fenceRecorder durably stores the time of the restore point, once the workspace has its fence
     * @param runningCheck fails unless this node leads the controller, and that has the restore as running
     */
    WorkspaceRestore(
            RestoreCluster cluster,
            Bucket bucket,
            BackupOperationRequest.Restore request,
            LongFunction<CompletableFuture<?>> fenceRecorder,
            Supplier<CompletableFuture<?>> runningCheck) {
        this.runningCheck = runningCheck;
        this.fenceRecorder = fenceRecorder;
        this.cluster = cluster;
        this.bucket = bucket;
        this.request = request;
        targetKey = request.getTargetWorkspaceKey();
        targetRange = Keys.getPrefixRange(targetKey);
        deletionId = cluster.tasks().generateId();
        restoreId = cluster.tasks().generateId();
    }

    /** Returns true once this restore can have changed the workspace. */
    boolean hasRequestedFence() {
        return hasRequestedFence;
    }

    /** Returns the operation's last detail. */
    CompletableFuture<String> restoreWorkspace() {
        cluster.startPhase("reading the manifest", 0, 0);
        return cluster.readPartition(targetKey)
                .thenCompose(partition -> {
                    if (partition.getWorkspace().getLatestVersion() != 0
                            && !request.getOverwrite()
                            && !isFenced(partition, targetKey)) {
                        throw RestoreSteps.createOverwriteRejection(targetKey);
                    }
                    return RestorePoints.requireNewest(bucket);
                })
                .thenCompose(newest -> RestorePoints.findAtTime(
                        bucket,
                        newest,
                        request.hasTimeMillis() ? request.getTimeMillis() : Long.MAX_VALUE,
                        cluster.context().getPeers().getWallClockMillis()))
                .thenCompose(this::restoreFromPoint);
    }

    /**
     * Continues a restore that has fenced the workspace under an earlier leader. It takes that fence first, so that the earlier
     * leader cannot release it. Without a fence the restore has ended or was lost, and a repetition would undo the later writes.
     */
    CompletableFuture<String> resumeFencedRestore() {
        return cluster.applyStep(
                        targetKey,
                        RestoreStep.newBuilder().setRestoreId(deletionId).setFenceWorkspace(true))
                .thenApply(_ -> true)
                .exceptionally(failure -> {
                    if (!Tasks.isRejection(failure)) {
                        throw RpcException.fromFailure(failure);
                    }
                    return false;
                })
                .thenCompose(fenced -> fenced ? restoreWorkspace() : describeEndedRestore());
    }

    private CompletableFuture<String> describeEndedRestore() {
        return cluster.readPartition(targetKey).thenApply(partition -> {
            if (getRecoveryCount(partition) != 0) {
                throw Tasks.createRejection("the workspace has no fence, and a forced recovery of partition "
                        + partition.getPartition().getPartitionId()
                        + " can have discarded the restore. Check the workspace, or repeat the restore");
            }
            if (partition.getWorkspace().getDeleted()) {
                throw Tasks.createRejection("the restore was cancelled, or the workspace was deleted after it");
            }
            return "restored workspace " + Keys.getWorkspaceId(targetKey) + " to "
                    + Instant.ofEpochMilli(request.getTimeMillis());
        });
    }

    private CompletableFuture<String> restoreFromPoint(BackupManifest point) {
        KeyRange sourceRange = Keys.getPrefixRange(request.getWorkspaceKey());
        ObjectChain chain =
                Chains.selectRange(point.getPartitionsList(), sourceRange).getFirst();
        List<ObjectChain> vectors =
                request.getSkipVectors() ? List.of() : Chains.selectRange(point.getVectorsList(), sourceRange);
        if (!Chains.listFences(chain).isEmpty()) {
            throw Tasks.createRejection("the workspace was being restored at this restore point: choose another time");
        }
        return cluster.readPartition(targetKey)
                .thenCompose(partition -> cluster.context()
                        .getModels()
                        .selectUsableChains(
                                cluster.tasks(), point, vectors, ShardTables.getEmbedder(partition.getPartition())))
                .thenCompose(_ -> replayChain(chain, 0, cluster.startPhase("checking the objects", 0, 0.2)))
                .thenCompose(_ -> VectorRestore.loadVectors(
                        cluster,
                        bucket,
                        point,
                        vectors,
                        targetRange,
                        targetKey,
                        cluster.startPhase("loading the vectors", 0.2, 0.4)))
                .thenCompose(_ -> takeFence())
                .thenCompose(fenced -> {
                    recoveryCount = getRecoveryCount(fenced);
                    return fenceRecorder
                            .apply(point.getTimeMillis())
                            .thenCompose(_ -> replaceDocuments(
                                    chain, fenced.getWorkspace().getLatestVersion() != 0));
                })
                .thenCompose(counts -> VectorRestore.unloadVectors(cluster, bucket, targetRange)
                        .thenApply(_ -> "restored workspace " + Keys.getWorkspaceId(targetKey) + " to "
                                + Instant.ofEpochMilli(point.getTimeMillis())
                                + ", with every write that was acknowledged before "
                                + Instant.ofEpochMilli(chain.getCompleteMillis()) + ". Documents: "
                                + counts.getDocumentCount()
                                + (counts.getLostDocumentCount() == 0
                                        ? ""
                                        : ". Omitted, because they were damaged before the backup: "
                                                + counts.getLostDocumentCount())));
    }

    /**
     * A deposed leader must not fence a workspace that its successor has restored. That restore has either ended before the controller
     * confirms this one, or it deletes or first writes the workspace after the read, which fails the step.
     */
    private CompletableFuture<RestoreStepResponse> takeFence() {
        return cluster.readPartition(targetKey).thenCompose(partition -> {
            RestoreStep.Builder fence = RestoreStep.newBuilder()
                    .setRestoreId(deletionId)
                    .setFenceWorkspace(true)
                    .setOverwrite(
                            request.getOverwrite() && partition.getWorkspace().getLatestVersion() != 0);
            if (cluster.context()
                    .getNode()
                    .environment()
                    .getDisk()
                    .getClusterVersion()
                    .isActive(CONDITIONAL_FENCE_CLUSTER_VERSION)) {
                fence.setExpectedDeletedVersion(partition.getWorkspace().getDeletedVersion());
            }
            return runningCheck.get().thenCompose(_ -> {
                hasRequestedFence = true;
                return cluster.applyStep(targetKey, fence);
            });
        });
    }

    private CompletableFuture<BackupJobStatus> replaceDocuments(ObjectChain chain, boolean targetExists) {
        WriteOperation.Builder opening =
                WriteOperation.newBuilder().setKey(targetKey).setPutWorkspace(PutWorkspace.getDefaultInstance());
        return (targetExists
                        ? writeOperation(cluster, deletionId, createDeletion(cluster, targetKey))
                                .thenApply(opening::setIfVersion)
                        : CompletableFuture.completedFuture(opening))
                .thenCompose(_ -> cluster.applyStep(
                        targetKey,
                        RestoreStep.newBuilder().setRestoreId(restoreId).setFenceWorkspace(true)))
                .thenCompose(_ -> writeOperation(cluster, restoreId, opening.build()))
                .thenCompose(_ -> replayChain(chain, restoreId, cluster.startPhase("writing the documents", 0.4, 0.9)))
                .thenCompose(counts -> cluster.waitForStores(
                                targetRange, cluster.startPhase("waiting for the stores", 0.9, 1))
                        .thenCompose(_ -> cluster.readPartition(targetKey))
                        .thenAccept(this::requireOwnFence)
                        .thenCompose(_ -> cluster.applyStep(
                                targetKey,
                                RestoreStep.newBuilder().setRestoreId(restoreId).setReleaseWorkspace(true)))
                        .thenApply(released -> {
                            requireNoRecovery(released);
                            if (released.getWorkspace().getDeleted()) {
                                throw Tasks.createRejection("the restore was cancelled");
                            }
                            return counts;
                        }))
                .exceptionally(failure -> {
                    throw Tasks.createRejection(Tasks.describeFailure(failure)
                            + ". A workspace refuses requests until its restore is repeated or cancelled");
                });
    }

    private CompletableFuture<BackupJobStatus> replayChain(ObjectChain chain, long fenceId, Phase phase) {
        return cluster.runOnLeader(
                bucket,
                targetKey,
                BackupJob.newBuilder()
                        .setReplayWorkspace(BackupJob.Load.newBuilder()
                                .setChain(chain)
                                .setRestoreId(fenceId)
                                .setTargetWorkspaceKey(targetKey)),
                phase.addPart(chain.getTotalBytes()));
    }

    /** The release succeeds without a fence, because it can be a resend. */
    private void requireOwnFence(RestoreStepResponse partition) {
        requireNoRecovery(partition);
        if (RestoreSteps.findFenceId(partition.getState(), targetKey) != restoreId) {
            throw Tasks.createRejection("the restore was cancelled, or another one has taken the workspace");
        }
    }

    private void requireNoRecovery(RestoreStepResponse partition) {
        if (getRecoveryCount(partition) != recoveryCount) {
            throw Tasks.createRejection("partition " + partition.getPartition().getPartitionId()
                    + " was recovered with a loss of data during the restore, so repeat the restore");
        }
    }

    private static long getRecoveryCount(RestoreStepResponse partition) {
        return PartitionEpochs.getRecoveryCount(partition.getPartition().getEpoch());
    }

    static boolean isFenced(RestoreStepResponse partition, ByteString workspaceKey) {
        return RestoreSteps.findFenceId(partition.getState(), workspaceKey) != 0;
    }

    static WriteOperation createDeletion(RestoreCluster cluster, ByteString workspaceKey) {
        return WriteOperation.newBuilder()
                .setKey(workspaceKey)
                .setDeleteWorkspace(DeleteWorkspace.newBuilder()
                        .setTimeMillis(cluster.context().getClock().getWallClockMillis()))
                .build();
    }

    static CompletableFuture<Long> writeOperation(RestoreCluster cluster, long restoreId, WriteOperation operation) {
        return cluster.retryStep(() -> FencedWrites.sendOperations(
                        cluster.tasks(), cluster.context().getNode().router(), restoreId, List.of(operation))
                .thenApply(response -> {
                    if (response.getResults(0).getOutcome() != WriteResult.Outcome.APPLIED) {
                        throw new RpcException(
                                RpcStatus.UNAVAILABLE,
                                "the log refused " + operation.getKindCase() + ": "
                                        + response.getResults(0).getOutcome());
                    }
                    return response.getResults(0).getVersion();
                }));
    }
}
