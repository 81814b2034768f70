package com.worthwise.control.recovery;

import com.worthwise.control.partition.PartitionTracker;
import com.worthwise.control.partition.TrackedPartition;
import com.worthwise.control.state.LeaderContext;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.PartitionLocation;
import com.worthwise.protocol.message.ResolveOverlapRequest;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Migrates a partition that release e4d6857 or an earlier one recovered from a replica which had missed a split. Such a parent
 * still has the range of its child, with the rows from before the split.
 */
public final class OverlapResolver {
    private final LeaderContext context;
    private final PartitionTracker partitions;
    private boolean resolving;

    public OverlapResolver(LeaderContext context, PartitionTracker partitions) {
        this.context = context;
        this.partitions = partitions;
    }

    /** Makes one parent delete its rows of its children, if those all have leaders. */
    public void trimNextParent() {
        TrackedPartition previous = null;
        for (TrackedPartition partition : partitions.getPartitions()) {
            if (!resolving
                    && previous != null
                    && isOverlappingParent(previous, partition)
                    && partitions.listPartitions(previous.location.getRange()).stream()
                            .noneMatch(overlapping ->
                                    overlapping.group.getLeaderAddress().isEmpty())) {
                resolving = true;
                context.handleOutcome(resolveOverlap(previous, 0), _ -> resolving = false, _ -> resolving = false);
            }
            previous = partition;
        }
    }

    Optional<TrackedPartition> findOverlappingParent(TrackedPartition child) {
        return partitions.getPartitions().stream()
                .filter(parent -> isOverlappingParent(parent, child))
                .findFirst();
    }

    /** Gives the keys of {@code lostChildId}, if that is not 0, back to {@code parent}. The other children keep theirs. */
    CompletableFuture<Boolean> resolveOverlap(TrackedPartition parent, long lostChildId) {
        // The child of an ordinary split can report before its parent does, so the parent's range is read again.
        return partitions
                .readPartition(parent)
                .thenCompose(_ -> {
                    List<PartitionLocation> children = partitions.listPartitions(parent.location.getRange()).stream()
                            .filter(child -> isOverlappingParent(parent, child))
                            .map(child -> child.location)
                            .toList();
                    if (children.isEmpty()) {
                        throw new RpcException(
                                RpcStatus.UNAVAILABLE, "partition " + parent.partitionId + " has just been split");
                    }
                    ResolveOverlapRequest.Builder request =
                            ResolveOverlapRequest.newBuilder().setPartitionId(parent.partitionId);
                    for (int index = 0; index < children.size(); index++) {
                        PartitionLocation.Builder child = children.get(index).toBuilder();
                        // A gap between two children belongs to a descendant that has not reported yet.
                        child.getRangeBuilder()
                                .setEndKey(
                                        index + 1 < children.size()
                                                ? children.get(index + 1)
                                                        .getRange()
                                                        .getStartKey()
                                                : parent.location.getRange().getEndKey());
                        request.setHighestKnownEpoch(Math.max(request.getHighestKnownEpoch(), child.getEpoch()));
                        if (child.getPartitionId() != lostChildId) {
                            request.addSurvivingChildren(child);
                        }
                    }
                    return context.callLeader(parent.getLeaderAddress(), LogMethods.RESOLVE_OVERLAP, request.build());
                })
                .thenApply(descriptor -> {
                    partitions.learnDescriptor(descriptor);
                    return true;
                });
    }

    private static boolean isOverlappingParent(TrackedPartition parent, TrackedPartition child) {
        return parent.partitionId != child.partitionId
                && KeyRanges.containsKey(
                        parent.location.getRange(), child.location.getRange().getStartKey());
    }
}
