package com.worthwise.backup.operation;

import com.worthwise.backup.bucket.Bucket;
import com.worthwise.backup.bucket.RestorePoints;
import com.worthwise.backup.continuous.ManifestClaim;
import com.worthwise.backup.task.Tasks;
import com.worthwise.backup.witness.WitnessMonitor;
import com.worthwise.protocol.TimelineMethods;
import com.worthwise.protocol.Timelines;
import com.worthwise.protocol.message.BackupManifest;
import com.worthwise.protocol.message.StartTimelineRequest;
import com.worthwise.protocol.message.Timeline;
import com.worthwise.protocol.message.WitnessRecord;
import com.worthwise.routing.node.NodeContext;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * Makes this cluster the owner of a backup, in two steps. The claim is a witness record that supersedes the former cluster, which
 * then stops serving and backs up its last writes. The second step starts a timeline here, and repeats the newest restore point
 * under it.
 */
final class BackupTakeOver {
    /** The start sequence of an operation that was interrupted before it had stored one. */
    static final long UNKNOWN_SEQUENCE = -1;

    private static final Duration TIMELINE_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    /** A former cluster that runs has stopped serving after this time, and has written a manifest within it. */
    private static final long SILENCE_TIMEOUT_MILLIS =
            WitnessMonitor.LEASE.plusSeconds(5).toMillis();

    /** Is added once a node of the former cluster has acknowledged the claim. It exceeds the timeout of a request to the bucket. */
    private static final long HAND_OVER_TIMEOUT_MILLIS = Duration.ofMinutes(2).toMillis();

    private final RestoreCluster cluster;
    private final Bucket bucket;
    private final NodeContext node;
    private final LongFunction<CompletableFuture<?>> sequenceRecorder;
    private final long startSequence;
    private long formerTimelineId;
    private BackupManifest observed = BackupManifest.getDefaultInstance();
    private long deadlineMillis;
    private boolean claimAcknowledged;
    private boolean missedHandOver;

    /**
     * @param startSequence that of the newest manifest at the start of a resumed operation, or 0 for a new one
     * @param sequenceRecorder stores it durably
     */
    BackupTakeOver(
            RestoreCluster cluster,
            Bucket bucket,
            long startSequence,
            LongFunction<CompletableFuture<?>> sequenceRecorder) {
        this.startSequence = startSequence;
        this.sequenceRecorder = sequenceRecorder;
        this.cluster = cluster;
        this.bucket = bucket;
        node = cluster.context().getNode();
    }

    /** Returns true if this cluster is on the timeline of {@code newest}, or has started one that supersedes it. */
    boolean hasTakenOver(BackupManifest newest) {
        Timeline own = node.timeline().getBucketTimeline();
        return own.getTimelineId() == newest.getTimeline().getTimelineId()
                || Timelines.supersedes(own, newest.getTimeline());
    }

    /**
     * Notes which cluster the operator means to stop. An operation can resume long after the operator has given it up, so it
     * then claims the backup only if no cluster has used that since its start.
     */
    CompletableFuture<?> recordFormerCluster(BackupManifest newest) {
        return bucket.readNewestWitness().thenCompose(witness -> {
            formerTimelineId = getOwner(witness, newest).getTimelineId();
            if (startSequence == 0) {
                return sequenceRecorder.apply(newest.getSequence()).thenApply(_ -> true);
            }
            if (!isOwnClaim(witness) && (newest.getSequence() != startSequence || witness.getTakeOver())) {
                throw Tasks.createRejection(
                        "the restore was interrupted before its claim, and another cluster can be using " + bucket.url()
                                + ". To stop that cluster, repeat the command");
            }
            return CompletableFuture.completedFuture(true);
        });
    }

    /**
     * Claims the backup, and completes once a former cluster that reaches the bucket has stopped serving.
     *
     * @param awaitsLastWrites true to wait also until that cluster has backed up every write that it has acknowledged
     */
    CompletableFuture<Boolean> stopFormerCluster(BackupManifest newest, boolean awaitsLastWrites) {
        return cluster.tasks().repeatStep(() -> writeClaim(newest)).thenCompose(_ -> {
            observed = newest;
            deadlineMillis = getNowMillis() + SILENCE_TIMEOUT_MILLIS;
            return cluster.tasks().repeatStep(() -> pollFormerCluster(awaitsLastWrites));
        });
    }

    /** {@code restoredSequence} is that of the cluster's restore point if that discards later ones, and otherwise 0. */
    CompletableFuture<Boolean> takeOverBackup(long restoredSequence) {
        return cluster.tasks()
                .repeatStep(() -> RestorePoints.requireNewest(bucket).thenCompose(newest -> {
                    Timeline timeline = node.timeline().getBucketTimeline();
                    boolean isOwner = timeline.equals(newest.getTimeline());
                    // The coordinator can have claimed the manifests first, without knowing the restore point.
                    boolean lacksPoint = restoredSequence != 0
                            && newest.getRestoredSequence() != restoredSequence
                            && newest.getPartitions(0).getTimelineId() != timeline.getTimelineId();
                    if (isOwner && !lacksPoint) {
                        return CompletableFuture.completedFuture(false);
                    }
                    CompletableFuture<?> step = isOwner || Timelines.supersedes(timeline, newest.getTimeline())
                            ? new ManifestClaim(cluster.context(), bucket, timeline)
                                    .offerClaim(newest, restoredSequence)
                            : bucket.readNewestWitness().thenCompose(witness -> startTimeline(witness, newest));
                    return step.thenApply(_ -> true);
                }));
    }

