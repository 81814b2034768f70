package com.worthwise.control.planner;

import com.worthwise.control.planner.ClusterView.GroupView;
import com.worthwise.control.planner.ClusterView.Health;
import com.worthwise.protocol.message.ChangeMembershipRequest;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The optional moves of one role. They cannot oscillate: a move by count needs a difference of two replicas, a swap
 * keeps the counts and narrows a large difference in bytes, and neither may break the rules on domains and disk space.
 */
final class BalanceRules {
    /** The replica sets of one node that a round considers, which bounds its work. */
    private static final int MAX_CANDIDATES_PER_NODE = 16;
    /** Smaller differences in bytes are not worth two copies, and compaction alone causes them. */
    private static final long MIN_SWAP_GAIN_BYTES = 256L << 20;

    private final Round round;
    private final NodePool pool;

    BalanceRules(Round round, NodePool pool) {
        this.round = round;
        this.pool = pool;
    }

    void planMoves() {
        int initialStepCount = round.steps.size();
        pool.movableSets.forEach(this::separateDomains);
        List<NodeLoad> heaviestFirst = pool.getLoads().stream()
                .filter(load -> load.isRetained() && load.node.health().isUp())
                .sorted(NodeLoad.LIGHTEST_FIRST.reversed())
                .toList();
        for (NodeLoad source : heaviestFirst) {
            if (pool.isDiskLow(source)) {
                relieveDisk(source);
            } else {
                balanceCount(source);
            }
        }
        if (pool.role != Role.LOG
                && round.steps.size() == initialStepCount
                && heaviestFirst.stream().allMatch(load -> load.incomingCopyCount == 0)) {
            balanceBytes(heaviestFirst);
        }
        if (pool.role == Role.LOG || pool.role == Role.VECTOR) {
            Set<String> relievedAddresses = new HashSet<>();
            pool.movableSets.forEach(set -> balanceLeadership(set, relievedAddresses));
        }
    }

    private void separateDomains(ReplicaSet set) {
        set.addresses().stream()
                .filter(address -> pool.isDomainOverused(address, set.addresses()))
                .max(Comparator.comparingInt(pool::getReplicaCount))
                .ifPresent(source ->
                        moveToLightestNode(set, source, Integer.MAX_VALUE, "replicas share a failure domain"));
    }

    private void relieveDisk(NodeLoad source) {
        if (source.outgoingCopyCount > 0) {
            return;
        }
        for (ReplicaSet set : listCandidates(source, Comparator.comparingLong(candidate -> -candidate.sizeBytes()))) {
            if (moveToLightestNode(set, source.getAddress(), Integer.MAX_VALUE, "a node is low on disk space")) {
                return;
            }
        }
    }

    private void balanceCount(NodeLoad source) {
        NodeLoad lightest = pool.chooseDestination(List.of(), List.of(), 0, NodePool.Priority.OPTIONAL);
        if (lightest == null || lightest.replicaCount > source.replicaCount - 2) {
            return;
        }
        long idealBytes = (source.sizeBytes - lightest.sizeBytes) / (source.replicaCount - lightest.replicaCount);
        Comparator<ReplicaSet> order = Comparator.<ReplicaSet, Boolean>comparing(
                        set -> !pool.canMove(set, source, lightest))
                .thenComparingLong(set -> Math.abs(set.sizeBytes() - idealBytes));
        for (ReplicaSet set : listCandidates(source, order)) {
            if (moveToLightestNode(set, source.getAddress(), source.replicaCount - 2, "balancing replica counts")) {
                return;
            }
        }
    }

