package com.worthwise.control;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.worthwise.consensus.LocalReplicas;
import com.worthwise.consensus.RaftHost;
import com.worthwise.consensus.replica.RecoveryDirectory;
import com.worthwise.control.message.ControllerCommand;
import com.worthwise.control.message.NodeRecord;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.message.ClusterStatus;
import com.worthwise.protocol.message.DeclareNodeLostRequest;
import com.worthwise.protocol.message.GetClusterStatusRequest;
import com.worthwise.protocol.message.GroupMembership;
import com.worthwise.protocol.message.KnownNodes;
import com.worthwise.protocol.message.NodeDescriptor;
import com.worthwise.protocol.message.RecoverLostNodeRequest;
import com.worthwise.protocol.message.RecoverLostNodeResponse;
import com.worthwise.protocol.message.Role;
import com.worthwise.routing.ControllerLink;
import com.worthwise.routing.NodeContext;
import com.worthwise.routing.PeerDiscovery;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Collectors;

/** Serves an operator's declaration that a node is gone for good. It needs no controller leader to begin. Thread-safe. */
final class LostNodeHandler {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration DECLARATION_TIMEOUT = Duration.ofSeconds(20);
    private static final int MAX_DECLARATION_RETRY_COUNT = 60;
    private static final int MAX_STATUS_RETRY_COUNT = 20;

    private final NodeContext context;
    private final RaftHost host;
    private final LocalReplicas<ControllerStateMachine> replicas;
    private final Map<String, LossReport> lossReportsByAddress = new TreeMap<>();

    private record Discovery(KnownNodes known, RecoveryDirectory directory, long knownRecoveryMillis) {}

    /** Outlives a request, because its repeat no longer finds the lost node in the groups that were forced. */
    private static final class LossReport {
        final Set<Long> groupIds = new ConcurrentSkipListSet<>();
        volatile boolean declared;
    }

    LostNodeHandler(NodeContext context, RaftHost host, LocalReplicas<ControllerStateMachine> replicas) {
        this.context = context;
        this.host = host;
        this.replicas = replicas;
    }

    void registerHandlers() {
        host.setDirectoryReader(() -> discoverNodes().thenApply(Discovery::directory));
        host.setReportRequestListener(context.peerDiscovery()::addAddress);
        context.peerDiscovery().startListening();
        context.environment().getTransport().registerHandler(ControlMethods.LIST_KNOWN_NODES, _ -> listKnownNodes());
        context.environment().getTransport().registerHandler(ControlMethods.RECOVER_LOST_NODE, this::recoverLostNode);
    }

    private CompletableFuture<RecoverLostNodeResponse> recoverLostNode(RecoverLostNodeRequest request) {
        return discoverNodes().thenCompose(discovery -> {
            KnownNodes known = discovery.known();
            NodeDescriptor lost = findNode(known.getNodesList(), request.getNode())
                    .or(() -> findNode(known.getRemovedNodesList(), request.getNode()))
                    .orElseThrow(() -> new RpcException(
                            RpcStatus.REJECTED,
                            "no reachable controller replica knows a node named \"" + request.getNode() + "\""));
            LossReport report = getLossReport(lost, known);
            return host.recoverFromLostNode(
                            lost.getAddress(), discovery.directory(), request.getAcceptDataLoss(), report.groupIds)
                    .thenCompose(response -> declareIfRecovered(
                            DeclareNodeLostRequest.newBuilder()
                                    .setNode(lost)
                                    .setAcceptDataLoss(request.getAcceptDataLoss())
                                    .setKnownRecoveryMillis(discovery.knownRecoveryMillis())
                                    .build(),
                            response,
                            discovery.directory(),
                            report));
        });
    }

    /** Starts a new report if the address has joined again since it was declared lost. */
    private synchronized LossReport getLossReport(NodeDescriptor lost, KnownNodes known) {
        LossReport report = lossReportsByAddress.get(lost.getAddress());
        if (report == null
                || (report.declared
                        && findNode(known.getRemovedNodesList(), lost.getAddress())
                                .isEmpty())) {
            report = new LossReport();
            lossReportsByAddress.put(lost.getAddress(), report);
        }
        return report;
    }

