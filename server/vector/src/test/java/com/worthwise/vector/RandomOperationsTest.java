package com.worthwise.vector;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.embedder.EmbeddingException;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.Freshness;
import com.worthwise.protocol.message.SearchVectorsResponse;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random edits, deletions, restarts, owner changes and embedder faults, with memory for only a few pending chunks. */
class RandomOperationsTest {
    private static final int WORKSPACE_COUNT = 40;

    private VectorCluster cluster;
    private SplittableRandom random;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void freshnessIsTruthfulAndReplicasConverge(long seed) {
        random = new SplittableRandom(seed);
        cluster = new VectorCluster(
                seed,
                Settings.DEFAULTS
                        .with(VectorSettings.MAX_RESIDENT_CHUNKS, seed % 3 == 0 ? "1000" : "16")
                        .with(VectorSettings.INDEX_CACHE_SIZE, seed % 2 == 0 ? "1GiB" : "48KiB")
                        .with(VectorSettings.WRITE_BUFFER_SIZE, seed % 4 == 0 ? "1MiB" : "16KiB")
                        .with(VectorSettings.CACHE_THRESHOLD, "20"));
        cluster.simulation.getNetwork().setFaults(new SimulatedNetwork.Faults(0, 0, 0.02, Duration.ofMillis(1500)));
        for (int step = 0; step < 600; step++) {
            for (int count = random.nextInt(8); count > 0; count--) {
                changeDocument();
            }
            if (random.nextInt(12) == 0) {
                injectFault();
            }
            cluster.runFor(random.nextInt(1, 60));
            checkFreshness(random.nextLong(1, 3), pickWorkspace());
        }
        cluster.embedder.releaseCalls();
        cluster.embedder.faults = _ -> null;
        cluster.assertConverged();
        for (int workspace = 0; workspace < WORKSPACE_COUNT; workspace++) {
            assertThat(checkFreshness(2, "w" + workspace)).isEqualTo(cluster.log.history.size());
        }
    }

    private String pickWorkspace() {
        return "w" + random.nextInt(random.nextBoolean() ? 2 : WORKSPACE_COUNT);
    }

    private void changeDocument() {
        String workspaceId = pickWorkspace();
        String documentId = "page" + random.nextInt(30);
        int choice = random.nextInt(200);
        if (choice == 0) {
            cluster.log.deleteWorkspace(workspaceId);
        } else if (choice < 20) {
            cluster.log.deleteDocument(workspaceId, documentId);
        } else {
            String[] chunks = random.ints(random.nextInt(6), 0, 8)
                    .mapToObj(word -> "word" + word)
                    .toArray(String[]::new);
            cluster.log.putDocument(workspaceId, documentId, chunks);
        }
    }

    private void injectFault() {
        long replicaId = random.nextLong(1, 3);
        switch (random.nextInt(7)) {
            case 0 -> cluster.embedder.stallCalls();
            case 1, 2 -> cluster.embedder.releaseCalls();
            case 3 -> cluster.getReplica(replicaId).database.flush();
            case 4 -> cluster.restartReplica(replicaId);
            case 5 -> {
                ShardDescriptor shard = cluster.createShard(KeyRanges.ALL_KEYS, replicaId, 3 - replicaId);
                cluster.announceShard(1, shard);
                cluster.announceShard(2, shard);
            }
            default -> {
                double failureRate = random.nextDouble(0.4);
                cluster.embedder.faults = _ -> random.nextDouble() < failureRate
                        ? new EmbeddingException(EmbeddingException.Kind.values()[random.nextInt(2)], "injected")
                        : null;
            }
        }
    }

    /** Checks that every chunk written up to the reported version, or before the reported time, is found. */
    private long checkFreshness(long replicaId, String workspaceId) {
        SearchVectorsResponse response =
                cluster.searchReplica(replicaId, VectorCluster.createSearch(workspaceId, "any", 1000));
        assertThat(response.getExhausted()).isTrue();
        Freshness freshness = response.getFreshness();
        List<ByteString> found = response.getCandidatesList().stream()
                .map(candidate -> candidate.getDocumentKey().concat(candidate.getChunkHash()))
                .toList();
        assertThat(found).doesNotHaveDuplicates();
        ByteString workspaceKey = Keys.createWorkspaceKey(workspaceId);
        for (Change document : cluster.log.liveDocuments.values()) {
            boolean claimed = document.getVersion() <= freshness.getVersion()
                    || document.getLogTimeMillis() < freshness.getLogTimeMillis();
            if (claimed && document.getKey().startsWith(workspaceKey)) {
                assertThat(found.stream().filter(chunk -> chunk.startsWith(document.getKey())))
                        .as("version %d at freshness %s", document.getVersion(), freshness)
                        .containsExactlyInAnyOrderElementsOf(
                                new ChunkList(document.getHeader().getChunkList())
                                        .collectHashes().stream()
                                                .map(hash -> document.getKey().concat(hash.toBytes()))
                                                .toList());
            }
        }
        return freshness.getVersion();
    }
}
