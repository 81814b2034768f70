package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.runtime.disk.DiskException;
import com.worthwise.simulator.SimulatedDisk;
import com.worthwise.system.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every fsync of a store node fails. All times are virtual. */
class FailedStoreDiskSimulationTest {
    private final SimulatedApi api = new SimulatedApi(
            1,
            "log=1,text=3,metadata=3,vector=3,gateway=1",
            SimulatedApi.GATEWAY,
            Map.of("store.flush_interval", "2s"));

    @ParameterizedTest
    @ValueSource(strings = {"text-1", "metadata-1", "vector-1"})
    void replicasOfAFailedDiskAreRebuiltOnOtherNodes(String nodeName) {
        writePages();
        api.simulation.allowHalts(DiskException.class::isInstance);
        getDisk(nodeName).setSyncFailing(true);
        writePages();

        api.simulation.runFor(Duration.ofSeconds(150));

        assertThat(api.client
                        .sendRequest("GET", "/v1/admin/cluster")
                        .requireSuccess()
                        .path("shards")
                        .findParents("node"))
                .isNotEmpty()
                .noneMatch(replica -> replica.path("node").asText().equals(nodeName))
                .allMatch(replica -> replica.path("state").asText().equals("serving"));
    }

    @Test
    void repeatedFailuresOfUnderAMinuteHaltNoNode() {
        for (int count = 0; count < 3; count++) {
            getDisk("text-1").setSyncFailing(true);
            writePages();
            api.simulation.runFor(Duration.ofSeconds(45));
            getDisk("text-1").setSyncFailing(false);
            api.simulation.runFor(Duration.ofSeconds(10));
        }

        assertThat(api.cluster.sumCounter("worthwise.store.disk.failures")).isPositive();
        assertThat(api.cluster.findProcess("text-1").isRunning()).isTrue();
    }

    /** The workspaces cover every shard. */
    private void writePages() {
        for (int index = 0; index < 30; index++) {
            new TestWorkspace(api.client, "team" + index).putText("page", "apple " + api.getNowMillis());
        }
    }

    private SimulatedDisk getDisk(String nodeName) {
        return api.simulation.getDisk(SimulatedCluster.getAddress(nodeName));
    }
}
