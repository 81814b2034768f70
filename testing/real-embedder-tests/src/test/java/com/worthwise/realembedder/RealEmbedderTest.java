package com.worthwise.realembedder;

import static com.worthwise.realembedder.KernelDocumentation.readQuestions;
import static com.worthwise.realembedder.ModelCluster.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ai.onnxruntime.OrtException;
import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.ClusterStatus;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.client.model.SearchRequest;
import com.worthwise.client.model.SearchResponse;
import com.worthwise.embedder.fake.FakeEmbedding;
import com.worthwise.launcher.LocalCluster;
import com.worthwise.launcher.Polling;
import com.worthwise.launcher.TemporaryCluster;
import com.worthwise.realembedder.KernelDocumentation.Question;
import com.worthwise.testkit.check.Vectors;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Embeds part of the Linux kernel's documentation with a real model, and prints the figures of docs/embedders.md. */
final class RealEmbedderTest {
    private static final String WORKSPACE_ID = "kernel";
    private static final int EXCERPT_COUNT = 270;
    private static final int EXCERPT_WORD_COUNT = 12;

    @AutoClose
    private static ModelCluster modelCluster;

    private static ModelServer server;
    private static TemporaryCluster temporary;
    private static WorthwiseClient client;
    private static long textBytes;

    /** The distinct chunks of each document, because a search returns a repeated one once. */
    private static final List<String> chunkTexts = new ArrayList<>();

    private static final List<String> chunkDocumentIds = new ArrayList<>();

    private static final Map<String, float[]> vectorsByChunk = new HashMap<>();

    @BeforeAll
    static void loadCorpus(@TempDir Path directory) throws IOException, OrtException {
        modelCluster = ModelCluster.startCluster(directory);
        server = modelCluster.server();
        temporary = modelCluster.temporary();
        client = modelCluster.client();
        Map<String, DocumentWrite> documents = KernelDocumentation.readDocuments(KernelDocumentation.TEST_SECTIONS);
        documents.values().forEach(document -> textBytes += document.text().getBytes(UTF_8).length);
        modelCluster.putDocuments(WORKSPACE_ID, documents);
        for (String documentId : documents.keySet()) {
            client.getDocument(WORKSPACE_ID, documentId).orElseThrow().chunks().stream()
                    .map(chunk -> chunk.text())
                    .distinct()
                    .forEach(text -> {
                        chunkTexts.add(text);
                        vectorsByChunk.put(text, server.embedChunk(text));
                        chunkDocumentIds.add(documentId);
                    });
        }
        System.out.printf(
                "corpus: documents=%d chunks=%d text_bytes=%d%n", documents.size(), chunkTexts.size(), textBytes);
    }

    @Test
    void paraphrasedQuestionsFindTheirPages() throws IOException {
        List<Question> questions = readQuestions();
        int firstHitCount = 0;
        int foundCount = 0;
        for (Question question : questions) {
            assertThat(client.getDocument(WORKSPACE_ID, question.documentId()))
                    .as(question.documentId())
                    .isPresent();
            List<String> documentIds = searchCorpus(question.text(), 10).stream()
                    .map(SearchResponse.Hit::documentId)
                    .toList();
            int index = documentIds.indexOf(question.documentId());
            firstHitCount += index == 0 ? 1 : 0;
            foundCount += index >= 0 ? 1 : 0;
            if (index < 0) {
                System.out.printf("missed: %s, first hit %s%n", question, documentIds.getFirst());
            }
        }
        long exactCount = countFoundByBruteForce(questions, server::embedText);
        long lexicalCount =
                countFoundByBruteForce(questions, text -> FakeEmbedding.embedText(text, MiniLmModel.DIMENSIONS));
        System.out.printf(
                "questions: count=%d first_hit=%d top_10=%d float32_top_10=%d fake_embedder_top_10=%d%n",
                questions.size(), firstHitCount, foundCount, exactCount, lexicalCount);
        // Brute force uses the cluster's chunks, so only a fixed bound detects a worse chunker.
        assertThat(exactCount).isGreaterThanOrEqualTo(23);
        // What the model misses in float32 is not the cluster's failure. Quantization can swap the tenth hit.
        assertThat((long) foundCount).isGreaterThanOrEqualTo(exactCount - 1).isGreaterThan(lexicalCount);
    }

    /** Returns the number of {@code questions} whose document has one of the 10 closest chunks. */
    private static long countFoundByBruteForce(List<Question> questions, Function<String, float[]> embedder) {
        List<float[]> vectors = chunkTexts.stream().map(embedder).toList();
        return questions.stream()
                .filter(question -> {
                    float[] query = embedder.apply(question.text());
                    return IntStream.range(0, vectors.size())
                            .boxed()
                            .sorted(Comparator.comparingDouble(
                                    index -> -Vectors.computeDotProduct(query, vectors.get(index))))
                            .limit(10)
                            .anyMatch(index -> chunkDocumentIds.get(index).equals(question.documentId()));
                })
                .count();
    }

