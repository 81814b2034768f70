package com.worthwise.backup.operation;

import com.worthwise.backup.bucket.Bucket;
import com.worthwise.backup.bucket.Chains;
import com.worthwise.backup.bucket.RestorePoints;
import com.worthwise.backup.job.BackupPeers;
import com.worthwise.backup.task.Tasks;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.PartitionEpochs;
import com.worthwise.protocol.Timelines;
import com.worthwise.protocol.message.BackupManifest;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.RestoreRecord;
import com.worthwise.protocol.message.RestoreState;
import com.worthwise.protocol.message.RestoreStep;
import com.worthwise.protocol.message.RestoreStepResponse;
import com.worthwise.protocol.message.Timeline;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills the replacement of a partition that has lost every replica, from the cluster's own backup. The replacement refuses
 * requests from its creation on. An empty one would accept stale writes and make restricted pages public, so after a failure it
 * keeps waiting, and the fill is repeated.
 */
final class PartitionRefill {
    private static final Logger LOGGER = LoggerFactory.getLogger(PartitionRefill.class);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    private final RestoreCluster cluster;
    private final KeyRange range;
    private final long recoveryCount;
    private final String subject;

    PartitionRefill(RestoreCluster cluster, RestoreRecord.LostPartition lost) {
        this.cluster = cluster;
        range = lost.getRange();
        recoveryCount = lost.getRecoveryCount();
        subject = "the replacement of partition " + lost.getPartitionId();
    }

    /** Returns the operation's last detail. It fails only if its scope is cancelled. */
    CompletableFuture<String> fillPartition() {
        StringBuilder result = new StringBuilder();
        return cluster.tasks()
                .repeatStep(() -> cluster.listPartitions(range)
                        .thenCompose(partitions -> partitions.stream().allMatch(this::isReplacement)
                                ? runAttempt(partitions)
                                        .thenApply(
                                                detail -> result.append(detail).isEmpty())
                                : cluster.tasks().waitFor(POLL_INTERVAL))
                        .exceptionallyCompose(this::waitAfterFailure))
                .thenApply(_ -> result.toString());
    }

    private boolean isReplacement(RestoreStepResponse partition) {
        return PartitionEpochs.getRecoveryCount(partition.getPartition().getEpoch()) >= recoveryCount;
    }

    private CompletableFuture<Boolean> waitAfterFailure(Throwable failure) {
        String detail = subject + " cannot be filled: " + Tasks.describeFailure(failure)
                + ". To let it serve without its documents, restart the log nodes without backup.url";
        LOGGER.warn("{}", detail);
        cluster.status().setDetail(detail);
        return cluster.tasks().waitFor(RETRY_DELAY);
    }

    private CompletableFuture<String> runAttempt(List<RestoreStepResponse> partitions) {
        List<RestoreState> states = partitions.stream()
                .map(RestoreStepResponse::getState)
                .filter(RestoreState::getLoading)
                .toList();
        if (states.isEmpty()) {
            return CompletableFuture.completedFuture(subject + " serves");
        }
        Optional<RestoreState> begun =
                states.stream().filter(state -> state.getSequence() != 0).findFirst();
        if (cluster.context().getSettings().url().isEmpty()) {
            return finishWithoutBackup(begun.map(RestoreState::getRestoreId).orElse(0L));
        }
        Bucket bucket = cluster.context()
                .openBucket(cluster.context().getSettings().url().orElseThrow(), cluster.tasks());
        return RestorePoints.requireNewest(bucket).thenCompose(newest -> {
            requireOwnBackup(bucket, newest);
            return begun.map(state -> bucket.readManifest(state.getSequence()))
                    .orElseGet(() -> RestorePoints.resolvePoint(bucket, newest))
                    .thenCompose(point -> {
                        PartitionLoader loader = new PartitionLoader(cluster, bucket, point, range);
                        CompletableFuture<?> prepared = states.size() < partitions.size()
                                ? CompletableFuture.completedFuture(true)
                                : loadPoint(loader, partitions, begun.isPresent());
                        return prepared.thenCompose(_ -> finishPartitions(loader, findHighestVersion(newest)));
                    });
        });
    }

    /** The leader's own settings do not decide, because it can be the only log node without {@code backup.url}. */
    private CompletableFuture<String> finishWithoutBackup(long restoreId) {
        return cluster.tasks()
                .waitFor(BackupPeers.REPORT_LIFETIME)
                .thenCompose(_ -> {
                    String disagreement = cluster.context().getPeers().describeDisagreement();
                    if (!disagreement.isEmpty()) {
                        throw Tasks.createRejection(disagreement);
                    }
                    return cluster.applyStepToRange(
                            range,
                            RestoreStep.newBuilder()
                                    .setRestoreId(restoreId)
                                    .setFinishVersion(PartitionEpochs.getBaseVersion(recoveryCount)));
                })
                .thenApply(_ -> subject + " serves WITHOUT ITS DOCUMENTS, because backup.url is not set");
    }

    /** While {@code newest} has the chains of a former cluster, this one continues above the versions of all of them. */
    private long findHighestVersion(BackupManifest newest) {
        return newest.getPartitions(0).getTimelineId() == newest.getTimeline().getTimelineId()
                ? Chains.findHighestVersion(Chains.selectRange(newest.getPartitionsList(), range))
                : Chains.findHighestVersion(newest.getPartitionsList()) + PartitionLoader.SKIPPED_VERSION_COUNT;
    }

    private void requireOwnBackup(Bucket bucket, BackupManifest point) {
        Timeline own = cluster.context().getNode().timeline().getBucketTimeline();
        if (own.getTimelineId() != point.getTimeline().getTimelineId()
                && !Timelines.supersedes(own, point.getTimeline())) {
            throw new RpcException(RpcStatus.REJECTED, bucket.url() + " holds the backup of another cluster");
        }
    }

    /** The objects are checked first, so that a damaged one leaves no part of the rows. */
    private CompletableFuture<?> loadPoint(
            PartitionLoader loader, List<RestoreStepResponse> partitions, boolean begun) {
        CompletableFuture<?> checked = begun ? CompletableFuture.completedFuture(true) : loader.checkObjects(true);
        return checked.thenCompose(_ -> loader.splitPartitions(partitions))
                .thenCompose(_ -> cluster.applyStepToRange(
                        range,
                        loader.createStep().setBeginSequence(loader.point().getSequence())))
                .thenCompose(_ -> {
                    Phase phase = cluster.startPhase("loading " + subject + " from the backup", 0.05, 0.6);
                    return CompletableFuture.allOf(
                            loader.loadRows(phase), loader.loadVectors(phase).exceptionally(failure -> {
                                LOGGER.warn("{} embeds its chunks again: {}", subject, Tasks.describeFailure(failure));
                                return true;
                            }));
                });
    }

    private CompletableFuture<String> finishPartitions(PartitionLoader loader, long highestVersion) {
        return loader.finishPartitions(highestVersion, PartitionEpochs.getBaseVersion(recoveryCount))
                .thenCompose(_ -> cluster.waitForStores(range, cluster.startPhase("building the stores", 0.6, 1)))
                .thenCompose(_ -> VectorRestore.unloadVectors(cluster, loader.bucket(), range))
                .thenApply(_ -> "filled " + subject + " with every write that was acknowledged before "
                        + loader.getCompleteTime() + ". Replay the later writes and deletions of the keys "
                        + KeyRanges.formatRange(range) + loader.describeFences());
    }
}
