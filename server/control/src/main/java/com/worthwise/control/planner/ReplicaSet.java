package com.worthwise.control.planner;

import com.google.protobuf.ByteString;
import com.worthwise.control.planner.ClusterView.PartitionView;
import com.worthwise.control.planner.ClusterView.ReplicaView;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A shard or partition whose replicas all serve and which has no transition or membership change.
 *
 * @param shard null for a partition
 */
record ReplicaSet(PartitionView partition, @Nullable ShardDescriptor shard, List<String> addresses, ReplicaLoad load) {
    StepTarget getStepTarget() {
        return new StepTarget(partition.getPartitionId(), shard == null ? 0 : shard.getShardId());
    }

    KeyRange getRange() {
        return shard == null ? partition.descriptor().getRange() : shard.getRange();
    }

    /** Returns true if every store replica has served for {@code durationMillis}, which its averages then cover. */
    boolean hasServedFor(long durationMillis) {
        return allReplicasMatch(replica -> replica.stateMillis() >= durationMillis);
    }

    /** Returns true for a partition. */
    boolean allReplicasMatch(Predicate<ReplicaView> predicate) {
        return shard == null
                || shard.getReplicasList().stream()
                        .map(replica -> partition.replicas().get(replica.getReplicaId()))
                        .allMatch(predicate);
    }

    /** Returns true unless a move from {@code source} to {@code target} makes the shard's siblings less even. */
    boolean keepsSiblingsSpread(NodeLoad source, NodeLoad target) {
        return !load.hasSiblings() || target.getSiblingCount(load) < source.getSiblingCount(load);
    }

    Step.StartSplit createSplit(int partCount, double workShare, String reason) {
        return new Step.StartSplit(
                getStepTarget(),
                shard == null ? Role.LOG : shard.getStore(),
                getRange(),
                ByteString.EMPTY,
                partCount,
                workShare,
                reason);
    }

    List<String> listAddressesExcept(String address) {
        return addresses.stream().filter(other -> !other.equals(address)).toList();
    }
}
