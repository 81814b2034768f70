package com.worthwise.benchmarks;

import static com.worthwise.benchmarks.OpenSearchRequests.PAGE_INDEX;
import static com.worthwise.benchmarks.OpenSearchRequests.encodeJson;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.client.model.SearchMode;
import com.worthwise.testkit.bench.ResourceUsage;
import com.worthwise.testkit.workload.PageId;
import com.worthwise.testkit.workload.Search;
import com.worthwise.testkit.workload.SearchResult.Hit;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * OpenSearch with int8 vectors. An index shows a write only after a refresh, so a search reads the pages of its hits
 * with a real-time multi-get, and drops the hits that are no longer current or readable. That also lets an edit write
 * only the chunks that differ.
 */
final class OpenSearchPeer implements Peer {
    private static final int MAX_BATCH_SIZE = 1000;
    private static final int SPARE_HIT_COUNT = 2;
    private static final int FUSION_RANK_OFFSET = 60;
    // The longest interval that leaves a margin to the 5 s from ack to searchable.
    private static final String REFRESH_INTERVAL = "2s";
    private static final String PAGE_MAPPINGS = "{\"enabled\":false}";
    private static final String TEXT_MAPPING =
            "\"text\":{\"type\":\"text\",\"analyzer\":\"english\",\"index_options\":\"freqs\"},";
    // An index with index.knn omits vectors from the stored source by default.
    private static final String SOURCE_WITHOUT_VECTOR = "\"_source\":{\"excludes\":[\"vector\"]},";
    private static final String HNSW_METHOD =
            ",\"method\":{\"name\":\"hnsw\",\"engine\":\"lucene\",\"space_type\":\"cosinesimil\"}";

    private final OpenSearchCluster cluster;
    private final PeerSetup setup;

    private record Candidate(String chunkId, String text, double score) {
        static Candidate fromHit(JsonNode hit, double score) {
            return new Candidate(
                    hit.path("_id").asText(), hit.at("/_source/text").asText(), score);
        }

        String getPageId() {
            return chunkId.substring(0, chunkId.lastIndexOf(':'));
        }
    }

    OpenSearchPeer(PeerHost host, PeerSetup setup, int basePort) throws IOException {
        this.cluster = new OpenSearchCluster(host, basePort);
        this.setup = setup;
        int shardCount = OpenSearchCluster.NODE_COUNT;
        createIndex(PAGE_INDEX, shardCount, false, PAGE_MAPPINGS);
        createIndex(PeerSetup.SHARED_TABLE, shardCount, false, formatChunkMappings(SOURCE_WITHOUT_VECTOR, ""));
        for (String index : setup.listIndexedTables()) {
            createIndex(index, 1, true, formatChunkMappings("", HNSW_METHOD));
        }
    }

    /** A merge drops the full source that is kept for recovery only after the retention leases have advanced. */
    @Override
    public void finishLoad() throws IOException {
        String shared = "/" + PeerSetup.SHARED_TABLE;
        cluster.sendRequest("POST", "/_flush", "");
        cluster.waitUntil(
                shared + "/_stats/docs?level=shards",
                stats -> stats.findParents("retention_leases").stream().allMatch(OpenSearchPeer::retainsNoOperation));
        cluster.sendRequest("POST", shared + "/_forcemerge?max_num_segments=1", "");
        cluster.sendRequest("PUT", "/_all/_settings", encodeJson(Map.of("index.number_of_replicas", 2)));
        cluster.sendRequest(
                "PUT",
                shared + "*/_settings",
                encodeJson(Map.of(
                        "index.refresh_interval",
                        setup.settings().getOrDefault("index.refresh_interval", REFRESH_INTERVAL))));
        cluster.waitUntil(
                "/_cluster/health",
                health -> health.path("status").asText().equals("green")
                        && health.path("relocating_shards").asInt() == 0);
        refreshIndexes();
    }

    @Override
    public int getMaxBatchSize() {
        return MAX_BATCH_SIZE;
    }

    @Override
    public void writeChanges(List<PageChange> changes) throws IOException {
        JsonNode response = cluster.sendRequest(
                "POST", "/_bulk?filter_path=errors,items.*.error", OpenSearchRequests.encodeBulk(setup, changes));
        if (response.path("errors").asBoolean(true)) {
            throw new IOException(
                    "a bulk request failed: " + response.path("items").path(0));
        }
    }

    @Override
    public List<Hit> searchChunks(Search search, float[] query) throws IOException {
        int workspace = search.getWorkspace();
        List<String> principals = Objects.requireNonNullElse(search.listPrincipals(), List.of("*"));
        int hitCount = search.getTopK() + SPARE_HIT_COUNT;
        String vectorSearch = OpenSearchRequests.encodeSearch(setup, workspace, principals, query, hitCount);
        List<Candidate> candidates = search.getMode() == SearchMode.HYBRID
                ? searchHybrid(
                        workspace,
                        vectorSearch,
                        OpenSearchRequests.encodeKeywordSearch(workspace, principals, search.getQuery(), hitCount))
                : searchVectors(workspace, vectorSearch);
        Map<String, JsonNode> pagesById = readPages(
                workspace,
                candidates.stream().map(Candidate::getPageId).distinct().toList());
        List<Hit> hits = new ArrayList<>();
        for (Candidate candidate : candidates) {
            JsonNode page = pagesById.get(candidate.getPageId());
            if (page == null
                    || page.path("readers").valueStream().map(JsonNode::asText).noneMatch(principals::contains)) {
                continue;
            }
            String[] idParts = candidate.chunkId().split(":", -1);
            int startByte = ChunkLayout.findStartByte(page.path("layout").binaryValue(), Long.parseLong(idParts[2]));
            if (startByte >= 0 && hits.size() < search.getTopK()) {
                hits.add(new Hit(
                        PageChange.decodeDocumentKey(workspace, Long.parseLong(idParts[1]))
                                .getDocumentId(),
                        page.path("version").longValue(),
                        page.path("title").asText(),
                        startByte,
                        candidate.text().getBytes(StandardCharsets.UTF_8),
                        candidate.score()));
            }
        }
        return hits;
    }

