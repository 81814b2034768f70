package com.worthwise.consensus.host;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.Membership;
import com.worthwise.consensus.RaftGroup;
import com.worthwise.consensus.RepairSource;
import com.worthwise.consensus.ReplicaStatus;
import com.worthwise.consensus.StateMachine;
import com.worthwise.consensus.message.ConfirmTermRequest;
import com.worthwise.consensus.message.ControllerSeal;
import com.worthwise.consensus.message.DiskStatus;
import com.worthwise.consensus.message.Entry;
import com.worthwise.consensus.message.FenceRequest;
import com.worthwise.consensus.message.FenceResponse;
import com.worthwise.consensus.message.FetchLogRequest;
import com.worthwise.consensus.message.FetchLogResponse;
import com.worthwise.consensus.message.FetchStateRequest;
import com.worthwise.consensus.message.FetchStateResponse;
import com.worthwise.consensus.message.Member;
import com.worthwise.consensus.message.MembershipRecord;
import com.worthwise.consensus.message.RaftEnvelope;
import com.worthwise.consensus.message.ReadRowsResponse;
import com.worthwise.consensus.message.RecoveryStep;
import com.worthwise.consensus.message.ReplicaRecord;
import com.worthwise.consensus.message.ReplicaReport;
import com.worthwise.consensus.message.ReplicaSummary;
import com.worthwise.consensus.message.ReportRequest;
import com.worthwise.consensus.message.WaitingReplica;
import com.worthwise.consensus.microraft.RaftEngine;
import com.worthwise.consensus.replica.HostContext;
import com.worthwise.consensus.replica.LogContent;
import com.worthwise.consensus.replica.Memberships;
import com.worthwise.consensus.replica.PeerContacts;
import com.worthwise.consensus.replica.PeerLinks;
import com.worthwise.consensus.replica.ReplicaContext;
import com.worthwise.consensus.replica.ReplicaLog;
import com.worthwise.consensus.state.Checkpointer;
import com.worthwise.consensus.state.DamagedState;
import com.worthwise.consensus.state.ReplicaFiles;
import com.worthwise.consensus.state.ReplicaScrubber;
import com.worthwise.consensus.state.ReplicaState;
import com.worthwise.consensus.wal.Positions;
import com.worthwise.consensus.wal.RecordLocation;
import com.worthwise.protocol.message.ChangeMembershipRequest;
import com.worthwise.protocol.message.DataBlock;
import com.worthwise.protocol.message.ReadConfirmation;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.SurvivorHistory;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.disk.CheckpointSource;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One open replica: the thread-safe entry to its event loop, on which {@link ReplicaLifecycle} does the work. It lives
 * until the node stops, the replica is deleted, or its database is found corrupt.
 */
final class LocalReplica<S extends StateMachine> implements RaftGroup {
    private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(500);
    private static final long MAX_PROPOSED_BYTES = 128 << 20;
    /** What a proposal is charged besides its command, so that small commands are bounded too. */
    private static final int PROPOSAL_OVERHEAD_BYTES = 1024;

    final ReplicaContext context;
    final ReplicaRecord record;
    /** Completes when the replica is deleted or stopped, or has been replaced after corruption. */
    final CompletableFuture<@Nullable Void> closeFuture = new CompletableFuture<>();

    final ReplicaSet<S> owner;
    private final PeerLinks links;
    private final PeerContacts contacts;
    private final Leadership leadership;
    private final StateImport stateImport;
    private final SplitHandover splitHandover;
    private final AtomicLong proposedBytes = new AtomicLong();
    private final Map<Long, CompletableFuture<?>> pendingCalls = new LinkedHashMap<>();
    private long nextCallId;
    private @Nullable Database database;
    private @Nullable ReplicaState state;
    private @Nullable ReplicaLifecycle lifecycle;
    private @Nullable ReplicaScrubber scrubber;
    private @Nullable DamagedState damagedState;
    private boolean flushingReplacement;
    private volatile @Nullable S stateMachine;
    private volatile ReplicaStatus status;
    private volatile List<StateMachine.Split> damagedSplits = List.of();
    private volatile boolean trusted;
    private volatile boolean closed;
    private volatile String stallReason = "";
    private volatile long sizeBytes;

