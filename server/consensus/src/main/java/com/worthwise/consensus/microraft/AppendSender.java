package com.worthwise.consensus.microraft;

import com.worthwise.consensus.message.Entry;
import com.worthwise.consensus.message.Keepalive;
import com.worthwise.consensus.message.Member;
import com.worthwise.consensus.message.RaftEnvelope;
import com.worthwise.consensus.replica.ConsensusMethods;
import com.worthwise.consensus.replica.LogContent;
import com.worthwise.consensus.replica.Memberships;
import com.worthwise.consensus.replica.PeerContacts;
import com.worthwise.consensus.replica.PeerLinks;
import com.worthwise.consensus.replica.ReadBarrier;
import com.worthwise.consensus.replica.ReplicaContext;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the leader's append requests leave, and with which entries. Confined to the replica's event loop.
 *
 * <p>A follower gets one message in each {@code raft.follower_linger}, and more only as a majority needs them. So the two
 * followers of a busy group take turns: each entry costs one request and one acknowledgment, the commit index travels with
 * the next entry, and a slow follower delays a commit only until the other's turn. The linger grows with the interval
 * between a busy node's entries, because it must exceed two of them.
 */
final class AppendSender {
    /** What was last sent to one follower. */
    private static final class SendState {
        final Member follower;
        long lastIndex;
        long commitIndex;
        long flowSequence;
        long readSequence;
        long dueMillis = Long.MIN_VALUE;
        boolean deferred;
        long largeBatchFirstIndex;
        long resendMillis;

        SendState(Member follower) {
            this.follower = follower;
        }
    }

    /** The slowest link that a batch is given time for before it is sent again or the leader is suspected. */
    private static final int MIN_LINK_BYTES_PER_MILLI = 10_000;

    private static final int LARGE_BATCH_BYTES = 512 << 10;

    /** Above this, the cost of a message is in its bytes, and deferring it would only slow a follower that lags. */
    private static final int MAX_DEFERRED_BYTES = 128 << 10;

    private final ReplicaContext context;
    private final LogContent content;
    private final PeerLinks links;
    private final PeerContacts contacts;
    private final ReadBarrier readBarrier;
    private final Consumer<Member> requestCreator;
    private final Consumer<Runnable> taskRunner;
    private final Map<Long, SendState> statesByReplicaId = new TreeMap<>();
    private long timerMillis = Long.MAX_VALUE;

    /** {@code requestCreator} makes MicroRaft create a follower's next request, which comes back to {@link #offerRequest}. */
    AppendSender(
            ReplicaContext context,
            PeerLinks links,
            PeerContacts contacts,
            ReadBarrier readBarrier,
            Consumer<Member> requestCreator,
            Consumer<Runnable> taskRunner) {
        this.context = context;
        this.content = context.getContent();
        this.links = links;
        this.contacts = contacts;
        this.readBarrier = readBarrier;
        this.requestCreator = requestCreator;
        this.taskRunner = taskRunner;
    }

    /**
     * Sends a request with as many of its {@code entryCount} entries as fit, unless it says nothing new. Returns false if
     * it is deferred instead.
     */
    boolean offerRequest(Member follower, RaftEnvelope.Builder envelope, int entryCount) {
        RaftEnvelope.AppendRequest.Builder request = envelope.getAppendRequestBuilder();
        SendState sent = statesByReplicaId.computeIfAbsent(follower.getReplicaId(), _ -> new SendState(follower));
        boolean commitOnly = request.getFlowSequence() == 0;
        long nowMillis = context.getNowMillis();
        long firstIndex = request.getPrevious().getIndex() + 1;
        if (commitOnly && request.getCommitIndex() == sent.commitIndex) {
            return true;
        }
        List<Entry> entries = List.of();
        // A follower that is paused or down gets probes only, so that no batches pile up in its connection.
        if (entryCount > 0
                && firstIndex >= content.getFirstIndex()
                && contacts.isFollowerResponsive(follower.getAddress())) {
            if (firstIndex == sent.largeBatchFirstIndex && nowMillis < sent.resendMillis) {
                return true;
            }
            entries = context.log().readEntries(firstIndex, firstIndex + entryCount - 1, Replication.MAX_BATCH_BYTES);
        }
        if (entryCount > 0 && firstIndex < content.getFirstIndex()) {
            // The WAL no longer had the spilled entries, which MicroRaft's log lists until its next snapshot.
            MicroRaftMessages.startAtSnapshot(request, content.getSnapshot().getPosition(), content.getFirstIndex());
            firstIndex = content.getSnapshotIndex() + 1;
        }
        int batchBytes = 0;
        for (Entry entry : entries) {
            batchBytes += entry.getSerializedSize();
        }
        long lastIndex = firstIndex + entries.size() - 1;
        boolean deferrable = (commitOnly || !entries.isEmpty())
                && lastIndex == content.getLastIndex()
                && batchBytes <= MAX_DEFERRED_BYTES;
        sent.deferred = deferrable && nowMillis < sent.dueMillis;
        if (sent.deferred) {
            return false;
        }
        if (batchBytes >= LARGE_BATCH_BYTES) {
            announceLargeBatch(sent, firstIndex, batchBytes);
        }
        if (!commitOnly) {
            sent.flowSequence = request.getFlowSequence();
            sent.readSequence = readBarrier.getSequence();
            contacts.recordAppendRequest(follower.getAddress());
        }
        if (!entries.isEmpty()) {
            sent.dueMillis = nowMillis + context.host().computeFollowerLingerMillis();
        }
        sent.lastIndex = lastIndex;
        sent.commitIndex = request.getCommitIndex();
        request.addAllEntries(entries);
        links.sendEnvelope(follower, envelope);
        return true;
    }

