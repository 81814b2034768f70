package com.worthwise.backup.operation;

import com.google.protobuf.ByteString;
import com.worthwise.backup.bucket.Bucket;
import com.worthwise.backup.bucket.Chains;
import com.worthwise.backup.bucket.RestorePoints;
import com.worthwise.backup.job.ReadJobs;
import com.worthwise.backup.task.Tasks;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.BackupJob;
import com.worthwise.protocol.message.BackupManifest;
import com.worthwise.protocol.message.BackupOperationRequest;
import com.worthwise.protocol.message.ObjectChain;
import com.worthwise.protocol.message.RestoreState;
import com.worthwise.protocol.message.RestoreStep;
import com.worthwise.protocol.message.RestoreStepResponse;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Fills a cluster that was never written. Versions are valid only in their own partition, so it first splits the cluster's
 * partitions at every boundary of the backup's. Every partition refuses requests until all of them are loaded.
 *
 * <p>The partitions record the phase. They are loading without a sequence while the objects are checked and the former cluster
 * stops, loading with the sequence of the restore point afterwards, and finished once they and the controller have everything.
 */
final class ClusterRestore {
    private final RestoreCluster cluster;
    private final Bucket bucket;
    private final BackupOperationRequest.Restore request;
    private final BackupTakeOver takeOver;
    private final Set<String> revivedWorkspaceIds = new TreeSet<>();
    /** The newest manifest with chains that this cluster has not written after its restore, and the restore point that it stands for. */
    private BackupManifest newest = BackupManifest.getDefaultInstance();

    private BackupManifest newestPoint = BackupManifest.getDefaultInstance();
    private boolean hasTakenOver;
    private BackupManifest point = BackupManifest.getDefaultInstance();
    private String revivalWarning = "";
    private String keyWarning = "";
    private boolean finishedEarlier;

    ClusterRestore(
            RestoreCluster cluster, Bucket bucket, BackupOperationRequest.Restore request, BackupTakeOver takeOver) {
        this.cluster = cluster;
        this.bucket = bucket;
        this.request = request;
        this.takeOver = takeOver;
    }

