package com.worthwise.control.planner;

import com.worthwise.control.planner.ClusterView.Health;
import com.worthwise.control.planner.ClusterView.NodeView;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.Role;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The nodes of one role during a planning round: their load, and the choice of a destination for a replica. */
final class NodePool {
    /** Optional copies get half of a node's concurrency, so that a repair never waits for balancing alone. */
    enum Priority {
        REQUIRED,
        OPTIONAL
    }

    private static final int BALANCE_TOLERANCE_PERCENT = 20;
    /** Lower bounds on the units of a node's weight, so that negligible sizes and loads do not decide a placement. */
    private static final long MIN_CHUNK_UNIT = 100_000;

    private static final long MIN_BUSY_UNIT_MICROS_PER_SECOND = 1_000_000;

    private static final long MIN_DOUBLING_SECONDS = 600;
    private static final double MAX_PENDING_SHARE = 0.02;
    /** Above this share of the nodes' preferred index memory, the indexes may take the caches too. */
    private static final double MAX_PREFERRED_INDEX_FILL = 0.6;

    final Role role;
    final int replicationFactor;
    final List<ReplicaSet> movableSets = new ArrayList<>();
    /** The growth of all replicas together. */
    long addedChunksPerSecond;

    long pendingCount;

    private final PlannerLimits limits;
    private final Map<String, NodeLoad> loads = new LinkedHashMap<>();
    private final DestinationIndex requiredDestinations = new DestinationIndex(
            Comparator.comparingDouble(this::computeWeight).thenComparing(NodeLoad.FEWEST_REPLICAS_FIRST));
    private final DestinationIndex optionalDestinations = new DestinationIndex(NodeLoad.FEWEST_REPLICAS_FIRST);
    private final int retainedNodeCount;
    private final int vectorChunkBytes;
    private final int maxReplicasPerDomain;
    private final boolean domainMajorityForbidden;
    private boolean indexed;
    private boolean copying;
    private boolean repairing;
    private double meanChunkCount = -1;
    private long maxShardIndexBytes = -1;
    private double preferredIndexFill = -1;
    private double replicaUnit;
    private double chunkUnit;
    private double busyUnit;

    NodePool(Role role, List<NodeView> nodes, PlannerLimits limits) {
        this(role, PlannerLimits.getReplicationFactor(role), nodes, limits);
    }

    NodePool(Role role, int replicationFactor, List<NodeView> nodes, PlannerLimits limits) {
        this.role = role;
        this.limits = limits;
        this.replicationFactor = replicationFactor;
        nodes.stream()
                .filter(node -> node.roles().contains(role))
                .forEach(node -> loads.put(node.address(), new NodeLoad(node, this::hasSpareIndexMemory)));
        List<NodeLoad> retained =
                loads.values().stream().filter(NodeLoad::isRetained).toList();
        retainedNodeCount = retained.size();
        vectorChunkBytes = nodes.stream()
                .mapToInt(node -> node.vectorCapacity().getChunkBytes())
                .max()
                .orElse(0);
        int achievableLimit = computeDomainLimit(
                replicationFactor,
                retained.stream()
                        .filter(load -> !isDiskLow(load))
                        .collect(Collectors.groupingBy(NodeLoad::getDomain, Collectors.counting()))
                        .values());
        domainMajorityForbidden = role == Role.LOG && VoterPlacement.isDomainMajorityForbidden(nodes);
        maxReplicasPerDomain =
                domainMajorityForbidden ? Math.min(achievableLimit, replicationFactor / 2) : achievableLimit;
    }

