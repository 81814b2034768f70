package com.worthwise.consensus.replica;

import com.worthwise.consensus.message.MembershipRecord;
import com.worthwise.consensus.wal.Positions;
import com.worthwise.protocol.message.GroupMembership;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The committed memberships that the controller has recorded. They are lower bounds that do not depend on the disks of a
 * group's former members. The records list learners as voters. Thread-safe.
 */
public final class RecordedMemberships {
    private volatile Map<Long, MembershipRecord> membershipsByPartitionId = Map.of();
    private volatile MembershipRecord controllerMembership = MembershipRecord.getDefaultInstance();
    private volatile Supplier<CompletableFuture<RecoveryDirectory>> directoryReader =
            () -> CompletableFuture.completedFuture(new RecoveryDirectory(Set.of(), List.of(), List.of(), Set.of()));

    /** Returns the default instance if the controller has told this process nothing about {@code groupId}. */
    public MembershipRecord getMembership(long groupId) {
        return groupId == ReplicaContext.CONTROLLER_GROUP_ID
                ? controllerMembership
                : membershipsByPartitionId.getOrDefault(groupId, MembershipRecord.getDefaultInstance());
    }

    public void setControllerMembership(GroupMembership membership) {
        controllerMembership = toRecord(membership);
    }

    void setPartitionMemberships(List<GroupMembership> memberships) {
        membershipsByPartitionId = indexByGroupId(memberships);
    }

    public void setDirectoryReader(Supplier<CompletableFuture<RecoveryDirectory>> reader) {
        directoryReader = reader;
    }

    /** Asks the reachable nodes, and needs no controller leader. */
    public CompletableFuture<RecoveryDirectory> fetchDirectory() {
        return directoryReader.get();
    }

    static Map<Long, MembershipRecord> indexByGroupId(List<GroupMembership> memberships) {
        Map<Long, MembershipRecord> recordsByGroupId = new TreeMap<>();
        memberships.forEach(membership ->
                recordsByGroupId.merge(membership.getGroupId(), toRecord(membership), Memberships::selectNewer));
        return recordsByGroupId;
    }

    private static MembershipRecord toRecord(GroupMembership membership) {
        return MembershipRecord.newBuilder()
                .setPosition(Positions.createPosition(membership.getTerm(), membership.getIndex()))
                .addAllVoters(Memberships.toMembers(membership.getMembersList()))
                .build();
    }
}
