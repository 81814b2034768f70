package com.worthwise.control.planner;

import com.worthwise.control.planner.ClusterView.GroupView;
import com.worthwise.control.planner.ClusterView.Health;
import com.worthwise.protocol.StoreTrait;
import com.worthwise.protocol.message.ChangeMembershipRequest;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The optional moves of one role. They cannot oscillate: a move by count needs a difference of two, and no rule may
 * undo an earlier one in the order of domains, disk space, index memory, siblings, replica counts and {@link ExchangeRules}.
 * A move by count avoids making the data uneven, since an exchange would then follow.
 */
final class BalanceRules {
    /** The replica sets of one node that a round considers, which bounds its work. */
    static final int MAX_CANDIDATES_PER_NODE = 16;

    private static final double ADDED_NODE_FILL = 0.7;
    private static final double EVEN_DATA_RATIO = 1.3;
    private static final long MIN_SIGNIFICANT_CHUNKS = 1_000_000;
    private static final int MANY_REPLICAS_COUNT = 32;

    private final PlanningRound round;
    private final NodePool pool;
    private final double meanReplicaCount;
    private final int toleratedCountDifference;

    BalanceRules(PlanningRound round, NodePool pool) {
        this.round = round;
        this.pool = pool;
        toleratedCountDifference = pool.getToleratedCountDifference();
        meanReplicaCount = pool.computeMean(node -> node.replicaCount);
    }

    void planMoves() {
        pool.movableSets.forEach(this::separateDomains);
        List<NodeLoad> heaviestFirst = pool.listAvailableNodes().stream()
                .sorted(NodeLoad.FEWEST_REPLICAS_FIRST.reversed())
                .toList();
        boolean domainOutage = pool.hasDomainOutage();
        for (NodeLoad source : heaviestFirst) {
            if (pool.isDiskLow(source)) {
                relieveDisk(source);
            } else if (!relieveIndexMemory(source)
                    && !domainOutage
                    && !pool.isRepairing()
                    && (round.view.overloaded() || !spreadSiblings(source))) {
                balanceCount(source);
            }
        }
        ExchangeRules exchanges = new ExchangeRules(round, pool);
        exchanges.balanceData();
        exchanges.followVectors();
        if (pool.role == Role.LOG || StoreTrait.OWNER.appliesTo(pool.role)) {
            Set<String> changedAddresses = new HashSet<>();
            pool.movableSets.forEach(set -> balanceLeadership(set, changedAddresses));
        }
    }

    private void separateDomains(ReplicaSet set) {
        set.addresses().stream()
                .filter(address -> pool.isDomainOverused(address, set.addresses()))
                .max(Comparator.comparingInt(pool::getReplicaCount))
                .ifPresent(
                        source -> moveDespiteIndexMemory(set, pool.getLoad(source), "replicas share a failure domain"));
    }

    private void relieveDisk(NodeLoad source) {
        if (source.outgoingCopyCount > 0) {
            return;
        }
        for (ReplicaSet set : listCandidates(
                source,
                _ -> true,
                Comparator.comparingLong(candidate -> -candidate.load().sizeBytes()))) {
            if (moveDespiteIndexMemory(set, source, "a node is low on disk space")) {
                return;
            }
        }
    }

    /** Moves a shard off a node whose indexes do not fit, and returns whether it did. */
    private boolean relieveIndexMemory(NodeLoad source) {
        return source.lacksIndexMemory()
                && listCandidates(
                                source,
                                set -> set.load().indexBytes() > 0,
                                Comparator.comparingLong(set -> -set.load().indexBytes()))
                        .stream()
                        .anyMatch(set ->
                                moveToLightestNode(set, source, _ -> true, "a node lacks the memory for its indexes"));
    }

    /** Moves a shard to a node with at least two fewer of its siblings, and returns whether it did. */
    private boolean spreadSiblings(NodeLoad source) {
        for (ReplicaSet set : listCandidates(
                source,
                candidate -> source.getSiblingCount(candidate.load()) >= 2,
                Comparator.comparingLong(candidate -> candidate.load().chunkCount()))) {
            int maxSiblingCount = source.getSiblingCount(set.load()) - 2;
            if (moveToLightestNode(
                    set,
                    source,
                    target -> target.getSiblingCount(set.load()) <= maxSiblingCount
                            && !ExchangeRules.unbalancesData(pool, set, source, target),
                    "spreading the shards of a workspace")) {
                return true;
            }
        }
        return false;
    }

