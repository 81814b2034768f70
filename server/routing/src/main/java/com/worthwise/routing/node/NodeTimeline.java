package com.worthwise.routing.node;

import com.google.protobuf.Empty;
import com.worthwise.protocol.TimelineMethods;
import com.worthwise.protocol.Timelines;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.HeartbeatResponse;
import com.worthwise.protocol.message.JoinTimelineRequest;
import com.worthwise.protocol.message.Timeline;
import com.worthwise.protocol.message.TimelineRecord;
import com.worthwise.protocol.message.TimelineStatus;
import com.worthwise.protocol.message.WitnessRecord;
import com.worthwise.routing.ControllerLink;
import com.worthwise.routing.PartitionRouter;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The timeline of this node. An empty node takes that of the first controller that answers it. Afterwards only an operator's
 * command changes it. A node that learns of a conflicting timeline records that, and refuses clients until such a command.
 * Thread-safe.
 */
public final class NodeTimeline implements ControllerLink.Participant {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeTimeline.class);

    /** How long after a heartbeat response the controller counts as running. */
    private static final long CONTROLLER_TIMEOUT_MILLIS = 2000;

    /** Exceeds the timeout of a heartbeat, so that no response from the former timeline arrives afterwards. */
    private static final Duration ISOLATION_DELAY = Duration.ofSeconds(1);

    private final NodeEnvironment environment;
    private final PartitionRouter router;
    private volatile TimelineRecord record;
    private volatile Function<List<Long>, CompletableFuture<?>> replicaQuarantiner =
            _ -> CompletableFuture.completedFuture(true);

    private volatile LongSupplier controllerTermSource = () -> 0;
    private volatile @Nullable Supplier<String> witnessRefusalSource;
    private volatile Timeline bucketTimeline = Timeline.getDefaultInstance();

    private volatile List<WitnessRecord.Replacement> announcedReplacements = List.of();

    /** The status in the last heartbeat response. */
    private TimelineStatus controllerStatus = TimelineStatus.getDefaultInstance();

    /** The timeline of an unrelated controller that calls this node while no other one answers it. */
    private volatile @Nullable Timeline unrelatedTimeline;

    private long controllerRunningUntilMillis = Long.MIN_VALUE;
    private boolean replicasOpen;
    private boolean joining;

    NodeTimeline(NodeEnvironment environment, PartitionRouter router) {
        this.environment = environment;
        this.router = router;
        record = TimelineFile.loadRecord(environment);
        publishRecord(record);
    }

    void registerHandlers() {
        environment.getTransport().registerHandler(TimelineMethods.JOIN_TIMELINE, this::joinTimeline);
        environment.getTransport().registerHandler(TimelineMethods.EXCHANGE_STATUS, status -> {
            observeStatus(status);
            return CompletableFuture.completedFuture(getStatus());
        });
    }

    /** Sets how a log node quarantines all of its Raft replicas, except those of the partition IDs in the argument. */
    public void setReplicaQuarantiner(Function<List<Long>, CompletableFuture<?>> quarantiner) {
        replicaQuarantiner = quarantiner;
    }

    /** {@code source} returns the term of this node's controller replica, or 0 without one. It must not block. */
    public void setControllerTermSource(LongSupplier source) {
        controllerTermSource = source;
    }

    /** Returns the default instance until the node has joined a cluster that has placed its partitions. */
    public Timeline getTimeline() {
        return record.getTimeline();
    }

    /** Declares that the cluster has a backup. {@code source} returns why its witness forbids serving now, or an empty string. */
    public void setWitnessRefusalSource(Supplier<String> source) {
        witnessRefusalSource = source;
    }

    /** Returns the forced recoveries of partitions that the witness has for this node's timeline. */
    public List<WitnessRecord.Replacement> listAnnouncedReplacements() {
        return announcedReplacements;
    }

    public void setAnnouncedReplacements(List<WitnessRecord.Replacement> replacements) {
        announcedReplacements = replacements;
    }

    public boolean hasBackup() {
        return witnessRefusalSource != null;
    }

    /** Returns the timeline under IDs that no other cluster has, or the default instance until those are known. */
    public Timeline getBucketTimeline() {
        return bucketTimeline;
    }

    /** Returns the timeline that keeps this node from serving, under the IDs of {@link #getBucketTimeline}. */
    public Timeline getConflictingBucketTimeline() {
        return exchangeSharedIds(record.getConflictingTimeline(), record);
    }

    /** Records a conflict if {@code other}, which a bucket has, is another history of this cluster that is not superseded. */
    public synchronized void observeBucketTimeline(Timeline other) {
        if (Timelines.conflictsWith(bucketTimeline, other)) {
            recordConflict(exchangeSharedIds(other, record));
        }
    }

    public synchronized TimelineStatus getStatus() {
        boolean running = environment.getClock().getMonotonicMillis() < controllerRunningUntilMillis;
        TimelineStatus.Builder status = TimelineStatus.newBuilder()
                .setTimeline(record.getTimeline())
                .setConflictingTimeline(record.getConflictingTimeline())
                .setUpgradeId(record.getUpgradeId())
                .setControllerTerm(controllerTermSource.getAsLong())
                .setControllerRunning(running);
        if (running && controllerStatus.hasLegacyController()) {
            status.setLegacyController(controllerStatus.getLegacyController());
        }
        return status.build();
    }

    /** Returns why this node must not serve clients, or an empty string. */
    public String describeConflict() {
        // The witness records a conflict before it extends its lease, so it is asked first.
        Supplier<String> source = witnessRefusalSource;
        String witnessRefusal = source == null ? "" : source.get();
        TimelineRecord current = record;
        Timeline other = current.hasConflictingTimeline() ? current.getConflictingTimeline() : unrelatedTimeline;
        if (other == null) {
            return witnessRefusal;
        }
        return "the node at " + environment.getAddress() + " is on timeline "
                + Timelines.formatId(current.getTimeline())
                + (Timelines.supersedes(other, current.getTimeline())
                        ? ", which a recovery or a restore has replaced by timeline "
                        : ", but a controller has run on timeline ")
                + Timelines.formatId(other)
                + ". It keeps its data. To continue, run `worthwise recover --node NODE --adopt-node OTHER`, where NODE is"
                + " a log node on the timeline to keep and OTHER is a node on the other one";
    }

    /** Takes {@code timeline} if this node has none. */
    public synchronized void initializeTimeline(Timeline timeline) {
        if (!Timelines.isDefined(getTimeline()) && Timelines.isDefined(timeline)) {
            updateRecord(record.toBuilder().setTimeline(timeline));
        }
    }

    /** Learns from the status of any other node. */
    public synchronized void observeStatus(TimelineStatus status) {
        Timeline other = status.getTimeline();
        if (revealsLegacyRecovery(status)) {
            updateRecord(record.toBuilder()
                    .setTimeline(Timelines.ABANDONED_BEFORE_UPGRADE)
                    .setConflictingTimeline(Timelines.INITIAL));
            LOGGER.error("not serving: {}", describeConflict());
        } else if (!Timelines.areDifferent(getTimeline(), other)) {
            recordConflict(status.getConflictingTimeline());
        } else if (!status.getControllerRunning()) {
            if (Timelines.supersedes(other, getTimeline())) {
                recordConflict(other);
            }
        } else if (Timelines.conflictsWith(getTimeline(), other)) {
            recordConflict(other);
        } else if (!Timelines.supersedes(getTimeline(), other)
                && !getStatus().getControllerRunning()
                && unrelatedTimeline == null) {
            unrelatedTimeline = other;
            LOGGER.error("not serving: {}", describeConflict());
        }
    }

    @Override
    public synchronized void addToHeartbeat(HeartbeatRequest.Builder heartbeat) {
        replicasOpen = true;
        heartbeat.setTimelineStatus(getStatus());
    }

    @Override
    public synchronized void handleHeartbeatResponse(HeartbeatResponse response) {
        TimelineStatus status = response.getTimelineStatus();
        if (joining || Timelines.areDifferent(getTimeline(), status.getTimeline())) {
            return;
        }
        controllerRunningUntilMillis = environment.getClock().getMonotonicMillis() + CONTROLLER_TIMEOUT_MILLIS;
        unrelatedTimeline = null;
        controllerStatus = status;
        initializeTimeline(status.getTimeline());
        if (status.getUpgradeId() != 0 && status.getUpgradeId() != record.getUpgradeId()) {
            updateRecord(record.toBuilder().setUpgradeId(status.getUpgradeId()));
        }
        observeStatus(status);
        // The directory of the join can have come from a controller replica that lagged.
        Set<Long> foreignIds = new TreeSet<>(record.getForeignPartitionIdsList());
        response.getDirectory().getPartitionsList().forEach(location -> foreignIds.remove(location.getPartitionId()));
        if (foreignIds.size() < record.getForeignPartitionIdsCount()) {
            updateRecord(record.toBuilder().clearForeignPartitionIds().addAllForeignPartitionIds(foreignIds));
        }
    }

    private boolean revealsLegacyRecovery(TimelineStatus status) {
        return !joining
                && getTimeline().equals(Timelines.INITIAL)
                && status.getTimeline().equals(Timelines.INITIAL)
                && LegacyRecoveries.isAbandoned(getStatus(), status);
    }

    private static Timeline exchangeSharedIds(Timeline timeline, TimelineRecord record) {
        return record.getUpgradeId() == 0 ? timeline : Timelines.exchangeSharedIds(timeline, record.getUpgradeId());
    }

    /** Heartbeats then carry the conflict to the other nodes. */
    private void recordConflict(Timeline other) {
        boolean latest =
                !record.hasConflictingTimeline() || Timelines.supersedes(other, record.getConflictingTimeline());
        if (!joining && latest && Timelines.conflictsWith(getTimeline(), other)) {
            updateRecord(record.toBuilder().setConflictingTimeline(other));
            LOGGER.error("not serving: {}", describeConflict());
        }
    }

    private synchronized CompletableFuture<Empty> joinTimeline(JoinTimelineRequest request) {
        if (request.getTimeline().equals(getTimeline())) {
            return CompletableFuture.completedFuture(Empty.getDefaultInstance());
        }
        if (Timelines.areDifferent(getTimeline(), Timelines.createRoot(request.getExpectedTimelineId()))) {
            throw new RpcException(
                    RpcStatus.REJECTED,
                    "the node at " + environment.getAddress() + " has meanwhile moved to timeline "
                            + Timelines.formatId(getTimeline()));
        }
        if (joining || (request.hasDirectory() && !replicasOpen)) {
            throw new RpcException(
                    RpcStatus.UNAVAILABLE,
                    "the node at " + environment.getAddress() + " is starting or is changing its timeline");
        }
        joining = true;
        CompletableFuture<?> prepared = request.hasDirectory()
                ? leaveTimeline(request.getDirectory())
                : CompletableFuture.completedFuture(true);
        return prepared.thenApplyAsync(_ -> storeTimeline(request), environment.getBackgroundExecutor())
                .whenComplete((_, _) -> finishJoin());
    }

    /** Isolates the node on a random timeline, so that neither side can reach or recreate the replicas that it quarantines. */
    private CompletableFuture<?> leaveTimeline(JoinTimelineRequest.Directory directory) {
        environment.getTransport().setTimelineId(environment.createRandom().nextLong(Long.MIN_VALUE, 0));
        return Futures.createDelay(environment.getTimer(), ISOLATION_DELAY)
                .thenCompose(_ -> replicaQuarantiner.apply(directory.getMemberPartitionIdsList()));
    }

    private synchronized Empty storeTimeline(JoinTimelineRequest request) {
        Set<Long> foreignIds = new TreeSet<>(record.getForeignPartitionIdsList());
        if (request.hasDirectory()) {
            foreignIds.addAll(router.listKnownPartitionIds());
            request.getDirectory().getPartitionIdsList().forEach(foreignIds::remove);
        }
        TimelineRecord joined = TimelineRecord.newBuilder()
                .setTimeline(request.getTimeline())
                .addAllForeignPartitionIds(foreignIds)
                .setUpgradeId(record.getUpgradeId())
                .build();
        TimelineFile.writeRecord(environment.getDisk(), joined);
        LOGGER.warn(
                "an operator's command moved this node from timeline {} to timeline {}",
                Timelines.formatId(getTimeline()),
                Timelines.formatId(request.getTimeline()));
        publishRecord(joined);
        unrelatedTimeline = null;
        return Empty.getDefaultInstance();
    }

    private synchronized void finishJoin() {
        joining = false;
        publishRecord(record);
    }

    private void updateRecord(TimelineRecord.Builder next) {
        TimelineFile.tryWriteRecord(environment.getDisk(), next.build());
        publishRecord(next.build());
    }

    private void publishRecord(TimelineRecord next) {
        router.setForeignPartitionIds(Set.copyOf(next.getForeignPartitionIdsList()));
        environment.getTransport().setTimelineId(next.getTimeline().getTimelineId());
        record = next;
        bucketTimeline = next.getUpgradeId() == 0 && Timelines.isUpgraded(next.getTimeline())
                ? Timeline.getDefaultInstance()
                : exchangeSharedIds(next.getTimeline(), next);
    }
}
