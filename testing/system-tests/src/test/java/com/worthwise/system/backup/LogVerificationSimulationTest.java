package com.worthwise.system.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.consensus.message.FetchStateResponse;
import com.worthwise.log.message.CopyBatch;
import com.worthwise.log.rows.LogTables;
import com.worthwise.simulator.SimulatedObjectStore;
import com.worthwise.system.simulation.SimulatedCluster;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LogVerificationSimulationTest {
    @Test
    void namesALogReplicaThatLacksPagesUntilItIsRebuilt() {
        BackupCluster source = new BackupCluster(
                1,
                "log=3,text=1,metadata=1,vector=1,gateway=1",
                new SimulatedObjectStore(),
                "log.initial_partition_count",
                "1");
        source.putPages("notes", 5);
        source.waitUntilEmbedded();
        source.cluster.killNode("log-2");
        source.cluster.emptyDisk("log-2");
        // The state copy to the new replica loses its documents.
        source.cluster
                .getSimulation()
                .getNetwork()
                .setInterceptor((message, deliver) -> deliver.accept(
                        message.payload() instanceof FetchStateResponse response
                                ? removeDocuments(response)
                                : message.payload()));
        source.cluster.startNode("log-2");
        source.cluster.waitFor(Duration.ofSeconds(30));
        source.cluster.getSimulation().getNetwork().removeInterceptor();

        assertThat(source.runOperation("verifications", Map.of()).detail())
                .contains("at " + SimulatedCluster.getAddress("log-2"), "has version=0");

        source.cluster.killNode("log-2");
        source.cluster.emptyDisk("log-2");
        source.cluster.startNode("log-2");
        source.cluster.waitFor(Duration.ofSeconds(30));
        source.verifyStores();
    }

    /** It leaves the batches of the controller, which have no page of the test. */
    private static FetchStateResponse removeDocuments(FetchStateResponse response) {
        if (!response.getBatch().toString(StandardCharsets.ISO_8859_1).contains("page-")) {
            return response;
        }
        CopyBatch batch = LogTables.parseMessage(CopyBatch.parser(), response.getBatch());
        return response.toBuilder()
                .setBatch(batch.toBuilder().clearDocuments().build().toByteString())
                .build();
    }
}
