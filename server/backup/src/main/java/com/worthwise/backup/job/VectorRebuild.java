package com.worthwise.backup.job;

import com.worthwise.backup.bucket.Bucket;
import com.worthwise.backup.bucket.Chains;
import com.worthwise.backup.bucket.RestorePoints;
import com.worthwise.backup.task.Permits;
import com.worthwise.backup.task.Tasks;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Timelines;
import com.worthwise.protocol.backup.BackupReplica;
import com.worthwise.protocol.message.BackupJob;
import com.worthwise.protocol.message.BackupManifest;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.ShardDescriptor;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives a vector replica without a peer the vectors of the newest restore point. After any failure it embeds the rest. */
public record VectorRebuild(BackupContext context, Bucket bucket, Permits permits) {
    private static final Logger LOGGER = LoggerFactory.getLogger(VectorRebuild.class);

    /** An unreachable bucket delays the rebuild by this much. */
    private static final Duration MANIFEST_TIMEOUT = Duration.ofSeconds(10);

    public CompletableFuture<Boolean> loadVectors(BackupReplica replica, ShardDescriptor shard) {
        KeyRange range = shard.getRange();
        Tasks tasks = bucket.tasks();
        return tasks.runWithTimeout(bucket.url().toString(), MANIFEST_TIMEOUT, bucket::readNewestManifest)
                .thenCompose(manifest -> Timelines.areRelated(
                                manifest.getTimeline(),
                                context.getNode().timeline().getBucketTimeline())
                        ? RestorePoints.resolvePoint(bucket, manifest)
                        : CompletableFuture.completedFuture(BackupManifest.getDefaultInstance()))
                .thenCompose(point -> context.getModels()
                        .selectUsableChains(
                                tasks, point, Chains.selectRange(point.getVectorsList(), range), shard.getEmbedder()))
                .thenCompose(chains -> tasks.runForEach(
                        chains,
                        1,
                        chain -> permits.runWithPermit(
                                tasks,
                                () -> ReadJobs.loadChain(
                                                bucket,
                                                BackupJob.Load.newBuilder()
                                                        .setChain(chain)
                                                        .build(),
                                                replica,
                                                _ -> {})
                                        .thenApply(_ -> true))))
                .exceptionally(failure -> {
                    LOGGER.warn(
                            "a rebuilt replica embeds its chunks again: range={} cause={}",
                            KeyRanges.formatRange(range),
                            Tasks.describeFailure(failure));
                    return true;
                });
    }
}
