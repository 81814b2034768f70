package com.worthwise.control;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.worthwise.consensus.LocalReplicas;
import com.worthwise.consensus.RaftHost;
import com.worthwise.consensus.replica.RecoveryDirectory;
import com.worthwise.control.message.ControllerCommand;
import com.worthwise.control.message.NodeRecord;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.message.DeclareNodeLostRequest;
import com.worthwise.protocol.message.GetClusterStatusRequest;
import com.worthwise.protocol.message.KnownNodes;
import com.worthwise.protocol.message.NodeDescriptor;
import com.worthwise.protocol.message.PartitionLocation;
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

/** Serves an operator's declaration that a node is gone for good. It needs no controller leader to begin. Thread-safe. */
final class LostNodeHandler {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration DECLARATION_TIMEOUT = Duration.ofSeconds(20);
    private static final int MAX_DECLARATION_RETRY_COUNT = 60;
    private static final int MAX_STATUS_RETRY_COUNT = 20;

    private final NodeContext context;
    private final RaftHost host;
    private final LocalReplicas<ControllerStateMachine> replicas;

    private record Discovery(KnownNodes known, RecoveryDirectory directory) {}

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
            return host.recoverFromLostNode(lost.getAddress(), discovery.directory(), request.getAcceptDataLoss())
                    .thenCompose(response -> declareIfRecovered(
                            DeclareNodeLostRequest.newBuilder()
                                    .setNode(lost)
                                    .setAcceptDataLoss(request.getAcceptDataLoss())
                                    .build(),
                            response));
        });
    }

    /** A node stays able to return while a group still needs its replica. */
    private CompletableFuture<RecoverLostNodeResponse> declareIfRecovered(
            DeclareNodeLostRequest declaration, RecoverLostNodeResponse response) {
        if (response.getRefusedGroupIdsCount() + response.getPendingGroupIdsCount() > 0) {
            return CompletableFuture.completedFuture(response);
        }
        return sendDeclaration(declaration, MAX_DECLARATION_RETRY_COUNT)
                .thenCompose(_ -> removeSupersededPartitions(response, MAX_STATUS_RETRY_COUNT))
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

    /** A recovered parent takes the range of an abandoned child, which leaves the status after the parent's next heartbeat. */
    private CompletableFuture<RecoverLostNodeResponse> removeSupersededPartitions(
            RecoverLostNodeResponse response, int retryCount) {
        if (response.getAbandonedGroupIdsCount() == 0 || retryCount == 0) {
            return CompletableFuture.completedFuture(response);
        }
        return Futures.createDelay(context.environment().getTimer(), ControllerLink.HEARTBEAT_INTERVAL)
                .thenCompose(_ -> context.controllerLink()
                        .getController()
                        .callLeader(
                                ControlMethods.GET_CLUSTER_STATUS,
                                GetClusterStatusRequest.getDefaultInstance(),
                                CALL_TIMEOUT,
                                DECLARATION_TIMEOUT))
                .thenCompose(status -> {
                    List<Long> listedIds = response.getAbandonedGroupIdsList().stream()
                            .filter(groupId ->
                                    status.getShardsList().stream().anyMatch(shard -> shard.getShardId() == groupId))
                            .toList();
                    return removeSupersededPartitions(
                            response.toBuilder()
                                    .clearAbandonedGroupIds()
                                    .addAllAbandonedGroupIds(listedIds)
                                    .build(),
                            retryCount - 1);
                });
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
            List<ByteString> recoveredDescriptions = survey.recoveredPartitionsById().values().stream()
                    .map(PartitionLocation::toByteString)
                    .toList();
            return new Discovery(
                    known,
                    new RecoveryDirectory(logAddresses, known.getPartitionMembershipsList(), recoveredDescriptions));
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
