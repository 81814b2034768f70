package com.worthwise.consensus.host;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.message.FetchStateRequest;
import com.worthwise.consensus.message.FetchStateResponse;
import com.worthwise.consensus.message.ReportRequest;
import com.worthwise.consensus.replica.ConsensusMethods;
import com.worthwise.consensus.replica.ReplicaContext;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps several requests of a state copy in flight, spread over the peers that answer. Each request costs its source many
 * dependent disk reads, so one at a time leaves both disks idle. Confined to the replica's event loop.
 */
final class CopyPipeline {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(15);
    private static final int MAX_REQUEST_COUNT = 8;

    /** With large rows, the latest response's size lowers the request count so that the responses take about this much. */
    private static final int MAX_BUFFERED_BYTES = 8 << 20;

    private final ReplicaContext context;
    private final Map<ByteString, CompletableFuture<FetchStateResponse>> prefetchesByRequest = new HashMap<>();
    private final Set<String> probedAddresses = new HashSet<>();
    private final List<String> responsiveAddresses = new ArrayList<>();
    private int prefetchCount;
    private int lastResponseBytes = 1;

    CopyPipeline(ReplicaContext context) {
        this.context = context;
        probedAddresses.add(context.self().getAddress());
    }

    /** Uses each of {@code addresses} for prefetching once it has answered. In a repair, one member never does. */
    void addSources(Collection<String> addresses) {
        ReportRequest probe =
                ReportRequest.newBuilder().setGroupId(context.groupId()).build();
        for (String address : addresses) {
            if (probedAddresses.add(address)) {
                Futures.handleOnLoop(
                        context.getTransport().call(address, ConsensusMethods.GET_REPORT, probe, CALL_TIMEOUT),
                        context.loop(),
                        _ -> responsiveAddresses.add(address),
                        _ -> {});
            }
        }
    }

    /**
     * Returns the response to the first of {@code copyRequests}, from {@code address} unless a prefetch of it succeeds, and
     * prefetches the following ones.
     */
    CompletableFuture<FetchStateResponse> fetchFirst(
            String address, FetchStateRequest header, List<ByteString> copyRequests) {
        prefetchesByRequest.keySet().retainAll(copyRequests);
        ByteString first = copyRequests.getFirst();
        CompletableFuture<FetchStateResponse> prefetch = prefetchesByRequest.remove(first);
        CompletableFuture<FetchStateResponse> response = prefetch == null
                ? sendRequest(address, header, first)
                : prefetch.exceptionallyCompose(_ -> sendRequest(address, header, first));
        int requestCount =
                Math.min(MAX_BUFFERED_BYTES / lastResponseBytes, Math.min(MAX_REQUEST_COUNT, copyRequests.size()));
        for (int index = 1; index < requestCount; index++) {
            prefetchesByRequest.computeIfAbsent(
                    copyRequests.get(index), request -> sendRequest(selectSource(address), header, request));
        }
        return response;
    }

    private String selectSource(String fallbackAddress) {
        return responsiveAddresses.isEmpty()
                ? fallbackAddress
                : responsiveAddresses.get(Math.floorMod(prefetchCount++, responsiveAddresses.size()));
    }

    /** Thread-safe. */
    private CompletableFuture<FetchStateResponse> sendRequest(
            String address, FetchStateRequest header, ByteString copyRequest) {
        CompletableFuture<FetchStateResponse> call = context.getTransport()
                .call(
                        address,
                        ConsensusMethods.FETCH_STATE,
                        header.toBuilder().setCopyRequest(copyRequest).build(),
                        CALL_TIMEOUT);
        Futures.handleOnLoop(
                call,
                context.loop(),
                response -> lastResponseBytes = Math.max(1, response.getSerializedSize()),
                failure -> {
                    // A follower that is slightly behind refuses at once, which costs little.
                    if (RpcException.fromFailure(failure).getStatus() != RpcStatus.UNAVAILABLE) {
                        responsiveAddresses.remove(address);
                    }
                });
        return call;
    }
}
