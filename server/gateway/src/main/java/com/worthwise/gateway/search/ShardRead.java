package com.worthwise.gateway.search;

import com.google.protobuf.MessageLite;
import com.worthwise.gateway.metrics.GatewayMetrics;
import com.worthwise.protocol.message.ReadTarget;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One read from a shard, with failover and hedging between its replicas.
 *
 * <p>It ends with the first response whose freshness reaches {@code minVersion}. At the deadline it ends with the
 * freshest response so far, or with none. It fails only with MOVED. A replica has at most one attempt running. The state
 * is guarded by this object's lock, which is never held while calling out.
 */
final class ShardRead<Q extends MessageLite, R extends MessageLite> {
    /** How long a replica waits for {@code minVersion} in one attempt. */
    private static final int MAX_WAIT_MILLIS = 200;

    /** A read may wait for a thread for half of its time, which leaves time for another replica, or for this long. */
    private static final int MIN_QUEUE_MILLIS = 100;

    /** A responsive node gets this many hedge delays before a budgeted hedge. */
    private static final int SLOW_READ_DELAY_COUNT = 2;

    private static final long DESCRIPTOR_REFRESH_MILLIS = 250;

    private final ShardPlan plan;
    private final SearchContext context;
    private final ReplicaSelector selector;
    private final ReadLatencies latencies;
    private final ShardDescriptor shard;
    private final ShardRequest<Q, R> request;
    private final long minVersion;
    private final long deadlineMillis;
    private final long startMillis;
    private final List<Attempts> replicas = new ArrayList<>();
    private final CompletableFuture<ShardAnswer<R>> result = new CompletableFuture<>();

    private volatile boolean probing;
    private long nextRefreshMillis;
    private @Nullable R freshestResponse;
    private long freshestVersion;
    private @Nullable RpcException lastFailure;

    /** The attempts at one replica. */
    private static final class Attempts {
        final Replica replica;
        boolean started;
        boolean running;
        boolean overloaded;
        boolean lagging;
        long sentMillis;

        Attempts(Replica replica) {
            this.replica = replica;
        }
    }

    ShardRead(ShardPlan plan, ShardDescriptor shard, ShardRequest<Q, R> request, long minVersion, long deadlineMillis) {
        this.plan = plan;
        this.shard = shard;
        this.request = request;
        this.minVersion = minVersion;
        this.deadlineMillis = deadlineMillis;
        context = plan.context();
        selector = context.selector();
        startMillis = context.getNowMillis();
        nextRefreshMillis = startMillis + DESCRIPTOR_REFRESH_MILLIS;
        latencies = context.getLatencies(request.method());
        List<Replica> ordered = context.prefersLocalReplicas()
                ? selector.orderReplicasFrom(context.environment().getAddress(), shard, plan.workspaceKey(), latencies)
                : selector.orderReplicas(shard, plan.workspaceKey(), latencies);
        if (ordered.isEmpty() || !isHedgedByForwarder(ordered.getFirst())) {
            selector.addHedgeCredit();
        }
        for (Replica replica : ordered) {
            replicas.add(new Attempts(replica));
        }
    }

    CompletableFuture<ShardAnswer<R>> start() {
        scheduleCheck();
        sendAttempt(claimReplica(false));
        if (replicas.size() > 1
                && !request.longRunning()
                && !isHedgedByForwarder(replicas.getFirst().replica)
                && selector.needsDuplicateRead(replicas.getFirst().replica, replicas.get(1).replica, latencies)) {
            sendAttempt(claimReplica(false));
        }
        return result;
    }

    /** Asks every replica once, only to update the selector. */
    void startProbe() {
        probing = true;
        for (Attempts attempts = claimReplica(false); attempts != null; attempts = claimReplica(false)) {
            callReplica(attempts);
        }
    }

