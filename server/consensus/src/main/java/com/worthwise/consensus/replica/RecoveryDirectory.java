package com.worthwise.consensus.replica;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.message.MembershipRecord;
import com.worthwise.protocol.message.GroupMembership;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What the reachable nodes know about the cluster. An operator's recovery starts its status query from it.
 *
 * @param logAddresses the known log nodes, whose replicas name any others
 * @param partitionMemberships the records of all reachable controller replicas, so a partition can occur several times
 * @param recoveredDescriptions what any node has cached about groups with an earlier forced recovery, in the state machine's format
 * @param replacedPartitionIds the partitions whose keys the directory gives to another one. They have no recorded membership.
 */
public record RecoveryDirectory(
        Set<String> logAddresses,
        List<GroupMembership> partitionMemberships,
        List<ByteString> recoveredDescriptions,
        Set<Long> replacedPartitionIds) {
    /** Returns the newest recorded membership of each partition, by its ID. */
    public Map<Long, MembershipRecord> indexMemberships() {
        return RecordedMemberships.indexByGroupId(partitionMemberships);
    }
}
