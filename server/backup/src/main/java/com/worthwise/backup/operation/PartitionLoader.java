package com.worthwise.backup.operation;

import com.google.protobuf.ByteString;
import com.worthwise.backup.bucket.Bucket;
import com.worthwise.backup.bucket.Chains;
import com.worthwise.backup.task.Tasks;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.BackupJob;
import com.worthwise.protocol.message.BackupManifest;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.ObjectChain;
import com.worthwise.protocol.message.RestoreState;
import com.worthwise.protocol.message.RestoreStep;
import com.worthwise.protocol.message.RestoreStepResponse;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.StartOperationRequest;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The steps that fill the partitions of {@code range} from the restore point {@code point}. Each can be repeated. */
record PartitionLoader(RestoreCluster cluster, Bucket bucket, BackupManifest point, KeyRange range) {
    /** More versions than a partition can have assigned after its newest restore point. */
    static final long SKIPPED_VERSION_COUNT = 1L << 36;

    private static final int RAISED_EPOCH_CLUSTER_VERSION = 5;

    /** Reads every object that a load needs, and fails with the names of those that are missing or damaged. */
    CompletableFuture<?> checkObjects(boolean skipsVectors) {
        // The documents are restored without the controller's lists if those are damaged.
        return new BackupVerification(cluster, bucket)
                .verifyObjects(
                        Stream.concat(
                                        listChains().stream(),
                                        skipsVectors ? Stream.empty() : point.getVectorsList().stream())
                                .flatMap(chain -> chain.getObjectsList().stream())
                                .distinct()
                                .toList(),
                        cluster.startPhase("checking the objects", 0, 0.03));
    }

    /** Splits {@code partitions} at every boundary of the chains, because versions are valid only in their own partition. */
    CompletableFuture<?> splitPartitions(List<RestoreStepResponse> partitions) {
        Set<ByteString> splitKeys = new LinkedHashSet<>();
        listChains().forEach(chain -> splitKeys.add(chain.getRange().getStartKey()));
        partitions.forEach(partition ->
                splitKeys.remove(partition.getPartition().getRange().getStartKey()));
        if (splitKeys.isEmpty()) {
            return CompletableFuture.completedFuture(true);
        }
        cluster.startPhase("creating the backup's partitions", 0.03, 0.05);
        return cluster.runOperation(
                "create the backup's partitions",
                StartOperationRequest.newBuilder()
                        .setOperationId("restore-split-" + cluster.tasks().generateId())
                        .setSplit(StartOperationRequest.Split.newBuilder()
                                .setStore(Role.LOG)
                                .addAllSplitKeys(splitKeys))
                        .build());
    }

    /** Loads the rows into partitions that have begun the restore. Each is inside one chain. */
    CompletableFuture<Boolean> loadRows(Phase phase) {
        return cluster.tasks().runForEach(listChains(), RestoreCluster.CONCURRENCY, chain -> loadChain(chain, phase));
    }

    CompletableFuture<Boolean> loadVectors(Phase phase) {
        return VectorRestore.loadVectors(cluster, bucket, point, point.getVectorsList(), range, ByteString.EMPTY, phase)
                .thenApply(_ -> true);
    }

    /**
     * Makes the partitions serve, with versions above {@code minVersion} and far above {@code highestKnownVersion}. The distance is
     * random, because another cluster can have restored the same point without leaving a trace in the backup.
     */
    CompletableFuture<?> finishPartitions(long highestKnownVersion, long minVersion) {
        return cluster.listPartitions(range).thenCompose(partitions -> {
            partitions.stream()
                    .filter(partition -> partition.getState().getLoading())
                    .forEach(this::requireLoaded);
            return cluster.applyStepToRange(
                    range,
                    createStep()
                            .setFinishVersion(Math.max(
                                    minVersion,
                                    highestKnownVersion
                                            + SKIPPED_VERSION_COUNT
                                            + cluster.tasks().generateId() % SKIPPED_VERSION_COUNT))
                            .setOverwrite(cluster.context()
                                    .getNode()
                                    .environment()
                                    .getDisk()
                                    .getClusterVersion()
                                    .isActive(RAISED_EPOCH_CLUSTER_VERSION))
                            .addAllFences(listFences()));
        });
    }

    /** Throws REJECTED unless {@code partition} has loaded its whole chain. A forced recovery can have undone that. */
    void requireLoaded(RestoreStepResponse partition) {
        RestoreState state = partition.getState();
        long version = Chains.findHighestVersion(Chains.selectRange(
                point.getPartitionsList(), partition.getPartition().getRange()));
        if (state.getSequence() != point.getSequence() || state.getLoadedVersion() != version) {
            throw Tasks.createRejection("partition " + partition.getPartition().getPartitionId()
                    + " was recovered or replaced during the restore: it has sequence=" + state.getSequence()
                    + " loadedVersion=" + state.getLoadedVersion() + ", expected " + point.getSequence() + " and "
                    + version);
        }
    }

    RestoreStep.Builder createStep() {
        return RestoreStep.newBuilder().setRestoreId(point.getWriterId());
    }

    /** Returns the time before which every acknowledged write is in the chains. */
    Instant getCompleteTime() {
        return Instant.ofEpochMilli(listChains().stream()
                .mapToLong(ObjectChain::getCompleteMillis)
                .min()
                .orElseThrow());
    }

    String describeFences() {
        return listFences().stream()
                .map(fence -> ". Workspace " + Keys.getWorkspaceId(fence.getWorkspaceKey())
                        + " was being restored then, and refuses requests until that is repeated or cancelled")
                .collect(Collectors.joining());
    }

    private List<ObjectChain> listChains() {
        return Chains.selectRange(point.getPartitionsList(), range);
    }

    private List<RestoreState.WorkspaceFence> listFences() {
        return listChains().stream()
                .flatMap(chain -> Chains.listFences(chain).stream())
                .toList();
    }

    /** It lists the partitions again after each load, because a split leaves a child that has only a part of the rows. */
    private CompletableFuture<Boolean> loadChain(ObjectChain chain, Phase phase) {
        return cluster.tasks()
                .repeatStep(() -> cluster.listPartitions(chain.getRange()).thenCompose(partitions -> {
                    List<RestoreStepResponse> unfinished = partitions.stream()
                            .filter(partition -> partition.getState().getLoadedVersion() < chain.getVersion())
                            .toList();
                    return cluster.tasks()
                            .runForEach(
                                    unfinished,
                                    RestoreCluster.CONCURRENCY,
                                    partition -> loadPartition(
                                            partition.getPartition().getRange().getStartKey(), chain, phase))
                            .thenApply(_ -> !unfinished.isEmpty());
                }));
    }

    private CompletableFuture<?> loadPartition(ByteString startKey, ObjectChain chain, Phase phase) {
        BackupJob.Builder job = BackupJob.newBuilder()
                .setLoad(BackupJob.Load.newBuilder().setChain(chain).setRestoreId(point.getWriterId()));
        return cluster.runOnLeader(bucket, startKey, job, phase.addPart(chain.getTotalBytes()))
                .thenCompose(_ -> cluster.readPartition(startKey))
                .thenAccept(loaded -> {
                    if (loaded.getState().getLoadedVersion() != chain.getVersion()) {
                        throw Tasks.createRejection(
                                "the objects of range=" + KeyRanges.formatRange(chain.getRange()) + " end at version="
                                        + loaded.getState().getLoadedVersion() + ": expected " + chain.getVersion());
                    }
                });
    }
}
