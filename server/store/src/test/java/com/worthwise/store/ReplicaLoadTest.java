package com.worthwise.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.StoreReplicaStatus;
import com.worthwise.runtime.settings.Settings;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ReplicaLoadTest {
    @Test
    void timeWithoutACoreIsNotReportedAsLoad() {
        StoreCluster cluster =
                new StoreCluster(1, Settings.DEFAULTS, StoreCluster.createShard(Role.TEXT, KeyRanges.ALL_KEYS, 1));
        cluster.waitUntilInSync();
        cluster.clockStep = Duration.ofMillis(1);

        for (int count = 0; count < 30; count++) {
            cluster.log.putDocument(StoreCluster.createKey("page"), "revision " + count);
            cluster.simulation.runFor(Duration.ofMillis(100));
        }

        StoreReplicaStatus status = cluster.getStatus(1);
        assertThat(status.getChangesPerSecond()).isPositive();
        assertThat(status.getLoopMicrosPerSecond()).isZero();
    }
}
