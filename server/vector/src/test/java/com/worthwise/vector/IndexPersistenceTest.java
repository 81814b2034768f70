package com.worthwise.vector;

import static com.worthwise.vector.VectorCluster.createSearch;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.ClusterSettings;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.message.Candidate;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.testkit.workload.TextGenerator;
import com.worthwise.vector.rows.VectorTables;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class IndexPersistenceTest {
    private static final int PAGE_COUNT = 3000;
    private static final int CHUNKS_PER_PAGE = 4;
    private static final int MODEL_ROW_COUNT = 1;

    private final VectorCluster cluster = new VectorCluster(
            4,
            Settings.DEFAULTS
                    .with(VectorSettings.CACHE_THRESHOLD, "100")
                    .with(VectorSettings.CLUSTERING_THRESHOLD, "3000")
                    .with(ClusterSettings.ERASURE_MAX_DELAY, "100s"));

    @BeforeEach
    void loadWorkspace() {
        putPages(0, PAGE_COUNT);
        loadIndex(2);
        assertThat(cluster.getReplica(2).getMeter("index.assignments")).isEqualTo(PAGE_COUNT * CHUNKS_PER_PAGE);
    }

    @Test
    void restartGivesTheSameResultsWithoutAssigningAVector() {
        List<List<Candidate>> expected = searchPages(2);

        restartAndLoad(2);

        assertThat(cluster.getReplica(2).getMeter("index.assignments")).isZero();
        assertThat(searchPages(2)).isEqualTo(expected);
    }

    @Test
    void restartAssignsAtMostAnEighthOfAGrownWorkspace() {
        putPages(PAGE_COUNT, PAGE_COUNT * 3 / 2);
        putPages(2 * PAGE_COUNT, 2 * PAGE_COUNT + 1);

        restartAndLoad(2);

        assertThat(cluster.getReplica(2).getMeter("index.assignments"))
                .isLessThanOrEqualTo(1.5 * PAGE_COUNT * CHUNKS_PER_PAGE / 8);
    }

    @Test
    void targetOfASplitAssignsNothingEvenAfterItsSourceIsGone() {
        startTarget();
        assertThat(cluster.getReplica(3).getMeter("index.assignments")).isZero();
        cluster.getReplica(1).node.kill();
        cluster.getReplica(2).node.kill();

        restartAndLoad(3);

        assertThat(cluster.getReplica(3).getMeter("index.assignments")).isZero();
        List<ByteString> hashes = cluster.listHashes(3, "w");
        assertThat(IntStream.range(0, 200)
                        .mapToObj(page -> createText(page, 0))
                        .filter(text -> hashes.contains(VectorCluster.hashText(text))))
                .hasSizeGreaterThan(50)
                .allMatch(text -> cluster.searchReplica(3, createSearch("w", text, 1))
                        .getCandidates(0)
                        .getChunkHash()
                        .equals(VectorCluster.hashText(text)));
    }

    @Test
    void targetErasesTheCodebookByTheDeadlineOfItsSource() {
        cluster.log.deleteDocument("w", "page0");
        cluster.runFor(60_000);
        TestReplica target = startTarget();
        assertThat(target.countRows(VectorTables.MODEL)).isGreaterThan(MODEL_ROW_COUNT);

        cluster.runFor(30_000);

        assertThat(target.getMeter("index.trainings")).isEqualTo(1);
    }

    @Test
    void erasedReplicaDoesNotStoreTheCodebookOfAPeerThatIsNotErasedYet() {
        cluster.log.deleteDocument("w", "page0");
        cluster.assertConverged();
        TestReplica replica = cluster.getReplica(1);
        replica.handle
                .getLoop()
                .execute(() -> assertThat(replica.store.eraseRemovedContent()).isCompleted());

        loadIndex(1);

        assertThat(replica.getMeter("index.trainings")).isZero();
        assertThat(replica.countRows(VectorTables.MODEL)).isEqualTo(MODEL_ROW_COUNT);
    }

    private TestReplica startTarget() {
        KeyRange range = KeyRanges.createRange(
                List.copyOf(cluster.log.liveDocuments.keySet()).get(PAGE_COUNT / 2), ByteString.EMPTY);
        TestReplica target = cluster.startReplica(3, cluster.createShard(range, 3));
        target.handle.transitionTarget = true;
        target.handle.sourceShard = cluster.getReplica(2).handle.shard;
        target.copyRows(cluster.getReplica(2));
        target.openStore();
        cluster.runFor(500);
        loadIndex(3);
        assertThat(target.getMeter("index.trainings")).isZero();
        return target;
    }

    private void restartAndLoad(long replicaId) {
        cluster.getReplica(replicaId).database.flush();
        cluster.restartReplica(replicaId);
        cluster.runFor(500);
        loadIndex(replicaId);
        assertThat(cluster.getReplica(replicaId).getMeter("index.trainings")).isZero();
    }

    private void loadIndex(long replicaId) {
        cluster.waitUntilEmbedded(replicaId, Duration.ofSeconds(10));
        cluster.searchReplica(replicaId, createSearch("w", "any", 1));
        cluster.runFor(1000);
        assertThat(cluster.getReplica(replicaId).getMeter("index.loads")).isEqualTo(1);
    }

    private List<List<Candidate>> searchPages(long replicaId) {
        return IntStream.range(0, 20)
                .mapToObj(page -> cluster.searchReplica(replicaId, createSearch("w", createText(page, 0), 3))
                        .getCandidatesList())
                .toList();
    }

    private void putPages(int start, int end) {
        IntStream.range(start, end)
                .forEach(page -> cluster.log.putDocument(
                        "w",
                        "page" + page,
                        IntStream.range(0, CHUNKS_PER_PAGE)
                                .mapToObj(chunk -> createText(page, chunk))
                                .toArray(String[]::new)));
        cluster.assertConverged();
        cluster.runFor(1000);
    }

    private static String createText(int page, int chunk) {
        return new String(TextGenerator.createParagraph(page, chunk, 400), StandardCharsets.US_ASCII);
    }
}
