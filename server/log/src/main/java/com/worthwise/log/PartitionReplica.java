package com.worthwise.log;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.RaftGroup;
import com.worthwise.consensus.RepairSource;
import com.worthwise.consensus.ReplicaStatus;
import com.worthwise.consensus.StateMachine;
import com.worthwise.consensus.StateMachine.ReplayConflict;
import com.worthwise.consensus.wal.RecordLocation;
import com.worthwise.log.copy.CopyPlan;
import com.worthwise.log.copy.JournalExport;
import com.worthwise.log.erasure.RowPurger;
import com.worthwise.log.feed.ChangeTail;
import com.worthwise.log.feed.StateWaiters;
import com.worthwise.log.legacy.LegacyWrites;
import com.worthwise.log.message.LogCommand;
import com.worthwise.log.message.PositionRow;
import com.worthwise.log.message.RepairQuery;
import com.worthwise.log.message.WriteOutcomes;
import com.worthwise.log.repair.CopyRepair;
import com.worthwise.log.repair.LostDocumentFinder;
import com.worthwise.log.repair.TextRepair;
import com.worthwise.log.repair.TextStoreCopies;
import com.worthwise.log.rows.AppliedState;
import com.worthwise.log.rows.Changes;
import com.worthwise.log.rows.LogTables;
import com.worthwise.log.state.PartitionState;
import com.worthwise.log.state.VersionMapLoader;
import com.worthwise.log.state.VersionMapWriter;
import com.worthwise.log.versionmap.VersionMap;
import com.worthwise.log.write.LeaderWriter;
import com.worthwise.log.write.LogClock;
import com.worthwise.log.write.WriteStatistics;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.ChangePartitionRequest;
import com.worthwise.protocol.message.DataBlock;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.message.PartitionReplicaStatus;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.RestoreState;
import com.worthwise.protocol.message.SurvivorHistory;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.ScrubPass;
import com.worthwise.runtime.rpc.RpcException;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One local replica of a partition. It connects the Raft group to the state, the feed and, while it leads, the writer.
 * The {@link StateMachine} callbacks run on the group's event loop, and the other methods on any thread.
 */
final class PartitionReplica implements StateMachine {
    private static final Logger LOGGER = LoggerFactory.getLogger(PartitionReplica.class);
    private static final Duration PERIODIC_TASK_INTERVAL = Duration.ofSeconds(1);
    private static final int VERSION_MAP_STEP_BYTES = 256 << 10;
    private static final Duration PURGE_STEP_INTERVAL = Duration.ofMillis(2);

    private final LogContext context;
    private final RaftGroup group;
    private final CopyPlan copyPlan = new CopyPlan();
    private final Database database;
    private final PartitionState state;
    private final LogClock logClock;
    private final ChangeTail tail;
    private final StateWaiters waiters;
    private final PartitionReads reads;
    private final RowPurger purger;
    private final VersionMap versionMap;
    private final VersionMapWriter versionMapWriter;
    private final PartitionEraser eraser;
    private final TextRepair textRepair;
    private final LostDocumentFinder lostDocuments;
    private final PartitionBackup backup;
    private volatile @Nullable LeaderWriter writer;
    private volatile long sizeBytes;
    private volatile boolean lateFollower;
    private boolean purgeScheduled;
    private boolean recoveredRangeRecorded;

    /** The command that is being applied, and its outcomes. */
    private ByteString commandBytes = ByteString.EMPTY;

    private WriteOutcomes commandOutcomes = WriteOutcomes.getDefaultInstance();
    private long backlogVersion;
    private @Nullable VersionMapLoader versionMapLoader;
    private boolean repairUnflushed;
    private boolean lostDocumentStepRunning;

