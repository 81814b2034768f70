package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.runtime.disk.DiskSpace;
import com.worthwise.simulator.SimulatedDisk;
import com.worthwise.system.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LowDiskCompactionTest {
    private final SimulatedApi api =
            new SimulatedApi(1, Map.of("log.min_free_disk_bytes", "0", "placement.min_free_disk", "0"));

    @ParameterizedTest
    @CsvSource({"vector, merge vector segments", "text, merge keyword segments", "log, rewrite blob files"})
    void compactionWaitsForSpaceAndNamesTheCause(String role, String purpose) {
        TestWorkspace workspace = api.workspace;
        workspace.writeOperations(
                300, index -> workspace.createOperation("put", "d" + index, "text", "apollo " + index));
        api.simulation.runFor(Duration.ofMinutes(1));
        workspace.deleteDocument("d0").requireSuccess();
        api.waitUntilSettled();
        DiskSpace space = api.cluster.findProcess(role + "-1").getDisk().getSpace();
        // Another rewrite holds all that is available, and then the disk shrinks. Flushes still have space.
        DiskSpace.Reservation other = space.reserveForRewrite(space.getRewriteBytes(), "run a test");
        SimulatedDisk disk = api.simulation.getDisk(SimulatedCluster.getAddress(role + "-1"));
        disk.setTotalBytes(disk.getTotalBytes() / 2);

        String uri = "/v1/admin/operations/"
                + api.client
                        .sendRequest("POST", "/v1/admin/compactions", Map.of())
                        .requireStatus(202)
                        .path("operation_id")
                        .asText();
        api.simulation.runFor(Duration.ofSeconds(20));

        JsonNode operation = api.client.sendRequest("GET", uri).requireSuccess();
        assertThat(operation.path("state").asText()).isEqualTo("running");
        assertThat(operation.path("detail").asText()).contains("not enough free disk space to " + purpose);
        assertThat(workspace
                        .searchDocuments("{'mode': 'hybrid', 'query': 'apollo'}")
                        .listHitValues("document_id"))
                .isNotEmpty();

        other.close();
        api.simulation.runFor(Duration.ofSeconds(40));
        assertThat(api.client
                        .sendRequest("GET", uri)
                        .requireSuccess()
                        .path("state")
                        .asText())
                .isEqualTo("succeeded");
        assertThat(api.cluster.sumCounter("worthwise.store.disk.failures")).isZero();
    }
}
