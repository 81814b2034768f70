package com.worthwise.system.backup;

import static com.worthwise.system.backup.BackupCluster.URL;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.client.model.ClusterStatus;
import com.worthwise.client.model.RestoreRequest;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.ForceRecoveryRequest;
import com.worthwise.protocol.message.PartitionReplacement;
import com.worthwise.simulator.SimulatedObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junitpioneer.jupiter.ExpectedToFail;

@Execution(ExecutionMode.CONCURRENT)
class DisasterRecoverySimulationTest {
    private static final String DOCUMENT_PATH = "/v1/workspaces/notes/documents/page";

    private final SimulatedObjectStore bucket = new SimulatedObjectStore();
    private final BackupCluster source = new BackupCluster(
            1,
            "log=5,text=2,metadata=2,vector=2,gateway=2",
            bucket,
            "backup.url",
            URL,
            "log.initial_partition_count",
            "1");
    private final String flushTime;
    private final List<JsonNode> expectedRecords;

    DisasterRecoverySimulationTest() {
        source.operator.waitUntilStable();
        source.cluster.waitFor(Duration.ofSeconds(10));
        source.putDocument("notes", "page", Map.of("text", "restricted", "readers", List.of("ada")));
        flushTime = source.flushBackup();
        expectedRecords = source.listRecords("notes");
    }

    @Test
    @ExpectedToFail("A cluster needs no lease from the bucket, and reads the newest manifest once per backup.interval")
    void formerClusterRefusesWritesOnceATakeOverHasSucceeded() {
        BackupCluster target = new BackupCluster(2, "all=1", bucket, "backup.url", URL);
        target.restoreBackup(RestoreRequest.ofCluster(URL, null, true));

        assertThat(source.operator
                        .sendRequest("PUT", DOCUMENT_PATH, Map.of("text", "late"))
                        .status())
                .isEqualTo(503);
    }

    @Test
    @ExpectedToFail("A forced recovery does not read the backup")
    void lostPartitionIsFilledFromTheBackup() {
        replaceLostPartition();

        assertThat(source.listRecords("notes")).isEqualTo(expectedRecords);
    }

    @Test
    void workspaceOfALostPartitionIsRestoredWithoutEmbedding() {
        long embeddedCount = source.countEmbeddedChunks();
        replaceLostPartition();

        source.restoreBackup(RestoreRequest.ofWorkspace(URL, flushTime, "notes", null, false));

        assertThat(source.listRecords("notes")).isEqualTo(expectedRecords).hasSize(1);
        source.verifyStores();
        assertThat(source.countEmbeddedChunks()).isEqualTo(embeddedCount);
    }

    private void replaceLostPartition() {
        ClusterStatus.Shard partition = source.operator.waitUntilHealthy().shards().stream()
                .filter(shard -> shard.store().equals("log"))
                .findFirst()
                .orElseThrow();
        for (ClusterStatus.Replica replica : partition.replicas()) {
            source.cluster.killNode(replica.node());
            source.cluster.emptyDisk(replica.node());
            source.cluster.startNode(replica.node());
        }
        source.cluster.waitFor(Duration.ofSeconds(15));
        PartitionReplacement replacement = source.cluster.callNode(
                partition.leader(),
                LogMethods.FORCE_RECOVERY,
                ForceRecoveryRequest.newBuilder()
                        .setPartitionId(Long.parseLong(partition.shardId()))
                        .build());
        assertThat(replacement.getEmpty()).isTrue();
        source.cluster.waitFor(Duration.ofSeconds(30));
    }
}
