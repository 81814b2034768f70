package com.worthwise.control.partition;

import com.worthwise.control.node.NodeRegistry;
import com.worthwise.control.node.TrackedNode;
import com.worthwise.control.planner.InitialPlacement;
import com.worthwise.control.planner.PlannerLimits;
import com.worthwise.control.state.ControlSettings;
import com.worthwise.protocol.message.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Keeps settings and splits from creating more replicas than the nodes have memory for. The planner separately chooses no node at its
 * limit as a destination.
 */
public final class ReplicaLimits {
    /** A split leaves this share of a node's limit for the splits that are running, and for repairs. */
    private static final double RESERVED_SHARE = 0.125;

    private static final String REMEDY = ": add nodes, or raise node.memory";

    private ReplicaLimits() {}

    /** Returns why {@code layouts} do not fit the nodes, or an empty string. */
    public static String findLayoutProblem(List<InitialPlacement.PartitionLayout> layouts, NodeRegistry registry) {
        List<String> addresses = new ArrayList<>();
        for (InitialPlacement.PartitionLayout layout : layouts) {
            addresses.addAll(layout.addresses());
            layout.shards().forEach(shard -> addresses.addAll(shard.addresses()));
        }
        Map<String, Long> countsByAddress =
                addresses.stream().collect(Collectors.groupingBy(address -> address, Collectors.counting()));
        for (TrackedNode node : registry.getNodes()) {
            long replicaCount = countsByAddress.getOrDefault(node.descriptor.getAddress(), 0L);
            if (replicaCount > node.maxReplicaCount) {
                return "node " + node.descriptor.getName() + " would have " + replicaCount
                        + " replicas, but has memory for " + node.maxReplicaCount + ": lower "
                        + ControlSettings.INITIAL_PARTITION_COUNT.key() + ", or raise node.memory";
            }
        }
        return "";
    }

    /** Returns why a shard of {@code store} in {@code partition}, or for the log the partition itself, cannot be split, or an empty string. */
    public static String findSplitProblem(Role store, TrackedPartition partition, NodeRegistry registry) {
        List<TrackedNode> candidates = registry.getNodes().stream()
                .filter(node -> store == Role.LOG
                        ? partition.location.getMemberAddressesList().contains(node.descriptor.getAddress())
                        : node.descriptor.getRolesList().contains(store))
                .toList();
        List<TrackedNode> fullNodes = candidates.stream()
                .filter(node -> node.countFreeReplicaSlots() <= RESERVED_SHARE * node.maxReplicaCount)
                .toList();
        if (candidates.size() - fullNodes.size()
                >= Math.min(candidates.size(), PlannerLimits.getReplicationFactor(store))) {
            return "";
        }
        TrackedNode node = fullNodes.getFirst();
        return "node " + node.descriptor.getName() + " has " + (node.maxReplicaCount - node.countFreeReplicaSlots())
                + " replicas, and memory for " + node.maxReplicaCount + REMEDY;
    }
}
