package com.worthwise.system.backup;

import static com.worthwise.system.backup.BackupCluster.URL;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.client.model.RestoreRequest;
import com.worthwise.protocol.message.ChangePartitionRequest;
import com.worthwise.simulator.SimulatedObjectStore;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Several coordinators or clusters use one backup. All times are virtual. */
@Execution(ExecutionMode.CONCURRENT)
class BackupOwnershipSimulationTest {
    private static final RestoreRequest RESTORE = RestoreRequest.ofCluster(URL, null, false);

    private final SimulatedObjectStore bucket = new SimulatedObjectStore();

    /** The copy of the log has four objects, and takes about two minutes. */
    @Test
    void firstBackupOutlastsElectionsOfTheController() {
        BackupCluster source = new BackupCluster(
                1,
                "log=5,text=1,metadata=1,vector=1,gateway=1",
                bucket,
                "log.initial_partition_count",
                "1",
                "backup.max_bytes_per_second",
                "64KiB");
        source.putPages("notes", 5);
        source.putLargePages("large", 100, new SplittableRandom(1));
        source.waitUntilEmbedded();
        source.changeBackupUrl(URL);
        source.cluster.stopNodes(source.listAllNodes());
        source.listAllNodes().forEach(source.cluster::startNode);
        List<String> memberNames = listMemberNames(source);
        List<String> otherNames = source.cluster.listNodes("log").stream()
                .filter(name -> !memberNames.contains(name))
                .toList();
        source.cluster.waitFor(Duration.ofSeconds(20));
        Counter vectorBytes =
                source.cluster.findProcess("vector-1").getMeterRegistry().counter("worthwise.backup.uploaded");
        double finishedVectorBytes = vectorBytes.count();
        int electionCount = 0;

        while (source.getStatus().newestTime() == null && electionCount < 20) {
            source.electControllerLeader(otherNames.get(electionCount++ % otherNames.size()));
            source.cluster.waitFor(Duration.ofSeconds(5));
        }

        assertThat(electionCount).isBetween(3, 19);
        source.flushBackup();
        assertThat(vectorBytes.count()).isPositive().isEqualTo(finishedVectorBytes);
        BackupCluster target = new BackupCluster(2, "all=1", bucket);
        target.restoreBackup(RESTORE);
        assertThat(target.listContent()).containsExactlyElementsOf(source.listContent());
    }

    @Test
    void backupIsNotForeignOnceATakeOverHasSucceeded() {
        BackupCluster source = new BackupCluster(1, "all=1", bucket, "backup.url", URL);
        source.putPages("notes", 1);
        source.flushBackup();
        BackupCluster target = new BackupCluster(2, "all=1", bucket, "backup.url", URL, "backup.interval", "5m");
        target.cluster.waitFor(Duration.ofSeconds(5));
        assertThat(target.getStatus().state()).isEqualTo("foreign");

        target.restoreBackup(RestoreRequest.ofCluster(URL, null, true));

        assertThat(target.getStatus().state()).isIn("starting", "running");
        assertThat(target.operator.findStatus("").orElseThrow().problems())
                .noneMatch(problem -> problem.kind().equals("backup_failing"));
    }

    @Test
    void serverThatReplacesObjectsGetsNoManifestAndNoClaim() {
        bucket.setConditional(false);
        BackupCluster source = new BackupCluster(1, "all=1", bucket, "backup.url", URL);
        source.putPages("notes", 1);

        assertThat(source.requireOutcome("failed", "backup/flushes", Map.of())).contains("ignores If-None-Match");
        assertThat(source.getStatus().state()).isEqualTo("failing");
        assertThat(bucket.getObjects().keySet()).noneMatch(name -> name.startsWith("manifests/"));

        bucket.setConditional(true);
        source.flushBackup();
        bucket.setConditional(false);
        BackupCluster target = new BackupCluster(2, "all=1", bucket, "backup.url", URL);
        assertThat(target.requireOutcome("failed", "restores", RestoreRequest.ofCluster(URL, null, true)))
                .contains("ignores If-None-Match", "not taken over");
        target.restoreBackup(RESTORE);
        assertThat(target.listContent()).containsExactlyElementsOf(source.listContent());
    }