    PartitionReplica(LogContext context, RaftGroup group, Database database) {
        this.context = context;
        this.group = group;
        this.database = database;
        tail = new ChangeTail(group::readCommands);
        versionMap = context.createVersionMap();
        state = new PartitionState(group.getGroupId(), database, versionMap, new StateListener());
        versionMapWriter = new VersionMapWriter(database, state, versionMap, VERSION_MAP_STEP_BYTES);
        logClock = context.takeClock(group.getGroupId());
        logClock.observePosition(state.getApplied().position());
        waiters = new StateWaiters(context.getEnvironment(), state::getApplied);
        textRepair = new TextRepair(group, database, state, addTextStores(group), this::handleRepair);
        lostDocuments = new LostDocumentFinder(state);
        reads = new PartitionReads(context, group, state, tail, waiters, logClock, textRepair, lostDocuments);
        backup = new PartitionBackup(this, database, state, textRepair, context);
        purger = new RowPurger(
                database, versionMap, compaction -> context.submitCompaction(() -> runOnDatabase(compaction)));
        sizeBytes = database.getSizeBytes();
        eraser = new PartitionEraser(
                context.getEnvironment(), group, database, state, backup, () -> purgeScheduled, () -> sizeBytes);
        context.addReplica(this);
        group.getEventLoop().scheduleRepeatedly(PERIODIC_TASK_INTERVAL, this::runPeriodicTasks);
        schedulePurge();
    }

    PartitionReads getReads() {
        return reads;
    }

    PartitionBackup getBackup() {
        return backup;
    }

    PartitionEraser getEraser() {
        return eraser;
    }

    RaftGroup getGroup() {
        return group;
    }

    PartitionDescriptor getPartition() {
        return state.getApplied().partition();
    }

    /** Takes the partition's {@code startKey}, which an empty replica does not know. */
    boolean isSplitSinceRecovery(ByteString startKey) {
        return context.isSplitSinceRecovery(startKey);
    }

    /** Returns the writer, or throws NOT_LEADER. */
    LeaderWriter getWriter() {
        LeaderWriter current = writer;
        if (current == null) {
            throw group.createNotLeaderException();
        }
        return current;
    }

    /** Returns true if the leader's last command said that a store replica is behind. */
    boolean hasLateFollower() {
        return lateFollower;
    }

    boolean hasLostDocuments() {
        return lostDocuments.hasLostDocuments();
    }

    long getVersionMapBytes() {
        return versionMap.getSizeBytes();
    }

    long getBacklogChunkCount() {
        LeaderWriter current = writer;
        return current == null ? 0 : current.getBacklogChunkCount();
    }

    CompletableFuture<PartitionDescriptor> changePartition(ChangePartitionRequest request) {
        LeaderWriter current = getWriter();
        CompletableFuture<Object> proposal = new CompletableFuture<>();
        group.getEventLoop().execute(() -> Futures.forwardOutcome(current.proposeChange(request), proposal));
        return proposal.thenApply(result -> {
            if (result instanceof RpcException rejection) {
                throw rejection;
            }
            return (PartitionDescriptor) result;
        });
    }

    /** Adds what only the state machine knows to the group's {@code status}. */
    PartitionReplicaStatus createHeartbeatStatus(ReplicaStatus status) {
        AppliedState applied = state.getApplied();
        PartitionReplicaStatus.Builder heartbeat = status.toHeartbeatStatus()
                .setAppliedVersion(applied.getAppliedVersion())
                .setSizeBytes(sizeBytes)
                .setAwaitsErasure(eraser.delaysPromotion())
                .setAwaitsRestore(applied.position().getRestore().getLoading());
        applied.position()
                .getRestore()
                .getFencesList()
                .forEach(fence -> heartbeat.addFencedWorkspaceKeys(fence.getWorkspaceKey()));
        LeaderWriter current = writer;
        heartbeat.setLeader(status.leader() && current != null);
        if (status.leader() && current != null) {
            WriteStatistics.Rates rates = current.getRates();
            heartbeat
                    .setPartition(applied.partition())
                    .setWritesPerSecond(rates.writesPerSecond())
                    .setBusiestWorkspaceKey(rates.busiestWorkspaceKey())
                    .setBusiestWorkspaceWritesPerSecond(rates.busiestWritesPerSecond());
        }
        return heartbeat.build();
    }

    @Override
    public long getAppliedIndex() {
        return state.getApplied().position().getAppliedIndex();
    }

