package com.worthwise.gateway.document;

import com.google.protobuf.ByteString;
import com.worthwise.gateway.http.Admission;
import com.worthwise.gateway.partition.PartitionReader;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.GetDocumentRequest;
import com.worthwise.protocol.message.GetDocumentResponse;
import com.worthwise.routing.node.NodeContext;
import java.util.concurrent.CompletableFuture;

/** Reads documents from the log, within the memory of their requests. Thread-safe. */
public final class LogReader {
    private static final int TYPICAL_DOCUMENT_BYTES = 32 << 10;

    private final PartitionReader reader;

    public LogReader(NodeContext context) {
        reader = new PartitionReader(context);
    }

    /** Reads the document with {@code key} linearizably, and charges it to {@code admission}. */
    public CompletableFuture<GetDocumentResponse> readDocument(ByteString key, Admission admission) {
        return readDocument(key, admission, TYPICAL_DOCUMENT_BYTES);
    }

    /** Reserves the memory before the document arrives, and asks again if the document is larger. */
    private CompletableFuture<GetDocumentResponse> readDocument(ByteString key, Admission admission, long maxBytes) {
        admission.reserveBytes(maxBytes);
        return reader.readLargeResponse(
                        key,
                        LogMethods.GET_DOCUMENT,
                        route -> GetDocumentRequest.newBuilder()
                                .setPartitionId(route.getPartitionId())
                                .setDocumentKey(key)
                                .setMaxBytes(maxBytes)
                                .build())
                .thenCompose(response -> response.getRequiredBytes() == 0
                        ? CompletableFuture.completedFuture(response)
                        : readDocument(key, admission, response.getRequiredBytes() * 5 / 4));
    }
}
