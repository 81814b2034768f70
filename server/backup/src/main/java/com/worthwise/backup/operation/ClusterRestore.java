package com.worthwise.backup.operation;

import com.google.protobuf.ByteString;
import com.worthwise.backup.bucket.Bucket;
import com.worthwise.backup.bucket.Chains;
import com.worthwise.backup.bucket.RestorePoints;
import com.worthwise.backup.job.ReadJobs;
import com.worthwise.backup.task.Tasks;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.TenantMethods;
import com.worthwise.protocol.message.ApiKey;
import com.worthwise.protocol.message.ApiKeyList;
import com.worthwise.protocol.message.BackupJob;
import com.worthwise.protocol.message.BackupManifest;
import com.worthwise.protocol.message.BackupOperationRequest;
import com.worthwise.protocol.message.ObjectChain;
import com.worthwise.protocol.message.RestoreState;
import com.worthwise.protocol.message.RestoreStep;
import com.worthwise.protocol.message.RestoreStepResponse;
import com.worthwise.protocol.message.WorkspaceLimitsList;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Fills a cluster that was never written. Versions are valid only in their own partition, so it first splits the cluster's
 * partitions at every boundary of the backup's. Every partition then refuses requests until all of them are loaded.
 */
final class ClusterRestore {
    private final RestoreCluster cluster;
    private final Bucket bucket;
    private final BackupOperationRequest.Restore request;
    private final BackupTakeOver takeOver;
    private final Set<String> revivedWorkspaceIds = new TreeSet<>();
    private BackupManifest newest = BackupManifest.getDefaultInstance();
    private BackupManifest point = BackupManifest.getDefaultInstance();
    private String revivalWarning = "";
    private boolean finishedEarlier;

    ClusterRestore(RestoreCluster cluster, Bucket bucket, BackupOperationRequest.Restore request) {
        this.cluster = cluster;
        this.bucket = bucket;
        this.request = request;
        takeOver = new BackupTakeOver(cluster, bucket);
    }

    /** Returns the operation's last detail. */
    CompletableFuture<String> restoreCluster() {
        cluster.startPhase("reading the manifest", 0, 0);
        return readState()
                .thenCompose(partitions -> request.getTakeOver() && !takeOver.hasTakenOver(newest)
                        ? stopFormerCluster(partitions).thenCompose(_ -> readStateAfterClaim())
                        : CompletableFuture.completedFuture(partitions))
                .thenCompose(partitions -> {
                    finishedEarlier = partitions.stream().allMatch(ClusterRestore::isFinished);
                    // No partition finishes before all are loaded.
                    return partitions.stream().anyMatch(ClusterRestore::isFinished)
                            ? takeOverIfRequested()
                            : loadCluster(partitions);
                })
                .thenCompose(_ -> createLoader()
                        .finishPartitions(
                                Math.max(
                                        Chains.findHighestVersion(point.getPartitionsList()),
                                        Chains.findHighestVersion(newest.getPartitionsList())),
                                0))
                .thenCompose(_ ->
                        cluster.waitForStores(KeyRanges.ALL_KEYS, cluster.startPhase("building the stores", 0.6, 1)))
                .thenCompose(_ -> VectorRestore.unloadVectors(cluster, bucket, KeyRanges.ALL_KEYS))
                .thenCompose(_ -> findRevivedWorkspaces())
                .thenApply(_ -> (finishedEarlier
                                ? "the cluster had already been restored to "
                                : "restored the cluster to ")
                        + Instant.ofEpochMilli(point.getTimeMillis())
                        + ", with every write that was acknowledged before "
                        + createLoader().getCompleteTime()
                        + (revivedWorkspaceIds.isEmpty()
                                ? ""
                                : ". It revives these workspaces, which were deleted later: "
                                        + String.join(", ", revivedWorkspaceIds))
                        + revivalWarning
                        + (request.getSkipVectors() ? "" : new ModelRestore(cluster, point).describeUnfinishedChange())
                        + createLoader().describeFences());
    }

    /** Reads the newest manifest, selects the restore point, and returns the cluster's partitions. */
    private CompletableFuture<List<RestoreStepResponse>> readState() {
        return RestorePoints.requireNewest(bucket)
                .thenAccept(manifest -> newest = manifest)
                .thenCompose(_ -> cluster.listPartitions(KeyRanges.ALL_KEYS))
                .thenCompose(partitions -> selectPoint(partitions).thenApply(_ -> partitions));
    }

    private CompletableFuture<List<RestoreStepResponse>> readStateAfterClaim() {
        return readState().exceptionally(failure -> {
            throw Tasks.createRejection(Tasks.describeFailure(failure)
                    + ". The former cluster has stopped, with all of its data. To return to it, run `worthwise recover"
                    + " --adopt-node NODE --accept-data-loss` at its log node NODE");
        });
    }

