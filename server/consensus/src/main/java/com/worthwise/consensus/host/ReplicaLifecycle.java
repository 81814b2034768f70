package com.worthwise.consensus.host;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.Membership;
import com.worthwise.consensus.ReplicaStatus;
import com.worthwise.consensus.StateMachine;
import com.worthwise.consensus.message.DiskStatus;
import com.worthwise.consensus.message.Entry;
import com.worthwise.consensus.message.FenceRequest;
import com.worthwise.consensus.message.FenceResponse;
import com.worthwise.consensus.message.LogPosition;
import com.worthwise.consensus.message.Member;
import com.worthwise.consensus.message.MembershipRecord;
import com.worthwise.consensus.message.RaftEnvelope;
import com.worthwise.consensus.message.RecoveryStep;
import com.worthwise.consensus.message.ReplicaRecord;
import com.worthwise.consensus.message.ReplicaReport;
import com.worthwise.consensus.message.ReplicaSummary;
import com.worthwise.consensus.message.ReportRequest;
import com.worthwise.consensus.message.SnapshotManifest;
import com.worthwise.consensus.microraft.RaftEngine;
import com.worthwise.consensus.replica.Fences;
import com.worthwise.consensus.replica.LogContent;
import com.worthwise.consensus.replica.Memberships;
import com.worthwise.consensus.replica.PeerContacts;
import com.worthwise.consensus.replica.PeerLinks;
import com.worthwise.consensus.replica.ReplicaContext;
import com.worthwise.consensus.restart.FenceOwner;
import com.worthwise.consensus.restart.FenceWitness;
import com.worthwise.consensus.restart.LostEntryCheck;
import com.worthwise.consensus.restart.MemberReports;
import com.worthwise.consensus.restart.MemberStatusQuery;
import com.worthwise.consensus.restart.RestartRule;
import com.worthwise.consensus.state.Checkpointer;
import com.worthwise.consensus.state.ReplicaState;
import com.worthwise.consensus.wal.Positions;
import com.worthwise.consensus.wal.RecordLocation;
import com.worthwise.consensus.wal.WriteAheadLog;
import com.worthwise.protocol.message.DataBlock;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.SurvivorHistory;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.timing.IntervalLimiter;
import com.worthwise.runtime.timing.RetryPolicy;
import java.time.Duration;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a replica between its phases, and applies its entries. Confined to the replica's event loop.
 *
 * <pre>
 * untrusted start -> asking (RestartRule) -> copying (CatchUp) -> running (RaftEngine)
 * trusted start   -> running, or for a learner without a log: idle until a leader writes to it -> copying
 * running         -> copying, when the leader has compacted the entries that it needs
 * copying         -> asking, when an untrusted replica's source fails
 * </pre>
 */
final class ReplicaLifecycle implements RaftEngine.Listener, CatchUp.Replay {
    /** Receives what other threads and the owner of the replica's files must learn. */
    interface Observer {
        /** The restart rule is satisfied, or was not needed. */
        void handleTrusted();

        void handleStatus(ReplicaStatus status);

        /** The replica must be deleted or quarantined. */
        void handleNotMember(boolean removed, MembershipRecord membership);
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaLifecycle.class);
    private static final long MEMBERSHIP_CHECK_INTERVAL_MILLIS = 1000;
    private static final Duration LOST_ENTRY_CHECK_INTERVAL = Duration.ofSeconds(1);
    /** Below the timeout after which an operator's recovery counts the node as unreachable. */
    private static final Duration SUMMARY_TIMEOUT = Duration.ofSeconds(1);

    private static final long WAIT_WARNING_INTERVAL_MILLIS = 30_000;
    private static final long OVERLOAD_HANDOVER_INTERVAL_MILLIS = 10_000;
    /** How long a new learner is kept although the leader does not know it. */
    private static final long LEARNER_GRACE_MILLIS = 30_000;

    /** A learner that copies was known to the leader, so its repair has been cancelled. */
    private static final long COPYING_LEARNER_GRACE_MILLIS = 3000;

