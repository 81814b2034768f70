package com.worthwise.system.topology;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.client.model.ClusterStatus;
import com.worthwise.system.simulation.SimulatedCluster;
import com.worthwise.testkit.fault.ClusterOperator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Reads and changes the Raft memberships of a {@link LoadedCluster}, as an operator would. */
final class MembershipFaults {
    private final LoadedCluster loaded;
    private final SimulatedCluster cluster;

    MembershipFaults(LoadedCluster loaded) {
        this.loaded = loaded;
        this.cluster = loaded.cluster;
    }

    /** Returns a mutable list of the nodes that hold the log of {@code workspaceId}. */
    List<String> listMembers(String workspaceId) {
        return new ArrayList<>(loaded.listShards("log", workspaceId).getFirst().replicas().stream()
                .map(ClusterStatus.Replica::node)
                .toList());
    }

    /** Returns a mutable list. */
    List<String> listControllerVoters() {
        List<String> names = new ArrayList<>();
        readStatusField("controller_voters").forEach(name -> names.add(name.asText()));
        return names;
    }

    String getControllerLeader() {
        return readStatusField("controller_leader").asText();
    }

    /** Drains a node and stops it. */
    void drainNode(String name) {
        loaded.waitForSuccess(loaded.startDrain(name));
        cluster.killNode(name);
    }

    /** Waits until every node is up, and the controller and every shard have all of their replicas. */
    void waitUntilRedundant() {
        // The status lags, so it can still show a node that has just restarted as healthy.
        cluster.waitFor(Duration.ofSeconds(1));
        loaded.waitForStatus("full redundancy", status -> {
            List<String> logNames = status.nodes().stream()
                    .filter(node -> node.roles().contains("log"))
                    .map(ClusterStatus.Node::name)
                    .toList();
            return status.isHealthy()
                    && LoadedCluster.isSettled(status)
                    && listControllerVoters().size() == (logNames.size() < 5 ? 3 : 5)
                    && logNames.stream().allMatch(name -> cluster.getNode(name).areReplicasReady());
        });
    }

    /** Ends the term of the controller's leader, if that is {@code name}. */
    void pauseForAnElection(String name) {
        cluster.pauseNode(name);
        cluster.waitFor(Duration.ofSeconds(2));
        cluster.resumeNode(name);
    }

    private JsonNode readStatusField(String field) {
        return loaded.operator.waitForValue(
                field,
                ClusterOperator.RECOVERY_TIMEOUT,
                () -> Optional.ofNullable(loaded.operator
                        .sendRequest("GET", "/v1/admin/cluster", null)
                        .parseTree()
                        .get(field)));
    }
}