    /** Sends the deferred requests that are due, and those that the last entry needs for a majority. */
    void sendDeferredRequests() {
        long nowMillis = context.getNowMillis();
        for (SendState sent : statesByReplicaId.values()) {
            if (sent.deferred && nowMillis >= sent.dueMillis) {
                sendNow(sent);
            }
        }
        for (SendState sent = findRequiredVoter(); sent != null; sent = findRequiredVoter()) {
            sendNow(sent);
        }
        for (SendState sent : statesByReplicaId.values()) {
            if (sent.deferred && sent.dueMillis < timerMillis) {
                scheduleTimer(sent.dueMillis, nowMillis);
            }
        }
    }

    /** {@code response} must be of the leader's term. */
    void recordSuccess(RaftEnvelope response) {
        SendState sent = statesByReplicaId.get(response.getSender().getReplicaId());
        if (sent != null && sent.flowSequence == response.getAppendSuccess().getFlowSequence()) {
            readBarrier.recordConfirmation(sent.follower, sent.readSequence);
        }
    }

    /** Makes the next request for {@code follower} leave at once. */
    void forgetFollower(Member follower) {
        statesByReplicaId.remove(follower.getReplicaId());
    }

    /** Makes the next request repeat the commit index for each member that has not reported {@code commitIndex}. */
    void repeatLostCommits(long commitIndex) {
        statesByReplicaId
                .values()
                .removeIf(sent -> !Memberships.isMember(content.getLatestMembership(), sent.follower));
        for (SendState sent : statesByReplicaId.values()) {
            if (!contacts.hasFollowerCommitted(sent.follower.getAddress(), commitIndex)) {
                sent.commitIndex = 0;
            }
        }
    }

    /** Returns the deferred voter that has waited longest, or null if none is deferred or a majority has been sent to. */
    private @Nullable SendState findRequiredVoter() {
        List<Member> voters = content.getLatestMembership().getVotersList();
        SendState oldest = null;
        int missingCount = voters.size() / 2;
        for (SendState sent : statesByReplicaId.values()) {
            if (!voters.contains(sent.follower)) {
                continue;
            }
            if (sent.lastIndex >= content.getLastIndex()) {
                missingCount--;
            } else if (sent.deferred && (oldest == null || sent.dueMillis < oldest.dueMillis)) {
                oldest = sent;
            }
        }
        return missingCount > 0 ? oldest : null;
    }

    private void sendNow(SendState sent) {
        sent.deferred = false;
        sent.dueMillis = Long.MIN_VALUE;
        requestCreator.accept(sent.follower);
    }

    private void scheduleTimer(long dueMillis, long nowMillis) {
        timerMillis = dueMillis;
        // The engine calls sendDeferredRequests after every task.
        context.loop()
                .schedule(
                        Duration.ofMillis(dueMillis - nowMillis),
                        () -> taskRunner.accept(() -> {
                            if (timerMillis == dueMillis) {
                                timerMillis = Long.MAX_VALUE;
                            }
                        }));
    }

    /** A large batch delays the keepalives behind it on the link, so the follower is told to wait longer. */
    private void announceLargeBatch(SendState sent, long firstIndex, int batchBytes) {
        int transferMillis = batchBytes / MIN_LINK_BYTES_PER_MILLI;
        sent.largeBatchFirstIndex = firstIndex;
        sent.resendMillis = context.getNowMillis() + context.host().leaderTimeoutMillis + transferMillis;
        if (batchBytes > Replication.MAX_BATCH_BYTES) {
            Keepalive keepalive = Keepalive.newBuilder()
                    .setSenderAddress(context.self().getAddress())
                    .addGroups(Keepalive.Group.newBuilder()
                            .setGroupId(context.groupId())
                            .setTerm(content.getTerm())
                            .setFromLeader(true)
                            .setReplicatedIndex(contacts.getReplicatedIndex())
                            .setGraceMillis(transferMillis))
                    .build();
            context.getTransport().send(sent.follower.getAddress(), ConsensusMethods.KEEPALIVE, keepalive);
        }
    }
}
