package com.worthwise.control.planner;

import com.worthwise.control.planner.ClusterView.PartitionView;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.StoreTrait;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.ShardTransition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Where a store replica saves the most messages. Vector shards prefer the members of their partition, which makes the
 * feed local. Text and metadata shards prefer the nodes of the vector shards with the same keys, so that one node can
 * answer a search. A workspace that is divided over shards prefers nothing, and spreads.
 *
 * <p>Preferences point one way, from text and metadata to vectors to the log, and use the placement after all planned
 * moves. So following them cannot oscillate.
 */
final class PlacementGroups {
    private final PlanningRound round;
    private final Map<Long, String> leavingAddressesByPartitionId = new HashMap<>();

    PlacementGroups(PlanningRound round) {
        this.round = round;
    }

    static boolean followsVectors(Role role) {
        return role != Role.LOG && !StoreTrait.SCANS.appliesTo(role);
    }

    void recordLeavingMember(long partitionId, String address) {
        leavingAddressesByPartitionId.put(partitionId, address);
    }

    List<String> listPreferredAddresses(ReplicaSet set) {
        ShardDescriptor shard = set.shard();
        return shard == null ? List.of() : listPreferredAddresses(set.partition(), shard, set.load());
    }

    /** Returns retained nodes with the role of {@code shard}, or none if it has no preference. */
    List<String> listPreferredAddresses(PartitionView partition, ShardDescriptor shard, ReplicaLoad load) {
        if (load.hasSiblings()) {
            return List.of();
        }
        NodePool pool = round.getPool(shard.getStore());
        List<String> addresses = new ArrayList<>(
                StoreTrait.SCANS.appliesTo(pool.role) ? List.of() : listVectorHosts(partition, shard.getRange()));
        if (addresses.size() < pool.replicationFactor) {
            addresses.addAll(listMembers(partition));
        }
        return addresses.stream().distinct().filter(pool::isRetained).toList();
    }

    /** Returns 1 if the move brings the replica into its group, -1 if it takes it out, and otherwise 0. */
    int computeGain(ReplicaSet set, NodeLoad source, NodeLoad target) {
        List<String> preferred = listGroupAddresses(set);
        return Boolean.compare(preferred.contains(target.getAddress()), preferred.contains(source.getAddress()));
    }

    boolean isOutsideGroup(ReplicaSet set, NodeLoad node) {
        List<String> preferred = listGroupAddresses(set);
        return !preferred.isEmpty() && !preferred.contains(node.getAddress());
    }

    /** Returns true if replacing the {@code retired} replicas of {@code shard} by {@code added} keeps it beside its vectors. */
    boolean isFollowingVectors(
            PartitionView partition, ShardDescriptor shard, List<Replica> retired, List<Replica> added) {
        if (!followsVectors(shard.getStore())) {
            return false;
        }
        List<String> hosts = listVectorHosts(partition, shard.getRange());
        return hosts.containsAll(Transitions.listAddresses(added))
                && Collections.disjoint(hosts, Transitions.listAddresses(retired));
    }

    /** Returns true while a role that {@code role} follows has copies running, so that its preferences may change. */
    boolean isChanging(Role role) {
        return role != Role.LOG
                && (round.getPool(Role.LOG).isCopying()
                        || (followsVectors(role)
                                && round.getPool(StoreTrait.SCANS.getStore()).isCopying()));
    }

    /** A partition never moves for its stores, but if it must move, a member without stores should leave. */
    private List<String> listGroupAddresses(ReplicaSet set) {
        return set.shard() == null ? listVectorHosts(set.partition(), set.getRange()) : listPreferredAddresses(set);
    }

    private List<String> listMembers(PartitionView partition) {
        List<String> addresses = new ArrayList<>(partition.group().listAddresses());
        if (round.findStep(StepTarget.ofGroup(partition.getPartitionId())) instanceof Step.AddLearner step) {
            addresses.add(step.address());
        }
        addresses.remove(leavingAddressesByPartitionId.get(partition.getPartitionId()));
        return addresses;
    }

    /** Returns the nodes with the most vector replicas in {@code range}, as many as a shard has replicas. */
    private List<String> listVectorHosts(PartitionView partition, KeyRange range) {
        NodePool pool = round.getPool(StoreTrait.SCANS.getStore());
        Map<Long, ShardTransition> transitions = Transitions.indexBySource(partition.descriptor());
        Map<String, Integer> replicaCounts = new TreeMap<>();
        for (ShardDescriptor shard : partition.descriptor().getShardsList()) {
            if (!StoreTrait.SCANS.appliesTo(shard.getStore())
                    || !KeyRanges.isOverlapping(shard.getRange(), range)
                    || ReplicaLoad.dividesWorkspace(shard.getRange())) {
                continue;
            }
            ShardTransition transition = transitions.get(shard.getShardId());
            List<Replica> replicas = (transition == null ? shard : transition.getTargets(0)).getReplicasList();
            if (round.findStep(StepTarget.ofShard(partition.getPartitionId(), shard)) instanceof Step.MoveShard move) {
                replicas = move.keptReplicas();
                move.newAddresses().forEach(address -> replicaCounts.merge(address, 1, Integer::sum));
            }
            replicas.forEach(replica -> replicaCounts.merge(replica.getAddress(), 1, Integer::sum));
        }
        return replicaCounts.entrySet().stream()
                .sorted(Map.Entry.<String, Integer>comparingByValue().reversed())
                .map(Map.Entry::getKey)
                .filter(pool::isRetained)
                .limit(pool.replicationFactor)
                .toList();
    }
}
