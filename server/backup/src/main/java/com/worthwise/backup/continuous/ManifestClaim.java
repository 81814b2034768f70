package com.worthwise.backup.continuous;

import com.worthwise.backup.bucket.Bucket;
import com.worthwise.backup.bucket.ClockHistory;
import com.worthwise.backup.bucket.RestorePoints;
import com.worthwise.backup.job.BackupContext;
import com.worthwise.backup.task.Tasks;
import com.worthwise.protocol.Timelines;
import com.worthwise.protocol.message.BackupManifest;
import com.worthwise.protocol.message.Timeline;
import com.worthwise.runtime.rpc.RpcException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Repeats the newest manifest under a timeline that supersedes its writer. That writer then stops. Each of its manifests would
 * otherwise cancel the full copies of its successor.
 */
public record ManifestClaim(BackupContext context, Bucket bucket, Timeline timeline) {
    /**
     * The claim has the chains of {@code newest} in any case, because retention deletes the objects that a manifest has dropped.
     *
     * @param restoredSequence the restore point whose content the cluster has, or 0 for that of {@code newest}
     */
    public CompletableFuture<?> offerClaim(BackupManifest newest, long restoredSequence) {
        BackupManifest.Builder manifest = newest.toBuilder()
                .setSequence(newest.getSequence() + 1)
                .setWriterId(bucket.tasks().generateId())
                .setTimeline(timeline)
                .clearSuccessorTimelineId();
        if (restoredSequence != 0) {
            manifest.setRestoredSequence(restoredSequence);
        }
        return bucket.offerManifest(
                ClockHistory.setTime(manifest, newest, context.getPeers().getWallClockMillis(), 0, 0)
                        .build());
    }

    /** For a cluster that has kept its own data: the writes of a branch that it has given up must not fill a lost partition. */
    CompletableFuture<?> offerClaimAfterRecovery(BackupManifest newest) {
        Predicate<BackupManifest> isOwnHistory = manifest -> !Timelines.isOtherBranch(timeline, manifest.getTimeline());
        return isOwnHistory.test(newest)
                ? offerClaim(newest, 0)
                : RestorePoints.findLast(bucket, newest.getOldestSequence(), newest.getSequence(), isOwnHistory)
                        .thenApply(last -> !isOwnHistory.test(last)
                                ? 0L
                                : last.getRestoredSequence() != 0 ? last.getRestoredSequence() : last.getSequence())
                        .exceptionally(failure -> {
                            if (!Tasks.isRejection(failure)) {
                                throw RpcException.fromFailure(failure);
                            }
                            return 0L;
                        })
                        .thenCompose(sequence -> offerClaim(newest, sequence));
    }
}
