package com.worthwise.control.planner;

import com.worthwise.control.planner.ClusterView.Health;
import com.worthwise.control.planner.ClusterView.NodeView;
import com.worthwise.protocol.message.Role;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The nodes of one role during a planning round: their load, and the choice of a destination for a replica. */
final class NodePool {
    /** Optional copies get half of a node's concurrency, so that a repair never waits for balancing alone. */
    enum Priority {
        REQUIRED,
        OPTIONAL
    }

    private static final int BALANCE_TOLERANCE_PERCENT = 20;

    final Role role;
    final int replicationFactor;
    final List<ReplicaSet> movableSets = new ArrayList<>();

    private final PlannerLimits limits;
    private final Map<String, NodeLoad> loads = new LinkedHashMap<>();
    private final DestinationIndex requiredDestinations = new DestinationIndex();
    private final DestinationIndex optionalDestinations = new DestinationIndex();
    private final int retainedNodeCount;
    private final int maxReplicasPerDomain;
    private boolean indexed;

    NodePool(Role role, List<NodeView> nodes, PlannerLimits limits) {
        this.role = role;
        this.limits = limits;
        replicationFactor = PlannerLimits.getReplicationFactor(role);
        nodes.stream()
                .filter(node -> node.roles().contains(role))
                .forEach(node -> loads.put(node.address(), new NodeLoad(node)));
        List<NodeLoad> retained =
                loads.values().stream().filter(NodeLoad::isRetained).toList();
        retainedNodeCount = retained.size();
        long domainCount = retained.stream()
                .filter(load -> !isDiskLow(load))
                .map(NodeLoad::getDomain)
                .distinct()
                .count();
        maxReplicasPerDomain = Math.ceilDiv(replicationFactor, (int) Math.max(1, domainCount));
    }

    /** Returns true if {@code replicaCount} replicas can be spread so that each node is within 20% of the mean. */
    static boolean canSpreadEvenly(long replicaCount, int nodeCount) {
        return Math.ceilDiv(replicaCount, nodeCount) * nodeCount * 100
                        <= replicaCount * (100 + BALANCE_TOLERANCE_PERCENT)
                && replicaCount / nodeCount * nodeCount * 100 >= replicaCount * (100 - BALANCE_TOLERANCE_PERCENT);
    }

    Collection<NodeLoad> getLoads() {
        return loads.values();
    }

    /** Returns null if the node is unknown or no longer has this role. */
    @Nullable
    NodeLoad findLoad(String address) {
        return loads.get(address);
    }

    Health getHealth(String address) {
        NodeLoad load = loads.get(address);
        return load == null ? Health.LOST : load.node.health();
    }

    boolean isRetained(String address) {
        NodeLoad load = loads.get(address);
        return load != null && load.isRetained();
    }

    /** Returns the number of replicas for a new shard or partition. */
    int getAchievableReplicaCount() {
        return Math.min(replicationFactor, retainedNodeCount);
    }

    boolean isDiskLow(String address) {
        NodeLoad load = loads.get(address);
        return load != null && isDiskLow(load);
    }

    /** Returns true if {@code address}, one of {@code addresses}, shares its failure domain with too many of them. */
    boolean isDomainOverused(String address, List<String> addresses) {
        NodeLoad load = loads.get(address);
        return load != null && countInDomain(load.getDomain(), addresses) > maxReplicasPerDomain;
    }

    int getReplicaCount(String address) {
        NodeLoad load = loads.get(address);
        return load == null ? 0 : load.replicaCount;
    }

    int getLeaderCount(String address) {
        NodeLoad load = loads.get(address);
        return load == null ? 0 : load.leaderCount;
    }

    void countLeader(String address, int delta) {
        NodeLoad load = loads.get(address);
        if (load != null) {
            load.leaderCount += delta;
        }
    }

    /** Adds ({@code delta} 1) or removes (-1) a replica of {@code sizeBytes}. */
    void countReplica(String address, int delta, long sizeBytes) {
        updateLoad(address, load -> {
            load.replicaCount += delta;
            load.sizeBytes += delta * sizeBytes;
        });
    }

    /** Counts a copy to each of {@code destinations}. Any of {@code sources} can be the one that serves it. */
    void countCopies(List<String> sources, List<String> destinations, long sizeBytes) {
        for (String source : sources) {
            updateLoad(source, load -> load.outgoingCopyCount++);
        }
        for (String destination : destinations) {
            updateLoad(destination, load -> {
                load.incomingCopyCount++;
                load.incomingBytes += sizeBytes;
            });
        }
    }

    /** Returns true if one of {@code sources} can serve another copy, or if none is up, so that the log serves it. */
    boolean hasSourceCapacity(List<String> sources, Priority priority) {
        boolean anyUp = false;
        for (String source : sources) {
            NodeLoad load = loads.get(source);
            if (load != null && load.node.health().isUp()) {
                if (load.outgoingCopyCount < getCopyLimit(priority)) {
                    return true;
                }
                anyUp = true;
            }
        }
        return !anyUp;
    }

