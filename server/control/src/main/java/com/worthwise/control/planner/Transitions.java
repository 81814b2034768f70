package com.worthwise.control.planner;

import com.worthwise.protocol.StoreTrait;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.ShardTransition;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Queries on the transitions of a partition. */
public final class Transitions {
    private Transitions() {}

    /** Returns the transitions of {@code partition} by the ID of their source shard. */
    public static Map<Long, ShardTransition> indexBySource(PartitionDescriptor partition) {
        Map<Long, ShardTransition> transitions = new HashMap<>();
        partition
                .getTransitionsList()
                .forEach(transition -> transitions.put(transition.getSourceShardId(), transition));
        return transitions;
    }

    /** Returns the replicas that {@code transition} creates. */
    public static List<Replica> listNewReplicas(ShardDescriptor source, ShardTransition transition) {
        return transition.getTargetsList().stream()
                .flatMap(target -> target.getReplicasList().stream())
                .filter(replica -> !source.getReplicasList().contains(replica))
                .toList();
    }

    public static List<String> listAddresses(List<Replica> replicas) {
        return replicas.stream().map(Replica::getAddress).toList();
    }

    /** Returns the addresses of the replicas of {@code shard}, that of its embedding owner first. */
    public static List<String> listAddressesFromOwner(ShardDescriptor shard) {
        return listAddresses(shard.getReplicasList().stream()
                .sorted(Comparator.comparing(replica -> replica.getReplicaId() != shard.getOwnerReplicaId()))
                .toList());
    }

    /** Returns the address of the embedding owner of {@code shard}, or an empty string. */
    public static String getOwnerAddress(ShardDescriptor shard) {
        for (Replica replica : shard.getReplicasList()) {
            if (StoreTrait.OWNER.appliesTo(shard.getStore()) && replica.getReplicaId() == shard.getOwnerReplicaId()) {
                return replica.getAddress();
            }
        }
        return "";
    }
}
