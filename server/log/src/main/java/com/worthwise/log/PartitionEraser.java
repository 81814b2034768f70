package com.worthwise.log;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.RaftGroup;
import com.worthwise.log.copy.StateCopy;
import com.worthwise.log.erasure.BaseTextEraser;
import com.worthwise.log.erasure.ErasureStep;
import com.worthwise.log.erasure.OrphanEraser;
import com.worthwise.log.rows.AppliedState;
import com.worthwise.log.rows.ErasureTimes;
import com.worthwise.log.rows.PartitionReader;
import com.worthwise.log.state.PartitionState;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.GetPartitionRequest;
import com.worthwise.protocol.message.GetPartitionResponse;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.routing.erasure.ErasureAges;
import com.worthwise.routing.erasure.ErasureTarget;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.PendingResults;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Erases one partition replica. It waits until the replica has applied what the leader had committed and has purged
 * the rows of deleted workspaces, overwrites the unused text of base texts, and then erases the database.
 */
final class PartitionEraser implements ErasureTarget {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration PURGE_TIMEOUT = Duration.ofHours(1);

    private final NodeEnvironment environment;
    private final RaftGroup group;
    private final Database database;
    private final PartitionState state;
    private final PartitionBackup backup;
    private final BooleanSupplier purging;
    private final LongSupplier sizeSource;
    private final boolean openedIncomplete;
    private final PendingResults results = new PendingResults();
    /** After a split, the files hold the rows of the other side until the next erasure. */
    private volatile KeyRange rangeInFiles = KeyRanges.ALL_KEYS;

    /** The state at the start of the last complete scan of the rows, since the replica was opened. */
    private volatile @Nullable AppliedState scannedState;

    private volatile long erasedBeforeMillis;
    private volatile boolean attempted;

    /** {@code purging} tells, on the group's event loop, whether the {@link RowPurger} has work left. */
    PartitionEraser(
            NodeEnvironment environment,
            RaftGroup group,
            Database database,
            PartitionState state,
            PartitionBackup backup,
            BooleanSupplier purging,
            LongSupplier sizeSource) {
        this.sizeSource = sizeSource;
        this.environment = environment;
        this.group = group;
        this.database = database;
        this.state = state;
        this.backup = backup;
        this.purging = purging;
        openedIncomplete =
                state.getApplied().copying() || state.getApplied().partition().getEpoch() == 0;
        loadErasureTime();
    }

    /** Call it on the group's event loop after each batch of a state copy. */
    void loadErasureTime() {
        erasedBeforeMillis = ErasureTimes.readTime(database);
    }

    /** Returns true while the replica's deadline is near and it has had no attempt, which the node starts at that age. */
    boolean delaysPromotion() {
        return !attempted
                && ErasureAges.fromSettings(environment.getSettings())
                        .requiresErasureBeforeCutOver(
                                erasedBeforeMillis, environment.getClock().getWallClockMillis());
    }

    @Override
    public String getName() {
        return "log partition " + group.getGroupId();
    }

    @Override
    public boolean mayHoldKeys(KeyRange range) {
        return KeyRanges.isOverlapping(rangeInFiles, range);
    }

    @Override
    public long getSizeBytes() {
        return sizeSource.getAsLong();
    }

    @Override
    public boolean wasOpenedIncomplete() {
        return openedIncomplete;
    }

    @Override
    public boolean isBeingCopied() {
        return openedIncomplete && (!group.isServing() || state.getApplied().copying());
    }

    @Override
    public long getErasedBeforeMillis() {
        return erasedBeforeMillis;
    }

    @Override
    public void assumeErasedBefore(long wallClockMillis) {
        group.getEventLoop().execute(() -> {
            if (erasedBeforeMillis == 0 && group.isServing()) {
                saveErasureTime(wallClockMillis);
            }
        });
    }

    @Override
    public void cancelCopy() {
        group.getEventLoop().execute(() -> {
            // Rows from before the copy can be the last ones of their documents.
            if (StateCopy.readCursor(database).getCompleteVersion() == 0) {
                group.restartFirstCopy("its content would miss erasure.max_delay");
            }
        });
    }

    @Override
    public CompletableFuture<?> eraseRemovedContent() {
        String leaderAddress = group.getLeaderAddress();
        if (!group.isServing() || leaderAddress.isEmpty()) {
            return CompletableFuture.failedFuture(
                    new RpcException(RpcStatus.UNAVAILABLE, "the replica is not serving, or knows no leader"));
        }
        GetPartitionRequest request = GetPartitionRequest.newBuilder()
                .setPartitionId(group.getGroupId())
                .setLinearizable(true)
                .build();
        long startWallClockMillis = environment.getClock().getWallClockMillis();
        return results.trackResult(environment
                .getTransport()
                .call(leaderAddress, LogMethods.GET_PARTITION, request, CALL_TIMEOUT)
                .thenCompose(leader -> waitUntil(
                        "apply version=" + leader.getAppliedVersion(), CATCH_UP_TIMEOUT, () -> hasApplied(leader)))
                .thenCompose(_ -> waitUntil("purge deleted rows", PURGE_TIMEOUT, () -> !purging.getAsBoolean()))
                .thenCompose(partition -> eraseFiles(partition, startWallClockMillis)));
    }