    /** Returns the first replica that was not tried, or with {@code mayRepeat} the one that has been idle longest. */
    private synchronized @Nullable Attempts claimReplica(boolean mayRepeat) {
        Attempts chosen = null;
        for (Attempts attempts : replicas) {
            if (!attempts.started) {
                chosen = attempts;
                break;
            }
            if (mayRepeat && !attempts.running && (chosen == null || attempts.sentMillis < chosen.sentMillis)) {
                chosen = attempts;
            }
        }
        if (chosen != null) {
            chosen.started = true;
            chosen.running = true;
            chosen.sentMillis = context.getNowMillis();
        }
        return chosen;
    }

    private void sendAttempt(@Nullable Attempts attempts) {
        if (attempts != null && !result.isDone()) {
            callReplica(attempts);
        }
    }

    private void callReplica(Attempts attempts) {
        long remainingMillis = Math.max(1, deadlineMillis - context.getNowMillis());
        ReadTarget target = ReadTarget.newBuilder()
                .setReplicaId(attempts.replica.getReplicaId())
                .setShardEpoch(shard.getEpoch())
                .setMinVersion(minVersion)
                .setMaxWaitMillis((int) Math.min(MAX_WAIT_MILLIS, remainingMillis / 2))
                .setMaxQueueMillis((int) Math.max(MIN_QUEUE_MILLIS, remainingMillis / 2))
                .build();
        CompletableFuture<R> call = context.environment()
                .getTransport()
                .call(
                        attempts.replica.getAddress(),
                        request.method(),
                        request.createRequest().apply(target),
                        Duration.ofMillis(remainingMillis));
        selector.trackRead(attempts.replica, call).whenComplete((response, failure) -> {
            if (failure == null) {
                handleResponse(attempts, response);
            } else {
                handleFailure(attempts, RpcException.fromFailure(failure));
            }
        });
    }

    private void handleResponse(Attempts attempts, R response) {
        selector.recordResponse(attempts.replica);
        long version = request.getFreshness().apply(response).getVersion();
        boolean sufficient = version >= minVersion;
        synchronized (this) {
            attempts.running = false;
            if (minVersion == 0 && !request.longRunning()) {
                latencies.recordResponse(attempts.replica.getAddress(), attempts.sentMillis, result.isDone());
            }
            attempts.lagging = !sufficient;
            if (freshestResponse == null || version > freshestVersion) {
                freshestResponse = response;
                freshestVersion = version;
            }
            avoidOvertakenReplicas();
        }
        if (sufficient && probing) {
            selector.restoreReplica(attempts.replica);
        } else if (sufficient) {
            finishRead();
        } else {
            sendAttempt(claimReplica(false));
        }
    }

    /** A replica lags if it waited in vain for a version that another replica has. */
    private void avoidOvertakenReplicas() {
        if (minVersion > 0 && freshestVersion >= minVersion) {
            for (Attempts attempts : replicas) {
                if (attempts.lagging && !attempts.running) {
                    selector.avoidReplica(attempts.replica);
                }
            }
        }
    }

    private void handleFailure(Attempts attempts, RpcException failure) {
        switch (failure.getStatus()) {
            case MOVED -> {
                result.completeExceptionally(failure);
                return;
            }
            case UNREACHABLE, CONNECTION_LOST -> selector.recordSilence(attempts.replica.getAddress());
            case UNAVAILABLE -> selector.recordRefusal(attempts.replica);
            case OVERLOADED -> context.history().recordRefusal(plan.workspaceKey(), context.getNowMillis());
            case INTERNAL -> selector.avoidReplica(attempts.replica);
            default -> {}
        }
        boolean allOverloaded;
        synchronized (this) {
            attempts.running = false;
            attempts.overloaded = failure.getStatus() == RpcStatus.OVERLOADED;
            // A timeout after a refusal for overload has the same cause.
            if (failure.getStatus() != RpcStatus.TIMEOUT
                    || lastFailure == null
                    || lastFailure.getStatus() != RpcStatus.OVERLOADED) {
                lastFailure = failure;
            }
            allOverloaded = replicas.stream().allMatch(other -> other.overloaded);
        }
        if (allOverloaded) {
            finishRead();
        } else {
            sendAttempt(claimReplica(false));
        }
    }

