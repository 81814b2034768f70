package com.worthwise.vector;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.embedder.EmbeddingException;
import com.worthwise.protocol.Keys;
import com.worthwise.runtime.settings.Settings;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an index has stored about a provisional vector must not apply to the exact vector that replaces it. */
class ReplacedVectorIndexTest {
    private static final int TOPIC_COUNT = 24;
    private static final List<String> LONG_TEXTS = IntStream.range(0, 20)
            .mapToObj(index -> ("word" + index + " ").repeat(100))
            .toList();

    private final VectorCluster cluster = new VectorCluster(
            1,
            Settings.DEFAULTS
                    .with(VectorSettings.CACHE_THRESHOLD, "100")
                    .with(VectorSettings.CLUSTERING_THRESHOLD, "3000"));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartedIndexFindsTheExactVector(boolean loadedBeforeTheFault) {
        cluster.embedder.embedding = ReplacedVectorIndexTest::embedText;
        cluster.importDocuments("w", 3000, 4);
        cluster.assertConverged();
        if (loadedBeforeTheFault) {
            loadIndex();
        }
        EmbeddingException failure = new EmbeddingException(EmbeddingException.Kind.INPUT, "500", null, 500);
        cluster.embedder.faults = inputs -> inputs.stream().anyMatch(LONG_TEXTS::contains) ? failure : null;
        LONG_TEXTS.forEach(text -> cluster.log.putDocument("w", text.substring(0, 6), text));
        cluster.assertConverged();
        // This much growth makes a loaded index store its entries again.
        IntStream.range(0, 2000).forEach(page -> cluster.log.putDocument("w", "added" + page, "added" + page));
        cluster.assertConverged();
        loadIndex();
        cluster.runFor(70_000);
        assertThat(cluster.getReplica(2).getMeter("chunks.provisional")).isEqualTo(LONG_TEXTS.size());
        cluster.embedder.faults = _ -> null;
        cluster.runFor(400_000);
        assertThat(cluster.getReplica(2).getMeter("chunks.provisional")).isZero();
        assertThat(LONG_TEXTS).allMatch(this::isFirstCandidate);

        cluster.getReplica(2).database.flush();
        cluster.restartReplica(2);
        cluster.runFor(500);
        loadIndex();

        assertThat(LONG_TEXTS).allMatch(this::isFirstCandidate);
        assertThat(cluster.getReplica(2).getMeter("index.assignments")).isLessThanOrEqualTo(LONG_TEXTS.size());
    }

    private void loadIndex() {
        cluster.searchReplica(2, VectorCluster.createSearch("w", "any", 1));
        cluster.runFor(2000);
        assertThat(cluster.getReplica(2).getMeter("index.loads")).isEqualTo(1);
    }

    private boolean isFirstCandidate(String text) {
        return cluster.searchReplica(2, TestRequests.createSearch(Keys.createWorkspaceKey("w"), embedText(text), 1))
                .getCandidates(0)
                .getChunkHash()
                .equals(VectorCluster.hashText(text));
    }

    /** Each text gets a random topic, so the sum for a text's parts is in another list than its exact vector. */
    private static float[] embedText(String text) {
        SplittableRandom random = new SplittableRandom(text.hashCode());
        SplittableRandom topic = new SplittableRandom(random.nextInt(TOPIC_COUNT));
        float[] vector = new float[ScriptedEmbedder.DIMENSIONS];
        for (int index = 0; index < vector.length; index++) {
            vector[index] = (float) (((topic.nextBoolean() ? 0.8 : -0.8) + (random.nextBoolean() ? 0.6 : -0.6))
                    / Math.sqrt(vector.length));
        }
        return vector;
    }
}
