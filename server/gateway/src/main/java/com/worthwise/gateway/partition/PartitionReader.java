package com.worthwise.gateway.partition;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.CheckVersionsRequest;
import com.worthwise.protocol.message.CheckVersionsResponse;
import com.worthwise.protocol.message.ReadConfirmation;
import com.worthwise.routing.PartitionRoute;
import com.worthwise.routing.PartitionRouter;
import com.worthwise.routing.node.NodeContext;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcMethod;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.timing.RetryPolicy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Makes linearizable reads at the leader of a key's partition, through redirects and elections. Thread-safe. */
public final class PartitionReader {
    /** The timeout of a read for a request that has no timeout parameter. */
    public static final long DEFAULT_TIMEOUT_MILLIS = 5000;

    /** After this long, a request or its response is assumed to be lost. */
    private static final long ATTEMPT_TIMEOUT_MILLIS = 2000;

    private final NodeEnvironment environment;
    private final PartitionRouter router;

    public PartitionReader(NodeContext context) {
        environment = context.environment();
        router = context.router();
    }

    /** Reads the workspace's state and the versions of {@code documentKeys}, and learns of a newer descriptor. */
    public CompletableFuture<CheckVersionsResponse> checkVersions(
            ByteString workspaceKey, List<ByteString> documentKeys, List<Long> candidateVersions, long timeoutMillis) {
        return checkVersions(
                workspaceKey,
                documentKeys,
                candidateVersions,
                router.createReadConfirmation(workspaceKey),
                timeoutMillis);
    }

    /** The same, for a read that began before {@code confirmation} was created. */
    public CompletableFuture<CheckVersionsResponse> checkVersions(
            ByteString workspaceKey,
            List<ByteString> documentKeys,
            List<Long> candidateVersions,
            ReadConfirmation confirmation,
            long timeoutMillis) {
        return readFromLeader(workspaceKey, LogMethods.CHECK_VERSIONS, timeoutMillis, route -> {
                    return CheckVersionsRequest.newBuilder()
                            .setPartitionId(route.getPartitionId())
                            .setWorkspaceKey(workspaceKey)
                            .addAllDocumentKeys(documentKeys)
                            .addAllCandidateVersions(candidateVersions)
                            .setConfirmation(confirmation)
                            .setWallClockMillis(environment.getClock().getWallClockMillis())
                            .setKnownEpoch(route.getDescriptorEpoch())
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
        return readUntilDeadline(
                key,
                method,
                createRequest,
                environment.getClock().getMonotonicMillis() + timeoutMillis,
                ATTEMPT_TIMEOUT_MILLIS,
                1);
    }

    /** The same with the default timeout, for a request that is too costly to send again just because it is slow. */
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> readLargeResponse(
            ByteString key, RpcMethod<Q, R> method, Function<PartitionRoute, Q> createRequest) {
        long deadlineMillis = environment.getClock().getMonotonicMillis() + DEFAULT_TIMEOUT_MILLIS;
        return readUntilDeadline(key, method, createRequest, deadlineMillis, DEFAULT_TIMEOUT_MILLIS, 1);
    }

    private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> readUntilDeadline(
            ByteString key,
            RpcMethod<Q, R> method,
            Function<PartitionRoute, Q> createRequest,
            long deadlineMillis,
            long attemptTimeoutMillis,
            int attemptNumber) {
        return router.callWithRoute(key, route -> {
                    long timeoutMillis = Math.min(attemptTimeoutMillis, getRemainingMillis(deadlineMillis));
                    return route.getClient()
                            .readFromLeader(method, createRequest.apply(route), Duration.ofMillis(timeoutMillis));
                })
                .exceptionallyCompose(failure -> {
                    Duration delay = RetryPolicy.FOREGROUND.getDelay(attemptNumber);
                    if (RpcException.fromFailure(failure).getStatus() == RpcStatus.OVERLOADED
                            || getRemainingMillis(deadlineMillis) <= 2 * delay.toMillis()) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    return Futures.createDelay(environment.getTimer(), delay)
                            .thenCompose(_ -> readUntilDeadline(
                                    key,
                                    method,
                                    createRequest,
                                    deadlineMillis,
                                    attemptTimeoutMillis,
                                    attemptNumber + 1));
                });
    }

    private long getRemainingMillis(long deadlineMillis) {
        return Math.max(1, deadlineMillis - environment.getClock().getMonotonicMillis());
    }
}