    private void balanceCount(NodeLoad source) {
        NodeLoad lightest = pool.chooseDestination(List.of(), List.of(), 0, NodePool.Priority.OPTIONAL);
        int maxReplicaCount = source.replicaCount - 2;
        if (lightest == null || lightest.replicaCount > maxReplicaCount || areCountsMisleading(source, lightest)) {
            return;
        }
        // Only a node that was added can relieve an overload.
        if (round.view.overloaded() && lightest.replicaCount >= ADDED_NODE_FILL * meanReplicaCount) {
            return;
        }
        if (moveIntoGroup(source, maxReplicaCount)) {
            return;
        }
        long idealChunkCount =
                (source.chunkCount - lightest.chunkCount) / (source.replicaCount - lightest.replicaCount);
        Comparator<ReplicaSet> order = Comparator.<ReplicaSet, Boolean>comparing(
                        set -> !pool.canMove(set, source, lightest) || !set.keepsSiblingsSpread(source, lightest))
                .thenComparing(set -> ExchangeRules.unbalancesData(pool, set, source, lightest))
                .thenComparing(set -> !round.groups.isOutsideGroup(set, source))
                .thenComparing(set -> !set.load().hasSiblings())
                .thenComparingLong(set -> Math.abs(set.load().chunkCount() - idealChunkCount));
        // The moves of the other roles will show which replicas should go. Those of a drain never take one from source.
        boolean keepsGroups = (round.groups.isChanging(pool.role) && !pool.isDraining())
                || source.replicaCount - lightest.replicaCount <= toleratedCountDifference;
        Predicate<ReplicaSet> filter =
                set -> !keepsGroups || round.groups.listPreferredAddresses(set).isEmpty();
        for (ReplicaSet set : listCandidates(source, filter, order)) {
            NodeLoad target = pool.chooseDestination(
                    set.listAddressesExcept(source.getAddress()),
                    set.addresses(),
                    set.load().withoutSiblings(),
                    List.of(),
                    NodePool.Priority.OPTIONAL);
            if (target != null
                    && target.replicaCount <= maxReplicaCount
                    && !overshootsMean(source, target)
                    && set.keepsSiblingsSpread(source, target)
                    && canSend(set, source)) {
                round.addMove(set, source, target, "balancing replica counts");
                return;
            }
        }
    }

    /** Counts do not measure the data while some shards have split and the others are about to, or if there are many. */
    private boolean areCountsMisleading(NodeLoad source, NodeLoad target) {
        return target.chunkCount >= MIN_SIGNIFICANT_CHUNKS
                && (double) source.chunkCount <= EVEN_DATA_RATIO * (double) target.chunkCount
                && (meanReplicaCount >= MANY_REPLICAS_COUNT || pool.isImporting() || round.isSplitting(pool.role));
    }

    /** Moves a replica to a preferred node with at most {@code maxReplicaCount} replicas, and returns whether it did. */
    private boolean moveIntoGroup(NodeLoad source, int maxReplicaCount) {
        for (ReplicaSet set : listCandidates(
                source,
                candidate -> round.groups.listPreferredAddresses(candidate).stream()
                        .anyMatch(address -> pool.getReplicaCount(address) <= maxReplicaCount),
                Comparator.comparing(candidate -> !round.groups.isOutsideGroup(candidate, source)))) {
            for (String address : round.groups.listPreferredAddresses(set)) {
                NodeLoad target = pool.getLoad(address);
                if (target.replicaCount <= maxReplicaCount
                        && !overshootsMean(source, target)
                        && !ExchangeRules.unbalancesData(pool, set, source, target)
                        && pool.canMove(set, source, target)
                        && canSend(set, source)) {
                    round.addMove(set, source, target, "balancing replica counts");
                    return true;
                }
            }
        }
        return false;
    }