    @Override
    public Object applyCommand(long index, ByteString bytes) {
        LogCommand command = LogTables.parseMessage(LogCommand.parser(), bytes);
        commandBytes = bytes;
        commandOutcomes = command.getOutcomes();
        lateFollower = command.getHasLateFollower();
        if (command.hasHistoryVersion()) {
            tail.setHistoryVersion(command.getHistoryVersion());
        }
        logClock.setLingerFactor(command.getLingerFactor());
        backlogVersion = Math.max(backlogVersion, command.getBacklogVersion());
        Object result = command.hasRestore()
                ? applyRestoreStep(index, command)
                : command.hasChange() ? applyChange(index, command) : WriteCommands.applyCommand(state, index, command);
        commandBytes = ByteString.EMPTY;
        commandOutcomes = WriteOutcomes.getDefaultInstance();
        if (!recoveredRangeRecorded && getPartition().getEpoch() != 0 && group.isApplyingNewEntry()) {
            recoveredRangeRecorded = true;
            context.addRecoveredRange(group.getGroupId(), getPartition().getRange());
        }
        PositionRow position = state.getApplied().position();
        logClock.observePosition(position);
        tail.evictChanges(position.getLogTimeMillis(), context.getFeedCacheBytesPerReplica());
        waiters.releaseWaiters();
        return result;
    }

    @Override
    public @Nullable RecordLocation findOldestNeededCommand() {
        return tail.findOldestLocation();
    }

    @Override
    public ByteString createCopyRequest() {
        return state.createCopyRequest();
    }

    @Override
    public List<ByteString> createCopyRequests() {
        return copyPlan.createRequests(createCopyRequest());
    }

    @Override
    public ByteString readCopyBatch(ByteString request) {
        return state.readCopyBatch(request);
    }

    @Override
    public CompletableFuture<ByteString> completeCopyBatch(ByteString batch, RepairSource source) {
        return CopyRepair.completeBatch(batch, addTextStores(source), group.getEventLoop());
    }

    @Override
    public Optional<ReplayConflict> findReplayConflict(Supplier<NavigableMap<Long, ByteString>> unappliedCommands) {
        return LegacyWrites.findReplayConflict(state, unappliedCommands);
    }

    /** The leader checks its own copy at once, because it must not encode a delta against a lost text. */
    @Override
    public void onRepairQuery(ByteString query) {
        ByteString key = LogTables.parseMessage(RepairQuery.parser(), query).getKey();
        if (writer != null && !Keys.isWorkspaceBoundary(key)) {
            textRepair.repairText(key);
        }
    }

    @Override
    public CompletableFuture<?> repairValue(ScrubPass.DamagedValue value) {
        if (!value.table().equals(LogTables.TEXTS)) {
            throw value.failure();
        }
        return textRepair.repairText(Keys.getDocumentKey(value.key()));
    }

    @Override
    public boolean applyCopyBatch(ByteString batch) {
        tail.clear();
        copyPlan.recordResponse(batch);
        boolean complete = state.applyCopyBatch(batch);
        eraser.loadErasureTime();
        if (complete) {
            logClock.observePosition(state.getApplied().position());
        }
        return complete;
    }

    @Override
    public double getCopyBacklogShare() {
        return state.getCopyBacklogShare();
    }

    @Override
    public List<Split> listSplits() {
        return listSplits(getPartition());
    }

    static List<Split> listSplits(PartitionDescriptor partition) {
        return partition.getChildrenList().stream()
                .map(child -> new Split(child.getPartitionId(), child.getSplitIndex()))
                .toList();
    }

    /** Moves the version counter past the versions that the recovery can have lost. */
    @Override
    public ByteString createRecoveryCommand() {
        return LogCommand.newBuilder().setSkipVersions(true).build().toByteString();
    }

    @Override
    public ByteString createForcedRecoveryCommand(
            List<ByteString> stateDescriptions, List<ByteString> recoveredDescriptions) {
        return RecoveryCommands.createCommand(
                context.getEnvironment(), getPartition(), stateDescriptions, recoveredDescriptions);
    }

    @Override
    public ByteString describeState() {
        return RecoveryCommands.describePartition(
                getPartition(), group.getMembership().listMembers());
    }

