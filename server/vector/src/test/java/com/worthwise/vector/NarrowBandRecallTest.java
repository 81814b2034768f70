package com.worthwise.vector;

import static com.worthwise.vector.VectorCluster.hashText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.protobuf.ByteString;
import com.worthwise.embedder.fake.FakeEmbedding;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Candidate;
import com.worthwise.protocol.message.SearchVectorsRequest;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.testkit.workload.TextGenerator;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Models such as E5 give unrelated texts a similarity of 0.7 to 0.8, because all their vectors share a component. */
class NarrowBandRecallTest {
    private static final int DOCUMENT_COUNT = 5000;
    private static final int CHUNKS_PER_DOCUMENT = 8;
    private static final int QUERY_COUNT = 60;
    private static final float[] COMMON = FakeEmbedding.embedText("common", ScriptedEmbedder.DIMENSIONS);

    private final Map<ByteString, float[]> vectorsByHash = new HashMap<>();

    @ParameterizedTest
    @CsvSource({"1.5, 100000, 2000", "3, 100000, 2000", "3, 3000, 2000", "3, 100000, 50000"})
    void recallHoldsInAWorkspaceThatGrowsAfterItsFirstSearch(
            float commonWeight, String clusteringThreshold, int indexThreshold) {
        VectorCluster cluster = new VectorCluster(
                4,
                Settings.DEFAULTS
                        .with(VectorSettings.CLUSTERING_THRESHOLD, clusteringThreshold)
                        .with(VectorSettings.CACHE_THRESHOLD, String.valueOf(indexThreshold)));
        cluster.embedder.embedding = text -> embedText(text, commonWeight);
        for (int document = 0; document < DOCUMENT_COUNT; document++) {
            String[] chunks = new String[CHUNKS_PER_DOCUMENT];
            for (int chunk = 0; chunk < chunks.length; chunk++) {
                chunks[chunk] = createText(document, chunk);
                vectorsByHash.put(hashText(chunks[chunk]), embedText(chunks[chunk], commonWeight));
            }
            cluster.log.putDocument("w", "page" + document, chunks);
            if (document == 0 || document == DOCUMENT_COUNT - 1) {
                cluster.assertConverged();
                cluster.searchReplica(2, createSearch(COMMON, 1));
                cluster.runFor(1000);
            }
        }

        double previousScanCount = cluster.getReplica(2).getMeter("searches.scan");
        assertThat(measureRecall(cluster, 10, false)).isGreaterThan(0.95);
        assertThat(measureRecall(cluster, 50, false)).isGreaterThan(0.95);
        assertThat(cluster.getReplica(2).getMeter("searches.scan") > previousScanCount)
                .isEqualTo(indexThreshold > vectorsByHash.size());
        assertThat(measureRecall(cluster, 50, true)).isGreaterThan(0.98);
    }

    private double measureRecall(VectorCluster cluster, int resultCount, boolean exact) {
        int foundCount = 0;
        for (int queryIndex = 0; queryIndex < QUERY_COUNT; queryIndex++) {
            float[] query = cluster.embedder.embedding.apply(createText(DOCUMENT_COUNT + queryIndex, 0));
            double[] scores = vectorsByHash.values().stream()
                    .mapToDouble(vector -> TestRequests.computeInnerProduct(query, vector))
                    .sorted()
                    .toArray();
            for (Candidate candidate : cluster.searchReplica(
                            2, createSearch(query, resultCount).setExact(exact))
                    .getCandidatesList()) {
                float score = TestRequests.computeInnerProduct(query, vectorsByHash.get(candidate.getChunkHash()));
                assertThat(candidate.getScore()).isCloseTo(score, within(0.01f));
                foundCount += score >= scores[scores.length - resultCount] ? 1 : 0;
            }
        }
        return (double) foundCount / (QUERY_COUNT * resultCount);
    }

    private static SearchVectorsRequest.Builder createSearch(float[] query, int resultCount) {
        return TestRequests.createSearch(Keys.createWorkspaceKey("w"), query, resultCount);
    }

    /** The weight of the common component varies by 5% between texts. */
    private static float[] embedText(String text, float commonWeight) {
        float[] vector = FakeEmbedding.embedText(text, ScriptedEmbedder.DIMENSIONS);
        float weight = commonWeight * (float) new SplittableRandom(text.hashCode()).nextGaussian(1, 0.05);
        for (int index = 0; index < vector.length; index++) {
            vector[index] += weight * COMMON[index];
        }
        float norm = (float) Math.sqrt(TestRequests.computeInnerProduct(vector, vector));
        for (int index = 0; index < vector.length; index++) {
            vector[index] /= norm;
        }
        return vector;
    }

    private static String createText(int document, int chunk) {
        return new String(TextGenerator.createParagraph(document, chunk, 400), StandardCharsets.US_ASCII);
    }
}
