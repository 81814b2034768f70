package com.worthwise.system.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import com.worthwise.client.model.ClusterStatus;
import com.worthwise.consensus.message.FetchLogRequest;
import com.worthwise.consensus.message.QuarantineRequest;
import com.worthwise.consensus.replica.ConsensusMethods;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.TimelineMethods;
import com.worthwise.protocol.message.AdoptNodeRequest;
import com.worthwise.protocol.message.ChangeMembershipRequest;
import com.worthwise.protocol.message.CreatePartitionReplicaRequest;
import com.worthwise.protocol.message.PartitionReplacement;
import com.worthwise.protocol.message.RecoverLostNodeResponse;
import com.worthwise.protocol.message.Replica;
import com.worthwise.system.simulation.SimulatedCluster;
import com.worthwise.testkit.fault.ClusterOperator;
import com.worthwise.testkit.history.ApiConnection.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A simulated cluster that starts with one log partition, and the last acknowledged text of one page in each workspace. */
final class SplitCluster {
    static final List<String> WORKSPACE_IDS =
            IntStream.range(0, 12).mapToObj(index -> "w" + index).toList();
    static final Duration TIMEOUT = Duration.ofSeconds(60);

    final SimulatedCluster cluster;
    final ClusterOperator operator;
    final String leaderName;
    final List<String> followerNames;
    final Map<String, String> textsByWorkspace = new TreeMap<>();

    SplitCluster(int logNodeCount, Map<String, String> overrides) {
        Map<String, String> settings = new HashMap<>(Map.of(
                "log.initial_partition_count", "1",
                "raft.max_retained_bytes", "16KiB",
                "repair.delay", "10m",
                "balance.delay", "10m"));
        settings.putAll(overrides);
        cluster = new SimulatedCluster(1, "log=" + logNodeCount + ",text=2,metadata=2,vector=2,gateway=2", settings);
        operator = cluster.getOperator();
        operator.waitUntilStable();
        cluster.waitFor(Duration.ofSeconds(10));
        writePages(1);
        ClusterStatus.Shard partition = getPartition("w0");
        leaderName = partition.leader();
        followerNames = partition.replicas().stream()
                .map(ClusterStatus.Replica::node)
                .filter(name -> !name.equals(leaderName))
                .toList();
    }

    /** Replaces each page {@code roundCount} times. Four rounds exceed the log that a leader retains. */
    void writePages(int roundCount) {
        for (int round = 0; round < roundCount; round++) {
            for (String workspaceId : WORKSPACE_IDS) {
                operator.waitForValue(
                        "a put in " + workspaceId,
                        TIMEOUT,
                        () -> Optional.of(workspaceId).filter(this::tryWritePage));
            }
        }
        cluster.waitFor(Duration.ofSeconds(2));
    }

    /** Replaces the page of {@code workspaceId}, and returns its new version. */
    long writePage(String workspaceId) {
        operator.waitForValue(
                "a put in " + workspaceId,
                TIMEOUT,
                () -> Optional.of(workspaceId).filter(this::tryWritePage));
        return operator.sendRequest("GET", getPagePath(workspaceId), null)
                .parseTree()
                .path("version")
                .longValue();
    }

    /** Returns true if the put was acknowledged. */
    boolean tryWritePage(String workspaceId) {
        String text = createText();
        boolean acknowledged = operator.sendRequest("PUT", getPagePath(workspaceId), Map.of("text", text))
                        .status()
                == 200;
        if (acknowledged) {
            textsByWorkspace.put(workspaceId, text);
        }
        return acknowledged;
    }

    /** Returns the nodes of all roles but the partition's first leader. */
    List<String> listOtherNodes() {
        return Stream.of("log", "text", "metadata", "vector", "gateway")
                .flatMap(role -> cluster.listNodes(role).stream())
                .filter(name -> !name.equals(leaderName))
                .toList();
    }

    static List<String> listWorkspacesInKeyOrder() {
        return WORKSPACE_IDS.stream()
                .sorted(Comparator.comparing(Keys::createWorkspaceKey, Keys::compareKeys))
                .toList();
    }

    String createText() {
        return cluster.getSimulation()
                .getRandom()
                .longs(100)
                .mapToObj(Long::toHexString)
                .collect(Collectors.joining(" "));
    }

    String startSplit(String workspaceId) {
        return operator.startOperation("splits", Map.of("store", "log", "workspace_id", workspaceId));
    }

    void splitPartition(String workspaceId) {
        waitForSuccess(startSplit(workspaceId));
    }

    void waitForSuccess(String operationId) {
        assertThat(operator.waitForOperation(operationId, TIMEOUT.multipliedBy(3)))
                .matches(operation -> operation.state().equals("succeeded"), "succeeded");
    }

    RecoverLostNodeResponse recoverWithDataLoss(String calledName, String lostName) {
        return cluster.declareLost(calledName, List.of(lostName));
    }

    /** A compaction waits for quarantined replicas, so this deletes them first. */
    void compactWithoutQuarantinedReplicas() {
        for (ClusterStatus.Node node : operator.waitUntilHealthy().nodes()) {
            for (String name : node.quarantinedReplicas()) {
                cluster.callNode(
                        node.name(),
                        ConsensusMethods.MANAGE_QUARANTINE,
                        QuarantineRequest.newBuilder().setDeletedName(name).build());
            }
        }
        waitForSuccess(operator.startOperation("compactions", Map.of()));
    }

