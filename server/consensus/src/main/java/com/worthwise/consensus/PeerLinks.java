package com.worthwise.consensus;

import com.worthwise.consensus.MicroRaftModels.Endpoint;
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
 */
final class PeerLinks {
    private static final class Link {
        long expectedNonce;
        long peerNonce;
        RaftEnvelope.@Nullable Builder lastElectionRequest;
    }

    private final ReplicaContext context;
    private final Map<Long, Link> linksByReplicaId = new HashMap<>();

    PeerLinks(ReplicaContext context) {
        this.context = context;
    }

    /** Sends an append request at once, in parallel with the leader's fsync, and any other message after the fsync. */
    void sendEnvelope(Endpoint peer, RaftEnvelope.Builder builder) {
        Link link = getLink(peer.replicaId());
        if (builder.hasPreVoteRequest() || builder.hasVoteRequest() || builder.hasTriggerElection()) {
            link.lastElectionRequest = builder;
        }
        RaftEnvelope envelope = builder.setGroupId(context.groupId())
                .setSender(context.self())
                .setRecipientId(peer.replicaId())
                .setRecipientNonce(link.peerNonce)
                .setSenderNonce(link.expectedNonce)
                .build();
        Runnable send = () -> context.getTransport().send(peer.address(), ConsensusMethods.RAFT_MESSAGE, envelope);
        if (envelope.hasAppendRequest()) {
            send.run();
        } else {
            context.log().runWhenDurable(send);
        }
    }

    /**
     * Returns true if {@code envelope} has the right nonce or announces one. Otherwise it tells the sender the right one.
     */
    boolean acceptEnvelope(RaftEnvelope envelope) {
        Endpoint sender = MicroRaftModels.toEndpoint(envelope.getSender());
        Link link = getLink(sender.replicaId());
        if (envelope.getBodyCase() == RaftEnvelope.BodyCase.BODY_NOT_SET) {
            boolean changed = link.peerNonce != envelope.getSenderNonce();
            link.peerNonce = envelope.getSenderNonce();
            if (changed && link.lastElectionRequest != null) {
                sendEnvelope(sender, link.lastElectionRequest);
            }
            return changed;
        }
        if (envelope.getRecipientNonce() != link.expectedNonce) {
            sendEnvelope(sender, RaftEnvelope.newBuilder());
            return false;
        }
        link.peerNonce = envelope.getSenderNonce();
        return true;
    }

    void ignoreEarlierIncarnations(long replicaId) {
        linksByReplicaId.remove(replicaId);
    }

    private Link getLink(long replicaId) {
        return linksByReplicaId.computeIfAbsent(replicaId, _ -> {
            Link link = new Link();
            link.expectedNonce = context.random().nextLong() | 1;
            return link;
        });
    }
}