    /** A node stays able to return while a group still needs its replica. */
    private CompletableFuture<RecoverLostNodeResponse> declareIfRecovered(
            DeclareNodeLostRequest declaration,
            RecoverLostNodeResponse response,
            RecoveryDirectory directory,
            LossReport report) {
        if (response.getRefusedGroupIdsCount() + response.getPendingGroupIdsCount() > 0) {
            return CompletableFuture.completedFuture(response);
        }
        return sendDeclaration(declaration, MAX_DECLARATION_RETRY_COUNT)
                .thenCompose(_ -> {
                    report.declared = true;
                    return response.getLossyGroupIdsCount() == 0
                            ? CompletableFuture.completedFuture(response)
                            : waitForRecoveredPartitions(
                                            declaration.getNode(),
                                            response.getLossyGroupIdsList(),
                                            MAX_STATUS_RETRY_COUNT)
                                    .thenApply(
                                            shards -> reportSupersededPartitions(response, shards, directory, report));
                })
                .exceptionally(failure -> {
                    RpcException cause = RpcException.fromFailure(failure);
                    if (cause.getStatus() == RpcStatus.REJECTED) {
                        throw cause;
                    }
                    // The controller can wait for another lost node. A failure would hide which groups were forced.
                    return response.toBuilder()
                            .addPendingGroupIds(RaftHost.CONTROLLER_GROUP_ID)
                            .build();
                });
    }

    /** Returns the partitions of the status once those of {@code lossyGroupIds} have reported, or after the last retry. */
    private CompletableFuture<List<ClusterStatus.Shard>> waitForRecoveredPartitions(
            NodeDescriptor lost, List<Long> lossyGroupIds, int retryCount) {
        return Futures.createDelay(context.environment().getTimer(), ControllerLink.HEARTBEAT_INTERVAL)
                .thenCompose(_ -> context.controllerLink()
                        .getController()
                        .callLeader(
                                ControlMethods.GET_CLUSTER_STATUS,
                                GetClusterStatusRequest.getDefaultInstance(),
                                CALL_TIMEOUT,
                                DECLARATION_TIMEOUT))
                .thenCompose(status -> {
                    List<ClusterStatus.Shard> partitions = status.getShardsList().stream()
                            .filter(shard -> shard.getStore() == Role.LOG)
                            .toList();
                    boolean reported = partitions.stream()
                            .filter(partition -> lossyGroupIds.contains(partition.getShardId()))
                            .allMatch(partition -> isLedWithoutNode(partition, lost));
                    return reported || retryCount == 0
                            ? CompletableFuture.completedFuture(partitions)
                            : waitForRecoveredPartitions(lost, lossyGroupIds, retryCount - 1);
                });
    }

    /** The status names an unregistered node by its address. */
    private static boolean isLedWithoutNode(ClusterStatus.Shard partition, NodeDescriptor lost) {
        return !partition.getLeaderName().isEmpty()
                && partition.getReplicasList().stream()
                        .map(ClusterStatus.ShardReplica::getNodeName)
                        .noneMatch(name -> name.equals(lost.getName()) || name.equals(lost.getAddress()));
    }

    /**
     * A child whose range a recovered parent has taken is no longer in {@code partitions}. It is not abandoned, but its writes are
     * lost, even if the lost node was none of its members.
     */
    private static RecoverLostNodeResponse reportSupersededPartitions(
            RecoverLostNodeResponse response,
            List<ClusterStatus.Shard> partitions,
            RecoveryDirectory directory,
            LossReport report) {
        Set<Long> listedIds =
                partitions.stream().map(ClusterStatus.Shard::getShardId).collect(Collectors.toSet());
        directory.partitionMemberships().stream()
                .map(GroupMembership::getGroupId)
                .filter(groupId -> !listedIds.contains(groupId))
                .forEach(report.groupIds::add);
        return response.toBuilder()
                .clearLossyGroupIds()
                .addAllLossyGroupIds(report.groupIds)
                .clearAbandonedGroupIds()
                .addAllAbandonedGroupIds(response.getAbandonedGroupIdsList().stream()
                        .filter(listedIds::contains)
                        .toList())
                .build();
    }

