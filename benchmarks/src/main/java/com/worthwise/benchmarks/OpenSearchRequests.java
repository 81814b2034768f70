package com.worthwise.benchmarks;

import com.worthwise.benchmarks.PageChange.Chunk;
import com.worthwise.client.Json;
import com.worthwise.testkit.workload.EditKind;
import com.worthwise.testkit.workload.Page;
import com.worthwise.testkit.workload.PageId;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The bodies of OpenSearch's bulk and search requests. Every document is routed by its workspace. */
final class OpenSearchRequests {
    static final String PAGE_INDEX = "pages";

    private OpenSearchRequests() {}

    /** Scales the largest magnitude to 127, which leaves cosine similarities as they are, up to rounding. */
    static int[] quantizeVector(float[] vector) {
        float maxMagnitude = Float.MIN_NORMAL;
        for (float value : vector) {
            maxMagnitude = Math.max(maxMagnitude, Math.abs(value));
        }
        int[] values = new int[vector.length];
        for (int i = 0; i < vector.length; i++) {
            values[i] = Math.round(vector[i] / maxMagnitude * Byte.MAX_VALUE);
        }
        return values;
    }

    /** A chunk's ID is its page's ID, a colon, and its hash. */
    static String formatPageId(PageId id) {
        return id.workspace() + ":" + PageChange.encodeDocumentKey(id);
    }

    /** Chunks hold their page's readers for the search filter, so a change of readers rewrites all of them. */
    static String encodeBulk(PeerSetup setup, List<PageChange> changes) {
        StringBuilder body = new StringBuilder();
        for (PageChange change : changes) {
            PageId id = change.getPageId();
            Page page = change.edit().page();
            String index = setup.getChunkTable(id.workspace());
            List<String> readers = PageChange.listReaders(page);
            if (change.edit().kind() == EditKind.DELETE) {
                appendAction(body, "delete", PAGE_INDEX, id, "");
            } else {
                appendAction(body, "index", PAGE_INDEX, id, "");
                appendLine(
                        body,
                        Map.of(
                                "version",
                                change.version(),
                                "title",
                                page.getTitle(),
                                "readers",
                                readers,
                                "layout",
                                change.layout()));
            }
            change.removedChunks().forEach(chunk -> appendAction(body, "delete", index, id, ":" + chunk.hash()));
            List<Chunk> writtenChunks = new ArrayList<>(change.addedChunks());
            if (change.changesReaders()) {
                writtenChunks.addAll(change.keptChunks());
            }
            for (Chunk chunk : writtenChunks) {
                int[] vector = quantizeVector(chunk.computeVector(setup.dimensions()));
                appendAction(body, "index", index, id, ":" + chunk.hash());
                appendLine(
                        body,
                        Map.of(
                                "workspace",
                                id.workspace(),
                                "readers",
                                readers,
                                "text",
                                chunk.text(),
                                "vector",
                                vector));
            }
        }
        return body.toString();
    }

    static String encodeSearch(PeerSetup setup, int workspace, List<String> principals, float[] query, int hitCount) {
        String vector = encodeJson(quantizeVector(query));
        if (setup.indexedWorkspaces().contains(workspace)) {
            return """
            {"size":%1$d,"track_total_hits":false,"_source":["text"],"query":{"knn":{"vector":{
            "k":%1$d,"method_parameters":{"ef_search":%2$d},"filter":{"terms":{"readers":%3$s}},"vector":%4$s}}}}""".formatted(hitCount, setup.index().efSearch, encodeJson(principals), vector);
        }
        return """
            {"size":%d,"track_total_hits":false,"_source":["text"],"query":{"script_score":{
            "query":{"bool":{"filter":[{"term":{"workspace":"%d"}},{"terms":{"readers":%s}}]}},
            "script":{"lang":"knn","source":"knn_score",
            "params":{"field":"vector","space_type":"cosinesimil","query_value":%s}}}}}""".formatted(hitCount, workspace, encodeJson(principals), vector);
    }

    static String encodeKeywordSearch(int workspace, List<String> principals, String query, int hitCount) {
        return """
            {"size":%d,"track_total_hits":false,"_source":["text"],"query":{"bool":{"must":{"match":{"text":%s}},
            "filter":[{"term":{"workspace":"%d"}},{"terms":{"readers":%s}}]}}}""".formatted(hitCount, encodeJson(query), workspace, encodeJson(principals));
    }

    /** Returns the body of one multi-search with the {@code searches} of {@code workspace}. */
    static String encodeMultiSearch(int workspace, List<String> searches) {
        StringBuilder body = new StringBuilder();
        for (String search : searches) {
            appendLine(
                    body,
                    Map.of(
                            "routing",
                            Integer.toString(workspace),
                            "preference",
                            "_primary",
                            "allow_partial_search_results",
                            false));
            body.append(search.replace("\n", "")).append('\n');
        }
        return body.toString();
    }

    static String encodeJson(Object value) {
        return new String(Json.encodeValue(value), StandardCharsets.UTF_8);
    }

    private static void appendAction(StringBuilder body, String action, String index, PageId id, String idSuffix) {
        String routing = Integer.toString(id.workspace());
        appendLine(
                body, Map.of(action, Map.of("_index", index, "_id", formatPageId(id) + idSuffix, "routing", routing)));
    }

    private static void appendLine(StringBuilder body, Object value) {
        body.append(encodeJson(value)).append('\n');
    }
}
