package com.worthwise.system.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.system.simulation.SimulatedCluster;
import com.worthwise.testkit.fault.ClusterOperator;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TwoVoterControllerTest {
    @Test
    void continuesAfterTheVoterThatJoinedAsALearnerWasEmptied() {
        SimulatedCluster cluster = new SimulatedCluster(
                1, "log=1,text=1,metadata=1,vector=1,gateway=1", Map.of("log.initial_partition_count", "1"));
        ClusterOperator operator = cluster.getOperator();
        String addedName = cluster.addNode("log");
        cluster.waitFor(Duration.ofSeconds(60));
        String path = SplitCluster.getPagePath("w0");
        assertThat(operator.sendRequest("PUT", path, Map.of("text", "kept")).status())
                .isEqualTo(200);
        assertThat(operator.sendRequest("GET", "/v1/admin/cluster", null)
                        .parseTree()
                        .required("controller_voters"))
                .hasSize(2);

        cluster.killNode(addedName);
        cluster.emptyDisk(addedName);
        cluster.startNode(addedName);
        cluster.waitFor(Duration.ofSeconds(60));

        assertThat(operator.sendRequest("GET", "/v1/admin/cluster", null).status())
                .isEqualTo(200);
        assertThat(operator.sendRequest("GET", path, null).status()).isEqualTo(200);
    }
}
