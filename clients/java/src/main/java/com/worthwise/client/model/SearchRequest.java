package com.worthwise.client.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
import java.util.List;
import java.util.Map;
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
        @Nullable List<String> phrases) {
    public static SearchRequest ofQuery(String query) {
        return new SearchRequest(query, null, null, null, null, null, null, null, null, null, null);
    }

    public static SearchRequest ofVector(float[] vector) {
        return new SearchRequest(null, vector, null, null, null, null, null, null, null, null, null);
    }

    public SearchRequest withTopK(int topK) {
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
                phrases);
    }

    public SearchRequest withPrincipals(List<String> principals) {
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
                phrases);
    }

    public SearchRequest withFilter(Map<String, Object> filter) {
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
                phrases);
    }

    public SearchRequest withMinVersion(long minVersion) {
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
                phrases);
    }

    public SearchRequest withExact(boolean exact) {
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
                phrases);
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
                maxHitsPerDocument,
                phrases);
    }

    public SearchRequest withMode(SearchMode mode) {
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
                phrases);
    }

    public SearchRequest withMaxHitsPerDocument(int maxHitsPerDocument) {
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
                phrases);
    }

    /** Each of {@code phrases} must occur in a hit's text or title. It needs the mode keyword or hybrid. */
    public SearchRequest withPhrases(List<String> phrases) {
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
                phrases);
    }

    /** In the mode hybrid, {@code vector} replaces the embedding of the query. */
    public SearchRequest withVector(float[] vector) {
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
                phrases);
    }
}
