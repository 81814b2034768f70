package com.worthwise.control;

import com.worthwise.control.recovery.SeedHistory;
import com.worthwise.protocol.message.GroupMembership;

/** The history of a node that starts with the file {@code new-cluster}, which lasts until the first heartbeat response. */
final class MemoryHistory implements SeedHistory {
    private GroupMembership membership = GroupMembership.getDefaultInstance();

    @Override
    public boolean isClusterNew() {
        return membership.getMembersCount() == 0;
    }

    @Override
    public GroupMembership readMembership() {
        return membership;
    }

    @Override
    public void recordMembership(GroupMembership newMembership) {
        membership = newMembership;
    }
}