    private void saveErasureTime(long wallClockMillis) {
        if (environment.getDisk().getClusterVersion().isActive(ErasureAges.CLUSTER_VERSION)
                && !state.getApplied().copying()) {
            WriteBatch batch = new WriteBatch();
            ErasureTimes.putTime(batch, wallClockMillis);
            database.write(batch);
            erasedBeforeMillis = wallClockMillis;
        }
    }

    /** Fails the running erasures, whose event loop is closing. */
    void close() {
        results.failAll(new RpcException(RpcStatus.UNAVAILABLE, "the replica is closed"));
    }

    /** A restore of an earlier release that assigned no version compares the fields that erasure removes from a tombstone. */
    private boolean hasApplied(GetPartitionResponse leader) {
        AppliedState applied = state.getApplied();
        return !applied.copying()
                && applied.position().getAppliedIndex() >= leader.getAppliedIndex()
                && applied.getAppliedVersion() >= leader.getAppliedVersion()
                && applied.partition().getEpoch() >= leader.getPartition().getEpoch();
    }

    /** Returns the descriptor as of this call, once {@code condition} holds. */
    private CompletableFuture<PartitionDescriptor> waitUntil(
            String action, Duration timeout, BooleanSupplier condition) {
        PartitionDescriptor partition = state.getApplied().partition();
        return Futures.pollCondition(group.getEventLoop(), POLL_INTERVAL, timeout, condition)
                .thenApply(satisfied -> {
                    if (!satisfied) {
                        throw new RpcException(
                                RpcStatus.TIMEOUT, "the replica did not " + action + " within " + timeout);
                    }
                    return partition;
                });
    }

    private CompletableFuture<Void> eraseFiles(PartitionDescriptor partition, long startWallClockMillis) {
        ByteString startKey = partition.getEpoch() == 0 ? null : ByteString.EMPTY;
        backup.expireJournal();
        AppliedState applied = state.getApplied();
        AppliedState scanned = scannedState;
        // Only a state copy writes rows with earlier versions, and only an earlier release has left orphans.
        boolean scannedBefore = scanned != null && scanned.copyBatchCount() == applied.copyBatchCount();
        return eraseBaseTexts(startKey, scanned != null && scannedBefore ? scanned.getAppliedVersion() : 0)
                .thenCompose(_ -> eraseOrphans(scannedBefore ? null : startKey))
                .thenRun(() -> scannedState = startKey == null ? null : applied)
                .thenCompose(_ -> backup.releaseSnapshotsUntil(database.eraseObsoleteData()))
                .thenRun(() -> rangeInFiles = partition.getRange())
                .thenRunAsync(() -> saveErasureTime(startWallClockMillis), group.getEventLoop())
                .whenComplete((_, failure) -> {
                    attempted = true;
                    if (failure != null && Futures.unwrapFailure(failure) instanceof DiskException diskFailure) {
                        group.reportDiskFailure(diskFailure);
                    }
                });
    }

    private CompletableFuture<Boolean> eraseBaseTexts(@Nullable ByteString startKey, long erasedVersion) {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        runSteps(
                startKey,
                (reader, key) -> BaseTextEraser.prepareStep(reader, key, erasedVersion),
                new BaseTextEraser(database)::commitStep,
                result);
        return result;
    }

    private CompletableFuture<Boolean> eraseOrphans(@Nullable ByteString startKey) {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        runSteps(startKey, OrphanEraser::prepareStep, step -> OrphanEraser.commitStep(database, step), result);
        return result;
    }

    private <S extends ErasureStep> void runSteps(
            @Nullable ByteString startKey,
            BiFunction<PartitionReader, ByteString, S> prepareStep,
            Consumer<S> commitStep,
            CompletableFuture<Boolean> result) {
        if (startKey == null) {
            result.complete(true);
            return;
        }
        Futures.handleOnLoop(
                CompletableFuture.supplyAsync(
                        () -> state.readSnapshot(_ -> {}, reader -> prepareStep.apply(reader, startKey)),
                        environment.getBackgroundExecutor()),
                group.getEventLoop(),
                step -> {
                    commitStep.accept(step);
                    runSteps(step.nextKey(), prepareStep, commitStep, result);
                },
                result::completeExceptionally);
    }
}
