package com.worthwise.vector.embedding;

import com.worthwise.runtime.Futures;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcMethod;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.store.shared.NodeBatcher;
import com.worthwise.vector.message.PullBatchRequest;
import com.worthwise.vector.message.PullBatchResponse;
import com.worthwise.vector.message.PullVectorsRequest;
import com.worthwise.vector.message.PullVectorsResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;

/**
 * Sends the routine pulls of all replicas of a node in one call for each peer node. Those pulls start at the same
 * multiples of their linger, so a short delay collects them. Thread-safe.
 */
public final class PullBatcher {
    public static final RpcMethod<PullBatchRequest, PullBatchResponse> PULL_BATCH =
            new RpcMethod<>(501, "pull_batch", PullBatchRequest.parser(), PullBatchResponse.parser());

    private static final long COLLECTION_INTERVAL_MILLIS = 8;
    private static final int MAX_CHUNK_COUNT = 1024;

    /** A replica that takes longer than its pull's wait and this margin no longer delays the others. */
    private static final Duration RESPONSE_MARGIN = Duration.ofMillis(100);

    private record QueuedPull(PullVectorsRequest request, CompletableFuture<PullVectorsResponse> response) {}

    private final NodeEnvironment environment;
    private final Duration ownerTimeout;
    private final NodeBatcher<QueuedPull> batcher;

    public PullBatcher(NodeEnvironment environment, Duration ownerTimeout) {
        this.environment = environment;
        this.ownerTimeout = ownerTimeout;
        batcher = new NodeBatcher<>(environment, this::sendPulls);
    }

    /** Answers each pull of {@code batch} with {@code handler}. */
    public CompletableFuture<PullBatchResponse> handleBatch(
            PullBatchRequest batch, Function<PullVectorsRequest, CompletableFuture<PullVectorsResponse>> handler) {
        List<CompletableFuture<PullVectorsResponse>> responses = batch.getPullsList().stream()
                .map(pull -> CompletableFuture.completedFuture(pull).thenCompose(handler))
                .toList();
        return Futures.failAfterTimeout(
                        Futures.collectResults(responses),
                        environment.getTimer(),
                        RESPONSE_MARGIN.plusMillis(batch.getPulls(0).getMaxWaitMillis()),
                        () -> new RpcException(RpcStatus.UNAVAILABLE, "a pull exceeded its wait"))
                .handle((_, _) -> {
                    PullBatchResponse.Builder response = PullBatchResponse.newBuilder();
                    for (int index = 0; index < responses.size(); index++) {
                        if (responses.get(index).state() == Future.State.SUCCESS) {
                            response.putResponses(index, responses.get(index).resultNow());
                        }
                    }
                    return response.build();
                });
    }

    CompletableFuture<PullVectorsResponse> sendAlone(String address, PullVectorsRequest request) {
        return environment
                .getTransport()
                .call(address, PullServer.PULL_VECTORS, request, ownerTimeout.plusMillis(request.getMaxWaitMillis()));
    }

    CompletableFuture<PullVectorsResponse> sendInBatch(String address, PullVectorsRequest request) {
        QueuedPull pull = new QueuedPull(request, new CompletableFuture<>());
        batcher.addMessage(address, pull, COLLECTION_INTERVAL_MILLIS);
        return pull.response;
    }

    private void sendPulls(String address, List<QueuedPull> pulls) {
        for (int start = 0, end = 0; start < pulls.size(); start = end) {
            for (int chunkCount = 0; end < pulls.size() && chunkCount < MAX_CHUNK_COUNT; end++) {
                chunkCount += pulls.get(end).request.getChunksCount();
            }
            sendBatch(address, pulls.subList(start, end));
        }
    }

    private void sendBatch(String address, List<QueuedPull> pulls) {

        PullBatchRequest.Builder batch = PullBatchRequest.newBuilder();
        pulls.forEach(pull -> batch.addPulls(pull.request));
        Duration timeout = ownerTimeout.plusMillis(batch.getPulls(0).getMaxWaitMillis());
        environment
                .getTransport()
                .call(address, PULL_BATCH, batch.build(), timeout)
                .whenComplete((response, failure) -> {
                    for (int index = 0; index < pulls.size(); index++) {
                        QueuedPull pull = pulls.get(index);
                        if (failure != null) {
                            pull.response.completeExceptionally(failure);
                        } else if (response.containsResponses(index)) {
                            pull.response.complete(response.getResponsesOrThrow(index));
                        } else {
                            Futures.forwardOutcome(sendAlone(address, pull.request), pull.response);
                        }
                    }
                });
    }
}
