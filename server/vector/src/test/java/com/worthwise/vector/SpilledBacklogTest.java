package com.worthwise.vector;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.StoreReplicaStatus;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.vector.pending.PendingAge;
import com.worthwise.vector.pending.PendingDocument;
import com.worthwise.vector.rows.VectorTables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Backlogs that exceed the memory of a replica. */
class SpilledBacklogTest {
    private static final int CHUNKS_PER_WORKSPACE = 8;

    private final VectorCluster cluster =
            new VectorCluster(1, Settings.DEFAULTS.with(VectorSettings.MAX_RESIDENT_CHUNKS, "1024"));

    /** At 30,000 edits a second, one workspace has this many chunks in flight or held for coalescing. */
    @Test
    void busyWorkspaceDoesNotSpillWhileTheReplicaHasMemory() {
        VectorCluster ample = new VectorCluster(1, Settings.DEFAULTS);
        ample.assertConverged();
        ample.embedder.stallCalls();
        ample.importDocuments("w", 2500, 8);
        ample.runFor(1000);

        ample.embedder.releaseCalls();

        ample.assertConverged();
        assertThat(ample.getReplica(1).getMeter("documents.fetched")).isZero();
    }

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "2, true"})
    void restartedReplicaServesDuringAStall(long replicaId, boolean peerDown) {
        cluster.embedder.stallCalls();
        importWorkspaces(1500);
        cluster.runFor(2000);
        cluster.getReplica(replicaId).database.flush();
        if (peerDown) {
            cluster.getReplica(3 - replicaId).node.kill();
        }

        cluster.restartReplica(replicaId);

        TestReplica replica = cluster.getReplica(replicaId);
        cluster.simulation.runUntil(
                "it is ready", Duration.ofSeconds(10), () -> replica.isCaughtUp() && replica.store.isReadyToServe());
        assertThat(cluster.readFreshness(replicaId, "w0").getVersion()).isZero();
        cluster.embedder.releaseCalls();
        cluster.assertConverged();
    }

    @ParameterizedTest
    @CsvSource({"800", "3000"})
    void successorTakesAllVectorsOfItsSourceBeforeThatIsDeleted(int workspaceCount) {
        cluster.embedder.stallCalls();
        cluster.embedder.serviceTime = () -> Duration.ofMillis(40);
        importWorkspaces(workspaceCount);
        cluster.runFor(1000);
        TestReplica target = copyTarget();
        target.openStore();
        cluster.runFor(10_000);
        cluster.embedder.releaseCalls();
        cluster.runFor(3000);
        waitForCutOver(target);

        cluster.embedder.stallCalls();
        cutOver(target);
        cluster.embedder.releaseCalls();

        cluster.assertConverged();
        assertThat(cluster.embedder.embeddedTexts.size()).isEqualTo(workspaceCount * CHUNKS_PER_WORKSPACE);
    }

    @Test
    void successorKnowsTheAgesOfChunksBehindAnOlderBacklog() {
        cluster.embedder.stallCalls();
        cluster.importDocuments("w", 500, 8);
        cluster.runFor(1000);
        TestReplica target = copyTarget();
        cluster.runFor(16_000);
        Change late = cluster.log.putDocument("w", "late", "late text");
        cluster.runFor(100);
        target.handle.caughtUp = false;
        target.openStore();
        cluster.runFor(100);
        target.handle.caughtUp = true;
        target.announceChange();
        waitForCutOver(target);

        cutOver(target);

        byte[] row =
                target.database.getValue(VectorTables.PENDING, late.getKey().toByteArray());
        assertThat(PendingDocument.decodeRow(late.getKey(), row)
                        .getChunks()
                        .getFirst()
                        .getAge())
                .isEqualTo(new PendingAge(late.getVersion(), late.getLogTimeMillis()));
        IntStream.range(0, 500).forEach(index -> cluster.log.deleteDocument("w", "document" + index));
        cluster.runFor(1000);
        assertThat(cluster.readFreshness(3, "w").getLogTimeMillis()).isEqualTo(late.getLogTimeMillis());
    }

    @Test
    void importOfLongPagesDelaysNoOtherWorkspace() {
        cluster.embedder.serviceTime = () -> Duration.ofMillis(100);
        for (int page = 0; page < 4; page++) {
            String prefix = "page" + page + " chunk";
            cluster.log.putDocument(
                    "importer" + page % 2,
                    "page" + page,
                    IntStream.range(0, 4000).mapToObj(index -> prefix + index).toArray(String[]::new));
        }

        List<Change> edits = new ArrayList<>();
        for (int step = 0; step < 60; step++) {
            edits.add(cluster.log.putDocument("w" + step, "page", "edit " + step));
            cluster.runFor(500);
            for (long replicaId = 1; replicaId <= 2 && step >= 9; replicaId++) {
                assertThat(cluster.readFreshness(replicaId, "w" + (step - 9)).getVersion())
                        .as("edit %d after 5 s at replica %d", step - 9, replicaId)
                        .isGreaterThanOrEqualTo(edits.get(step - 9).getVersion());
            }
        }
        cluster.assertConverged();
    }

    @Test
    void importOfALongPageDelaysNoLargeChangeOfAnotherWorkspace() {
        cluster.embedder.serviceTime = () -> Duration.ofMillis(100);
        cluster.importDocuments("importer", 1, 4000);
        cluster.importDocuments("w", 1, 300);

        cluster.runFor(5000);

        assertThat(cluster.readFreshness(1, "w").getVersion()).isEqualTo(2);
    }

    private void importWorkspaces(int workspaceCount) {
        IntStream.range(0, workspaceCount)
                .forEach(index -> cluster.importDocuments("w" + index, 1, CHUNKS_PER_WORKSPACE));
    }

    private TestReplica copyTarget() {
        TestReplica target = cluster.startReplica(3, cluster.createShard(KeyRanges.ALL_KEYS, 3));
        target.handle.transitionTarget = true;
        target.handle.sourceShard = cluster.getReplica(1).handle.shard;
        target.copyRows(cluster.getReplica(1));
        return target;
    }

    private void waitForCutOver(TestReplica target) {
        cluster.simulation.runUntil(
                "the target is ready", Duration.ofSeconds(20), () -> target.store.isReadyForCutOver());
    }

    /** Retires the source, and deletes it after its grace period. */
    private void cutOver(TestReplica target) {
        cluster.announceShard(3, target.handle.shard);
        List<TestReplica> sources = List.of(cluster.getReplica(1), cluster.getReplica(2));
        for (TestReplica source : sources) {
            source.handle.state = StoreReplicaStatus.State.RETIRED;
            source.feedPaused = true;
            source.announceChange();
        }
        cluster.runFor(20_000);
        sources.forEach(source -> source.node.kill());
        target.handle.sourceShard = null;
        target.announceChange();
    }
}
