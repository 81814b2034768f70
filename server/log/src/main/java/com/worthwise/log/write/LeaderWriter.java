package com.worthwise.log.write;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.RaftGroup;
import com.worthwise.log.message.BacklogSummary;
import com.worthwise.log.message.LogCommand;
import com.worthwise.log.message.RowHint;
import com.worthwise.log.state.AppliedState;
import com.worthwise.log.state.PartitionState;
import com.worthwise.log.write.WriteQueue.QueuedWrite;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.ChangePartitionRequest;
import com.worthwise.protocol.message.ReportBacklogRequest;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteRequest;
import com.worthwise.protocol.message.WriteResponse;
import com.worthwise.protocol.message.WriteResult;
import com.worthwise.protocol.message.WriteResult.Outcome;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.timing.LingerPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Proposes the commands of one leadership of a partition. {@link #submitWrite}, {@link #submitReport}, {@link
 * #getRates} and {@link #getBacklogChunkCount} are thread-safe. The rest runs on the group's event loop.
 *
 * <p>A write to an idle partition is proposed at once. Under load, entries are proposed at multiples of the linger on
 * the monotonic clock, so that the partitions of a node share their fsyncs.
 */
public final class LeaderWriter {
    private static final int MAX_UNAPPLIED_ENTRY_COUNT = 8;
    private static final int SUMMARY_REPEAT_PERIOD = 10;
    /** A store replica repeats an unchanged report once a second. */
    private static final Duration REPORT_TIMEOUT = Duration.ofMillis(1300);

    private static final long MIN_TICK_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

    private final WriteContext context;
    private final RaftGroup group;
    private final PartitionState state;
    private final Clock clock;
    private final LogClock logClock;
    private final WritePreparer preparer;
    private final ConditionRecorder conditions;
    private final LingerPolicy linger;
    private final WriteQueue queue;
    private final WriteStatistics statistics;
    private final BacklogTracker tracker;
    private final BacklogAdmission admission;
    private final GrownRows grownRows = new GrownRows();
    private volatile long backlogChunkCount;
    private boolean collectingReports;
    /** True if the queue's requests wait for reports or for an entry to apply, rather than for a timer. */
    private boolean blocked;

    /** The requests of the next entry, while its conditions cannot be predicted. The queue waits behind them. */
    private List<QueuedWrite> delayedWrites = List.of();

    private int unappliedEntryCount;
    private long unchangedSummaryCount;
    private long lastProposalNanos;

    public LeaderWriter(WriteContext context, RaftGroup group, PartitionState state, LogClock logClock) {
        this.context = context;
        this.group = group;
        this.state = state;
        this.logClock = logClock;
        clock = context.clock();
        preparer = new WritePreparer(state);
        conditions = new ConditionRecorder(state);
        linger = new LingerPolicy(group.getEventLoop(), clock, context.limits().linger(), this::proposeQueuedWrites);
        queue = new WriteQueue(context.limits().maxQueuedBytes());
        statistics = new WriteStatistics(clock.getMonotonicMillis());
        tracker = new BacklogTracker(state.getApplied(), context.limits(), state.getBacklogSummary());
        admission = new BacklogAdmission(context.limits(), state, tracker);
        lastProposalNanos = clock.getMonotonicNanos() - MIN_TICK_INTERVAL_NANOS;
        if (state.getApplied().position().getNearBacklogBound()) {
            collectMissingReports();
        }
    }

    /** Queues {@code request}, after a worker has prepared it. It can throw a definite refusal. */
    public CompletableFuture<WriteResponse> submitWrite(WriteRequest request) {
        state.getApplied().requireReadable();
        request.getOperationsList().forEach(LeaderWriter::requireWellFormed);
        CompletableFuture<WriteResponse> response = new CompletableFuture<>();

        long requestBytes = queue.reserveWrite(request, response, clock.getMonotonicMillis());
        try {
            context.memory().reserveBytes(requestBytes, WriteQueue.isBulk(request), response);
        } catch (RpcException refusal) {
            queue.releaseReservation(response);
            throw refusal;
        }
        context.workers().execute(() -> prepareAndQueueWrite(request, response));
        return response;
    }

    public void submitReport(ReportBacklogRequest report) {
        group.getEventLoop().execute(() -> {
            logClock.observeReport(report);
            tracker.handleReport(report, clock.getMonotonicMillis());
            if (collectingReports && tracker.hasAllReports()) {
                finishCollectingReports();
            }
        });
    }

    public WriteStatistics.Rates getRates() {
        return statistics.getRates();
    }

    public long getBacklogChunkCount() {
        return backlogChunkCount;
    }

    /** Proposes a partition change. The result is the new descriptor, or the {@link RpcException} that rejects it. */
    public CompletableFuture<Object> proposeChange(ChangePartitionRequest request) {
        return proposeCommand(LogCommand.newBuilder().setChange(request), Object.class);
    }

    /** Accounts for the writes of a command that has just been applied. */
    public void recordWrites(List<Change> changes) {
        tracker.recordWrites(changes, clock.getMonotonicMillis());
        for (Change change : changes) {
            statistics.recordWrite(Keys.getWorkspaceKey(change.getKey()));
        }
    }

    /** Accounts for a partition change that has just been applied. */
    public void recordChange() {
        // The shards that a split creates inherit a backlog that only their first reports show.
        boolean needsReports = tracker.getChunkCount() > 0 && tracker.hasAllReports() && admission.isNearBound();
        tracker.updateShards(state.getApplied());
        if (needsReports) {
            collectMissingReports();
        }
    }

    /** Advances the statistics and, on an idle partition, the log time. Call it once a second. */
    public void runPeriodicTasks() {
        statistics.advanceWindow(clock.getMonotonicMillis());
        backlogChunkCount = tracker.getChunkCount();
        BacklogSummary summary =
                tracker.createSummary(state.getApplied().getAppliedVersion(), clock.getMonotonicMillis());
        // A state copy lacks the summary, so an unchanged one is repeated.
        if (!summary.equals(state.getBacklogSummary())
                || (summary.getShardsCount() > 0 && ++unchangedSummaryCount % SUMMARY_REPEAT_PERIOD == 0)) {
            proposeCommand(LogCommand.newBuilder().setBacklog(summary), WriteResponse.class);
        } else if (unappliedEntryCount == 0
                && clock.getMonotonicNanos() - lastProposalNanos >= MIN_TICK_INTERVAL_NANOS) {
            proposeCommand(LogCommand.newBuilder(), WriteResponse.class);
        }
    }

    /** Refuses the requests that have not been proposed. The group decides the outcome of the others. */
    public void close() {
        queue.close(group.createNotLeaderException());
        failWrites(takeDelayedWrites(), group.createNotLeaderException());
    }

    static LogCommand.Builder createWriteCommand(long hintVersion) {
        return LogCommand.newBuilder()
                .setOrdersFields(true)
                .setTracksLostSources(true)
                .setHintVersion(hintVersion);
    }

    private void prepareAndQueueWrite(WriteRequest request, CompletableFuture<WriteResponse> response) {
        try {
            queueWrite(preparer.prepareWrite(request.getOperationsList(), response), response);
        } catch (DiskException e) {
            response.completeExceptionally(
                    new RpcException(RpcStatus.UNAVAILABLE, "cannot read the rows of a write: " + e.getMessage()));
            group.reportDiskFailure(e);
        } catch (RuntimeException e) {
            response.completeExceptionally(e);
        } finally {
            queue.releaseReservation(response);
        }
    }

    private void queueWrite(PreparedWrite prepared, CompletableFuture<WriteResponse> response) {
        context.memory().chargeBytes(prepared.getHintBytes(), response);
        queue.addWrite(prepared, response, clock.getMonotonicMillis());
        if (queue.hasFullEntry()) {
            group.getEventLoop().execute(this::proposeQueuedWrites);
        } else {
            linger.scheduleFlush();
        }
    }

    private void collectMissingReports() {
        if (!tracker.hasAllReports()) {
            collectingReports = true;
            group.getEventLoop().schedule(REPORT_TIMEOUT, this::finishCollectingReports);
        }
    }

    private void finishCollectingReports() {
        collectingReports = false;
        resumeProposing();
    }

    private void resumeProposing() {
        if (blocked) {
            proposeQueuedWrites();
        }
    }

    private void proposeQueuedWrites() {
        while (true) {
            blocked = collectingReports || !delayedWrites.isEmpty() || unappliedEntryCount >= MAX_UNAPPLIED_ENTRY_COUNT;
            List<QueuedWrite> writes = blocked ? List.of() : queue.takeEntry();
            if (writes.isEmpty()) {
                return;
            }
            if ((unappliedEntryCount > 0 || conditions.hasExpiredProposal())
                    && writes.stream().anyMatch(write -> write.prepared().hasCondition())) {
                // The group appends or refuses each earlier proposal in a task that precedes this one.
                delayedWrites = writes;
                group.getEventLoop().execute(this::proposeDelayedWrites);
            } else {
                proposeEntry(writes);
            }
        }
    }

    private void proposeDelayedWrites() {
        if (delayedWrites.isEmpty()) {
            return;
        }
        conditions.startEntry();
        if (conditions.hasExpiredProposal()) {
            // Once this empty entry has applied, so has the expired one.
            CompletableFuture<WriteResponse> barrier = proposeCommand(LogCommand.newBuilder(), WriteResponse.class);
            conditions.finishEntry(barrier);
            Futures.handleOnLoop(barrier, group.getEventLoop(), _ -> proposeDelayedWrites(), this::refuseDelayedWrites);
            return;
        }
        proposeEntry(takeDelayedWrites());
        resumeProposing();
    }

    private void refuseDelayedWrites(Throwable barrierFailure) {
        RpcException cause = RpcException.fromFailure(barrierFailure);
        failWrites(
                takeDelayedWrites(),
                cause.getStatus().isDefiniteRefusal()
                        ? cause
                        : new RpcException(
                                RpcStatus.UNAVAILABLE, "an earlier entry has not committed: " + cause.getMessage()));
        resumeProposing();
    }

    private List<QueuedWrite> takeDelayedWrites() {
        List<QueuedWrite> writes = delayedWrites;
        delayedWrites = List.of();
        return writes;
    }

    private void proposeEntry(List<QueuedWrite> writes) {
        long hintVersion = writes.stream()
                .mapToLong(write -> write.prepared().hintVersion())
                .min()
                .orElseThrow();
        BacklogAdmission.Reservation reservation = admission.openReservation(clock.getMonotonicMillis(), hintVersion);
        LogCommand.Builder command = createWriteCommand(hintVersion);
        // For each operation in order, its refusal, or null if it is in the command.
        List<@Nullable Outcome> refusals = new ArrayList<>();
        int deltaCount = 0;
        DiskAdmission disks = DiskAdmission.assessDisks(group, context.minFreeDiskBytes());
        conditions.startEntry();
        try {
            for (QueuedWrite write : writes) {
                PreparedWrite prepared = write.prepared();
                RowBudget budget = new RowBudget();
                for (int index = 0; index < prepared.operations().size(); index++) {
                    WriteOperation operation = prepared.operations().get(index);
                    RowHint hint = prepared.hints().get(index);
                    ByteString key = operation.getKey();
                    int storedBytes = prepared.rowSizes().get(index);
                    Outcome refusal = storedBytes == PreparedWrite.DEFERRED || !budget.hasCapacity(key)
                            ? Outcome.DEFERRED
                            : findRefusal(operation, hint, !prepared.sharesKeyWithNeighbor(index), disks, reservation);
                    refusals.add(refusal);
                    if (refusal == null) {
                        budget.chargeRow(key, grownRows.estimateRowBytes(key, storedBytes));
                        grownRows.recordOperation(operation);
                        command.addOperations(operation.toByteString())
                                .addHints(conditions.recordOperation(operation, hint, hintVersion));
                        deltaCount += operation.getPut().hasDelta() ? 1 : 0;
                    }
                }
            }
        } catch (DiskException e) {
            reservation.release();
            failWrites(writes, new RpcException(RpcStatus.UNAVAILABLE, "admission failed: " + e.getMessage()));
            group.reportDiskFailure(e);
            return;
        }
        if (command.getOperationsCount() == 0) {
            reservation.release();
            completeWrites(writes, refusals, List.of(), reservation);
            return;
        }
        context.metrics().recordEntry(command.getOperationsCount(), deltaCount);
        unappliedEntryCount++;
        CompletableFuture<WriteResponse> proposal = proposeCommand(command, WriteResponse.class);
        conditions.finishEntry(proposal);
        // Not a task of the loop, which discards its tasks when the replica closes.
        proposal.whenComplete((applied, failure) -> {
            if (failure == null) {
                // The tracker has just counted these chunks, and no admission may count them twice.
                reservation.release();
                completeWrites(writes, refusals, applied.getResultsList(), reservation);
            } else {
                failWrites(writes, RpcException.fromFailure(failure));
            }
        });
        Futures.handleOnLoop(
                proposal, group.getEventLoop(), _ -> finishEntry(reservation), _ -> finishEntry(reservation));
    }

    private void finishEntry(BacklogAdmission.Reservation reservation) {
        reservation.release();
        unappliedEntryCount--;
        conditions.removeFinishedEntries();
        resumeProposing();
    }

    private @Nullable Outcome findRefusal(
            WriteOperation operation,
            RowHint hint,
            boolean deferrable,
            DiskAdmission disks,
            BacklogAdmission.Reservation reservation) {
        // The state machine checks the range again, because a split can be ordered before this entry.
        if (!KeyRanges.containsKey(state.getApplied().partition().getRange(), operation.getKey())) {
            return Outcome.MOVED;
        }
        if (!disks.admitsOperation(operation)) {
            return Outcome.DISK_FULL;
        }
        return reservation.admitOperation(operation, hint, deferrable);
    }

    private <R> CompletableFuture<R> proposeCommand(LogCommand.Builder command, Class<R> resultType) {
        lastProposalNanos = clock.getMonotonicNanos();
        command.setLogTimeMillis(logClock.getLogTimeMillis())
                .setWallClockMillis(clock.getWallClockMillis())
                .setWallClockOffsetMillis(logClock.getWallClockOffsetMillis())
                .setNearBacklogBound(admission.isNearBound());
        return group.proposeCommand(command.build().toByteString(), resultType);
    }

    private void completeWrites(
            List<QueuedWrite> writes,
            List<@Nullable Outcome> refusals,
            List<WriteResult> results,
            BacklogAdmission.Reservation reservation) {
        AppliedState applied = state.getApplied();
        Iterator<@Nullable Outcome> nextRefusal = refusals.iterator();
        Iterator<WriteResult> nextResult = results.iterator();
        for (QueuedWrite write : writes) {
            WriteResponse.Builder response = WriteResponse.newBuilder();
            for (int index = 0; index < write.prepared().operations().size(); index++) {
                Outcome refusal = nextRefusal.next();
                WriteResult result = refusal == null
                        ? nextResult.next()
                        : WriteResult.newBuilder().setOutcome(refusal).build();
                response.addResults(result);
                context.metrics().recordOutcome(result.getOutcome());
                if (result.getOutcome() == Outcome.MOVED) {
                    response.setPartition(applied.partition());
                } else if (result.getOutcome() == Outcome.STORE_LAGGING && response.getLaggingRangesCount() == 0) {
                    response.addAllLaggingRanges(reservation.listCongestedRanges());
                }
            }
            write.response().complete(response.build());
        }
    }

    private static void failWrites(List<QueuedWrite> writes, RpcException failure) {
        writes.forEach(write -> write.response().completeExceptionally(failure));
    }

    /** An operation that the state machine cannot evaluate would halt every replica, so it never enters the log. */
    private static void requireWellFormed(WriteOperation operation) {
        ByteString key = operation.getKey();
        boolean wellFormed;
        try {
            wellFormed = switch (operation.getKindCase()) {
                case PUT, PATCH, DELETE -> Keys.getDocumentKey(key).size() == key.size();
                case PUT_WORKSPACE, DELETE_WORKSPACE ->
                    Keys.getWorkspaceKey(key).size() == key.size();
                case KIND_NOT_SET -> false;
            };
        } catch (IndexOutOfBoundsException _) {
            wellFormed = false;
        }
        if (!wellFormed || operation.getPut().hasDelta()) {
            throw new RpcException(
                    RpcStatus.REJECTED,
                    "malformed operation: kind=" + operation.getKindCase() + " key=" + KeyRanges.formatKey(key));
        }
    }
}