    private static Timeline getOwner(WitnessRecord witness, BackupManifest newest) {
        return Timelines.isDefined(witness.getTimeline()) ? witness.getTimeline() : newest.getTimeline();
    }

    private void requireFormerCluster(WitnessRecord witness, BackupManifest newest) {
        Timeline owner = getOwner(witness, newest);
        if (owner.getTimelineId() != formerTimelineId && !isOwnClaim(witness)) {
            throw Tasks.createRejection("timeline " + Timelines.formatId(owner) + " has become the owner of "
                    + bucket.url() + " since this restore was started. To stop that cluster too, repeat the command");
        }
    }

    /** Returns true until the claim is the newest record. */
    private CompletableFuture<Boolean> writeClaim(BackupManifest newest) {
        return bucket.readNewestWitness().thenCompose(witness -> {
            Timeline own = node.timeline().getBucketTimeline();
            if (!Timelines.isDefined(own)) {
                return cluster.tasks().waitFor(POLL_INTERVAL);
            }
            if (isOwnClaim(witness) && Timelines.supersedes(witness.getTimeline(), newest.getTimeline())) {
                return CompletableFuture.completedFuture(false);
            }
            requireFormerCluster(witness, newest);
            return bucket.offerWitness(WitnessRecord.newBuilder()
                            .setSequence(witness.getSequence() + 1)
                            .setTakeOver(true)
                            .setTimeline(
                                    Timelines.addAbandoned(own, List.of(witness.getTimeline(), newest.getTimeline())))
                            .build())
                    .thenApply(_ -> true);
        });
    }

    /** Returns true while the former cluster can be serving, or is writing manifests that lack some of its writes. */
    private CompletableFuture<Boolean> pollFormerCluster(boolean awaitsLastWrites) {
        long startMillis = getNowMillis();
        long ownTimelineId = node.timeline().getBucketTimeline().getTimelineId();
        return (awaitsLastWrites && !claimAcknowledged
                        ? bucket.isClaimAcknowledged(ownTimelineId)
                        : CompletableFuture.completedFuture(claimAcknowledged))
                .thenCompose(acknowledged -> {
                    claimAcknowledged = acknowledged;
                    return RestorePoints.requireNewest(bucket);
                })
                .thenCompose(newest -> {
                    boolean advanced = awaitsLastWrites && newest.getSequence() != observed.getSequence();
                    if (advanced) {
                        deadlineMillis = getNowMillis() + SILENCE_TIMEOUT_MILLIS;
                    }
                    if (advanced || claimAcknowledged) {
                        cluster.status()
                                .setDetail(
                                        "waiting until the former cluster has backed up its last writes. If `backup status`"
                                                + " is failing there, stop that cluster to continue without them");
                    }
                    observed = newest;
                    boolean stopped = newest.getSuccessorTimelineId() == ownTimelineId;
                    boolean timedOut =
                            startMillis >= deadlineMillis + (claimAcknowledged ? HAND_OVER_TIMEOUT_MILLIS : 0);
                    missedHandOver = claimAcknowledged && timedOut && !stopped;
                    return stopped || timedOut
                            ? CompletableFuture.completedFuture(false)
                            : cluster.tasks().waitFor(POLL_INTERVAL);
                });
    }

    /** Returns a sentence for the result of the restore, or an empty string. */
    String describeMissedHandOver() {
        return missedHandOver
                ? ". The former cluster was running, but has not backed up its last writes, which stay on its disks"
                : "";
    }

    private CompletableFuture<?> startTimeline(WitnessRecord witness, BackupManifest newest) {
        if (!isOwnClaim(witness)) {
            throw Tasks.createRejection("timeline " + Timelines.formatId(witness.getTimeline())
                    + " has taken the backup at " + bucket.url() + " over meanwhile");
        }
        // The claim has this cluster's ID, and every timeline that it has superseded.
        Timeline superseded = Timelines.addAbandoned(newest.getTimeline(), List.of(witness.getTimeline()));
        return cluster.retryStep(() -> node.environment()
                .getTransport()
                .call(
                        node.environment().getAddress(),
                        TimelineMethods.START_TIMELINE,
                        StartTimelineRequest.newBuilder()
                                .setSuperseded(superseded)
                                .build(),
                        TIMELINE_TIMEOUT));
    }

    private boolean isOwnClaim(WitnessRecord witness) {
        return witness.getTakeOver()
                && witness.getTimeline().getTimelineId()
                        == node.timeline().getBucketTimeline().getTimelineId();
    }

    private long getNowMillis() {
        return cluster.context().getClock().getMonotonicMillis();
    }
}
