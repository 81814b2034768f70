package com.worthwise.store.text;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.DocumentMatcher;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.ChunkContext;
import com.worthwise.protocol.message.DocumentFilter;
import com.worthwise.protocol.message.DocumentHeader;
import com.worthwise.protocol.message.Freshness;
import com.worthwise.protocol.message.GetContextsRequest;
import com.worthwise.protocol.message.GetContextsResponse;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.protocol.text.DocumentText;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.store.ReadCost;
import com.worthwise.store.ReadOperation;

/** Reads the text around hits. It includes the whitespace between chunks, which no chunk hash covers, so it is read by version. */
record ContextRead(GetContextsRequest request) implements ReadOperation<SearchableTextStore, GetContextsResponse> {
    private static final int MAX_LOOKUP_TEXT_BYTES = 1 << 20;
    private static final int MAX_ATTEMPT_COUNT = 4;

    @Override
    public ByteString getFirstKey() {
        return request.getDocumentsCount() == 0
                ? ByteString.EMPTY
                : request.getDocuments(0).getDocumentKey();
    }

    @Override
    public boolean isWithinRange(KeyRange range) {
        return request.getDocumentsList().stream()
                .allMatch(document -> KeyRanges.containsKey(range, document.getDocumentKey()));
    }

    @Override
    public ReadCost estimateCost(SearchableTextStore store) {
        return request.getTextBytes() > MAX_LOOKUP_TEXT_BYTES ? ReadCost.SHORT_SCAN : ReadCost.LOOKUP;
    }

    @Override
    public DocumentFilter getFilter() {
        return request.getFilter();
    }

    @Override
    public long getMaxResponseBytes() {
        return request.getMaxResponseBytes();
    }

    @Override
    public GetContextsResponse readRows(SearchableTextStore store, Freshness freshness) {
        GetContextsResponse.Builder response = GetContextsResponse.newBuilder().setFreshness(freshness);
        long remainingBytes = request.getMaxResponseBytes();
        for (GetContextsRequest.Document requested : request.getDocumentsList()) {
            GetContextsResponse.Document contexts =
                    readContexts(requested, readDocument(store.getRows(), requested.getDocumentKey()), remainingBytes);
            remainingBytes -= contexts.getSerializedSize();
            response.addDocuments(contexts);
        }
        return response.build();
    }

    /** A read fails if a write of the document overlaps it, and a refusal would make the gateway avoid this replica. */
    private static Change readDocument(TextStore rows, ByteString documentKey) {
        for (int attempt = 1; ; attempt++) {
            try {
                return rows.readDocument(documentKey, true);
            } catch (RpcException e) {
                if (attempt == MAX_ATTEMPT_COUNT) {
                    throw e;
                }
            }
        }
    }

    private GetContextsResponse.Document readContexts(
            GetContextsRequest.Document requested, Change stored, long maxBytes) {
        DocumentHeader header = stored.getHeader();
        boolean textChanged = stored.getTextVersion() > requested.getVersion();
        if (stored.getVersion() < requested.getVersion()
                || (textChanged
                        && !new DocumentMatcher(request.getFilter())
                                .matchesDocument(stored.getReadersList(), header.getAttributesList()))) {
            return GetContextsResponse.Document.getDefaultInstance();
        }
        GetContextsResponse.Document.Builder result = GetContextsResponse.Document.newBuilder();
        if (textChanged) {
            result.getNewerRowBuilder()
                    .setVersion(stored.getVersion())
                    .setChunkList(header.getChunkList())
                    .setTitleAndAttributes(
                            header.toBuilder().clearChunkList().build().toByteString());
        }
        long remainingBytes = maxBytes - result.getNewerRow().getSerializedSize();
        DocumentText text = DocumentText.fromChange(stored);
        ChunkList chunks = text.getChunks();
        for (ByteString hash : requested.getChunkHashesList()) {
            int chunkIndex = chunks.findChunk(ChunkHash.fromBytes(hash));
            int firstIndex = Math.max(0, chunkIndex - request.getContextChunks());
            int lastIndex = Math.min(chunks.getChunkCount() - 1, chunkIndex + request.getContextChunks());
            remainingBytes -= chunkIndex < 0 ? 0 : chunks.getRangeBytes(firstIndex, lastIndex);
            if (remainingBytes < 0) {
                return GetContextsResponse.Document.getDefaultInstance();
            }
            result.addContexts(
                    chunkIndex < 0
                            ? ChunkContext.newBuilder()
                            : ChunkContext.newBuilder()
                                    .setStartByte(chunks.getStartByte(firstIndex))
                                    .setText(UnsafeByteOperations.unsafeWrap(
                                            text.readChunkRange(firstIndex, lastIndex))));
        }
        return result.build();
    }
}
