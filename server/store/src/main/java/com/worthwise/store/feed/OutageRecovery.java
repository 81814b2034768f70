package com.worthwise.store.feed;

import com.worthwise.protocol.ClusterSettings;
import com.worthwise.protocol.StoreMethods;
import com.worthwise.protocol.message.FetchChangesResponse;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.ReplicaRequest;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.StoreReplicaStatus;
import com.worthwise.runtime.CatchUpProgress;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.rpc.Transport;
import com.worthwise.store.ReplicaHandle;
import com.worthwise.store.ReplicaLoop;
import com.worthwise.store.shared.StoreContext;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Throttles the feed of a replica that is behind after a restart, pause, partition or copy, while a peer serves its shard.
 * At full speed, all replicas of the node would replay at once, and slow the log leaders that they read from. Confined
 * to the replica's loop.
 */
public final class OutageRecovery {
    /** Above the duration of two idle polls. */
    private static final long MIN_OUTAGE_MILLIS = 2500;

    /** A backlog that does not shrink for this long is an overload, and only a serving shard can be split. */
    private static final long MAX_STALL_MILLIS = 10_000;

    private static final Duration PEER_TIMEOUT = Duration.ofMillis(500);

    /** Below this CPU utilization, a recovery is not charged, unless its budget is configured. */
    private static final double MAX_IDLE_UTILIZATION = 0.7;

    private enum Phase {
        INACTIVE,
        ASKING_PEERS,
        PEER_SERVES,
        NO_PEER_SERVES
    }

    private final StoreContext context;
    private final ReplicaHandle replica;
    private final ReplicaLoop loop;
    private final boolean usesIdleCapacity;
    private Phase phase = Phase.INACTIVE;
    private boolean checkRunning;
    private long lastRequestMillis;
    private long lastProgressMillis;
    private long outageEndVersion;
    private long responseNanos;
    private long chargedBusyNanos;
    private CatchUpProgress progress = new CatchUpProgress();

    public OutageRecovery(StoreContext context, ReplicaHandle replica, ReplicaLoop loop) {
        this.context = context;
        this.replica = replica;
        this.loop = loop;
        usesIdleCapacity =
                !context.environment().getSettings().values().containsKey(ClusterSettings.RECOVERY_BUSY_PERCENT.key());
        lastRequestMillis = context.getNowMillis() - MIN_OUTAGE_MILLIS;
    }

    boolean isThrottled() {
        // No search waits for a backfill replica, even if it has no peer that is ahead.
        return phase == Phase.ASKING_PEERS
                || phase == Phase.PEER_SERVES
                || (phase == Phase.NO_PEER_SERVES && replica.getShard().getBackfill());
    }

    boolean isAfterOutage() {
        return context.getNowMillis() - lastRequestMillis >= MIN_OUTAGE_MILLIS;
    }

    public boolean leavesReadsToPeer() {
        return phase == Phase.PEER_SERVES;
    }

    /** Starts or ends a recovery. Call it before {@code response} is applied. */
    void recordResponse(FetchChangesResponse response, long requestMillis) {
        long nowMillis = context.getNowMillis();
        if (response.getThroughVersion() >= response.getSourceAppliedVersion() || isAwaited()) {
            phase = Phase.INACTIVE;
        } else if (phase == Phase.INACTIVE && isAfterOutage()) {
            phase = Phase.ASKING_PEERS;
            chargedBusyNanos = loop.getBusyNanos();
            outageEndVersion = response.getSourceAppliedVersion();
            progress = new CatchUpProgress();
            lastProgressMillis = nowMillis;
        } else if (lastRequestMillis - lastProgressMillis > MAX_STALL_MILLIS) {
            phase = Phase.INACTIVE;
        }
        // A response that waited out a pause in the socket is as old as its request.
        lastRequestMillis = requestMillis;
        responseNanos = context.environment().getClock().getMonotonicNanos();
    }

    /**
     * Charges the fetch of {@code batch} and the recent work of the loop, pulled vectors included, to the node's budget.
     * Returns the delay of the next fetch.
     */
    Duration chargeBatch(FetchChangesResponse batch, long requestNanos) {
        double share = progress.recordBatch(
                batch.getAfterVersion(), batch.getThroughVersion(), batch.getSourceAppliedVersion());
        long elapsedNanos = responseNanos - requestNanos + loop.getBusyNanos() - chargedBusyNanos;
        chargedBusyNanos = loop.getBusyNanos();
        if (share == 0) {
            return Duration.ZERO;
        }
        lastProgressMillis = context.getNowMillis();
        if (usesIdleCapacity && context.environment().getCpuUtilization() < MAX_IDLE_UTILIZATION) {
            return Duration.ZERO;
        }
        return context.resources().recoveryThrottle().chargeUnits((long) (share * elapsedNanos), requestNanos);
    }

    /** Asks the peers whether one of them serves and is ahead. Call it periodically. */
    public void checkPeers() {
        if (phase == Phase.INACTIVE || checkRunning) {
            return;
        }
        checkRunning = true;
        List<CompletableFuture<StoreReplicaStatus>> calls = replica.getShard().getReplicasList().stream()
                .filter(peer -> peer.getReplicaId() != replica.getReplicaId())
                .map(peer -> requestStatus(context.environment().getTransport(), peer))
                .toList();
        Futures.collectResults(calls).thenAcceptAsync(this::recordStatuses, loop);
    }

    /** Returns true if a split or the shard's embedding waits for this replica. */
    private boolean isAwaited() {
        ShardDescriptor source = replica.getSourceShard();
        boolean splitting = replica.isTransitionTarget()
                && (source == null || !source.getRange().equals(replica.getRange()));
        return !replica.getShard().getBackfill()
                && (splitting || replica.getShard().getOwnerReplicaId() == replica.getReplicaId());
    }

    /** Completes with an empty status if {@code peer} does not respond. */
    public static CompletableFuture<StoreReplicaStatus> requestStatus(Transport transport, Replica peer) {
        ReplicaRequest request =
                ReplicaRequest.newBuilder().setReplicaId(peer.getReplicaId()).build();
        return transport
                .call(peer.getAddress(), StoreMethods.GET_REPLICA_STATUS, request, PEER_TIMEOUT)
                .exceptionally(_ -> StoreReplicaStatus.getDefaultInstance());
    }

    private void recordStatuses(List<StoreReplicaStatus> statuses) {
        checkRunning = false;
        if (phase != Phase.INACTIVE) {
            // A peer without lag can still miss the changes of its current poll.
            boolean peerServes = statuses.stream()
                    .anyMatch(status -> status.getState() == StoreReplicaStatus.State.SERVING
                            && status.getAppliedVersion() > replica.getAppliedVersion()
                            && (status.getAppliedVersion() >= outageEndVersion || status.getLagMillis() == 0));
            phase = peerServes ? Phase.PEER_SERVES : Phase.NO_PEER_SERVES;
        }
    }
}
