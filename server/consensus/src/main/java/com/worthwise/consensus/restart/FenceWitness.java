package com.worthwise.consensus.restart;

import com.worthwise.consensus.message.FenceRequest;
import com.worthwise.consensus.message.FenceResponse;
import com.worthwise.consensus.message.MembershipRecord;
import com.worthwise.consensus.message.WitnessedFence;
import com.worthwise.consensus.replica.Memberships;
import com.worthwise.consensus.replica.Positions;
import com.worthwise.consensus.replica.ReplicaContext;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * The fences of other replicas that this one witnesses; see {@link FenceOwner}. They are only in memory, so that no old disk can bring
 * back a revoked one. Confined to the replica's event loop.
 */
public final class FenceWitness {
    private final ReplicaContext context;
    private final Map<Long, WitnessedFence> fencesByOwnerId = new HashMap<>();
    private final Map<Long, Long> tokensByOwnerId = new HashMap<>();

    public FenceWitness(ReplicaContext context) {
        this.context = context;
    }

    /** Returns true if every quorum of {@code membership} includes the owner of {@code fence} or one of its witnesses. */
    static boolean leavesMajority(WitnessedFence fence, MembershipRecord membership) {
        return Memberships.isMajority(
                membership,
                address -> address.equals(fence.getOwner().getAddress())
                        || fence.getWitnessAddressesList().contains(address));
    }

    /** {@code trusted} says whether this replica has satisfied the restart rule. */
    public FenceResponse handleRequest(FenceRequest request, boolean trusted) {
        long ownerId = request.getSender().getReplicaId();
        WitnessedFence fence = request.getFence();
        if (!Objects.equals(fence, fencesByOwnerId.get(ownerId))) {
            fencesByOwnerId.remove(ownerId);
            // Each token is valid once, so a delayed request cannot restore a fence after its revocation.
            boolean fresh = Objects.equals(tokensByOwnerId.remove(ownerId), request.getToken());
            if (fresh
                    && trusted
                    && hasReached(request)
                    && fence.getWitnessAddressesList().contains(context.self().getAddress())
                    && leavesMajority(fence, context.getContent().getLatestMembership())) {
                fencesByOwnerId.put(ownerId, fence);
            }
        }
        return FenceResponse.newBuilder()
                .setToken(tokensByOwnerId.computeIfAbsent(
                        ownerId, _ -> context.random().nextLong()))
                .setWitnessed(fencesByOwnerId.containsKey(ownerId))
                .build();
    }

    /** Returns the fence of a starting replica, or the default instance. No request of an earlier incarnation can add one afterwards. */
    public WitnessedFence reportFence(long startingReplicaId) {
        tokensByOwnerId.remove(startingReplicaId);
        return fencesByOwnerId.getOrDefault(startingReplicaId, WitnessedFence.getDefaultInstance());
    }

    boolean hasFenceOf(String ownerAddress) {
        return fencesByOwnerId.values().stream()
                .anyMatch(fence -> fence.getOwner().getAddress().equals(ownerAddress));
    }

    /** Call it after each change of the log. In a group that has grown, the owner could restart without asking any witness. */
    public void discardMinorityFences() {
        if (!fencesByOwnerId.isEmpty()) {
            fencesByOwnerId
                    .values()
                    .removeIf(
                            fence -> !leavesMajority(fence, context.getContent().getLatestMembership()));
        }
    }

    /** The sender can have voted or acknowledged in quorums with the members that it now excludes. */
    private boolean hasReached(FenceRequest request) {
        return context.getContent().getTerm() >= request.getTerm()
                && !Positions.isAfter(request.getLast(), context.getContent().getLastPosition());
    }
}
