package com.worthwise.consensus.restart;

import com.worthwise.consensus.message.ControllerSeal;
import com.worthwise.consensus.message.FenceRequest;
import com.worthwise.consensus.message.MembershipRecord;
import com.worthwise.consensus.message.WitnessedFence;
import com.worthwise.consensus.replica.ConsensusMethods;
import com.worthwise.consensus.replica.Memberships;
import com.worthwise.consensus.replica.ReplicaContext;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a controller replica restart while a minority of the voters is silent. The controller assigns the node epochs, so it cannot use the
 * seals and fences of a partition. Confined to the replica's event loop.
 *
 * <p>The replica promises the members that answer, its witnesses, to accept Raft messages only from them. It keeps the promise, across
 * restarts too, until a witness has discarded the fence. So if all witnesses report the fence to a later incarnation, their reports cover
 * every quorum that the replica has been in, whatever its disk holds. Safety depends on none of the delays.
 *
 * <p>A witness discards the fence on request, or by exiting. If all witnesses are silent, the replica cannot accept a fenced member that has
 * returned, even one that never restarted: the witnesses may be running, and would let an old disk of this replica skip that member.
 */
public final class FenceOwner {
    private static final class Peer {
        final ExitWatch exitWatch;
        long heardMillis;
        long token;
        boolean calling;
        boolean impaired;
        /** Unlike {@link #failure}, it outlasts the peer's own calls. */
        boolean lastCallFailed;
        /** Of the last call, or null if the peer was heard since. */
        @Nullable
        RpcStatus failure;

        @Nullable
        WitnessedFence witnessedFence;

        Peer(ReplicaContext context, String address, long heardMillis) {
            this.exitWatch = new ExitWatch(context, address);
            this.heardMillis = heardMillis;
        }

        /** Returns the time from which the peer counts as silent if its last call has failed. */
        long getSilenceStartMillis() {
            return heardMillis + (failure == RpcStatus.UNREACHABLE ? UNREACHABLE_DELAY_MILLIS : SILENCE_DELAY_MILLIS);
        }
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(FenceOwner.class);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);
    /** A slow link must not keep a fence in force. */
    private static final int REVOCATION_TIMEOUT_FACTOR = 4;
    /** A voter whose process has ended needs the reports of the others anyway, so a fence costs it nothing. */
    private static final long UNREACHABLE_DELAY_MILLIS = 1000;
    /** A voter that is only paused or cut off cannot rejoin the owner of a fence while all of its witnesses are silent. */
    private static final long SILENCE_DELAY_MILLIS = 2000;
    /** A revocation takes one round trip. One that is older than this waits for a witness that is down. */
    private static final long BLOCKED_DELAY_MILLIS = 1000;

    private final ReplicaContext context;
    private final FenceWitness witness;
    private final Set<String> lostAddresses;
    private final Map<String, Peer> peersByAddress = new TreeMap<>();
    /** The fences that are no longer advertised, and that are enforced until a witness has discarded them. */
    private final List<WitnessedFence> revokedFences = new ArrayList<>();

    private @Nullable WitnessedFence advertisedFence;
    private @Nullable CompletableFuture<Object> stopPreparation;
    private long revocationMillis;
    private long updateMillis;
    /** A replica that was cut off or paused hears its peers one by one, and must not fence those that answer last. */
    private long nextFenceMillis = Long.MIN_VALUE;

    private boolean started;

    /** @param lostAddresses a live view of the nodes that an operator has declared lost */
    public FenceOwner(ReplicaContext context, FenceWitness witness, Set<String> lostAddresses) {
        this.witness = witness;
        this.context = context;
        this.lostAddresses = lostAddresses;
    }

    /** Adopts the promises of earlier incarnations. Call it before the replica takes part in Raft. */
    public void inheritFences(MemberReports reports) {
        List<WitnessedFence> fences = reports.listUnrevokedFences();
        advertisedFence = fences.isEmpty() ? null : fences.getFirst();
        revokedFences.clear();
        fences.stream().skip(1).forEach(revokedFences::add);
        revocationMillis = context.getNowMillis();
        peersByAddress.clear();
        for (String address : reports.listMissingAddresses()) {
            Peer skipped = new Peer(context, address, context.getNowMillis() - SILENCE_DELAY_MILLIS);
            skipped.failure = RpcStatus.TIMEOUT;
            peersByAddress.put(address, skipped);
        }
    }

    /** Call it once the replica is trusted. It has no effect on a partition. */
    public void start() {
        started = !context.usesNodeEpochs();
        updateMillis = context.getNowMillis();
        exchangeFences();
    }

    public boolean hasFence() {
        return advertisedFence != null || !revokedFences.isEmpty();
    }

    /** Returns true if the replica must drop the Raft messages of {@code address}. */
    public boolean excludesAddress(String address) {
        return hasFence()
                && Stream.concat(Stream.ofNullable(advertisedFence), revokedFences.stream())
                        .anyMatch(fence -> !fence.getWitnessAddressesList().contains(address));
    }

