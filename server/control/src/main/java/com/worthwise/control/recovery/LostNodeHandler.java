package com.worthwise.control.recovery;

import com.google.protobuf.Empty;
import com.worthwise.consensus.host.RaftHost;
import com.worthwise.consensus.recovery.LossReport;
import com.worthwise.consensus.replica.RecoveryDirectory;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.message.DeclareNodeLostRequest;
import com.worthwise.protocol.message.KnownNodes;
import com.worthwise.protocol.message.NodeDescriptor;
import com.worthwise.protocol.message.RecoverLostNodeRequest;
import com.worthwise.protocol.message.RecoverLostNodeResponse;
import com.worthwise.routing.ControllerLink;
import com.worthwise.routing.node.NodeContext;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;

/** Serves an operator's declaration that a node is gone for good. It needs no controller leader to begin. Thread-safe. */
public final class LostNodeHandler {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration DECLARATION_TIMEOUT = Duration.ofSeconds(20);
    private static final int MAX_DECLARATION_RETRY_COUNT = 60;

    private final NodeContext context;
    private final RaftHost host;
    private final ClusterDiscovery discovery;
    private final TimelineCoordinator timelines;
    private final Map<String, LossReport> lossReportsByAddress = new TreeMap<>();
    private final Set<String> declaredAddresses = new ConcurrentSkipListSet<>();

    public LostNodeHandler(
            NodeContext context, RaftHost host, ClusterDiscovery discovery, TimelineCoordinator timelines) {
        this.context = context;
        this.host = host;
        this.discovery = discovery;
        this.timelines = timelines;
    }

    public void registerHandler() {
        context.environment().getTransport().registerHandler(ControlMethods.RECOVER_LOST_NODE, this::recoverLostNode);
    }

    private CompletableFuture<RecoverLostNodeResponse> recoverLostNode(RecoverLostNodeRequest request) {
        return discovery.discoverCluster().thenCompose(cluster -> {
            KnownNodes known = cluster.known();
            NodeDescriptor lost = ClusterDiscovery.findNode(known.getNodesList(), request.getNode())
                    .or(() -> ClusterDiscovery.findNode(known.getRemovedNodesList(), request.getNode()))
                    .or(() -> ClusterDiscovery.findNode(listMembers(cluster.directory()), request.getNode()))
                    .orElseThrow(() -> new RpcException(
                            RpcStatus.REJECTED,
                            "no reachable controller replica knows a node named \"" + request.getNode()
                                    + "\". If no voter of the controller has survived, run `recover --controller` first, and give addresses. The known nodes are "
                                    + known.getNodesList().stream()
                                            .map(NodeDescriptor::getName)
                                            .distinct()
                                            .sorted()
                                            .toList()));
            LossReport report = getLossReport(lost, known);
            DeclareNodeLostRequest declaration = DeclareNodeLostRequest.newBuilder()
                    .setNode(lost)
                    .setAcceptDataLoss(request.getAcceptDataLoss())
                    .build();
            return timelines
                    .resolveTimelineConflict(cluster, request.getAcceptDataLoss())
                    .thenCompose(_ -> host.recoverFromLostNode(
                            lost.getAddress(), cluster.directory(), request.getAcceptDataLoss(), report))
                    .thenCompose(response -> declareIfRecovered(declaration, response))
                    .thenCompose(response -> addReplacedChildren(response, cluster.directory(), report));
        });
    }

    /** A controller that has lost its registry knows these nodes only by their addresses. */
    private static List<NodeDescriptor> listMembers(RecoveryDirectory directory) {
        return directory.partitionMemberships().stream()
                .flatMap(membership -> membership.getMembersList().stream())
                .map(member -> NodeDescriptor.newBuilder()
                        .setName(member.getAddress())
                        .setAddress(member.getAddress())
                        .build())
                .toList();
    }

    /** Starts a new report if the address has joined again since it was declared lost. */
    private synchronized LossReport getLossReport(NodeDescriptor lost, KnownNodes known) {
        if (ClusterDiscovery.findNode(known.getRemovedNodesList(), lost.getAddress())
                        .isEmpty()
                && declaredAddresses.remove(lost.getAddress())) {
            lossReportsByAddress.remove(lost.getAddress());
        }
        return lossReportsByAddress.computeIfAbsent(lost.getAddress(), _ -> new LossReport());
    }

    /** A node stays able to return while a group still needs its replica. */
    private CompletableFuture<RecoverLostNodeResponse> declareIfRecovered(
            DeclareNodeLostRequest declaration, RecoverLostNodeResponse response) {
        if (response.getRefusedGroupIdsCount() + response.getPendingGroupIdsCount() > 0) {
            return CompletableFuture.completedFuture(response);
        }
        return sendDeclaration(declaration, MAX_DECLARATION_RETRY_COUNT)
                .thenApply(_ -> {
                    declaredAddresses.add(declaration.getNode().getAddress());
                    return response;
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

    /** A child whose range the replacement of its parent has taken has lost its writes, even if the lost node was none of its members. */
    private CompletableFuture<RecoverLostNodeResponse> addReplacedChildren(
            RecoverLostNodeResponse response, RecoveryDirectory before, LossReport report) {
        if (response.getReplacementsCount() == 0) {
            return CompletableFuture.completedFuture(response);
        }
        return discovery.discoverCluster().thenApply(after -> {
            Set<Long> replacedIds = new TreeSet<>(after.directory().replacedPartitionIds());
            replacedIds.retainAll(before.indexMemberships().keySet());
            response.getReplacementsList().forEach(replacement -> replacedIds.remove(replacement.getPartitionId()));
            return response.toBuilder()
                    .clearRecoveredGroupIds()
                    .addAllRecoveredGroupIds(response.getRecoveredGroupIdsList().stream()
                            .filter(groupId -> !replacedIds.contains(groupId))
                            .toList())
                    .clearLossyGroupIds()
                    .addAllLossyGroupIds(report.addLossyGroupIds(replacedIds))
                    .build();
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
}