    /** While copies occupy the fullest or emptiest nodes, a move between others would need a second move later. */
    private boolean overshootsMean(NodeLoad source, NodeLoad target) {
        return pool.isCopying() && (source.replicaCount <= meanReplicaCount || target.replicaCount >= meanReplicaCount);
    }

    /**
     * Hands leadership or embedding ownership to a replica whose node has at least two fewer, among the siblings or else
     * in total, once a node a round.
     */
    private void balanceLeadership(ReplicaSet set, Set<String> changedAddresses) {
        ShardDescriptor shard = set.shard();
        GroupView group = set.partition().group();
        String leaderAddress = shard == null ? group.leaderAddress() : Transitions.getOwnerAddress(shard);
        NodeLoad successor = set.addresses().stream()
                .filter(address -> !address.equals(leaderAddress) && pool.getHealth(address) == Health.STABLE)
                // A log replica on a nearly full disk would hand the leadership over again.
                .filter(address -> shard != null || !pool.isDiskLow(address))
                .filter(address -> shard == null
                        || ShardRules.isCurrent(
                                set.partition(),
                                shard.getReplicas(set.addresses().indexOf(address))))
                .map(pool::getLoad)
                .min(NodeLoad.orderByLeaders(set.load()))
                .orElse(null);
        if (successor == null || !set.addresses().contains(leaderAddress)) {
            return;
        }
        NodeLoad leader = pool.getLoad(leaderAddress);
        int siblingDifference = leader.getSiblingOwnerCount(set.load()) - successor.getSiblingOwnerCount(set.load());
        boolean improves = leader.node.health() == Health.SLOW
                || siblingDifference >= 2
                || (leader.leaderCount - successor.leaderCount >= 2
                        && (siblingDifference == 1 || !set.load().hasSiblings()));
        if (!improves
                || !round.isIdle(set)
                || changedAddresses.contains(leaderAddress)
                || !changedAddresses.add(successor.getAddress())) {
            return;
        }
        changedAddresses.add(leaderAddress);
        int successorIndex = set.addresses().indexOf(successor.getAddress());
        if (shard == null) {
            GroupRules.changeMembership(
                    round,
                    group,
                    ChangeMembershipRequest.Action.TRANSFER_LEADERSHIP,
                    group.members().get(successorIndex));
        } else {
            round.addShardStep(
                    new Step.SetOwner(set.getStepTarget(), shard, shard.getReplicas(successorIndex)), set.load());
        }
    }

    private List<ReplicaSet> listCandidates(
            NodeLoad source, Predicate<ReplicaSet> filter, Comparator<ReplicaSet> order) {
        return source.movableSets.stream()
                .filter(filter.and(round::isIdle))
                .sorted(order)
                .limit(MAX_CANDIDATES_PER_NODE)
                .toList();
    }

    private boolean canSend(ReplicaSet set, NodeLoad source) {
        return round.isIdle(set) && pool.hasSourceCapacity(List.of(source.getAddress()), NodePool.Priority.OPTIONAL);
    }

    /** A move that protects data prefers a node with memory for the replica's indexes, but does not need one. */
    private boolean moveDespiteIndexMemory(ReplicaSet set, NodeLoad source, String reason) {
        return moveToLightestNode(set, source, _ -> true, reason)
                || (set.load().indexBytes() > 0
                        && moveToLightestNode(set, set.load().withoutIndexes(), source, _ -> true, reason));
    }

    /** Moves the replica at {@code source} to the best node if that passes {@code filter}, and returns whether it did. */
    private boolean moveToLightestNode(ReplicaSet set, NodeLoad source, Predicate<NodeLoad> filter, String reason) {
        return moveToLightestNode(set, set.load(), source, filter, reason);
    }

    private boolean moveToLightestNode(
            ReplicaSet set, ReplicaLoad load, NodeLoad source, Predicate<NodeLoad> filter, String reason) {
        if (!canSend(set, source)) {
            return false;
        }
        NodeLoad target = pool.chooseDestination(
                set.listAddressesExcept(source.getAddress()),
                set.addresses(),
                load,
                List.of(),
                NodePool.Priority.OPTIONAL);
        if (target == null || !filter.test(target)) {
            return false;
        }
        round.addMove(set, source, target, reason);
        return true;
    }
}