    /** The controller rejects {@code declaration} until heartbeats have reported the node's removal from every partition. */
    private CompletableFuture<Empty> sendDeclaration(DeclareNodeLostRequest declaration, int retryCount) {
        return context.controllerLink()
                .getController()
                .callLeader(ControlMethods.DECLARE_NODE_LOST, declaration, CALL_TIMEOUT, DECLARATION_TIMEOUT)
                .exceptionallyCompose(failure -> retryCount > 0
                                && RpcException.fromFailure(failure).getStatus() == RpcStatus.REJECTED
                        ? Futures.createDelay(context.environment().getTimer(), ControllerLink.HEARTBEAT_INTERVAL)
                                .thenCompose(_ -> sendDeclaration(declaration, retryCount - 1))
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<Discovery> discoverNodes() {
        return context.peerDiscovery().surveyNodes().thenCompose(this::readControllerReplicas);
    }

    private CompletableFuture<Discovery> readControllerReplicas(PeerDiscovery.Result survey) {
        return fetchKnownNodes(survey.logAddresses()).thenApply(known -> {
            Set<String> logAddresses = new TreeSet<>(survey.logAddresses());
            known.getNodesList().stream()
                    .filter(node -> node.getRolesList().contains(Role.LOG))
                    .forEach(node -> logAddresses.add(node.getAddress()));
            Set<Long> recordedIds = known.getPartitionMembershipsList().stream()
                    .map(GroupMembership::getGroupId)
                    .collect(Collectors.toSet());
            List<ByteString> recoveredDescriptions = survey.recoveredPartitionsById().values().stream()
                    .map(location -> location.toBuilder()
                            .setMissingFromDirectory(
                                    !recordedIds.isEmpty() && !recordedIds.contains(location.getPartitionId()))
                            .build()
                            .toByteString())
                    .toList();
            return new Discovery(
                    known,
                    new RecoveryDirectory(logAddresses, known.getPartitionMembershipsList(), recoveredDescriptions),
                    survey.knownRecoveryMillis().get());
        });
    }

    private CompletableFuture<KnownNodes> fetchKnownNodes(Set<String> addresses) {
        return Futures.collectResults(addresses.stream()
                        .map(address -> context.environment()
                                .getTransport()
                                .call(
                                        address,
                                        ControlMethods.LIST_KNOWN_NODES,
                                        Empty.getDefaultInstance(),
                                        CALL_TIMEOUT)
                                .exceptionally(_ -> KnownNodes.getDefaultInstance()))
                        .toList())
                .thenApply(responses -> {
                    KnownNodes.Builder merged = KnownNodes.newBuilder();
                    responses.forEach(merged::mergeFrom);
                    return merged.build();
                });
    }

    /** A replica that waits under the restart rule has applied nothing from its WAL, so that is read too. */
    private CompletableFuture<KnownNodes> listKnownNodes() {
        return replicas.listRecentCommands(RaftHost.CONTROLLER_GROUP_ID).thenApply(commands -> {
            Map<String, NodeRecord> recordsByAddress = new TreeMap<>();
            ControllerStateMachine machine = replicas.findStateMachine(RaftHost.CONTROLLER_GROUP_ID);
            KnownNodes.Builder known = KnownNodes.newBuilder();
            if (machine != null) {
                known.addAllPartitionMemberships(machine.getState().listPartitionMemberships());
                machine.getState()
                        .getNodes()
                        .forEach(record -> recordsByAddress.put(record.getNode().getAddress(), record));
            }
            for (ByteString bytes : commands) {
                ControllerCommand command = ControllerStateMachine.parseCommand(bytes);
                command.getNodesList()
                        .forEach(record -> recordsByAddress.put(record.getNode().getAddress(), record));
                if (command.hasPartition()) {
                    known.addPartitionMemberships(ControllerState.toMembership(command.getPartition()));
                }
            }
            for (NodeRecord record : recordsByAddress.values()) {
                if (record.getDrained()) {
                    known.addRemovedNodes(record.getNode());
                } else {
                    known.addNodes(record.getNode());
                }
            }
            return known.build();
        });
    }

    /** Throws REJECTED if {@code nodes} has the name at several addresses. */
    private static Optional<NodeDescriptor> findNode(List<NodeDescriptor> nodes, String nameOrAddress) {
        Map<String, NodeDescriptor> matchesByAddress = new TreeMap<>();
        nodes.stream()
                .filter(node -> node.getName().equals(nameOrAddress)
                        || node.getAddress().equals(nameOrAddress))
                .forEach(node -> matchesByAddress.put(node.getAddress(), node));
        if (matchesByAddress.size() > 1) {
            throw new RpcException(
                    RpcStatus.REJECTED,
                    "the nodes at " + matchesByAddress.keySet() + " have had the name \"" + nameOrAddress
                            + "\": give the address instead");
        }
        return matchesByAddress.values().stream().findFirst();
    }
}
