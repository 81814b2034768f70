package com.worthwise.control.recovery;

import com.worthwise.consensus.state.Quarantine;
import com.worthwise.control.node.NodeRegistry;
import com.worthwise.control.node.TrackedNode;
import com.worthwise.control.partition.PartitionTracker;
import com.worthwise.control.partition.TrackedPartition;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.PartitionLocation;
import com.worthwise.protocol.message.ReplacePartitionRequest;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.List;

/** Finds the keys that only a partition without a replica had. Its record in the directory can predate splits. */
record LostRanges(NodeRegistry registry, PartitionTracker partitions) {
    /**
     * Returns the parts of the range of {@code lost} that no other partition of the directory has, in key order. The first one has its
     * start key. Throws REJECTED if a running node has a replica with any of those keys.
     */
    List<KeyRange> listRanges(TrackedPartition lost, ReplacePartitionRequest request) {
        List<KeyRange> ranges = List.of(lost.location.getRange());
        for (TrackedPartition other : partitions.listPartitions(lost.location.getRange())) {
            KeyRange otherRange = other.location.getRange();
            if (other.partitionId != lost.partitionId
                    && KeyRanges.containsKey(ranges.getLast(), otherRange.getStartKey())) {
                ranges = KeyRanges.subtractFromLastRange(ranges, otherRange);
            }
        }
        for (KeyRange range : ranges) {
            requireNoSurvivor(range, request);
            requireNoQuarantinedReplica(range, request);
        }
        return ranges;
    }

    /** The directory learns of a partition only from its leader or its parent. */
    private void requireNoSurvivor(KeyRange range, ReplacePartitionRequest request) {
        for (PartitionLocation survivor : request.getSurvivingPartitionsList()) {
            if (KeyRanges.isOverlapping(range, survivor.getRange())) {
                throw createRejection(
                        request,
                        "the replica of partition " + survivor.getPartitionId() + " on "
                                + registry.getName(survivor.getMemberAddresses(0))
                                + " has keys of it: first start that partition's other members, declare them lost, or force it with --partition "
                                + survivor.getPartitionId());
            }
        }
    }

    /** A backup is more recent than a replica of a partition that was replaced earlier. */
    private void requireNoQuarantinedReplica(KeyRange range, ReplacePartitionRequest request) {
        for (TrackedNode node : registry.getNodes()) {
            if (registry.isSilent(node.descriptor.getAddress())) {
                continue;
            }
            for (String name : node.quarantinedReplicaNames) {
                TrackedPartition former = partitions.findPartition(Quarantine.parseGroupId(name));
                if (former != null
                        && KeyRanges.isOverlapping(range, former.location.getRange())
                        && (former.partitionId == request.getPartitionId()
                                || request.getSource() == ReplacePartitionRequest.Source.NOTHING)) {
                    throw createRejection(
                            request,
                            "the quarantined replica " + name + " on " + node.descriptor.getName()
                                    + " has keys of it: first continue from that with `quarantine --restore`, or give it up with `quarantine --delete`");
                }
            }
        }
    }

    private static RpcException createRejection(ReplacePartitionRequest request, String reason) {
        return new RpcException(
                RpcStatus.REJECTED, "partition " + request.getPartitionId() + " has no replica left, but " + reason);
    }
}
