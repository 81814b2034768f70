package com.worthwise.consensus.host;

import com.worthwise.consensus.RepairSource;
import com.worthwise.consensus.StateMachine;
import com.worthwise.consensus.message.Entry;
import com.worthwise.consensus.message.FetchLogRequest;
import com.worthwise.consensus.message.FetchLogResponse;
import com.worthwise.consensus.message.FetchStateRequest;
import com.worthwise.consensus.message.FetchStateResponse;
import com.worthwise.consensus.message.LogPosition;
import com.worthwise.consensus.message.SnapshotManifest;
import com.worthwise.consensus.replica.ConsensusMethods;
import com.worthwise.consensus.replica.HostContext;
import com.worthwise.consensus.replica.LogContent;
import com.worthwise.consensus.replica.Memberships;
import com.worthwise.consensus.replica.ReplicaContext;
import com.worthwise.consensus.state.ReplicaFiles;
import com.worthwise.consensus.state.ReplicaState;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.DiskSpace;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.timing.RetryPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a peer's log through a target position, and copies state wherever a snapshot is ahead of the state machine. The
 * replica takes no part in Raft meanwhile. Confined to the replica's event loop.
 */
final class CatchUp {
    private static final Logger LOGGER = LoggerFactory.getLogger(CatchUp.class);
    private static final Duration LOG_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration REPLAY_CONFLICT_RETRY_DELAY = Duration.ofSeconds(1);

    /** After this many consecutive failures of a state copy, the status names their cause. */
    private static final int REPORTED_FAILURE_COUNT = 30;

    private static final int APPLYING_CLUSTER_VERSION = 5;

    /** Applies committed entries while the replica takes no part in Raft. */
    interface Replay {
        boolean canReplayCommands();

        /** Applies and frees the entries through {@code committedIndex}. */
        void replayThrough(long committedIndex);
    }

    private final ReplicaContext context;
    private final LogContent content;
    private final ReplicaState state;
    private final StateImport stateImport;
    private final SplitHandover handover;
    private final Replay replay;
    private final CopyPipeline pipeline;
    private final String logAddress;
    private final LogPosition target;
    private final Consumer<Boolean> resultListener;
    private final SequencedSet<String> stateAddresses = new LinkedHashSet<>();
    private LogPosition knownCommitted = LogPosition.getDefaultInstance();
    private long copiedStateBytes;
    private String splitWaitReason = "";
    private String replayWaitReason = "";
    private long failureCount;
    private String lastFailureMessage = "";
    private boolean cancelled;
    private boolean waitingForSpace;

    /**
     * @param resultListener is given true once the log covers {@code target} and the state covers the log's snapshot, or
     *     false if {@code logAddress} failed or no longer has {@code target}. A state copy never gives up.
     */
    CatchUp(
            ReplicaContext context,
            ReplicaState state,
            StateImport stateImport,
            SplitHandover handover,
            Replay replay,
            String logAddress,
            LogPosition target,
            Consumer<Boolean> resultListener) {
        this.context = context;
        this.content = context.getContent();
        this.state = state;
        this.stateImport = stateImport;
        this.handover = handover;
        this.replay = replay;
        this.pipeline = new CopyPipeline(context);
        this.logAddress = logAddress;
        this.target = target;
        this.resultListener = resultListener;
        addStateSources(List.of(logAddress));
    }

    void start() {
        copyLog(Math.min(content.getLastIndex(), target.getIndex()));
    }

    /** Replaces {@link #start} for a replica that has its log: copies state until it includes the entry of {@code conflict}. */
    void startStateCopy(StateMachine.ReplayConflict conflict) {
        replayWaitReason =
                "entry " + conflict.index() + " may have been acknowledged, but its outcome is unknown, because "
                        + conflict.cause()
                        + ": start every member, or apply the entries from there with new versions with `recover --partition "
                        + context.groupId() + " --accept-data-loss`";
        LOGGER.error("not serving: {}: {}", context.describeReplica(), replayWaitReason);
        copyState(
                content.getSnapshot().toBuilder()
                        .setStateIndex(conflict.index())
                        .build(),
                this::finishWhenDurable);
    }

    void cancelCatchUp() {
        cancelled = true;
        state.setAwaitingCopy(false);
    }

    void addStateSources(List<String> addresses) {
        stateAddresses.addAll(addresses);
        // Last, because this replica is a source only through a damaged database.
        stateAddresses.addLast(context.self().getAddress());
    }

