package com.worthwise.vector;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.message.StoreReplicaStatus;
import com.worthwise.runtime.settings.Settings;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class IndexLoadProgressTest {
    private final VectorCluster cluster = new VectorCluster(1, Settings.DEFAULTS);

    @Test
    void statusShowsProgressWhileTheCutOverWaitsForAnIndex() {
        cluster.importDocuments("w", 8000, 8);
        cluster.assertConverged();
        cluster.getReplica(2).database.flush();
        cluster.restartReplica(2);
        TestReplica replica = cluster.getReplica(2);
        cluster.simulation.runUntil("the store is open", Duration.ofSeconds(1), () -> replica.store != null);
        Set<Long> progressValues = new HashSet<>();

        cluster.simulation.runUntil("the index is loaded", Duration.ofSeconds(30), () -> {
            progressValues.add(readProgress(replica));
            return ((VectorStore) replica.store).getIndexes().areLargeWorkspacesLoaded();
        });

        assertThat(progressValues).hasSizeGreaterThan(10);
        assertThat(readProgress(replica)).isZero();
    }

    private static long readProgress(TestReplica replica) {
        StoreReplicaStatus.Builder status = StoreReplicaStatus.newBuilder();
        replica.store.addToStatus(status);
        return status.getPostingsProgress();
    }
}
