package com.worthwise.gateway;

import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.ApiRequest;
import com.worthwise.gateway.http.RequestTrace;
import com.worthwise.gateway.search.SearchApi;
import com.worthwise.protocol.message.RunSearchRequest;
import com.worthwise.protocol.message.RunSearchResponse;
import com.worthwise.protocol.message.SearchDurations;
import com.worthwise.protocol.text.PageText;
import com.worthwise.runtime.http.HttpResponse;
import com.worthwise.runtime.memory.FairPool;
import com.worthwise.runtime.rpc.RpcHandler;
import java.util.concurrent.CompletableFuture;

/** Admits and runs the searches that other gateways forward. Thread-safe. */
final class ForwardedSearchHandler implements RpcHandler<RunSearchRequest, RunSearchResponse> {
    private final SearchApi search;
    private final AdmissionPool readPool;
    private final FairPool memoryPool;

    ForwardedSearchHandler(SearchApi search, AdmissionPool readPool, FairPool memoryPool) {
        this.search = search;
        this.readPool = readPool;
        this.memoryPool = memoryPool;
    }

    @Override
    public CompletableFuture<RunSearchResponse> handleRequest(RunSearchRequest message) {
        FairPool.Lease memory = memoryPool.openLease();
        memory.setAmount(message.getBody().size());
        ApiRequest request = ApiRequest.ofForwardedBody(
                message.getWorkspaceId(),
                message.getBody().toByteArray(),
                new RequestTrace(message.getRequestId(), message.getTraceparent()));
        return CompletableFuture.completedFuture(message)
                .thenCompose(_ -> runSearch(message, request, memory))
                .handle((response, failure) -> {
                    memory.close();
                    RunSearchResponse.Builder result = RunSearchResponse.newBuilder()
                            .setCatchingUp(search.isCatchingUp(message.getWorkspaceId()))
                            .setPartitionEpoch(search.getPartitionEpoch(message.getWorkspaceId()));
                    SearchDurations durations = request.getTiming().getDurations();
                    if (durations != null) {
                        result.setDurations(durations);
                    }
                    if (failure != null) {
                        ApiException error = ApiException.fromFailure(failure);
                        result.setErrorCode(error.getCode().name()).setErrorDetail(String.valueOf(error.getMessage()));
                    } else if (response.getBodyLength() <= message.getMaxResponseBytes()) {
                        if (message.getPrefersPlainBody()) {
                            result.setPlainBody(UnsafeByteOperations.unsafeWrap(response.body()));
                        } else {
                            result.setCompressedBody(PageText.compressText(response.body()));
                        }
                    }
                    return result.build();
                });
    }

    private CompletableFuture<HttpResponse> runSearch(
            RunSearchRequest message, ApiRequest request, FairPool.Lease memory) {
        AdmissionPool.Permit permit = readPool.admitRequest(message.getWorkspaceId(), memory);
        request.setAdmission(permit);
        return CompletableFuture.completedFuture(request)
                .thenCompose(_ -> search.runForwardedSearch(request, message.getTimeoutMillis()))
                .whenComplete((_, _) -> permit.release());
    }
}
