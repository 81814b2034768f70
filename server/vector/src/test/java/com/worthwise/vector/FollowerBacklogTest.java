package com.worthwise.vector;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.runtime.settings.Settings;
import com.worthwise.vector.rows.VectorTables;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A follower whose backlog exceeds its memory, and includes many workspaces for which the owner has no vector. */
class FollowerBacklogTest {
    private static final int RESIDENT_CAPACITY = 4096;

    private final VectorCluster cluster = new VectorCluster(
            5, Settings.DEFAULTS.with(VectorSettings.MAX_RESIDENT_CHUNKS, String.valueOf(RESIDENT_CAPACITY)));
    private final TestReplica owner = cluster.getReplica(1);
    private final TestReplica follower = cluster.getReplica(2);

    @Test
    void keepsUpWithAnOwnerWhoseFeedIsBehind() {
        cluster.embedder.serviceTime = () -> Duration.ofMillis(4);
        cluster.embedder.stallCalls();
        cluster.importDocuments("large", 10_000, 8);
        cluster.runFor(1000);
        owner.feedPaused = true;
        owner.handle.getLoop().scheduleRepeatedly(Duration.ofMillis(500), owner::applyOneChange);
        importSmallWorkspaces("unapplied", 2000);
        cluster.runFor(1000);
        cluster.embedder.releaseCalls();
        cluster.simulation.runUntil(
                "the owner has embedded the import",
                Duration.ofSeconds(60),
                () -> owner.getMeter("chunks.embedded") >= 80_000);
        assertThat(follower.getMeter("chunks.pulled")).isGreaterThan(80_000 - 2 * RESIDENT_CAPACITY);
        assertThat(follower.getMeter("chunks.embedded")).isZero();
        owner.feedPaused = false;
        cluster.assertConverged();
    }

    @Test
    void keepsUpWithAnOwnerThatFallsFurtherBehindAnImport() {
        owner.feedPaused = true;
        owner.handle.getLoop().scheduleRepeatedly(Duration.ofMillis(5), owner::applyOneChange);
        for (int round = 0; round < 60; round++) {
            importSmallWorkspaces("round" + round + "-", 200);
            cluster.runFor(100);
        }
        assertThat(owner.getMeter("chunks.embedded")).isGreaterThan(9000);
        assertThat(follower.getMeter("chunks.pulled")).isGreaterThan(0.8 * owner.getMeter("chunks.embedded"));
        // The substitute also has to embed the workspaces that wait for the owner's feed.
        owner.node.kill();
        cluster.assertConverged();
    }

    @Test
    void pullsEveryVectorOfAnOwnerWhoseEmbedderIsStalled() {
        follower.feedPaused = true;
        cluster.importDocuments("large", 5000, 8);
        cluster.waitUntilEmbedded(1, Duration.ofSeconds(60));
        cluster.embedder.stallCalls();
        importSmallWorkspaces("stalled", 2000);
        cluster.runFor(1000);
        // The follower applies the whole backlog before its first pull returns.
        owner.node.pause();
        follower.feedPaused = false;
        cluster.runFor(500);
        owner.node.resume();
        cluster.runFor(60_000);
        assertThat(follower.countRows(VectorTables.VECTORS)).isEqualTo(40_000);
        assertThat(follower.store.getPendingCount()).isEqualTo(16_000);
        assertThat(follower.getMeter("chunks.evicted")).isPositive();
        assertThat(follower.store.isReadyToServe()).isTrue();
        assertThat(cluster.readFreshness(2, "stalled7")).isEqualTo(cluster.readFreshness(1, "stalled7"));
        cluster.embedder.releaseCalls();
        cluster.assertConverged();
        assertThat(cluster.embedder.embeddedTexts).hasSize(56_000);
    }

    /** A replica that catches up gives every change the age of the first one that it may have skipped. */
    @Test
    void adoptsThePendingAgesOfTheOwnerAfterItHasCaughtUp() {
        follower.node.kill();
        cluster.log.putDocument("large", "edited", "embedded");
        cluster.runFor(20_000);
        cluster.embedder.stallCalls();
        cluster.importDocuments("large", 3000, 8);
        cluster.log.putDocument("large", "edited", "embedded", "pending");
        cluster.runFor(1000);

        cluster.restartReplica(2);
        TestReplica restarted = cluster.getReplica(2);
        cluster.simulation.runUntil(
                "the follower is ready",
                Duration.ofSeconds(20),
                () -> restarted.isCaughtUp() && restarted.store.isReadyToServe());

        assertThat(cluster.readFreshness(2, "large")).isEqualTo(cluster.readFreshness(1, "large"));
        assertThat(cluster.listHashes(2, "large")).containsExactly(VectorCluster.hashText("embedded"));
        cluster.embedder.releaseCalls();
        cluster.assertConverged();
        assertThat(cluster.embedder.embeddedTexts).hasSize(24_002);
    }

    private void importSmallWorkspaces(String prefix, int workspaceCount) {
        for (int index = 0; index < workspaceCount; index++) {
            cluster.importDocuments(prefix + index, 1, 8);
        }
    }
}
