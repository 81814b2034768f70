package com.worthwise.control.operation;

import com.worthwise.control.message.ControllerCommand;
import com.worthwise.control.message.NodeRecord;
import com.worthwise.control.partition.ClusterObserver;
import com.worthwise.protocol.message.ErasureRequest;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.NodeDescriptor;
import com.worthwise.protocol.message.Role;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The nodes that were drained while they were down, or declared lost. Their files can still hold content. */
final class RemovedNodes {
    private final ClusterObserver cluster;
    private final Set<String> savingAddresses = new HashSet<>();

    RemovedNodes(ClusterObserver cluster) {
        this.cluster = cluster;
    }

    /** Omits gateways, which store no content. */
    List<String> listUnerasedNames() {
        return cluster.context().state.getNodes().stream()
                .filter(record -> record.getLost() || isErasureOwed(record))
                .map(NodeRecord::getNode)
                .filter(node -> !node.getRolesList().equals(List.of(Role.GATEWAY)))
                .map(NodeDescriptor::getName)
                .toList();
    }

    /** Returns the erasure of a node that has returned after its drain, and records its confirmation. */
    Optional<ErasureRequest> advanceErasure(HeartbeatRequest heartbeat) {
        NodeDescriptor node = heartbeat.getNode();
        NodeRecord record = cluster.context().state.findNode(node.getAddress());
        if (record == null || !isErasureOwed(record) || !cluster.registry().isRemovedNode(heartbeat)) {
            return Optional.empty();
        }
        String operationId = "drain-" + node.getIncarnation();
        boolean erased = !heartbeat.hasControllerReplica()
                && heartbeat.getPartitionReplicasCount() + heartbeat.getStoreReplicasCount() == 0
                && heartbeat.getErasure().getConfirmed()
                && heartbeat.getErasure().getOperationId().equals(operationId);
        if (erased && savingAddresses.add(node.getAddress())) {
            cluster.context()
                    .handleOutcome(
                            cluster.context()
                                    .proposeCommand(ControllerCommand.newBuilder()
                                            .addNodes(record.toBuilder().setNode(node))),
                            _ -> savingAddresses.remove(node.getAddress()),
                            _ -> savingAddresses.remove(node.getAddress()));
        }
        return Optional.of(
                ErasureRequest.newBuilder().setOperationId(operationId).build());
    }

    private static boolean isErasureOwed(NodeRecord record) {
        return record.getDrained() && !record.getLost() && record.getNode().getIncarnation() == 0;
    }
}
