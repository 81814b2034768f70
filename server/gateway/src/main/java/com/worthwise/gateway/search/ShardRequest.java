package com.worthwise.gateway.search;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.worthwise.protocol.StoreMethods;
import com.worthwise.protocol.message.ChunkReference;
import com.worthwise.protocol.message.DocumentFilter;
import com.worthwise.protocol.message.Freshness;
import com.worthwise.protocol.message.GetChunkTextsRequest;
import com.worthwise.protocol.message.GetChunkTextsResponse;
import com.worthwise.protocol.message.GetMetadataRequest;
import com.worthwise.protocol.message.GetMetadataResponse;
import com.worthwise.protocol.message.ReadTarget;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.SearchKeywordsRequest;
import com.worthwise.protocol.message.SearchKeywordsResponse;
import com.worthwise.protocol.message.SearchVectorsRequest;
import com.worthwise.protocol.message.SearchVectorsResponse;
import com.worthwise.runtime.rpc.RpcMethod;
import java.util.List;
import java.util.function.Function;

/** One kind of read from a store shard, to be sent to any of its replicas. A {@code longRunning} one is not hedged for being slow. */
record ShardRequest<Q extends MessageLite, R extends MessageLite>(
        RpcMethod<Q, R> method,
        Function<ReadTarget, Q> createRequest,
        Function<R, Freshness> getFreshness,
        boolean longRunning) {

    static ShardRequest<SearchVectorsRequest, SearchVectorsResponse> forVectors(SearchVectorsRequest template) {
        return new ShardRequest<>(
                StoreMethods.SEARCH_VECTORS,
                target -> template.toBuilder().setTarget(target).build(),
                SearchVectorsResponse::getFreshness,
                template.getExact());
    }

    static ShardRequest<SearchKeywordsRequest, SearchKeywordsResponse> forKeywords(
            Function<ReadTarget, SearchKeywordsRequest> createRequest) {
        return new ShardRequest<>(
                StoreMethods.SEARCH_KEYWORDS, createRequest, SearchKeywordsResponse::getFreshness, false);
    }

    /** Returns a read that asks a shard of {@code store} for nothing but its freshness. */
    static ShardRequest<?, ?> forFreshness(Role store, ByteString workspaceKey, int timeoutMillis) {
        return switch (store) {
            case VECTOR ->
                forVectors(SearchVectorsRequest.newBuilder()
                        .setWorkspaceKey(workspaceKey)
                        .setTimeoutMillis(timeoutMillis)
                        .build());
            case METADATA -> forMetadata(List.of(), DocumentFilter.getDefaultInstance(), 0);
            case TEXT -> forTexts(List.of());
            default -> throw new IllegalArgumentException("role " + store + " is not a store");
        };
    }

    static ShardRequest<GetMetadataRequest, GetMetadataResponse> forMetadata(
            List<ByteString> documentKeys, DocumentFilter filter, long maxResponseBytes) {
        return new ShardRequest<>(
                StoreMethods.GET_METADATA,
                target -> GetMetadataRequest.newBuilder()
                        .setTarget(target)
                        .addAllDocumentKeys(documentKeys)
                        .setFilter(filter)
                        .setMaxResponseBytes(maxResponseBytes)
                        .build(),
                GetMetadataResponse::getFreshness,
                false);
    }

    static ShardRequest<GetChunkTextsRequest, GetChunkTextsResponse> forTexts(List<ChunkReference> chunks) {
        return new ShardRequest<>(
                StoreMethods.GET_CHUNK_TEXTS,
                target -> GetChunkTextsRequest.newBuilder()
                        .setTarget(target)
                        .addAllChunks(chunks)
                        .build(),
                GetChunkTextsResponse::getFreshness,
                false);
    }
}
