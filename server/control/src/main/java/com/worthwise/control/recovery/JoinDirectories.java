package com.worthwise.control.recovery;

import com.worthwise.consensus.message.MembershipRecord;
import com.worthwise.protocol.message.JoinTimelineRequest;
import com.worthwise.protocol.message.PeerAddresses;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Selects the partitions that a node keeps when it joins this timeline from another history. */
final class JoinDirectories {
    private JoinDirectories() {}

    /**
     * A partition of the directory can have had its majority on the other side, and have been split there. Its log is continued, so its
     * descendants are kept too, on whichever nodes have them.
     */
    static JoinTimelineRequest.Directory createDirectory(ClusterDiscovery.Result cluster, String address) {
        Map<Long, MembershipRecord> memberships = cluster.directory().indexMemberships();
        Set<Long> descendantIds = new TreeSet<>();
        for (int previousCount = -1; previousCount < descendantIds.size(); ) {
            previousCount = descendantIds.size();
            for (PeerAddresses peer : cluster.peers()) {
                peer.getParentIdsByChildIdMap().forEach((childId, parentId) -> {
                    if (!cluster.directory().replacedPartitionIds().contains(childId)
                            && (descendantIds.contains(parentId)
                                    || isMember(
                                            memberships,
                                            parentId,
                                            peer.getNode().getAddress()))) {
                        descendantIds.add(childId);
                    }
                });
            }
        }
        Set<Long> partitionIds = new TreeSet<>(memberships.keySet());
        partitionIds.addAll(descendantIds);
        return JoinTimelineRequest.Directory.newBuilder()
                .addAllPartitionIds(partitionIds)
                .addAllMemberPartitionIds(partitionIds.stream()
                        .filter(partitionId ->
                                descendantIds.contains(partitionId) || isMember(memberships, partitionId, address))
                        .toList())
                .build();
    }

    private static boolean isMember(Map<Long, MembershipRecord> memberships, long partitionId, String address) {
        return memberships.getOrDefault(partitionId, MembershipRecord.getDefaultInstance()).getVotersList().stream()
                .anyMatch(member -> member.getAddress().equals(address));
    }
}
