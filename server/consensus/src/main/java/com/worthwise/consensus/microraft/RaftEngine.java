package com.worthwise.consensus.microraft;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.message.Entry;
import com.worthwise.consensus.message.Fence;
import com.worthwise.consensus.message.LogPosition;
import com.worthwise.consensus.message.MembershipRecord;
import com.worthwise.consensus.message.RaftEnvelope;
import com.worthwise.consensus.message.SnapshotManifest;
import com.worthwise.consensus.microraft.MicroRaftModels.Endpoint;
import com.worthwise.consensus.replica.HostContext;
import com.worthwise.consensus.replica.LogContent;
import com.worthwise.consensus.replica.PeerContacts;
import com.worthwise.consensus.replica.PeerLinks;
import com.worthwise.consensus.replica.ReadBarrier;
import com.worthwise.consensus.replica.ReplicaContext;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import io.microraft.impl.statemachine.InternalCommitAware;
import io.microraft.impl.task.LeaderBackoffResetTask;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.microraft.impl.task.PreVoteTimeoutTask;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.RaftMessage;
import io.microraft.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One MicroRaft node, built from a replica's log once the replica may take part in Raft, and discarded when it must copy
 * state. MicroRaft runs synchronously inside {@link #runTask}. Confined to the replica's event loop.
 */
public final class RaftEngine {
    /** Receives the engine's events. */
    public interface Listener {
        /** Applies a committed entry, and returns the state machine's applied index afterwards. */
        long applyEntry(Entry entry);

        /** Called after each task, outside MicroRaft. */
        void handleTaskFinished();
    }

    public static final int MAX_UNCOMMITTED_ENTRY_COUNT = 4096;

    private static final int MIN_SNAPSHOT_INTERVAL = 1 << 16;
    private static final int MAX_BATCH_ENTRY_COUNT = 1024;
    /** MicroRaft resends an unanswered append request after 4 of these rounds at first, and after 16 at most. */
    private static final Duration BACKOFF_ROUND = Duration.ofMillis(25);

    private static final int MAX_BACKOFF_SECONDS = 4;

    public final Replication replication;
    private final ReplicaContext context;
    private final LogContent content;
    private final PeerLinks links;
    private final PeerContacts contacts;
    private final ReadBarrier readBarrier;
    private final Listener listener;
    private final int snapshotInterval;
    private final RaftNodeImpl node;
    private final RaftState state;
    private final Elections elections;
    private long stateIndex;
    private long announcedCommitIndex;
    private @Nullable Throwable callbackFailure;
    private boolean applyingAsLeader;
    private boolean stopped;

    public RaftEngine(
            ReplicaContext context,
            PeerLinks links,
            PeerContacts contacts,
            ReadBarrier readBarrier,
            Listener listener) {
        this.readBarrier = readBarrier;
        this.context = context;
        this.content = context.getContent();
        this.links = links;
        this.contacts = contacts;
        this.listener = listener;
        // MicroRaft restores only the entries after the snapshot, into a ring buffer that this interval sizes.
        content.compactLog(content.getSnapshot(), content.getSnapshotIndex());
        this.snapshotInterval = Math.max(
                MIN_SNAPSHOT_INTERVAL, Math.toIntExact(2 * (content.getLastIndex() - content.getSnapshotIndex())));
        this.stateIndex = content.getSnapshot().getStateIndex();
        StickinessClock clock = new StickinessClock();
        Callbacks callbacks = new Callbacks();
        this.node = (RaftNodeImpl) RaftNode.newBuilder()
                .setGroupId(context.groupId())
                .setRestoredState(MicroRaftModels.toRestoredState(context.self(), context.log()))
                .setConfig(createConfig(snapshotInterval))
                .setModelFactory(MicroRaftModels.FACTORY)
                .setStore(new MicroRaftStore(context))
                .setExecutor(callbacks)
                .setTransport(callbacks)
                .setStateMachine(callbacks)
                .setClock(clock)
                .setRandom(new Random(context.random().nextLong()))
                .build();
        this.state = node.state();
        this.elections = new Elections(context, node, contacts, clock, this::runTask);
        this.replication = new Replication(context, node, links, contacts, readBarrier, this::runTask);
    }

    /** Starts the node and applies the entries that are known to be committed. */
    public void start() {
        contacts.recordLoopProgress();
        runTask(() -> {
            long commitIndex = content.getCommitIndex();
            node.start();
            commitThrough(commitIndex);
            elections.cancelTimer();
            elections.abandonLeader();
        });
    }

    public void stop() {
        stopped = true;
        elections.cancelTimer();
        contacts.publishRole(null);
    }

    public boolean isLeader() {
        return state.role() == RaftRole.LEADER;
    }

    public int getTerm() {
        return state.term();
    }

    /** Returns a manifest at the last applied entry. */
    public SnapshotManifest createManifest() {
        return content.createManifest(state.lastApplied(), stateIndex);
    }

    public void forbidCampaigns() {
        elections.forbidCampaigns();
    }

    /** Runs {@code task}, which may call into MicroRaft, and throws what MicroRaft's callbacks threw meanwhile. */
    public void runTask(Runnable task) {
        if (stopped) {
            return;
        }
        task.run();
        if (applyingAsLeader && callbackFailure == null) {
            applyingAsLeader = false;
            readBarrier.finishApply();
        }
        replication.sendDeferredRequests();
        switch (callbackFailure) {
            case RuntimeException exception -> throw exception;
            case Error error -> throw error;
            case null, default -> {}
        }
        if (node.getStatus() == RaftNodeStatus.TERMINATED) {
            throw new IllegalStateException(
                    "MicroRaft terminated after the failure above: " + context.describeReplica());
        }
        publishRole();
        listener.handleTaskFinished();
    }

    /** Appends {@code command} at the index after the last, inside a task. Returns false if MicroRaft refuses. */
    public boolean appendCommand(ByteString command) {
        return appendOperation(new MicroRaftModels.CommandOperation(command));
    }

    /** Like {@link #appendCommand}. The position of {@code membership} is ignored. */
    public boolean appendMembership(MembershipRecord membership) {
        return appendOperation(MicroRaftModels.toOperation(membership));
    }

    /** Like {@link #appendCommand}. */
    public boolean appendFence(Fence fence) {
        return appendOperation(fence);
    }

    /** Handles a message that {@link PeerLinks} has accepted. */
    public void handleEnvelope(RaftEnvelope envelope) {
        contacts.recordMessage(envelope.getSender().getAddress());
        runTask(() -> {
            switch (envelope.getBodyCase()) {
                case APPEND_SUCCESS -> replication.handleSuccess(envelope);
                case APPEND_FAILURE -> replication.handleFailure(envelope);
                case APPEND_REQUEST -> handleAppendRequest(envelope);
                case PRE_VOTE_REQUEST -> handlePreVoteRequest(elections.disregardOwnRemoval(envelope));
                case PRE_VOTE_GRANTED -> handlePreVoteResponse(envelope);
                case VOTE_REQUEST -> node.handle(MicroRaftMessages.toMessage(elections.disregardOwnRemoval(envelope)));
                case VOTE_GRANTED -> elections.handleVoteResponse(envelope);
                case TRIGGER_ELECTION -> {
                    if (elections.canCampaign()) {
                        node.handle(MicroRaftMessages.toMessage(envelope));
                    }
                }
                case FENCED_EPOCH -> throw new IllegalArgumentException("a rejection passed the fence check");
                case BODY_NOT_SET -> replication.resendAppendRequest(envelope.getSender());
            }
        });
    }

    /** Discards all acknowledgments and votes that are not part of a complete quorum yet, and asks for them again. */
    public void discardResponses() {
        runTask(() -> {
            elections.discardVotes(_ -> true);
            replication.forgetProgress(_ -> true);
            if (isLeader()) {
                replication.resendAppendRequests();
            } else {
                links.resendElectionRequests();
            }
        });
    }

    /** Discards the acknowledgments and the vote of a replica that is starting. */
    public void discardResponsesOf(long replicaId) {
        elections.discardVotes(id -> id == replicaId);
        replication.forgetProgress(id -> id == replicaId);
    }

    public void checkTimeout() {
        if (contacts.isTimeoutElapsed()) {
            runTask(elections::abandonLeader);
        }
    }

    public void handleDisconnect(String address) {
        if (!isLeader() && getLeaderAddress().equals(address)) {
            runTask(elections::abandonLeader);
        }
    }

    /** Applies the log through {@code committed}, if it has that entry. {@code term} is that of a replica that knew. */
    public void learnCommit(LogPosition committed, int term) {
        if (committed.getIndex() > state.commitIndex()
                && content.getTermAt(committed.getIndex()) == committed.getTerm()) {
            runTask(() -> {
                if (term > state.term() || state.role() == RaftRole.CANDIDATE) {
                    node.toFollower(Math.max(term, state.term()));
                }
                if (!isLeader()) {
                    commitThrough(committed.getIndex());
                }
            });
        }
    }

    /** Answers {@code request} by acknowledging the committed entries, which the leader has too. */
    public void acknowledgeCommitted(RaftEnvelope request) {
        handleEnvelope(request.toBuilder()
                .setAppendRequest(RaftEnvelope.AppendRequest.newBuilder()
                        .setPrevious(content.getPositionAt(state.commitIndex()))
                        .setFlowSequence(request.getAppendRequest().getFlowSequence()))
                .build());
    }

    /** Sends heartbeats, and frees the entries that every member has. */
    public void runMaintenance() {
        runTask(() -> {
            if (isLeader()) {
                replication.sendHeartbeats();
            }
            long appliedIndex = state.lastApplied();
            long replicatedIndex = contacts.getReplicatedIndex();
            // MicroRaft needs the entry at a follower's match index as well, unless the snapshot is there.
            long discardedIndex = replicatedIndex >= appliedIndex ? appliedIndex : replicatedIndex - 1;
            boolean appliedSinceLastTime = announcedCommitIndex != 0;
            announcedCommitIndex = 0;
            // One snapshot per index is all that MicroRaft allows, so an idle log waits until it can be emptied.
            if (appliedIndex > content.getSnapshotIndex()
                    && discardedIndex >= content.getFirstIndex()
                    && (discardedIndex == appliedIndex || appliedSinceLastTime)) {
                compactLogs(appliedIndex, discardedIndex);
            }
        });
    }

    private static RaftConfig createConfig(int snapshotInterval) {
        return RaftConfig.newBuilder()
                .setLeaderHeartbeatPeriodSecs(MAX_BACKOFF_SECONDS)
                .setLeaderHeartbeatTimeoutSecs(StickinessClock.HEARTBEAT_TIMEOUT.toSeconds())
                .setMaxPendingLogEntryCount(MAX_UNCOMMITTED_ENTRY_COUNT)
                .setAppendEntriesRequestBatchSize(MAX_BATCH_ENTRY_COUNT)
                .setCommitCountToTakeSnapshot(snapshotInterval)
                .setTransferSnapshotsFromFollowersEnabled(false)
                .build();
    }

    private boolean appendOperation(Object operation) {
        long lastIndex = content.getLastIndex();
        node.replicate(operation);
        if (content.getLastIndex() == lastIndex) {
            return false;
        }
        if (state.votingMemberCount() == 1) {
            // Later, since the caller must first register the proposal.
            context.loop().execute(() -> runTask(replication::commitWhenDurable));
        }
        return true;
    }

    private void handleAppendRequest(RaftEnvelope envelope) {
        if (envelope.getTerm() >= state.term()) {
            contacts.recordLeaderContact();
        }
        node.handle(MicroRaftMessages.toMessage(envelope));
    }

    private void handlePreVoteRequest(RaftEnvelope envelope) {
        if (state.role() == RaftRole.CANDIDATE && envelope.getTerm() == state.term()) {
            // MicroRaft would grant it, and the two would split the vote of this term.
            return;
        }
        if (isLeader()) {
            replication.resendAppendRequest(envelope.getSender());
        } else if (contacts.getLeaderSilenceMillis() >= context.host().leaderTimeoutMillis / 2) {
            // The candidate's timer fired first. Refusing now would cost a retry once this replica's fires too.
            elections.abandonLeader();
        }
        node.handle(MicroRaftMessages.toMessage(envelope));
    }

    /** MicroRaft ignores a later term here, so the best log could stay unelectable behind a worse log's term. */
    private void handlePreVoteResponse(RaftEnvelope envelope) {
        if (!envelope.getPreVoteGranted() && envelope.getTerm() > state.term() + 1) {
            node.toFollower(envelope.getTerm());
        } else if (envelope.getTerm() == state.term() + 1) {
            node.handle(MicroRaftMessages.toMessage(envelope));
        }
    }

    private void commitThrough(long index) {
        if (index > state.commitIndex()) {
            state.commitIndex(index);
            node.applyLogEntries();
        }
    }

    private String getLeaderAddress() {
        return state.leader() instanceof Endpoint leader ? leader.address() : "";
    }

    private void publishRole() {
        PeerContacts.Role role = contacts.getRole();
        String leaderAddress = getLeaderAddress();
        MembershipRecord membership = content.getLatestMembership();
        if (role == null
                || role.term() != state.term()
                || !role.leaderAddress().equals(leaderAddress)
                || !role.membership().equals(membership)) {
            contacts.publishRole(new PeerContacts.Role(state.term(), isLeader(), leaderAddress, membership));
            if (!leaderAddress.isEmpty()) {
                elections.recordLeaderKnown();
                links.clearElectionRequests();
            }
        }
    }

    private void applyEntry(long index) {
        if (announcedCommitIndex < state.commitIndex()) {
            announcedCommitIndex = state.commitIndex();
            if (isLeader()) {
                applyingAsLeader = true;
                readBarrier.beginApply();
                // MicroRaft sends the next batch only after applying. Sending first lets the followers work meanwhile.
                node.broadcastAppendEntriesRequest();
                replication.sendDeferredRequests();
            }
        }
        content.raiseCommitIndex(index);
        stateIndex = listener.applyEntry(content.getEntry(index));
        enforceLogBounds(index);
    }

    /**
     * Bounds the retained entries by count, and their heap by spilling. It also takes the snapshot that MicroRaft would take at each
     * multiple of the interval, because that one can move the start of the log back over discarded entries.
     */
    private void enforceLogBounds(long appliedIndex) {
        HostContext host = context.host();
        long discardedIndex = content.getFirstIndex() - 1;
        if (appliedIndex - discardedIndex > snapshotInterval / 2) {
            discardedIndex = appliedIndex - snapshotInterval / 4;
        }
        long spilledIndex = content.getSpilledIndex();
        if (host.retainedBytes.get() > host.maxRetainedBytes) {
            long shareBytes = host.maxRetainedBytes / Math.max(1, host.replicaCount.getAsInt());
            if (content.getRetainedBytes() > shareBytes) {
                discardedIndex = Math.max(discardedIndex, content.spillEntries(appliedIndex, shareBytes / 2));
            }
        }
        if (discardedIndex >= content.getFirstIndex()
                || content.getSpilledIndex() > spilledIndex
                || appliedIndex % snapshotInterval == 0) {
            compactLogs(appliedIndex, discardedIndex);
        }
    }

    /** Frees heap only. The WAL keeps the entries until a checkpoint has flushed the state. */
    private void compactLogs(long appliedIndex, long discardedIndex) {
        SnapshotManifest snapshot = content.createManifest(appliedIndex, stateIndex);
        content.compactLog(snapshot, discardedIndex);
        state.log().setSnapshot(MicroRaftModels.toSnapshotEntry(snapshot), discardedIndex);
    }

    private void sendMessage(Endpoint peer, RaftMessage message) {
        RaftEnvelope.Builder envelope = MicroRaftMessages.toEnvelope(message, content.getFirstIndex());
        switch (envelope.getBodyCase()) {
            case APPEND_REQUEST -> {
                int entryCount = message instanceof AppendEntriesRequest request
                        ? request.getLogEntries().size()
                        : 0;
                replication.offerAppendRequest(peer, envelope, entryCount);
                return;
            }
            case APPEND_SUCCESS -> {
                if (envelope.getAppendSuccess().getFlowSequence() == 0) {
                    // The request only carried the commit index, and the leader awaits no reply.
                    return;
                }
            }
            case APPEND_FAILURE -> {
                boolean logTooShort = envelope.getAppendFailure().getRejectedNextIndex() > content.getLastIndex() + 1;
                envelope.getAppendFailureBuilder()
                        .setHintIndex(logTooShort ? content.getLastIndex() : state.commitIndex());
            }
            case PRE_VOTE_REQUEST -> {
                if (!elections.canCampaign()) {
                    return;
                }
            }
            case VOTE_GRANTED -> {
                if (envelope.getVoteGranted()) {
                    contacts.recordLeaderContact();
                    elections.scheduleRetry();
                }
            }
            default -> {}
        }
        links.sendEnvelope(peer.toMember(), envelope);
    }

    /** MicroRaft swallows exceptions and carries on, so the first is kept for {@link #runTask} and ends all effects. */
    private void runCallback(Runnable callback) {
        if (callbackFailure == null && !stopped) {
            try {
                callback.run();
            } catch (RuntimeException | Error e) {
                callbackFailure = e;
            }
        }
    }

    /** The executor, transport and state machine that MicroRaft sees. */
    private final class Callbacks
            implements RaftNodeExecutor, Transport, io.microraft.statemachine.StateMachine, InternalCommitAware {
        @Override
        public void execute(Runnable task) {
            task.run();
        }

        /** MicroRaft submits only the leader's blocking flush, which {@link Replication} replaces. */
        @Override
        public void submit(Runnable task) {}

        /** Drops the heartbeat and report timers, which {@link FailureDetector} and maintenance replace. */
        @Override
        public void schedule(Runnable task, long delay, TimeUnit timeUnit) {
            if (task instanceof LeaderBackoffResetTask) {
                context.loop()
                        .schedule(
                                BACKOFF_ROUND.multipliedBy(context.host().computeIntervalFactor()),
                                () -> runTask(task));
            } else if (task instanceof PreVoteTimeoutTask || task instanceof LeaderElectionTimeoutTask) {
                elections.scheduleRetry();
            }
        }

        @Override
        public void send(RaftEndpoint target, RaftMessage message) {
            if (!target.equals(MicroRaftModels.SILENT_VOTER)) {
                runCallback(() -> sendMessage((Endpoint) target, message));
            }
        }

        @Override
        public boolean isReachable(RaftEndpoint endpoint) {
            return true;
        }

        @Override
        public Object runOperation(long commitIndex, Object operation) {
            onInternalCommit(commitIndex);
            return operation;
        }

        @Override
        public void onInternalCommit(long commitIndex) {
            runCallback(() -> applyEntry(commitIndex));
        }

        /** Reached only after a callback failed, since {@link #enforceLogBounds} takes each snapshot first. */
        @Override
        public void takeSnapshot(long commitIndex, Consumer<Object> chunkConsumer) {
            throw new IllegalStateException("unexpected snapshot: index=" + commitIndex);
        }

        /** Called at start with the log's own snapshot, which the state machine already covers. */
        @Override
        public void installSnapshot(long commitIndex, List<Object> chunks) {}

        @Override
        public Object getNewTermOperation() {
            return MicroRaftModels.NEW_TERM_OPERATION;
        }
    }
}