    final FenceOwner fenceOwner;
    private final FenceWitness fenceWitness;
    private final ReplicaContext context;
    private final LogContent content;
    private final ReplicaRecord record;
    private final ReplicaState state;
    private final StateImport stateImport;
    private final SplitHandover splitHandover;
    private final PeerLinks links;
    private final PeerContacts contacts;
    private final Leadership leadership;
    private final Checkpointer checkpointer;
    private final Observer observer;
    private final long startMillis;
    private final boolean startedWithLostLog;
    private final Set<String> lostAddresses = new HashSet<>();
    private List<String> hintedAddresses = List.of();
    private String lostEntryReason = "";
    private @Nullable RestartRule restartRule;
    private @Nullable CatchUp catchUp;
    private @Nullable RaftEngine engine;
    private PeerContacts.@Nullable Role publishedRole;
    private boolean statusOutdated;
    private boolean trusted;
    private boolean serving;
    private boolean stopping;
    private CompletableFuture<Boolean> committedReplay = CompletableFuture.completedFuture(true);
    private boolean checkingMembershipStatus;
    private long applyingIndex;
    private long nextMembershipCheckMillis;
    private final IntervalLimiter waitWarningLimiter = new IntervalLimiter(WAIT_WARNING_INTERVAL_MILLIS);
    private long nextHandoverMillis;

    ReplicaLifecycle(
            ReplicaContext context,
            ReplicaRecord record,
            ReplicaState state,
            StateImport stateImport,
            SplitHandover splitHandover,
            PeerLinks links,
            PeerContacts contacts,
            Leadership leadership,
            Observer observer) {
        this.context = context;
        this.content = context.getContent();
        this.record = record;
        this.state = state;
        this.stateImport = stateImport;
        this.splitHandover = splitHandover;
        this.links = links;
        this.contacts = contacts;
        this.leadership = leadership;
        this.checkpointer = new Checkpointer(context, state);
        this.observer = observer;
        this.fenceWitness = new FenceWitness(context);
        this.fenceOwner = new FenceOwner(context, fenceWitness, lostAddresses);
        this.startMillis = context.getNowMillis();
        this.startedWithLostLog = content.isEmpty()
                || !context.host().wal.wasIntactAtStart()
                || context.host().seal.provesOutdated(context.log().getLogId());
        this.nextMembershipCheckMillis = startMillis + MEMBERSHIP_CHECK_INTERVAL_MILLIS;
        waitWarningLimiter.startInterval(startMillis);
        this.nextHandoverMillis = startMillis;
    }

    void start(boolean trustedStart) {
        if (trustedStart) {
            markTrusted();
            resumeRaft();
        } else {
            startRestartRule();
        }
    }

    @Nullable
    RaftEngine getEngine() {
        return engine;
    }

    MembershipRecord getAppliedMembership() {
        return content.getMembershipAt(applyingIndex);
    }

    /** Returns the first snapshot of the child that the entry being applied creates. A fenced node stays fenced in it. */
    SnapshotManifest createChildSnapshot(List<Member> childMembers) {
        return Memberships.createFirstSnapshot(childMembers, 1).toBuilder()
                .addAllFences(Fences.translateFences(
                        content.listFencesAt(applyingIndex),
                        getAppliedMembership().getVotersList(),
                        childMembers))
                .build();
    }

    /** Returns true if no earlier incarnation of this replica can have applied the entry being applied. */
    boolean isApplyingNewEntry() {
        return splitHandover.isNewEntry(applyingIndex) && Memberships.isMember(getAppliedMembership(), context.self());
    }

    void handleEnvelope(RaftEnvelope envelope) {
        if (restartRule != null) {
            restartRule.addHints(List.of(envelope.getSender().getAddress()));
        }
        if (fenceOwner.excludesAddress(envelope.getSender().getAddress())) {
            fenceOwner.recordContact(envelope.getSender().getAddress());
            return;
        }
        boolean idleLearner = trusted && catchUp == null && content.isEmpty();
        if (envelope.getRecipientId() != context.self().getReplicaId()
                || (engine == null && !idleLearner)
                || ForcedRecovery.isFromFormerMember(envelope, content)
                || !links.checkFence(envelope)) {
            return;
        }
        if (links.updateGeneration(envelope) && engine != null) {
            engine.discardResponses();
        }
        if (!links.acceptEnvelope(envelope)) {
            return;
        }
        RaftEnvelope.AppendRequest append = envelope.getAppendRequest();
        if (engine == null) {
            if (envelope.hasAppendRequest()) {
                catchUpWithLeader(envelope, Positions.FIRST);
            }
        } else if (append.getLowestPreviousIndex() == 0
                || envelope.getTerm() < content.getTerm()
                || content.coversPosition(append.getPrevious())) {
            engine.handleEnvelope(envelope);
        } else if (content.getCommitIndex() >= append.getLowestPreviousIndex()) {
            engine.acknowledgeCommitted(envelope);
        } else {
            catchUpWithLeader(envelope, append.getPrevious());
        }
    }

