package com.worthwise.backup.witness;

import com.worthwise.backup.bucket.Bucket;
import com.worthwise.backup.task.Tasks;
import com.worthwise.protocol.Timelines;
import com.worthwise.protocol.message.GroupMembership;
import com.worthwise.protocol.message.Timeline;
import com.worthwise.protocol.message.WitnessRecord;
import com.worthwise.routing.node.NodeTimeline;
import com.worthwise.runtime.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the witness record every 2 s, and replaces it when this node has a later timeline or leads the backup's owner. The node
 * serves clients for {@link #LEASE} after the start of a read that has succeeded, and after the end of one that has failed. So a
 * node that reaches the bucket has stopped within that time after a record has superseded it, even if it was paused or restarted.
 * Confined to the backup's loop, unless a method says otherwise.
 */
public final class WitnessMonitor {
    public static final Duration LEASE = Duration.ofSeconds(10);

    private static final Logger LOGGER = LoggerFactory.getLogger(WitnessMonitor.class);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

    /** A read has timed out after this many polls. Unlike a deadline, a count does not expire while the process is paused. */
    private static final int READ_TIMEOUT_POLL_COUNT = 2;

    /** The first read also loads the classes of the S3 library. */
    private static final int FIRST_READ_TIMEOUT_POLL_COUNT = 5;

    /** A listing costs over ten reads, so it only detects a bucket that was emptied or replaced. */
    private static final int READS_PER_LISTING = 30;

    /** Covers a read, a write, and the read that confirms it. */
    private static final Duration ANNOUNCEMENT_TIMEOUT = Duration.ofSeconds(10);

    private static final int MAX_REPLACEMENT_COUNT = 1024;

    private final NodeTimeline timeline;
    private final Bucket bucket;
    private final Clock clock;
    private final Supplier<Optional<GroupMembership>> ownerMembershipSource;
    private final CompletableFuture<WitnessRecord> firstRead = new CompletableFuture<>();
    private final Map<Long, Announcement> announcementsByPartitionId = new TreeMap<>();
    private WitnessRecord newest = WitnessRecord.getDefaultInstance();
    private boolean reading;
    private boolean writing;
    private int waitedPollCount;
    private long successfulReadCount;
    private long acknowledgedSequence;

    /** True from a take-over's claim for this node's timeline until the next change of that timeline. */
    private boolean takingOver;

    private volatile Timeline comparedTimeline = Timeline.getDefaultInstance();
    private volatile long leaseStartMillis = Long.MIN_VALUE;
    private volatile long leaseEndMillis = Long.MIN_VALUE;
    private volatile String readFailure = "";
    private volatile String writeFailure = "";

    /** {@code recorded} completes once a record after {@code afterSequence} has {@code entry}, or with false if that has timed out. */
    private record Announcement(
            WitnessRecord.Replacement entry, long afterSequence, CompletableFuture<Boolean> recorded) {}

    /** {@code ownerMembershipSource} has the controller's membership while this node leads it and writes the manifests. */
    public WitnessMonitor(
            NodeTimeline timeline,
            Bucket bucket,
            Clock clock,
            Supplier<Optional<GroupMembership>> ownerMembershipSource) {
        this.timeline = timeline;
        this.bucket = bucket;
        this.clock = clock;
        this.ownerMembershipSource = ownerMembershipSource;
    }

    public void start() {
        bucket.tasks().repeatStep(() -> {
            pollBucket();
            return bucket.tasks().waitFor(POLL_INTERVAL);
        });
    }

    /**
     * Completes after the first read, with the recorded membership if it is of this node's timeline, and otherwise with the
     * default instance. Thread-safe.
     */
    public CompletableFuture<GroupMembership> fetchMembership() {
        return firstRead.thenApply(record -> record.getTimeline().getTimelineId()
                        == timeline.getBucketTimeline().getTimelineId()
                ? record.getControllerMembership()
                : GroupMembership.getDefaultInstance());
    }

    /** Implements {@code BackupMethods.ANNOUNCE_REPLACEMENT}. */
    public CompletableFuture<Boolean> announceReplacement(WitnessRecord.Replacement entry) {
        long partitionId = entry.getPartitionId();
        Announcement announcement = new Announcement(entry, newest.getSequence(), new CompletableFuture<>());
        announcementsByPartitionId.put(partitionId, announcement);
        bucket.tasks()
                .waitFor(ANNOUNCEMENT_TIMEOUT)
                .thenRun(() -> announcement.recorded().complete(false));
        return announcement.recorded().thenCompose(recorded -> {
            announcementsByPartitionId.remove(partitionId, announcement);
            if (!recorded && !entry.getEnded()) {
                LOGGER.warn(
                        "the witness has not recorded the recovery of partition {}, so members that are cut off can still serve. {}",
                        partitionId,
                        getFailure());
            }
            return bucket.tasks().waitFor(recorded ? LEASE : Duration.ZERO);
        });
    }

    /** Returns why this node must not serve clients now, or an empty string. Thread-safe. */
    public String describeRefusal() {
        boolean compared =
                comparedTimeline.getTimelineId() == timeline.getBucketTimeline().getTimelineId();
        long nowMillis = clock.getMonotonicMillis();
        if (!compared || nowMillis >= leaseEndMillis) {
            return "the node is checking whether another cluster has taken its backup over";
        }
        return nowMillis < leaseStartMillis
                ? "the node waits up to " + (LEASE.toSeconds() + 2 * POLL_INTERVAL.toSeconds())
                        + " s for the nodes of its former timeline to stop"
                : "";
    }

    /** Returns why the record cannot be read or written, or an empty string. Thread-safe. */
    public String getFailure() {
        String failure = readFailure;
        return failure.isEmpty() ? writeFailure : failure;
    }

    /** Compares the newest known record with the node's timeline, which can have changed. */
    public void compareTimelines() {
        Timeline own = timeline.getBucketTimeline();
        if (Timelines.areDifferent(own, comparedTimeline)) {
            // A take-over has already waited for the former cluster. The other side of a forced recovery can still
            // serve.
            if (!takingOver) {
                leaseStartMillis = clock.getMonotonicMillis() + LEASE.toMillis() + POLL_INTERVAL.toMillis();
            }
            takingOver = false;
        }
        takingOver |= newest.getTakeOver() && newest.getTimeline().getTimelineId() == own.getTimelineId();
        timeline.observeBucketTimeline(newest.getTimeline());
        timeline.setAnnouncedReplacements(listReplacements(own));
        comparedTimeline = own;
    }

    private void pollBucket() {
        compareTimelines();
        if (!reading) {
            readRecord();
        } else if (++waitedPollCount
                >= (firstRead.isDone() ? READ_TIMEOUT_POLL_COUNT : FIRST_READ_TIMEOUT_POLL_COUNT)) {
            recordReadFailure(bucket.url() + " does not respond");
        }
    }

    private void readRecord() {
        reading = true;
        waitedPollCount = 0;
        long startMillis = clock.getMonotonicMillis();
        (successfulReadCount % READS_PER_LISTING == 0 ? bucket.readNewestWitness() : bucket.readWitnessAfter(newest))
                .whenComplete((record, failure) -> {
                    reading = false;
                    if (failure != null) {
                        recordReadFailure(Tasks.describeFailure(failure));
                        return;
                    }
                    successfulReadCount++;
                    newest = record;
                    readFailure = "";
                    compareTimelines();
                    leaseEndMillis = Math.max(leaseEndMillis, startMillis + LEASE.toMillis());
                    firstRead.complete(record);
                    acknowledgeClaim();
                    confirmAnnouncements();
                    if (!writing) {
                        createNextRecord().ifPresentOrElse(this::writeRecord, () -> writeFailure = "");
                    }
                });
    }

    private List<WitnessRecord.Replacement> listReplacements(Timeline own) {
        return newest.getTimeline().getTimelineId() == own.getTimelineId() ? newest.getReplacementsList() : List.of();
    }

    private void confirmAnnouncements() {
        for (WitnessRecord.Replacement replacement : listReplacements(timeline.getBucketTimeline())) {
            Announcement announcement = announcementsByPartitionId.get(replacement.getPartitionId());
            if (announcement != null
                    && replacement.getSequence() > announcement.afterSequence()
                    && replacement.getEnded() == announcement.entry().getEnded()) {
                announcement.recorded().complete(true);
            }
        }
    }

    /** Tells a take-over that this cluster still runs, so that it waits longer for the last manifest. */
    private void acknowledgeClaim() {
        if (newest.getTakeOver()
                && newest.getSequence() != acknowledgedSequence
                && Timelines.supersedes(newest.getTimeline(), timeline.getBucketTimeline())) {
            acknowledgedSequence = newest.getSequence();
            bucket.acknowledgeClaim(newest.getTimeline().getTimelineId()).whenComplete((_, failure) -> {
                if (failure != null) {
                    acknowledgedSequence = 0;
                }
            });
        }
    }

    private void recordReadFailure(String cause) {
        if (readFailure.isEmpty()) {
            LOGGER.warn("serving without the witness, so a take-over or an old disk can go unnoticed: {}", cause);
        }
        readFailure = "the witness record cannot be read: " + cause;
        leaseEndMillis = clock.getMonotonicMillis() + LEASE.toMillis();
        firstRead.complete(newest);
    }

    private Optional<WitnessRecord> createNextRecord() {
        Timeline own = timeline.getBucketTimeline();
        WitnessRecord.Builder next =
                WitnessRecord.newBuilder().setSequence(newest.getSequence() + 1).setTimeline(own);
        List<WitnessRecord.Replacement> replacements = new ArrayList<>(listReplacements(own));
        replacements.removeIf(replacement -> announcementsByPartitionId.containsKey(replacement.getPartitionId()));
        for (Announcement announcement : announcementsByPartitionId.values()) {
            replacements.add(announcement.entry().toBuilder()
                    .setSequence(next.getSequence())
                    .build());
        }
        next.addAllReplacements(
                replacements.subList(Math.max(0, replacements.size() - MAX_REPLACEMENT_COUNT), replacements.size()));
        if (Timelines.supersedes(own, newest.getTimeline())) {
            return Optional.of(next.build());
        }
        if (!Timelines.isDefined(own) || Timelines.conflictsWith(own, newest.getTimeline())) {
            return Optional.empty();
        }
        if (!announcementsByPartitionId.isEmpty()
                && own.getTimelineId() == newest.getTimeline().getTimelineId()) {
            return Optional.of(newest.toBuilder()
                    .setSequence(next.getSequence())
                    .clearReplacements()
                    .addAllReplacements(next.getReplacementsList())
                    .build());
        }
        return ownerMembershipSource
                .get()
                .filter(membership ->
                        !own.equals(newest.getTimeline()) || !membership.equals(newest.getControllerMembership()))
                .map(membership -> next.setControllerMembership(membership).build());
    }

    private void writeRecord(WitnessRecord record) {
        writing = true;
        bucket.offerWitness(record).whenComplete((_, failure) -> {
            writing = false;
            writeFailure =
                    failure == null ? "" : "the witness record cannot be written: " + Tasks.describeFailure(failure);
        });
    }
}
