package com.worthwise.realembedder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import ai.onnxruntime.OrtException;
import com.google.protobuf.ByteString;
import com.worthwise.client.AdminClient;
import com.worthwise.client.model.Operation;
import com.worthwise.client.model.SearchRequest;
import com.worthwise.client.model.SearchResponse;
import com.worthwise.embedder.fake.FakeEmbedding;
import com.worthwise.protocol.text.EncodedData;
import com.worthwise.realembedder.KernelDocumentation.Question;
import com.worthwise.testkit.check.Vectors;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes a cluster from the fake embedder to the real model while it is searched. */
final class RealReembeddingTest {
    private static final String WORKSPACE_ID = "kernel";
    private static final String EMBEDDER = "minilm";
    private static final int FAKE_DIMENSIONS = 768;

    @Test
    void everySearchUsesOneModel(@TempDir Path directory) throws IOException, OrtException, InterruptedException {
        try (ModelCluster cluster = ModelCluster.startCluster(directory, "embedders." + EMBEDDER + ".")) {
            AdminClient admin = cluster.client().getAdmin();
            cluster.putDocuments(WORKSPACE_ID, KernelDocumentation.readDocuments(KernelDocumentation.TEST_SECTIONS));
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
            assertThat(realCount).isGreaterThanOrEqualTo(28).isGreaterThan(fakeCount);
            assertThat(admin.waitForOperation(admin.startVerification(null), ModelCluster.TIMEOUT)
                            .result()
                            .countDifferences())
                    .isZero();
        }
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
        boolean real = EMBEDDER.equals(response.embedder());
        float[] queryVector =
                real ? cluster.server().embedText(query) : FakeEmbedding.embedText(query, FAKE_DIMENSIONS);
        Function<String, float[]> embedChunk = real
                ? cluster.server()::embedChunk
                : text -> FakeEmbedding.embedText(
                        EncodedData.removeData(ByteString.copyFromUtf8(text)).toStringUtf8(), FAKE_DIMENSIONS);
        assertThat(response.hits())
                .hasSize(10)
                .allSatisfy(hit -> assertThat(hit.score())
                        .isCloseTo(Vectors.computeDotProduct(queryVector, embedChunk.apply(hit.text())), within(0.01)));
        return response;
    }
}
