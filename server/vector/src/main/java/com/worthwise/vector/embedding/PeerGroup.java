package com.worthwise.vector.embedding;

import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.StoreReplicaStatus;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.store.ReplicaHandle;
import com.worthwise.vector.message.PullVectorsRequest;
import com.worthwise.vector.message.PullVectorsResponse;
import com.worthwise.vector.pending.PendingChunk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The other replicas that can hold this replica's vectors, and whether this replica may embed. It runs on the
 * replica's loop.
 *
 * <p>A new or restarted owner first probes every peer. The probe stops the peer's own embedding and returns its
 * applied version, and the owner embeds a chunk at or below that version only after the peers turn out to lack it. A
 * replica that is not the owner embeds only while no peer ahead of it, in the order owner first, does.
 * It keeps probing those peers, and an owner that hears of the substitution takes over again.
 *
 * <p>A replica whose node cannot use the embedder acts as a follower for as long as a peer can substitute for it.
 */
final class PeerGroup {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerGroup.class);

    private static final Duration PROBE_INTERVAL = Duration.ofMillis(250);
    private static final Duration PAUSE_MARGIN = Duration.ofSeconds(1);
    private static final long NEVER = Long.MAX_VALUE;

    /** What this replica does about a chunk that no peer has. */
    enum Mode {
        OWNER,
        FOLLOWER,
        /** A follower that embeds because its owner is silent. */
        SUBSTITUTE,
        RETIRED
    }

    private final EmbeddingContext context;
    private final ReplicaHandle replica;
    private final Clock clock;
    private final Runnable changeListener;

    private List<Peer> peers = List.of();
    private Mode mode = Mode.FOLLOWER;
    private long generation = 1;
    private long fencingEpoch;
    private long peerAppliedVersion;
    private long substitutionVersion;
    private long reclaimedVersion;
    private long ownerSilentSinceMillis = NEVER;
    private long ownerActiveMillis = Long.MIN_VALUE;
    private long lastPullGeneration;

    /** The applied version when the node's embedder began to fail, or {@link #NEVER} while it works. */
    private long outageVersion = NEVER;

    /** {@code changeListener} runs when the mode has changed or a peer's state may allow more work. */
    PeerGroup(EmbeddingContext context, ReplicaHandle replica, Runnable changeListener) {
        this.context = context;
        this.replica = replica;
        this.clock = context.node().environment().getClock();
        this.changeListener = changeListener;
    }

    Mode getMode() {
        return mode;
    }

    /** Returns a number that changes with the mode, which invalidates earlier checks of the peers. */
    long getGeneration() {
        return generation;
    }

    boolean isEmbedding() {
        return mode == Mode.OWNER || mode == Mode.SUBSTITUTE;
    }

    /** Returns true if an owner has yet to hear from a peer that may still be embedding. */
    boolean isTakingOver() {
        if (mode == Mode.OWNER) {
            for (Peer peer : peers) {
                if (peer.awaitingProbe && !hasTimedOut(peer)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns true if an owner has yet to apply changes whose vectors its peers may have. */
    boolean isBehindPeers() {
        return mode == Mode.OWNER && replica.getAppliedVersion() < peerAppliedVersion;
    }

    boolean mayEmbedChunk(PendingChunk chunk) {
        return isEmbedding()
                && (chunk.getPeerCheckGeneration() == generation
                        || (mode == Mode.OWNER
                                && !chunk.isRetry()
                                && chunk.getAge().version() > peerAppliedVersion
                                && !isTakingOver()));
    }

    /** Returns true if this replica is the owner, and leaves its work to a peer because its own embedder fails. */
    boolean hasHandedOver() {
        return mode == Mode.FOLLOWER && outageVersion != NEVER && replica.isOwner();
    }

    void recordPulledVector() {
        lastPullGeneration = generation;
    }

    /** Returns true if a peer has supplied a vector since the last change of mode, which shows that its embedder works. */
    boolean hasPulledVector() {
        return lastPullGeneration == generation;
    }

    /** Returns true if this replica would embed in place of a peer. */
    boolean canSubstitute() {
        return mode != Mode.RETIRED && !isEmbedderFailing() && isEligibleToEmbed();
    }

    boolean isEmbedderFailing() {
        return context.scheduler().isFailing();
    }

    /** Returns the peers to ask for vectors, in order. */
    List<Peer> selectSources() {
        if (mode == Mode.FOLLOWER && ownerSilentSinceMillis == NEVER && !peers.isEmpty() && peers.getFirst().ahead) {
            return peers.getFirst().isReachable() ? List.of(peers.getFirst()) : List.of();
        }
        return peers.stream().filter(Peer::isReachable).toList();
    }

    /** Returns true if every peer that is not among {@code answeredPeers} has been unreachable for the timeout. */
    boolean haveOthersTimedOut(List<Peer> answeredPeers) {
        return peers.stream().allMatch(peer -> answeredPeers.contains(peer) || hasTimedOut(peer));
    }

    /** Reads the shard table again. */
    void updatePeers() {
        List<Replica> ordered = new ArrayList<>();
        addReplicas(ordered, replica.isTransitionTarget() ? replica.getSourceShard() : null);
        addReplicas(ordered, replica.getShard());
        addReplicas(ordered, replica.getSourceShard());
        List<Peer> updated = new ArrayList<>();
        boolean ahead = true;
        for (Replica member : ordered) {
            if (member.getReplicaId() == replica.getReplicaId()) {
                ahead = false;
                continue;
            }
            Peer peer = peers.stream()
                    .filter(known -> known.replica.equals(member))
                    .findFirst()
                    .orElseGet(() -> new Peer(member));
            peer.ahead = ahead;
            updated.add(peer);
        }
        boolean ownerChanged =
                !peers.isEmpty() && !updated.isEmpty() && !peers.getFirst().equals(updated.getFirst());
        peers = updated;
        if (ownerChanged) {
            ownerSilentSinceMillis = NEVER;
        }
        if (!isEmbedderFailing()) {
            outageVersion = NEVER;
        } else if (outageVersion == NEVER) {
            outageVersion = replica.getAppliedVersion();
            peers.forEach(peer -> peer.canSubstitute = false);
        }
        if (isSeekingSubstitute()) {
            peers.forEach(this::scheduleProbe);
        }
        if (replica.getState() == StoreReplicaStatus.State.RETIRED) {
            changeMode(Mode.RETIRED);
        } else if (hasBetterPeer()) {
            changeMode(Mode.FOLLOWER);
        } else if (replica.isOwner() && replica.getShard().getEpoch() >= fencingEpoch) {
            changeMode(Mode.OWNER);
        } else if (mode != Mode.SUBSTITUTE || ownerChanged) {
            changeMode(Mode.FOLLOWER);
        }
        changeListener.run();
    }

    /** Reacts to a caller that is the owner, or that has been embedding in place of this replica. */
    void learnCallerRole(PullVectorsRequest request) {
        if (request.getOwnerEpoch() > 0) {
            yieldToOwner(request.getOwnerEpoch());
        }
        // An owner that cannot follow the log leaves the work with the substitute.
        long version = request.getSubstitutionVersion();
        if (mode == Mode.OWNER && version > reclaimedVersion && version <= replica.getAppliedVersion()) {
            reclaimedVersion = version;
            enterMode(Mode.OWNER);
        }
    }

    /** Stops embedding in favor of a peer that is the owner at {@code ownerEpoch}, unless that epoch is outdated. */
    private void yieldToOwner(long ownerEpoch) {
        long ownEpoch = replica.getShard().getEpoch();
        if (ownerEpoch >= ownEpoch && mode != Mode.RETIRED && !(mode == Mode.OWNER && ownerEpoch == ownEpoch)) {
            fencingEpoch = Math.max(fencingEpoch, ownerEpoch);
            ownerSilentSinceMillis = NEVER;
            changeMode(Mode.FOLLOWER);
        }
    }

    /** Records whether a pull that began at {@code startMillis} found a peer ahead that embeds and applies changes. */
    void recordOwnerActivity(boolean active, long startMillis) {
        if (mode != Mode.FOLLOWER && mode != Mode.SUBSTITUTE) {
            return;
        }
        if (active) {
            ownerActiveMillis = clock.getMonotonicMillis();
            ownerSilentSinceMillis = NEVER;
            changeMode(Mode.FOLLOWER);
            return;
        }
        long nowMillis = clock.getMonotonicMillis();
        if (nowMillis - startMillis
                > peers.size() * context.ownerTimeout().plus(PAUSE_MARGIN).toMillis()) {
            // The pull outlasted its timeouts, so this process was paused, and the owner may have answered.
            ownerActiveMillis = nowMillis;
        }
        // Pulls overlap, so this one can have begun before another saw the owner advance.
        ownerSilentSinceMillis = Math.min(ownerSilentSinceMillis, Math.max(startMillis, ownerActiveMillis));
        // A reachable peer ahead gets the first chance to substitute, so that only one replica does.
        long turnCount = 1
                + peers.stream()
                        .skip(1)
                        .filter(peer -> peer.ahead && peer.isReachable())
                        .count();
        // An owner that hands its work over is not waited for.
        boolean handedOver = !peers.isEmpty() && peers.getFirst().hasHandedOver();
        long timeoutMillis =
                (turnCount - (handedOver ? 1 : 0)) * context.ownerTimeout().toMillis();
        if (mode == Mode.FOLLOWER
                && isEligibleToEmbed()
                && !hasBetterPeer()
                && clock.getMonotonicMillis() - ownerSilentSinceMillis >= timeoutMillis) {
            context.metrics().ownerTimeouts.increment(handedOver ? 0 : 1);
            substitutionVersion = replica.getAppliedVersion();
            changeMode(Mode.SUBSTITUTE);
        }
    }

    private boolean isEligibleToEmbed() {
        return replica.hasCaughtUp()
                && replica.getShard().getEpoch() >= fencingEpoch
                && peers.stream().noneMatch(peer -> peer.modelMismatched);
    }

    /** Returns true if this node's embedder fails, and a peer can embed the chunks instead. */
    private boolean hasBetterPeer() {
        return outageVersion != NEVER && peers.stream().anyMatch(peer -> peer.canSubstitute);
    }

    private boolean isSeekingSubstitute() {
        return outageVersion != NEVER && (replica.isOwner() || mode == Mode.SUBSTITUTE);
    }

    private void recordSubstitute(Peer peer, boolean canSubstitute) {
        if (peer.canSubstitute != canSubstitute) {
            peer.canSubstitute = canSubstitute;
            updatePeers();
        }
    }

    /** Sends {@code request} to {@code peer}. {@code callback} runs on the loop, with null if the call failed. */
    void callPeer(
            Peer peer,
            PullVectorsRequest.Builder request,
            boolean batched,
            Consumer<@Nullable PullVectorsResponse> callback) {
        request.setReplicaId(peer.replica.getReplicaId())
                .setSubstitutionVersion(mode == Mode.SUBSTITUTE ? substitutionVersion : 0)
                .setModelIdentity(context.model().description());
        long startMillis = clock.getMonotonicMillis();
        String address = peer.replica.getAddress();
        Futures.handleOnLoop(
                batched
                        ? context.pullBatcher().sendInBatch(address, request.build())
                        : context.pullBatcher().sendAlone(address, request.build()),
                replica.getLoop(),
                response -> {
                    peer.failingSinceMillis = NEVER;
                    peer.modelMismatched = false;
                    peer.embedding = response.getEmbedding();
                    peer.embedderFailing = response.getEmbedderFailing();
                    // A peer that has not applied the waiting chunks cannot embed them.
                    recordSubstitute(
                            peer, response.getCanSubstitute() && response.getAppliedVersion() >= outageVersion);
                    callback.accept(response);
                },
                failure -> {
                    recordFailure(peer, RpcException.fromFailure(failure), startMillis);
                    callback.accept(null);
                });
    }

    private void recordFailure(Peer peer, RpcException failure, long startMillis) {
        if (failure.getStatus() == RpcStatus.REJECTED && !peer.modelMismatched) {
            peer.modelMismatched = true;
            LOGGER.error(
                    "embedding is suspended: replicaId={} peer={} {}",
                    replica.getReplicaId(),
                    peer.replica.getAddress(),
                    failure.getMessage());
        }
        peer.failingSinceMillis = Math.min(peer.failingSinceMillis, startMillis);
        recordSubstitute(peer, false);
        scheduleProbe(peer);
    }

    /** Probes {@code peer} soon if it is unreachable, owes an answer, may want its work back, or may be needed as a substitute. */
    private void scheduleProbe(Peer peer) {
        if (!peer.probeScheduled) {
            peer.probeScheduled = true;
            replica.getLoop().schedule(PROBE_INTERVAL, () -> {
                peer.probeScheduled = false;
                boolean due = peer.awaitingProbe
                        || !peer.isReachable()
                        || (mode == Mode.SUBSTITUTE && peer.ahead)
                        || isSeekingSubstitute();
                if (due && peers.contains(peer) && mode != Mode.RETIRED) {
                    probePeer(peer);
                }
            });
        }
    }

    private void probePeer(Peer peer) {
        long probeGeneration = generation;
        long ownerEpoch = mode == Mode.OWNER ? replica.getShard().getEpoch() : 0;
        callPeer(peer, PullVectorsRequest.newBuilder().setOwnerEpoch(ownerEpoch), false, response -> {
            if (response != null && probeGeneration == generation && mode == Mode.OWNER) {
                peer.awaitingProbe = false;
                peerAppliedVersion = Math.max(peerAppliedVersion, response.getAppliedVersion());
            }
            if (mode == Mode.SUBSTITUTE || isSeekingSubstitute()) {
                scheduleProbe(peer);
            }
            changeListener.run();
        });
    }

    private void changeMode(Mode newMode) {
        if (newMode != mode) {
            enterMode(newMode);
        }
    }

    private void enterMode(Mode newMode) {
        LOGGER.info("embedding mode changed: replicaId={} from={} to={}", replica.getReplicaId(), mode, newMode);
        mode = newMode;
        generation++;
        for (Peer peer : peers) {
            peer.awaitingProbe = mode == Mode.OWNER;
            if (mode == Mode.OWNER) {
                ownerSilentSinceMillis = NEVER;
                probePeer(peer);
            } else if (mode == Mode.SUBSTITUTE) {
                scheduleProbe(peer);
            }
        }
        changeListener.run();
    }

    private boolean hasTimedOut(Peer peer) {
        return !peer.isReachable()
                && !peer.modelMismatched
                && clock.getMonotonicMillis() - peer.failingSinceMillis
                        >= context.ownerTimeout().toMillis();
    }

    private static void addReplicas(List<Replica> ordered, @Nullable ShardDescriptor shard) {
        if (shard != null) {
            shard.getReplicasList().stream()
                    .sorted(Comparator.comparing(member -> member.getReplicaId() != shard.getOwnerReplicaId()))
                    .filter(member -> !ordered.contains(member))
                    .forEach(ordered::add);
        }
    }

    /** What this replica knows of one other. */
    static final class Peer {
        private final Replica replica;
        private boolean ahead;
        private boolean embedding;
        private boolean embedderFailing;
        private boolean canSubstitute;
        private boolean awaitingProbe;
        private boolean probeScheduled;
        private boolean modelMismatched;
        private long failingSinceMillis = NEVER;
        private long appliedVersion;

        private Peer(Replica replica) {
            this.replica = replica;
        }

        /** Returns true if {@code response} shows that this peer is ahead and will embed a chunk of {@code version}. */
        boolean recordProgress(PullVectorsResponse response, long version) {
            boolean applying = response.getAppliedVersion() >= version || response.getAppliedVersion() > appliedVersion;
            appliedVersion = response.getAppliedVersion();
            return ahead && applying && response.getEmbedding();
        }

        private boolean hasHandedOver() {
            return ahead && isReachable() && embedderFailing && !embedding;
        }

        private boolean isReachable() {
            return failingSinceMillis == NEVER;
        }
    }
}
