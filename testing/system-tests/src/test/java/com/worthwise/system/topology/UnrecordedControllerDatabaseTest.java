package com.worthwise.system.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.simulator.SimulatedDisk;
import com.worthwise.system.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UnrecordedControllerDatabaseTest {
    /** A controller voter that is no seed. */
    private static final String NAME = "log-5";

    @Test
    void databaseIsQuarantinedOnceTheControllerHasReplacedTheNode() {
        SplitCluster split = new SplitCluster(5, Map.of("repair.delay", "5s"));
        SimulatedCluster cluster = split.cluster;
        cluster.addNode("log");
        cluster.killNode(NAME);
        SimulatedDisk disk = cluster.getSimulation().getDisk(SimulatedCluster.getAddress(NAME));
        List.of("raft/replicas/0", "raft/replicas/0.spare")
                .forEach(path -> disk.corruptPath(path, cluster.getSimulation().getRandom()));
        cluster.waitFor(Duration.ofSeconds(20));
        assertThat(disk.listPaths()).anyMatch(path -> path.startsWith("raft/state/0"));

        cluster.startNode(NAME);
        split.operator.waitUntilHealthy();
        cluster.waitFor(Duration.ofSeconds(20));
        assertThat(disk.listPaths()).anyMatch(path -> path.matches("raft/quarantine/0-.*/state.*"));
        cluster.deleteQuarantinedReplicas(NAME);

        split.waitForSuccess(split.operator.startOperation("drains", Map.of("node", NAME)));
        assertThat(disk.listPaths()).noneMatch(path -> path.startsWith("raft/state/0"));
    }
}
