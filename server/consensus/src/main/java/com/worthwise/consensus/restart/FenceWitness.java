package com.worthwise.consensus.restart;

import com.worthwise.consensus.message.ControllerSeal;
import com.worthwise.consensus.message.FenceRequest;
import com.worthwise.consensus.message.FenceResponse;
import com.worthwise.consensus.message.MembershipRecord;
import com.worthwise.consensus.message.ReportRequest;
import com.worthwise.consensus.message.SealedFence;
import com.worthwise.consensus.message.WitnessedFence;
import com.worthwise.consensus.replica.Memberships;
import com.worthwise.consensus.replica.ReplicaContext;
import com.worthwise.consensus.wal.Positions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The fences of other replicas that this one witnesses; see {@link FenceOwner}. They are only in memory, so that no old disk can bring
 * back a revoked one. Confined to the replica's event loop.
 *
 * <p>A witness also confirms seals: it tells the first incarnation that asks which process advertised the fence last. Every restart of the
 * owner asks a witness, so a seal that all of them confirm is the owner's latest state. That knowledge survives a clean stop. It can then
 * come from an old disk, but only while this replica is starting, when the owner's disk is not old too.
 */
public final class FenceWitness {
    private record Confirmation(long incarnation, SealedFence fence) {}

    private final ReplicaContext context;
    private final SealedFence ownSealedFence;
    private final Map<Long, SealedFence> confirmableFencesByOwnerId = new TreeMap<>();
    private final Map<Long, Confirmation> confirmationsByOwnerId = new HashMap<>();
    private final Map<Long, WitnessedFence> fencesByOwnerId = new HashMap<>();
    private final Map<Long, Long> tokensByOwnerId = new HashMap<>();

    public FenceWitness(ReplicaContext context) {
        this.context = context;
        ControllerSeal seal = context.usesNodeEpochs()
                ? ControllerSeal.getDefaultInstance()
                : context.host().controllerSeal.takeSeal(context.log());
        this.ownSealedFence = seal.getOwnFence();
        seal.getWitnessedFencesList()
                .forEach(sealedFence -> confirmableFencesByOwnerId.put(
                        sealedFence.getFence().getOwner().getReplicaId(), sealedFence));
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
        boolean fresh = Objects.equals(tokensByOwnerId.get(ownerId), request.getToken());
        if (!Objects.equals(fence, fencesByOwnerId.get(ownerId))) {
            fencesByOwnerId.remove(ownerId);
            confirmableFencesByOwnerId.remove(ownerId);
            // Each token is valid once, so a delayed request cannot restore a fence after its revocation.
            tokensByOwnerId.remove(ownerId);
            if (fresh
                    && trusted
                    && hasReached(request)
                    && fence.getWitnessAddressesList().contains(context.self().getAddress())
                    && leavesMajority(fence, context.getContent().getLatestMembership())) {
                fencesByOwnerId.put(ownerId, fence);
            }
        }
        if (fencesByOwnerId.containsKey(ownerId) && fresh) {
            confirmableFencesByOwnerId.put(
                    ownerId,
                    SealedFence.newBuilder()
                            .setFence(fence)
                            .setProcessId(request.getProcessId())
                            .build());
        }
        return FenceResponse.newBuilder()
                .setProcessId(context.host().processId)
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

    /** Returns the seal that the starting replica of {@code request} must have to be current, or the default instance. */
    public SealedFence confirmFence(ReportRequest request) {
        SealedFence fence = confirmableFencesByOwnerId.remove(request.getStartingReplicaId());
        if (fence != null) {
            confirmationsByOwnerId.put(
                    request.getStartingReplicaId(), new Confirmation(request.getIncarnation(), fence));
        }
        Confirmation confirmation = confirmationsByOwnerId.get(request.getStartingReplicaId());
        return confirmation != null && confirmation.incarnation() == request.getIncarnation()
                ? confirmation.fence()
                : SealedFence.getDefaultInstance();
    }

    /** Call it when the restart rule has its reports. */
    public void discardSealedFences() {
        confirmableFencesByOwnerId.clear();
    }

    /** Returns true if every witness has confirmed this replica's seal, and those that are starting have asked about theirs. */
    boolean isOwnSealConfirmed(MemberReports reports) {
        return ownSealedFence.hasFence()
                && ownSealedFence.getFence().getWitnessAddressesList().stream()
                        .allMatch(address ->
                                reports.getReport(address).getConfirmedFence().equals(ownSealedFence))
                && confirmableFencesByOwnerId.values().stream()
                        .map(sealedFence -> sealedFence.getFence().getOwner().getAddress())
                        .noneMatch(address -> reports.hasReport(address)
                                && !reports.getReport(address).getTrusted());
    }

    SealedFence getOwnSealedFence() {
        return ownSealedFence;
    }

    List<SealedFence> listConfirmableFences() {
        return List.copyOf(confirmableFencesByOwnerId.values());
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
            confirmableFencesByOwnerId.keySet().retainAll(fencesByOwnerId.keySet());
        }
    }

    /** The sender can have voted or acknowledged in quorums with the members that it now excludes. */
    private boolean hasReached(FenceRequest request) {
        return context.getContent().getTerm() >= request.getTerm()
                && !Positions.isAfter(request.getLast(), context.getContent().getLastPosition());
    }
}
