package com.worthwise.control.operation;

import com.worthwise.control.message.ControllerCommand;
import com.worthwise.control.message.OperationRecord;
import com.worthwise.control.node.NodeRegistry;
import com.worthwise.control.node.TrackedNode;
import com.worthwise.control.partition.ClusterObserver;
import com.worthwise.control.partition.TrackedPartition;
import com.worthwise.control.planner.ClusterView.Health;
import com.worthwise.control.planner.PlannerLimits;
import com.worthwise.control.recovery.ClusterDiscovery;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.message.NodeDescriptor;
import com.worthwise.protocol.message.OperationStatus;
import com.worthwise.protocol.message.Role;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Waits until the planner has moved every replica off a node and, if it is running, until it has erased its files. It then removes the node from the registry. */
final class DrainOperation extends Operation {
    private final String address;
    private final Supplier<Set<String>> drainingAddresses;
    private int remainingCount;
    private boolean erasing;
    private boolean erased;

    DrainOperation(ClusterObserver cluster, OperationRecord record, Supplier<Set<String>> drainingAddresses) {
        super(cluster, record);
        this.drainingAddresses = drainingAddresses;
        address = record.getDrainedAddress();
    }

    /** Returns the address of the node with the name, address or host {@code nodeName}. Throws REJECTED if it is unknown or its replicas have nowhere to go. */
    static String validateDrain(ClusterObserver cluster, String nodeName, Set<String> drainingAddresses) {
        List<NodeDescriptor> nodes = cluster.registry().getNodes().stream()
                .map(node -> node.descriptor)
                .toList();
        NodeDescriptor drained = ClusterDiscovery.findNode(nodes, nodeName)
                .orElseThrow(() -> new RpcException(RpcStatus.REJECTED, "no node is named \"" + nodeName + "\""));
        String address = drained.getAddress();
        boolean mayHoldReplicas = cluster.countReplicas(address) > 0
                || cluster.partitions().getPartitions().stream().anyMatch(partition -> partition.descriptor == null);
        requireRemainingNodes(cluster.registry(), drained, drainingAddresses, mayHoldReplicas);
        return address;
    }

    private static void requireRemainingNodes(
            NodeRegistry registry, NodeDescriptor drained, Set<String> drainingAddresses, boolean mayHoldReplicas) {
        for (Role role : drained.getRolesList()) {
            long remainingCount = registry.getNodes().stream()
                    .map(node -> node.descriptor)
                    .filter(node -> node.getRolesList().contains(role)
                            && !node.getAddress().equals(drained.getAddress())
                            && !drainingAddresses.contains(node.getAddress())
                            && registry.getHealth(node.getAddress()) != Health.LOST)
                    .count();
            int requiredCount =
                    role == Role.GATEWAY ? 1 : mayHoldReplicas ? PlannerLimits.getReplicationFactor(role) : 0;
            if (remainingCount < requiredCount) {
                throw new RpcException(
                        RpcStatus.REJECTED,
                        "draining \"" + drained.getName() + "\" would leave " + remainingCount + " of the "
                                + requiredCount + " nodes that the " + ShardTables.formatRole(role)
                                + " role needs: add a node first");
            }
        }
    }

    boolean isErasing(String nodeAddress) {
        return erasing && address.equals(nodeAddress);
    }

    @Override
    void advance() {
        // A partition whose shards are unknown may have replicas on the node.
        cluster.partitions().getPartitions().forEach(TrackedPartition::getDescriptor);
        String name = cluster.registry().getName(address);
        int replicaCount = cluster.countReplicas(address);
        TrackedNode node = cluster.registry().findNode(address);
        erasing = replicaCount == 0;
        boolean up = cluster.registry().getHealth(address).isUp();
        if (erasing
                && node != null
                && up
                && (node.hasReplicas() || !node.hasErased(record.getStatus().getOperationId()))) {
            String waitReason = node.erasure.getWaitReason();
            setDetail("node " + name + " " + (waitReason.isEmpty() ? "is erasing its files" : waitReason));
            return;
        }
        if (replicaCount == 0) {
            erased = up;
            // A concurrent drain of the same node has removed it, and has reported on its files.
            finishOperation(
                    OperationStatus.State.SUCCEEDED,
                    node == null
                            ? "node " + name + " has already been removed"
                            : up
                                    ? "node " + name + " holds no replica and can be stopped"
                                    : "node " + name + " is removed, but it is down, so its files are not erased."
                                            + " Start it, which erases them, or wipe or destroy its disk");
            return;
        }
        if (replicaCount < remainingCount) {
            float progress = record.getStatus().getProgress();
            record.getStatusBuilder().setProgress(1 - (1 - progress) * replicaCount / remainingCount);
        }
        remainingCount = replicaCount;
        if (node != null) {
            requireRemainingNodes(cluster.registry(), node.descriptor, drainingAddresses.get(), true);
        }
        setDetail("moving " + replicaCount + " replicas off node " + name + describeFullNodes()
                + (node == null ? "" : describeDownDomain(node.descriptor)));
    }

    /** Returns an empty string unless {@code drained} is a log node, and the other log nodes of its domain that stay are all down. */
    private String describeDownDomain(NodeDescriptor drained) {
        String domain = drained.getFailureDomain();
        if (domain.isEmpty() || !drained.getRolesList().contains(Role.LOG)) {
            return "";
        }
        Set<String> leavingAddresses = drainingAddresses.get();
        List<NodeDescriptor> peers = cluster.registry().getNodes().stream()
                .map(node -> node.descriptor)
                .filter(peer -> peer.getFailureDomain().equals(domain)
                        && peer.getRolesList().contains(Role.LOG)
                        && !leavingAddresses.contains(peer.getAddress()))
                .toList();
        return peers.isEmpty()
                        || peers.stream()
                                .anyMatch(peer -> cluster.registry()
                                        .getHealth(peer.getAddress())
                                        .isUp())
                ? ""
                : "; to give up failure domain " + domain + " and its voters, also drain "
                        + String.join(
                                ", ",
                                peers.stream().map(NodeDescriptor::getName).toList());
    }

    /** Returns an empty string if every other running node has disk space for a replica. */
    private String describeFullNodes() {
        List<String> names = cluster.registry().getNodes().stream()
                .filter(node -> !node.descriptor.getAddress().equals(address)
                        && cluster.registry()
                                .getHealth(node.descriptor.getAddress())
                                .isUp()
                        && node.freeDiskBytes < cluster.context().limits.getReservedDiskBytes(node.totalDiskBytes))
                .map(node -> node.descriptor.getName())
                .toList();
        return names.isEmpty()
                ? ""
                : "; these nodes are below placement.min_free_disk and take none: " + String.join(", ", names);
    }

    @Override
    void addFinalChanges(ControllerCommand.Builder command) {
        cluster.registry().addDrainedRecord(command, address, erased);
    }

    @Override
    void onFinished() {
        cluster.registry().removeNode(address);
    }
}
