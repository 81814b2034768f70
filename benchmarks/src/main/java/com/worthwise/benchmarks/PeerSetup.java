package com.worthwise.benchmarks;

import com.worthwise.client.model.SearchMode;
import com.worthwise.testkit.workload.Corpus;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a peer's schema and tuning depend on.
 *
 * @param indexedWorkspaces the workspaces with their own table and vector index; all others are scanned exactly
 * @param settings overrides of postgresql.conf, or of the settings of every OpenSearch index
 * @param memoryLimitMib the memory of each server, page cache included, or null without a limit
 */
record PeerSetup(
        long chunkCount,
        int dimensions,
        SearchMode searchMode,
        List<Integer> indexedWorkspaces,
        IndexOptions index,
        Map<String, String> settings,
        @Nullable Long memoryLimitMib) {
    static final String SHARED_TABLE = "chunks";

    static List<Integer> findLargeWorkspaces(Corpus corpus, long minChunkCount) {
        Map<Integer, Integer> pageCounts = new TreeMap<>();
        for (int pageIndex = 0; pageIndex < corpus.getTotalPageCount(); pageIndex++) {
            pageCounts.merge(corpus.createPage(pageIndex).getId().workspace(), 1, Integer::sum);
        }
        pageCounts.values().removeIf(pageCount -> pageCount * corpus.getChunksPerPage() < minChunkCount);
        return List.copyOf(pageCounts.keySet());
    }

    /** Returns the name of the table, or OpenSearch index, that holds the chunks of {@code workspace}. */
    String getChunkTable(int workspace) {
        return indexedWorkspaces.contains(workspace) ? SHARED_TABLE + "_" + workspace : SHARED_TABLE;
    }

    List<String> listIndexedTables() {
        return indexedWorkspaces.stream().map(this::getChunkTable).toList();
    }
}