    @Override
    public SurvivorHistory describeHistory(List<ByteString> unappliedCommands) {
        return RecoveryCommands.describeHistory(
                state.getApplied(), group.getMembership().listMembers(), unappliedCommands);
    }

    @Override
    public DataBlock createBackupBlock(List<ByteString> unappliedCommands, long afterVersion) {
        return JournalExport.createBlockFromLog(
                unappliedCommands, afterVersion, getPartition().getRange());
    }

    /** A tick assigns nothing, and every leader initializes a partition with the same plan. */
    @Override
    public boolean canConflictWithLostCommand(ByteString bytes) {
        LogCommand command = LogTables.parseMessage(LogCommand.parser(), bytes);
        return command.hasOutcomes()
                || command.getOperationsCount() > 0
                || command.hasRestore()
                || command.getSkipVersions()
                || (command.hasChange() && !command.getChange().hasInitialize());
    }

    @Override
    public ByteString createSalvagedCommand(ByteString command) {
        return command.concat(LogCommand.newBuilder().setSalvaged(true).build().toByteString());
    }

    @Override
    public void onLeadershipAcquired(long term) {
        logClock.startLeading(state.getApplied().position());
        LeaderWriter newWriter = createWriter();
        newWriter.inheritBacklog(tail, backlogVersion);
        writer = newWriter;
    }

    @Override
    public void onLeadershipLost() {
        LeaderWriter previous = writer;
        writer = null;
        backup.stopJournal();
        if (previous != null) {
            previous.close();
        }
    }

    @Override
    public void onServingChanged(boolean serving) {
        if (serving && versionMapLoader == null && !versionMap.isLoaded()) {
            loadVersionMap();
        }
    }

    @Override
    public void onClosed() {
        waiters.close();
        versionMap.close();
        textRepair.close();
        eraser.close();
        backup.close();
        context.removeReplica(this);
    }

    private Object applyChange(long index, LogCommand command) {
        PartitionDescriptor partition;
        try {
            partition = state.applyChange(index, command, group.getAppliedMembership());
        } catch (RpcException rejection) {
            if (command.getSalvaged() && command.getChange().hasSplitPartition()) {
                LOGGER.warn(
                        "a forced recovery has discarded a split, so it creates no group={} from partitionId={}",
                        command.getChange().getSplitPartition().getChildPartitionId(),
                        group.getGroupId());
            }
            return rejection;
        }
        LeaderWriter current = writer;
        if (current != null) {
            current.recordChange();
            LOGGER.info(
                    "partition changed: partitionId={} epoch={} change={} range={}",
                    partition.getPartitionId(),
                    partition.getEpoch(),
                    command.getChange().getChangeCase(),
                    KeyRanges.formatRange(partition.getRange()));
        }
        return partition;
    }

    private LeaderWriter createWriter() {
        return new LeaderWriter(context.getWriteContext(), group, state, logClock, tail.getHistoryVersion());
    }

    private Object applyRestoreStep(long index, LogCommand command) {
        RestoreState previous = state.getApplied().position().getRestore();
        Optional<RpcException> refusal = state.applyRestoreStep(index, command);
        LeaderWriter current = writer;
        // The queued writes were admitted before this step, and the writer's accounting lacks the loaded rows.
        if (current != null
                && !command.getRestore().hasLoad()
                && !previous.equals(state.getApplied().position().getRestore())) {
            writer = createWriter();
            current.close();
        }
        return refusal.isPresent() ? refusal.get() : true;
    }

    private RepairSource addTextStores(RepairSource members) {
        return new TextStoreCopies(members, context.getEnvironment().getTransport(), context::isDeclaredLost);
    }

    private void handleRepair(TextRepair.Result result) {
        context.getMetrics().recordRepair(result);
        repairUnflushed |= result != TextRepair.Result.INTACT;
    }

    private void runPeriodicTasks() {
        if (repairUnflushed) {
            // A repair is in no log entry, so only a flush makes it durable.
            repairUnflushed = false;
            context.getEnvironment().getBackgroundExecutor().execute(() -> runOnDatabase(database::flush));
        }
        runOnDatabase(versionMapWriter::runStep);
        startLostDocumentStep();
        runOnDatabase(() -> sizeBytes = database.getSizeBytes());
        LeaderWriter current = writer;
        if (current != null) {
            current.runPeriodicTasks();
        }
    }

