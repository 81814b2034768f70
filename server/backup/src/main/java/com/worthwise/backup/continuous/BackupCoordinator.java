package com.worthwise.backup.continuous;

import com.worthwise.backup.bucket.Bucket;
import com.worthwise.backup.bucket.Chains;
import com.worthwise.backup.job.BackupContext;
import com.worthwise.backup.job.BackupPeers;
import com.worthwise.backup.task.Tasks;
import com.worthwise.backup.witness.WitnessMonitor;
import com.worthwise.protocol.Timelines;
import com.worthwise.protocol.message.BackupManifest;
import com.worthwise.protocol.message.BackupProgress;
import com.worthwise.protocol.message.BackupReport;
import com.worthwise.protocol.message.ObjectChain;
import com.worthwise.protocol.message.Timeline;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the rounds of the backup while this node leads the controller, if the cluster owns the URL. Confined to the backup's loop. */
public final class BackupCoordinator {
    private static final Logger LOGGER = LoggerFactory.getLogger(BackupCoordinator.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final long FLUSH_INTERVAL_MILLIS = 1000;
    private static final long MAX_START_MILLIS = 10_000;
    private static final long MAX_FLUSH_FAILURE_MILLIS = 60_000;

    private final BackupContext context;
    private final Bucket bucket;
    private final Tasks tasks;
    private final BackupPeers peers;
    private @Nullable BackupSession session;
    private volatile BackupManifest newest = BackupManifest.getDefaultInstance();
    private volatile boolean foreign;
    private volatile String failure;
    private long failureStartMillis;
    private long damageMillis;
    private long roundNumber;
    private long roundStartMillis;

    /** The last round whose exports are all in a manifest, and the round that a flush waits for. */
    private long completeRoundNumber;

    private long flushedRoundNumber;
    private BackupSession.HandOver handOver = new BackupSession.HandOver(0, Long.MAX_VALUE);
    private long leaseEndMillis;

    /** The replicas of a cluster that has just started can lack a leader or a state, so early failures are only retried. */
    private boolean starting = true;

    private long firstRoundMillis;

    public BackupCoordinator(BackupContext context, Bucket bucket) {
        this.context = context;
        this.bucket = bucket;
        tasks = bucket.tasks();
        peers = context.getPeers();
        // A failure outlasts the election, until a round has succeeded.
        failure = peers.getProgress().getFailure();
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
        // Only the next round reads the bucket again after a take-over.
        boolean takenOver = foreign && manifest.getSequence() > 0 && !isForeign(manifest);
        String detail = takenOver ? peers.describeDisagreement() : describeFailure();
        BackupProgress.Builder progress = peers.getProgress().toBuilder();
        boolean hasRestorePoint = progress.getSequence() > 0;
        if (manifest.getSequence() > 0) {
            // A peer can have replaced the progress by that of a deposed leader.
            BackupReports.recordManifest(progress, manifest, foreign);
            hasRestorePoint = coversOwnKeys(manifest.getPartitionsList());
        }
        BackupReport.State state = foreign && !takenOver
                ? BackupReport.State.FOREIGN
                : !detail.isEmpty()
                        ? BackupReport.State.FAILING
                        : hasRestorePoint ? BackupReport.State.RUNNING : BackupReport.State.STARTING;
        return BackupReports.createReport(peers, progress.build(), state, detail);
    }

    /** Returns true if the newest manifest that this coordinator has read is of the cluster's timeline. */
    public boolean ownsBackup() {
        return newest.getSequence() > 0
                && newest.getTimeline().equals(context.getNode().timeline().getBucketTimeline());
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

    /**
     * Starts new bases for the chains that the restore points up to {@code timeMillis} had, because increments would carry a damaged
     * object into every later restore point. Returns false, and changes nothing, unless the cluster owns the backup at {@code url}.
     */
    public boolean replaceDamagedObjects(URI url, long timeMillis) {
        if (!url.equals(bucket.url()) || !ownsBackup()) {
            return false;
        }
        damageMillis = Math.max(damageMillis, Math.min(timeMillis + 1, peers.getWallClockMillis()));
        return true;
    }

    private boolean coversOwnKeys(List<ObjectChain> chains) {
        return !foreign
                && Chains.coversAllKeys(chains)
                && chains.getFirst().getTimelineId()
                        == context.getNode().timeline().getBucketTimeline().getTimelineId();
    }

    private boolean isForeign(BackupManifest manifest) {
        Timeline timeline = context.getNode().timeline().getBucketTimeline();
        return Timelines.areDifferent(timeline, manifest.getTimeline())
                && !Timelines.supersedes(timeline, manifest.getTimeline());
    }

    private String describeFailure() {
        String current = failure;
        return current.isEmpty() ? peers.describeDisagreement() : current;
    }

    private boolean isRoundDue() {
        updateSuccessor();
        boolean handsOver = !foreign
                && handOver.successorTimelineId() != 0
                && handOver.successorTimelineId() != newest.getSuccessorTimelineId();
        boolean urgent = handsOver || flushedRoundNumber > completeRoundNumber || starting;
        long elapsedMillis = context.getClock().getMonotonicMillis() - roundStartMillis;
        return Timelines.isDefined(context.getNode().timeline().getBucketTimeline())
                && !context.getNode().router().listRoutes().isEmpty()
                && (roundNumber == 0
                        || flushedRoundNumber > roundNumber
                        || elapsedMillis >= context.getSettings().interval().toMillis()
                        || (urgent && elapsedMillis >= FLUSH_INTERVAL_MILLIS));
    }

    private CompletableFuture<Boolean> runRound() {
        roundNumber++;
        roundStartMillis = context.getClock().getMonotonicMillis();
        firstRoundMillis = roundNumber == 1 ? roundStartMillis : firstRoundMillis;
        return refreshSession()
                .thenApply(current -> {
                    current.replaceObjectsBefore(damageMillis);
                    return current;
                })
                .thenCompose(current -> current.runRound(roundNumber, handOver)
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
            Timeline timeline = context.getNode().timeline().getBucketTimeline();
            if (session != null && session.continuesAfter(manifest, timeline)) {
                recordManifest(manifest);
                return CompletableFuture.completedFuture(session);
            }
            closeSession();
            context.getNode().timeline().observeBucketTimeline(manifest.getTimeline());
            boolean wasForeign = foreign;
            foreign = isForeign(manifest);
            if (wasForeign && !foreign) {
                recordFailure("");
            }
            if (!foreign) {
                checkForDeletedManifests(manifest);
            }
            recordManifest(manifest);
            if (foreign) {
                throw Tasks.createRejection(
                        bucket.url() + " holds the backup of another cluster, on timeline "
                                + Timelines.formatId(manifest.getTimeline())
                                + ". This cluster is not backed up: change backup.url, or continue that backup with `worthwise restore --take-over`");
            }
            if (Timelines.supersedes(timeline, manifest.getTimeline())) {
                return new ManifestClaim(context, bucket, timeline)
                        .offerClaimAfterRecovery(manifest)
                        .thenCompose(_ -> refreshSession());
            }
            return bucket.requireConditionalWrites(manifest.getSequence()).thenApply(_ -> {
                session = new BackupSession(
                        context, context.openBucket(bucket.url(), tasks.createScope()), timeline, manifest);
                return session;
            });
        });
    }

    private void recordManifest(BackupManifest manifest) {
        newest = manifest;
        peers.updateProgress(progress -> BackupReports.recordManifest(progress, manifest, foreign));
    }

    /** An emptied bucket gets a new backup. An empty directory is more probably not mounted, and a new backup there would be local. */
    private void checkForDeletedManifests(BackupManifest manifest) {
        long knownSequence = Math.max(newest.getSequence(), peers.getProgress().getSequence());
        if (manifest.getSequence() >= knownSequence) {
            return;
        }
        String problem = "restore points are missing from " + bucket.url() + ": the newest has sequence="
                + manifest.getSequence() + ", but had " + knownSequence;
        if (manifest.getSequence() == 0 && bucket.url().getScheme().equals("file")) {
            newest = BackupManifest.getDefaultInstance();
            throw Tasks.createRejection(problem + ". Mount the directory on node "
                    + context.getNode().environment().getAddress() + ". If it is lost, set backup.url to another one");
        }
        LOGGER.warn("{}", problem);
    }

    /** Notes when the cluster has learned of a successor, and which round first starts after all of its leases have ended. */
    private void updateSuccessor() {
        Timeline conflicting = context.getNode().timeline().getConflictingBucketTimeline();
        long successorId =
                Timelines.supersedes(conflicting, context.getNode().timeline().getBucketTimeline())
                        ? conflicting.getTimelineId()
                        : 0;
        long nowMillis = context.getClock().getMonotonicMillis();
        if (successorId != handOver.successorTimelineId()) {
            handOver = new BackupSession.HandOver(successorId, Long.MAX_VALUE);
            leaseEndMillis = nowMillis + WitnessMonitor.LEASE.toMillis();
        } else if (successorId != 0 && handOver.lastRoundNumber() == Long.MAX_VALUE && nowMillis >= leaseEndMillis) {
            handOver = new BackupSession.HandOver(successorId, roundNumber + 1);
        }
    }

    private void recordFailure(String newFailure) {
        starting &= !foreign
                && !newFailure.isEmpty()
                && context.getClock().getMonotonicMillis() < firstRoundMillis + MAX_START_MILLIS;
        if (starting) {
            return;
        }
        if (failure.isEmpty() && !newFailure.isEmpty()) {
            failureStartMillis = context.getClock().getMonotonicMillis();
            LOGGER.warn("the backup is failing: {}", newFailure);
        } else if (!failure.isEmpty() && newFailure.isEmpty()) {
            LOGGER.info("the backup works again");
        }
        failure = newFailure;
        peers.updateProgress(progress -> progress.setFailure(newFailure));
    }

    private void closeSession() {
        if (session != null) {
            session.close();
            session = null;
        }
    }
}
