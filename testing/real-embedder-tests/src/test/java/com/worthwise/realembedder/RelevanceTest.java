package com.worthwise.realembedder;

import static org.assertj.core.api.Assertions.assertThat;

import ai.onnxruntime.OrtException;
import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.client.Json;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.client.model.SearchMode;
import com.worthwise.client.model.SearchRequest;
import com.worthwise.client.model.SearchResponse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Measures nDCG@10 of each search mode with a real model. Tune with {@code -Dsplit=train}, which has other queries. */
final class RelevanceTest {
    private static final String SPLIT = System.getProperty("split", "test");
    private static final int TOP_K = 10;
    private static final int MAX_QUERIES_PER_KIND = 100;
    private static final int MAX_RELEVANT_COUNT = 3;

    @AutoClose
    private static ModelCluster cluster;

    private record Query(String text, Set<String> relevantDocumentIds) {}

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException, OrtException {
        cluster = ModelCluster.startCluster(directory);
    }

    /** {@code scifactDirectory} has the files of the data set's BEIR edition. */
    @Test
    @EnabledIfSystemProperty(named = "scifactDirectory", matches = ".+")
    void hybridFindsTheEvidenceForScientificClaims() throws IOException {
        Path directory = Path.of(System.getProperty("scifactDirectory"));
        Map<String, DocumentWrite> documents = new TreeMap<>();
        readJsonLines(directory.resolve("corpus.jsonl"))
                .forEach((id, fields) -> documents.put(
                        id,
                        DocumentWrite.ofText(fields.path("text").asText())
                                .withTitle(fields.path("title").asText())));
        cluster.putDocuments("scifact", documents);
        Map<String, JsonNode> claims = readJsonLines(directory.resolve("queries.jsonl"));
        Map<String, Query> queries = new TreeMap<>();
        Files.readAllLines(directory.resolve("qrels/" + SPLIT + ".tsv")).stream()
                .skip(1)
                .map(line -> line.split("\t", 3))
                .forEach(fields -> queries.computeIfAbsent(
                                fields[0],
                                id -> new Query(claims.get(id).path("text").asText(), new HashSet<>()))
                        .relevantDocumentIds()
                        .add(fields[1]));
        assertThat(measureModes("scifact", "claims", List.copyOf(queries.values()))
                        .get(SearchMode.HYBRID))
                .isGreaterThanOrEqualTo(0.70);
    }

    @Test
    void hybridIsTheBestModeForIdentifiersNamesTitlesAndQuestions() throws IOException {
        boolean isTest = SPLIT.equals("test");
        Map<String, DocumentWrite> documents = KernelDocumentation.readDocuments(
                isTest ? KernelDocumentation.TEST_SECTIONS : KernelDocumentation.TRAINING_SECTIONS);
        cluster.putDocuments("kernel", documents);
        Map<String, List<Query>> queriesByKind = new TreeMap<>(Map.of(
                "identifiers", sampleQueries(documents, DocumentWrite::text, "\\b[A-Za-z]{2,}(_[A-Za-z0-9]+)+\\b"),
                "numbers", sampleQueries(documents, DocumentWrite::text, "\\b(CVE-\\d{4}-\\d+|RFC ?\\d{3,4})\\b"),
                "names", sampleQueries(documents, DocumentWrite::text, "\\b\\p{Lu}\\p{Ll}+ \\p{Lu}\\p{Ll}+(?= <\\S+@)"),
                "titles", sampleQueries(documents, DocumentWrite::title, ".+")));
        if (isTest) {
            queriesByKind.put(
                    "questions",
                    KernelDocumentation.readQuestions().stream()
                            .map(question -> new Query(question.text(), Set.of(question.documentId())))
                            .toList());
        }
        Map<SearchMode, Double> means = new EnumMap<>(SearchMode.class);
        queriesByKind.forEach((kind, queries) -> measureModes("kernel", kind, queries)
                .forEach((mode, ndcg) -> means.merge(mode, ndcg / queriesByKind.size(), Double::sum)));
        System.out.printf("ndcg: workspace=kernel kind=mean %s%n", means);
        assertThat(means.get(SearchMode.HYBRID)).isEqualTo(Collections.max(means.values()));
    }

    /** Returns random matches of {@code regex} that few documents have. Those documents are the relevant ones. */
    private static List<Query> sampleQueries(
            Map<String, DocumentWrite> documents, Function<DocumentWrite, String> field, String regex) {
        Pattern pattern = Pattern.compile(regex, Pattern.UNICODE_CHARACTER_CLASS);
        Map<String, Query> queriesByText = new TreeMap<>();
        documents.forEach((documentId, document) -> pattern.matcher(field.apply(document))
                .results()
                .forEach(match -> queriesByText
                        .computeIfAbsent(match.group(), text -> new Query(text, new HashSet<>()))
                        .relevantDocumentIds()
                        .add(documentId)));
        List<Query> queries = new ArrayList<>(queriesByText.values());
        queries.removeIf(query -> query.relevantDocumentIds().size() > MAX_RELEVANT_COUNT);
        Collections.shuffle(queries, new Random(1));
        return queries.stream().limit(MAX_QUERIES_PER_KIND).toList();
    }

    private static Map<SearchMode, Double> measureModes(String workspaceId, String kind, List<Query> queries) {
        Map<SearchMode, Double> results = new EnumMap<>(SearchMode.class);
        for (SearchMode mode : SearchMode.values()) {
            results.put(
                    mode,
                    queries.stream()
                            .mapToDouble(query -> measureNdcg(workspaceId, query, mode))
                            .average()
                            .orElseThrow());
        }
        System.out.printf("ndcg: workspace=%s kind=%s queries=%d %s%n", workspaceId, kind, queries.size(), results);
        return results;
    }

    private static double measureNdcg(String workspaceId, Query query, SearchMode mode) {
        SearchRequest request = SearchRequest.ofQuery(query.text())
                .withMode(mode)
                .withTopK(TOP_K)
                .withMaxHitsPerDocument(1)
                .withTimeout(Duration.ofMinutes(1));
        SearchResponse response = cluster.client().searchWorkspace(workspaceId, request);
        assertThat(response.partial()).isFalse();
        List<String> documentIds =
                response.hits().stream().map(SearchResponse.Hit::documentId).toList();
        assertThat(documentIds).doesNotHaveDuplicates();
        Set<String> relevantIds = query.relevantDocumentIds();
        return sumDiscounts(IntStream.range(0, documentIds.size())
                        .filter(rank -> relevantIds.contains(documentIds.get(rank))))
                / sumDiscounts(IntStream.range(0, Math.min(TOP_K, relevantIds.size())));
    }

    private static double sumDiscounts(IntStream ranks) {
        return ranks.mapToDouble(rank -> 1 / Math.log(rank + 2)).sum();
    }

    private static Map<String, JsonNode> readJsonLines(Path file) throws IOException {
        Map<String, JsonNode> objectsById = new TreeMap<>();
        for (String line : Files.readAllLines(file)) {
            JsonNode object = Json.MAPPER.readTree(line);
            objectsById.put(object.path("_id").asText(), object);
        }
        return objectsById;
    }
}