    /**
     * Returns the least loaded node that can receive a replica now, or null.
     *
     * @param peers the replicas that stay, whose failure domains limit the choice
     * @param excluded the addresses that cannot be chosen, {@code peers} included
     */
    @Nullable
    NodeLoad chooseDestination(List<String> peers, List<String> excluded, long sizeBytes, Priority priority) {
        if (!indexed) {
            indexed = true;
            loads.values().forEach(this::indexNode);
        }
        return (priority == Priority.REQUIRED ? requiredDestinations : optionalDestinations)
                .findLightestNode(
                        domain -> countInDomain(domain, peers) < maxReplicasPerDomain,
                        load -> !excluded.contains(load.getAddress()) && hasDiskSpace(load, sizeBytes, priority));
    }

    /** Returns the nodes for all replicas of a new shard or partition, leader first, or none if too few are free. */
    List<String> chooseReplicaSet(long sizeBytes) {
        return chooseReplicaSet(sizeBytes, List.of());
    }

    /** Like {@link #chooseReplicaSet(long)}, but uses one of {@code avoidedAddresses} only if no other node fits. */
    List<String> chooseReplicaSet(long sizeBytes, List<String> avoidedAddresses) {
        List<String> addresses = new ArrayList<>();
        List<String> excluded = new ArrayList<>(avoidedAddresses);
        while (addresses.size() < getAchievableReplicaCount()) {
            NodeLoad load = chooseDestination(addresses, excluded, sizeBytes, Priority.REQUIRED);
            if (load == null && !avoidedAddresses.isEmpty()) {
                load = chooseDestination(addresses, addresses, sizeBytes, Priority.REQUIRED);
            }
            if (load == null) {
                return List.of();
            }
            addresses.add(load.getAddress());
            excluded.add(load.getAddress());
        }
        addresses.sort(Comparator.comparingInt(this::getLeaderCount));
        return addresses;
    }

    /** Returns true if an optional move can take the replica of {@code set} from {@code source} to {@code target}. */
    boolean canMove(ReplicaSet set, NodeLoad source, NodeLoad target) {
        return isDestination(target, Priority.OPTIONAL)
                && !set.addresses().contains(target.getAddress())
                && hasDiskSpace(target, set.sizeBytes(), Priority.OPTIONAL)
                && countInDomain(target.getDomain(), set.listAddressesExcept(source.getAddress()))
                        < maxReplicasPerDomain;
    }

    long getVisitCount() {
        return loads.size() + requiredDestinations.getVisitCount() + optionalDestinations.getVisitCount();
    }

    boolean isDiskLow(NodeLoad load) {
        return load.node.freeDiskBytes() < getReservedBytes(load);
    }

    /** An optional move leaves twice the reserve, so that it does not undo a move off a full disk. */
    private boolean hasDiskSpace(NodeLoad load, long sizeBytes, Priority priority) {
        return load.node.freeDiskBytes() - load.incomingBytes - sizeBytes
                >= getReservedBytes(load) * (priority == Priority.REQUIRED ? 1 : 2);
    }

    private long getReservedBytes(NodeLoad load) {
        return Math.min(limits.minFreeDiskBytes(), load.node.totalDiskBytes() / 10);
    }

    private int getCopyLimit(Priority priority) {
        return priority == Priority.REQUIRED ? limits.maxCopiesPerNode() : Math.ceilDiv(limits.maxCopiesPerNode(), 2);
    }

    private int countInDomain(String domain, List<String> addresses) {
        int count = 0;
        for (String address : addresses) {
            NodeLoad load = loads.get(address);
            count += load != null && load.getDomain().equals(domain) ? 1 : 0;
        }
        return count;
    }

    private boolean isDestination(NodeLoad load, Priority priority) {
        Health health = load.node.health();
        return load.isRetained()
                && (priority == Priority.REQUIRED ? health.isUp() : health == Health.STABLE)
                && load.incomingCopyCount < getCopyLimit(priority)
                && hasDiskSpace(load, 0, priority);
    }

    private void updateLoad(String address, Consumer<NodeLoad> update) {
        NodeLoad load = loads.get(address);
        if (load == null) {
            return;
        }
        if (indexed) {
            requiredDestinations.removeNode(load);
            optionalDestinations.removeNode(load);
        }
        update.accept(load);
        if (indexed) {
            indexNode(load);
        }
    }

    private void indexNode(NodeLoad load) {
        if (isDestination(load, Priority.REQUIRED)) {
            requiredDestinations.addNode(load);
        }
        if (isDestination(load, Priority.OPTIONAL)) {
            optionalDestinations.addNode(load);
        }
    }
}