    /** Starts the revocation at once if {@code address} is a fenced member. */
    public void recordContact(String address) {
        Peer peer = peersByAddress.get(address);
        if (started && peer != null) {
            peer.heardMillis = context.getNowMillis();
            peer.failure = null;
            if (updateFence()) {
                peersByAddress.forEach(this::sendRequest);
            }
        }
    }

    /** Like {@link #recordContact}, and notes whether the sender is impaired. */
    public void recordRequest(FenceRequest request) {
        Peer peer = peersByAddress.get(request.getSender().getAddress());
        if (peer != null) {
            peer.impaired = request.getImpaired();
        }
        recordContact(request.getSender().getAddress());
    }

    /** Call it periodically. Its requests also find out which members are silent. */
    public void exchangeFences() {
        if (!started) {
            return;
        }
        updateFence();
        boolean blocked = !describeWait().isEmpty();
        revokedFences.removeIf(fence -> lostAddresses.containsAll(fence.getWitnessAddressesList())
                || fence.getWitnessAddressesList().stream().anyMatch(this::hasExited)
                || Memberships.isSoleVoter(context.getContent().getCommittedMembership(), context.self())
                || (blocked && context.host().diskTrust.isGranted(revocationMillis)));
        peersByAddress.forEach(this::sendRequest);
    }

    /** Fences every member that is impaired, or whose last call has failed. Completes, on the event loop, once that is witnessed or a call has timed out. */
    public CompletableFuture<Object> prepareStop() {
        CompletableFuture<Object> preparation = new CompletableFuture<>();
        stopPreparation = preparation;
        exchangeFences();
        finishStopPreparation();
        if (!preparation.isDone()) {
            context.loop().schedule(CALL_TIMEOUT, () -> preparation.complete(true));
        }
        return preparation;
    }

    /** Returns the fences that a clean stop stores, or the default instance. The replica must have left Raft. */
    public ControllerSeal createSeal() {
        ControllerSeal.Builder seal =
                ControllerSeal.newBuilder().addAllWitnessedFences(witness.listConfirmableFences());
        if (started) {
            if (advertisedFence != null) {
                seal.getOwnFenceBuilder().setFence(advertisedFence).setProcessId(context.host().processId);
            }
        } else if (witness.getOwnSealedFence().hasFence()) {
            // This process has been in no quorum. If it has asked a witness, that confirms the fence to no later one.
            seal.setOwnFence(witness.getOwnSealedFence());
        }
        return seal.build();
    }

    /** Returns why the replica cannot accept a member that has returned, or an empty string. */
    public String describeWait() {
        return !started || revokedFences.isEmpty() || context.getNowMillis() - revocationMillis < BLOCKED_DELAY_MILLIS
                ? ""
                : "waiting for one of " + revokedFences.getFirst().getWitnessAddressesList()
                        + " to witness the return of the other voters: start it, or run `worthwise recover --trust-disks`";
    }

    /** Returns true if the advertised fence has changed. */
    private boolean updateFence() {
        MembershipRecord membership = context.getContent().getLatestMembership();
        List<String> memberAddresses = Memberships.listAddresses(Memberships.listMembers(membership)).stream()
                .filter(address -> !address.equals(context.self().getAddress()))
                .sorted()
                .toList();
        Set<String> addresses = new TreeSet<>(memberAddresses);
        revokedFences.forEach(fence -> addresses.addAll(fence.getWitnessAddressesList()));
        peersByAddress.keySet().retainAll(addresses);
        addresses.forEach(address ->
                peersByAddress.computeIfAbsent(address, _ -> new Peer(context, address, context.getNowMillis())));
        List<String> witnessAddresses =
                memberAddresses.stream().filter(address -> !isSilent(address)).toList();
        long silentCount = membership.getVotersList().stream()
                .filter(voter -> isSilent(voter.getAddress()))
                .count();
        boolean needed = silentCount > (membership.getVotersCount() >= RestartRule.MIN_VOTER_COUNT_TO_SKIP ? 1 : 0);
        boolean possible = Memberships.isMajority(membership, address -> !isSilent(address));
        long nowMillis = context.getNowMillis();
        if (!possible || nowMillis - updateMillis > SILENCE_DELAY_MILLIS) {
            nextFenceMillis = nowMillis + SILENCE_DELAY_MILLIS;
        }
        updateMillis = nowMillis;
        WitnessedFence previous = advertisedFence;
        if (previous != null) {
            // Without a majority, a silent witness is probably restarting, and will witness the same fence again.
            List<String> previousAddresses = previous.getWitnessAddressesList();
            if (needed
                    && (possible
                            ? previousAddresses.equals(witnessAddresses)
                            : previousAddresses.containsAll(witnessAddresses))) {
                return false;
            }
            revokedFences.add(previous);
            revocationMillis = context.getNowMillis();
            advertisedFence = null;
        }
        // A restart through the witnesses of one fence must learn of every other fence that is still in force.
        boolean overlapping = revokedFences.stream()
                .noneMatch(fence -> Collections.disjoint(fence.getWitnessAddressesList(), witnessAddresses));
        if (needed && possible && overlapping && isFenceDue(membership)) {
            LOGGER.info("fencing the silent voters: {} witnesses={}", context.describeReplica(), witnessAddresses);
            advertisedFence = WitnessedFence.newBuilder()
                    .setFenceId(context.random().nextLong())
                    .setOwner(context.self())
                    .addAllWitnessAddresses(witnessAddresses)
                    .build();
        }
        return previous != null || advertisedFence != null;
    }

