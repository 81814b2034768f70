package com.worthwise.system.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.worthwise.client.model.ClusterStatus;
import com.worthwise.consensus.message.RaftBatch;
import com.worthwise.consensus.message.RaftEnvelope;
import com.worthwise.simulator.SimulatedNetwork;
import com.worthwise.system.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node whose own calls succeed, while no call reaches it, as with a certificate that its peers reject. */
final class UnreachableNodeTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, SimulatedCluster.SEPARATE_ROLES, Map.of());

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void logReplicasWithoutEntriesAreStalled(boolean restartsNode) {
        dropRaftMessagesTo("log-2");
        if (restartsNode) {
            cluster.killNode("log-2");
            cluster.startNode("log-2");
        } else {
            // The node loses its leaderships.
            cluster.pauseNode("log-2");
            cluster.waitFor(Duration.ofSeconds(5));
            cluster.resumeNode("log-2");
        }
        assertLogReplicasAreStalled("log-2");
    }

    /** The node keeps the leaderships that it has, until the fault ends them. */
    @ParameterizedTest
    @ValueSource(strings = {"log-1", "log-2", "log-3"})
    void logReplicasOfAFormerLeaderAreStalled(String name) {
        dropRaftMessagesTo(name);

        assertLogReplicasAreStalled(name);
    }

    private void assertLogReplicasAreStalled(String name) {
        // A replica of an idle partition misses nothing.
        writeEachPartition();
        cluster.waitFor(Duration.ofSeconds(20));

        for (int sampleIndex = 0; sampleIndex < 30; sampleIndex++) {
            cluster.waitFor(Duration.ofSeconds(1));
            ClusterStatus status = getStatus();
            assertThat(status.nodes()).allMatch(node -> node.state().equals("up"));
            assertThat(status.isEveryReplicaServing()).isFalse();
            assertThat(status.shards())
                    .flatExtracting(ClusterStatus.Shard::replicas)
                    .allMatch(replica -> replica.state().equals(replica.node().equals(name) ? "stalled" : "serving"));
        }

        cluster.getSimulation().getNetwork().removeInterceptor();
        cluster.getOperator().waitUntilHealthy();
    }

    @Test
    void leaderWithoutRaftMessagesIsReplaced() {
        dropRaftMessagesTo(getStatus().shards().getFirst().leader());

        assertThatCode(this::writeEachPartition).doesNotThrowAnyException();
    }

    @Test
    void unreachableStoreNodeIsNotHealthy() {
        dropCallsTo("text-1", _ -> true);

        assertUnreachableNodeIsDown("text-1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unreachableLogNodeIsNotHealthy(boolean restartsNode) {
        dropCallsTo("log-2", _ -> true);
        if (restartsNode) {
            cluster.killNode("log-2");
            cluster.startNode("log-2");
        }

        assertUnreachableNodeIsDown("log-2");
    }

    private void assertUnreachableNodeIsDown(String name) {
        cluster.waitFor(Duration.ofSeconds(30));

        assertThat(getStatus().isEveryReplicaServing()).isFalse();
        assertThat(getStatus().nodes())
                .allMatch(node -> node.state().equals(node.name().equals(name) ? "down" : "up"));
        assertThat(cluster.getNode(name).isReadyForRequests()).isFalse();
        assertThat(cluster.getNode(name).areReplicasReady()).isFalse();

        cluster.getSimulation().getNetwork().removeInterceptor();
        cluster.getOperator().waitUntilHealthy();
    }

    private ClusterStatus getStatus() {
        return cluster.getOperator().findStatus("").orElseThrow();
    }

    private void writeEachPartition() {
        for (String workspaceId : SplitCluster.listWorkspacesInKeyOrder()) {
            String path = "/v1/workspaces/" + workspaceId + "/documents/page";
            cluster.getOperator()
                    .waitForValue(
                            "a put in " + workspaceId,
                            SplitCluster.TIMEOUT,
                            () -> Optional.of(cluster.getOperator().sendRequest("PUT", path, Map.of("text", "text")))
                                    .filter(reply -> reply.status() == 200));
        }
    }

    private void dropRaftMessagesTo(String name) {
        dropCallsTo(
                name, message -> message.payload() instanceof RaftEnvelope || message.payload() instanceof RaftBatch);
    }

    private void dropCallsTo(String name, Predicate<SimulatedNetwork.Message> filter) {
        String address = SimulatedCluster.getAddress(name);
        cluster.getSimulation().getNetwork().setInterceptor((message, deliver) -> {
            if (message.response()
                    || !filter.test(message)
                    || !message.receiver().equals(address)
                    || message.sender().equals(address)) {
                deliver.accept(message.payload());
            }
        });
    }
}
