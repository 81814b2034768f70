package com.worthwise.log;

import com.google.protobuf.Empty;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.PartitionEpochs;
import com.worthwise.protocol.TimelineMethods;
import com.worthwise.protocol.Timelines;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.HeartbeatResponse;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.message.PeerAddresses;
import com.worthwise.protocol.message.WitnessRecord;
import com.worthwise.routing.ControllerLink;
import com.worthwise.routing.node.NodeContext;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the former voters of a replaced partition from serving clients. They are a majority of their own membership, so Raft does not.
 * While heartbeats succeed, their responses name such a partition. Otherwise each request first waits for a probe of the controller's
 * members that began after its arrival, and is compared with the witness. If neither answers, it is served. Thread-safe.
 */
final class ReplacementGuard implements ControllerLink.Participant {
    private static final int PROBE_CLUSTER_VERSION = 5;

    /** A recovery waits longer than this for a member that does not answer. */
    private static final long HEARTBEAT_LIFETIME_MILLIS = 2000;

    private static final long PROBE_INTERVAL_MILLIS = 50;
    private static final Duration CONNECT_TIMEOUT = Duration.ofMillis(100);
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(1);

    /** By then, an announced recovery has ended, even if its node has failed before it could record that. */
    private static final long ANNOUNCEMENT_LIFETIME_MILLIS = 300_000;

    private final NodeContext context;
    private final NodeEnvironment environment;

    /** When a heartbeat response first arrived after each announcement. */
    private final Map<WitnessRecord.Replacement, Long> heartbeatMillisByAnnouncement = new ConcurrentHashMap<>();

    /** The nodes that have accepted the connection of their last probe without a response, as a paused process does. */
    private final Set<String> unresponsiveAddresses = ConcurrentHashMap.newKeySet();

    private long pendingHeartbeatMillis;

    /** When the last successful heartbeat was sent. */
    private volatile long heartbeatMillis = Long.MIN_VALUE;

    private volatile List<Long> replacedPartitionIds = List.of();
    private @Nullable CompletableFuture<Boolean> nextProbe;
    private long earliestProbeMillis = Long.MIN_VALUE;

    ReplacementGuard(NodeContext context) {
        this.context = context;
        environment = context.environment();
    }

    /** Returns true if a request for {@code partitionId} needs no {@link #confirmPartition}. */
    boolean isConfirmed(long partitionId) {
        return (hasRecentHeartbeat() && !replacedPartitionIds.contains(partitionId))
                || !environment.getDisk().getClusterVersion().isActive(PROBE_CLUSTER_VERSION);
    }

    /** Fails with UNAVAILABLE if a forced recovery can have replaced {@code partition}. */
    CompletableFuture<?> confirmPartition(PartitionDescriptor partition) {
        requireCurrent(partition);
        return joinNextProbe().thenRun(() -> requireCurrent(partition));
    }

    @Override
    public void addToHeartbeat(HeartbeatRequest.Builder heartbeat) {
        pendingHeartbeatMillis = getNowMillis();
    }

    @Override
    public void handleHeartbeatResponse(HeartbeatResponse response) {
        replacedPartitionIds = List.copyOf(response.getReplacedPartitionIdsList());
        heartbeatMillis = pendingHeartbeatMillis;
        for (WitnessRecord.Replacement announcement : context.timeline().listAnnouncedReplacements()) {
            heartbeatMillisByAnnouncement.putIfAbsent(announcement, getNowMillis());
        }
    }

    private void requireCurrent(PartitionDescriptor partition) {
        long partitionId = partition.getPartitionId();
        if (replacedPartitionIds.contains(partitionId) || context.router().isReplaced(partition)) {
            throw new RpcException(RpcStatus.UNAVAILABLE, "a forced recovery has replaced partitionId=" + partitionId);
        }
        // The witness publishes its announcements before it extends its lease, so the lease is checked first.
        String conflict = context.timeline().describeConflict();
        if (!conflict.isEmpty()) {
            throw new RpcException(RpcStatus.UNAVAILABLE, conflict);
        }
        if (!hasRecentHeartbeat() && isAnnounced(partition)) {
            throw new RpcException(
                    RpcStatus.UNAVAILABLE,
                    "the backup's witness has a forced recovery of partitionId=" + partitionId
                            + ", and no controller answers");
        }
    }