    @Override
    public boolean containsPage(PageId id) throws IOException {
        return !readPages(id.workspace(), List.of(OpenSearchRequests.formatPageId(id)))
                .isEmpty();
    }

    @Override
    public boolean isAlwaysCurrent() {
        return false;
    }

    @Override
    public void refreshIndexes() throws IOException {
        cluster.sendRequest("POST", "/_refresh", "");
    }

    @Override
    public String describeMaintenance() throws IOException {
        JsonNode total = cluster.sendRequest("GET", "/_stats/merge,docs", "").at("/_all/total");
        return total.at("/merges/total") + " merges since the start, " + total.at("/docs/deleted")
                + " deleted documents in all copies";
    }

    @Override
    public ResourceUsage readUsage(long embeddedChunkCount) throws IOException {
        return ProcessUsage.readUsage(cluster.listServers(), "translog", embeddedChunkCount);
    }

    private void createIndex(String name, int shardCount, boolean hasHnsw, String mappings) throws IOException {
        Map<String, Object> settings = new HashMap<>(Map.of(
                "index.number_of_shards",
                shardCount,
                "index.number_of_replicas",
                0,
                "index.knn",
                hasHnsw,
                "index.refresh_interval",
                "30s",
                "index.replication.type",
                "SEGMENT",
                "index.translog.durability",
                "request"));
        settings.putAll(setup.settings());
        cluster.sendRequest(
                "PUT", "/" + name, "{\"settings\":%s,\"mappings\":%s}".formatted(encodeJson(settings), mappings));
    }

    /** Returns the source of each of {@code ids} that exists. */
    private Map<String, JsonNode> readPages(int workspace, List<String> ids) throws IOException {
        Map<String, JsonNode> pagesById = new HashMap<>();
        if (ids.isEmpty()) {
            return pagesById;
        }
        String path = "/" + PAGE_INDEX + "/_mget?preference=_primary&routing=" + workspace;
        for (JsonNode page : cluster.sendRequest("POST", path, encodeJson(Map.of("ids", ids)))
                .path("docs")) {
            if (page.has("error")) {
                throw new IOException("a multi-get failed: " + page);
            }
            if (page.path("found").asBoolean()) {
                pagesById.put(page.path("_id").asText(), page.path("_source"));
            }
        }
        return pagesById;
    }

    private List<Candidate> searchVectors(int workspace, String vectorSearch) throws IOException {
        String path = "/" + setup.getChunkTable(workspace)
                + "/_search?allow_partial_search_results=false&preference=_primary&routing=" + workspace;
        // The score is (1 + cosine) / 2 from the HNSW index, and 1 + cosine from the script.
        int scoreFactor = setup.indexedWorkspaces().contains(workspace) ? 2 : 1;
        return cluster.sendRequest("POST", path, vectorSearch)
                .at("/hits/hits")
                .valueStream()
                .map(hit ->
                        Candidate.fromHit(hit, scoreFactor * hit.path("_score").doubleValue() - 1))
                .toList();
    }

    /** Sends both searches in one request, and fuses their reciprocal ranks in the client, whose CPU is not counted. */
    private List<Candidate> searchHybrid(int workspace, String vectorSearch, String keywordSearch) throws IOException {
        JsonNode responses = cluster.sendRequest(
                        "POST",
                        "/" + setup.getChunkTable(workspace) + "/_msearch",
                        OpenSearchRequests.encodeMultiSearch(workspace, List.of(vectorSearch, keywordSearch)))
                .required("responses");
        Map<String, Candidate> candidatesById = new HashMap<>();
        for (JsonNode response : responses) {
            if (response.has("error")) {
                throw new IOException("a multi-search failed: " + response);
            }
            int rank = FUSION_RANK_OFFSET;
            for (JsonNode hit : response.at("/hits/hits")) {
                Candidate candidate = Candidate.fromHit(hit, 1.0 / ++rank);
                candidatesById.merge(
                        candidate.chunkId(),
                        candidate,
                        (first, second) ->
                                new Candidate(first.chunkId(), first.text(), first.score() + second.score()));
            }
        }
        return candidatesById.values().stream()
                .sorted(Comparator.comparingDouble(Candidate::score).reversed())
                .toList();
    }

    private String formatChunkMappings(String sourceOptions, String vectorOptions) {
        return """
            {"dynamic":false,%s"properties":{%s
            "workspace":{"type":"keyword","doc_values":false},"readers":{"type":"keyword","doc_values":false},
            "vector":{"type":"knn_vector","data_type":"byte","dimension":%d%s}}}""".formatted(
                        sourceOptions,
                        setup.searchMode() == SearchMode.HYBRID ? TEXT_MAPPING : "",
                        setup.dimensions(),
                        vectorOptions);
    }

    private static boolean retainsNoOperation(JsonNode shard) {
        long maxSequenceNumber = shard.at("/seq_no/max_seq_no").longValue();
        return shard.findValues("retaining_seq_no").stream().allMatch(first -> first.longValue() > maxSequenceNumber);
    }
}
