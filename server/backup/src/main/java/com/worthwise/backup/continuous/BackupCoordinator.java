package com.worthwise.backup.continuous;

import com.worthwise.backup.bucket.Bucket;
import com.worthwise.backup.bucket.Chains;
import com.worthwise.backup.job.BackupContext;
import com.worthwise.backup.task.Tasks;
import com.worthwise.protocol.Timelines;
import com.worthwise.protocol.message.BackupManifest;
import com.worthwise.protocol.message.BackupReport;
import com.worthwise.protocol.message.ObjectChain;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.message.Timeline;
import com.worthwise.routing.PartitionRouter;
import com.worthwise.runtime.Futures;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the rounds of the backup while this node leads the controller, if the cluster owns the URL. Confined to the backup's loop. */
public final class BackupCoordinator {
    private static final Logger LOGGER = LoggerFactory.getLogger(BackupCoordinator.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final long FLUSH_INTERVAL_MILLIS = 1000;
    private static final long MAX_FLUSH_FAILURE_MILLIS = 60_000;

    private final BackupContext context;
    private final Bucket bucket;
    private final Tasks tasks;
    private final long startMillis;
    private @Nullable BackupSession session;
    private volatile BackupManifest newest = BackupManifest.getDefaultInstance();
    private volatile boolean foreign;
    private volatile String failure = "";
    private long failureStartMillis;
    private long roundNumber;
    private long roundStartMillis;

    /** The last round whose exports are all in a manifest, and the round that a flush waits for. */
    private long completeRoundNumber;

    private long flushedRoundNumber;

    public BackupCoordinator(BackupContext context, Bucket bucket) {
        this.context = context;
        this.bucket = bucket;
        tasks = bucket.tasks();
        startMillis = context.getClock().getWallClockMillis();
    }

    /** Runs rounds until the scope of the bucket is cancelled. */
    public void start() {
        tasks.repeatStep(() -> (isRoundDue() ? runRound() : CompletableFuture.completedFuture(true))
                        .thenCompose(_ -> tasks.waitFor(POLL_INTERVAL)))
                .whenComplete((_, _) -> closeSession());
    }

    /** Thread-safe. */
    public BackupReport createReport() {
        BackupManifest manifest = newest;
        String detail = failure;
        BackupReport.State state = foreign
                ? BackupReport.State.FOREIGN
                : !detail.isEmpty()
                        ? BackupReport.State.FAILING
                        : coversOwnKeys(manifest.getPartitionsList())
                                ? BackupReport.State.RUNNING
                                : BackupReport.State.STARTING;
        return BackupReport.newBuilder()
                .setState(state)
                .setUrl(bucket.url().toString())
                .setDetail(detail)
                .setOldestTimeMillis(manifest.getOldestTimeMillis())
                .setNewestTimeMillis(manifest.getTimeMillis())
                .setLagMillis(computeLagMillis(manifest.getPartitionsList()))
                .setVectorLagMillis(computeLagMillis(manifest.getVectorsList()))
                .setSizeBytes(
                        Chains.sumBytes(manifest.getPartitionsList()) + Chains.sumBytes(manifest.getVectorsList()))
                .build();
    }

    /** Completes with a message once a round that starts after this call is in a manifest, or fails after a minute of failures. */
    public CompletableFuture<String> flushBackup() {
        long requiredRoundNumber = roundNumber + 1;
        long requestMillis = context.getClock().getMonotonicMillis();
        return tasks.repeatStep(() -> {
                    if (completeRoundNumber >= requiredRoundNumber) {
                        return CompletableFuture.completedFuture(false);
                    }
                    boolean refused = foreign && roundNumber > requiredRoundNumber;
                    if (refused
                            || (!failure.isEmpty()
                                    && context.getClock().getMonotonicMillis()
                                                    - Math.max(requestMillis, failureStartMillis)
                                            > MAX_FLUSH_FAILURE_MILLIS)) {
                        flushedRoundNumber = 0;
                        throw Tasks.createRejection(failure);
                    }
                    flushedRoundNumber = Math.max(flushedRoundNumber, requiredRoundNumber);
                    return tasks.waitFor(POLL_INTERVAL);
                })
                .thenApply(_ -> "the restore point of " + Instant.ofEpochMilli(newest.getTimeMillis())
                        + " has all earlier writes");
    }

    private boolean coversOwnKeys(List<ObjectChain> chains) {
        return !foreign
                && Chains.coversAllKeys(chains)
                && chains.getFirst().getTimelineId()
                        == context.getNode().timeline().getTimeline().getTimelineId();
    }

    private long computeLagMillis(List<ObjectChain> chains) {
        long completeMillis = coversOwnKeys(chains)
                ? chains.stream()
                        .mapToLong(ObjectChain::getCompleteMillis)
                        .min()
                        .orElseThrow()
                : startMillis;
        return Math.abs(context.getClock().getWallClockMillis() - completeMillis);
    }

    private boolean isRoundDue() {
        long elapsedMillis = context.getClock().getMonotonicMillis() - roundStartMillis;
        return Timelines.isDefined(context.getNode().timeline().getTimeline())
                && !context.getNode().router().listRoutes().isEmpty()
                && (roundNumber == 0
                        || flushedRoundNumber > roundNumber
                        || elapsedMillis >= context.getSettings().interval().toMillis()
                        || (flushedRoundNumber > completeRoundNumber && elapsedMillis >= FLUSH_INTERVAL_MILLIS));
    }

    private CompletableFuture<Boolean> runRound() {
        roundNumber++;
        roundStartMillis = context.getClock().getMonotonicMillis();
        return refreshSession()
                .thenCompose(current -> current.runRound(roundNumber)
                        .thenCompose(offer -> refreshSession().thenApply(_ -> {
                            // A manifest counts only if it is the newest. A paused coordinator can create one whose
                            // sequence has expired.
                            offer.filter(offered -> offered.manifest().equals(newest))
                                    .ifPresent(written -> completeRoundNumber = written.completeRoundNumber());
                            return current.getFailure();
                        })))
                .exceptionally(Tasks::describeFailure)
                .thenCompose(result -> tasks.waitFor(Duration.ZERO).thenApply(_ -> {
                    recordFailure(result);
                    return true;
                }));
    }

    /** Reads the newest manifest, and returns a session that continues it. Fails if another cluster owns the backup. */
    private CompletableFuture<BackupSession> refreshSession() {
        return bucket.readNewestManifest().thenCompose(manifest -> {
            Timeline timeline = context.getNode().timeline().getTimeline();
            if (session != null && session.continuesAfter(manifest, timeline)) {
                newest = manifest;
                return CompletableFuture.completedFuture(session);
            }
            closeSession();
            context.getNode().timeline().observeTimeline(manifest.getTimeline());
            return ownsBackup(manifest, timeline).thenApply(owned -> {
                foreign = !owned;
                newest = manifest;
                if (!owned) {
                    throw Tasks.createRejection(
                            bucket.url() + " holds the backup of another cluster, on timeline "
                                    + Timelines.formatId(manifest.getTimeline())
                                    + ". This cluster is not backed up: change backup.url, or continue that backup with `worthwise restore --take-over`");
                }
                session = new BackupSession(
                        context, context.openBucket(bucket.url(), tasks.createScope()), timeline, manifest);
                return session;
            });
        });
    }

    private CompletableFuture<Boolean> ownsBackup(BackupManifest manifest, Timeline timeline) {
        Timeline owner = manifest.getTimeline();
        boolean related = !Timelines.areDifferent(timeline, owner) || Timelines.supersedes(timeline, owner);
        if (!related || !owner.equals(Timelines.INITIAL)) {
            return CompletableFuture.completedFuture(related);
        }
        // Every cluster that an earlier release founded has that timeline, but replica IDs are random.
        Set<Long> replicaIds = manifest.getPartitionsList().stream()
                .flatMap(chain -> chain.getReplicaIdsList().stream())
                .collect(Collectors.toSet());
        PartitionRouter router = context.getNode().router();
        return tasks.runStep(() -> Futures.collectResults(router.listRoutes().stream()
                        .map(route -> router.resolveDescriptor(route)
                                .exceptionally(_ -> PartitionDescriptor.getDefaultInstance()))
                        .toList())
                .thenApply(descriptors -> descriptors.stream()
                        .flatMap(partition -> partition.getShardsList().stream())
                        .flatMap(shard -> shard.getReplicasList().stream())
                        .anyMatch(replica -> replicaIds.contains(replica.getReplicaId()))));
    }

    private void recordFailure(String newFailure) {
        if (failure.isEmpty() && !newFailure.isEmpty()) {
            failureStartMillis = context.getClock().getMonotonicMillis();
            LOGGER.warn("the backup is failing: {}", newFailure);
        } else if (!failure.isEmpty() && newFailure.isEmpty()) {
            LOGGER.info("the backup works again");
        }
        failure = newFailure;
    }

    private void closeSession() {
        if (session != null) {
            session.close();
            session = null;
        }
    }
}