    private boolean hasExited(String address) {
        Peer peer = peersByAddress.get(address);
        return peer != null && peer.exitWatch.hasExited();
    }

    private boolean isSilent(String address) {
        Peer peer = peersByAddress.get(address);
        if (peer == null) {
            return false;
        }
        return stopPreparation != null
                ? peer.failure != null || peer.impaired
                : peer.failure != null && context.getNowMillis() >= peer.getSilenceStartMillis();
    }

    /**
     * Except at a clean stop, a majority must have been heard since the latest silence began. The peers of a replica that is cut off become
     * silent one by one, and with the last one as its witness it could neither revoke the fence nor observe that witness's exit.
     * Nor could it revoke the fence at a witness that only sends.
     */
    private boolean isFenceDue(MembershipRecord membership) {
        if (stopPreparation != null) {
            return true;
        }
        long silenceStartMillis = peersByAddress.entrySet().stream()
                .filter(entry -> isSilent(entry.getKey()))
                .mapToLong(entry -> entry.getValue().getSilenceStartMillis())
                .max()
                .orElse(Long.MIN_VALUE);
        return context.getNowMillis() >= nextFenceMillis
                && peersByAddress.entrySet().stream()
                        .noneMatch(entry -> entry.getValue().lastCallFailed && !isSilent(entry.getKey()))
                && Memberships.isMajority(membership, address -> {
                    Peer peer = peersByAddress.get(address);
                    // The only voter that is no peer is this replica.
                    return peer == null || peer.heardMillis >= silenceStartMillis;
                });
    }

    private void sendRequest(String address, Peer peer) {
        if (peer.calling) {
            return;
        }
        peer.calling = true;
        WitnessedFence fence = advertisedFence;
        List<WitnessedFence> discardedFences = revokedFences.stream()
                .filter(revoked -> revoked.getWitnessAddressesList().contains(address))
                .toList();
        FenceRequest.Builder request = FenceRequest.newBuilder()
                .setSender(context.self())
                .setToken(peer.token)
                .setImpaired(context.host().isImpaired())
                .setProcessId(context.host().processId)
                .setTerm(context.getContent().getTerm())
                .setLast(context.getContent().getLastPosition());
        if (fence != null) {
            request.setFence(fence);
        }
        if (witness.hasFenceOf(address)) {
            request.addAllMembers(Memberships.listMembers(context.getContent().getLatestMembership()));
        }
        Futures.handleOnLoop(
                context.getTransport()
                        .call(
                                address,
                                ConsensusMethods.EXCHANGE_FENCE,
                                request.build(),
                                CALL_TIMEOUT.multipliedBy(discardedFences.isEmpty() ? 1 : REVOCATION_TIMEOUT_FACTOR)),
                context.loop(),
                response -> {
                    peer.calling = false;
                    peer.lastCallFailed = false;
                    peer.token = response.getToken();
                    peer.exitWatch.recordResponse(response.getProcessId(), hasFence());
                    peer.witnessedFence = response.getWitnessed() ? fence : null;
                    revokedFences.removeAll(discardedFences);
                    recordContact(address);
                    if (!Objects.equals(fence, advertisedFence)) {
                        sendRequest(address, peer);
                    }
                    finishStopPreparation();
                },
                failure -> {
                    peer.calling = false;
                    peer.lastCallFailed = true;
                    // A process that is starting fails calls in other ways, and is still silent.
                    if (peer.failure != RpcStatus.UNREACHABLE) {
                        peer.failure = RpcException.fromFailure(failure).getStatus();
                    }
                    if (peer.failure == RpcStatus.UNREACHABLE) {
                        peer.exitWatch.recordUnreachable();
                    }
                });
    }

    private void finishStopPreparation() {
        WitnessedFence fence = advertisedFence;
        if (stopPreparation != null
                && (!started
                        || fence == null
                        || peersByAddress.values().stream()
                                        .filter(peer -> Objects.equals(fence, peer.witnessedFence))
                                        .count()
                                == fence.getWitnessAddressesCount())) {
            stopPreparation.complete(true);
        }
    }
}
