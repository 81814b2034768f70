package com.worthwise.system.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.worthwise.client.model.ClusterStatus;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.ForceRecoveryRequest;
import com.worthwise.protocol.message.PartitionReplacement;
import com.worthwise.protocol.message.RecoverLostNodeRequest;
import com.worthwise.system.simulation.SimulatedCluster;
import com.worthwise.testkit.fault.ClusterOperator;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every voter of the controller is lost. The fourth node has a replica of some partitions. */
class LostControllerTest {
    private static final List<String> LOST_NAMES = List.of("node-1", "node-2", "node-3");
    private static final String SURVIVOR_NAME = "node-4";

    private final SimulatedCluster cluster =
            new SimulatedCluster(1, "all=4", Map.of("log.initial_partition_count", "4"));
    private final ClusterOperator operator = cluster.getOperator();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void emptyControllerContinuesTheSurvivingPartitions(boolean restarted) {
        cluster.waitFor(Duration.ofSeconds(10));
        Map<String, Integer> expectedStatuses = new TreeMap<>();
        for (String workspaceId : SplitCluster.WORKSPACE_IDS) {
            assertThat(putPage(workspaceId)).isEqualTo(200);
            boolean survives = listPartitions(workspaceId).getFirst().replicas().stream()
                    .anyMatch(replica -> replica.node().equals(SURVIVOR_NAME));
            expectedStatuses.put(workspaceId, survives ? 200 : 404);
        }
        assertThat(expectedStatuses).containsValues(200, 404);
        cluster.waitFor(Duration.ofSeconds(3));
        LOST_NAMES.forEach(cluster::destroyNode);
        if (restarted) {
            restartSurvivor();
        }
        assertThatThrownBy(() -> declareLost("node-1")).hasMessageContaining("recover --controller");

        assertThat(forceGroup(0).getEmpty()).isTrue();
        cluster.waitFor(Duration.ofSeconds(5));
        assertThat(operator.findStatus("").orElseThrow().isHealthy()).isFalse();
        LOST_NAMES.stream()
                .map(SimulatedCluster::getAddress)
                .filter(address -> listPartitions("").stream()
                        .flatMap(shard -> shard.replicas().stream())
                        .anyMatch(replica -> replica.node().equals(address)))
                .forEach(this::declareLost);
        listPartitions("").stream()
                .filter(shard -> shard.replicas().isEmpty())
                .forEach(shard -> forceGroup(Long.parseLong(shard.shardId())));
        restartSurvivor();
        for (String name : LOST_NAMES) {
            cluster.emptyDisk(name);
            cluster.startNode(name);
        }
        cluster.waitFor(Duration.ofSeconds(30));
        assertThat(operator.waitUntilHealthy().nodes()).hasSize(4);

        expectedStatuses.forEach((workspaceId, status) -> {
            assertThat(operator.sendRequest("GET", SplitCluster.getPagePath(workspaceId), null)
                            .status())
                    .as(workspaceId)
                    .isEqualTo(status);
            assertThat(putPage(workspaceId)).isEqualTo(200);
        });
        assertThat(operator.waitForOperation(operator.startOperation("verifications", Map.of()), SplitCluster.TIMEOUT)
                        .result()
                        .countDifferences())
                .isZero();
    }

    private void restartSurvivor() {
        cluster.killNode(SURVIVOR_NAME);
        cluster.startNode(SURVIVOR_NAME);
        cluster.waitFor(Duration.ofSeconds(10));
    }

    private int putPage(String workspaceId) {
        return operator.sendRequest("PUT", SplitCluster.getPagePath(workspaceId), Map.of("text", "text"))
                .status();
    }

    private List<ClusterStatus.Shard> listPartitions(String workspaceId) {
        return operator
                .waitForValue("the status", SplitCluster.TIMEOUT, () -> operator.findStatus(workspaceId))
                .shards()
                .stream()
                .filter(shard -> shard.store().equals("log"))
                .toList();
    }

    private void declareLost(String node) {
        cluster.callNode(
                SURVIVOR_NAME,
                ControlMethods.RECOVER_LOST_NODE,
                RecoverLostNodeRequest.newBuilder()
                        .setNode(node)
                        .setAcceptDataLoss(true)
                        .build());
    }

    private PartitionReplacement forceGroup(long groupId) {
        return cluster.callNode(
                SURVIVOR_NAME,
                LogMethods.FORCE_RECOVERY,
                ForceRecoveryRequest.newBuilder().setPartitionId(groupId).build());
    }
}
