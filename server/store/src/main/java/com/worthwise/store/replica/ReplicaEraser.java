package com.worthwise.store.replica;

import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.message.GetPartitionResponse;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.StoreReplicaStatus.State;
import com.worthwise.routing.erasure.ErasureAges;
import com.worthwise.routing.erasure.ErasureTarget;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.PendingResults;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.store.Store;
import com.worthwise.store.feed.PartitionTracker;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Erases one store replica, once it has applied what its partition had committed: first the store, then the database. If the
 * disk lacks the space for that, the whole replica is discarded while a peer serves.
 */
final class ReplicaEraser implements ErasureTarget {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaEraser.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(30);
    /** What remains of a retired replica's grace period. Its successors need one round trip for the last vectors. */
    private static final Duration RETIREMENT_GRACE = Duration.ofSeconds(2);

    /** On a disk that is not nearly full, other rewrites usually hold the missing space, and release it within this time. */
    private static final Duration REWRITE_SPACE_TIMEOUT = Duration.ofMinutes(10);

    private final NodeEnvironment environment;
    private final StoreReplica replica;
    private final PendingResults results = new PendingResults();
    private final AtomicInteger waitingErasureCount = new AtomicInteger();

    /** The start of the first attempt that lacked space since the last other result, or {@code Long.MAX_VALUE}. */
    private final AtomicLong lackingSpaceSinceMillis = new AtomicLong(Long.MAX_VALUE);

    private volatile boolean attemptedWhileCaughtUp;

    ReplicaEraser(NodeEnvironment environment, StoreReplica replica) {
        this.environment = environment;
        this.replica = replica;
    }

    static String formatName(ShardDescriptor shard) {
        return ShardTables.formatRole(shard.getStore()) + " shard " + shard.getShardId();
    }

    @Override
    public String getName() {
        return formatName(replica.getShard());
    }

    @Override
    public boolean mayHoldKeys(KeyRange range) {
        return KeyRanges.isOverlapping(replica.getRange(), range);
    }

    @Override
    public long getSizeBytes() {
        return replica.getStatus().getSizeBytes();
    }

    @Override
    public boolean wasOpenedIncomplete() {
        return replica.wasOpenedIncomplete();
    }

    @Override
    public long getErasedBeforeMillis() {
        return replica.getReplicaDatabase().getCheckpoint().getErasedBeforeWallClockMillis();
    }

    @Override
    public void assumeErasedBefore(long wallClockMillis) {
        replica.getLoop().execute(() -> {
            if (canRecordErasures() && replica.hasCaughtUp() && getErasedBeforeMillis() == 0) {
                replica.setErasureTime(wallClockMillis);
            }
        });
    }

    @Override
    public boolean isBeingCopied() {
        return replica.isTransitionTarget() || (replica.wasOpenedIncomplete() && !replica.hasCaughtUp());
    }

    @Override
    public void cancelCopy() {
        replica.getLoop().execute(() -> {
            if (isBeingCopied() && replica.canRestartCopy()) {
                LOGGER.warn(
                        "starting a copy again, because its content would miss erasure.max_delay: replicaId={}",
                        replica.getReplicaId());
                replica.discardFiles();
            }
        });
    }

    /** Returns true while the replica's deadline is near and it has had no attempt, which the node starts at that age. */
    boolean delaysCutOver() {
        return !attemptedWhileCaughtUp
                && ErasureAges.fromSettings(environment.getSettings())
                        .requiresErasureBeforeCutOver(
                                getErasedBeforeMillis(), environment.getClock().getWallClockMillis());
    }

    @Override
    public CompletableFuture<?> eraseRemovedContent() {
        long startMillis = environment.getClock().getMonotonicMillis();
        return eraseInPlace()
                .handle((_, failure) -> finishAttempt(startMillis, failure))
                .thenCompose(result -> result);
    }

