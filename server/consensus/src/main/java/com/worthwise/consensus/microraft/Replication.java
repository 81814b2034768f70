package com.worthwise.consensus.microraft;

import com.worthwise.consensus.message.Entry;
import com.worthwise.consensus.message.Keepalive;
import com.worthwise.consensus.message.Member;
import com.worthwise.consensus.message.RaftEnvelope;
import com.worthwise.consensus.microraft.MicroRaftModels.Endpoint;
import com.worthwise.consensus.replica.ConsensusMethods;
import com.worthwise.consensus.replica.Memberships;
import com.worthwise.consensus.replica.PeerContacts;
import com.worthwise.consensus.replica.PeerLinks;
import com.worthwise.consensus.replica.ReplicaContext;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of log replication, around MicroRaft's: batches bounded in bytes, an asynchronous fsync, fast
 * backtracking and the progress of each member. Confined to the replica's event loop.
 */
public final class Replication {
    public static final int MAX_BATCH_BYTES = 4 << 20;

    /** The slowest link that a batch is given time for before it is sent again or the leader is suspected. */
    private static final int MIN_LINK_BYTES_PER_MILLI = 10_000;

    private static final int LARGE_BATCH_BYTES = 512 << 10;

    /** What was last sent to one follower. */
    private static final class SendState {
        long commitIndex;
        long largeBatchFirstIndex;
        long resendMillis;
    }

    private final ReplicaContext context;
    private final RaftNodeImpl node;
    private final RaftState state;
    private final PeerLinks links;
    private final PeerContacts contacts;
    private final Consumer<Runnable> taskRunner;
    private final Map<Endpoint, SendState> sendStates = new HashMap<>();
    private long commitIndexAtLastHeartbeat;
    private long caughtUpIndex;
    private boolean awaitingSync;

    /** {@code taskRunner} runs a task that calls into {@code node}. */
    Replication(
            ReplicaContext context,
            RaftNodeImpl node,
            PeerLinks links,
            PeerContacts contacts,
            Consumer<Runnable> taskRunner) {
        this.context = context;
        this.node = node;
        this.state = node.state();
        this.links = links;
        this.contacts = contacts;
        this.taskRunner = taskRunner;
    }

    /** Sends an append request with as many of its {@code entryCount} entries as fit, unless it says nothing new. */
    void sendAppendRequest(Endpoint follower, RaftEnvelope.Builder envelope, int entryCount) {
        RaftEnvelope.AppendRequest.Builder request = envelope.getAppendRequestBuilder();
        SendState sent = sendStates.computeIfAbsent(follower, _ -> new SendState());
        if (request.getFlowSequence() == 0 && request.getCommitIndex() == sent.commitIndex) {
            return;
        }
        // A follower that is paused or down gets probes only, so that no batches pile up in its connection.
        if (entryCount > 0 && contacts.isFollowerResponsive(follower.address())) {
            long firstIndex = request.getPrevious().getIndex() + 1;
            if (firstIndex == sent.largeBatchFirstIndex && context.getNowMillis() < sent.resendMillis) {
                return;
            }
            List<Entry> entries =
                    context.getContent().listEntries(firstIndex, firstIndex + entryCount - 1, MAX_BATCH_BYTES);
            announceIfLarge(follower, sent, entries);
            request.addAllEntries(entries);
        }
        sent.commitIndex = request.getCommitIndex();
        links.sendEnvelope(follower.toMember(), envelope);
    }

    void handleSuccess(RaftEnvelope envelope) {
        Endpoint sender = MicroRaftModels.toEndpoint(envelope.getSender());
        FollowerState follower = findFollower(sender);
        if (follower == null || envelope.getTerm() != state.term()) {
            return;
        }
        contacts.recordFollowerContact(sender.address());
        if (envelope.getAppendSuccess().getLastIndex() > follower.matchIndex()) {
            // MicroRaft would keep waiting for the reply to its latest resend.
            follower.resetRequestBackoff();
        }
        updateDurableIndex();
        node.handle(MicroRaftMessages.toMessage(envelope));
        if (follower.nextIndex() <= context.getContent().getLastIndex()) {
            node.sendAppendEntriesRequest(sender);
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
            sendStates.remove(follower);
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

    /** Repeats the commit index, in case a message was lost, and updates the progress of the members. */
    void sendHeartbeats() {
        sendStates.values().forEach(sent -> sent.commitIndex = 0);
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

    /** A large batch delays the keepalives behind it on the connection, so the follower is told to wait longer. */
    private void announceIfLarge(Endpoint follower, SendState sent, List<Entry> entries) {
        int batchBytes = 0;
        for (Entry entry : entries) {
            batchBytes += entry.getSerializedSize();
        }
        if (batchBytes < LARGE_BATCH_BYTES) {
            return;
        }
        int transferMillis = batchBytes / MIN_LINK_BYTES_PER_MILLI;
        sent.largeBatchFirstIndex = entries.getFirst().getIndex();
        sent.resendMillis = context.getNowMillis() + context.host().leaderTimeoutMillis + transferMillis;
        if (batchBytes > MAX_BATCH_BYTES) {
            Keepalive keepalive = Keepalive.newBuilder()
                    .setSenderAddress(context.self().getAddress())
                    .addGroups(Keepalive.Group.newBuilder()
                            .setGroupId(context.groupId())
                            .setTerm(state.term())
                            .setFromLeader(true)
                            .setReplicatedIndex(contacts.getReplicatedIndex())
                            .setGraceMillis(transferMillis))
                    .build();
            context.getTransport().send(follower.address(), ConsensusMethods.KEEPALIVE, keepalive);
        }
    }
}
