package com.worthwise.vector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.StoreReplicaStatus;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.KnownFailure;
import com.worthwise.vector.rows.VectorTables;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class OwnershipTest {
    private final VectorCluster cluster = new VectorCluster(3, Settings.DEFAULTS);
    private int documentCount;

    @Test
    void followerHasAVectorMomentsAfterTheOwner() {
        cluster.log.putDocument("w", "page", "text");
        cluster.waitUntilEmbedded(1, Duration.ofMillis(100));
        cluster.waitUntilEmbedded(2, Duration.ofMillis(5));
        assertThat(cluster.getReplica(2).getMeter("chunks.pulled")).isEqualTo(1);
        long messageCount = cluster.simulation.getNetwork().getMessageCount();
        cluster.runFor(10_000);
        assertThat(cluster.simulation.getNetwork().getMessageCount())
                .as("messages while idle")
                .isEqualTo(messageCount);
    }

    @Test
    void followerWaitsForAnOwnerWhoseEmbedderIsStalled() {
        cluster.embedder.stallCalls();
        writeDocumentsFor(20_000);
        cluster.embedder.releaseCalls();
        assertEachChunkWasEmbeddedOnce();
        assertThat(cluster.getReplica(2).getMeter("owner.timeouts")).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void ownerChangeUnderLoadEmbedsNothingAgain(int firstToLearn) {
        cluster.embedder.latency = Duration.ofMillis(400);
        writeDocumentsFor(2000);
        ShardDescriptor shard = cluster.createShard(KeyRanges.ALL_KEYS, 2, 1);
        cluster.announceShard(firstToLearn, shard);
        writeDocumentsFor(700);
        cluster.announceShard(3 - firstToLearn, shard);
        writeDocumentsFor(2000);
        assertEachChunkWasEmbeddedOnce();
        assertThat(cluster.getReplica(2).getMeter("chunks.embedded")).isPositive();
    }

    @Test
    void laggingNewOwnerPullsWhatTheOldOwnerEmbedded() {
        cluster.getReplica(2).feedPaused = true;
        writeDocumentsFor(1000);
        cluster.announceShard(2, cluster.createShard(KeyRanges.ALL_KEYS, 2, 1));
        writeDocumentsFor(500);
        cluster.getReplica(2).feedPaused = false;
        assertEachChunkWasEmbeddedOnce();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void replicaThatLostItsRowsPullsThemBeforeItServes(int replicaId) {
        cluster.importDocuments("w", 3000, 8);
        cluster.assertConverged();
        cluster.restartReplica(replicaId);
        TestReplica replica = cluster.getReplica(replicaId);
        cluster.simulation.runUntil(
                "it is ready", Duration.ofSeconds(30), () -> replica.isCaughtUp() && replica.store.isReadyToServe());
        assertThat(replica.store.getPendingCount()).isZero();
        assertEachChunkWasEmbeddedOnce();
    }

    @Test
    void killOfEveryReplicaKeepsTheFlushedVectors() {
        cluster.importDocuments("w", 100, 1);
        cluster.assertConverged();
        cluster.getReplica(2).handle.getDatabase().flush();
        restartBothReplicas();

        assertEachChunkWasEmbeddedOnce();
    }

    @Test
    void killOfEveryReplicaKeepsTheLatestVectors() {
        killEveryReplicaAfterImport(5000);

        assertEachChunkWasEmbeddedOnce();
    }

    @Test
    @ExpectedToFail(
            value = "A vector is durable only after its replica's next flush",
            withExceptions = KnownFailure.class)
    void killOfEveryReplicaKeepsTheVectorsOfTheLastSecond() {
        killEveryReplicaAfterImport(0);

        KnownFailure.runAssertion(this::assertEachChunkWasEmbeddedOnce);
    }

    private void killEveryReplicaAfterImport(long delayMillis) {
        cluster.importDocuments("w", 100, 1);
        cluster.assertConverged();
        cluster.runFor(delayMillis);
        restartBothReplicas();
        cluster.assertConverged();
    }

    @Test
    void followerEmbedsForADeadOwnerUntilItReturns() {
        writeDocumentsFor(1000);
        cluster.assertConverged();
        cluster.getReplica(1).node.kill();
        writeDocumentsFor(1000);
        cluster.waitUntilEmbedded(2, Duration.ofSeconds(3));
        writeDocumentsFor(1000);
        cluster.restartReplica(1);
        writeDocumentsFor(2000);
        assertEachChunkWasEmbeddedOnce();
        double embeddedByFollower = cluster.getReplica(2).getMeter("chunks.embedded");
        writeDocumentsFor(1000);
        assertEachChunkWasEmbeddedOnce();
        assertThat(cluster.getReplica(2).getMeter("chunks.embedded")).isEqualTo(embeddedByFollower);
    }

    @Test
    void followerEmbedsForAPausedOwner() {
        cluster.getReplica(1).node.pause();
        writeDocumentsFor(500);
        cluster.waitUntilEmbedded(2, Duration.ofSeconds(4));
        cluster.getReplica(1).node.resume();
        cluster.assertConverged();
    }

    @Test
    void followerDoesNotCountItsOwnPauseAsTheSilenceOfTheOwner() {
        // The owner is paused too, so that a pull is in flight and its timeout precedes its response.
        cluster.getReplica(1).node.pause();
        writeDocumentsFor(500);
        cluster.getReplica(2).node.pause();
        cluster.runFor(8000);
        cluster.getReplica(1).node.resume();
        cluster.getReplica(2).node.resume();
        assertEachChunkWasEmbeddedOnce();
        assertThat(cluster.getReplica(2).getMeter("owner.timeouts")).isZero();
    }

    @Test
    void ownerThatResumesDuringABacklogTakesItsWorkBack() {
        cluster.embedder.serviceTime = () -> Duration.ofMillis(50);
        cluster.importDocuments("w", 900, 8);
        cluster.runFor(500);
        cluster.getReplica(1).node.pause();
        cluster.runFor(6000);
        cluster.getReplica(1).node.resume();
        cluster.assertConverged();
        assertThat(cluster.getReplica(2).getMeter("chunks.embedded")).isBetween(1000.0, 3000.0);
        // Only the calls that the owner starts before it hears of the substitute are repeated.
        assertThat(cluster.embedder.embeddedTexts).hasSizeBetween(7200, 7200 + 800);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 1000, 2500})
    void followerWaitsForALaggingOwner(int batchIntervalMillis) {
        TestReplica owner = cluster.getReplica(1);
        owner.feedPaused = true;
        // The owner advances through these deletions, so it has none of the chunks that the follower requests.
        for (int index = 0; index < 200; index++) {
            cluster.log.deleteDocument("w", "absent");
        }
        for (int elapsed = 0; elapsed < 20_000; elapsed += batchIntervalMillis) {
            writeDocumentsFor(batchIntervalMillis);
            owner.applyOneChange();
        }
        owner.feedPaused = false;
        assertEachChunkWasEmbeddedOnce();
        assertThat(cluster.getReplica(2).getMeter("owner.timeouts")).isZero();
    }

    @Test
    void followerWaitsForAnOwnerThatAdvancesAndAnswersSlowly() {
        TestReplica owner = cluster.getReplica(1);
        owner.feedPaused = true;
        for (int index = 0; index < 10; index++) {
            cluster.log.deleteDocument("w", "absent");
        }
        for (int round = 0; round < 10; round++) {
            owner.applyOneChange();
            cluster.runFor(1);
            owner.node.pause();
            writeDocumentsFor(2000);
            owner.node.resume();
            writeDocumentsFor(1500);
            owner.applyOneChange();
            writeDocumentsFor(300);
        }
        owner.feedPaused = false;
        assertEachChunkWasEmbeddedOnce();
        assertThat(cluster.getReplica(2).getMeter("owner.timeouts")).isZero();
    }

    @Test
    void followerEmbedsForAnOwnerThatIsCutOffFromTheLog() {
        cluster.getReplica(1).feedPaused = true;
        writeDocumentsFor(500);
        cluster.waitUntilEmbedded(2, Duration.ofSeconds(4));
        cluster.getReplica(1).feedPaused = false;
        cluster.assertConverged();
    }

    @Test
    void splitDuringABacklogEmbedsNothingAgain() {
        cluster.embedder.serviceTime = () -> Duration.ofMillis(20);
        cluster.importDocuments("w", 3000, 8);
        writeDocumentsFor(1000);
        ByteString splitKey = List.copyOf(cluster.log.liveDocuments.keySet()).get(cluster.log.liveDocuments.size() / 2);
        List<ShardDescriptor> targets = List.of(
                cluster.createShard(KeyRanges.createRange(ByteString.EMPTY, splitKey), 3, 4),
                cluster.createShard(KeyRanges.createRange(splitKey, ByteString.EMPTY), 5, 6));
        for (long replicaId = 3; replicaId <= 6; replicaId++) {
            TestReplica replica = cluster.startReplica(replicaId, targets.get(replicaId < 5 ? 0 : 1));
            replica.handle.transitionTarget = true;
            replica.handle.sourceShard = cluster.getReplica(1).handle.shard;
            replica.copyRows(cluster.getReplica(2));
            replica.openStore();
        }
        writeDocumentsFor(3000);
        for (long replicaId = 3; replicaId <= 6; replicaId++) {
            assertThat(cluster.getReplica(replicaId).store.isReadyForCutOver()).isTrue();
            assertThat(cluster.getReplica(replicaId).store.getPendingCount()).isPositive();
            cluster.announceShard(replicaId, targets.get(replicaId < 5 ? 0 : 1));
            writeDocumentsFor(100);
        }
        for (long replicaId = 1; replicaId <= 2; replicaId++) {
            cluster.getReplica(replicaId).handle.state = StoreReplicaStatus.State.RETIRED;
            cluster.getReplica(replicaId).feedPaused = true;
            cluster.getReplica(replicaId).announceChange();
        }
        writeDocumentsFor(1000);
        assertEachChunkWasEmbeddedOnce();
    }

    @Test
    void nodeWithAnotherModelRefusesItsOwnRows() {
        writeDocumentsFor(100);
        cluster.assertConverged();
        cluster.getReplica(2).database.flush();
        cluster.embedder.model = "other";
        cluster.restartReplica(2);
        assertThatThrownBy(() -> cluster.runFor(100))
                .hasMessageContaining("holds vectors of model=scripted dimensions=128")
                .hasMessageContaining("this node has model=other");
    }

    @Test
    void replicaWithAnotherModelNeitherPullsNorEmbeds() {
        cluster.embedder.model = "other";
        cluster.restartReplica(2);
        writeDocumentsFor(10_000);
        cluster.waitUntilEmbedded(1, Duration.ofSeconds(1));
        assertThat(cluster.getReplica(2).countRows(VectorTables.VECTORS)).isZero();
    }

    private void restartBothReplicas() {
        cluster.getReplica(2).node.kill();
        cluster.restartReplica(1);
        cluster.restartReplica(2);
    }

    private void writeDocumentsFor(int millis) {
        for (int elapsed = 0; elapsed < millis; elapsed += 20) {
            documentCount++;
            cluster.log.putDocument(
                    "tenant" + documentCount % 7,
                    "page" + documentCount,
                    "first " + documentCount,
                    "second " + documentCount);
            cluster.runFor(20);
        }
    }

    private void assertEachChunkWasEmbeddedOnce() {
        cluster.assertConverged();
        int chunkCount = cluster.log.liveDocuments.values().stream()
                .mapToInt(document -> ChunkList.countChunks(document.getHeader().getChunkList()))
                .sum();
        assertThat(cluster.embedder.calls.stream().mapToInt(List::size).sum()).isEqualTo(chunkCount);
    }
}
