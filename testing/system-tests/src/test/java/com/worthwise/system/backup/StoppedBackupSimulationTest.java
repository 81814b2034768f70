package com.worthwise.system.backup;

import static com.worthwise.system.backup.BackupCluster.URL;
import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.client.model.BackupStatus;
import com.worthwise.client.model.RestoreRequest;
import com.worthwise.simulator.SimulatedObjectStore;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup that cannot run says so, with its cause and its true lag. */
@Execution(ExecutionMode.CONCURRENT)
class StoppedBackupSimulationTest {
    private static final String DIRECTORY_URL = "file:///mnt/backup";

    private final SimulatedObjectStore bucket = new SimulatedObjectStore();

    @Test
    void leaderWithoutTheSettingReportsAFailure() {
        BackupCluster source = startSource("all=3", URL);
        source.changeBackupUrl("");
        source.restartNode("node-2");
        source.changeBackupUrl(URL);
        source.electControllerLeader("node-2");
        source.cluster.waitFor(Duration.ofSeconds(60));

        requireFailure(source, "has none");
        assertThat(source.sumGauge("worthwise.backup.lag.seconds")).isGreaterThan(60);
    }

    @ParameterizedTest(name = "{0}, readable {1}")
    @CsvSource({"all=3, true", "all=3, false", "all=1, false"})
    void lagAndFailureOutlastAnElection(String topology, boolean readable) {
        BackupCluster source = startSource(topology, URL);
        bucket.setFaults(readable ? SimulatedObjectStore.Faults.FULL : SimulatedObjectStore.Faults.UNREACHABLE);
        source.cluster.waitFor(Duration.ofSeconds(300));
        source.restartNode(source.getControllerLeader());

        for (int count = 0; count < 30; count++) {
            assertThat(source.getStatus().lagMs()).isGreaterThan(300_000);
            requireFailure(source, "bucket");
            source.cluster.waitFor(Duration.ofSeconds(1));
        }
        bucket.setFaults(SimulatedObjectStore.Faults.NONE);
        source.flushBackup();
        source.cluster.waitFor(Duration.ofSeconds(10));
        assertThat(source.getStatus().state()).isEqualTo("running");
    }

    @Test
    void noManifestHasTheUploadsOfANodeWithoutTheMount() {
        BackupCluster source = startSource("log=3,text=1,metadata=1,vector=1,gateway=1", DIRECTORY_URL);
        source.cluster.changeObjectStore("vector-1", new SimulatedObjectStore());
        source.restartNode("vector-1");
        source.putDocument("notes", "later", Map.of("text", "later"));
        source.waitUntilEmbedded();

        assertThat(source.requireOutcome("failed", "backup/flushes", Map.of())).contains("Check the mount");
        requireFailure(source, "Check the mount");
        source.requireOutcome("succeeded", "backup/verifications", Map.of());

        source.cluster.changeObjectStore("vector-1", bucket);
        source.restartNode("vector-1");
        source.flushBackup();
        BackupCluster target = new BackupCluster(2, "all=1", bucket);
        target.restoreBackup(RestoreRequest.ofCluster(DIRECTORY_URL, null, false));
        target.verifyStores();
        assertThat(target.countEmbeddedChunks()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"all=1", "all=3"})
    void leaderWithoutTheMountStartsNoLocalBackup(String topology) {
        BackupCluster source = startSource(topology, DIRECTORY_URL);
        SimulatedObjectStore localDirectory = new SimulatedObjectStore();
        source.cluster.changeObjectStore("node-1", localDirectory);
        source.restartNode("node-1");
        source.electControllerLeader("node-1");

        assertThat(source.requireOutcome("failed", "backup/flushes", Map.of())).contains("Mount the directory");
        requireFailure(source, "Mount the directory");
        assertThat(localDirectory.getObjects().keySet()).noneMatch(name -> name.startsWith("manifests/"));
    }

    @Test
    void directoryContinuesAfterTheDeletionOfItsNewestManifest() {
        BackupCluster source = startSource("all=1", DIRECTORY_URL);
        source.flushBackup();
        bucket.getObjects().remove(bucket.getObjects().ceilingKey("manifests/"));

        source.flushBackup();
    }

    @Test
    void flushFailsWhileTheBucketHangs() {
        BackupCluster source = startSource("all=1", URL);
        bucket.setFaults(new SimulatedObjectStore.Faults(0, Duration.ofDays(100), false));
        source.cluster.waitFor(Duration.ofSeconds(110));

        assertThat(source.requireOutcome("failed", "backup/flushes", Map.of())).contains("did not respond");
    }

    private BackupCluster startSource(String topology, String url) {
        BackupCluster source = new BackupCluster(1, topology, bucket, "backup.url", url);
        source.putPages("notes", 2);
        source.flushBackup();
        source.cluster.waitFor(Duration.ofSeconds(5));
        return source;
    }

    private static void requireFailure(BackupCluster source, String cause) {
        BackupStatus status = source.getStatus();
        assertThat(status.state()).as("%s", status).isEqualTo("failing");
        assertThat(status.detail()).contains(cause);
        assertThat(source.sumGauge("worthwise.backup.failing")).isOne();
    }
}
