package com.worthwise.control.recovery;

import com.google.protobuf.Empty;
import com.worthwise.control.message.PartitionRecord;
import com.worthwise.control.partition.PartitionTracker;
import com.worthwise.control.partition.TrackedPartition;
import com.worthwise.control.state.LeaderContext;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.PartitionLocation;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Fills the directory of a controller that has lost every replica. Reports alone would omit the partitions without a leader. */
public record DirectoryRebuild(LeaderContext context, PartitionTracker partitions) {
    /** More than a cluster has partitions, since their reports can arrive during the allocation. */
    private static final int MAX_LOST_RANGE_COUNT = 1_000_000;

    /** Keys that none of {@code survivors} has get a partition without replicas, which the status shows and an operator replaces. */
    public CompletableFuture<Empty> recordPartitions(List<PartitionLocation> survivors) {
        survivors.forEach(this::trackPartition);
        return context.allocateIds(MAX_LOST_RANGE_COUNT, partitions.getHighestKnownId())
                .thenCompose(firstId -> {
                    long partitionId = firstId;
                    for (KeyRange range : listUncoveredRanges()) {
                        trackPartition(PartitionLocation.newBuilder()
                                .setPartitionId(partitionId++)
                                .setEpoch(1)
                                .setRange(range)
                                .addMemberAddresses(context.getAddress())
                                .build());
                    }
                    return CompletableFuture.allOf(partitions.getPartitions().stream()
                            .map(partitions::savePartition)
                            .toArray(CompletableFuture<?>[]::new));
                })
                .thenApply(_ -> Empty.getDefaultInstance());
    }

    private List<KeyRange> listUncoveredRanges() {
        List<KeyRange> ranges = List.of(KeyRanges.ALL_KEYS);
        for (TrackedPartition partition : partitions.getPartitions()) {
            KeyRange range = partition.location.getRange();
            if (!ranges.isEmpty() && KeyRanges.containsKey(ranges.getLast(), range.getStartKey())) {
                ranges = KeyRanges.subtractFromLastRange(ranges, range);
            }
        }
        return ranges;
    }

    private void trackPartition(PartitionLocation location) {
        partitions.trackPartition(
                PartitionRecord.newBuilder().setLocation(location).build());
    }
}
