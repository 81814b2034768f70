package com.worthwise.protocol;

import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.CopyRowsRequest;
import com.worthwise.protocol.message.CopyRowsResponse;
import com.worthwise.protocol.message.EmbeddingState;
import com.worthwise.protocol.message.FindSplitKeyRequest;
import com.worthwise.protocol.message.FindSplitKeyResponse;
import com.worthwise.protocol.message.GetChunkTextsRequest;
import com.worthwise.protocol.message.GetChunkTextsResponse;
import com.worthwise.protocol.message.GetContextsRequest;
import com.worthwise.protocol.message.GetContextsResponse;
import com.worthwise.protocol.message.GetEmbeddingStateRequest;
import com.worthwise.protocol.message.GetMetadataRequest;
import com.worthwise.protocol.message.GetMetadataResponse;
import com.worthwise.protocol.message.GetStoredDocumentRequest;
import com.worthwise.protocol.message.ReplicaRequest;
import com.worthwise.protocol.message.SearchKeywordsRequest;
import com.worthwise.protocol.message.SearchKeywordsResponse;
import com.worthwise.protocol.message.SearchVectorsRequest;
import com.worthwise.protocol.message.SearchVectorsResponse;
import com.worthwise.protocol.message.StoreReplicaStatus;
import com.worthwise.protocol.message.VerifyReplicaRequest;
import com.worthwise.protocol.message.VerifyReplicaResponse;
import com.worthwise.runtime.rpc.RpcMethod;

/** The remote procedures of a node with a store role. The replica ID in a request selects the store. */
public final class StoreMethods {
    public static final int MAX_DEFERRED_CHUNK_COUNT = 1024;

    /** From this {@code max_response_bytes}, a store refuses a read while its other large responses exceed a budget. */
    public static final long MIN_CHARGED_RESPONSE_BYTES = 2 << 20;

    /** The most documents with rejected chunks that a verification names. */
    public static final int MAX_REJECTED_DOCUMENT_COUNT = 100;

    /** Metadata store. */
    public static final RpcMethod<GetMetadataRequest, GetMetadataResponse> GET_METADATA = new RpcMethod<>(
            601, "get_metadata", new CopyingParser<>(GetMetadataRequest.parser()), GetMetadataResponse.parser());

    /** Text store. */
    public static final RpcMethod<GetChunkTextsRequest, GetChunkTextsResponse> GET_CHUNK_TEXTS =
            new RpcMethod<>(602, "get_chunk_texts", GetChunkTextsRequest.parser(), GetChunkTextsResponse.parser());

    /** Text store. */
    public static final RpcMethod<SearchKeywordsRequest, SearchKeywordsResponse> SEARCH_KEYWORDS = new RpcMethod<>(
            640,
            "search_keywords",
            new CopyingParser<>(SearchKeywordsRequest.parser()),
            SearchKeywordsResponse.parser());

    /** Text store, in any state. The log asks for a document that none of its replicas can read. */
    public static final RpcMethod<GetStoredDocumentRequest, Change> GET_STORED_DOCUMENT =
            new RpcMethod<>(670, "get_stored_document", GetStoredDocumentRequest.parser(), Change.parser());

    /** Vector store. */
    public static final RpcMethod<SearchVectorsRequest, SearchVectorsResponse> SEARCH_VECTORS = new RpcMethod<>(
            603, "search_vectors", new CopyingParser<>(SearchVectorsRequest.parser()), SearchVectorsResponse.parser());

    /** Text store. */
    public static final RpcMethod<GetContextsRequest, GetContextsResponse> GET_CONTEXTS = new RpcMethod<>(
            760, "get_contexts", new CopyingParser<>(GetContextsRequest.parser()), GetContextsResponse.parser());

    /** Vector store. */
    public static final RpcMethod<GetEmbeddingStateRequest, EmbeddingState> GET_EMBEDDING_STATE =
            new RpcMethod<>(761, "get_embedding_state", GetEmbeddingStateRequest.parser(), EmbeddingState.parser());

    /** Any store. */
    public static final RpcMethod<VerifyReplicaRequest, VerifyReplicaResponse> VERIFY_REPLICA =
            new RpcMethod<>(403, "verify_replica", VerifyReplicaRequest.parser(), VerifyReplicaResponse.parser());

    /** Any store. */
    public static final RpcMethod<FindSplitKeyRequest, FindSplitKeyResponse> FIND_SPLIT_KEY =
            new RpcMethod<>(404, "find_split_key", FindSplitKeyRequest.parser(), FindSplitKeyResponse.parser());

    /** Any store. Returns the status now, whereas a heartbeat can be old. */
    public static final RpcMethod<ReplicaRequest, StoreReplicaStatus> GET_REPLICA_STATUS =
            new RpcMethod<>(405, "get_replica_status", ReplicaRequest.parser(), StoreReplicaStatus.parser());

    /** Any store. The replica must have caught up, and may be retired. */
    public static final RpcMethod<CopyRowsRequest, CopyRowsResponse> COPY_ROWS =
            new RpcMethod<>(407, "copy_rows", CopyRowsRequest.parser(), CopyRowsResponse.parser());

    private StoreMethods() {}
}
