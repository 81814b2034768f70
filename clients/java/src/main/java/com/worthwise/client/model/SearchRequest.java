package com.worthwise.client.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A search by {@code query} or by {@code vector}. Null fields take the server's defaults. */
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
        @Nullable Integer maxHitsPerDocument) {
    public static SearchRequest ofQuery(String query) {
        return new SearchRequest(query, null, null, null, null, null, null, null, null, null);
    }

    public static SearchRequest ofVector(float[] vector) {
        return new SearchRequest(null, vector, null, null, null, null, null, null, null, null);
    }

    public SearchRequest withTopK(int topK) {
        return new SearchRequest(
                query, vector, topK, principals, filter, minVersion, exact, timeoutMs, mode, maxHitsPerDocument);
    }

    public SearchRequest withPrincipals(List<String> principals) {
        return new SearchRequest(
                query, vector, topK, principals, filter, minVersion, exact, timeoutMs, mode, maxHitsPerDocument);
    }

    public SearchRequest withFilter(Map<String, Object> filter) {
        return new SearchRequest(
                query, vector, topK, principals, filter, minVersion, exact, timeoutMs, mode, maxHitsPerDocument);
    }

    public SearchRequest withMinVersion(long minVersion) {
        return new SearchRequest(
                query, vector, topK, principals, filter, minVersion, exact, timeoutMs, mode, maxHitsPerDocument);
    }

    public SearchRequest withExact(boolean exact) {
        return new SearchRequest(
                query, vector, topK, principals, filter, minVersion, exact, timeoutMs, mode, maxHitsPerDocument);
    }

    public SearchRequest withTimeout(Duration timeout) {
        return new SearchRequest(
                query,
                vector,
                topK,
                principals,
                filter,
                minVersion,
                exact,
                timeout.toMillis(),
                mode,
                maxHitsPerDocument);
    }

    public SearchRequest withMode(SearchMode mode) {
        return new SearchRequest(
                query, vector, topK, principals, filter, minVersion, exact, timeoutMs, mode, maxHitsPerDocument);
    }

    public SearchRequest withMaxHitsPerDocument(int maxHitsPerDocument) {
        return new SearchRequest(
                query, vector, topK, principals, filter, minVersion, exact, timeoutMs, mode, maxHitsPerDocument);
    }
}