    /** The settings select the tier: the corpus has between 2,000 and 100,000 chunks. */
    @ParameterizedTest
    @CsvSource({"scan,1KiB,100000", "cached codes,256MiB,100000", "inverted file,256MiB,2000"})
    void recallMatchesBruteForce(String tier, String cacheSize, String clusteringThreshold) throws IOException {
        // Below the cache threshold, a workspace gets an index only at 25 searches a second.
        restartCluster(Map.of(
                "vector.cache_threshold_chunks",
                "2000",
                "vector.index_cache_size",
                cacheSize,
                "vector.clustering_threshold_chunks",
                clusteringThreshold));
        List<String> queries = createQueries();
        // The first searches load and cluster the index of each replica, in the background.
        double warmUpCount = 0;
        for (int round = 0; round < 10 && warmUpCount < queries.size(); round++) {
            double previousCount = sumMetric("worthwise_vector_searches_index_total");
            queries.forEach(query -> searchCorpus(query, 10));
            warmUpCount = tier.equals("scan")
                    ? queries.size()
                    : sumMetric("worthwise_vector_searches_index_total") - previousCount;
        }
        double initialIndexSearchCount = sumMetric("worthwise_vector_searches_index_total");
        double initialCodeCount = sumMetric("worthwise_vector_searches_scanned_sign_codes_total");
        for (int topK : List.of(10, 50)) {
            double recall = queries.stream()
                    .mapToDouble(query -> measureRecall(query, topK))
                    .average()
                    .orElseThrow();
            System.out.printf("recall: tier=%s top_k=%d queries=%d recall=%.4f%n", tier, topK, queries.size(), recall);
            assertThat(recall).isGreaterThanOrEqualTo(0.95);
        }
        double indexSearchCount = sumMetric("worthwise_vector_searches_index_total") - initialIndexSearchCount;
        double codeCount = sumMetric("worthwise_vector_searches_scanned_sign_codes_total") - initialCodeCount;
        System.out.printf(
                "index: tier=%s searches=%.0f codes_per_search=%.0f%n",
                tier, indexSearchCount, codeCount / Math.max(1, indexSearchCount));
        assertThat(indexSearchCount >= 2 * queries.size())
                .as("searches used cached codes")
                .isEqualTo(!tier.equals("scan"));
    }

    @Test
    void compactedStoresAreSmallerThanTheirInput() throws InterruptedException {
        assertThat(client.getAdmin()
                        .waitForOperation(client.getAdmin().startCompaction(null), TIMEOUT)
                        .isSucceeded())
                .isTrue();
        // After a restart, every reported size is that of flushed files.
        restartCluster(Map.of());
        Map<String, Double> bytesPerChunk = new TreeMap<>();
        assertThat(Polling.waitUntil(TIMEOUT, () -> {
                    bytesPerChunk.putAll(client.getAdmin().getClusterStatus(WORKSPACE_ID).shards().stream()
                            .collect(Collectors.groupingBy(
                                    ClusterStatus.Shard::store,
                                    Collectors.summingDouble(RealEmbedderTest::computeBytesPerChunk))));
                    return bytesPerChunk.values().stream().allMatch(size -> size > 0);
                }))
                .isTrue();
        System.out.printf("disk: bytes_per_chunk_in_one_replica=%s%n", bytesPerChunk);
        assertThat(bytesPerChunk.get("text")).isLessThan((double) textBytes / chunkTexts.size());
        assertThat(bytesPerChunk.get("vector")).isLessThan(MiniLmModel.DIMENSIONS * Float.BYTES);
    }

    private static double computeBytesPerChunk(ClusterStatus.Shard shard) {
        return shard.replicas().stream()
                        .mapToLong(ClusterStatus.Replica::sizeBytes)
                        .max()
                        .orElseThrow()
                / (double) chunkTexts.size();
    }

    /** Returns the share of the hits whose float32 score is among the {@code topK} highest of all chunks. */
    private static double measureRecall(String query, int topK) {
        float[] queryVector = server.embedText(query);
        double[] scores = chunkTexts.stream()
                .mapToDouble(text -> Vectors.computeDotProduct(queryVector, vectorsByChunk.get(text)))
                .sorted()
                .toArray();
        int foundCount = 0;
        for (SearchResponse.Hit hit : searchCorpus(query, topK)) {
            float score = Vectors.computeDotProduct(queryVector, vectorsByChunk.get(hit.text()));
            assertThat(Math.abs(hit.score() - score)).as("error of the score").isLessThanOrEqualTo(0.01);
            foundCount += score >= scores[scores.length - topK] ? 1 : 0;
        }
        return (double) foundCount / topK;
    }

    private static List<SearchResponse.Hit> searchCorpus(String query, int topK) {
        SearchResponse response = client.searchWorkspace(
                WORKSPACE_ID, SearchRequest.ofQuery(query).withTopK(topK).withTimeout(Duration.ofMinutes(1)));
        assertThat(response.partial()).isFalse();
        assertThat(response.hits()).hasSize(topK);
        return response.hits();
    }

    private static void restartCluster(Map<String, String> settings) {
        LocalCluster cluster = temporary.getCluster();
        cluster.stopCluster();
        cluster.updateSettings(settings);
        cluster.startCluster();
    }

    private static double sumMetric(String name) throws IOException {
        double sum = 0;
        for (String url : temporary.getCluster().readClusterFile().gateways()) {
            try (InputStream input = URI.create(url + "/metrics").toURL().openStream()) {
                sum += new String(input.readAllBytes(), UTF_8)
                        .lines()
                        .filter(line -> line.startsWith(name + " "))
                        .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
                        .sum();
            }
        }
        return sum;
    }

    /** Returns the questions, and excerpts of consecutive words from random chunks. */
    private static List<String> createQueries() throws IOException {
        Random random = new Random(1);
        Stream<String> excerpts = Stream.generate(() -> chunkTexts.get(random.nextInt(chunkTexts.size())))
                .map(text -> Arrays.stream(text.split("\\P{Alpha}+"))
                        .filter(word -> !word.isEmpty())
                        .toList())
                .filter(words -> words.size() > EXCERPT_WORD_COUNT)
                .map(words -> words.stream()
                        .skip(random.nextInt(words.size() - EXCERPT_WORD_COUNT))
                        .limit(EXCERPT_WORD_COUNT)
                        .collect(Collectors.joining(" ")))
                .limit(EXCERPT_COUNT);
        return Stream.concat(readQuestions().stream().map(Question::text), excerpts)
                .toList();
    }
}