    String describeWait() {
        if (!splitWaitReason.isEmpty()) {
            return "waiting to copy state, because " + splitWaitReason;
        }
        if (waitingForSpace) {
            return "waiting for free disk space to copy the state of other replicas";
        }
        if (!replayWaitReason.isEmpty()) {
            return replayWaitReason;
        }
        if (failureCount >= REPORTED_FAILURE_COUNT) {
            return (isOnlyMember()
                            ? "the database " + ReplicaFiles.getDatabasePath(context.groupId())
                                    + " is damaged or has lost files, and the group has no other replica: restore the data directory from a"
                                    + " backup, or import an export into a new cluster: "
                            : "no replica can supply the state: ")
                    + lastFailureMessage;
        }
        return stateImport.isRunning()
                ? stateImport.describeProgress()
                : "copying the log and state of other replicas: " + copiedStateBytes + " bytes of state so far";
    }

    private void copyLog(long previousIndex) {
        if (content.coversPosition(target)) {
            copyState(content.getSnapshot(), this::finishWhenDurable);
            return;
        }
        FetchLogRequest request = FetchLogRequest.newBuilder()
                .setGroupId(context.groupId())
                .setPrevious(content.getPositionAt(previousIndex))
                .setTarget(target)
                .setAppliesCommitted(
                        context.host().environment.getDisk().getClusterVersion().isActive(APPLYING_CLUSTER_VERSION)
                                && replay.canReplayCommands())
                .build();
        awaitResult(
                context.getTransport().call(logAddress, ConsensusMethods.FETCH_LOG, request, LOG_TIMEOUT),
                response -> handleLogResponse(previousIndex, response),
                _ -> resultListener.accept(false));
    }

    /** A replica that serves counts as a copy of the data, so an operator may then take another one down. */
    private void finishWhenDurable() {
        context.log()
                .runWhenDurable(() -> context.loop().execute(() -> {
                    if (!cancelled) {
                        resultListener.accept(true);
                    }
                }));
    }

    private void handleLogResponse(long previousIndex, FetchLogResponse response) {
        adoptTerm(response.getTerm());
        if (response.hasSnapshot()) {
            handleSnapshot(response.getSnapshot());
        } else if (response.getEntriesCount() > 0) {
            for (Entry entry : response.getEntriesList()) {
                if (content.getTermAt(entry.getIndex()) != entry.getTerm()) {
                    context.log().appendEntry(entry);
                }
            }
            long lastIndex = previousIndex + response.getEntriesCount();
            if (response.getCommitted() && replay.canReplayCommands()) {
                replay.replayThrough(lastIndex);
            }
            copyLog(lastIndex);
        } else if (previousIndex > content.getCommitIndex()) {
            copyLog(content.getCommitIndex());
        } else {
            LOGGER.error(
                    "the log of {} conflicts with a committed entry: {} index={}",
                    logAddress,
                    context.describeReplica(),
                    previousIndex);
            resultListener.accept(false);
        }
    }

    private void handleSnapshot(SnapshotManifest snapshot) {
        long snapshotIndex = snapshot.getPosition().getIndex();
        if (content.coversPosition(snapshot.getPosition())) {
            copyLog(Math.max(snapshotIndex, content.getSnapshotIndex()));
            return;
        }
        copyState(snapshot, () -> {
            CompletableFuture<Boolean> flush = CompletableFuture.supplyAsync(
                    () -> {
                        state.database.flush();
                        return true;
                    },
                    context.host().environment.getBackgroundExecutor());
            awaitResult(
                    flush,
                    _ -> {
                        context.log().installSnapshot(snapshot);
                        copyLog(snapshotIndex);
                    },
                    failure -> {
                        throw failure instanceof DiskException disk ? disk : new IllegalStateException(failure);
                    });
        });
    }

    private void copyState(SnapshotManifest snapshot, Runnable continuation) {
        if (state.coversSnapshot(snapshot)) {
            continuation.run();
            return;
        }
        LOGGER.info("copying state: {} stateIndex={}", context.describeReplica(), snapshot.getStateIndex());
        addStateSources(Memberships.listAddresses(Memberships.listMembers(snapshot.getMembership())));
        addStateSources(Memberships.listAddresses(Memberships.listMembers(content.getLatestMembership())));
        raiseKnownCommitted(snapshot.getPosition());
        state.setAwaitingCopy(true);
        // The source of the log is usually the leader, whose writes would wait for the checkpoint.
        List<String> fileSources = Memberships.listAddresses(Memberships.listMembers(snapshot.getMembership())).stream()
                .sorted(Comparator.comparing(logAddress::equals))
                .toList();
        stateImport.copyState(fileSources, () -> fetchBatch(snapshot, 0, continuation));
    }

