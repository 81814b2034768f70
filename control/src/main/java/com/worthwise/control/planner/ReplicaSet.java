package com.worthwise.control.planner;

import com.worthwise.control.planner.ClusterView.PartitionView;
import com.worthwise.control.planner.ClusterView.ReplicaView;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A shard or partition whose replicas all serve and which has no transition or membership change.
 *
 * @param shard null for a partition
 */
record ReplicaSet(PartitionView partition, @Nullable ShardDescriptor shard, List<String> addresses, long sizeBytes) {
    Subject getSubject() {
        return new Subject(partition.getPartitionId(), shard == null ? 0 : shard.getShardId());
    }

    KeyRange getRange() {
        return shard == null ? partition.descriptor().getRange() : shard.getRange();
    }

    long countChunks() {
        if (shard != null) {
            return partition.measureShard(shard, ReplicaView::chunkCount);
        }
        return partition.descriptor().getShardsList().stream()
                .filter(candidate -> candidate.getStore() == Role.METADATA)
                .mapToLong(candidate -> partition.measureShard(candidate, ReplicaView::chunkCount))
                .sum();
    }

    List<String> listAddressesExcept(String address) {
        return addresses.stream().filter(other -> !other.equals(address)).toList();
    }
}
