package com.worthwise.client.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of a search.
 *
 * @param partial true if a shard did not answer in time, or dropped candidates could not be replaced
 * @param embedder the model of the query and of all hits, or null in the mode keyword
 * @param requestId the header {@code X-Request-Id}, by which the gateway logs a slow search
 * @param serverTiming the header {@code Server-Timing}: the milliseconds of each phase
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record SearchResponse(
        List<Hit> hits,
        Freshness freshness,
        boolean partial,
        @Nullable String embedder,
        @Nullable Explanation explanation,
        @Nullable String requestId,
        @Nullable Map<String, Double> serverTiming) {
    public SearchResponse(List<Hit> hits, Freshness freshness, boolean partial) {
        this(hits, freshness, partial, null, null, null, null);
    }

    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Hit(
            String documentId,
            long version,
            int chunkIndex,
            String chunkHash,
            String title,
            int startByte,
            String text,

            @JsonDeserialize(contentUsing = AttributeValueDeserializer.class)
            Map<String, Object> attributes,

            double score,
            @Nullable Context context) {
        public Hit(
                String documentId,
                long version,
                int chunkIndex,
                String chunkHash,
                String title,
                int startByte,
                String text,
                Map<String, Object> attributes,
                double score) {
            this(documentId, version, chunkIndex, chunkHash, title, startByte, text, attributes, score, null);
        }
    }

    /** The text around a hit, at the hit's version. {@code startByte} is an offset in the document's UTF-8 text. */
    public record Context(int startByte, String text) {}

    /**
     * Why the document of {@link SearchRequest#withExplainDocumentId} is or is not among the hits.
     *
     * @param reason absent, readers, filter, pending, rejected, partial, outranked or returned
     * @param deletedVersion the deletion of the document or of its workspace
     * @param pendingChunkCount null, like {@code rejectedChunkCount}, unless the vector store has answered for {@code version}
     */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Explanation(
            String reason,
            String detail,
            @Nullable Long version,
            @Nullable Long deletedVersion,
            @Nullable Integer chunkCount,
            @Nullable Integer pendingChunkCount,
            @Nullable Integer rejectedChunkCount) {}
}