    /** Returns the lowest limit for one failure domain under which {@code replicaCount} replicas find nodes. */
    private static int computeDomainLimit(int replicaCount, Collection<Long> domainSizes) {
        return IntStream.range(1, replicaCount)
                .filter(limit -> domainSizes.stream()
                                .mapToLong(size -> Math.min(size, limit))
                                .sum()
                        >= replicaCount)
                .findFirst()
                .orElse(replicaCount);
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

    /** Returns the size limit of a shard with {@code range}. Call it only after all replicas have been counted. */
    long getMaxChunkCount(KeyRange range) {
        if (meanChunkCount < 0) {
            meanChunkCount = computeMean(load -> load.chunkCount);
        }
        return limits.getMaxChunkCount(role, range, meanChunkCount, vectorChunkBytes);
    }

    /** Returns the largest memory of a node for indexes, or no limit if not even smaller shards would let all indexes fit. */
    long getMaxShardIndexBytes() {
        if (maxShardIndexBytes < 0) {
            List<NodeLoad> nodes = listAvailableNodes();
            double capacityBytes =
                    nodes.stream().mapToDouble(NodeLoad::getIndexCapacityBytes).sum();
            maxShardIndexBytes = nodes.size() <= replicationFactor
                            || computeMean(load -> load.indexBytes) * retainedNodeCount > capacityBytes
                    ? Long.MAX_VALUE
                    : nodes.stream()
                            .mapToLong(NodeLoad::getIndexCapacityBytes)
                            .max()
                            .orElseThrow();
        }
        return maxShardIndexBytes;
    }

    /** Call it only after all replicas have been counted. */
    private boolean hasSpareIndexMemory() {
        if (preferredIndexFill < 0) {
            preferredIndexFill = computeMean(load -> load.indexBytes)
                    * retainedNodeCount
                    / Math.max(
                            1,
                            listAvailableNodes().stream()
                                    .mapToDouble(NodeLoad::getPreferredIndexBytes)
                                    .sum());
        }
        return preferredIndexFill <= MAX_PREFERRED_INDEX_FILL;
    }

    int getRetainedNodeCount() {
        return retainedNodeCount;
    }

    /** Returns true while a lost replica is replaced. Its node may yet return, so the final load is unknown. */
    boolean isRepairing() {
        return repairing;
    }

    /** Returns true while a node's repair is deferred. The other nodes then carry its traffic too. */
    boolean hasDomainOutage() {
        return loads.values().stream().anyMatch(load -> load.node.health() == Health.DEFERRED);
    }

    boolean isDraining() {
        return loads.values().stream().anyMatch(load -> load.node.draining());
    }

    boolean isCopying() {
        return copying;
    }

    /** Returns what each retained node would have of {@code measure} in a perfect balance. */
    double computeMean(ToLongFunction<NodeLoad> measure) {
        return (double) loads.values().stream().mapToLong(measure).sum() / Math.max(1, retainedNodeCount);
    }

    /** Returns true while growth or embedding outdates the sizes faster than a copy could even them out. */
    boolean isImporting() {
        return Math.max((double) addedChunksPerSecond * MIN_DOUBLING_SECONDS, (double) pendingCount / MAX_PENDING_SHARE)
                > computeMean(load -> load.chunkCount) * retainedNodeCount;
    }

    /** {@code address} must be that of a node with this role, as in a movable set. */
    NodeLoad getLoad(String address) {
        return Objects.requireNonNull(loads.get(address));
    }

    /** Returns the nodes that balancing considers. */
    List<NodeLoad> listAvailableNodes() {
        return loads.values().stream()
                .filter(load -> load.isRetained() && load.node.health().isUp())
                .toList();
    }

    Health getHealth(String address) {
        NodeLoad load = loads.get(address);
        return load == null ? Health.LOST : load.node.health();
    }

    boolean isRetained(String address) {
        NodeLoad load = loads.get(address);
        return load != null && load.isRetained();
    }

    boolean hasReturned(String address) {
        return isRetained(address) && getHealth(address) == Health.RETURNED;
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

    /** Returns true if one failure domain has a majority of {@code addresses}, and {@link VoterPlacement} forbids that. */
    boolean hasForbiddenMajority(List<String> addresses) {
        return domainMajorityForbidden
                && addresses.stream()
                        .map(loads::get)
                        .anyMatch(load ->
                                load != null && 2 * countInDomain(load.getDomain(), addresses) > addresses.size());
    }

    int getReplicaCount(String address) {
        NodeLoad load = loads.get(address);
        return load == null ? 0 : load.replicaCount;
    }

    int getLeaderCount(String address) {
        NodeLoad load = loads.get(address);
        return load == null ? 0 : load.leaderCount;
    }

    void countLeader(String address, int delta, ReplicaLoad replica) {
        NodeLoad load = loads.get(address);
        if (load != null) {
            load.countLeader(delta, replica);
        }
    }

    /** Adds ({@code delta} 1) or removes (-1) a replica. */
    void countReplica(String address, int delta, ReplicaLoad replica) {
        updateLoad(address, load -> load.countReplica(delta, replica));
    }

    /** Adds or removes a replica at each of {@code addresses}, of which the first is the leader. */
    void countReplicaSet(List<String> addresses, int delta, ReplicaLoad replica) {
        addresses.forEach(address -> countReplica(address, delta, replica));
        countLeader(addresses.getFirst(), delta, replica);
    }

    /** Counts a copy to each of {@code destinations}. Any of {@code sources} can be the one that serves it. */
    void countCopies(List<String> sources, List<String> destinations, long sizeBytes) {
        copying = true;
        for (String source : sources) {
            repairing |= getHealth(source) == Health.LOST || hasReturned(source);
            updateLoad(source, load -> load.outgoingCopyCount++);
        }
        for (String destination : destinations) {
            updateLoad(destination, load -> load.incomingCopyCount++);
        }
        reserveDiskSpace(destinations, sizeBytes);
    }

    /** Reserves {@code sizeBytes} at each of {@code addresses}. A negative size releases the space. */
    void reserveDiskSpace(List<String> addresses, long sizeBytes) {
        addresses.forEach(address -> updateLoad(address, load -> load.incomingBytes += sizeBytes));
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

    /** Returns the node for a replica of {@code sizeBytes} regardless of siblings, or null. */
    @Nullable
    NodeLoad chooseDestination(List<String> peers, List<String> excluded, long sizeBytes, Priority priority) {
        return chooseDestination(peers, excluded, ReplicaLoad.ofSize(sizeBytes), List.of(), priority);
    }

    /**
     * Returns a node that can receive {@code replica} now, or null. It has memory for its indexes, if any node has or the copy is
     * optional. It has the fewest siblings and then, for a required
     * copy, the lowest weight or, for an optional one, the fewest replicas.
     *
     * @param peers the replicas that stay, whose failure domains limit the choice
     * @param excluded the addresses that cannot be chosen, {@code peers} included
     * @param avoided among nodes with equally few siblings, one that occurs here less often is preferred
     */
    @Nullable
    NodeLoad chooseDestination(
            List<String> peers, List<String> excluded, ReplicaLoad replica, List<String> avoided, Priority priority) {
        if (!indexed) {
            indexed = true;
            replicaUnit = Math.max(1, computeMean(load -> load.replicaCount));
            chunkUnit = Math.max(MIN_CHUNK_UNIT, computeMean(load -> load.chunkCount));
            busyUnit = Math.max(MIN_BUSY_UNIT_MICROS_PER_SECOND, computeMean(load -> load.busyMicrosPerSecond));
            loads.values().forEach(this::indexNode);
        }
        DestinationIndex index = priority == Priority.REQUIRED ? requiredDestinations : optionalDestinations;
        Predicate<String> domainFilter = domain -> countInDomain(domain, peers) < maxReplicasPerDomain;
        Predicate<NodeLoad> nodeFilter =
                load -> !excluded.contains(load.getAddress()) && hasDiskSpace(load, replica.sizeBytes(), priority);
        if (replica.indexBytes() > 0) {
            NodeLoad fitting = findDestination(
                    index, domainFilter, nodeFilter.and(load -> load.hasIndexMemory(replica)), replica, avoided);
            // A required copy restores redundancy even if its searches are slow.
            if (fitting != null || priority == Priority.OPTIONAL) {
                return fitting;
            }
        }
        return findDestination(index, domainFilter, nodeFilter, replica, avoided);
    }

    private static @Nullable NodeLoad findDestination(
            DestinationIndex index,
            Predicate<String> domainFilter,
            Predicate<NodeLoad> nodeFilter,
            ReplicaLoad replica,
            List<String> avoided) {
        if (!replica.hasSiblings() && avoided.isEmpty()) {
            return index.findLightestNode(domainFilter, nodeFilter);
        }
        return index.findPreferredNode(
                domainFilter,
                nodeFilter,
                Comparator.<NodeLoad>comparingInt(load -> load.getSiblingCount(replica))
                        .thenComparingInt(load -> Collections.frequency(avoided, load.getAddress())));
    }

    boolean hasLighterNodeAtCopyLimit(NodeLoad destination, List<String> excluded) {
        return destination.replicaCount >= computeMean(load -> load.replicaCount)
                && listAvailableNodes().stream()
                        .anyMatch(load -> load.incomingCopyCount >= getCopyLimit(Priority.REQUIRED)
                                && load.replicaCount < destination.replicaCount
                                && !excluded.contains(load.getAddress()));
    }

    /** Returns the difference in replica counts that placement groups may cause. It keeps each node within 20% of the mean. */
    int getToleratedCountDifference() {
        return Math.max(1, (int) (computeMean(load -> load.replicaCount) * BALANCE_TOLERANCE_PERCENT / 100));
    }

    /** Returns the lightest of {@code preferred} that takes a required copy without unbalancing the counts, or else {@code lightest}. */
    NodeLoad choosePreferredDestination(
            List<String> preferred, NodeLoad lightest, List<String> peers, List<String> excluded, ReplicaLoad replica) {
        double countLimit = Math.max(
                lightest.replicaCount,
                Math.ceil(computeMean(load -> load.replicaCount)) - 1 + (getToleratedCountDifference() - 1) / 2.0);
        // Text and metadata apart from their vectors cost messages in every search.
        boolean ignoresCounts = PlacementGroups.followsVectors(role) && !isDraining();
        return preferred.stream()
                .filter(address -> !excluded.contains(address))
                .map(this::getLoad)
                .filter(load -> (ignoresCounts || load.replicaCount <= countLimit)
                        && load.node.health() != Health.SLOW
                        && load.hasIndexMemory(replica)
                        && canReceive(load, peers, replica.sizeBytes(), Priority.REQUIRED))
                .min(NodeLoad.FEWEST_REPLICAS_FIRST)
                .orElse(lightest);
    }

    /**
     * Returns the nodes for all replicas of a new shard or partition, leader first, or none if too few are free.
     *
     * @param avoidedSets their nodes are avoided, and above all their pairs, so that a failed node's reads go to several
     */
    List<String> chooseReplicaSet(ReplicaLoad replica, List<List<String>> avoidedSets) {
        List<String> avoided = new ArrayList<>();
        avoidedSets.forEach(avoided::addAll);
        List<NodeLoad> chosen = new ArrayList<>();
        List<String> addresses = new ArrayList<>();
        while (addresses.size() < getAchievableReplicaCount()) {
            NodeLoad load = chooseDestination(addresses, addresses, replica, avoided, Priority.REQUIRED);
            if (load == null) {
                return List.of();
            }
            chosen.add(load);
            avoidedSets.stream().filter(set -> set.contains(load.getAddress())).forEach(avoided::addAll);
            addresses.add(load.getAddress());
        }
        return chosen.stream()
                .sorted(NodeLoad.orderByLeaders(replica))
                .map(NodeLoad::getAddress)
                .toList();
    }

    /** Returns true if an optional move can take the replica of {@code set} from {@code source} to {@code target}. */
    boolean canMove(ReplicaSet set, NodeLoad source, NodeLoad target) {
        return !set.addresses().contains(target.getAddress())
                && target.hasIndexMemory(set.load())
                && canReceive(
                        target,
                        set.listAddressesExcept(source.getAddress()),
                        set.load().sizeBytes(),
                        Priority.OPTIONAL);
    }

    private boolean canReceive(NodeLoad target, List<String> peers, long sizeBytes, Priority priority) {
        return isDestination(target, priority)
                && hasDiskSpace(target, sizeBytes, priority)
                && hasDomainCapacity(target, peers);
    }

    boolean hasDomainCapacity(NodeLoad target, List<String> peers) {
        return countInDomain(target.getDomain(), peers) < maxReplicasPerDomain;
    }

    long getVisitCount() {
        return loads.size() + requiredDestinations.getVisitCount() + optionalDestinations.getVisitCount();
    }

    boolean isDiskLow(NodeLoad load) {
        return load.node.freeDiskBytes() < getReservedBytes(load);
    }

    /** Sums the node's replicas, chunks and busy time, each relative to the mean at the start of the round. A slow node weighs more. */
    private double computeWeight(NodeLoad load) {
        return (load.node.health() == Health.SLOW ? 1 : 0)
                + load.replicaCount / replicaUnit
                + (double) load.chunkCount / chunkUnit
                + (double) load.busyMicrosPerSecond / busyUnit;
    }

    /** An optional move leaves twice the reserve, so that it does not undo a move off a full disk. */
    boolean hasDiskSpace(NodeLoad load, long sizeBytes, Priority priority) {
        return load.node.freeDiskBytes() - load.incomingBytes - sizeBytes
                >= getReservedBytes(load) * (priority == Priority.REQUIRED ? 1 : 2);
    }

    private long getReservedBytes(NodeLoad load) {
        return limits.getReservedDiskBytes(load.node.totalDiskBytes());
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

    boolean isDestination(NodeLoad load, Priority priority) {
        Health health = load.node.health();
        return load.isRetained()
                && (priority == Priority.REQUIRED ? health.isUp() : health == Health.STABLE)
                && !load.node.atReplicaLimit()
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