    /** Completes {@code response} once what it reports is durable. */
    void answerReportRequest(ReportRequest request, CompletableFuture<ReplicaReport> response) {
        fenceOwner.recordContact(request.getSenderAddress());
        if (request.getStartingReplicaId() != 0) {
            links.ignoreEarlierIncarnations(request.getStartingReplicaId(), request.getIncarnation());
            if (engine != null) {
                engine.discardResponsesOf(request.getStartingReplicaId());
            }
        }
        ReplicaReport report = createReport()
                .setIncarnation(request.getIncarnation())
                .setRecordedMembership(context.getRecordedMembership())
                .setTrusted(trusted)
                .setWitnessedFence(fenceWitness.reportFence(request.getStartingReplicaId()))
                .setConfirmedFence(fenceWitness.confirmFence(request))
                .build();
        context.log().runWhenDurable(() -> response.complete(report));
    }

    FenceResponse answerFenceRequest(FenceRequest request) {
        fenceOwner.recordRequest(request);
        return fenceWitness.handleRequest(request, trusted);
    }

    /** Returns why the replica waits for other nodes or an operator, or an empty string if it runs or copies. */
    String describeRestartWait() {
        return restartRule != null || !lostEntryReason.isEmpty() ? describeWait() : fenceOwner.describeWait();
    }

    boolean awaitsSilentVoters() {
        return restartRule != null
                ? restartRule.awaitsSilentVoters()
                : !fenceOwner.describeWait().isEmpty();
    }

    void runMaintenance() {
        fenceOwner.exchangeFences();
        contacts.recordLoopProgress();
        long nowMillis = context.getNowMillis();
        if (engine != null) {
            waitWarningLimiter.startInterval(nowMillis);
            maintainEngine(engine, nowMillis);
        } else if (waitWarningLimiter.tryAcquire(nowMillis)) {
            LOGGER.warn("not serving: {}: {}", context.describeReplica(), describeWait());
        }
        if (restartRule != null || !leadership.getLeaderAddress().isEmpty()) {
            nextMembershipCheckMillis = nowMillis + MEMBERSHIP_CHECK_INTERVAL_MILLIS;
        } else if (nowMillis >= nextMembershipCheckMillis && !checkingMembershipStatus) {
            // A leader stops writing to a replica that it removes, so the replica has to ask.
            checkingMembershipStatus = true;
            checkMembershipStatus(List.of(), () -> {
                checkingMembershipStatus = false;
                nextMembershipCheckMillis = context.getNowMillis() + MEMBERSHIP_CHECK_INTERVAL_MILLIS;
            });
        }
        limitRecoveredIndex();
        splitHandover.reportNewChildren(state.machine);
        if (checkpointer.isDue() && !stopping) {
            checkpointer.takeCheckpoint(createManifest(), () -> {});
        }
        publishStatus();
    }

    /** Asks once whether the replica is a member. It has the replica deleted if not, and runs {@code ifKept} if so. */
    void checkMembershipStatus(List<String> extraAddresses, Runnable ifKept) {
        new MembershipCheck(extraAddresses, ifKept).start();
    }

    /** Returns true if the replica waits under the restart rule, and can found no group. */
    boolean isWaitingForMembers() {
        return restartRule != null && record.getInitialMembersCount() == 0;
    }

    /** Adds nodes to ask. All the members that an old disk knows can have left the cluster. */
    void addMemberHints(List<String> addresses) {
        hintedAddresses = addresses;
        if (restartRule != null) {
            restartRule.addHints(addresses);
        }
    }

    /** Hands over leadership and takes a checkpoint, then runs {@code continuation}. */
    void stopGracefully(Runnable continuation) {
        fenceOwner.prepareStop().thenRun(() -> context.loop().execute(() -> handOverAndStop(continuation)));
    }

