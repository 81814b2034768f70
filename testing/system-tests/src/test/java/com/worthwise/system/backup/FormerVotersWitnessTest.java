package com.worthwise.system.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.worthwise.client.model.ClusterStatus;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.ForceRecoveryRequest;
import com.worthwise.simulator.SimulatedObjectStore;
import com.worthwise.system.simulation.SimulatedCluster;
import com.worthwise.testkit.history.ApiConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two members of a partition and a gateway are cut off from the other nodes, but not from the bucket. */
@Execution(ExecutionMode.CONCURRENT)
class FormerVotersWitnessTest {
    private static final String GATEWAY_NAME = "gateway-1";

    private final BackupCluster source = new BackupCluster(
            1,
            "log=5,text=1,metadata=1,vector=1,gateway=2",
            new SimulatedObjectStore(),
            "backup.url",
            BackupCluster.URL,
            "log.initial_partition_count",
            "1",
            "repair.delay",
            "1h");
    private final SimulatedCluster cluster = source.cluster;
    private final List<String> isolatedNames = new ArrayList<>();
    private final String survivorName;

    FormerVotersWitnessTest() {
        source.operator.waitUntilStable();
        cluster.waitFor(Duration.ofSeconds(10));
        source.putDocument("notes", "page", Map.of("text", "first"));
        source.flushBackup();
        cluster.waitForPartition("notes", _ -> true).replicas().stream()
                .map(ClusterStatus.Replica::node)
                .forEach(isolatedNames::add);
        survivorName = isolatedNames.removeLast();
        isolatedNames.add(GATEWAY_NAME);
    }

    @ParameterizedTest(name = "paused {0}")
    @ValueSource(booleans = {false, true})
    void formerVotersServeNoRequestDuringTheCut(boolean paused) {
        isolateMembers();
        List<String> pausedNames = paused ? isolatedNames.subList(0, 2) : List.of();
        pausedNames.forEach(cluster::pauseNode);

        forcePartition();

        pausedNames.forEach(cluster::resumeNode);
        for (int count = 0; count < 5; count++) {
            assertThat(sendRequest(GATEWAY_NAME, "PUT")).isNotEqualTo(200);
            assertThat(sendRequest(GATEWAY_NAME, "GET")).isNotEqualTo(200);
        }
        assertThat(sendRequest("gateway-2", "PUT")).isEqualTo(200);
    }

    @Test
    void partitionServesWithoutTheControllerAgainAfterARefusedRecovery() {
        isolateMembers();
        cluster.getSimulation().schedule(Duration.ofSeconds(8), cluster::healPartitions);
        assertThatThrownBy(this::forcePartition).hasMessageContaining("leader");
        assertThat(sendRequest(GATEWAY_NAME, "PUT")).isEqualTo(200);
        cluster.waitFor(Duration.ofSeconds(10));

        isolateMembers();

        cluster.healPartitions();
        isolatedNames.forEach(source::restartNode);
        cluster.waitFor(Duration.ofSeconds(10));
        isolateMembers();
    }

    @Test
    void childWhoseSplitTheSurvivorHasMissedStopsToo() {
        source.isolateNodes(List.of(survivorName));
        source.requireOutcome("succeeded", "splits", new TreeMap<>(Map.of("store", "log", "workspace_id", "notes")));
        assertThat(cluster.waitForPartition("notes", _ -> true).shardId()).isNotEqualTo("1");
        cluster.healPartitions();
        isolateMembers();

        forcePartition();

        assertThat(sendRequest(GATEWAY_NAME, "PUT")).isNotEqualTo(200);
    }

    @Test
    void recoveryAtANodeThatIsCutOffFromTheControllerIsRefused() {
        source.isolateNodes(List.of(survivorName));
        cluster.waitFor(Duration.ofSeconds(5));

        assertThatThrownBy(this::forcePartition).hasMessageContaining("recover --controller");

        source.putDocument("notes", "page", Map.of("text", "kept"));
        cluster.healPartitions();
        cluster.waitFor(Duration.ofSeconds(20));
        assertThat(source.readText("notes", "page")).isEqualTo("kept");
    }

    private void isolateMembers() {
        cluster.separateNodes(isolatedNames, source.listAllNodes());
        cluster.waitFor(Duration.ofSeconds(5));
        assertThat(sendRequest(GATEWAY_NAME, "GET")).isEqualTo(200);
    }

    private void forcePartition() {
        cluster.callNode(
                survivorName,
                LogMethods.FORCE_RECOVERY,
                ForceRecoveryRequest.newBuilder().setPartitionId(1).build());
    }

    private int sendRequest(String gatewayName, String method) {
        ApiConnection gateway = cluster.connectTo(List.of(gatewayName));
        Object body = method.equals("PUT") ? Map.of("text", "later") : null;
        return cluster.runOnLoop(
                        gateway.getLoop(),
                        () -> gateway.sendRequest(method, "/v1/workspaces/notes/documents/page", body))
                .status();
    }
}