    /** Swaps a large shard of the node with the most bytes for a small one of the node with the fewest. */
    private void balanceBytes(List<NodeLoad> loads) {
        if (loads.size() < 2) {
            return;
        }
        NodeLoad heavy = Collections.max(loads, Comparator.comparingLong(load -> load.sizeBytes));
        NodeLoad light = Collections.min(loads, Comparator.comparingLong(load -> load.sizeBytes));
        long meanBytes = loads.stream().mapToLong(load -> load.sizeBytes).sum() / loads.size();
        if (heavy.sizeBytes - meanBytes <= meanBytes / 5 && meanBytes - light.sizeBytes <= meanBytes / 5) {
            return;
        }
        long gapBytes = heavy.sizeBytes - light.sizeBytes;
        long bestGapBytes = gapBytes - Math.max(MIN_SWAP_GAIN_BYTES, meanBytes / 10);
        ReplicaSet bestLarge = null;
        ReplicaSet bestSmall = null;
        List<ReplicaSet> smallSets = listSwapCandidates(light, heavy, Comparator.comparingLong(ReplicaSet::sizeBytes));
        for (ReplicaSet large : listSwapCandidates(heavy, light, Comparator.comparingLong(set -> -set.sizeBytes()))) {
            for (ReplicaSet small : smallSets) {
                long remainingGapBytes = Math.abs(gapBytes - 2 * (large.sizeBytes() - small.sizeBytes()));
                if (remainingGapBytes < bestGapBytes) {
                    bestGapBytes = remainingGapBytes;
                    bestLarge = large;
                    bestSmall = small;
                }
            }
        }
        if (bestLarge != null && bestSmall != null) {
            moveReplica(bestLarge, heavy.getAddress(), light.getAddress(), "balancing bytes");
            moveReplica(bestSmall, light.getAddress(), heavy.getAddress(), "balancing bytes");
        }
    }

    /** Hands leadership or embedding ownership to a replica whose node has at least two fewer, once a node a round. */
    private void balanceLeadership(ReplicaSet set, Set<String> relievedAddresses) {
        ShardDescriptor shard = set.shard();
        GroupView group = set.partition().group();
        String leaderAddress = shard == null ? group.leaderAddress() : Transitions.getOwnerAddress(shard);
        int successorIndex = -1;
        int maxLeaderCount = pool.getLeaderCount(leaderAddress) - 2;
        for (int index = 0; index < set.addresses().size(); index++) {
            String address = set.addresses().get(index);
            if (pool.getHealth(address) == Health.STABLE && pool.getLeaderCount(address) <= maxLeaderCount) {
                successorIndex = index;
                maxLeaderCount = pool.getLeaderCount(address) - 1;
            }
        }
        if (successorIndex < 0 || !round.isIdle(set) || !relievedAddresses.add(leaderAddress)) {
            return;
        }
        if (shard == null) {
            GroupRules.changeMembership(
                    round,
                    group,
                    ChangeMembershipRequest.Action.TRANSFER_LEADERSHIP,
                    group.members().get(successorIndex));
        } else {
            round.addShardStep(new Step.SetOwner(set.getSubject(), shard, shard.getReplicas(successorIndex)), 0);
        }
    }

    private List<ReplicaSet> listCandidates(NodeLoad source, Comparator<ReplicaSet> order) {
        return source.movableSets.stream()
                .filter(round::isIdle)
                .sorted(order)
                .limit(MAX_CANDIDATES_PER_NODE)
                .toList();
    }

    private List<ReplicaSet> listSwapCandidates(NodeLoad source, NodeLoad target, Comparator<ReplicaSet> order) {
        return source.movableSets.stream()
                .filter(set -> round.isIdle(set) && pool.canMove(set, source, target))
                .sorted(order)
                .limit(MAX_CANDIDATES_PER_NODE)
                .toList();
    }

    /** Moves the replica at {@code source} to a node with at most {@code maxReplicaCount}, and returns whether it did. */
    private boolean moveToLightestNode(ReplicaSet set, String source, int maxReplicaCount, String reason) {
        if (!round.isIdle(set) || !pool.hasSourceCapacity(List.of(source), NodePool.Priority.OPTIONAL)) {
            return false;
        }
        NodeLoad target = pool.chooseDestination(
                set.listAddressesExcept(source), set.addresses(), set.sizeBytes(), NodePool.Priority.OPTIONAL);
        if (target == null || target.replicaCount > maxReplicaCount) {
            return false;
        }
        moveReplica(set, source, target.getAddress(), reason);
        return true;
    }

    private void moveReplica(ReplicaSet set, String source, String target, String reason) {
        ShardDescriptor shard = set.shard();
        if (shard == null) {
            GroupRules.addLearner(round, set.partition().group(), target, reason);
            pool.countReplica(source, -1, set.sizeBytes());
            return;
        }
        List<Replica> kept = shard.getReplicasList().stream()
                .filter(replica -> !replica.getAddress().equals(source))
                .toList();
        round.addShardStep(new Step.MoveShard(set.getSubject(), shard, kept, List.of(target), reason), set.sizeBytes());
    }
}