    private void scheduleCheck() {
        context.checkTimer().scheduleCheck(result, deadlineMillis, this::checkProgress);
    }

    private void checkProgress() {
        long nowMillis = context.getNowMillis();
        if (plan.isOutdated(shard)) {
            result.completeExceptionally(ShardPlan.createMovedFailure());
        } else if (nowMillis >= deadlineMillis) {
            if (!hasResponse()) {
                context.router().refreshDescriptor(plan.route());
            }
            finishRead();
        } else {
            scheduleCheck();
            if (nowMillis >= nextRefreshMillis && !hasResponse()) {
                // Every replica may have been replaced, and then nobody is left to answer MOVED.
                nextRefreshMillis = nowMillis + DESCRIPTOR_REFRESH_MILLIS;
                context.router().refreshDescriptor(plan.route());
            }
            if (needsAnotherAttempt(nowMillis)) {
                sendAttempt(claimReplica(true));
            }
        }
    }

    private synchronized boolean needsAnotherAttempt(long nowMillis) {
        long delayMillis = latencies.getHedgeDelayMillis();
        int runningCount = 0;
        boolean responsive = false;
        for (Attempts attempts : replicas) {
            if (!attempts.running) {
                continue;
            }
            if (minVersion == 0 && isHedgedByForwarder(attempts.replica)) {
                return false;
            }
            runningCount++;
            long allowedMillis = minVersion == 0 ? delayMillis : delayMillis + MAX_WAIT_MILLIS;
            if (nowMillis - attempts.sentMillis < allowedMillis
                    || isHedgedByForwarder(attempts.replica)
                    || selector.hasRespondedSince(attempts.replica, nowMillis - delayMillis)) {
                responsive = true;
            } else {
                selector.recordSilence(attempts.replica.getAddress());
            }
        }
        if (runningCount == 0 || runningCount == replicas.size()) {
            return runningCount == 0;
        }
        if (minVersion > 0) {
            // A read that waits for a version asks every replica, because any of them can get there first.
            return true;
        }
        boolean due = !responsive
                || (!request.longRunning() && nowMillis - startMillis >= SLOW_READ_DELAY_COUNT * delayMillis);
        boolean hedged = due && (selector.tryAcquireHedge(!responsive) || (!responsive && isWaitingForOutage()));
        if (hedged) {
            context.metrics().countEvent(GatewayMetrics.Event.HEDGED_READ);
        }
        return hedged;
    }

    /** The whole search is hedged if this node is slow, and a hedge of each of its reads would multiply that. */
    private boolean isHedgedByForwarder(Replica replica) {
        return context.prefersLocalReplicas()
                && replica.getAddress().equals(context.environment().getAddress());
    }

    /** A read that waits for a node in an outage is hedged even without budget. */
    private boolean isWaitingForOutage() {
        return replicas.stream().anyMatch(attempts -> attempts.running && selector.isInOutage(attempts.replica));
    }

    private synchronized boolean hasResponse() {
        return freshestResponse != null;
    }

    private void finishRead() {
        ShardAnswer<R> answer;
        synchronized (this) {
            if (freshestResponse == null) {
                answer = new ShardAnswer<>(
                        shard, null, selector.getLastFreshness(shard, plan.workspaceKey()), lastFailure);
            } else {
                answer = new ShardAnswer<>(
                        shard, freshestResponse, request.getFreshness().apply(freshestResponse), null);
                selector.recordFreshness(shard, plan.workspaceKey(), answer.freshness());
            }
        }
        if (result.complete(answer) && answer.response() != null && !probing && selector.hasAvoidedReplica(shard)) {
            plan.probeReplicas(shard, answer.freshness().getVersion());
        }
    }
}