    private void startLostDocumentStep() {
        if (lostDocumentStepRunning || !group.isServing() || !lostDocuments.hasWork()) {
            return;
        }
        lostDocumentStepRunning = true;
        Futures.handleOnLoop(
                CompletableFuture.runAsync(lostDocuments::runStep, context.getBacklogExecutor()),
                group.getEventLoop(),
                _ -> lostDocumentStepRunning = false,
                failure -> {
                    lostDocumentStepRunning = false;
                    handleScanFailure(failure);
                });
    }

    /** An {@link RpcException} only means that the rows are not readable now. */
    private void handleScanFailure(Throwable failure) {
        if (failure instanceof DiskException diskFailure) {
            group.reportDiskFailure(diskFailure);
        } else if (!(failure instanceof RpcException)) {
            throw new IllegalStateException(failure);
        }
    }

    private void loadVersionMap() {
        versionMapLoader = new VersionMapLoader(state, versionMap);
        scheduleLoadStep(versionMapLoader);
    }

    /** A step fails while the partition is being copied, which ends with another load, or has no rows yet. */
    private void scheduleLoadStep(VersionMapLoader loader) {
        EventLoop loop = group.getEventLoop();
        loop.schedule(
                context.reserveVersionMapStep(),
                () -> Futures.handleOnLoop(
                        CompletableFuture.supplyAsync(loader::runStep, context.getBacklogExecutor()),
                        loop,
                        unfinished -> {
                            if (unfinished && loader.equals(versionMapLoader)) {
                                scheduleLoadStep(loader);
                            }
                        },
                        this::handleScanFailure));
    }

    private void schedulePurge() {
        if (purgeScheduled) {
            return;
        }
        purgeScheduled = true;
        group.getEventLoop().schedule(PURGE_STEP_INTERVAL, () -> {
            purgeScheduled = false;
            runOnDatabase(() -> {
                AppliedState applied = state.getApplied();
                if (!applied.copying() && purger.runStep(applied.partition().getRange())) {
                    schedulePurge();
                }
            });
        });
    }

    private void runOnDatabase(Runnable task) {
        try {
            task.run();
        } catch (DiskException e) {
            group.reportDiskFailure(e);
        }
    }

    private final class StateListener implements PartitionState.Listener {
        @Override
        public void onOutcomesAccepted(WriteOutcomes outcomes) {
            backup.recordOutcomes(outcomes);
        }

        @Override
        @SuppressWarnings("ReferenceEquality") // The outcomes of a salvaged or legacy command are evaluated here.
        public void onVersionsAssigned(long afterVersion, PositionRow position, WriteOutcomes outcomes) {
            boolean stored = outcomes == commandOutcomes && outcomes.getChangesCount() > 0;
            tail.appendCommand(
                    afterVersion,
                    position.getAppliedVersion(),
                    position.getLogTimeMillis(),
                    stored
                            ? commandBytes
                            : LogCommand.newBuilder()
                                    .setOutcomes(outcomes)
                                    .build()
                                    .toByteString(),
                    stored ? group.findAppliedLocation() : null);
            LeaderWriter current = writer;
            if (current != null) {
                Changes.decodeChanges(outcomes, current::recordWrites);
                context.getLeaderWarmUp().recordLedChanges(outcomes.getChangesCount());
            } else {
                context.getLeaderWarmUp().offerChanges(state, outcomes);
            }
        }

        @Override
        public void onPurgeQueued() {
            schedulePurge();
        }

        @Override
        public boolean isPurging() {
            return purgeScheduled;
        }

        @Override
        public void onVersionMapReset() {
            loadVersionMap();
        }

        @Override
        public void createChild(long childPartitionId, List<Replica> members, Consumer<Database> initializer) {
            group.createChildReplica(childPartitionId, members, childDatabase -> {
                initializer.accept(childDatabase);
                context.putChildClock(childPartitionId, logClock.createChildClock());
            });
        }
    }
}
