package com.worthwise.log.state;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.SurvivingPartitions;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.PartitionEpochs;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.message.PartitionLocation;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.ShardDescriptor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Takes the ranges of surviving descendants from a partition whose forced recovery has lost their splits, so that no key gets two
 * owners. The partition keeps the keys below the first of them. Each other remaining range becomes a new child.
 */
final class MissedSplits {
    private final PartitionDescriptor recovered;
    private final SurvivingPartitions survivors;
    private long nextId;

    record Result(PartitionDescriptor partition, List<Child> newChildren) {}

    record Child(PartitionDescriptor partition, List<Replica> members) {}

    MissedSplits(PartitionDescriptor recovered, SurvivingPartitions survivors) {
        this.recovered = recovered;
        this.survivors = survivors;
        nextId = survivors.getFirstUnusedId();
    }

    /** {@code lastEpoch} is the partition's epoch before the recovery, whose entry is at {@code logIndex}. */
    Result divideRange(long lastEpoch, long logIndex) {
        List<KeyRange> ownedRanges = List.of(recovered.getRange());
        List<PartitionLocation> locations = new ArrayList<>();
        for (PartitionLocation survivor : survivors.getLocationsList().stream()
                .sorted(Comparator.comparing(location -> location.getRange().getStartKey(), Keys::compareKeys))
                .toList()) {
            ByteString startKey = survivor.getRange().getStartKey();
            if (!PartitionEpochs.hasLaterRecovery(lastEpoch, survivor.getEpoch())
                    && !startKey.equals(recovered.getRange().getStartKey())
                    && KeyRanges.containsKey(ownedRanges.getLast(), startKey)) {
                ownedRanges = KeyRanges.subtractFromLastRange(ownedRanges, survivor.getRange());
                locations.add(survivor);
            }
        }
        if (locations.isEmpty()) {
            return new Result(recovered, List.of());
        }
        List<Child> children = new ArrayList<>();
        for (KeyRange range : ownedRanges.subList(1, ownedRanges.size())) {
            PartitionDescriptor child = restrictPartition(range)
                    .setPartitionId(nextId++)
                    .setEpoch(recovered.getEpoch() + 1)
                    .clearChildren()
                    .build();
            Replica member = Replica.newBuilder()
                    .setReplicaId(nextId++)
                    .setAddress(survivors.getOwnAddress())
                    .build();
            children.add(new Child(child, List.of(member)));
            locations.add(ShardTableEditor.createChildLocation(child, List.of(member), logIndex));
        }
        return new Result(
                restrictPartition(ownedRanges.getFirst())
                        .addAllChildren(locations)
                        .build(),
                children);
    }

    /** Transitions and backfills are aborted, because their shards can be a survivor's shards by now. */
    private PartitionDescriptor.Builder restrictPartition(KeyRange range) {
        PartitionDescriptor.Builder partition = recovered.toBuilder()
                .setRange(range)
                .clearShards()
                .clearBackfillShards()
                .clearTransitions();
        for (ShardDescriptor shard : recovered.getShardsList()) {
            if (KeyRanges.containsRange(range, shard.getRange())) {
                partition.addShards(shard);
            } else if (KeyRanges.isOverlapping(range, shard.getRange())) {
                partition.addShards(createShard(shard, KeyRanges.intersectRanges(range, shard.getRange())));
            }
        }
        return partition;
    }

    /** A store replica never changes its range, so the nodes of {@code source} build new ones from the log. */
    private ShardDescriptor createShard(ShardDescriptor source, KeyRange range) {
        ShardDescriptor.Builder shard = source.toBuilder().setShardId(nextId++).setRange(range);
        for (Replica.Builder replica : shard.getReplicasBuilderList()) {
            if (replica.getReplicaId() == source.getOwnerReplicaId()) {
                shard.setOwnerReplicaId(nextId);
            }
            replica.setReplicaId(nextId++);
        }
        return shard.build();
    }
}