    private CompletableFuture<Boolean> finishAttempt(long startMillis, @Nullable Throwable failure) {
        if (failure == null
                || !(Futures.unwrapFailure(failure) instanceof DiskException refusal && refusal.isSpaceRefusal())) {
            lackingSpaceSinceMillis.set(Long.MAX_VALUE);
            return failure == null ? CompletableFuture.completedFuture(true) : CompletableFuture.failedFuture(failure);
        }
        long waitedMillis = environment.getClock().getMonotonicMillis()
                - lackingSpaceSinceMillis.accumulateAndGet(startMillis, Math::min);
        Duration timeout = environment.getDisk().getSpace().isNearlyFull() ? CATCH_UP_TIMEOUT : REWRITE_SPACE_TIMEOUT;
        if (waitedMillis < timeout.toMillis()) {
            throw refusal;
        }
        return results.trackResult(replica.handOverReads()).thenCompose(handedOver -> {
            if (!handedOver) {
                throw createSpaceRefusal(refusal.getMessage() + ", and no other replica serves the shard");
            }
            LOGGER.warn(
                    "deleting a replica that lacks the disk space for an erasure, and copying it again when it fits: replicaId={} sizeBytes={}",
                    replica.getReplicaId(),
                    getSizeBytes());
            replica.countRebuild();
            return replica.discardFiles();
        });
    }

    private static DiskException createSpaceRefusal(String message) {
        return new DiskException(DiskException.Kind.NO_SPACE, message, null);
    }

    private CompletableFuture<?> eraseInPlace() {
        if (replica.getState() == State.RETIRED) {
            replica.scheduleDeletion(RETIREMENT_GRACE);
            return CompletableFuture.failedFuture(
                    new RpcException(RpcStatus.UNAVAILABLE, "the retired replica is not deleted yet"));
        }
        if (!replica.hasCaughtUp()) {
            boolean lackingSpace = replica.getState() == State.COPYING
                    ? !environment.getDisk().getSpace().hasSpaceForCopy()
                    : replica.isFeedLackingSpace();
            return CompletableFuture.failedFuture(
                    lackingSpace
                            ? createSpaceRefusal("not enough free disk space to catch up")
                            : ReadScheduler.createUnavailableFailure(replica));
        }
        long startWallClockMillis = environment.getClock().getWallClockMillis();
        return results.trackResult(PartitionTracker.readPartition(replica.getRoute())
                .thenCompose(this::waitUntilApplied)
                .thenComposeAsync(this::eraseStore, replica.getLoop())
                .thenCompose(_ -> replica.getDatabase().eraseObsoleteData())
                .thenRunAsync(() -> recordErasure(startWallClockMillis), replica.getLoop())
                .whenComplete((_, failure) -> {
                    attemptedWhileCaughtUp = true;
                    if (failure != null && Futures.unwrapFailure(failure) instanceof DiskException diskFailure) {
                        replica.reportFailure(diskFailure);
                    }
                }));
    }

    private void recordErasure(long startWallClockMillis) {
        if (canRecordErasures()) {
            replica.saveErasureTime(startWallClockMillis);
        }
    }

    private boolean canRecordErasures() {
        return environment.getDisk().getClusterVersion().isActive(ErasureAges.CLUSTER_VERSION);
    }

    boolean isWaitingForFeed() {
        return waitingErasureCount.get() > 0;
    }

    /** Fails the running erasures, whose event loop has closed. */
    void close() {
        results.failAll(new RpcException(RpcStatus.UNAVAILABLE, "the replica is closed"));
    }

    private CompletableFuture<Boolean> waitUntilApplied(GetPartitionResponse leader) {
        if (!KeyRanges.containsRange(leader.getPartition().getRange(), replica.getRange())) {
            // The versions of the parent of a split say nothing about the child.
            return CompletableFuture.completedFuture(false);
        }
        waitingErasureCount.incrementAndGet();
        replica.skipLinger();
        return Futures.pollCondition(
                        replica.getLoop(),
                        POLL_INTERVAL,
                        CATCH_UP_TIMEOUT,
                        () -> replica.getState() == State.RETIRED
                                || replica.hasAppliedRemovals(leader.getAppliedVersion()))
                .whenComplete((_, _) -> waitingErasureCount.decrementAndGet());
    }

    private CompletableFuture<Boolean> eraseStore(boolean applied) {
        Store store = replica.getStore();
        if (!applied && replica.isFeedLackingSpace()) {
            throw createSpaceRefusal("not enough free disk space to apply the pending changes");
        }
        if (!applied || store == null || replica.getState() == State.RETIRED) {
            throw ReadScheduler.createUnavailableFailure(replica);
        }
        if (!replica.hasSpaceForFlush()) {
            throw createSpaceRefusal("not enough free disk space to flush the replica");
        }
        if (canRecordErasures()) {
            replica.saveSkippedVersion();
        }
        return store.eraseRemovedContent().thenApply(_ -> true);
    }
}
