package com.worthwise.system.backup;

import static com.worthwise.system.backup.BackupCluster.URL;
import static com.worthwise.system.backup.BackupCluster.createText;
import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.client.model.RestoreRequest;
import com.worthwise.simulator.KnownFailure;
import com.worthwise.simulator.SimulatedDisk;
import com.worthwise.simulator.SimulatedObjectStore;
import com.worthwise.system.operations.DataDirectorySearch;
import com.worthwise.system.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The backup keeps up without reading replicas, and does not delay an erasure. All times are virtual. */
class BackupPaceSimulationTest {
    private static final String MISSES = "worthwise.backup.journal.misses";
    private static final String SECRET = "Q7xK2pLm9VtZ4hR8";

    private final SimulatedObjectStore bucket = new SimulatedObjectStore();
    private int paragraphId = 1000;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void incrementsReadNoReplicaThroughAnErasureAndAnOutageOfTheBucket(boolean refusesOnlyWrites) {
        BackupCluster source = new BackupCluster(1, "all=3", bucket, "backup.url", URL);
        source.flushBackup();
        editPages(source, 25);
        long missCount = source.cluster.sumCounter(MISSES);

        String compactionId = source.startOperation("compactions", Map.of());
        editPages(source, 25);
        source.requireRestored(compactionId);
        bucket.setFaults(
                refusesOnlyWrites ? SimulatedObjectStore.Faults.FULL : SimulatedObjectStore.Faults.UNREACHABLE);
        editPages(source, 65);
        assertThat(source.getStatus().state()).isEqualTo("failing");
        bucket.setFaults(SimulatedObjectStore.Faults.NONE);
        editPages(source, 40);

        assertThat(source.getStatus().state()).isEqualTo("running");
        assertThat(source.getStatus().lagMs()).isLessThan(15_000);
        assertThat(source.cluster.sumCounter(MISSES)).isEqualTo(missCount);
        source.requireWholeRestore(bucket);
    }

    /** An overload moves leaders and embedding owners, and slows the random reads that each move then costs the backup. */
    @Test
    @ExpectedToFail(value = "Only a partition's leader keeps a journal", withExceptions = KnownFailure.class)
    void incrementsReadNoReplicaAfterAChangeOfTheLeader() {
        BackupCluster source = new BackupCluster(
                1, SimulatedCluster.SEPARATE_ROLES, bucket, "backup.url", URL, "log.initial_partition_count", "1");
        source.flushBackup();
        editPages(source, 25);
        String leaderName = source.cluster
                .waitForPartition("notes-0", shard -> shard.leader() != null)
                .leader();
        long missCount = source.cluster.sumCounter(MISSES);

        source.cluster.pauseNode(leaderName);
        editPages(source, 5);
        source.cluster.resumeNode(leaderName);
        source.flushBackup();

        KnownFailure.runAssertion(
                () -> assertThat(source.cluster.sumCounter(MISSES)).isEqualTo(missCount));
    }

    @Test
    void stopOfOneVectorNodeIsNoFailure() {
        BackupCluster source = new BackupCluster(
                1, SimulatedCluster.SEPARATE_ROLES, bucket, "backup.url", URL, "backup.interval", "1s");
        source.putPages("notes", 10);
        source.flushBackup();

        for (String name : source.cluster.listNodes("vector")) {
            source.cluster.findProcess(name).kill();
            for (int step = 0; step < 50; step++) {
                assertThat(source.getStatus().state()).isEqualTo("running");
                source.cluster.waitFor(Duration.ofMillis(100));
            }
            source.cluster.startNode(name);
            source.operator.waitUntilHealthy();
        }

        source.cluster.stopNodes(source.cluster.listNodes("vector"));
        source.cluster.waitFor(Duration.ofSeconds(10));
        assertThat(source.getStatus().state()).isEqualTo("failing");
    }

    @Test
    void compactionErasesTheJournalsWhileTheBucketIsUnreachable() {
        BackupCluster source = new BackupCluster(1, "all=1", bucket, "backup.url", URL);
        source.flushBackup();
        bucket.setFaults(SimulatedObjectStore.Faults.UNREACHABLE);
        source.putDocument("notes", "secret", Map.of("title", SECRET, "text", "a page"));
        source.putPages("notes", 30);
        source.requireSuccess("DELETE", "/v1/workspaces/notes/documents/secret", null);
        assertThat(listPathsWithSecret(source)).anyMatch(path -> path.contains("backup-journals"));

        source.requireOutcome("succeeded", "compactions", Map.of());

        assertThat(listPathsWithSecret(source)).isEmpty();
        bucket.setFaults(SimulatedObjectStore.Faults.NONE);
        source.requireWholeRestore(bucket);
    }

