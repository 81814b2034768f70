package com.worthwise.system.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.client.model.ClusterStatus;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.message.GroupMembership;
import com.worthwise.protocol.message.RegisterNodeRequest;
import com.worthwise.protocol.message.RegisterNodeResponse;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.rpc.Transport;
import com.worthwise.system.simulation.SimulatedCluster;
import com.worthwise.testkit.fault.ClusterOperator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Reads and changes the Raft memberships of a {@link LoadedCluster}, as an operator would. */
final class MembershipFaults {
    private static final Duration WATCH_INTERVAL = Duration.ofMillis(500);

    private final Map<Long, Long> membershipIndexesByPartitionId = new HashMap<>();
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
            return status.isEveryReplicaServing()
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

    /** Reads the directory twice a second from now on, and fails the run if a partition's membership has gone back. */
    void watchDirectory() {
        Transport transport = cluster.findProcess("client").getTransport();
        // A registration is a linearizable read of the directory.
        RegisterNodeRequest request =
                RegisterNodeRequest.newBuilder().setAddress("client:1").build();
        Futures.collectResults(cluster.listNodes("log").stream()
                        .map(name -> transport
                                .call(
                                        SimulatedCluster.getAddress(name),
                                        ControlMethods.REGISTER_NODE,
                                        request,
                                        WATCH_INTERVAL)
                                .exceptionally(_ -> RegisterNodeResponse.getDefaultInstance()))
                        .toList())
                .thenAccept(responses -> cluster.getSimulation().schedule(WATCH_INTERVAL, () -> {
                    List<GroupMembership> memberships = responses.stream()
                            .flatMap(response -> response.getPartitionMembershipsList().stream())
                            .toList();
                    memberships.forEach(membership -> assertThat(membership.getIndex())
                            .as("the directory's membership index of partition %d", membership.getGroupId())
                            .isGreaterThanOrEqualTo(
                                    membershipIndexesByPartitionId.getOrDefault(membership.getGroupId(), 0L)));
                    memberships.forEach(membership -> membershipIndexesByPartitionId.merge(
                            membership.getGroupId(), membership.getIndex(), Math::max));
                    watchDirectory();
                }));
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
