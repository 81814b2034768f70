package com.worthwise.consensus.replica;

import com.worthwise.consensus.message.Member;
import com.worthwise.consensus.message.RaftEnvelope;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Sends a replica's Raft messages, and filters out those from or for an earlier incarnation. Confined to the replica's
 * event loop.
 *
 * <p>Each replica draws a nonce for each peer and accepts only messages that echo it. It draws new nonces when it starts,
 * and a new one for a peer that is starting. An earlier incarnation has ended by then, so it never learns that nonce.
 *
 * <p>A starting replica asks its peers at different times. A response that it has forgotten must not form a quorum with
 * one that a peer sends after its report. So that peer changes its generation, and a replica that sees the change draws
 * all nonces again and discards the responses that it has counted.
 */
public final class PeerLinks {
    private static final class Link {
        final Member peer;
        long expectedNonce;
        long peerNonce;
        long peerGeneration;
        long rejectionMillis = Long.MIN_VALUE;
        RaftEnvelope.@Nullable Builder lastElectionRequest;

        Link(Member peer, long expectedNonce) {
            this.peer = peer;
            this.expectedNonce = expectedNonce;
        }
    }

    private final ReplicaContext context;
    private final Map<Long, Link> linksByReplicaId = new HashMap<>();
    private final Map<Long, Long> incarnationsByReplicaId = new HashMap<>();
    private long generation;

    public PeerLinks(ReplicaContext context) {
        this.context = context;
        this.generation = drawToken();
    }

    /** Sends a leader's messages at once, in parallel with its fsync, and any other message after the fsync. */
    public void sendEnvelope(Member peer, RaftEnvelope.Builder builder) {
        Link link = getLink(peer);
        if (builder.hasPreVoteRequest() || builder.hasVoteRequest() || builder.hasTriggerElection()) {
            link.lastElectionRequest = builder;
        }
        RaftEnvelope envelope = builder.setGroupId(context.groupId())
                .setSender(context.self())
                .setRecipientId(peer.getReplicaId())
                .setRecipientNonce(link.peerNonce)
                .setSenderNonce(link.expectedNonce)
                .setGeneration(generation)
                .setNodeEpoch(context.host().epochs.getEpoch())
                .build();
        Runnable send = () -> context.host().outbox.sendEnvelope(peer.getAddress(), envelope);
        if (envelope.hasAppendRequest() || envelope.hasTriggerElection()) {
            send.run();
        } else {
            context.log().runWhenDurable(send);
        }
    }

    /** Call it first. Returns false for a rejection, and for a message that it rejects because the sender is fenced. */
    public boolean checkFence(RaftEnvelope envelope) {
        if (envelope.hasFencedEpoch()) {
            context.host().epochs.registerAbove(envelope.getFencedEpoch());
            return false;
        }
        long fencedEpoch =
                context.getContent().getFencedEpoch(envelope.getSender().getReplicaId());
        if (envelope.getNodeEpoch() > fencedEpoch) {
            return true;
        }
        getLink(envelope.getSender()).rejectionMillis = context.getNowMillis();
        sendEnvelope(envelope.getSender(), RaftEnvelope.newBuilder().setFencedEpoch(fencedEpoch));
        return false;
    }

    /** Returns true if a fence has rejected a message of {@code peer} in the last {@code periodMillis}. */
    public boolean isRejectedWithin(Member peer, long periodMillis) {
        Link link = linksByReplicaId.get(peer.getReplicaId());
        return link != null && link.rejectionMillis > context.getNowMillis() - periodMillis;
    }

    /**
     * Call it before {@link #acceptEnvelope}. Returns true if the sender's generation has changed. The caller must then
     * discard the acknowledgments and votes that it has counted.
     */
    public boolean updateGeneration(RaftEnvelope envelope) {
        Link link = getLink(envelope.getSender());
        if (link.peerGeneration == envelope.getGeneration()) {
            return false;
        }
        link.peerGeneration = envelope.getGeneration();
        linksByReplicaId.values().forEach(other -> other.expectedNonce = drawToken());
        return true;
    }

    /**
     * Returns true if {@code envelope} has the right nonce or announces one. Otherwise it tells the sender the right one.
     */
    public boolean acceptEnvelope(RaftEnvelope envelope) {
        Link link = getLink(envelope.getSender());
        if (envelope.getBodyCase() == RaftEnvelope.BodyCase.BODY_NOT_SET) {
            boolean changed = link.peerNonce != envelope.getSenderNonce();
            link.peerNonce = envelope.getSenderNonce();
            if (changed) {
                resendElectionRequest(link);
            }
            return changed;
        }
        if (envelope.getRecipientNonce() != link.expectedNonce) {
            sendEnvelope(link.peer, RaftEnvelope.newBuilder());
            return false;
        }
        link.peerNonce = envelope.getSenderNonce();
        return true;
    }

    /** Call it before reporting to a replica that asks under the restart rule. */
    public void ignoreEarlierIncarnations(long replicaId, long incarnation) {
        linksByReplicaId.remove(replicaId);
        Long previousIncarnation = incarnationsByReplicaId.put(replicaId, incarnation);
        if (previousIncarnation == null || previousIncarnation != incarnation) {
            generation = drawToken();
        }
    }

    public void resendElectionRequests() {
        linksByReplicaId.values().forEach(this::resendElectionRequest);
    }

    public void clearElectionRequests() {
        linksByReplicaId.values().forEach(link -> link.lastElectionRequest = null);
    }

    private void resendElectionRequest(Link link) {
        if (link.lastElectionRequest != null) {
            sendEnvelope(link.peer, link.lastElectionRequest);
        }
    }

    private Link getLink(Member peer) {
        return linksByReplicaId.computeIfAbsent(peer.getReplicaId(), _ -> new Link(peer, drawToken()));
    }

    /** Returns a random value other than 0. */
    private long drawToken() {
        return context.random().nextLong() | 1;
    }
}
