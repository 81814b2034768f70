package com.worthwise.consensus.microraft;

import com.worthwise.consensus.message.LogPosition;
import com.worthwise.consensus.message.Member;
import com.worthwise.consensus.message.RaftEnvelope;
import com.worthwise.consensus.microraft.MicroRaftModels.Endpoint;
import com.worthwise.consensus.replica.LogContent;
import com.worthwise.consensus.replica.Memberships;
import com.worthwise.consensus.replica.PeerContacts;
import com.worthwise.consensus.replica.PeerLinks;
import com.worthwise.consensus.replica.ReadBarrier;
import com.worthwise.consensus.replica.ReplicaContext;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of log replication, around MicroRaft's: an asynchronous fsync, fast
 * backtracking and the progress of each member. Confined to the replica's event loop.
 */
public final class Replication {
    public static final int MAX_BATCH_BYTES = 4 << 20;

    private final ReplicaContext context;
    private final RaftNodeImpl node;
    private final RaftState state;
    private final PeerContacts contacts;
    private final Consumer<Runnable> taskRunner;
    private final AppendSender sender;
    private long commitIndexAtLastHeartbeat;
    private long caughtUpIndex;
    private boolean awaitingSync;

    /** {@code taskRunner} runs a task that calls into {@code node}. */
    Replication(
            ReplicaContext context,
            RaftNodeImpl node,
            PeerLinks links,
            PeerContacts contacts,
            ReadBarrier readBarrier,
            Consumer<Runnable> taskRunner) {
        this.context = context;
        this.node = node;
        this.state = node.state();
        this.sender = new AppendSender(context, links, contacts, readBarrier, this::createAppendRequest, taskRunner);
        this.contacts = contacts;
        this.taskRunner = taskRunner;
    }

    void offerAppendRequest(Endpoint follower, RaftEnvelope.Builder envelope, int entryCount) {
        LogContent content = context.getContent();
        LogPosition previous = content.findPositionBeforeEntries();
        int offeredCount = entryCount;
        // MicroRaft offers the snapshot unless it also has the entry before the next, which a log that was idle has
        // freed.
        if (envelope.getAppendRequest().getLowestPreviousIndex() != 0
                && previous != null
                && previous.getIndex() + 1
                        == state.leaderState().getFollowerState(follower).nextIndex()) {
            envelope.getAppendRequestBuilder()
                    .setPrevious(previous)
                    .setCommitIndex(previous.getIndex())
                    .clearLowestPreviousIndex();
            offeredCount = 1;
        }
        if (!sender.offerRequest(follower.toMember(), envelope, offeredCount)) {
            // MicroRaft would wait for a response before it creates the request again.
            state.leaderState().getFollowerState(follower).resetRequestBackoff();
        }
    }

    void sendDeferredRequests() {
        if (state.leaderState() != null) {
            sender.sendDeferredRequests();
        }
    }

    void handleSuccess(RaftEnvelope envelope) {
        Endpoint endpoint = MicroRaftModels.toEndpoint(envelope.getSender());
        FollowerState follower = findFollower(endpoint);
        if (follower == null || envelope.getTerm() != state.term()) {
            return;
        }
        contacts.recordFollowerContact(endpoint.address());
        sender.recordSuccess(envelope);
        if (envelope.getAppendSuccess().getLastIndex() > follower.matchIndex()) {
            // MicroRaft would keep waiting for the reply to its latest resend.
            follower.resetRequestBackoff();
        }
        updateDurableIndex();
        node.handle(MicroRaftMessages.toMessage(envelope));
        if (follower.nextIndex() <= context.getContent().getLastIndex()) {
            node.sendAppendEntriesRequest(endpoint);
        }
        if (follower.matchIndex() > state.commitIndex()) {
            commitWhenDurable();
        }
    }

