package com.worthwise.system.backup;

import static com.worthwise.system.backup.BackupCluster.URL;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.client.model.RestoreRequest;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.ForceRecoveryRequest;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.KnownFailure;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.simulator.SimulatedObjectStore;
import com.worthwise.system.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every disk of a cluster is restored from a copy, so that it assigns versions again which its backup already has. */
class RewoundClusterBackupTest {
    private final SimulatedObjectStore bucket = new SimulatedObjectStore();
    private final BackupCluster source =
            new BackupCluster(1, "all=3", bucket, "backup.url", URL, "log.initial_partition_count", "1");
    private final List<String> names = source.listAllNodes();
    private BackupCluster target;

    /** With one document, none of the versions that were assigned twice remains in the log. */
    @ParameterizedTest
    @CsvSource({"1,false", "1,true", "10,false", "10,true"})
    void restoreHasOnlyTheHistoryAfterTheRewind(int documentCount, boolean restartsAgain) {
        assertThat(restoreAfterRewind(documentCount, restartsAgain)).isEqualTo(source.listRecords("notes"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void restartDuringEditsOfOnePageStartsNoFullCopy(boolean killed) {
        source.putPages("notes", 40);
        source.putDocument("notes", "draft", Map.of("text", "first"));
        source.flushBackup();
        long storedBytes = countStoredBytes();
        bucket.setFaults(SimulatedObjectStore.Faults.UNREACHABLE);
        source.putDocument("notes", "draft", Map.of("text", "second"));
        if (killed) {
            names.forEach(source.cluster::killNode);
        } else {
            source.cluster.stopNodes(names);
        }
        source.cluster.waitFor(Duration.ofSeconds(1));
        names.forEach(source.cluster::startNode);
        source.putDocument("notes", "draft", Map.of("text", "third"));
        bucket.setFaults(SimulatedObjectStore.Faults.NONE);
        source.flushBackup();

        assertThat(countStoredBytes() - storedBytes).isLessThan(storedBytes / 2);
    }

    @Test
    void soleNodeWithoutItsWalContinuesFromItsNewerBackup() {
        SimulatedObjectStore soleBucket = new SimulatedObjectStore();
        BackupCluster sole =
                new BackupCluster(1, "all=1", soleBucket, "backup.url", URL, "log.initial_partition_count", "1");
        sole.putDocument("notes", "page", Map.of("text", "checkpointed"));
        sole.requireOutcome("succeeded", "compactions", Map.of());
        String address = SimulatedCluster.getAddress("node-1");
        sole.cluster.getSimulation().getDisk(address).disableRandomFlush("raft/state/1");
        sole.putDocument("notes", "page", Map.of("text", "backed up"));
        String time = sole.flushBackup();
        sole.cluster.killNode("node-1");
        SimulatedNode process = sole.cluster.getSimulation().startNode(address, Settings.DEFAULTS);
        List.of("raft/wal", "raft/wal-manifest").forEach(process.getDisk()::deletePath);
        process.kill();
        sole.cluster.startNode("node-1");
        sole.cluster.waitFor(Duration.ofSeconds(10));

        for (long groupId = 0; groupId <= 1; groupId++) {
            sole.cluster.callNode(
                    "node-1",
                    LogMethods.FORCE_RECOVERY,
                    ForceRecoveryRequest.newBuilder().setPartitionId(groupId).build());
            sole.cluster.waitFor(Duration.ofSeconds(20));
        }

        String recoveredText = sole.readText("notes", "page");
        sole.restoreBackup(RestoreRequest.ofWorkspace(URL, time, "notes", null, true));
        assertThat(sole.readText("notes", "page")).isEqualTo("backed up");
        assertThat(recoveredText).isEqualTo("backed up");
    }

    @Test
    @ExpectedToFail(
            value = "A chain of vectors does not record the history of its version",
            withExceptions = KnownFailure.class)
    void restoreAfterARewindEmbedsNothing() {
        restoreAfterRewind(10, false);
        target.verifyStores();

        long embeddedCount = target.countEmbeddedChunks();
        KnownFailure.runAssertion(() -> assertThat(embeddedCount).isZero());
    }

    private long countStoredBytes() {
        return bucket.getObjects().subMap("data/", "data0").values().stream()
                .mapToLong(object -> object.size())
                .sum();
    }

    private List<JsonNode> restoreAfterRewind(int documentCount, boolean restartsAgain) {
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
        if (restartsAgain) {
            source.cluster.stopNodes(names);
            names.forEach(source.cluster::startNode);
        }
        bucket.setFaults(SimulatedObjectStore.Faults.NONE);
        source.flushBackup();

        target = new BackupCluster(2, "all=1", bucket);
        target.restoreBackup(RestoreRequest.ofCluster(URL, null, false));
        return target.listRecords("notes");
    }
}