    LocalReplica(HostContext host, ReplicaSet<S> owner, long groupId, ReplicaRecord record, ReplicaLog log) {
        NodeEnvironment environment = host.environment;
        Member self = Member.newBuilder()
                .setReplicaId(record.getReplicaId())
                .setAddress(environment.getAddress())
                .build();
        EventLoop loop = new GuardedEventLoop(environment.createCommitLoop("raft-" + groupId), this::handleDiskFailure);
        this.context = new ReplicaContext(host, groupId, self, loop, log, environment.createRandom());
        this.record = record.toBuilder().clearPendingRecovery().build();
        this.owner = owner;
        this.links = new PeerLinks(context);
        this.contacts = new PeerContacts(context);
        this.leadership = new Leadership(context, links, contacts);
        this.stateImport = new StateImport(
                context,
                owner::openDatabase,
                files -> closeReplica(
                        "its database is being replaced by copied files", () -> owner.installDatabase(this, files)));
        this.splitHandover = new SplitHandover(context, owner);
        LogContent content = log.getContent();
        this.status = new ReplicaStatus(
                groupId,
                self.getReplicaId(),
                false,
                false,
                content.getTerm(),
                content.getCommitIndex(),
                content.getLastPosition(),
                Membership.fromRecord(content.getCommittedMembership()),
                content.getCommittedMembership().getPosition().getTerm(),
                List.of(),
                List.of(),
                false,
                "opening the database");
    }

    /** Call it before any other method. {@code trustedStart} skips the restart rule. */
    void start(boolean trustedStart) {
        trusted = trustedStart;
        context.loop().execute(() -> {
            damagedState = owner.openDamagedState(context.groupId());
            damagedSplits = damagedState == null ? List.of() : damagedState.splits;
            Database opened = owner.openDatabase(ReplicaFiles.getDatabasePath(context.groupId()));
            database = opened;
            S machine = owner.factory.createStateMachine(this, opened);
            stateMachine = machine;
            state = new ReplicaState(opened, machine);
            if (damagedState != null || !state.isEmpty()) {
                stateImport.disableFileCopy();
            }
            new Checkpointer(context, state).restoreCheckpoint();
            scrubber = new ReplicaScrubber(context, state, ReplicaState.listTables(owner.factory));
            context.loop().scheduleRepeatedly(MAINTENANCE_INTERVAL, this::maintainDatabase);
            lifecycle = new ReplicaLifecycle(
                    context, record, state, stateImport, splitHandover, links, contacts, leadership, new Observer());
            context.loop().scheduleRepeatedly(MAINTENANCE_INTERVAL, lifecycle::runMaintenance);
            lifecycle.start(trustedStart);
            runPendingRecovery();
        });
        checkFirstState();
    }

    /** Adopts the first state that the parent of a split has left for this replica, if any, or deletes a needless one. */
    void checkFirstState() {
        context.loop().execute(() -> {
            if (!owner.hasFirstState(context.groupId())) {
                return;
            }
            if (SplitHandover.isReplicated(status)
                    || getLifecycle().hasCompleteState()
                    || Objects.requireNonNull(state).hasApplied(Positions.FIRST.getIndex() + 1)) {
                Executor background = context.host().environment.getBackgroundExecutor();
                context.log().runWhenDurable(() -> background.execute(() -> owner.deleteFirstState(context.groupId())));
            } else {
                closeReplica("its parent has supplied its first state", () -> owner.installFirstState(this));
            }
        });
    }

    @Nullable
    S findStateMachine() {
        return closed ? null : stateMachine;
    }

