package com.worthwise.client.model;

import java.util.List;

/** {@code rejectedDocuments} has the first 100 documents whose chunks {@link Freshness#rejectedChunkCount} counts. */
public record Workspace(
        long documentCount, long chunkCount, Freshness freshness, List<RejectedDocument> rejectedDocuments) {
    /** A document with {@code chunkCount} chunks that have no vector, because the embedder refuses them. */
    public record RejectedDocument(String documentId, int chunkCount) {}
}
