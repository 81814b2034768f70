package com.worthwise.consensus.replica;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Identifies the empty replicas that cannot have forgotten anything, because none preceded them on this node. Thread-safe. */
public final class SplitChildRegistry {
    private final Set<Long> newGroupIds = ConcurrentHashMap.newKeySet();
    private final Set<Long> firstLogIds = ConcurrentHashMap.newKeySet();

    /** Records that any replica of {@code groupId} that this node ever had has left its record on the current disk. */
    public void addNewGroup(long groupId) {
        newGroupIds.add(groupId);
    }

    /** Records that this process created {@code logId} for a group of which the disk had no record and no database. */
    public void addFirstLog(long logId) {
        firstLogIds.add(logId);
    }

    public boolean isFirstReplica(long groupId, long logId) {
        return newGroupIds.contains(groupId) && firstLogIds.contains(logId);
    }
}
