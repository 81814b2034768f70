package com.worthwise.vector;

import static com.worthwise.vector.VectorCluster.hashText;
import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.Keys;
import com.worthwise.runtime.settings.Settings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Repeated saves of one paragraph. */
class TypingTest {
    private VectorCluster cluster = new VectorCluster(1, Settings.DEFAULTS);

    @ParameterizedTest
    @CsvSource({"3250ms,10", "0s,30"})
    void embedsTheFirstThreeSavesThenEveryFourthAndTheLastOne(String interval, int expectedCount) {
        cluster = new VectorCluster(1, Settings.DEFAULTS.with(VectorSettings.COALESCING_INTERVAL, interval));
        for (int save = 0; save < 30; save++) {
            saveDraft("draft " + save, 1000);
        }
        cluster.runFor(1000);

        assertThat(cluster.listHashes(2, "w")).containsExactly(hashText("draft 29"));
        assertThat(cluster.embedder.embeddedTexts).hasSize(expectedCount);
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 1000, 1250, 1500, 2400, 2500, 3000})
    void bothReplicasHaveARevisionAtLeastEveryFiveSeconds(int pauseMillis) {
        RandomGenerator random = new SplittableRandom(pauseMillis);
        int[] missingMillis = new int[3];
        for (int save = 0; save < 40; save++) {
            saveDraft("draft " + save, 0);
            for (int step = pauseMillis / 50 + random.nextInt(-1, 2); step > 0; step--) {
                cluster.runFor(50);
                for (int replicaId = 1; replicaId <= 2; replicaId++) {
                    boolean found = cluster.listHashes(replicaId, "w").contains(hashText("draft " + save));
                    missingMillis[replicaId] = found ? 0 : missingMillis[replicaId] + 50;
                    assertThat(missingMillis[replicaId]).isLessThan(4500);
                }
            }
        }
    }

    @Test
    void saveThatCancelsThePassedRevisionIsNotHeld() {
        saveUnheldDrafts();
        for (int save = 0; save < 3; save++) {
            saveDraft("held " + save, 1000);
        }
        cluster.embedder.stallCalls();
        saveDraft("cancelled", 100);
        cluster.embedder.releaseCalls();
        saveDraft("successor", 500);

        assertThat(cluster.listHashes(2, "w")).containsExactly(hashText("successor"));
    }

    @Test
    void editOfAnotherParagraphIsNotHeld() {
        cluster.log.putDocument("w", "page", "first", "second");
        cluster.runFor(3000);
        cluster.log.putDocument("w", "page", "first edited", "second");
        cluster.runFor(300);
        cluster.log.putDocument("w", "page", "first edited", "second edited");
        cluster.runFor(300);

        assertThat(cluster.listHashes(2, "w")).contains(hashText("second edited"));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void heldChunkLimitsFreshnessUntilASearchWaitsForIt(long replicaId) {
        saveUnheldDrafts();
        saveDraft("revision", 300);
        assertThat(cluster.readFreshness(replicaId, "w").getVersion()).isEqualTo(3);

        VectorStore store = (VectorStore) cluster.getReplica(replicaId).store;
        store.expediteChunks(Keys.createWorkspaceKey("w"), 4);
        cluster.runFor(300);

        assertThat(cluster.listHashes(replicaId, "w")).containsExactly(hashText("revision"));
    }

    @Test
    void heldChunkIsEmbeddedAfterItsOwnerIsKilled() {
        saveUnheldDrafts();
        saveDraft("revision", 300);
        cluster.getReplica(1).node.kill();

        cluster.assertConverged();
        assertThat(cluster.listHashes(2, "w")).containsExactly(hashText("revision"));
    }

    @Test
    void chunkThatIsSavedOnceIsEmbeddedBehindABacklog() {
        saveDraftsBehindBacklog(Settings.DEFAULTS, 1);

        assertThat(cluster.embedder.embeddedTexts).contains("draft 0");
    }

    /** With the smaller capacity, most of the backlog is spilled. */
    @ParameterizedTest
    @ValueSource(strings = {"65536", "512"})
    void repeatedlySavedChunkIsEmbeddedBehindABacklog(String residentChunkCount) {
        Set<Long> replicaIds = saveDraftsBehindBacklog(
                Settings.DEFAULTS.with(VectorSettings.MAX_RESIDENT_CHUNKS, residentChunkCount), 15);

        assertThat(replicaIds).as("replicas that had a revision").containsExactly(1L, 2L);
        assertThat(cluster.embedder.embeddedTexts)
                .filteredOn(text -> text.startsWith("draft "))
                .as("embedded revisions")
                .hasSizeBetween(2, 5);
    }

    @Test
    void savesThatOutpaceTheEmbedderDoNotStarveTheBacklog() {
        startSlowCluster(Settings.DEFAULTS);
        int batchSize = cluster.embedder.getMaxBatchInputs();
        for (int save = 0; save < 100; save++) {
            for (int index = 0; index < 2 * batchSize; index++) {
                cluster.log.putDocument("w", "page-" + index, "draft " + save + " of " + index);
            }
            if (save == 0) {
                cluster.runFor(10);
                cluster.importDocuments("w", 16 * batchSize, 1);
            }
            cluster.runFor(100);
        }

        assertThat(cluster.embedder.embeddedTexts).contains("w document" + (16 * batchSize - 1) + " chunk0");
    }

    /** Only the current revision may be a hit, so the words of an edit can be missing for longer than the lag. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void freshnessPrecedesEverySaveAfterTheLastEmbeddedRevision(long replicaId) {
        List<Long> saveTimes = new ArrayList<>();
        for (int save = 0; save < 100; save++) {
            saveTimes.add(cluster.log.getTimeMillis());
            saveDraft("draft " + save, 140);
            int nextSave = 1
                    + Integer.parseInt(cluster.embedder.embeddedTexts.getLast().substring("draft ".length()));
            if (nextSave <= save) {
                assertThat(cluster.readFreshness(replicaId, "w").getLogTimeMillis())
                        .isLessThanOrEqualTo(saveTimes.get(nextSave));
            }
        }

        assertThat(cluster.embedder.embeddedTexts).hasSizeLessThan(20);
    }

    /**
     * Keeps about 6 s of chunks queued for 30 s, and saves a draft at the start of the first {@code saveCount} periods of 2 s.
     * Returns the replicas that had the current draft at the end of a period.
     */
    private Set<Long> saveDraftsBehindBacklog(Settings settings, int saveCount) {
        startSlowCluster(settings);
        int chunksPerPeriod = 8 * cluster.embedder.getMaxBatchInputs();
        cluster.importDocuments("w", 3 * chunksPerPeriod, 1);
        Set<Long> replicaIds = new TreeSet<>();
        for (int period = 0; period < 15; period++) {
            if (period < saveCount) {
                saveDraft("draft " + period, 0);
            }
            for (int index = 0; index < chunksPerPeriod; index++) {
                String documentId = "other-" + period + "-" + index;
                cluster.log.putDocument("w", documentId, documentId);
            }
            cluster.runFor(2000);
            for (long replicaId = 1; replicaId <= 2; replicaId++) {
                if (cluster.listHashes(replicaId, "w").contains(hashText("draft " + period))) {
                    replicaIds.add(replicaId);
                }
            }
        }
        // The queue has advanced to a chunk that was written 20 s after the first draft.
        assertThat(cluster.embedder.embeddedTexts).contains("other-10-0");
        return replicaIds;
    }

    /** The embedder takes four batches a second. */
    private void startSlowCluster(Settings settings) {
        cluster = new VectorCluster(
                1,
                settings.with(VectorSettings.COALESCING_INTERVAL, "0s")
                        .with(VectorSettings.MAX_CONCURRENT_EMBEDDER_CALLS, "1"));
        cluster.embedder.latency = Duration.ofMillis(250);
    }

    private void saveUnheldDrafts() {
        for (int save = 0; save < 3; save++) {
            saveDraft("draft " + save, 300);
            assertThat(cluster.listHashes(2, "w")).containsExactly(hashText("draft " + save));
        }
    }

    private void saveDraft(String text, long pauseMillis) {
        cluster.log.putDocument("w", "page", text);
        cluster.runFor(pauseMillis);
    }
}
