package com.worthwise.system.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.client.model.ClusterStatus;
import com.worthwise.client.model.Operation;
import com.worthwise.system.simulation.SimulatedCluster;
import com.worthwise.testkit.fault.ClusterOperator;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a drain promises about a node after it has removed it. */
class DrainedNodeTest {
    private static final String NAME = "node-4";
    private static final Duration SETTLING_TIME = Duration.ofSeconds(40);

    private final SimulatedCluster cluster = new SimulatedCluster(1, "all=4", Map.of());
    private final ClusterOperator operator = cluster.getOperator();

    @ParameterizedTest
    @ValueSource(strings = {"up", "killed", "paused"})
    void nodeJoinsAgainOnlyWithAnEmptyDataDirectory(String stateDuringDrain) {
        switch (stateDuringDrain) {
            case "killed" -> cluster.killNode(NAME);
            case "paused" -> cluster.pauseNode(NAME);
            default -> {}
        }
        runOperation("drains", Map.of("node", NAME));
        if (stateDuringDrain.equals("paused")) {
            cluster.resumeNode(NAME);
        } else {
            cluster.killNode(NAME);
            cluster.startNode(NAME);
        }
        cluster.waitFor(SETTLING_TIME);
        assertThat(listNodeNames()).doesNotContain(NAME);

        cluster.killNode(NAME);
        cluster.emptyDisk(NAME);
        cluster.startNode(NAME);
        cluster.waitFor(SETTLING_TIME);
        assertThat(listNodeNames()).contains(NAME);
    }

    @Test
    void nodeThatWasDownIsNamedAsUnerasedUntilItHasReturnedAndErasedItsFiles() {
        assertThat(listReplicaPaths()).isNotEmpty();
        cluster.killNode(NAME);

        assertThat(runOperation("drains", Map.of("node", NAME))).contains("its files are not erased");
        List.of("node-1", "node-2", "node-3").forEach(cluster::killNode);
        List.of("node-1", "node-2", "node-3").forEach(cluster::startNode);
        assertThat(runOperation("compactions", Map.of())).contains("were not erased", NAME);

        cluster.startNode(NAME);
        cluster.waitFor(SETTLING_TIME);
        assertThat(runOperation("compactions", Map.of())).isEqualTo("erased removed content from every replica");
        assertThat(listReplicaPaths()).isEmpty();
    }

    @Test
    void drainOfTheLastGatewayIsRefused() {
        ClusterOperator separate =
                new SimulatedCluster(1, "log=3,text=2,metadata=2,vector=2,gateway=1", Map.of()).getOperator();

        assertThat(separate.sendRequest("POST", "/v1/admin/drains", Map.of("node", "gateway-1"))
                        .parseTree()
                        .path("detail")
                        .asText())
                .contains("the gateway role needs: add a node first");
    }

    private String runOperation(String collection, Map<String, ?> body) {
        Operation operation =
                operator.waitForOperation(operator.startOperation(collection, body), ClusterOperator.RECOVERY_TIMEOUT);
        assertThat(operation.isSucceeded()).as("%s", operation).isTrue();
        return operation.detail();
    }

    private List<String> listNodeNames() {
        return operator.waitUntilHealthy().nodes().stream()
                .map(ClusterStatus.Node::name)
                .toList();
    }

    private List<String> listReplicaPaths() {
        return cluster.getSimulation().getDisk(SimulatedCluster.getAddress(NAME)).listPaths().stream()
                .filter(path -> path.startsWith("raft/state/") || path.startsWith("store/"))
                .toList();
    }
}
