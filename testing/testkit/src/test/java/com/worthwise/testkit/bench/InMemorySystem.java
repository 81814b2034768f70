package com.worthwise.testkit.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.worthwise.embedder.fake.FakeEmbedding;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.protocol.text.Chunker;
import com.worthwise.testkit.workload.Edit;
import com.worthwise.testkit.workload.EditKind;
import com.worthwise.testkit.workload.Page;
import com.worthwise.testkit.workload.Search;
import com.worthwise.testkit.workload.SearchResult;
import com.worthwise.testkit.workload.SearchResult.Freshness;
import com.worthwise.testkit.workload.SearchResult.Hit;
import com.worthwise.testkit.workload.WriteOutcome;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** An exact, synchronous implementation of the API's semantics, with one optional defect. */
final class InMemorySystem implements SystemUnderTest {
    static final int DIMENSIONS = 32;

    enum Defect {
        NONE,
        KEEPS_DELETED_PAGES,
        KEEPS_OLD_VERSION,
        LABELS_OLD_TEXT_WITH_NEW_VERSION,
        IGNORES_READERS,
        REPEATS_HIT,
        REVERSES_HITS,
        SCALES_SCORES,
        RETURNS_NO_HITS,
        REPORTS_OLD_COMMITTED_VERSION,
        REUSES_VERSIONS,
        LOSES_CREATIONS,
        SKIPS_BEST_HIT
    }

    private record Chunk(int startByte, String text, float[] vector) {}

    private record Document(long version, String title, List<String> readers, List<Chunk> chunks) {}

    private final Map<String, Map<String, Document>> workspaces = new HashMap<>();
    private final Defect defect;
    private long version;
    private long embeddedChunkCount;

    InMemorySystem(Defect defect) {
        this.defect = defect;
    }

    @Override
    public synchronized List<WriteOutcome> loadPages(List<Edit> pages) {
        return pages.stream().map(page -> applyEdit(page, Defect.NONE)).toList();
    }

    @Override
    public synchronized boolean containsPage(Page page) {
        return getDocuments(page.getWorkspaceId()).containsKey(page.getDocumentId());
    }

    @Override
    public boolean isSearchable(String workspaceId) {
        return true;
    }

    @Override
    public synchronized CompletableFuture<WriteOutcome> sendEdit(Edit edit) {
        return CompletableFuture.completedFuture(applyEdit(edit, defect));
    }

    @Override
    public synchronized CompletableFuture<SearchResult> sendSearch(Search search) {
        float[] query = FakeEmbedding.embedText(search.getQuery(), DIMENSIONS);
        List<String> principals = Objects.requireNonNullElse(search.listPrincipals(), List.of("*"));
        List<Hit> candidates = new ArrayList<>();
        getDocuments(search.getWorkspaceId()).forEach((id, document) -> {
            if (defect == Defect.IGNORES_READERS || !Collections.disjoint(document.readers, principals)) {
                document.chunks.forEach(chunk -> candidates.add(new Hit(
                        id,
                        document.version,
                        document.title,
                        chunk.startByte,
                        chunk.text.getBytes(UTF_8),
                        computeScore(query, chunk))));
            }
        });
        List<Hit> hits = new ArrayList<>(candidates.stream()
                .sorted(Comparator.comparingDouble(Hit::score).reversed())
                .skip(defect == Defect.SKIPS_BEST_HIT ? 1 : 0)
                .limit(defect == Defect.RETURNS_NO_HITS ? 0 : search.getTopK())
                .toList());
        if (defect == Defect.REPEATS_HIT && hits.size() > 1) {
            hits.set(1, hits.getFirst());
        }
        long committed = defect == Defect.REPORTS_OLD_COMMITTED_VERSION ? 1 : version;
        return CompletableFuture.completedFuture(new SearchResult(
                defect == Defect.REVERSES_HITS ? hits.reversed() : hits,
                false,
                new Freshness(committed, committed, 0)));
    }

    @Override
    public synchronized ResourceUsage readUsage() {
        return new ResourceUsage(Map.of("all", version / 1000.0), null, embeddedChunkCount, 1, 1, 0, Map.of());
    }

    @Override
    public void close() {}

    synchronized long getWriteCount() {
        return version;
    }

    synchronized long countChunks() {
        return workspaces.values().stream()
                .flatMap(documents -> documents.values().stream())
                .mapToLong(document -> document.chunks.size())
                .sum();
    }

    private WriteOutcome applyEdit(Edit edit, Defect activeDefect) {
        Map<String, Document> documents = getDocuments(edit.page().getWorkspaceId());
        String id = edit.page().getDocumentId();
        Document old = documents.get(id);
        if (edit.kind() == EditKind.PATCH && old == null) {
            return new WriteOutcome.NotFound();
        }
        version += activeDefect == Defect.REUSES_VERSIONS ? 0 : 1;
        if (edit.kind() == EditKind.DELETE) {
            if (activeDefect != Defect.KEEPS_DELETED_PAGES) {
                documents.remove(id);
            }
        } else if (activeDefect != (old == null ? Defect.LOSES_CREATIONS : Defect.KEEPS_OLD_VERSION)) {
            boolean keepsText =
                    old != null && (edit.text() == null || activeDefect == Defect.LABELS_OLD_TEXT_WITH_NEW_VERSION);
            documents.put(
                    id,
                    new Document(
                            version,
                            edit.page().getTitle(),
                            Objects.requireNonNullElse(edit.page().listReaders(), List.of("*")),
                            keepsText ? old.chunks : embedChunks(edit.text(), old == null ? List.of() : old.chunks)));
        }
        return new WriteOutcome.Acked(version);
    }

    private List<Chunk> embedChunks(byte[] text, List<Chunk> oldChunks) {
        ChunkList list = Chunker.splitText(text);
        List<Chunk> chunks = new ArrayList<>();
        for (int i = 0; i < list.getChunkCount(); i++) {
            String chunkText = new String(text, list.getStartByte(i), list.getLengthBytes(i), UTF_8);
            embeddedChunkCount += oldChunks.stream().anyMatch(chunk -> chunk.text.equals(chunkText)) ? 0 : 1;
            chunks.add(new Chunk(list.getStartByte(i), chunkText, FakeEmbedding.embedText(chunkText, DIMENSIONS)));
        }
        return chunks;
    }

    private double computeScore(float[] query, Chunk chunk) {
        double score = 0;
        for (int i = 0; i < DIMENSIONS; i++) {
            score += query[i] * chunk.vector[i];
        }
        return defect == Defect.SCALES_SCORES ? 0.9 * score : score;
    }

    private Map<String, Document> getDocuments(String workspaceId) {
        return workspaces.computeIfAbsent(workspaceId, _ -> new TreeMap<>());
    }
}