    private boolean isAnnounced(PartitionDescriptor partition) {
        return context.timeline().listAnnouncedReplacements().stream()
                .anyMatch(announcement -> canReplace(announcement, partition) && !isOutcomeKnown(announcement));
    }

    /** A survivor that has missed a split takes the keys of the children too. */
    private static boolean canReplace(WitnessRecord.Replacement announcement, PartitionDescriptor partition) {
        return announcement.getPartitionId() == partition.getPartitionId()
                || (announcement.getEpoch() != 0
                        && KeyRanges.isOverlapping(announcement.getRange(), partition.getRange())
                        && !PartitionEpochs.hasLaterRecovery(partition.getEpoch(), announcement.getEpoch()));
    }

    private boolean isOutcomeKnown(WitnessRecord.Replacement announcement) {
        Long firstMillis = heartbeatMillisByAnnouncement.get(announcement);
        return firstMillis != null
                && heartbeatMillis >= firstMillis + (announcement.getEnded() ? 0 : ANNOUNCEMENT_LIFETIME_MILLIS);
    }

    private boolean hasRecentHeartbeat() {
        return heartbeatMillis > getNowMillis() - HEARTBEAT_LIFETIME_MILLIS;
    }

    private synchronized CompletableFuture<Boolean> joinNextProbe() {
        CompletableFuture<Boolean> probe = nextProbe;
        if (probe == null) {
            long nowMillis = getNowMillis();
            probe = Futures.createDelay(
                            environment.getTimer(),
                            Duration.ofMillis(Math.max(nowMillis, earliestProbeMillis) - nowMillis))
                    .thenComposeAsync(_ -> runProbe(), environment.getTimer())
                    .thenApplyAsync(_ -> true, environment.getWorkerExecutor());
            nextProbe = probe;
        }
        return probe;
    }

    /** Completes once a majority has answered, since that includes a member which has learned of any replacement, or all calls have ended. */
    private CompletableFuture<Boolean> runProbe() {
        synchronized (this) {
            nextProbe = null;
            earliestProbeMillis = getNowMillis() + PROBE_INTERVAL_MILLIS;
        }
        List<String> addresses = context.controllerLink().getController().getMemberAddresses();
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        AtomicInteger answerCount = new AtomicInteger();
        Futures.collectResults(addresses.stream()
                        .map(address -> probeNode(address)
                                .thenApply(answered -> answered
                                        && 2 * answerCount.incrementAndGet() > addresses.size()
                                        && result.complete(true)))
                        .toList())
                .whenComplete((_, _) -> result.complete(true));
        return result;
    }

    /** Completes with true once this node has learned what the one at {@code address} knows. It waits only briefly for an unresponsive one. */
    private CompletableFuture<Boolean> probeNode(String address) {
        CompletableFuture<Boolean> answered = new CompletableFuture<>();
        if (unresponsiveAddresses.contains(address)) {
            environment.getTimer().schedule(CONNECT_TIMEOUT, () -> answered.complete(false));
        }
        environment
                .getTransport()
                .callOnNewConnection(
                        address,
                        TimelineMethods.LIST_RECOVERIES,
                        Empty.getDefaultInstance(),
                        CONNECT_TIMEOUT,
                        RESPONSE_TIMEOUT)
                .thenAccept(this::learnRecoveries)
                .whenComplete((_, failure) -> {
                    if (failure != null && RpcException.fromFailure(failure).getStatus() == RpcStatus.TIMEOUT) {
                        unresponsiveAddresses.add(address);
                    } else {
                        unresponsiveAddresses.remove(address);
                    }
                    answered.complete(failure == null);
                });
        return answered;
    }

    private void learnRecoveries(PeerAddresses peer) {
        context.timeline().observeStatus(peer.getTimelineStatus());
        if (!Timelines.areDifferent(
                context.timeline().getTimeline(), peer.getTimelineStatus().getTimeline())) {
            Set<Long> knownIds = Set.copyOf(context.router().listKnownPartitionIds());
            peer.getRecoveredPartitionsList().stream()
                    .filter(location ->
                            !knownIds.contains(location.getPartitionId()) && location.getMemberAddressesCount() > 0)
                    .forEach(context.router()::learnLocation);
        }
    }

    private long getNowMillis() {
        return environment.getClock().getMonotonicMillis();
    }
}