    private void handOverAndStop(Runnable continuation) {
        stopping = true;
        CompletableFuture<Object> handover = CompletableFuture.completedFuture(true);
        if (engine != null) {
            engine.forbidCampaigns();
            handover = leadership.handOverForStop(engine);
        }
        handover.whenComplete((_, _) -> context.loop().execute(() -> {
            SnapshotManifest manifest = createManifest();
            stopAllPhases("the node is stopping");
            checkpointer.takeCheckpoint(manifest, continuation);
        }));
    }

    void stopAllPhases(String reason) {
        if (restartRule != null) {
            restartRule.cancelRule();
            restartRule = null;
        }
        if (catchUp != null) {
            catchUp.cancelCatchUp();
            catchUp = null;
        }
        if (engine != null) {
            engine.stop();
            engine = null;
        }
        leadership.abandonAll(reason);
        setServing(false);
    }

    /** Completes {@code summary} once the committed commands are applied, or fails it with UNAVAILABLE if that takes long. */
    void answerSummaryRequest(CompletableFuture<ReplicaSummary> summary) {
        replayCommittedCommands().thenRun(() -> summary.complete(createSummary()));
        if (!summary.isDone()) {
            context.loop()
                    .schedule(
                            SUMMARY_TIMEOUT,
                            () -> summary.completeExceptionally(new RpcException(
                                    RpcStatus.UNAVAILABLE,
                                    "the replica is replaying its log: " + context.describeReplica())));
        }
    }

    private ReplicaSummary createSummary() {
        return ReplicaSummary.newBuilder()
                .setGroupId(context.groupId())
                .setReplica(context.self())
                .setReport(createReport())
                .setWaiting(restartRule != null || !fenceOwner.describeWait().isEmpty())
                .setComplete(canContinueAlone())
                .setStateDescription(canContinueAlone() ? state.machine.describeState() : ByteString.EMPTY)
                .setLogLost(isLogLost())
                .setSalvagedEntryCount(context.log().listSalvagedEntries().size())
                .setAppliedIndex(canContinueAlone() ? state.machine.getAppliedIndex() : 0)
                .build();
    }

    SurvivorHistory describeHistory() {
        return state.machine.describeHistory(listLaterCommands());
    }

    DataBlock createBackupBlock(long afterVersion) {
        return state.machine.createBackupBlock(listLaterCommands(), afterVersion);
    }

    /** Returns the unapplied commands, with the intact ones after a gap. */
    private List<ByteString> listLaterCommands() {
        return Stream.concat(
                        state.listUnappliedCommands(content).values().stream(),
                        context.log().listSalvagedEntries().stream()
                                .filter(entry ->
                                        entry.hasCommand() && entry.getIndex() > state.machine.getAppliedIndex())
                                .map(Entry::getCommand))
                .toList();
    }

    /** Records an operator's declaration. It is not stored, because the skipped members could return and commit. */
    void skipMembers(RecoveryStep.Skip skip) {
        lostAddresses.addAll(Memberships.listAddresses(skip.getMembersList()));
        if (skip.getNeedsRecoveryCommand()) {
            leadership.requireRecoveryCommand(skip.getMembersList());
        }
    }

    /** Returns {@code step} with its recovery command. Throws REJECTED if this replica cannot be forced. */
    RecoveryStep prepareRecovery(RecoveryStep step) {
        if (!canContinueAlone()) {
            throw rejectRecovery("the replica has no complete state");
        }
        if (!leadership.getLeaderAddress().isEmpty()) {
            throw rejectRecovery("the group has the leader " + leadership.getLeaderAddress());
        }
        if (!step.getRecoveryCommand().isEmpty()) {
            return step;
        }
        return step.toBuilder()
                .clearStateDescriptions()
                .clearRecoveredDescriptions()
                .setRecoveryCommand(state.machine.createForcedRecoveryCommand(
                        step.getStateDescriptionsList(), step.getRecoveredDescriptionsList()))
                .build();
    }

