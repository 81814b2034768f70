package com.worthwise.backup.operation;

import com.worthwise.backup.bucket.Bucket;
import com.worthwise.backup.bucket.RestorePoints;
import com.worthwise.protocol.TimelineMethods;
import com.worthwise.protocol.Timelines;
import com.worthwise.protocol.message.StartTimelineRequest;
import com.worthwise.protocol.message.Timeline;
import com.worthwise.routing.NodeContext;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Makes this cluster the owner of a backup. It starts a timeline that supersedes the backup's, and repeats the newest restore
 * point under it. The former cluster stops serving when it reads that manifest.
 */
record BackupTakeOver(RestoreCluster cluster, Bucket bucket) {
    private static final Duration TIMELINE_TIMEOUT = Duration.ofMinutes(1);

    CompletableFuture<Boolean> takeOverBackup() {
        NodeContext node = cluster.context().getNode();
        return cluster.tasks()
                .repeatStep(() -> RestorePoints.requireNewest(bucket).thenCompose(newest -> {
                    Timeline timeline = node.timeline().getTimeline();
                    if (timeline.equals(newest.getTimeline()) && !timeline.equals(Timelines.INITIAL)) {
                        return CompletableFuture.completedFuture(false);
                    }
                    CompletableFuture<?> step = Timelines.supersedes(timeline, newest.getTimeline())
                            ? bucket.offerManifest(newest.toBuilder()
                                    .setSequence(newest.getSequence() + 1)
                                    .setWriterId(cluster.tasks().generateId())
                                    .setTimeline(timeline)
                                    .setTimeMillis(Math.max(
                                            newest.getTimeMillis() + 1,
                                            cluster.context().getClock().getWallClockMillis()))
                                    .build())
                            : cluster.retryStep(() -> node.environment()
                                    .getTransport()
                                    .call(
                                            node.environment().getAddress(),
                                            TimelineMethods.START_TIMELINE,
                                            StartTimelineRequest.newBuilder()
                                                    .setSuperseded(newest.getTimeline())
                                                    .build(),
                                            TIMELINE_TIMEOUT));
                    return step.thenApply(_ -> true);
                }));
    }
}
