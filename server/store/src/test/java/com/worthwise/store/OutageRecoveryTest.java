package com.worthwise.store;

import static com.worthwise.store.StoreCluster.createKey;
import static com.worthwise.store.StoreCluster.createRangeFrom;
import static com.worthwise.store.StoreCluster.createShard;
import static com.worthwise.store.StoreCluster.createTarget;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.ClusterSettings;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.StoreReplicaStatus.State;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.settings.Settings;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each batch holds one change, and the budget makes a throttled catch-up 100 times slower than an unthrottled one. */
class OutageRecoveryTest {
    private static final int BACKLOG_COUNT = 300;

    private final StoreCluster cluster = new StoreCluster(
            1,
            Settings.DEFAULTS.with(StoreSettings.BATCH_BYTES, "1").with(ClusterSettings.RECOVERY_BUSY_PERCENT, "1"),
            createShard(Role.METADATA, createRangeFrom(ByteString.EMPTY), 1, 2));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void catchesUpWithinTheBudgetAndRefusesReadsWhileThePeerServes(boolean restarted) {
        runOutage(restarted);
        cluster.simulation.runFor(Duration.ofSeconds(3));

        assertThat(cluster.getHandle(1).getAppliedVersion()).isBetween(10L, BACKLOG_COUNT / 2L);
        assertThat(cluster.waitForFailure(cluster.startMetadataRead(createTarget(1, 1), createKey("x")))
                        .getStatus())
                .isEqualTo(RpcStatus.UNAVAILABLE);
        cluster.assertConverged();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void catchesUpAtFullSpeedOnceThePeerFails(boolean restarted) {
        runOutage(restarted);
        cluster.simulation.runFor(Duration.ofSeconds(1));
        assertThat(cluster.getHandle(1).getState()).isEqualTo(State.CATCHING_UP);

        cluster.getNode(2).pause();
        cluster.simulation.runFor(Duration.ofMillis(1500));

        assertThat(cluster.getHandle(1).getState()).isEqualTo(State.SERVING);
        assertThat(cluster.getHandle(1).getAppliedVersion()).isEqualTo(BACKLOG_COUNT);
    }

    @Test
    void catchesUpUnderWritesThatAloneExceedTheBudget() {
        runOutage(false);
        cluster.waitForState(1, State.CATCHING_UP);
        long version = 0;
        for (int index = 0; index < 500; index++) {
            version = cluster.log.putDocument(createKey("new-" + index), "text");
            cluster.simulation.runFor(Duration.ofMillis(10));
        }

        assertThat(cluster.getHandle(1).getState()).isEqualTo(State.CATCHING_UP);
        assertThat(version - cluster.getHandle(1).getAppliedVersion()).isLessThan(BACKLOG_COUNT);
    }

    @Test
    void targetOfAMoveCatchesUpWithinTheBudget() {
        cluster.prepareTransition(1, createShard(Role.METADATA, createRangeFrom(ByteString.EMPTY), 1, 3));
        cluster.waitForState(3, State.READY_FOR_CUT_OVER);
        cluster.getNode(3).pause();
        writeBacklog();
        cluster.getNode(3).resume();
        cluster.simulation.runFor(Duration.ofSeconds(3));

        assertThat(cluster.getHandle(3).getAppliedVersion()).isBetween(10L, BACKLOG_COUNT / 2L);
        cluster.waitForState(3, State.READY_FOR_CUT_OVER);
        cluster.commitTransition();
        cluster.assertConverged();
    }

    private void writeBacklog() {
        for (int index = 0; index < BACKLOG_COUNT; index++) {
            cluster.log.putDocument(createKey("document-" + index), "text");
            cluster.simulation.runFor(Duration.ofMillis(20));
        }
    }

    private void runOutage(boolean restarted) {
        // A replica that has never flushed would copy from its peer after a crash.
        cluster.simulation.runFor(Duration.ofMinutes(1));
        if (restarted) {
            cluster.getNode(1).crash();
        } else {
            cluster.getNode(1).pause();
        }
        writeBacklog();
        if (restarted) {
            cluster.startNode(1);
        } else {
            cluster.getNode(1).resume();
        }
    }
}