    /** The former cluster serves during the steps that can fail or take long without changing a document here. */
    private CompletableFuture<Boolean> stopFormerCluster(List<RestoreStepResponse> partitions) {
        PartitionLoader loader = createLoader();
        CompletableFuture<?> prepared = partitions.stream().anyMatch(ClusterRestore::isFinished)
                ? CompletableFuture.completedFuture(true)
                : loader.checkObjects(request.getSkipVectors())
                        .thenCompose(_ -> loader.splitPartitions(partitions))
                        .thenCompose(_ -> switchEmbedders());
        return prepared.exceptionally(failure -> {
                    throw Tasks.createRejection(Tasks.describeFailure(failure) + ". The backup was not taken over");
                })
                .thenCompose(_ -> {
                    cluster.startPhase("stopping the former cluster", 0.05, 0.05);
                    return takeOver.stopFormerCluster(newest, !request.hasTimeMillis());
                });
    }

    private static boolean isFinished(RestoreStepResponse partition) {
        return partition.getState().getSequence() != 0 && !partition.getState().getLoading();
    }

    /** Without a time, an interrupted restore continues from its own restore point, although the backup can have newer ones. */
    private CompletableFuture<?> selectPoint(List<RestoreStepResponse> partitions) {
        if (partitions.stream()
                .anyMatch(partition -> partition.getState().getSequence() == 0 && partition.getAppliedVersion() != 0)) {
            throw Tasks.createRejection(
                    "this cluster has been written. Restore into a new cluster, or restore one workspace with --workspace");
        }
        Optional<RestoreState> begun = partitions.stream()
                .map(RestoreStepResponse::getState)
                .filter(state -> state.getSequence() != 0)
                .findFirst();
        CompletableFuture<BackupManifest> selected = request.hasTimeMillis()
                ? RestorePoints.findAtTime(bucket, newest, request.getTimeMillis())
                : bucket.readManifest(Math.min(
                        newest.getSequence(),
                        begun.map(RestoreState::getSequence).orElse(Long.MAX_VALUE)));
        return selected.thenAccept(manifest -> {
            point = manifest;
            if (begun.isPresent()
                    && (begun.get().getSequence() != point.getSequence()
                            || begun.get().getRestoreId() != point.getWriterId())) {
                throw Tasks.createRejection(
                        "this cluster holds another restore point or backup. Restore into a new cluster");
            }
            if (point.getPartitionsList().stream().allMatch(chain -> chain.getVersion() == 0)) {
                throw Tasks.createRejection("the restore point of " + Instant.ofEpochMilli(point.getTimeMillis())
                        + " at " + bucket.url() + " has no writes. Check the URL, its mount and the time");
            }
            if (takesOverOutdatedPoint()) {
                throw Tasks.createRejection(
                        "the backup has later writes than this cluster's restore point. Restore into a new"
                                + " cluster, or discard them with --at " + Instant.ofEpochMilli(point.getTimeMillis()));
            }
            if (!request.getSkipVectors()) {
                new ModelRestore(cluster, point).requireSameModels();
            }
        });
    }

    /** Returns true if a take-over without a time would discard writes, as it would in the cluster of an earlier drill. */
    private boolean takesOverOutdatedPoint() {
        return request.getTakeOver()
                && !request.hasTimeMillis()
                && !takeOver.hasTakenOver(newest)
                && point.getPartitionsList().stream()
                        .anyMatch(
                                restored -> Chains.selectRange(newest.getPartitionsList(), restored.getRange()).stream()
                                        .anyMatch(later -> later.getVersion() != restored.getVersion()));
    }

    private CompletableFuture<Boolean> loadCluster(List<RestoreStepResponse> partitions) {
        PartitionLoader loader = createLoader();
        return loader.splitPartitions(partitions)
                .thenCompose(_ -> switchEmbedders())
                .thenCompose(_ -> beginPartitions())
                .thenCompose(_ -> takeOverIfRequested()
                        .thenCompose(_ -> restoreModel())
                        .thenCompose(_ -> {
                            Phase phase = cluster.startPhase("loading the log and the vectors", 0.05, 0.6);
                            return CompletableFuture.allOf(
                                    loader.loadRows(phase),
                                    request.getSkipVectors()
                                            ? CompletableFuture.completedFuture(true)
                                            : loader.loadVectors(phase));
                        })
                        .thenCompose(_ -> restoreApiKeys())
                        .thenCompose(_ -> restoreLimits())
                        .exceptionally(failure -> {
                            throw Tasks.createRejection(
                                    Tasks.describeFailure(failure)
                                            + ". The cluster refuses requests until the same command has completed this restore");
                        }));
    }