    void adoptNode(String calledName, String adoptedName, boolean dataLossAccepted) {
        cluster.callNode(
                calledName,
                TimelineMethods.ADOPT_NODE,
                AdoptNodeRequest.newBuilder()
                        .setNode(adoptedName)
                        .setAcceptDataLoss(dataLossAccepted)
                        .build());
    }

    /** Starts a split, and kills a follower that has acknowledged its entry and has not applied it. */
    void killFollowerInSplit(String workspaceId, String followerName) {
        startSplit(workspaceId);
        cluster.getSimulation().runUntil("the leader has the child", TIMEOUT, () -> hasChild(leaderName));
        cluster.killNode(followerName);
        assertThat(hasChild(followerName)).isFalse();
    }

    /** Adds a learner to the partition of {@code workspaceId}. The controller then exchanges the stopped member for it. */
    ClusterStatus.Shard replaceMember(String workspaceId, String stoppedName, String spareName) {
        cluster.waitFor(Duration.ofSeconds(2));
        ClusterStatus.Shard partition = getPartition(workspaceId);
        long partitionId = Long.parseLong(partition.shardId());
        Replica learner = cluster.callNode(
                        spareName,
                        LogMethods.CREATE_PARTITION_REPLICA,
                        CreatePartitionReplicaRequest.newBuilder()
                                .setPartitionId(partitionId)
                                .addMemberAddresses(SimulatedCluster.getAddress(partition.leader()))
                                .build())
                .getReplica();
        long membershipIndex = cluster
                .callNode(partition.leader(), ConsensusMethods.LIST_REPLICAS, Empty.getDefaultInstance())
                .getReplicasList()
                .stream()
                .filter(replica -> replica.getGroupId() == partitionId)
                .findFirst()
                .orElseThrow()
                .getReport()
                .getCommittedMembership()
                .getPosition()
                .getIndex();
        cluster.callNode(
                partition.leader(),
                LogMethods.CHANGE_MEMBERSHIP,
                ChangeMembershipRequest.newBuilder()
                        .setPartitionId(partitionId)
                        .setAction(ChangeMembershipRequest.Action.ADD_LEARNER)
                        .setReplica(learner)
                        .setExpectedMembershipIndex(membershipIndex)
                        .build());
        operator.waitForValue(
                "the move",
                TIMEOUT,
                () -> Optional.of(getPartition(workspaceId))
                        .filter(moved -> moved.replicas().stream()
                                .noneMatch(replica -> replica.node().equals(stoppedName))));
        return partition;
    }

    List<String> listControllerVoterNames() {
        List<String> names = new ArrayList<>();
        operator.sendRequest("GET", "/v1/admin/cluster", null)
                .parseTree()
                .path("controller_voters")
                .forEach(name -> names.add(name.asText()));
        return names;
    }

    /** Returns the log nodes outside the first partition. */
    List<String> listSpareNames() {
        return cluster.listNodes("log").stream()
                .filter(name -> !name.equals(leaderName) && !followerNames.contains(name))
                .toList();
    }

    void blockCopiesOfChildren() {
        cluster.getSimulation().getNetwork().setInterceptor((message, deliver) -> {
            if (!(message.payload() instanceof FetchLogRequest request && request.getGroupId() > 1)) {
                deliver.accept(message.payload());
            }
        });
    }

    boolean hasChild(String name) {
        return listPaths(name).stream().anyMatch(path -> path.matches("raft/replicas/([2-9]|\\d\\d+)"));
    }

    List<String> listPaths(String name) {
        return cluster.getSimulation()
                .getDisk(SimulatedCluster.getAddress(name))
                .listPaths();
    }

    ClusterStatus.Shard getPartition(String workspaceId) {
        return listPartitions(workspaceId).getFirst();
    }

    /** Returns the partitions in key order, all of them if {@code workspaceId} is empty. */
    List<ClusterStatus.Shard> listPartitions(String workspaceId) {
        return operator.waitForValue("the status", TIMEOUT, () -> operator.findStatus(workspaceId)).shards().stream()
                .filter(shard -> shard.store().equals("log"))
                .toList();
    }

    void assertPagesReadable() {
        textsByWorkspace.forEach((workspaceId, text) -> {
            Reply reply = operator.waitForValue(
                    "the page of " + workspaceId,
                    TIMEOUT,
                    () -> Optional.of(operator.sendRequest("GET", getPagePath(workspaceId), null))
                            .filter(response -> response.status() == 200 || response.status() == 404));
            assertThat(reply.parseTree().path("text").asText()).as(workspaceId).isEqualTo(text);
        });
    }

    static String getPagePath(String workspaceId) {
        return "/v1/workspaces/" + workspaceId + "/documents/page";
    }

    static List<Long> listEmptiedPartitionIds(RecoverLostNodeResponse response) {
        return response.getReplacementsList().stream()
                .filter(PartitionReplacement::getEmpty)
                .map(PartitionReplacement::getPartitionId)
                .toList();
    }
}