    private void fetchBatch(SnapshotManifest snapshot, int sourceIndex, Runnable continuation) {
        if (cancelled) {
            return;
        }
        if (state.coversSnapshot(snapshot)) {
            state.setAwaitingCopy(false);
            continuation.run();
            return;
        }
        waitingForSpace = context.host().environment.getDisk().getSpace().isNearlyFull();
        if (waitingForSpace) {
            context.loop().schedule(DiskSpace.RETRY_DELAY, () -> fetchBatch(snapshot, sourceIndex, continuation));
            return;
        }
        pipeline.addSources(stateAddresses);
        int nextSourceIndex = (sourceIndex + 1) % stateAddresses.size();
        Consumer<Throwable> retry = failure -> {
            RpcException refusal = RpcException.fromFailure(failure);
            if (handover.handleCopyFailure(refusal)) {
                splitWaitReason = String.valueOf(refusal.getMessage());
            }
            recordFailure(failure);
            context.loop()
                    .schedule(
                            RetryPolicy.BACKGROUND.firstDelay(),
                            () -> fetchBatch(snapshot, nextSourceIndex, continuation));
        };
        String address = new ArrayList<>(stateAddresses).get(sourceIndex);
        RepairSource members = query -> MemberRows.queryMembers(
                context, Memberships.selectNewer(snapshot.getMembership(), content.getLatestMembership()), query);
        long requestNanos = context.host().environment.getClock().getMonotonicNanos();
        FetchStateRequest request = FetchStateRequest.newBuilder()
                .setGroupId(context.groupId())
                .setMinStateIndex(snapshot.getStateIndex())
                .setCommitted(knownCommitted)
                .setTerm(content.getTerm())
                .build();
        awaitResult(
                pipeline.fetchFirst(address, request, state.machine.createCopyRequests()),
                response -> awaitResult(
                        state.machine.completeCopyBatch(response.getBatch(), members),
                        batch -> {
                            Duration delay = applyBatch(
                                    response.toBuilder().setBatch(batch).build(), requestNanos);
                            context.loop()
                                    .schedule(
                                            delay,
                                            () -> fetchBatch(
                                                    snapshot,
                                                    response.getDamaged() ? nextSourceIndex : sourceIndex,
                                                    continuation));
                        },
                        retry),
                retry);
    }

    /** Halts if the controller's only replica cannot be repaired, because no other group serves without it. */
    private void recordFailure(Throwable failure) {
        lastFailureMessage = String.valueOf(failure.getMessage());
        if (++failureCount == REPORTED_FAILURE_COUNT && isOnlyMember()) {
            if (context.groupId() == ReplicaContext.CONTROLLER_GROUP_ID) {
                context.host().environment.halt(describeWait(), failure);
            } else {
                LOGGER.error("not serving: {}: {}", context.describeReplica(), describeWait());
            }
        }
    }

    private boolean isOnlyMember() {
        return Memberships.listMembers(content.getLatestMembership()).equals(List.of(context.self()));
    }

    /** Returns the delay before the next batch. */
    private Duration applyBatch(FetchStateResponse response, long requestNanos) {
        failureCount = 0;
        int batchBytes = response.getBatch().size();
        adoptTerm(response.getTerm());
        raiseKnownCommitted(response.getCommitted());
        state.applyCopyBatch(response.getBatch());
        splitWaitReason = "";
        copiedStateBytes += batchBytes;
        context.host().metrics.copiedStateBytes.increment(batchBytes);
        double share = state.machine.getCopyBacklogShare();
        HostContext host = context.host();
        host.environment.getBackgroundBudget().chargeBytes(batchBytes);
        long elapsedNanos = host.environment.getClock().getMonotonicNanos() - requestNanos;
        return Collections.max(List.of(
                response.getDamaged() ? RetryPolicy.FOREGROUND.firstDelay() : Duration.ZERO,
                response.getDamaged() && !replayWaitReason.isEmpty() ? REPLAY_CONFLICT_RETRY_DELAY : Duration.ZERO,
                host.copyThrottle.chargeUnits((long) (share * batchBytes), requestNanos),
                host.recoveryThrottle.chargeUnits((long) (share * elapsedNanos), requestNanos)));
    }

    /** A follower acknowledges its commit index unchecked, so it must refuse every leader from before that commit. */
    private void adoptTerm(int term) {
        if (term > content.getTerm()) {
            context.log().storeTerm(term, 0);
        }
    }

    private void raiseKnownCommitted(LogPosition position) {
        if (position.getIndex() > knownCommitted.getIndex()) {
            knownCommitted = position;
        }
    }

    private <T> void awaitResult(CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        Futures.handleOnLoop(
                future,
                context.loop(),
                result -> {
                    if (!cancelled) {
                        onSuccess.accept(result);
                    }
                },
                failure -> {
                    if (!cancelled) {
                        onFailure.accept(failure);
                    }
                });
    }
}