    /**
     * Makes this replica the only voter, in a term after that of {@code step}, which {@link #prepareRecovery} has returned.
     *
     * <p>Unless {@code logComplete}, a later leader can have committed other entries in place of a partition's uncommitted ones, with the
     * same versions or another split. They can also have been acknowledged, so they are repeated after the recovery command.
     */
    void forceRecovery(RecoveryStep step, boolean logComplete) {
        LOGGER.warn(
                "forcing recovery: {} commitIndex={} lastIndex={}",
                context.describeReplica(),
                content.getCommitIndex(),
                content.getLastIndex());
        stopAllPhases("recovery was forced");
        fenceWitness.discardSealedFences();
        long keptIndex = logComplete ? content.getLastIndex() : findForkIndex();
        NavigableMap<Long, ByteString> keptCommands = listReplayableCommands(keptIndex);
        boolean skipsEntries =
                keptCommands.size() < state.listUnappliedCommands(content).size()
                        || state.findInterruptedRecoveryIndex(content).isPresent();
        if (skipsEntries) {
            keptCommands.forEach(this::replayCommand);
        }
        ForcedRecovery.makeSoleVoter(
                context, state, Math.max(content.getTerm(), step.getForceAfterTerm()), step, skipsEntries);
        markTrusted();
        resumeRaft();
    }

    /** Returns the index before the first uncommitted command that can conflict with a lost one, or else the last index. */
    private long findForkIndex() {
        return state.listUnappliedCommands(content).tailMap(context.log().findCommitIndex(), false).entrySet().stream()
                .filter(command -> state.machine.canConflictWithLostCommand(command.getValue()))
                .map(command -> command.getKey() - 1)
                .findFirst()
                .orElse(content.getLastIndex());
    }

    /**
     * Returns the unapplied commands through {@code lastIndex} that precede any replay conflict. An interrupted recovery has applied
     * those, and has raised the commit index over the rest.
     */
    private NavigableMap<Long, ByteString> listReplayableCommands(long lastIndex) {
        if (state.findInterruptedRecoveryIndex(content).isPresent()) {
            return new TreeMap<>();
        }
        long endIndex =
                findReplayConflict().map(StateMachine.ReplayConflict::index).orElse(Long.MAX_VALUE);
        return state.listUnappliedCommands(content).headMap(Math.min(endIndex, lastIndex + 1), false);
    }

    @Override
    public boolean canReplayCommands() {
        return hasCompleteState() && findReplayConflict().isEmpty();
    }

    @Override
    public void replayThrough(long committedIndex) {
        if (committedIndex > content.getSnapshotIndex()) {
            context.log().storeCommitIndex(committedIndex);
            listReplayableCommands(committedIndex).forEach(this::replayCommand);
            content.compactLog(content.createManifest(committedIndex, state.machine.getAppliedIndex()), committedIndex);
        }
    }

    private void replayCommand(long index, ByteString command) {
        applyingIndex = index;
        state.machine.applyCommand(index, command);
    }

    /**
     * Lets a waiting partition apply its committed commands, so that an operator's recovery sees its current range and epoch, and its
     * children. Each command is a task of its own, because a node that does not answer counts as lost.
     */
    private CompletableFuture<Boolean> replayCommittedCommands() {
        if (committedReplay.isDone() && context.usesNodeEpochs() && restartRule != null && hasCompleteState()) {
            committedReplay = new CompletableFuture<>();
            replayNextCommand(
                    restartRule,
                    listReplayableCommands(content.getCommitIndex()).entrySet().iterator());
        }
        return committedReplay;
    }

    private void replayNextCommand(RestartRule rule, Iterator<Map.Entry<Long, ByteString>> commands) {
        if (!rule.equals(restartRule) || !commands.hasNext()) {
            committedReplay.complete(true);
            return;
        }
        Map.Entry<Long, ByteString> command = commands.next();
        replayCommand(command.getKey(), command.getValue());
        context.loop().execute(() -> replayNextCommand(rule, commands));
    }

    /** An interrupted recovery is a conflict even if the original one is resolved, since the log has its commands twice. */
    private Optional<StateMachine.ReplayConflict> findReplayConflict() {
        Optional<Long> interruptedIndex = state.findInterruptedRecoveryIndex(content);
        return state.machine
                .findReplayConflict(() ->
                        state.listUnappliedCommands(content).headMap(interruptedIndex.orElse(Long.MAX_VALUE), false))
                .or(() -> interruptedIndex.map(
                        index -> new StateMachine.ReplayConflict(index, "a forced recovery was interrupted")));
    }

