package com.worthwise.client.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A search by {@code query} or by {@code vector}, or in the mode hybrid by both. Null fields take the server's defaults. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record SearchRequest(
        @Nullable String query,
        float @Nullable [] vector,
        @Nullable Integer topK,
        @Nullable List<String> principals,
        @Nullable Map<String, Object> filter,
        @Nullable Long minVersion,
        @Nullable Boolean exact,
        @Nullable Long timeoutMs,
        @Nullable SearchMode mode,
        @Nullable Integer maxHitsPerDocument,
        @Nullable List<String> phrases,
        @Nullable List<String> documentIds,
        @Nullable Integer contextChunks,
        @Nullable String explainDocumentId,
        @Nullable String embedder) {
    public static SearchRequest ofQuery(String query) {
        Fields fields = new Fields();
        fields.query = query;
        return fields.createRequest();
    }

    public static SearchRequest ofVector(float[] vector) {
        return new Fields().createRequest().withVector(vector);
    }

    public SearchRequest withTopK(int topK) {
        return copyRequest(fields -> fields.topK = topK);
    }

    public SearchRequest withPrincipals(List<String> principals) {
        return copyRequest(fields -> fields.principals = principals);
    }

    /** {@code filter} has the structure of the API's JSON, with maps for objects. */
    public SearchRequest withFilter(Map<String, Object> filter) {
        return copyRequest(fields -> fields.filter = filter);
    }

    public SearchRequest withMinVersion(long minVersion) {
        return copyRequest(fields -> fields.minVersion = minVersion);
    }

    public SearchRequest withExact(boolean exact) {
        return copyRequest(fields -> fields.exact = exact);
    }

    public SearchRequest withTimeout(Duration timeout) {
        return copyRequest(fields -> fields.timeoutMs = timeout.toMillis());
    }

    public SearchRequest withMode(SearchMode mode) {
        return copyRequest(fields -> fields.mode = mode);
    }

    public SearchRequest withMaxHitsPerDocument(int maxHitsPerDocument) {
        return copyRequest(fields -> fields.maxHitsPerDocument = maxHitsPerDocument);
    }

    /** Each of {@code phrases} must occur in a hit's text or title. It needs the mode keyword or hybrid. */
    public SearchRequest withPhrases(List<String> phrases) {
        return copyRequest(fields -> fields.phrases = phrases);
    }

    /** In the mode hybrid, {@code vector} replaces the embedding of the query. */
    public SearchRequest withVector(float[] vector) {
        return copyRequest(fields -> fields.vector = vector);
    }

    /** Searches only these documents. An empty list gives no hits. */
    public SearchRequest withDocumentIds(List<String> documentIds) {
        return copyRequest(fields -> fields.documentIds = documentIds);
    }

    /** Gives each hit the text from {@code contextChunks} (0 to 5) chunks before it to as many after it. */
    public SearchRequest withContextChunks(int contextChunks) {
        return copyRequest(fields -> fields.contextChunks = contextChunks);
    }

    /** Makes the response say why the document is or is not among the hits. */
    public SearchRequest withExplainDocumentId(String documentId) {
        return copyRequest(fields -> fields.explainDocumentId = documentId);
    }

    /** Names the model of the request's vector. The search fails with {@code embedder_mismatch} if the workspace uses another. */
    public SearchRequest withEmbedder(String embedder) {
        return copyRequest(fields -> fields.embedder = embedder);
    }

    private SearchRequest copyRequest(Consumer<Fields> change) {
        Fields fields = new Fields();
        fields.query = query;
        fields.vector = vector;
        fields.topK = topK;
        fields.embedder = embedder;
        fields.principals = principals;
        fields.filter = filter;
        fields.minVersion = minVersion;
        fields.exact = exact;
        fields.timeoutMs = timeoutMs;
        fields.mode = mode;
        fields.maxHitsPerDocument = maxHitsPerDocument;
        fields.phrases = phrases;
        fields.documentIds = documentIds;
        fields.contextChunks = contextChunks;
        fields.explainDocumentId = explainDocumentId;
        change.accept(fields);
        return fields.createRequest();
    }

    private static final class Fields {
        private @Nullable String query;
        private float @Nullable [] vector;
        private @Nullable Integer topK;
        private @Nullable List<String> principals;
        private @Nullable Map<String, Object> filter;
        private @Nullable Long minVersion;
        private @Nullable Boolean exact;
        private @Nullable Long timeoutMs;
        private @Nullable SearchMode mode;
        private @Nullable Integer maxHitsPerDocument;
        private @Nullable List<String> phrases;
        private @Nullable List<String> documentIds;
        private @Nullable Integer contextChunks;
        private @Nullable String explainDocumentId;
        private @Nullable String embedder;

        SearchRequest createRequest() {
            return new SearchRequest(
                    query,
                    vector,
                    topK,
                    principals,
                    filter,
                    minVersion,
                    exact,
                    timeoutMs,
                    mode,
                    maxHitsPerDocument,
                    phrases,
                    documentIds,
                    contextChunks,
                    explainDocumentId,
                    embedder);
        }
    }
}
