package com.worthwise.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.message.Role;
import com.worthwise.runtime.settings.Settings;
import java.time.Duration;
import java.util.concurrent.Executor;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaDefectTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unexpectedExceptionReopensTheReplicaAndLeavesItsNodeRunning(boolean inBackground) {
        StoreCluster cluster =
                new StoreCluster(1, Settings.DEFAULTS, StoreCluster.createShard(Role.TEXT, KeyRanges.ALL_KEYS, 1, 2));
        cluster.log.putDocument(StoreCluster.createKey("before"), "text");
        cluster.waitUntilInSync();
        cluster.getNode(1).tolerateDefects();
        ReplicaHandle failed = cluster.getHandle(1);
        RuntimeException defect = new IllegalStateException("injected");
        Executor executor = inBackground ? failed::runInBackground : failed.getLoop();

        executor.execute(() -> {
            throw defect;
        });
        cluster.log.putDocument(StoreCluster.createKey("after"), "text");
        cluster.simulation.runFor(Duration.ofSeconds(1));

        cluster.assertConverged();
        assertThat(cluster.getNode(1).listDefects()).containsExactly(defect);
        assertThat(cluster.getHandle(1)).isNotSameAs(failed);
        assertThat(cluster.getCounter(1, "rebuilds")).isZero();
    }
}
