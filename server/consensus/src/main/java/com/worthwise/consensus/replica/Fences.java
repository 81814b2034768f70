package com.worthwise.consensus.replica;

import com.worthwise.consensus.message.Fence;
import java.util.Collection;

/** Operations on fences. */
public final class Fences {
    /** Below every node epoch, also the 0 of an unregistered node. */
    public static final long NOT_FENCED = -1;

    private Fences() {}

    /** Returns the highest node epoch through which {@code fences} reject {@code replicaId}, or {@link #NOT_FENCED}. */
    public static long getFencedEpoch(Collection<Fence> fences, long replicaId) {
        long epoch = NOT_FENCED;
        for (Fence fence : fences) {
            if (fence.getReplicaId() == replicaId) {
                epoch = Math.max(epoch, fence.getNodeEpoch());
            }
        }
        return epoch;
    }
}
