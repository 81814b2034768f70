package com.worthwise.consensus.microraft;

import com.worthwise.consensus.message.LogPosition;
import com.worthwise.consensus.message.Member;
import com.worthwise.consensus.message.MembershipRecord;
import com.worthwise.consensus.message.RaftEnvelope;
import com.worthwise.consensus.replica.LogContent;
import com.worthwise.consensus.replica.Memberships;
import com.worthwise.consensus.replica.PeerContacts;
import com.worthwise.consensus.replica.ReplicaContext;
import com.worthwise.consensus.wal.Positions;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.timing.RetryPolicy;
import io.microraft.RaftEndpoint;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a replica campaigns. It replaces MicroRaft's timers, whose periods are whole seconds and whose delays never
 * grow. Confined to the replica's event loop.
 */
public final class Elections {
    private static final long FIRST_CAMPAIGN_DELAY_MILLIS = 3;
    /** Voters that lose their leader at the same moment campaign this far apart, so that they do not split the vote. */
    private static final long STAGGER_MILLIS = 30;

    /** An impaired node leads only if no other is elected in this time. */
    private static final long IMPAIRED_DELAY_MILLIS = 1000;

    private static final RetryPolicy RETRY_POLICY = RetryPolicy.ofMillis(100, 3200);

    private final ReplicaContext context;
    private final RaftNodeImpl node;
    private final RaftState state;
    private final PeerContacts contacts;
    private final StickinessClock clock;
    private final Consumer<Runnable> taskRunner;
    private final Map<Long, RaftEnvelope> votesByReplicaId = new TreeMap<>();
    private EventLoop.@Nullable ScheduledTask timer;
    private int lastTermWithLeader;
    private boolean campaignsAllowed = true;

    /** {@code taskRunner} runs a task that calls into {@code node}. */
    public Elections(
            ReplicaContext context,
            RaftNodeImpl node,
            PeerContacts contacts,
            StickinessClock clock,
            Consumer<Runnable> taskRunner) {
        this.context = context;
        this.node = node;
        this.state = node.state();
        this.contacts = contacts;
        this.clock = clock;
        this.taskRunner = taskRunner;
        this.lastTermWithLeader = state.term();
    }

    /** Returns false for a replica that is fenced or not a voter. MicroRaft would let a removed one count its own vote. */
    boolean canCampaign() {
        return campaignsAllowed
                && context.host().epochs.getEpoch() > context.getOwnFencedEpoch()
                && context.getContent().getLatestMembership().getVotersList().contains(context.self());
    }

    public void forbidCampaigns() {
        campaignsAllowed = false;
    }

    void recordLeaderKnown() {
        lastTermWithLeader = state.term();
        cancelTimer();
    }

    /** Forgets the leader, or steps down as one, and campaigns shortly unless a campaign is running. */
    void abandonLeader() {
        RaftEndpoint formerLeader = state.leader();
        if (state.role() == RaftRole.LEADER) {
            node.toFollower(state.term());
        } else if (formerLeader != null) {
            node.leader(null);
        }
        clock.expireLeaderHeartbeat();
        contacts.recordLeaderContact();
        if (timer == null) {
            List<Member> rivals = context.getContent().getLatestMembership().getVotersList().stream()
                    .filter(voter -> !MicroRaftModels.toEndpoint(voter).equals(formerLeader))
                    .toList();
            // The order rotates with the group, so that one node does not win every election.
            long rank = Math.floorMod(rivals.indexOf(context.self()) + context.groupId(), Math.max(1, rivals.size()));
            long delayMillis = state.term() == lastTermWithLeader
                    ? FIRST_CAMPAIGN_DELAY_MILLIS + STAGGER_MILLIS * rank
                    : drawRetryDelayMillis();
            scheduleCampaign(delayMillis);
        }
    }

    /** MicroRaft cannot discard a vote that it has counted, so it gets the granted votes only once they are a majority. */
    void handleVoteResponse(RaftEnvelope response) {
        if (!response.getVoteGranted()) {
            node.handle(MicroRaftMessages.toMessage(response));
            return;
        }
        List<Member> voters = context.getContent().getLatestMembership().getVotersList();
        if (response.getTerm() != state.term() || !voters.contains(response.getSender())) {
            return;
        }
        votesByReplicaId.values().removeIf(vote -> vote.getTerm() != state.term());
        votesByReplicaId.put(response.getSender().getReplicaId(), response);
        if (votesByReplicaId.size() + 1 > voters.size() / 2) {
            votesByReplicaId.values().forEach(vote -> node.handle(MicroRaftMessages.toMessage(vote)));
            votesByReplicaId.clear();
        }
    }

    /**
     * Returns a vote or pre-vote {@code request} that MicroRaft judges as if this log ended before this replica's
     * uncommitted removal. The replica cannot campaign, and is in no quorum of the entries from that one on.
     */
    RaftEnvelope disregardOwnRemoval(RaftEnvelope request) {
        LogContent content = context.getContent();
        LogPosition candidateLast =
                request.hasVoteRequest() ? request.getVoteRequest().getLast() : request.getPreVoteRequest();
        for (MembershipRecord membership : content.listUncommittedMemberships()) {
            long previousIndex = membership.getPosition().getIndex() - 1;
            if (!Memberships.isMember(membership, context.self())
                    && Memberships.isMember(content.getMembershipAt(previousIndex), context.self())
                    && !Positions.isAfter(content.getPositionAt(previousIndex), candidateLast)) {
                RaftEnvelope.Builder adjusted = request.toBuilder();
                if (request.hasVoteRequest()) {
                    adjusted.getVoteRequestBuilder().setLast(content.getLastPosition());
                } else {
                    adjusted.setPreVoteRequest(content.getLastPosition());
                }
                return adjusted.build();
            }
        }
        return request;
    }

    void discardVotes(LongPredicate replicaIds) {
        votesByReplicaId.keySet().removeIf(replicaIds::test);
    }

    /** Restarts the timer after this replica asked for votes or granted one. */
    void scheduleRetry() {
        scheduleCampaign(drawRetryDelayMillis());
    }

    void cancelTimer() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }

    /** The delay doubles with each term that elected nobody, so slow disks or busy cores cannot cause a livelock. */
    private long drawRetryDelayMillis() {
        long minimumMillis =
                RETRY_POLICY.getDelay(1L + state.term() - lastTermWithLeader).toMillis();
        return minimumMillis + context.random().nextLong(minimumMillis);
    }

    private void scheduleCampaign(long delayMillis) {
        cancelTimer();
        long impairedMillis = context.host().isImpaired()
                        && context.getContent().getLatestMembership().getVotersCount() > 1
                ? IMPAIRED_DELAY_MILLIS
                : 0;
        timer = context.loop()
                .schedule(
                        Duration.ofMillis(delayMillis + impairedMillis), () -> taskRunner.accept(this::startCampaign));
    }

    private void startCampaign() {
        timer = null;
        if (state.leader() != null || !canCampaign()) {
            return;
        }
        clock.expireLeaderHeartbeat();
        if (state.role() == RaftRole.CANDIDATE) {
            // Back to the pre-vote: a candidate that is cut off must not raise its term again and again.
            node.toFollower(state.term());
        }
        MembershipRecord membership = context.getContent().getLatestMembership();
        if (Memberships.isSoleVoter(membership, context.self())) {
            node.toSingletonLeader();
        } else {
            node.runPreVote();
        }
    }
}
