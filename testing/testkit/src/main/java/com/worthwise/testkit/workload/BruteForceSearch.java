package com.worthwise.testkit.workload;

import com.worthwise.embedder.fake.FakeEmbedding;
import com.worthwise.protocol.ChunkList;
import com.worthwise.protocol.Chunker;
import com.worthwise.testkit.check.Vectors;
import com.worthwise.testkit.workload.SearchResult.Hit;
import it.unimi.dsi.fastutil.doubles.DoubleHeapPriorityQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Measures recall against float32 brute force over the acked writes. It regenerates and embeds each page of a workspace
 * once for all of that workspace's searches, in parallel, and stores no vectors. No edit may be in flight.
 */
public final class BruteForceSearch {

    private final PageStates pages;
    private final int dimensions;

    public record Sample(Search search, SearchResult result) {}

    /** Of the {@code expectedCount} best chunks of a search, its response held {@code foundCount}. */
    public record Recall(int foundCount, int expectedCount) {}

    public BruteForceSearch(PageStates pages, int dimensions) {
        this.pages = pages;
        this.dimensions = dimensions;
    }

    /** Returns the recall of each sample that has a matching chunk, in no particular order. */
    public List<Recall> measureRecall(List<Sample> samples) {
        Map<Integer, List<Sample>> samplesByWorkspace =
                samples.stream().collect(Collectors.groupingBy(sample -> sample.search().workspace));
        return List.copyOf(samplesByWorkspace.entrySet()).parallelStream()
                .flatMap(entry -> measureWorkspace(entry.getKey(), entry.getValue()).stream())
                .filter(recall -> recall.expectedCount() > 0)
                .toList();
    }

    private List<Recall> measureWorkspace(int workspace, List<Sample> samples) {
        List<Ranking> rankings = samples.stream().map(Ranking::new).toList();
        IntStream.range(0, pages.getSlotCount(workspace)).parallel().forEach(slot -> {
            PageHistory history = pages.readHistory(workspace, slot);
            Page page = history.getPageUnchangedSince(Long.MAX_VALUE);
            if (page != null) {
                List<float[]> vectors = embedChunks(page);
                rankings.forEach(ranking -> ranking.offerChunks(page, vectors));
            }
        });
        return rankings.stream().map(Ranking::computeRecall).toList();
    }

    private List<float[]> embedChunks(Page page) {
        byte[] text = page.createText();
        ChunkList chunks = Chunker.splitText(text);
        List<float[]> vectors = new ArrayList<>();
        for (int i = 0; i < chunks.getChunkCount(); i++) {
            vectors.add(FakeEmbedding.embedText(text, chunks.getStartByte(i), chunks.getLengthBytes(i), dimensions));
        }
        return vectors;
    }

    /** The best scores of one search. Uncertain pages are left out of both the response and the expected hits. */
    private final class Ranking {
        // The order of summation differs between interpreted and compiled code.
        private static final float ROUNDING_TOLERANCE = 1e-6f;

        private final Search search;
        private final List<Hit> hits;
        private final int capacity;
        private final float[] query;
        private final DoubleHeapPriorityQueue bestScores = new DoubleHeapPriorityQueue();
        private volatile float threshold = Float.NEGATIVE_INFINITY;

        Ranking(Sample sample) {
            search = sample.search();
            hits = sample.result().hits().stream().filter(this::isCertain).toList();
            capacity = search.getTopK() - (sample.result().hits().size() - hits.size());
            query = FakeEmbedding.embedText(search.getQuery(), dimensions);
        }

        void offerChunks(Page page, List<float[]> vectors) {
            if (capacity > 0 && search.admitsPage(page)) {
                for (float[] vector : vectors) {
                    float score = Vectors.computeDotProduct(query, vector);
                    if (score > threshold) {
                        addScore(score);
                    }
                }
            }
        }

        synchronized Recall computeRecall() {
            long foundCount = hits.stream()
                    .map(hit -> FakeEmbedding.embedText(hit.text(), 0, hit.text().length, dimensions))
                    .filter(vector -> Vectors.computeDotProduct(query, vector) >= threshold - ROUNDING_TOLERANCE)
                    .count();
            return new Recall((int) Math.min(foundCount, bestScores.size()), bestScores.size());
        }

        private synchronized void addScore(float score) {
            bestScores.enqueue(score);
            if (bestScores.size() > capacity) {
                bestScores.dequeueDouble();
            }
            if (bestScores.size() == capacity) {
                threshold = (float) bestScores.firstDouble();
            }
        }

        private boolean isCertain(Hit hit) {
            PageId id = PageId.parseDocumentId(search.workspace, hit.documentId());
            return id == null || !pages.readHistory(search.workspace, id.slot()).isUncertain();
        }
    }
}
