package com.worthwise.system.backup;

import static com.worthwise.system.backup.BackupCluster.URL;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.client.model.RestoreRequest;
import com.worthwise.simulator.SimulatedObjectStore;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class RestoreGuardsSimulationTest {
    private static final RestoreRequest DRILL = RestoreRequest.ofCluster(URL, null, false);
    private static final RestoreRequest TAKE_OVER = RestoreRequest.ofCluster(URL, null, true);

    private final SimulatedObjectStore bucket = new SimulatedObjectStore();

    /** A new cluster whose {@code backup.url} is mistyped or unmounted writes restore points of its own there. */
    @Test
    void refusesARestorePointWithoutWrites() {
        BackupCluster target = new BackupCluster(1, "all=1", bucket, "backup.url", URL);
        target.flushBackup();

        assertThat(target.requireOutcome("failed", "restores", TAKE_OVER)).contains(URL, "has no writes");
    }

    @Test
    void takesOverFromAnOutdatedDrillOnlyWithAnExplicitTime() {
        BackupCluster source = startSource();
        String drillTime = source.getStatus().newestTime();
        BackupCluster drill = new BackupCluster(2, "all=1", bucket, "backup.url", URL);
        drill.restoreBackup(DRILL);
        source.requireSuccess("PATCH", "/v1/workspaces/notes/documents/page-0", Map.of("title", "later"));
        source.flushBackup();
        Map<String, ByteString> objects = Map.copyOf(bucket.getObjects());

        assertThat(drill.requireOutcome("failed", "restores", TAKE_OVER)).contains("later writes", "--at " + drillTime);
        assertThat(bucket.getObjects()).isEqualTo(objects);

        drill.restoreBackup(RestoreRequest.ofCluster(URL, drillTime, true));
        drill.flushBackup();
        assertThat(drill.getStatus().state()).isEqualTo("running");
    }

    @Test
    void takesOverFromADrillThatHasEveryWrite() {
        BackupCluster source = startSource();
        BackupCluster drill = new BackupCluster(2, "all=1", bucket, "backup.url", URL);
        drill.restoreBackup(DRILL);
        source.flushBackup();

        drill.restoreBackup(TAKE_OVER);

        drill.flushBackup();
        assertThat(drill.getStatus().state()).isEqualTo("running");
    }

    @Test
    void refusesATakeOverFromADrillThatLacksTheFormerClustersLastWrites() {
        BackupCluster source = startSource();
        BackupCluster drill = new BackupCluster(2, "all=1", bucket, "backup.url", URL);
        drill.restoreBackup(DRILL);
        source.requireSuccess("PATCH", "/v1/workspaces/notes/documents/page-0", Map.of("title", "in no restore point"));
        drill.runAlongside(source);

        assertThat(drill.requireOutcome("failed", "restores", TAKE_OVER)).contains("later writes", "has stopped");

        BackupCluster target = new BackupCluster(3, "all=1", bucket, "backup.url", URL);
        target.restoreBackup(TAKE_OVER);
        assertThat(target.listRecords("notes").getFirst().path("title").asText())
                .isEqualTo("in no restore point");
    }

    private BackupCluster startSource() {
        BackupCluster source = new BackupCluster(1, "all=1", bucket, "backup.url", URL);
        source.putPages("notes", 1);
        source.flushBackup();
        return source;
    }
}
