package com.worthwise.testkit.history;

import com.worthwise.client.model.SearchMode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A search whose query is the whole text of one chunk, so that an exact search must find that chunk.
 *
 * @param userIndex the user who searches, in addition to {@code *}
 * @param group the required value of the attribute {@code group}, or null
 * @param minVersion 0 for none
 * @param timeoutMillis 0 for the default
 * @param maxHitsPerDocument 0 for no limit
 */
public record Probe(
        DocumentHistory document,
        String query,
        int topK,
        int userIndex,
        @Nullable Integer group,
        boolean exact,
        long minVersion,
        int timeoutMillis,
        SearchMode mode,
        int maxHitsPerDocument) {
    /** Returns an unfiltered exact search for one chunk, selected by {@code chunkSelector}, of the latest text sent. */
    public static Probe createExactProbe(DocumentHistory document, int chunkSelector, int topK) {
        int chunkCount = document.draft.getChunkCount();
        String query =
                chunkCount == 0 ? "empty page" : document.draft.renderChunk(Math.floorMod(chunkSelector, chunkCount));
        return new Probe(document, query, topK, 0, null, true, 0, 0, SearchMode.VECTOR, 0);
    }

    public Probe withAccess(int userIndex, @Nullable Integer group) {
        return new Probe(
                document, query, topK, userIndex, group, exact, minVersion, timeoutMillis, mode, maxHitsPerDocument);
    }

    /** Only for a search that is not exact, because {@code query} need not be the text of a chunk. */
    Probe withQuery(String query) {
        return new Probe(
                document, query, topK, userIndex, group, exact, minVersion, timeoutMillis, mode, maxHitsPerDocument);
    }

    public Probe withExact(boolean exact) {
        return new Probe(
                document, query, topK, userIndex, group, exact, minVersion, timeoutMillis, mode, maxHitsPerDocument);
    }

    public Probe withMinVersion(long minVersion) {
        return new Probe(
                document, query, topK, userIndex, group, exact, minVersion, timeoutMillis, mode, maxHitsPerDocument);
    }

    public Probe withTimeout(int timeoutMillis) {
        return new Probe(
                document, query, topK, userIndex, group, exact, minVersion, timeoutMillis, mode, maxHitsPerDocument);
    }

    public Probe withRanking(SearchMode mode, int maxHitsPerDocument) {
        return new Probe(
                document, query, topK, userIndex, group, exact, minVersion, timeoutMillis, mode, maxHitsPerDocument);
    }

    boolean admitsAccess(Access access) {
        return (access.userIndex() == 0 || access.userIndex() == userIndex)
                && (group == null || group == access.group());
    }

    Map<String, Object> createBody() {
        Map<String, Object> body = new LinkedHashMap<>();
        body.put("query", query);
        body.put("top_k", topK);
        body.put("exact", exact);
        if (userIndex != 0) {
            body.put("principals", List.of("*", Access.formatPrincipal(userIndex)));
        }
        if (group != null) {
            body.put("filter", Map.of(HistoryChecker.GROUP_ATTRIBUTE, group));
        }
        if (minVersion != 0) {
            body.put("min_version", minVersion);
        }
        if (timeoutMillis != 0) {
            body.put("timeout_ms", timeoutMillis);
        }
        if (mode != SearchMode.VECTOR) {
            body.put("mode", mode);
        }
        if (maxHitsPerDocument != 0) {
            body.put("max_hits_per_document", maxHitsPerDocument);
        }
        return body;
    }
}
