package com.worthwise.gateway.partition;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.CheckVersionsRequest;
import com.worthwise.protocol.message.CheckVersionsResponse;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.routing.NodeContext;
import com.worthwise.routing.PartitionRoute;
import com.worthwise.routing.PartitionRouter;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcMethod;
import com.worthwise.runtime.rpc.RpcStatus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Makes linearizable reads at the leader of a key's partition, through redirects and elections. Thread-safe. */
public final class PartitionReader {
    /** The timeout of a read for a request that has no timeout parameter. */
    public static final long DEFAULT_TIMEOUT_MILLIS = 5000;

    /** Short at first, to leave a paused leader quickly. It doubles, so that a slow leader still gets to answer. */
    private static final long FIRST_ATTEMPT_TIMEOUT_MILLIS = 200;

    /** Under overload the first timeout follows the recent latency, because each retry would add to the load. */
    private static final int TIMEOUT_LATENCY_FACTOR = 4;

    private static final long LATENCY_LIFETIME_MILLIS = 1000;
    private static final double LATENCY_SMOOTHING = 1.0 / 16;
    private static final int ATTEMPTS_PER_TIMEOUT_STEP = 5;
    private static final Duration RETRY_DELAY = Duration.ofMillis(20);

    private final NodeEnvironment environment;
    private final PartitionRouter router;

    // A hint, so a lost update does no harm.
    private volatile double meanLatencyMillis;
    private volatile long latencyExpiryMillis = Long.MIN_VALUE;

    public PartitionReader(NodeContext context) {
        environment = context.environment();
        router = context.router();
    }

    /** Reads the workspace's state and the versions of {@code documentKeys}, and learns of a newer descriptor. */
    public CompletableFuture<CheckVersionsResponse> checkVersions(
            ByteString workspaceKey, List<ByteString> documentKeys, long timeoutMillis) {
        return readFromLeader(workspaceKey, LogMethods.CHECK_VERSIONS, timeoutMillis, route -> {
                    PartitionDescriptor known = route.getDescriptor();
                    return CheckVersionsRequest.newBuilder()
                            .setPartitionId(route.getPartitionId())
                            .setWorkspaceKey(workspaceKey)
                            .addAllDocumentKeys(documentKeys)
                            .setKnownEpoch(known == null ? 0 : known.getEpoch())
                            .build();
                })
                .thenApply(response -> {
                    if (response.hasPartition()) {
                        router.learnDescriptor(response.getPartition());
                    }
                    return response;
                });
    }

    /** Sends the idempotent request that {@code createRequest} builds for the current route of {@code key}. */
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> readFromLeader(
            ByteString key, RpcMethod<Q, R> method, long timeoutMillis, Function<PartitionRoute, Q> createRequest) {
        long startMillis = environment.getClock().getMonotonicMillis();
        long attemptTimeoutMillis = Math.max(
                FIRST_ATTEMPT_TIMEOUT_MILLIS, (long) (TIMEOUT_LATENCY_FACTOR * getRecentLatencyMillis(startMillis)));
        return readUntilDeadline(key, method, createRequest, attemptTimeoutMillis, startMillis + timeoutMillis)
                .thenApply(response -> {
                    recordLatency(startMillis);
                    return response;
                });
    }

    private double getRecentLatencyMillis(long nowMillis) {
        return nowMillis < latencyExpiryMillis ? meanLatencyMillis : 0;
    }

    private void recordLatency(long startMillis) {
        long nowMillis = environment.getClock().getMonotonicMillis();
        double previousMillis = getRecentLatencyMillis(nowMillis);
        meanLatencyMillis = previousMillis + LATENCY_SMOOTHING * ((double) (nowMillis - startMillis) - previousMillis);
        latencyExpiryMillis = nowMillis + LATENCY_LIFETIME_MILLIS;
    }

    private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> readUntilDeadline(
            ByteString key,
            RpcMethod<Q, R> method,
            Function<PartitionRoute, Q> createRequest,
            long attemptTimeoutMillis,
            long deadlineMillis) {
        return router.callWithRoute(key, route -> {
                    long timeoutMillis = Math.min(
                            ATTEMPTS_PER_TIMEOUT_STEP * attemptTimeoutMillis, getRemainingMillis(deadlineMillis));
                    return route.getClient()
                            .callLeader(
                                    method,
                                    createRequest.apply(route),
                                    Duration.ofMillis(attemptTimeoutMillis),
                                    Duration.ofMillis(timeoutMillis));
                })
                .exceptionallyCompose(failure -> {
                    if (RpcException.fromFailure(failure).getStatus() == RpcStatus.OVERLOADED
                            || getRemainingMillis(deadlineMillis) <= 2 * RETRY_DELAY.toMillis()) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    long nextTimeoutMillis = Math.min(2 * attemptTimeoutMillis, DEFAULT_TIMEOUT_MILLIS);
                    return Futures.createDelay(environment.getTimer(), RETRY_DELAY)
                            .thenCompose(_ ->
                                    readUntilDeadline(key, method, createRequest, nextTimeoutMillis, deadlineMillis));
                });
    }

    private long getRemainingMillis(long deadlineMillis) {
        return Math.max(1, deadlineMillis - environment.getClock().getMonotonicMillis());
    }
}