    @Test
    void slowFullCopyNeitherDelaysAnErasureNorShowsAnEarlierFailure() {
        BackupCluster source = new BackupCluster(
                1, "all=1", bucket, "log.initial_partition_count", "1", "backup.max_bytes_per_second", "16KiB");
        IntStream.range(0, 48)
                .forEach(index -> source.putDocument(
                        "notes",
                        "large-" + index,
                        Map.of(
                                "text",
                                createText(IntStream.range(900 * index, 900 * index + 900)
                                        .toArray()))));
        source.putDocument("notes", "secret", Map.of("title", SECRET, "text", "a page"));
        bucket.setFaults(SimulatedObjectStore.Faults.FULL);
        source.cluster
                .getSimulation()
                .getDisk(SimulatedCluster.getAddress("node-1"))
                .enableWaitForSnapshots("raft/state/1");
        source.changeBackupUrl(URL);
        source.restartNode("node-1");
        source.cluster.waitFor(Duration.ofSeconds(30));
        assertThat(source.getStatus().state()).isEqualTo("failing");
        bucket.setFaults(SimulatedObjectStore.Faults.NONE);
        source.operator.waitForValue(
                "the end of the failure",
                Duration.ofMinutes(30),
                () -> Optional.of(source.getStatus())
                        .filter(status -> status.detail().isEmpty()));
        source.requireSuccess("DELETE", "/v1/workspaces/notes/documents/secret", null);

        source.requireOutcome("succeeded", "compactions", Map.of());

        // Long enough for a manifest, if the erasure had waited for the end of the copy.
        source.cluster.waitFor(Duration.ofSeconds(30));
        assertThat(source.getStatus().state()).isEqualTo("starting");
        assertThat(listPathsWithSecret(source)).isEmpty();
        source.cluster.waitFor(Duration.ofMinutes(30));
        source.requireWholeRestore(bucket);
    }

    /** Each second has a new page, and a delta or a whole text for an earlier one. */
    private void editPages(BackupCluster source, int seconds) {
        for (int second = 0; second < seconds; second++) {
            String workspaceId = "notes-" + second % 3;
            source.putDocument(
                    workspaceId,
                    "new-" + paragraphId,
                    Map.of(
                            "text",
                            createText(IntStream.generate(() -> paragraphId++)
                                    .limit(10)
                                    .toArray())));
            source.putDocument(
                    workspaceId, "page-" + second % 2, Map.of("text", createText(0, 1, 2, 3, 4, 5, paragraphId++)));
            source.cluster.waitFor(Duration.ofSeconds(1));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void compactionErasesTheVectorsOfACancelledRestore(boolean missesUnload) {
        BackupCluster source = new BackupCluster(1, "all=1", bucket, "backup.url", URL);
        source.putDocument("notes", SECRET, Map.of("text", "a page"));
        String time = source.flushBackup();
        source.requireSuccess("DELETE", "/v1/workspaces/notes", null);
        source.dropJobs(job -> job.getReplayWorkspace().getRestoreId() != 0 || (missesUnload && job.hasUnload()));
        String restoreId =
                source.startOperation("restores", RestoreRequest.ofWorkspace(URL, time, "notes", null, true));
        source.waitForOperation(restoreId, operation -> operation.detail().contains("writing the documents"));
        source.restoreBackup(new RestoreRequest(null, null, false, false, "notes", null, false, true));
        source.dropJobs(job -> missesUnload && job.hasUnload());
        assertThat(source.waitForOperation(restoreId, _ -> false).orElseThrow().state())
                .isEqualTo("failed");

        if (missesUnload) {
            String compactionId = source.startOperation("compactions", Map.of());
            source.cluster.waitFor(Duration.ofMinutes(10));
            assertThat(source.waitForOperation(compactionId, _ -> false)
                            .orElseThrow()
                            .detail())
                    .contains("keeps the vectors of a restore");
        }

        source.requireOutcome("succeeded", "compactions", Map.of());
        assertThat(listPathsWithSecret(source)).isEmpty();
    }

    @Test
    void compactionDoesNotWaitForLeftoverVectorsAfterARestart() {
        BackupCluster source = new BackupCluster(1, "all=1", bucket, "backup.url", URL);
        source.putDocument("notes", SECRET, Map.of("text", "a page"));
        restoreWithoutUnload(source);
        source.restartNode("node-1");
        source.requireSuccess("DELETE", "/v1/workspaces/notes", null);

        source.requireCompactionWithinAMinute();
        assertThat(listPathsWithSecret(source)).isEmpty();
    }

    @Test
    void editsThatUseLeftoverVectorsDoNotBlockAnErasure() {
        BackupCluster source = new BackupCluster(1, "all=1", bucket, "backup.url", URL);
        source.putDocument("notes", "page", Map.of("text", "unchecked"));
        restoreWithoutUnload(source);
        source.startOperation("compactions", Map.of());

        for (int minute = 0; minute < 12; minute++) {
            source.putDocument("notes", "page", Map.of("text", minute % 2 == 0 ? "checked" : "unchecked"));
            source.cluster.waitFor(Duration.ofMinutes(1));
        }

        source.requireOutcome("succeeded", "compactions", Map.of());
    }

    /** Overwrites the workspace from a new restore point, and leaves the loaded vectors. */
    private static void restoreWithoutUnload(BackupCluster source) {
        String time = source.flushBackup();
        source.dropJobs(job -> job.hasUnload());
        source.restoreBackup(RestoreRequest.ofWorkspace(URL, time, "notes", null, true));
    }

    private static List<String> listPathsWithSecret(BackupCluster source) {
        SimulatedDisk disk = source.cluster.getSimulation().getDisk(SimulatedCluster.getAddress("node-1"));
        return disk.listPaths().stream()
                .filter(path ->
                        DataDirectorySearch.decodeContent(disk.readPath(path)).contains(SECRET))
                .toList();
    }
}
