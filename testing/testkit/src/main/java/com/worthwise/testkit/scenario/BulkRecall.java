package com.worthwise.testkit.scenario;

import com.worthwise.client.model.SearchResponse;
import com.worthwise.embedder.fake.FakeEmbedding;
import com.worthwise.testkit.check.Vectors;
import com.worthwise.testkit.fault.ClusterOperator;
import com.worthwise.testkit.history.HistoryChecker;
import it.unimi.dsi.fastutil.doubles.DoubleHeapPriorityQueue;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Measures the recall of approximate searches against float32 brute force over bulk pages. */
final class BulkRecall {
    private static final double MIN_RECALL = 0.95;
    private static final int MAX_TOP_K = 100;

    private final ScenarioRun run;
    private final BulkPages pages;
    private final List<String> queries;
    private final List<float[]> queryVectors;
    private final List<DoubleHeapPriorityQueue> bestScores;

    /** Embeds and scores every chunk of the first {@code pageCount} pages, on all cores. */
    BulkRecall(ScenarioRun run, BulkPages pages, int pageCount, IntUnaryOperator getRevision, List<String> queries) {
        this.run = run;
        this.pages = pages;
        this.queries = queries;
        queryVectors = queries.stream().map(this::embedText).toList();
        bestScores = IntStream.range(0, pageCount)
                .parallel()
                .collect(
                        () -> Stream.generate(DoubleHeapPriorityQueue::new)
                                .limit(queries.size())
                                .toList(),
                        (heaps, number) -> scorePage(heaps, number, getRevision.applyAsInt(number)),
                        this::mergeScores);
    }

    void checkRecall(String figureName, int topK) {
        double recall = measureRecall(topK);
        run.recordFigure(figureName, recall);
        run.requireCondition(recall >= MIN_RECALL, figureName + " is " + recall + ": the limit is " + MIN_RECALL);
    }

    /** Hits from other pages of the workspace have displaced as many bulk chunks, so they lower k. */
    private double measureRecall(int topK) {
        long foundCount = 0;
        long expectedCount = 0;
        for (int index = 0; index < queries.size(); index++) {
            Map<String, Object> request = Map.of("query", queries.get(index), "top_k", topK, "timeout_ms", 10_000);
            List<SearchResponse.Hit> hits = run.operator
                    .waitForValue(
                            "a search",
                            ClusterOperator.RECOVERY_TIMEOUT,
                            () -> Optional.of(pages.searchPages(request)).filter(reply -> reply.status() == 200))
                    .parseBody(SearchResponse.class)
                    .hits();
            List<SearchResponse.Hit> bulkHits = hits.stream()
                    .filter(hit -> hit.documentId().startsWith(HistoryChecker.UNTRACKED_ID_PREFIX))
                    .toList();
            int bulkTopK = topK - (hits.size() - bulkHits.size());
            if (bulkTopK > 0) {
                double[] scores = sortScores(bestScores.get(index));
                double threshold = scores[Math.max(0, scores.length - bulkTopK)];
                float[] query = queryVectors.get(index);
                foundCount += bulkHits.stream()
                        .filter(hit -> Vectors.computeDotProduct(query, embedText(hit.text())) >= threshold)
                        .count();
                expectedCount += bulkTopK;
            }
        }
        return (double) foundCount / expectedCount;
    }

    private void scorePage(List<DoubleHeapPriorityQueue> heaps, int number, int revision) {
        for (String chunk : pages.splitPage(number, revision)) {
            float[] vector = embedText(chunk);
            for (int index = 0; index < queries.size(); index++) {
                offerScore(heaps.get(index), Vectors.computeDotProduct(queryVectors.get(index), vector));
            }
        }
    }

    private float[] embedText(String text) {
        return FakeEmbedding.embedText(text, run.cluster.getDimensions());
    }

    private void mergeScores(List<DoubleHeapPriorityQueue> target, List<DoubleHeapPriorityQueue> source) {
        for (int index = 0; index < queries.size(); index++) {
            for (double score : sortScores(source.get(index))) {
                offerScore(target.get(index), score);
            }
        }
    }

    private static void offerScore(DoubleHeapPriorityQueue heap, double score) {
        if (heap.size() < MAX_TOP_K || score > heap.firstDouble()) {
            heap.enqueue(score);
            if (heap.size() > MAX_TOP_K) {
                heap.dequeueDouble();
            }
        }
    }

    /** Returns the scores in ascending order. {@code heap} keeps them. */
    private static double[] sortScores(DoubleHeapPriorityQueue heap) {
        double[] scores = IntStream.range(0, heap.size())
                .mapToDouble(_ -> heap.dequeueDouble())
                .toArray();
        for (double score : scores) {
            heap.enqueue(score);
        }
        return scores;
    }
}
