package com.worthwise.system.backup;

import static com.worthwise.system.backup.BackupCluster.URL;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import com.worthwise.protocol.message.PartitionReplacement;
import com.worthwise.protocol.message.RecoverLostNodeResponse;
import com.worthwise.simulator.SimulatedObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two of three log nodes are lost for good, and the third has missed writes that the backup has. */
@Execution(ExecutionMode.CONCURRENT)
class OutdatedSurvivorSimulationTest {
    private static final List<String> WORKSPACE_IDS =
            IntStream.range(0, 6).mapToObj(index -> "notes-" + index).toList();

    private final SimulatedObjectStore bucket = new SimulatedObjectStore();
    private final BackupCluster source = new BackupCluster(
            1,
            "log=3,text=1,metadata=1,vector=1,gateway=1",
            bucket,
            "backup.url",
            URL,
            "log.initial_partition_count",
            "1");
    private final List<String> lostNames = new ArrayList<>(source.cluster.listNodes("log"));
    private final String survivorName = lostNames.removeLast();

    OutdatedSurvivorSimulationTest() {
        writePages("first");
        flushBackup();
    }

    @ParameterizedTest(name = "missed split {0}")
    @ValueSource(booleans = {false, true})
    void partitionContinuesFromTheBackup(boolean missesSplit) {
        source.isolateNodes(List.of(survivorName));
        if (missesSplit) {
            splitPartition();
        }
        source.requireSuccess("DELETE", "/v1/workspaces/notes-1/documents/page", null);
        long lastVersion = source.putDocument("notes-0", "page", Map.of("text", "backed up"));
        source.putDocument("notes-2", "page", Map.of("text", "backed up"));
        flushBackup();
        List<JsonNode> expectedContent = source.listContent();
        loseMajority();

        assertThat(recoverFromSurvivor().getReplacementsList()).anyMatch(PartitionReplacement::getSurvivorOutdated);

        assertThat(source.listContent()).isEqualTo(expectedContent);
        assertThat(source.putDocument("notes-0", "page", Map.of("text", "later")))
                .isGreaterThan(lastVersion);
        source.verifyStores();
    }

    @ParameterizedTest(name = "missed split {0}")
    @ValueSource(booleans = {false, true})
    void deposedLeaderWithHigherVersionsContinuesFromTheBackup(boolean missesSplit) {
        String leaderName = source.cluster
                .waitForPartition("notes-0", shard -> shard.leader() != null)
                .leader();
        List<String> followerNames = new ArrayList<>(source.cluster.listNodes("log"));
        followerNames.remove(leaderName);
        followerNames.forEach(name -> source.cluster.blockLink(leaderName, name));
        List<Map<String, String>> puts = IntStream.range(0, 20)
                .<Map<String, String>>mapToObj(index -> new TreeMap<>(Map.of(
                        "op", "put", "workspace_id", "notes-0", "document_id", "p" + index, "text", "unanswered")))
                .toList();
        source.cluster.createConnection().sendRequest("POST", "/v1/batch", Map.of("operations", puts));
        source.cluster.waitFor(Duration.ofMillis(100));
        source.isolateNodes(List.of(leaderName));
        if (missesSplit) {
            splitPartition();
        }
        source.putDocument("notes-0", "page", Map.of("text", "backed up"));
        flushBackup();
        followerNames.forEach(source.cluster::destroyNode);
        source.cluster.healPartitions();

        assertThat(source.cluster.declareLost(leaderName, followerNames).getReplacementsList())
                .isNotEmpty()
                .allMatch(PartitionReplacement::getEmpty)
                .anyMatch(PartitionReplacement::getSurvivorOutdated);

        assertThat(source.readText("notes-0", "page")).isEqualTo("backed up");
    }

    @Test
    void survivorThatIsNewerThanTheBackupKeepsItsWrites() {
        bucket.setFaults(SimulatedObjectStore.Faults.UNREACHABLE);
        writePages("not backed up");
        source.cluster.waitFor(Duration.ofSeconds(1));
        loseMajority();
        bucket.setFaults(SimulatedObjectStore.Faults.NONE);

        assertThat(recoverFromSurvivor().getReplacementsList()).noneMatch(PartitionReplacement::getEmpty);

        assertPages("not backed up");
    }

    @Test
    void recoveryWaitsForTheBucket() {
        writeWithoutSurvivor();
        bucket.setFaults(SimulatedObjectStore.Faults.UNREACHABLE);

        assertThat(recoverFromSurvivor().getPendingReason()).contains("the backup can have writes", "backup.url");

        bucket.setFaults(SimulatedObjectStore.Faults.NONE);
        assertThat(recoverFromSurvivor().getPendingGroupIdsList()).isEmpty();
        assertPages("backed up");
    }

    @Test
    void survivorContinuesIfTheNewerBackupIsDamaged() {
        Set<String> intactNames = Set.copyOf(bucket.getObjects().keySet());
        writeWithoutSurvivor();
        bucket.getObjects()
                .subMap("data/", "data0")
                .replaceAll((name, object) -> intactNames.contains(name) ? object : ByteString.copyFromUtf8("damaged"));

        assertThat(recoverFromSurvivor().getPendingGroupIdsList()).isEmpty();

        assertPages("first");
    }

    /** It does not wait for the replicas of an isolated node. */
    private void flushBackup() {
        source.requireOutcome("succeeded", "backup/flushes", Map.of());
    }

    private void splitPartition() {
        source.requireOutcome("succeeded", "splits", new TreeMap<>(Map.of("store", "log", "workspace_id", "notes-0")));
    }

    private void writePages(String text) {
        WORKSPACE_IDS.forEach(workspaceId -> source.putDocument(workspaceId, "page", Map.of("text", text)));
    }

    private void assertPages(String expectedText) {
        assertThat(WORKSPACE_IDS)
                .map(workspaceId -> source.readText(workspaceId, "page"))
                .containsOnly(expectedText);
    }

    private void writeWithoutSurvivor() {
        source.isolateNodes(List.of(survivorName));
        writePages("backed up");
        flushBackup();
        loseMajority();
    }

    private void loseMajority() {
        lostNames.forEach(source.cluster::destroyNode);
        source.cluster.healPartitions();
    }

    private RecoverLostNodeResponse recoverFromSurvivor() {
        return source.cluster.declareLost(survivorName, lostNames);
    }
}