    /** Returns the operation's last detail. */
    CompletableFuture<String> restoreCluster() {
        cluster.startPhase("reading the manifest", 0, 0);
        return readState()
                .thenCompose(partitions -> request.getTakeOver() && !hasTakenOver
                        ? stopFormerCluster(partitions).thenCompose(_ -> readStateAfterClaim())
                        : CompletableFuture.completedFuture(partitions))
                .thenCompose(partitions -> {
                    finishedEarlier = partitions.stream().allMatch(ClusterRestore::isFinished);
                    // No partition finishes before all are loaded.
                    return partitions.stream().anyMatch(ClusterRestore::isFinished)
                            ? continueFinishedCluster()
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
                .thenCompose(_ -> cluster.listPartitions(KeyRanges.ALL_KEYS))
                .thenAccept(partitions -> partitions.forEach(createLoader()::requireLoaded))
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
                        + keyWarning
                        + takeOver.describeMissedHandOver()
                        + (request.getSkipVectors() ? "" : new ModelRestore(cluster, point).describeUnfinishedChange())
                        + createLoader().describeFences());
    }

    /** Reads the newest manifest, selects the restore point, and returns the cluster's partitions. */
    private CompletableFuture<List<RestoreStepResponse>> readState() {
        return cluster.listPartitions(KeyRanges.ALL_KEYS).thenCompose(partitions -> {
            Optional<RestoreState> begun = partitions.stream()
                    .map(RestoreStepResponse::getState)
                    .filter(state -> state.getSequence() != 0)
                    .findFirst();
            return readNewest(begun)
                    .thenCompose(_ -> selectPoint(partitions, begun))
                    .thenApply(_ -> partitions);
        });
    }

    private CompletableFuture<?> readNewest(Optional<RestoreState> begun) {
        long ownTimelineId =
                cluster.context().getNode().timeline().getBucketTimeline().getTimelineId();
        Predicate<BackupManifest> hasFormerChains =
                manifest -> manifest.getPartitions(0).getTimelineId() != ownTimelineId;
        return RestorePoints.requireNewest(bucket)
                .thenCompose(manifest -> {
                    hasTakenOver = takeOver.hasTakenOver(manifest);
                    return begun.isEmpty() || hasFormerChains.test(manifest)
                            ? CompletableFuture.completedFuture(manifest)
                            : RestorePoints.findLast(
                                    bucket, begun.get().getSequence(), manifest.getSequence(), hasFormerChains);
                })
                .thenCompose(manifest -> {
                    newest = manifest;
                    return RestorePoints.resolvePoint(bucket, manifest);
                })
                .thenAccept(manifest -> newestPoint = manifest);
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
        CompletableFuture<?> prepared = takeOver.recordFormerCluster(newest)
                .thenCompose(_ -> bucket.requireConditionalWrites(newest.getSequence()))
                .thenCompose(_ -> partitions.stream().anyMatch(ClusterRestore::isFinished)
                        ? restoreLists(true)
                        : preparePartitions(partitions)
                                .thenCompose(_ -> createLoader().checkObjects(request.getSkipVectors()))
                                .thenApply(_ -> true));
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
    private CompletableFuture<?> selectPoint(List<RestoreStepResponse> partitions, Optional<RestoreState> begun) {
        if (partitions.stream()
                .anyMatch(partition -> partition.getState().getSequence() == 0 && partition.getAppliedVersion() != 0)) {
            throw Tasks.createRejection(
                    "this cluster has been written. Restore into a new cluster, or restore one workspace with --workspace");
        }
        CompletableFuture<BackupManifest> selected = request.hasTimeMillis()
                ? RestorePoints.findAtTime(
                        bucket,
                        newest,
                        request.getTimeMillis(),
                        cluster.context().getPeers().getWallClockMillis())
                : bucket.readManifest(Math.min(
                        newest.getSequence(),
                        begun.map(RestoreState::getSequence).orElse(newestPoint.getSequence())));
        return selected.thenCompose(manifest -> {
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
            return request.getSkipVectors()
                    ? CompletableFuture.completedFuture(true)
                    : new ModelRestore(cluster, point).requireSameModels().thenApply(_ -> true);
        });
    }

    /** Returns true if a take-over without a time would discard writes, as it would in the cluster of an earlier drill. */
    private boolean takesOverOutdatedPoint() {
        return request.getTakeOver()
                && !request.hasTimeMillis()
                && !hasTakenOver
                && point.getPartitionsList().stream()
                        .anyMatch(restored ->
                                Chains.selectRange(newestPoint.getPartitionsList(), restored.getRange()).stream()
                                        .anyMatch(later -> later.getVersion() != restored.getVersion()));
    }

    private CompletableFuture<Boolean> loadCluster(List<RestoreStepResponse> partitions) {
        PartitionLoader loader = createLoader();
        return preparePartitions(partitions)
                .thenCompose(_ -> beginPartitions(loader.createStep(), point.getSequence()))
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
                        .thenCompose(_ -> restoreLists(false))
                        .exceptionally(failure -> {
                            throw Tasks.createRejection(
                                    Tasks.describeFailure(failure)
                                            + ". The cluster refuses requests until the same command has completed this restore");
                        }));
    }

    /** The cluster of a drill gets the former cluster's later keys and limits, before its own lists replace those in the backup. */
    private CompletableFuture<Boolean> continueFinishedCluster() {
        if (hasTakenOver) {
            return new ControllerListRestore(cluster, bucket, point, point)
                    .describeDamagedLists()
                    .thenCompose(warning -> {
                        keyWarning = warning;
                        return request.getTakeOver()
                                ? takeOver.takeOverBackup(0)
                                : CompletableFuture.completedFuture(true);
                    });
        }
        return restoreLists(true).thenCompose(_ -> takeOverIfRequested());
    }

    /**
     * Makes the partitions refuse requests, and gives them the boundaries and the embedders of the restore point. A change of
     * the embedder needs the feed, so the partitions serve until it has ended.
     */
    private CompletableFuture<?> preparePartitions(List<RestoreStepResponse> partitions) {
        ModelRestore models = new ModelRestore(cluster, point);
        boolean hasBegun =
                partitions.stream().anyMatch(partition -> partition.getState().getSequence() != 0);
        if (hasBegun) {
            return createLoader().splitPartitions(partitions);
        }
        if (request.getSkipVectors() || !models.needsSwitch(partitions)) {
            return beginPartitions(RestoreStep.newBuilder(), 0)
                    .thenCompose(_ -> createLoader().splitPartitions(partitions));
        }
        return abortPartitions(RestoreStep.newBuilder())
                .thenCompose(_ -> createLoader().splitPartitions(partitions))
                .thenCompose(_ -> models.switchPartitions())
                .thenCompose(_ -> beginPartitions(RestoreStep.newBuilder(), 0));
    }

    /** If a client has written meanwhile, the partitions that have begun serve again. */
    private CompletableFuture<?> beginPartitions(RestoreStep.Builder step, long sequence) {
        return cluster.applyStepToRange(KeyRanges.ALL_KEYS, step.clone().setBeginSequence(sequence))
                .exceptionallyCompose(failure -> Tasks.isRejection(failure)
                        ? abortPartitions(step).thenCompose(_ -> CompletableFuture.failedFuture(failure))
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<?> abortPartitions(RestoreStep.Builder step) {
        return cluster.applyStepToRange(KeyRanges.ALL_KEYS, step.clone().setAbort(true));
    }

    /** The partitions refuse exports while they load, so the backup never gets a restore point of the empty cluster. */
    private CompletableFuture<Boolean> takeOverIfRequested() {
        return request.getTakeOver()
                ? takeOver.takeOverBackup(request.hasTimeMillis() ? point.getSequence() : 0)
                : CompletableFuture.completedFuture(true);
    }

    private CompletableFuture<?> restoreModel() {
        return request.getSkipVectors()
                ? CompletableFuture.completedFuture(true)
                : new ModelRestore(cluster, point).restoreRecords();
    }

    private CompletableFuture<Boolean> restoreLists(boolean hasPointLists) {
        BackupManifest source = request.getTakeOver() && !request.hasTimeMillis() ? newestPoint : point;
        return new ControllerListRestore(cluster, bucket, point, source)
                .restoreLists(hasPointLists)
                .thenApply(warning -> {
                    keyWarning = warning;
                    return true;
                });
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
