package com.worthwise.control;

import com.worthwise.control.message.ControllerCommand;
import com.worthwise.control.message.OperationRecord;
import com.worthwise.control.planner.ClusterView.Health;
import com.worthwise.control.planner.PlannerLimits;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.message.OperationStatus;
import com.worthwise.protocol.message.Role;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.Set;

/** Waits until the planner has moved every replica off a node, and then removes the node from the registry. */
final class DrainOperation extends Operation {
    private final String address;
    private int remainingCount;

    DrainOperation(ClusterObserver cluster, OperationRecord record) {
        super(cluster, record);
        address = record.getDrainedAddress();
    }

    /** Returns the address of {@code nodeName}. Throws REJECTED if it is unknown or its replicas have nowhere to go. */
    static String validateDrain(ClusterObserver cluster, String nodeName, Set<String> drainingAddresses) {
        NodeRegistry registry = cluster.registry();
        TrackedNode drained = registry.findNodeByName(nodeName);
        if (drained == null) {
            throw new RpcException(RpcStatus.REJECTED, "no node is named \"" + nodeName + "\"");
        }
        String address = drained.descriptor.getAddress();
        boolean described =
                cluster.partitions().getPartitions().stream().allMatch(partition -> partition.descriptor != null);
        for (Role role : drained.descriptor.getRolesList()) {
            long remainingCount = registry.getNodes().stream()
                    .map(node -> node.descriptor)
                    .filter(node -> node.getRolesList().contains(role)
                            && !node.getAddress().equals(address)
                            && !drainingAddresses.contains(node.getAddress())
                            && registry.getHealth(node.getAddress()) != Health.LOST)
                    .count();
            int replicaCount = PlannerLimits.getReplicationFactor(role);
            if (role != Role.GATEWAY
                    && remainingCount < replicaCount
                    && (!described || cluster.countReplicas(address) > 0)) {
                throw new RpcException(
                        RpcStatus.REJECTED,
                        "draining \"" + nodeName + "\" would leave " + remainingCount + " of the " + replicaCount
                                + " nodes that the " + ShardTables.formatRole(role) + " role needs: add a node first");
            }
        }
        return address;
    }

    @Override
    void advance() {
        // A partition whose shards are unknown may have replicas on the node.
        cluster.partitions().getPartitions().forEach(TrackedPartition::getDescriptor);
        String name = cluster.registry().getName(address);
        int replicaCount = cluster.countReplicas(address);
        if (replicaCount == 0) {
            finishOperation(OperationStatus.State.SUCCEEDED, "node " + name + " holds no replica and can be stopped");
            return;
        }
        if (replicaCount < remainingCount) {
            float progress = record.getStatus().getProgress();
            record.getStatusBuilder().setProgress(1 - (1 - progress) * replicaCount / remainingCount);
        }
        remainingCount = replicaCount;
        setDetail("moving " + replicaCount + " replicas off node " + name);
    }

    @Override
    void addFinalChanges(ControllerCommand.Builder command) {
        cluster.registry().addDrainedRecord(command, address);
    }

    @Override
    void onFinished() {
        cluster.registry().removeNode(address);
    }
}
