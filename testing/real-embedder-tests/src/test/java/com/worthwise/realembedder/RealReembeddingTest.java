package com.worthwise.realembedder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import ai.onnxruntime.OrtException;
import com.worthwise.client.AdminClient;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.client.model.Operation;
import com.worthwise.client.model.SearchRequest;
import com.worthwise.client.model.SearchResponse;
import com.worthwise.embedder.fake.FakeEmbedding;
import com.worthwise.realembedder.KernelDocumentation.Question;
import com.worthwise.testkit.check.Vectors;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes a cluster from the fake embedder to the real model while it is searched. */
final class RealReembeddingTest {
    private static final String WORKSPACE_ID = "kernel";
    private static final String EMBEDDER = "minilm";
    private static final int FAKE_DIMENSIONS = 768;
    private static final int WORD_COUNT = 30;

    @Test
    void everySearchUsesOneModel(@TempDir Path directory) throws IOException, OrtException, InterruptedException {
        try (ModelCluster cluster = ModelCluster.startCluster(directory, "embedders." + EMBEDDER + ".")) {
            AdminClient admin = cluster.client().getAdmin();
            cluster.putDocuments(WORKSPACE_ID, readShortDocuments());
            List<Question> questions = KernelDocumentation.readQuestions();
            long fakeCount = countAnswered(cluster, questions);

            long startNanos = System.nanoTime();
            AtomicInteger searchCount = new AtomicInteger();
            Operation operation = admin.waitForOperation(
                    admin.startReembedding(EMBEDDER, null),
                    ModelCluster.TIMEOUT,
                    _ -> searchCorpus(
                            cluster,
                            questions
                                    .get(searchCount.getAndIncrement() % questions.size())
                                    .text()));
            assertThat(operation.isSucceeded()).as("%s", operation).isTrue();
            long elapsedSeconds =
                    Duration.ofNanos(System.nanoTime() - startNanos).toSeconds();

            long realCount = countAnswered(cluster, questions);
            System.out.printf(
                    "reembedding: seconds=%d searches=%d fake_top_10=%d real_top_10=%d%n",
                    elapsedSeconds, searchCount.get(), fakeCount, realCount);
            assertThat(searchCorpus(cluster, "memory").embedder()).isEqualTo(EMBEDDER);
            assertThat(realCount).isGreaterThanOrEqualTo(21).isGreaterThan(fakeCount);
            assertThat(admin.waitForOperation(admin.startVerification(null), ModelCluster.TIMEOUT)
                            .result()
                            .countDifferences())
                    .isZero();
        }
    }

    /** The model truncates at 128 tokens. A longer chunk is embedded in parts, so its score is not that of its whole text. */
    private static Map<String, DocumentWrite> readShortDocuments() throws IOException {
        Map<String, DocumentWrite> documents =
                new TreeMap<>(KernelDocumentation.readDocuments(KernelDocumentation.TEST_SECTIONS));
        documents.replaceAll((_, document) -> DocumentWrite.ofText(Pattern.compile("\\b\\p{Alpha}\\p{Lower}+\\b")
                .matcher(document.text())
                .results()
                .map(MatchResult::group)
                .limit(WORD_COUNT)
                .collect(Collectors.joining(" "))));
        return documents;
    }

    private static long countAnswered(ModelCluster cluster, List<Question> questions) {
        return questions.stream()
                .filter(question -> searchCorpus(cluster, question.text()).hits().stream()
                        .anyMatch(hit -> hit.documentId().equals(question.documentId())))
                .count();
    }

    /** Checks each score against the model that the response names. */
    private static SearchResponse searchCorpus(ModelCluster cluster, String query) {
        SearchResponse response = cluster.client()
                .searchWorkspace(WORKSPACE_ID, SearchRequest.ofQuery(query).withTimeout(Duration.ofMinutes(1)));
        Function<String, float[]> model = EMBEDDER.equals(response.embedder())
                ? cluster.server()::embedText
                : text -> FakeEmbedding.embedText(text, FAKE_DIMENSIONS);
        assertThat(response.hits())
                .hasSize(10)
                .allSatisfy(hit -> assertThat(hit.score())
                        .isCloseTo(
                                Vectors.computeDotProduct(model.apply(query), model.apply(hit.text())), within(0.01)));
        return response;
    }
}
