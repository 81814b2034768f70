package com.worthwise.system.backup;

import static com.worthwise.system.backup.BackupCluster.URL;
import static com.worthwise.system.backup.BackupCluster.createText;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.ForceRecoveryRequest;
import com.worthwise.simulator.KnownFailure;
import com.worthwise.simulator.SimulatedObjectStore;
import com.worthwise.system.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every copy of a log entry is damaged. The backup has that entry, and only the log has later ones. */
class DamagedLogBackupTest {
    private static final String MARKER = "Q7xK2pLm9VtZ4hR8";

    private final SimulatedObjectStore bucket = new SimulatedObjectStore();
    private BackupCluster source;

    @Test
    void soleMemberKeepsTheWritesOfTheBackupAndOfItsLog() {
        List<JsonNode> expectedContent = recoverFromDamagedEntry("all=1");

        assertThat(source.listContent()).isEqualTo(expectedContent);
        source.verifyStores();
        source.requireOutcome("succeeded", "backup/verifications", Map.of());
    }

    @Test
    @ExpectedToFail(
            value =
                    "With several members, the last entries can be a deposed leader's, and so are not added to the backup",
            withExceptions = KnownFailure.class)
    void threeMembersKeepTheWritesOfTheBackupAndOfTheirLogs() {
        recoverFromDamagedEntry("all=3");

        assertThat(source.listRecords("large")).hasSize(10);
        int status = source.sendUntilAnswered("GET", "/v1/workspaces/notes/documents/damaged", null)
                .status();
        KnownFailure.runAssertion(() -> assertThat(status).isEqualTo(200));
    }

    /** Returns the content before the crash. */
    private List<JsonNode> recoverFromDamagedEntry(String topology) {
        source = new BackupCluster(1, topology, bucket, "backup.url", URL, "log.initial_partition_count", "1");
        List<String> names = source.listAllNodes();
        source.putPages("notes", 2);
        source.requireOutcome("succeeded", "compactions", Map.of());
        names.forEach(name -> source.cluster
                .getSimulation()
                .getDisk(SimulatedCluster.getAddress(name))
                .disableRandomFlush("raft/state/1"));
        source.putDocument("notes", "damaged", new TreeMap<>(Map.of("title", MARKER, "text", "damaged")));
        source.putDocument("notes", "edited", Map.of("text", createText(1, 2, 3, 4)));
        source.flushBackup();
        bucket.setFaults(SimulatedObjectStore.Faults.FULL);
        source.putDocument("notes", "edited", Map.of("text", createText(1, 2, 3, 5)));
        source.requireSuccess("DELETE", "/v1/workspaces/notes/documents/page-0", null);
        source.putLargePages("large", 10, new SplittableRandom(1));
        List<JsonNode> content = source.listContent();
        names.forEach(source.cluster::killNode);
        names.forEach(name -> SimulatedCluster.damageWalEntry(source.cluster.getSimulation(), name, MARKER));
        bucket.setFaults(SimulatedObjectStore.Faults.NONE);
        names.forEach(source.cluster::startNode);
        source.cluster.waitFor(Duration.ofSeconds(20));

        source.cluster.callNode(
                "node-1",
                LogMethods.FORCE_RECOVERY,
                ForceRecoveryRequest.newBuilder().setPartitionId(1).build());
        return content;
    }
}
