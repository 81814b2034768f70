package com.worthwise.log.write;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.RaftGroup;
import com.worthwise.log.evaluation.RuleSet;
import com.worthwise.log.feed.ChangeTail;
import com.worthwise.log.feed.TailReader;
import com.worthwise.log.message.BacklogSummary;
import com.worthwise.log.message.LogCommand;
import com.worthwise.log.message.PositionRow;
import com.worthwise.log.message.WriteOutcomes;
import com.worthwise.log.rows.LogTables;
import com.worthwise.log.state.PartitionState;
import com.worthwise.log.write.WriteQueue.QueuedWrite;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.Revocations;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.ChangePartitionRequest;
import com.worthwise.protocol.message.FindBasesRequest;
import com.worthwise.protocol.message.FindBasesResponse;
import com.worthwise.protocol.message.ReportBacklogRequest;
import com.worthwise.protocol.message.RestoreStep;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteRequest;
import com.worthwise.protocol.message.WriteResponse;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.timing.BatchScale;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proposes the commands of one leadership of a partition. {@link #submitWrite}, {@link #submitReport}, {@link
 * #getRates} and {@link #getBacklogChunkCount} are thread-safe. The rest runs on the group's event loop.
 *
 * <p>{@link EntryTrigger} decides when queued writes are proposed.
 *
 * <p>An entry is evaluated against the rows that the earlier entries leave, so the evaluation waits until the group has appended or
 * refused the previous proposal. An appended entry stays in the log for the rest of the term, even if its proposal times out. Every
 * answer that describes rows waits until its own entry has applied, also if that changes nothing, so a deposed leader gives none.
 */
public final class LeaderWriter {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeaderWriter.class);
    private static final int MAX_UNAPPLIED_ENTRY_COUNT = 8;
    private static final int SUMMARY_REPEAT_PERIOD = 10;
    /** A store replica repeats an unchanged report once a second. */
    private static final Duration REPORT_TIMEOUT = Duration.ofMillis(1300);

    /** A shard counts as silent after 2.5 s, and the next summary follows within a second. */
    private static final long MAX_UNSUMMARIZED_MILLIS = 3500;

    private static final long MIN_TICK_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

    private final WriteContext context;
    private final RaftGroup group;
    private final PartitionState state;
    private final Clock clock;
    private final int writerId;
    private final LogClock logClock;
    private final WritePreparer preparer;
    private final EntryTrigger trigger;
    private final WriteQueue queue;
    private final WriteStatistics statistics;
    private final BacklogTracker tracker;
    private final BacklogAdmission admission;
    private RowOverlay overlay;
    private volatile long backlogChunkCount;
    private boolean collectingReports;

    /** True until the group has appended or refused the last entry. */
    private boolean appending;

    /** True while the state after the appended entries is unknown. The next command that applies reveals it. */
    private boolean paused;

    private long pauseCount;
    private long unchangedSummaryCount;
    private long lastProposalNanos;

    /** The answer to a request, which {@code response} gets when the request's entry has applied. */
    private record PendingAnswer(CompletableFuture<WriteResponse> response, WriteResponse answer) {}

    /** {@code historyVersion} is the previous leader's, and stands for each store replica until that reports. */
    public LeaderWriter(
            WriteContext context, RaftGroup group, PartitionState state, LogClock logClock, long historyVersion) {
        this.context = context;
        this.group = group;
        this.state = state;
        this.logClock = logClock;
        clock = context.clock();
        writerId = Long.hashCode(31 * clock.getWallClockMillis() + clock.getMonotonicNanos()) | 1;
        preparer = new WritePreparer(state, context.memory());
        overlay = new RowOverlay(state);
        queue = new WriteQueue(context.limits().maxQueuedBytes());
        trigger = new EntryTrigger(
                group.getEventLoop(),
                clock,
                context.cpuUtilization(),
                queue,
                context.limits().linger(),
                this::proposeQueuedWrites);
        statistics = new WriteStatistics(clock.getMonotonicMillis());
        tracker = new BacklogTracker(state.getApplied(), context.limits(), state.getBacklogSummary(), historyVersion);
        admission = new BacklogAdmission(context.limits(), context.backgroundBudget(), state, tracker);
        lastProposalNanos = clock.getMonotonicNanos() - MIN_TICK_INTERVAL_NANOS;
    }

    /**
     * Counts the last puts of the previous leader for each vector shard that does not report in time. Call it before the first write.
     *
     * @param summaryVersion the version through which the logged summary counts them already
     */
    public void inheritBacklog(ChangeTail tail, long summaryVersion) {
        PositionRow position = state.getApplied().position();
        // This task precedes the one that ends the wait for reports.
        group.getEventLoop().schedule(REPORT_TIMEOUT.minusMillis(1), () -> {
            if (!tracker.hasAllReports()) {
                new TailReader(tail)
                        .visitChangesSince(
                                position.getLogTimeMillis() - MAX_UNSUMMARIZED_MILLIS,
                                position.getAppliedVersion(),
                                change -> tracker.adoptChange(change, summaryVersion));
            }
        });
        if (state.getApplied().position().getNearBacklogBound()) {
            collectMissingReports();
        }
    }

    /** Queues {@code request}, after a worker has prepared it. It can throw a definite refusal. */
    public CompletableFuture<WriteResponse> submitWrite(WriteRequest request) {
        state.getApplied().requireReadable();
        request.getOperationsList().forEach(LeaderWriter::requireWellFormed);
        CompletableFuture<WriteResponse> response = new CompletableFuture<>();
        if (!tryAdmitRevocations(request, response)) {
            admitWrite(request, response);
        }
        context.workers().execute(() -> prepareAndQueueWrite(request, response));
        return response;
    }

    /** Returns true if {@code request} has only single revocations, and their reserve has admitted it. */
    private boolean tryAdmitRevocations(WriteRequest request, CompletableFuture<WriteResponse> response) {
        if (WriteQueue.isBulk(request) || !Revocations.hasOnlyRevocations(request.getOperationsList())) {
            return false;
        }
        long requestBytes = WriteQueue.estimateHeapBytes(request.getOperationsList());
        if (!context.memory().tryReserveRevocationBytes(requestBytes, response)) {
            return false;
        }
        queue.addReservation(
                requestBytes, response, state.getApplied().getAppliedVersion(), clock.getMonotonicMillis());
        return true;
    }

    private void admitWrite(WriteRequest request, CompletableFuture<WriteResponse> response) {
        long requestBytes = queue.reserveWrite(
                request, response, state.getApplied().getAppliedVersion(), clock.getMonotonicMillis());
        try {
            context.memory().reserveBytes(requestBytes, WriteQueue.isBulk(request), response);
        } catch (RpcException refusal) {
            queue.releaseReservation(response);
            throw refusal;
        }
    }

    /** Reads the applied rows on a worker. It can throw a definite refusal. */
    public CompletableFuture<FindBasesResponse> findBases(FindBasesRequest request) {
        state.getApplied().requireReadable();
        // The write that follows reports a failed read.
        return CompletableFuture.supplyAsync(() -> preparer.findBases(request.getDocumentKeysList()), context.workers())
                .exceptionally(failure -> {
                    throw new RpcException(
                            RpcStatus.UNAVAILABLE, "cannot read the bases of edits: " + failure.getMessage());
                });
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
        if (request.hasSplitPartition() || request.hasInitialize()) {
            pauseEvaluation();
        }
        return proposeCommand(LogCommand.newBuilder().setChange(request), Object.class);
    }

    /** Proposes a recovery's {@code command}, which skips versions and can reduce the range. */
    public CompletableFuture<Object> proposeRecovery(LogCommand command) {
        pauseEvaluation();
        return proposeCommand(command.toBuilder(), Object.class);
    }

    /** Proposes a step of a restore. The result is an {@link RpcException} if the step was refused. */
    public CompletableFuture<Object> proposeRestoreStep(RestoreStep step) {
        pauseEvaluation();
        return proposeCommand(LogCommand.newBuilder().setRestore(step), Object.class);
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
            proposeCommand(LogCommand.newBuilder().setBacklog(summary), Boolean.class);
        } else if (trigger.getUnappliedEntryCount() == 0
                && clock.getMonotonicNanos() - lastProposalNanos >= MIN_TICK_INTERVAL_NANOS) {
            proposeCommand(LogCommand.newBuilder(), Boolean.class);
        }
        // No callback follows an entry that applies after its proposal has timed out.
        resumeProposing();
    }

    /** Refuses the requests that have not been proposed. The group decides the outcome of the others. */
    public void close() {
        queue.close(group.createNotLeaderException());
    }

    private void prepareAndQueueWrite(WriteRequest request, CompletableFuture<WriteResponse> response) {
        try {
            queue.addWrite(
                    preparer.prepareWrite(request.getOperationsList(), response), response, clock.getMonotonicMillis());
        } catch (DiskException e) {
            response.completeExceptionally(
                    new RpcException(RpcStatus.UNAVAILABLE, "cannot read the rows of a write: " + e.getMessage()));
            group.reportDiskFailure(e);
        } catch (RuntimeException e) {
            response.completeExceptionally(e);
        } finally {
            queue.releaseReservation(response);
            trigger.handlePreparedWrite();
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
        overlay.evictEntries(queue.findMinReadVersion());
        proposeQueuedWrites();
    }

    private void proposeQueuedWrites() {
        while (trigger.isEntryDue()
                && !collectingReports
                && !appending
                && !paused
                && trigger.getUnappliedEntryCount() < MAX_UNAPPLIED_ENTRY_COUNT
                && !overlay.isFull()) {
            evaluateEntry();
        }
    }

    private void evaluateEntry() {
        BacklogAdmission.Reservation reservation = admission.openReservation(clock.getMonotonicMillis());
        WriteEntry entry = new WriteEntry(
                overlay,
                context.rules().get(),
                logClock.getLogTimeMillis(),
                clock.getWallClockMillis(),
                DiskAdmission.assessDisks(group, context.minFreeDiskBytes()),
                reservation);
        List<PendingAnswer> answers = new ArrayList<>();
        long requestBytes = 0;
        QueuedWrite write;
        while ((write = queue.takeWrite(Math.max(requestBytes, entry.getSizeBytes()))) != null) {
            requestBytes += write.sizeBytes();
            try {
                answers.add(new PendingAnswer(
                        write.response(),
                        entry.addWrite(write.prepared(), state.getApplied().partition())));
            } catch (DiskException e) {
                RpcException refusal =
                        new RpcException(RpcStatus.UNAVAILABLE, "cannot read the rows of a write: " + e.getMessage());
                reservation.release();
                write.response().completeExceptionally(refusal);
                failWrites(answers, refusal);
                group.reportDiskFailure(e);
                return;
            }
        }
        if (entry.getAdmittedCount() == 0) {
            reservation.release();
            sendAnswers(answers);
        } else {
            context.metrics().recordEntry(entry.getAdmittedCount(), entry.getDeltaCount());
            proposeEntry(entry.createOutcomes(), answers, reservation);
        }
    }

    private void proposeEntry(
            WriteOutcomes.Builder outcomes, List<PendingAnswer> answers, BacklogAdmission.Reservation reservation) {
        boolean recordsWriter = outcomes.getLastVersion() > outcomes.getPreviousVersion()
                && context.rules().get().equals(RuleSet.CURRENT);
        ByteString command = stampCommand(LogCommand.newBuilder())
                .setWriterId(recordsWriter ? writerId : 0)
                .setLogTimeMillis(outcomes.getLogTimeMillis())
                .setOutcomes(outcomes.setLeaderAppliedVersion(state.getApplied().getAppliedVersion()))
                .build()
                .toByteString();
        trigger.recordProposedEntry();
        appending = true;
        CompletableFuture<Boolean> proposal = group.proposeCommand(command, Boolean.class);
        // Not a task of the loop, which discards its tasks when the replica closes.
        proposal.whenComplete((applied, failure) -> {
            if (failure != null) {
                failWrites(answers, RpcException.fromFailure(failure));
            } else if (applied) {
                // The tracker has just counted these chunks, and no admission may count them twice.
                reservation.release();
                sendAnswers(answers);
            } else {
                failWrites(
                        answers,
                        new RpcException(
                                RpcStatus.UNAVAILABLE, "the write was evaluated against an entry that did not apply"));
            }
        });
        // The group appends or refuses the proposal in a task that precedes this one.
        group.getEventLoop().execute(() -> finishAppend(command, proposal, reservation));
    }

    private void finishAppend(
            ByteString command, CompletableFuture<Boolean> proposal, BacklogAdmission.Reservation reservation) {
        appending = false;
        if (proposal.isCompletedExceptionally() && isDefiniteRefusal(proposal.exceptionNow())) {
            finishEntry(reservation, true);
            return;
        }
        overlay.addEntry(LogTables.parseMessage(LogCommand.parser(), command).getOutcomes());
        Futures.handleOnLoop(
                proposal,
                group.getEventLoop(),
                applied -> finishEntry(reservation, applied),
                failure -> finishEntry(reservation, !isDefiniteRefusal(failure)));
        resumeProposing();
    }

    private void finishEntry(BacklogAdmission.Reservation reservation, boolean overlayValid) {
        reservation.release();
        trigger.recordFinishedEntry();
        if (!overlayValid && !paused && !queue.isClosed()) {
            LOGGER.warn(
                    "an entry did not apply, so the leader discards its overlay: partitionId={}", group.getGroupId());
            pauseEvaluation();
            proposeCommand(LogCommand.newBuilder(), Boolean.class);
        }
        resumeProposing();
    }

    /** Proposes a command without writes. */
    private <R> CompletableFuture<R> proposeCommand(LogCommand.Builder command, Class<R> resultType) {
        CompletableFuture<R> proposal =
                group.proposeCommand(stampCommand(command).build().toByteString(), resultType);
        if (paused) {
            long currentPauseCount = pauseCount;
            Futures.handleOnLoop(
                    proposal, group.getEventLoop(), _ -> finishPause(currentPauseCount), this::refusePausedWrites);
        }
        return proposal;
    }

    private void pauseEvaluation() {
        paused = true;
        pauseCount++;
    }

    /** A command that was proposed at {@code expectedPauseCount} has applied, and so has every entry before it that ever will. */
    private void finishPause(long expectedPauseCount) {
        if (paused && pauseCount == expectedPauseCount) {
            paused = false;
            overlay = new RowOverlay(state);
            resumeProposing();
        }
    }

    /** The pause lasts until a later tick applies, which the queued requests do not wait for. */
    private void refusePausedWrites(Throwable failure) {
        RpcException cause = RpcException.fromFailure(failure);
        RpcException refusal = isDefiniteRefusal(cause)
                ? cause
                : new RpcException(RpcStatus.UNAVAILABLE, "an earlier entry has not committed: " + cause.getMessage());
        QueuedWrite write;
        while (paused && (write = queue.takeWrite(0)) != null) {
            write.response().completeExceptionally(refusal);
        }
    }

    private LogCommand.Builder stampCommand(LogCommand.Builder command) {
        lastProposalNanos = clock.getMonotonicNanos();
        if (context.rules().get().equals(RuleSet.CURRENT)) {
            command.setHistoryVersion(tracker.getReplicaLags().getMinNeededVersion())
                    .setHasLateFollower(tracker.getReplicaLags().hasLateReplica(clock.getMonotonicMillis()));
        }
        return command.setLogTimeMillis(logClock.getLogTimeMillis())
                .setWallClockMillis(clock.getWallClockMillis())
                .setWallClockOffsetMillis(logClock.getWallClockOffsetMillis())
                .setLingerFactor(
                        BatchScale.computeFactor(context.cpuUtilization().getAsDouble()))
                .setNearBacklogBound(admission.isNearBound());
    }

    private void sendAnswers(List<PendingAnswer> answers) {
        for (PendingAnswer pending : answers) {
            pending.answer()
                    .getResultsList()
                    .forEach(result -> context.metrics().recordOutcome(result.getOutcome()));
            pending.response().complete(pending.answer());
        }
    }

    private static void failWrites(List<PendingAnswer> answers, RpcException failure) {
        answers.forEach(pending -> pending.response().completeExceptionally(failure));
    }

    private static boolean isDefiniteRefusal(Throwable failure) {
        return RpcException.fromFailure(failure).getStatus().isDefiniteRefusal();
    }

    /** An operation that cannot be evaluated would halt the leader's event loop. */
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
        if (!wellFormed) {
            throw new RpcException(
                    RpcStatus.REJECTED,
                    "malformed operation: kind=" + operation.getKindCase() + " key=" + KeyRanges.formatKey(key));
        }
    }
}
