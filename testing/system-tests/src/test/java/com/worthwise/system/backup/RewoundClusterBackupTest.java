package com.worthwise.system.backup;

import static com.worthwise.system.backup.BackupCluster.URL;
import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.client.model.RestoreRequest;
import com.worthwise.simulator.SimulatedObjectStore;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every disk of a cluster is restored from a copy, so that it assigns versions again which its backup already has. */
class RewoundClusterBackupTest {
    /** With one document, none of the versions that were assigned twice remains in the log. */
    @ParameterizedTest
    @ValueSource(ints = {1, 10})
    void restoreHasOnlyTheHistoryAfterTheRewind(int documentCount) {
        SimulatedObjectStore bucket = new SimulatedObjectStore();
        BackupCluster source =
                new BackupCluster(1, "all=3", bucket, "backup.url", URL, "log.initial_partition_count", "1");
        List<String> names = source.listAllNodes();
        source.putDocument("notes", "first", Map.of("text", "kept"));
        source.cluster.stopNodes(names);
        names.forEach(source.cluster::saveDisk);
        names.forEach(source.cluster::startNode);
        for (int index = 0; index < 5; index++) {
            source.putDocument("notes", "discarded-" + index, Map.of("text", "discarded"));
        }
        source.flushBackup();
        source.cluster.stopNodes(names);
        names.forEach(source.cluster::restoreDisk);

        bucket.setFaults(SimulatedObjectStore.Faults.UNREACHABLE);
        names.forEach(source.cluster::startNode);
        for (int index = 0; index < 10; index++) {
            source.putDocument("notes", "new-" + index % documentCount, Map.of("text", "revision " + index));
        }
        bucket.setFaults(SimulatedObjectStore.Faults.NONE);
        source.flushBackup();

        BackupCluster target = new BackupCluster(2, "all=1", bucket);
        target.restoreBackup(RestoreRequest.ofCluster(URL, null, false));
        assertThat(target.listRecords("notes")).isEqualTo(source.listRecords("notes"));
    }
}