    @Override
    public long applyEntry(Entry entry) {
        RaftEngine current = engine;
        if (current == null) {
            throw new IllegalStateException("an entry was applied without an engine: " + context.describeReplica());
        }
        leadership.checkRole(current);
        applyingIndex = entry.getIndex();
        Object result = true;
        if (entry.hasMembership() || entry.hasFence()) {
            context.log().storeCommitIndex(entry.getIndex());
            publishStatus();
        } else if (entry.hasCommand() && entry.getIndex() > state.machine.getAppliedIndex()) {
            result = state.machine.applyCommand(entry.getIndex(), entry.getCommand());
        }
        boolean wasLeader = leadership.isActive();
        leadership.handleApplied(current, state.machine, entry, result);
        statusOutdated |= wasLeader != leadership.isActive();
        return state.machine.getAppliedIndex();
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // A new role is published only when it differs.
    public void handleTaskFinished() {
        fenceWitness.discardMinorityFences();
        if (engine != null) {
            leadership.checkRole(engine);
            leadership.advanceTransfer(engine);
        }
        if (statusOutdated || publishedRole != contacts.getRole()) {
            publishStatus();
        }
    }

    @Nullable
    RecordLocation findAppliedLocation() {
        return content.findLocation(applyingIndex);
    }

    private void maintainEngine(RaftEngine current, long nowMillis) {
        context.host().epochs.registerAbove(context.getOwnFencedEpoch());
        current.runMaintenance();
        leadership.runMaintenance(current);
        if (contacts.shouldResign()) {
            leadership.handOverForDisk(current);
        } else if (leadership.isActive() && nowMillis >= nextHandoverMillis && shouldHandOverForDisk()) {
            // Another voter may have a disk that works.
            nextHandoverMillis = nowMillis + OVERLOAD_HANDOVER_INTERVAL_MILLIS;
            leadership.handOverForDisk(current);
        }
    }

    /** Elections among nearly full disks would only interrupt the operations that free them. */
    private boolean shouldHandOverForDisk() {
        WriteAheadLog wal = context.host().wal;
        return !wal.getOverloadReason(0).isEmpty()
                || (wal.getDiskStatus().getNearlyFull()
                        && !contacts.listVoterDiskStatuses().stream().allMatch(DiskStatus::getNearlyFull));
    }

    private void startRestartRule() {
        stopAllPhases("the replica is starting");
        restartRule = new RestartRule(
                context,
                createReports(List.of()),
                fenceWitness,
                record.getInitialMembersList(),
                lostAddresses,
                this::handleAllReports);
        publishStatus();
        restartRule.start();
    }

    private void handleAllReports(MemberReports reports) {
        restartRule = null;
        if (deleteIfNotMember(reports)) {
            return;
        }
        fenceOwner.inheritFences(reports);
        fenceWitness.discardSealedFences();
        String bestAddress = reports.findBestAddress();
        LostEntryCheck lostEntries = new LostEntryCheck(reports, context.self().getAddress());
        if (reports.getReport(context.self().getAddress()).getLast().getIndex() == 0) {
            // With the copied log, this replica would otherwise count as one that never had those entries.
            context.log().storeLostPosition(lostEntries.getLostPosition());
            if (!reports.listAddressesWithoutWal().isEmpty()) {
                context.log().storeLostPosition(Positions.UNKNOWN_END);
            }
            // After a restart during the copy, a prefix of the log would count as intact.
            LogPosition bestLast = reports.getReport(bestAddress).getLast();
            if (Positions.isAfter(bestLast, Positions.FIRST)) {
                context.log().storeLostPosition(bestLast);
            }
        }
        if (lostEntries.getLostPosition().getIndex() == 0) {
            splitHandover.limitRecoveredIndex(
                    reports.getReport(bestAddress).getLast().getIndex());
        }
        Runnable onCopied = () -> {
            content.raiseCommitIndex(Math.min(reports.getHighestCommitIndex(), content.getLastIndex()));
            int salvagedCount = context.log().appendSalvagedEntries();
            if (salvagedCount > 0) {
                LOGGER.warn(
                        "recovered entries that follow damage in the WAL: {} entryCount={}",
                        context.describeReplica(),
                        salvagedCount);
            }
            if (Memberships.isSoleVoter(content.getLatestMembership(), context.self())) {
                ForcedRecovery.extendLogOverState(context, state);
                context.log().appendSalvagedEntries();
            }
            resumeUnlessEntriesLost(lostEntries);
        };
        startCatchUp(bestAddress, reports.getReport(bestAddress).getLast(), onCopied, this::startRestartRule);
        if (catchUp != null) {
            catchUp.addStateSources(reports.listKnownAddresses());
        }
    }

    /** Asks again while entries are missing, because another replica's salvaged entries can fill the gap. */
    private void resumeUnlessEntriesLost(LostEntryCheck lostEntries) {
        String reason = lostEntries.findWaitReason(context.groupId(), content.getLastPosition());
        if (reason.isEmpty()) {
            markTrusted();
            resumeRaft();
            return;
        }
        if (!reason.equals(lostEntryReason)) {
            LOGGER.error("not serving: {}: {}", context.describeReplica(), reason);
        }
        lostEntryReason = reason;
        CatchUp finished = catchUp;
        context.loop().schedule(LOST_ENTRY_CHECK_INTERVAL, () -> {
            if (finished != null && finished.equals(catchUp)) {
                startRestartRule();
            }
        });
    }

    boolean hasCompleteState() {
        return !content.isEmpty() && state.coversSnapshot(content.getSnapshot());
    }

    /** A consistent state is enough if the log is lost, because a forced recovery starts one from it. */
    boolean canContinueAlone() {
        return content.isEmpty() ? state.hasApplied(1) : hasCompleteState();
    }

    private void markTrusted() {
        trusted = true;
        lostEntryReason = "";
        context.log().releaseSalvage();
        limitRecoveredIndex();
        observer.handleTrusted();
        fenceOwner.start();
    }

    /** The log of a new learner can be older than its process, until it has the entry that added the learner. */
    private void limitRecoveredIndex() {
        if (trusted && Memberships.isMember(content.getLatestMembership(), context.self())) {
            splitHandover.limitRecoveredIndex(content.getLastIndex());
        }
    }

    /** Answers {@code request} right after the copy, before the leader discards the entries that follow it. */
    private void catchUpWithLeader(RaftEnvelope request, LogPosition committed) {
        Runnable onCopied = () -> {
            content.raiseCommitIndex(committed.getIndex());
            resumeRaft();
            if (engine != null) {
                engine.acknowledgeCommitted(request);
            }
        };
        startCatchUp(request.getSender().getAddress(), committed, onCopied, this::resumeRaft);
    }

    private void startCatchUp(String address, LogPosition target, Runnable onCopied, Runnable onSourceFailed) {
        stopAllPhases("the replica is copying state");
        catchUp = new CatchUp(context, state, stateImport, splitHandover, this, address, target, copied -> {
            if (copied) {
                onCopied.run();
            } else {
                CatchUp failed = catchUp;
                context.loop().schedule(RetryPolicy.BACKGROUND.firstDelay(), () -> {
                    if (failed != null && failed.equals(catchUp)) {
                        onSourceFailed.run();
                    }
                });
            }
        });
        publishStatus();
        catchUp.start();
    }

    /** Takes part in Raft, after copying state if the state machine is behind the log's own snapshot. */
    private void resumeRaft() {
        catchUp = null;
        if (content.isEmpty()) {
            publishStatus();
            return;
        }
        if (!state.coversSnapshot(content.getSnapshot())) {
            startCatchUp(context.self().getAddress(), Positions.FIRST, this::resumeRaft, this::resumeRaft);
            return;
        }
        Optional<StateMachine.ReplayConflict> conflict = findReplayConflict();
        if (conflict.isPresent()) {
            copyStatePastConflict(conflict.get());
            return;
        }
        engine = new RaftEngine(context, links, contacts, leadership.readBarrier, this);
        if (stopping) {
            engine.forbidCampaigns();
        }
        engine.start();
        LOGGER.info(
                "serving: {} term={} lastIndex={}",
                context.describeReplica(),
                content.getTerm(),
                content.getLastIndex());
        setServing(true);
    }

    private void copyStatePastConflict(StateMachine.ReplayConflict conflict) {
        stopAllPhases("the replica is copying state");
        catchUp = new CatchUp(
                context, state, stateImport, splitHandover, this, context.self().getAddress(), Positions.FIRST, _ -> {
                    CatchUp finished = catchUp;
                    // The source can have been forced to continue alone, and the other members must not form a second
                    // group.
                    checkMembershipStatus(List.of(), () -> {
                        if (finished != null && finished.equals(catchUp)) {
                            resumeRaft();
                        }
                    });
                });
        catchUp.startStateCopy(conflict);
        publishStatus();
    }

    private boolean deleteIfNotMember(MemberReports reports) {
        MemberReports.MembershipStatus membershipStatus = reports.getMembershipStatus();
        long graceMillis = stateImport.isRunning() ? COPYING_LEARNER_GRACE_MILLIS : LEARNER_GRACE_MILLIS;
        boolean newLearner = trusted && context.getNowMillis() - startMillis < graceMillis;
        if (membershipStatus == MemberReports.MembershipStatus.REMOVED
                || (membershipStatus == MemberReports.MembershipStatus.NEVER_ADDED && !newLearner)) {
            observer.handleNotMember(
                    membershipStatus == MemberReports.MembershipStatus.REMOVED, reports.getNewestCommittedMembership());
            return true;
        }
        return false;
    }

    private SnapshotManifest createManifest() {
        return engine == null ? content.getSnapshot() : engine.createManifest();
    }

    private MemberReports createReports(List<String> extraAddresses) {
        MemberReports reports = new MemberReports(
                context.self(), createReport().build(), record.getSeedAddressesList(), record.getInitialMembersList());
        reports.addHints(extraAddresses);
        reports.addHints(hintedAddresses);
        return reports;
    }

    private ReplicaReport.Builder createReport() {
        return ReplicaReport.newBuilder()
                .setTerm(content.getTerm())
                .setLast(content.getLastPosition())
                .setLostPosition(context.log().getLostPosition())
                .setCommitIndex(content.getCommitIndex())
                .setCommittedMembership(
                        Memberships.selectNewer(content.getCommittedMembership(), record.getMembershipAtDeletion()))
                .addAllLaterMemberships(content.listUncommittedMemberships())
                .addAllCommittedFences(content.listFencesAt(content.getCommitIndex()))
                .setLogLost(isLogLost())
                .setLeader(leadership.isActive());
    }

    private boolean isLogLost() {
        return (startedWithLostLog && !trusted)
                || context.log().getLostPosition().getIndex() > 0;
    }

    private RpcException rejectRecovery(String reason) {
        return new RpcException(
                RpcStatus.REJECTED, "cannot force recovery, since " + reason + ": " + context.describeReplica());
    }

    private void setServing(boolean newServing) {
        boolean changed = serving != newServing;
        serving = newServing;
        publishStatus();
        if (changed) {
            state.machine.onServingChanged(serving);
        }
    }

    private String describeWait() {
        if (!lostEntryReason.isEmpty()) {
            return lostEntryReason;
        }
        if (restartRule != null) {
            return restartRule.describeWait();
        }
        return catchUp != null ? catchUp.describeWait() : "waiting for the leader";
    }

    private void publishStatus() {
        publishedRole = contacts.getRole();
        statusOutdated = false;
        MembershipRecord membership = content.getCommittedMembership();
        List<Replica> caughtUpMembers = engine == null || !leadership.isActive()
                ? List.of()
                : Memberships.listMembers(membership).stream()
                        .filter(engine.replication::isCaughtUp)
                        .map(Memberships::toReplica)
                        .toList();
        observer.handleStatus(new ReplicaStatus(
                context.groupId(),
                context.self().getReplicaId(),
                serving,
                leadership.isActive(),
                content.getTerm(),
                content.getCommitIndex(),
                content.getLastPosition(),
                Membership.fromRecord(membership),
                membership.getPosition().getTerm(),
                caughtUpMembers,
                content.listFencesAt(content.getCommitIndex()),
                stateImport.isRunning(),
                serving ? "" : describeWait()));
    }

    /** One round of reports outside the restart rule. */
    private final class MembershipCheck {
        private final MemberStatusQuery statusQuery;
        private final Runnable ifKept;

        MembershipCheck(List<String> extraAddresses, Runnable ifKept) {
            this.statusQuery =
                    new MemberStatusQuery(context, createReports(extraAddresses), false, this::evaluateReports);
            this.ifKept = ifKept;
        }

        void start() {
            statusQuery.startRound();
            evaluateReports();
        }

        private void evaluateReports() {
            if (deleteIfNotMember(statusQuery.reports)) {
                statusQuery.cancelQuery();
            } else if (statusQuery.isRoundFinished()) {
                if (catchUp != null) {
                    catchUp.addStateSources(statusQuery.reports.listKnownAddresses());
                }
                ifKept.run();
            }
        }
    }
}