    PeerContacts getContacts() {
        return contacts;
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    boolean isTrusted() {
        return trusted;
    }

    /** Runs {@code task} on the event loop, unless the replica takes no part in Raft by then. */
    void runOnEngine(Consumer<RaftEngine> task) {
        context.loop().execute(() -> {
            RaftEngine engine = getLifecycle().getEngine();
            if (engine != null) {
                task.accept(engine);
            }
        });
    }

    void handleEnvelope(RaftEnvelope envelope) {
        context.loop().execute(() -> getLifecycle().handleEnvelope(envelope));
    }

    boolean confirmsTerm(ConfirmTermRequest request) {
        return trusted
                && !closed
                && request.getRecipientId() == context.self().getReplicaId()
                && context.getContent().getTerm() <= request.getTerm();
    }

    CompletableFuture<ReplicaReport> getReport(ReportRequest request) {
        return callOnLoop(response -> getLifecycle().answerReportRequest(request, response));
    }

    CompletableFuture<FenceResponse> exchangeFence(FenceRequest request) {
        return callOnLoop(response -> response.complete(getLifecycle().answerFenceRequest(request)));
    }

    /** The reason of the result is empty unless the replica waits for other nodes or an operator. */
    CompletableFuture<WaitingReplica> describeRestartWait() {
        return callOnLoop(result -> result.complete(WaitingReplica.newBuilder()
                .setGroupId(context.groupId())
                .setAddress(context.self().getAddress())
                .setReason(getLifecycle().describeRestartWait())
                .build()));
    }

    /** Returns why the replica cannot continue without silent voters, or an empty string. */
    String getStallReason() {
        return stallReason;
    }

    CompletableFuture<FetchLogResponse> fetchLog(FetchLogRequest request) {
        return callOnLoop(response -> CopySource.readLog(context, request, response));
    }

    CompletableFuture<FetchStateResponse> fetchState(FetchStateRequest request) {
        CompletableFuture<FetchStateResponse> batch = callOnLoop(response -> {
            RaftEngine engine = getLifecycle().getEngine();
            if (engine != null) {
                engine.learnCommit(request.getCommitted(), request.getTerm());
            }
            CopySource.readState(context, Objects.requireNonNull(state), damagedState, request, response);
        });
        return batch.thenApply(response -> {
            splitHandover.requireReplicatedChildren(
                    Objects.requireNonNull(stateMachine).listSplits());
            splitHandover.requireReplicatedChildren(damagedSplits);
            return response;
        });
    }

    /** Fails with UNAVAILABLE unless the replica serves in {@code minTerm} or a later one. */
    CompletableFuture<CheckpointSource> getServingDatabase(int minTerm) {
        CompletableFuture<Database> serving = callOnLoop(result -> {
            if (isServing()
                    && context.getContent().getTerm() >= minTerm
                    && !Objects.requireNonNull(state).isEmpty()) {
                result.complete(Objects.requireNonNull(database));
            } else {
                result.completeExceptionally(new RpcException(
                        RpcStatus.UNAVAILABLE, "not serving in term " + minTerm + ": " + context.describeReplica()));
            }
        });
        return serving.thenApply(
                source -> splitHandover.guardCheckpoints(source, Objects.requireNonNull(stateMachine)));
    }

    CompletableFuture<ReadRowsResponse> readRows(ByteString query) {
        return callOnLoop(response -> {
            Objects.requireNonNull(scrubber).requestPass();
            Objects.requireNonNull(state).machine.onRepairQuery(query);
            CopySource.readRows(context, owner.factory, Objects.requireNonNull(state), damagedState, query, response);
        });
    }

    /** Deletes the replica if it is not a member. Completes once it is known to stay, or is closed. */
    CompletableFuture<?> checkMembershipStatus(List<String> extraAddresses) {
        return this.<Boolean>callOnLoop(
                        kept -> getLifecycle().checkMembershipStatus(extraAddresses, () -> kept.complete(true)))
                .exceptionallyCompose(_ -> closeFuture.thenApply(_ -> false));
    }

    /** Deletes the replica without asking its group, unless it may hold any data. */
    void deleteIfEmpty() {
        context.loop().execute(() -> {
            if (getLifecycle().isWaitingForMembers() && !mayHoldData()) {
                closeReplica("its group is gone", () -> owner.deleteAbandonedReplica(this));
            }
        });
    }

    void quarantineReplica(String reason) {
        context.loop()
                .execute(() ->
                        closeAndQuarantine(reason, createFinalRecord(false, MembershipRecord.getDefaultInstance())));
    }

    /** Returns the record that remains after this replica has left the node. */
    ReplicaRecord.Builder createFinalRecord(boolean removed, MembershipRecord membership) {
        return ReplicaRecord.newBuilder()
                .setState(removed ? ReplicaRecord.State.REMOVED : ReplicaRecord.State.ABANDONED)
                .setReplicaId(record.getReplicaId())
                .setMembershipAtDeletion(membership);
    }

    void addMemberHints(List<String> addresses) {
        context.loop().execute(() -> getLifecycle().addMemberHints(addresses));
    }

    CompletableFuture<ReplicaSummary> getSummary() {
        return callOnLoop(summary -> getLifecycle().answerSummaryRequest(summary));
    }

    CompletableFuture<SurvivorHistory> describeHistory() {
        return callOnLoop(history -> history.complete(getLifecycle().describeHistory()));
    }

    CompletableFuture<DataBlock> createBackupBlock(long afterVersion) {
        return callOnLoop(block -> block.complete(getLifecycle().createBackupBlock(afterVersion)));
    }

    CompletableFuture<List<ByteString>> listRecentCommands() {
        LogContent content = context.getContent();
        return callOnLoop(commands -> commands.complete(content.listEntriesAfter(content.getSnapshotIndex()).stream()
                .filter(Entry::hasCommand)
                .map(Entry::getCommand)
                .toList()));
    }

    CompletableFuture<?> runRecoveryStep(RecoveryStep step) {
        if (step.hasForceAfterTerm()) {
            return forceRecovery(step, false);
        }
        if (step.hasRemovedMember()) {
            return changeMembership(
                    ChangeMembershipRequest.Action.REMOVE_MEMBER,
                    Memberships.toReplica(step.getRemovedMember()),
                    getMembership().index());
        }
        return this.<Boolean>callOnLoop(done -> {
            getLifecycle().skipMembers(step.getSkip());
            done.complete(true);
        });
    }

    void stopGracefully() {
        context.loop()
                .execute(() -> getLifecycle().stopGracefully(() -> {
                    ControllerSeal fences = getLifecycle().fenceOwner.createSeal();
                    closeReplica("the node is stopping", () -> {
                        if (fences.hasOwnFence() || fences.getWitnessedFencesCount() > 0) {
                            context.host().wal.syncNow();
                            context.host().controllerSeal.writeSeal(fences, context.log());
                        }
                    });
                }));
    }

    @Override
    public long getGroupId() {
        return context.groupId();
    }

    @Override
    public EventLoop getEventLoop() {
        return context.loop();
    }

    @Override
    public boolean isServing() {
        return status.serving();
    }

    @Override
    public boolean isLeader() {
        return leadership.isActive();
    }

    @Override
    public String getLeaderAddress() {
        return leadership.getLeaderAddress();
    }

    @Override
    public RpcException createNotLeaderException() {
        return leadership.createNotLeaderException();
    }

    @Override
    public Membership getMembership() {
        return status.membership();
    }

    @Override
    public List<DiskStatus> listVoterDiskStatuses() {
        return contacts.listVoterDiskStatuses();
    }

    @Override
    public ReplicaStatus getStatus() {
        return status;
    }

    @Override
    public <R> CompletableFuture<R> proposeCommand(ByteString command, Class<R> resultType) {
        if (command.size() > MAX_COMMAND_BYTES) {
            return CompletableFuture.failedFuture(new RpcException(
                    RpcStatus.REJECTED, "a command has " + command.size() + " bytes, above " + MAX_COMMAND_BYTES));
        }
        long chargedBytes = (long) command.size() + PROPOSAL_OVERHEAD_BYTES;
        if (proposedBytes.addAndGet(chargedBytes) > MAX_PROPOSED_BYTES) {
            proposedBytes.addAndGet(-chargedBytes);
            return CompletableFuture.failedFuture(
                    leadership.createOverloadedException(MAX_PROPOSED_BYTES + " bytes of commands are uncommitted"));
        }
        CompletableFuture<R> result = new CompletableFuture<>();
        callAsLeader((engine, outcome) -> leadership.proposeCommand(engine, command, outcome))
                .whenComplete((value, failure) -> {
                    proposedBytes.addAndGet(-chargedBytes);
                    if (failure != null) {
                        result.completeExceptionally(failure);
                    } else if (value == null || resultType.isInstance(value)) {
                        result.complete(resultType.cast(value));
                    } else {
                        result.completeExceptionally(new RpcException(
                                RpcStatus.INTERNAL, "the result is a " + value.getClass() + ", not a " + resultType));
                    }
                });
        return result;
    }

    @Override
    public CompletableFuture<@Nullable Void> awaitReadBarrier(ReadConfirmation confirmation) {
        return leadership.readBarrier.awaitConfirmation(confirmation);
    }

    @Override
    public ReadConfirmation createReadConfirmation() {
        return trusted && !closed ? leadership.readBarrier.createConfirmation() : ReadConfirmation.getDefaultInstance();
    }

    @Override
    public CompletableFuture<@Nullable Void> changeMembership(
            ChangeMembershipRequest.Action action, Replica replica, long expectedMembershipIndex) {
        Member member = Memberships.toMember(replica);
        return callAsLeader((engine, outcome) ->
                        leadership.changeMembership(engine, action, member, expectedMembershipIndex, outcome))
                .<@Nullable Void>thenApply(_ -> null);
    }

    @Override
    public Membership getAppliedMembership() {
        return Membership.fromRecord(getLifecycle().getAppliedMembership());
    }

    @Override
    public @Nullable RecordLocation findAppliedLocation() {
        return getLifecycle().findAppliedLocation();
    }

    @Override
    public List<ByteString> readCommands(List<RecordLocation> locations) {
        return context.host().wal.readEntries(locations).stream()
                .map(Entry::getCommand)
                .toList();
    }

    @Override
    public boolean isApplyingNewEntry() {
        return getLifecycle().isApplyingNewEntry();
    }

    @Override
    public void createChildReplica(long childGroupId, List<Replica> members, Consumer<Database> initializer) {
        owner.createChildReplica(
                childGroupId,
                getLifecycle().createChildSnapshot(Memberships.toMembers(members)),
                Objects.requireNonNull(database),
                initializer,
                getLifecycle().isApplyingNewEntry());
    }

    @Override
    public void restartFirstCopy(String reason) {
        // The reopened replica has the same log, and so keeps the position that an emptied voter has lost.
        ReplicaState current = Objects.requireNonNull(state);
        if (context.getContent().isEmpty() && damagedState == null && !current.isEmpty() && !current.hasApplied(1)) {
            closeReplica(reason, () -> owner.reopenEmpty(this, reason));
        }
    }

    @Override
    public void reportDiskFailure(DiskException failure) {
        if (failure.getKind() != DiskException.Kind.CLOSED && !failure.isSpaceRefusal()) {
            context.loop().execute(() -> handleDiskFailure(failure));
        }
    }

    @Override
    public CompletableFuture<RepairSource.Answers> queryMembers(ByteString query) {
        return MemberRows.queryMembers(context, context.getContent().getLatestMembership(), query);
    }

    private void maintainDatabase() {
        context.log().pinHistory(Objects.requireNonNull(stateMachine).findOldestNeededCommand());
        if (!isServing()) {
            return;
        }
        sizeBytes = Objects.requireNonNull(database).getSizeBytes();
        Objects.requireNonNull(scrubber).startPassIfDue();
        DamagedState replaced = damagedState;
        if (replaced == null || flushingReplacement || getLeaderAddress().isEmpty()) {
            return;
        }
        flushingReplacement = true;
        Executor background = context.host().environment.getBackgroundExecutor();
        Futures.handleOnLoop(
                CompletableFuture.runAsync(Objects.requireNonNull(database)::flush, background),
                context.loop(),
                _ -> {
                    damagedState = null;
                    replaced.close();
                    background.execute(() -> owner.deleteDamagedDatabase(this));
                },
                failure -> {
                    throw failure instanceof DiskException disk ? disk : new IllegalStateException(failure);
                });
    }

    /** @param logComplete true if the log has every entry that the group has committed */
    CompletableFuture<?> forceRecovery(RecoveryStep step, boolean logComplete) {
        return this.<Boolean>callOnLoop(done -> {
            RecoveryStep prepared;
            try {
                prepared = getLifecycle().prepareRecovery(step);
            } catch (RpcException e) {
                done.completeExceptionally(e);
                return;
            }
            if (step.getNewGroupId() == 0 || step.getNewGroupId() == context.groupId()) {
                getLifecycle().forceRecovery(prepared, logComplete);
                done.complete(true);
            } else {
                Objects.requireNonNull(database).flush();
                done.complete(true);
                closeReplica("its partition is being replaced", () -> owner.renameReplica(this, prepared, logComplete));
            }
        });
    }

    /** Runs the forced recovery for which this replica was renamed. After a crash, the next start repeats it. */
    private void runPendingRecovery() {
        owner.findPendingRecovery(context.groupId()).ifPresent(step -> {
            if (getLifecycle().canContinueAlone()) {
                getLifecycle().forceRecovery(step, false);
            }
            owner.clearPendingRecovery(context.groupId());
        });
    }

    private ReplicaLifecycle getLifecycle() {
        return Objects.requireNonNull(lifecycle);
    }

    private CompletableFuture<Object> callAsLeader(BiConsumer<RaftEngine, CompletableFuture<Object>> task) {
        return callOnLoop(outcome -> {
            RaftEngine engine = getLifecycle().getEngine();
            if (engine == null) {
                outcome.completeExceptionally(createNotLeaderException());
            } else {
                engine.runTask(() -> task.accept(engine, outcome));
            }
        });
    }

    /** Runs {@code task} on the event loop. The future fails with UNAVAILABLE if the replica closes first. */
    private <T> CompletableFuture<T> callOnLoop(Consumer<CompletableFuture<T>> task) {
        CompletableFuture<T> future = new CompletableFuture<>();
        long callId;
        synchronized (pendingCalls) {
            if (closed) {
                return CompletableFuture.failedFuture(createClosedException());
            }
            callId = nextCallId++;
            pendingCalls.put(callId, future);
        }
        future.whenComplete((_, _) -> {
            synchronized (pendingCalls) {
                pendingCalls.remove(callId);
            }
        });
        context.loop().execute(() -> task.accept(future));
        return future;
    }

    private RpcException createClosedException() {
        return new RpcException(RpcStatus.UNAVAILABLE, "the replica is closed: " + context.describeReplica());
    }

    private void handleDiskFailure(DiskException failure) {
        if (closed && failure.getKind() == DiskException.Kind.CLOSED) {
            return;
        }

        if (closed || failure.getKind() != DiskException.Kind.CORRUPT) {
            context.host().environment.halt("the database of a replica failed: " + context.describeReplica(), failure);
            return;
        }
        boolean flushed = tryFlushDatabase();
        closeReplica("its database is corrupt", () -> owner.rebuildReplica(this, failure, flushed));
    }

    private boolean mayHoldData() {
        return !context.getContent().isEmpty()
                || context.log().getLostPosition().getIndex() > 0
                || Objects.requireNonNull(state).hasApplied(1)
                || damagedState != null;
    }

    private void closeAndQuarantine(String reason, ReplicaRecord.Builder finalRecord) {
        boolean mayHoldData = mayHoldData();
        boolean flushed = tryFlushDatabase();
        closeReplica(reason, () -> {
            if (mayHoldData || owner.hasFirstState(context.groupId())) {
                owner.quarantineClosedReplica(this, finalRecord, reason, flushed);
            } else {
                owner.deleteReplica(this, finalRecord);
            }
        });
    }

    /** Returns false if applied entries are missing from the files. A failed compaction prevents every flush. */
    private boolean tryFlushDatabase() {
        try {
            if (database != null) {
                database.flush();
            }
            return true;
        } catch (DiskException _) {
            return false;
        }
    }

    /** Runs on the event loop. {@code cleanup} runs once nothing uses the database or the log any more. */
    private void closeReplica(String reason, Runnable cleanup) {
        // First, so that appended proposals end as unknown, and only those that never ran as unavailable.
        if (lifecycle != null) {
            lifecycle.stopAllPhases(reason);
            // A replica that is opened again learns of its fence from the reports of the restart rule.
            if (lifecycle.fenceOwner.hasFence()) {
                trusted = false;
            }
        }
        List<CompletableFuture<?>> calls;
        synchronized (pendingCalls) {
            closed = true;
            calls = new ArrayList<>(pendingCalls.values());
        }
        calls.forEach(call -> call.completeExceptionally(createClosedException()));
        S machine = stateMachine;
        if (machine != null) {
            machine.onClosed();
        }
        stateImport.close();
        context.loop().close();
        if (database != null) {
            database.close();
        }
        if (damagedState != null) {
            damagedState.close();
        }
        context.host().environment.getBackgroundExecutor().execute(() -> {
            cleanup.run();
            closeFuture.complete(null);
        });
    }

    private final class Observer implements ReplicaLifecycle.Observer {
        @Override
        public void handleTrusted() {
            trusted = true;
        }

        @Override
        public void handleStatus(ReplicaStatus newStatus) {
            status = newStatus;
            stallReason = getLifecycle().awaitsSilentVoters() ? getLifecycle().describeRestartWait() : "";
        }

        @Override
        public void handleNotMember(boolean removed, MembershipRecord membership) {
            ReplicaRecord.Builder finalRecord = createFinalRecord(removed, membership);
            // A learner that this process created and no leader added has never acknowledged an entry.
            boolean unusedLearner = trusted && !removed && context.getContent().isEmpty() && damagedState == null;
            if (unusedLearner || Removals.isOrdinary(membership, context.getContent())) {
                closeReplica("it is not a member", () -> owner.deleteReplica(LocalReplica.this, finalRecord));
            } else {
                closeAndQuarantine(
                        "a forced recovery has continued its group on "
                                + Memberships.listAddresses(membership.getVotersList()),
                        finalRecord);
            }
        }
    }
}