    /** If a client has written meanwhile, the partitions that have begun serve again. */
    private CompletableFuture<?> beginPartitions() {
        RestoreStep.Builder begin = createLoader().createStep().setBeginSequence(point.getSequence());
        return cluster.applyStepToRange(KeyRanges.ALL_KEYS, begin)
                .exceptionallyCompose(failure -> Tasks.isRejection(failure)
                        ? cluster.applyStepToRange(
                                        KeyRanges.ALL_KEYS,
                                        createLoader().createStep().setAbort(true))
                                .thenCompose(_ -> CompletableFuture.failedFuture(failure))
                        : CompletableFuture.failedFuture(failure));
    }

    /** The partitions refuse exports while they load, so the backup never gets a restore point of the empty cluster. */
    private CompletableFuture<Boolean> takeOverIfRequested() {
        return request.getTakeOver() ? takeOver.takeOverBackup() : CompletableFuture.completedFuture(true);
    }

    private CompletableFuture<?> switchEmbedders() {
        return request.getSkipVectors()
                ? CompletableFuture.completedFuture(true)
                : new ModelRestore(cluster, point).switchPartitions();
    }

    private CompletableFuture<?> restoreModel() {
        return request.getSkipVectors()
                ? CompletableFuture.completedFuture(true)
                : new ModelRestore(cluster, point).restoreRecords();
    }

    private CompletableFuture<Boolean> restoreLimits() {
        return !point.hasWorkspaceLimits()
                ? CompletableFuture.completedFuture(true)
                : bucket.readObject(point.getWorkspaceLimits(), WorkspaceLimitsList.parser())
                        .thenCompose(list -> cluster.tasks()
                                .runForEach(
                                        list.getLimitsList(),
                                        16,
                                        limits -> cluster.callController(TenantMethods.PUT_LIMITS, limits)));
    }

    /** The newest manifest is read again, because the former cluster can have revoked a key during the load. */
    private CompletableFuture<Boolean> restoreApiKeys() {
        Map<String, ApiKey> keysById = new TreeMap<>();
        return bucket.readObject(point.getApiKeys(), ApiKeyList.parser())
                .thenAccept(keys -> keys.getApiKeysList().forEach(key -> keysById.put(key.getKeyId(), key)))
                .thenCompose(_ -> RestorePoints.requireNewest(bucket))
                .thenCompose(manifest -> bucket.readObject(manifest.getApiKeys(), ApiKeyList.parser()))
                .thenAccept(keys -> keys.getApiKeysList().stream()
                        .filter(ApiKey::getRevoked)
                        .forEach(key -> keysById.put(key.getKeyId(), key)))
                .thenCompose(_ -> cluster.tasks()
                        .runForEach(
                                keysById.values(), 16, key -> cluster.callController(ControlMethods.PUT_API_KEY, key)));
    }

    /** The later objects can be the reason for an earlier restore point, so their damage only makes the list incomplete. */
    private CompletableFuture<?> findRevivedWorkspaces() {
        List<BackupJob.FindDeletions> searches = new ArrayList<>();
        for (ObjectChain restored : point.getPartitionsList()) {
            Chains.selectRange(newest.getPartitionsList(), restored.getRange()).stream()
                    .filter(later -> later.getVersion() > restored.getVersion())
                    .forEach(later -> searches.add(BackupJob.FindDeletions.newBuilder()
                            .setChain(later)
                            .setAfterVersion(restored.getVersion())
                            .build()));
        }
        return cluster.tasks()
                .runForEach(
                        searches,
                        RestoreCluster.CONCURRENCY,
                        search -> cluster.runOnLeader(
                                        bucket,
                                        search.getChain().getRange().getStartKey(),
                                        BackupJob.newBuilder().setFindDeletions(search),
                                        _ -> {})
                                .thenCompose(found -> {
                                    if (found.getWorkspaceKeysCount() == ReadJobs.MAX_DELETION_COUNT) {
                                        revivalWarning = ". Only the first " + ReadJobs.MAX_DELETION_COUNT
                                                + " later deletions of each partition were examined";
                                    }
                                    return cluster.tasks()
                                            .runForEach(found.getWorkspaceKeysList(), 4, this::addIfRevived);
                                })
                                .exceptionally(failure -> {
                                    revivalWarning = ". The list of revived workspaces is incomplete: "
                                            + Tasks.describeFailure(failure);
                                    return true;
                                }));
    }

    private CompletableFuture<?> addIfRevived(ByteString workspaceKey) {
        return cluster.readPartition(workspaceKey).thenAccept(partition -> {
            if (partition.getWorkspace().getLatestVersion() != 0
                    && !partition.getWorkspace().getDeleted()) {
                revivedWorkspaceIds.add(Keys.getWorkspaceId(workspaceKey));
            }
        });
    }

    private PartitionLoader createLoader() {
        return new PartitionLoader(cluster, bucket, point, KeyRanges.ALL_KEYS);
    }
}
