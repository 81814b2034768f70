package com.worthwise.testkit.workload;

import com.worthwise.client.model.SearchMode;
import com.worthwise.embedder.fake.FakeEmbedding;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.protocol.text.Chunker;
import com.worthwise.testkit.check.Vectors;
import com.worthwise.testkit.workload.SearchResult.Hit;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures recall against float32 brute force, exact BM25 or their fusion, over the acked writes. It regenerates the pages of a
 * workspace for all of that workspace's searches together, in parallel, and stores no vectors or postings. No edit may be in flight.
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
        List<String> keywordQueries = samples.stream()
                .map(Sample::search)
                .filter(search -> search.getMode() != SearchMode.VECTOR)
                .map(Search::getQuery)
                .toList();
        ExactBm25 bm25 = new ExactBm25(keywordQueries);
        if (!keywordQueries.isEmpty()) {
            // The last acked content of an uncertain page is the best estimate of its share of the statistics.
            streamHistories(workspace)
                    .map(PageHistory::getLatest)
                    .filter(PageHistory.Revision::isLive)
                    .map(PageHistory.Revision::page)
                    .forEach(page -> listChunkTexts(page)
                            .forEach(text -> bm25.addChunk(bm25.analyzeChunk(page.getTitle(), text))));
        }
        List<Evaluation> evaluations =
                samples.stream().map(sample -> new Evaluation(sample, bm25)).toList();
        streamHistories(workspace).forEach(history -> {
            Page page = history.getPageUnchangedSince(Long.MAX_VALUE);
            if (page != null) {
                List<Chunk> chunks = listChunkTexts(page).stream()
                        .map(text -> analyzeChunk(bm25, page.getTitle(), text))
                        .toList();
                evaluations.forEach(evaluation -> evaluation.offerChunks(page, chunks));
            }
        });
        return evaluations.stream().map(Evaluation::computeRecall).toList();
    }

    private Stream<PageHistory> streamHistories(int workspace) {
        return IntStream.range(0, pages.getSlotCount(workspace))
                .parallel()
                .mapToObj(slot -> pages.readHistory(workspace, slot));
    }

    private static List<byte[]> listChunkTexts(Page page) {
        byte[] text = page.createText();
        ChunkList chunks = Chunker.splitText(text);
        return IntStream.range(0, chunks.getChunkCount())
                .mapToObj(index -> Arrays.copyOfRange(
                        text, chunks.getStartByte(index), chunks.getStartByte(index) + chunks.getLengthBytes(index)))
                .toList();
    }

    private Chunk analyzeChunk(ExactBm25 bm25, String title, byte[] text) {
        return new Chunk(FakeEmbedding.embedText(text, 0, text.length, dimensions), bm25.analyzeChunk(title, text));
    }

    private record Chunk(float[] vector, ExactBm25.ChunkTerms terms) {}

    /** Scores chunks for one sample. Uncertain pages are left out of both the response and the expected hits. */
    private final class Evaluation {
        private final Search search;
        private final List<Hit> hits;
        private final ExactBm25 bm25;
        private final float[] queryVector;
        private final ToDoubleFunction<ExactBm25.ChunkTerms> keywordScorer;
        private final ExactRanking ranking;

        Evaluation(Sample sample, ExactBm25 bm25) {
            this.bm25 = bm25;
            search = sample.search();
            hits = sample.result().hits();
            queryVector = FakeEmbedding.embedText(search.getQuery(), dimensions);
            keywordScorer = bm25.createScorer(search.getQuery());
            ranking = new ExactRanking(search.getMode(), search.getQuery(), search.getTopK());
        }

        void offerChunks(Page page, List<Chunk> chunks) {
            if (search.admitsPage(page)) {
                chunks.forEach(chunk -> ranking.offerChunk(scoreChunk(chunk)));
            }
        }

        Recall computeRecall() {
            List<ExactRanking.Scores> certainHits = hits.stream()
                    .filter(this::isCertain)
                    .map(hit -> scoreChunk(analyzeChunk(bm25, hit.title(), hit.text())))
                    .toList();
            return ranking.computeRecall(certainHits, search.getTopK() - (hits.size() - certainHits.size()));
        }

        private ExactRanking.Scores scoreChunk(Chunk chunk) {
            return new ExactRanking.Scores(
                    Vectors.computeDotProduct(queryVector, chunk.vector), keywordScorer.applyAsDouble(chunk.terms));
        }

        private boolean isCertain(Hit hit) {
            PageId id = search.parseDocumentId(hit.documentId());
            return id == null || !pages.readHistory(search.workspace, id.slot()).isUncertain();
        }
    }
}