    /** MicroRaft steps back one entry per round trip, so this first moves it to just after the follower's hint. */
    void handleFailure(RaftEnvelope envelope) {
        FollowerState follower = findFollower(MicroRaftModels.toEndpoint(envelope.getSender()));
        if (follower == null) {
            return;
        }
        RaftEnvelope.AppendFailure failure = envelope.getAppendFailure();
        RaftEnvelope.Builder adjusted = envelope.toBuilder();
        if (envelope.getTerm() == state.term() && failure.getRejectedNextIndex() == follower.nextIndex()) {
            contacts.recordFollowerContact(envelope.getSender().getAddress());
            long nextIndex =
                    Math.min(follower.nextIndex(), Math.max(failure.getHintIndex(), follower.matchIndex()) + 2);
            follower.nextIndex(nextIndex);
            adjusted.getAppendFailureBuilder().setRejectedNextIndex(nextIndex);
        }
        node.handle(MicroRaftMessages.toMessage(adjusted.build()));
    }

    /** Tries to commit now, and again after the leader's own fsync if that is outstanding. */
    void commitWhenDurable() {
        if (state.leaderState() == null) {
            return;
        }
        boolean allDurable = updateDurableIndex();
        node.tryAdvanceCommitIndex();
        if (!allDurable && !awaitingSync) {
            awaitingSync = true;
            context.log()
                    .runWhenDurable(() -> context.loop()
                            .execute(() -> taskRunner.accept(() -> {
                                awaitingSync = false;
                                commitWhenDurable();
                            })));
        }
    }

    /** Sends to {@code member} now, since it has dropped or missed the last request. */
    public void resendAppendRequest(Member member) {
        Endpoint follower = MicroRaftModels.toEndpoint(member);
        FollowerState followerState = findFollower(follower);
        if (followerState != null) {
            sender.forgetFollower(member);
            followerState.resetRequestBackoff();
            node.sendAppendEntriesRequest(follower);
        }
    }

    void resendAppendRequests() {
        listOtherMembers().forEach(this::resendAppendRequest);
    }

    /** Forgets what the replicas in {@code replicaIds} acknowledged. MicroRaft never lowers a match index by itself. */
    void forgetProgress(LongPredicate replicaIds) {
        for (Member member : listOtherMembers()) {
            FollowerState follower = findFollower(MicroRaftModels.toEndpoint(member));
            if (follower != null && replicaIds.test(member.getReplicaId())) {
                follower.matchIndex(0);
                follower.nextIndex(context.getContent().getLastIndex() + 1);
                contacts.setReplicatedIndex(0);
            }
        }
    }

    /** Repeats the commit index where a message was lost, and updates the progress of the members. */
    void sendHeartbeats() {
        sender.repeatLostCommits(commitIndexAtLastHeartbeat);
        node.broadcastAppendEntriesRequest();
        caughtUpIndex = commitIndexAtLastHeartbeat;
        commitIndexAtLastHeartbeat = state.commitIndex();
        long replicatedIndex = state.commitIndex();
        for (Member member : listOtherMembers()) {
            replicatedIndex = Math.min(replicatedIndex, getMatchIndex(member));
        }
        contacts.setReplicatedIndex(replicatedIndex);
    }

    public long getMatchIndex(Member member) {
        FollowerState follower = findFollower(MicroRaftModels.toEndpoint(member));
        return follower == null ? 0 : follower.matchIndex();
    }

    /** Returns true if {@code member} answers and has what was committed one heartbeat interval ago. */
    public boolean isCaughtUp(Member member) {
        return member.equals(context.self())
                || (getMatchIndex(member) >= Math.max(1, caughtUpIndex)
                        && contacts.isFollowerResponsive(member.getAddress()));
    }

    private void createAppendRequest(Member member) {
        Endpoint follower = MicroRaftModels.toEndpoint(member);
        if (findFollower(follower) != null) {
            node.sendAppendEntriesRequest(follower);
        }
    }

    private List<Member> listOtherMembers() {
        return Memberships.listMembers(context.getContent().getLatestMembership()).stream()
                .filter(member -> !member.equals(context.self()))
                .toList();
    }

    /** Returns true if all of the leader's entries are durable. */
    private boolean updateDurableIndex() {
        LeaderState leader = state.leaderState();
        long durableIndex = context.log().getDurableIndex();
        if (durableIndex > leader.flushedLogIndex()) {
            leader.flushedLogIndex(durableIndex);
        }
        return durableIndex == context.getContent().getLastIndex();
    }

    private @Nullable FollowerState findFollower(Endpoint endpoint) {
        LeaderState leader = state.leaderState();
        return leader == null ? null : leader.getFollowerStateOrNull(endpoint);
    }
}