    @Test
    void restoreSplitsItsPartitionsAlthoughACutOverIsDelayed() {
        BackupCluster source = new BackupCluster(1, "all=1", bucket, "backup.url", URL);
        source.putPages("notes", 1);
        source.flushBackup();
        BackupCluster target = new BackupCluster(2, "all=3", bucket, "log.initial_partition_count", "1");
        target.cluster.getSimulation().getNetwork().setInterceptor((message, deliver) -> {
            if (!(message.payload() instanceof ChangePartitionRequest change && change.hasCommitTransitionId())) {
                deliver.accept(message.payload());
            }
        });
        String operationId = target.startOperation("restores", RESTORE);
        target.cluster.waitFor(Duration.ofSeconds(10));
        target.cluster.getSimulation().getNetwork().removeInterceptor();

        target.cluster.waitFor(Duration.ofMinutes(1));

        assertThat(target.waitForOperation(operationId, _ -> true).orElseThrow().state())
                .isEqualTo("succeeded");
    }

    @Test
    void flushHasTheVectorsOfAVersionThatAForcedRecoveryBringsBack() {
        BackupCluster source = new BackupCluster(
                1,
                "log=5,text=1,metadata=1,vector=1,gateway=1",
                bucket,
                "backup.url",
                URL,
                "repair.delay",
                "10m",
                "log.initial_partition_count",
                "1");
        // The controller keeps its majority, because a new timeline would start new full copies.
        source.cluster.waitFor(Duration.ofSeconds(10));
        List<String> memberNames = listMemberNames(source);
        String survivorName = memberNames.getFirst();
        source.operator.configureEmbedder(Map.of("max_inputs_per_second", 0));
        source.putDocument("notes", "page", Map.of("text", "earlier"));
        source.cluster.waitFor(Duration.ofSeconds(2));
        source.isolateNodes(List.of(survivorName));
        source.putDocument("notes", "page", Map.of("text", "later"));
        source.cluster.waitFor(Duration.ofSeconds(5));
        source.operator.configureEmbedder(Collections.singletonMap("max_inputs_per_second", null));
        source.cluster.waitFor(Duration.ofSeconds(30));
        source.requireOutcome("succeeded", "backup/flushes", Map.of());
        List<String> lostNames = memberNames.subList(1, 3);
        lostNames.forEach(source.cluster::destroyNode);
        source.cluster.healPartitions();
        source.cluster.waitFor(Duration.ofSeconds(15));
        // Without its objects, the newer restore point does not replace the survivor.
        Map<String, ByteString> dataObjects = bucket.getObjects().subMap("data/", "data0");
        Map<String, ByteString> hiddenObjects = Map.copyOf(dataObjects);
        dataObjects.clear();
        source.cluster.declareLost(survivorName, lostNames);
        dataObjects.putAll(hiddenObjects);
        // The increments that follow cannot use the journal.
        bucket.setFaults(SimulatedObjectStore.Faults.FULL);
        source.cluster.waitFor(Duration.ofSeconds(30));
        source.restartNode("vector-1");
        bucket.setFaults(SimulatedObjectStore.Faults.NONE);
        source.flushBackup();
        assertThat(source.readText("notes", "page")).isEqualTo("earlier");

        BackupCluster target = new BackupCluster(2, "all=1", bucket);
        target.restoreBackup(RESTORE);
        target.verifyStores();
        assertThat(target.readText("notes", "page")).isEqualTo("earlier");
        assertThat(target.countEmbeddedChunks()).isZero();
    }

    @Test
    void twoClustersFromOneRestorePointIssueDifferentVersions() {
        BackupCluster source = new BackupCluster(1, "all=1", bucket, "backup.url", URL);
        source.putPages("notes", 1);
        source.flushBackup();

        assertThat(IntStream.of(2, 3).mapToObj(seed -> {
                    BackupCluster target = new BackupCluster(seed, "all=1", bucket);
                    target.restoreBackup(RESTORE);
                    return target.requireSuccess("DELETE", "/v1/workspaces/notes", null)
                            .required("version")
                            .asLong();
                }))
                .doesNotHaveDuplicates();
    }

    private static List<String> listMemberNames(BackupCluster source) {
        return source.operator.waitUntilHealthy().shards().stream()
                .filter(shard -> shard.store().equals("log"))
                .flatMap(shard -> shard.replicas().stream())
                .map(replica -> replica.node())
                .toList();
    }
}
