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
        return findOwnManifest(newest, newest.getOldestSequence())
                .thenApply(own -> own.equals(newest)
                        ? 0L
                        : own.getRestoredSequence() != 0 ? own.getRestoredSequence() : own.getSequence())
                .exceptionally(failure -> {
                    if (!Tasks.isRejection(failure)) {
                        throw RpcException.fromFailure(failure);
                    }
                    return 0L;
                })
                .thenCompose(sequence -> offerClaim(newest, sequence));
    }

    /**
     * Returns the last manifest up to {@code last} that is of no other branch, or the default instance. Branches can alternate, so
     * it searches for the start of one timeline at a time, whose sequences are consecutive.
     */
    private CompletableFuture<BackupManifest> findOwnManifest(BackupManifest last, long oldestSequence) {
        if (!Timelines.isOtherBranch(timeline, last.getTimeline())) {
            return CompletableFuture.completedFuture(last);
        }
        Predicate<BackupManifest> isEarlier =
                manifest -> Timelines.areDifferent(manifest.getTimeline(), last.getTimeline());
        return RestorePoints.findLast(bucket, oldestSequence, last.getSequence() - 1, isEarlier)
                .thenCompose(earlier -> isEarlier.test(earlier)
                        ? findOwnManifest(earlier, oldestSequence)
                        : CompletableFuture.completedFuture(BackupManifest.getDefaultInstance()));
    }
}
