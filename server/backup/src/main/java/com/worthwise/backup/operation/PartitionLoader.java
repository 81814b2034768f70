package com.worthwise.backup.operation;

import com.google.protobuf.ByteString;
import com.worthwise.backup.bucket.Bucket;
import com.worthwise.backup.bucket.Chains;
import com.worthwise.backup.task.Tasks;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.message.BackupJob;
import com.worthwise.protocol.message.BackupManifest;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.ObjectChain;
import com.worthwise.protocol.message.RestoreStepResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Loads chains into partitions that have begun a restore, and makes them serve. */
record PartitionLoader(RestoreCluster cluster, Bucket bucket, BackupManifest point) {
    /** Loads the rows of {@code range}, and its vectors unless {@code skipsVectors}. Each partition is inside one chain. */
    CompletableFuture<?> loadRange(KeyRange range, boolean skipsVectors, Phase phase) {
        return CompletableFuture.allOf(
                cluster.tasks()
                        .runForEach(
                                Chains.selectRange(point.getPartitionsList(), range),
                                RestoreCluster.CONCURRENCY,
                                chain -> loadChain(chain, phase)),
                VectorRestore.loadVectors(
                        cluster,
                        bucket,
                        skipsVectors ? List.of() : point.getVectorsList(),
                        range,
                        ByteString.EMPTY,
                        phase));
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
