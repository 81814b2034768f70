package com.worthwise.consensus.replica;

import com.worthwise.consensus.message.Fence;
import com.worthwise.consensus.message.Member;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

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

    /** Returns the {@code fences} of {@code members} as fences of the {@code newMembers} at the same addresses. */
    public static List<Fence> translateFences(Collection<Fence> fences, List<Member> members, List<Member> newMembers) {
        List<Fence> translated = new ArrayList<>();
        for (Member member : members) {
            long epoch = getFencedEpoch(fences, member.getReplicaId());
            for (Member newMember : newMembers) {
                if (epoch != NOT_FENCED && newMember.getAddress().equals(member.getAddress())) {
                    translated.add(Fence.newBuilder()
                            .setReplicaId(newMember.getReplicaId())
                            .setNodeEpoch(epoch)
                            .build());
                }
            }
        }
        return translated;
    }
}
