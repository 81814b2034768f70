package com.worthwise.consensus.recovery;

import com.worthwise.protocol.message.PartitionReplacement;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * What the removal of one node has lost. It outlives a request, because a repeat no longer finds the node in the groups that were
 * forced. Thread-safe.
 */
public final class LossReport {
    final Set<Long> lossyGroupIds = new ConcurrentSkipListSet<>();
    final Map<Long, PartitionReplacement> replacementsByPartitionId = new ConcurrentSkipListMap<>();

    /** Adds {@code groupIds} to the groups that may have lost acknowledged writes, and returns all of those. */
    public List<Long> addLossyGroupIds(Collection<Long> groupIds) {
        lossyGroupIds.addAll(groupIds);
        return List.copyOf(lossyGroupIds);
    }
}
