package com.worthwise.store.replica;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.FetchChangesResponse;
import com.worthwise.protocol.message.Freshness;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.ReplicaCheckpoint;
import com.worthwise.protocol.message.ReplicaManifest;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.StoreReplicaStatus;
import com.worthwise.protocol.message.StoreReplicaStatus.State;
import com.worthwise.routing.PartitionRoute;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.disk.CheckpointSource;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.runtime.timing.RetryPolicy;
import com.worthwise.store.ApplyBudget;
import com.worthwise.store.ReadCost;
import com.worthwise.store.ReplicaDatabase;
import com.worthwise.store.ReplicaFiles;
import com.worthwise.store.ReplicaHandle;
import com.worthwise.store.ReplicaLoop;
import com.worthwise.store.Store;
import com.worthwise.store.StoreSettings;
import com.worthwise.store.copy.RebuildSources;
import com.worthwise.store.copy.ReplicaCopy;
import com.worthwise.store.feed.BacklogReporter;
import com.worthwise.store.feed.FeedFollower;
import com.worthwise.store.feed.OutageRecovery;
import com.worthwise.store.feed.PartitionTracker;
import com.worthwise.store.shared.NodeBatcher;
import com.worthwise.store.shared.StoreContext;
import com.worthwise.transfer.FileImport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One open replica. Its loop owns its state. After a disk failure it is closed, and a new instance replaces it.
 *
 * <pre>
 * COPYING ─▶ CATCHING_UP ─▶ SERVING ─▶ RETIRED (from any state) ─▶ deleted after the grace period
 *                 ▲▼           ▲
 *            READY_FOR_CUT_OVER (a target of a transition)
 * </pre>
 *
 * <p>After an outage, a serving replica returns to CATCHING_UP while a peer serves: see {@link OutageRecovery}.
 */
final class StoreReplica implements ReplicaHandle, FeedFollower.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoreReplica.class);
    private static final long TICK_INTERVAL_MILLIS = 250;
    private static final long IDLE_TICK_INTERVAL_MILLIS = 1000;
    private static final long MAX_CUT_OVER_LAG_MILLIS = 1000;

    private final StoreContext context;
    private final long replicaId;
    private final ReplicaDatabase database;
    private final Listener listener;
    private final boolean openedIncomplete;
    private final ReplicaLoop loop;
    private final PartitionTracker tracker;
    private final WaitingReads waitingReads = new WaitingReads();
    private final BacklogReporter backlogReporter;
    private final OutageRecovery recovery;
    private final ReplicaEraser eraser;
    private final LoadSampler loadSampler;
    private final WorkSampler workSampler;
    private final CompletableFuture<@Nullable Void> closing = new CompletableFuture<>();

    private volatile State state;
    private volatile boolean caughtUp;
    /** True while the rows reflect discarded writes, and stay open only for the log's repairs. */
    private volatile boolean awaitingReset;
    /** The applied version after the last batch: the replica's own, or that of the batch's source if the replica was opened incomplete. */
    private volatile long sourceVersion = -1;

    private volatile @Nullable Store store;
    private volatile @Nullable FeedFollower feed;
    private volatile StoreReplicaStatus status;
    private @Nullable ReplicaCopy copier;
    private boolean idle;
    private long tickNumber;
    private boolean readyToServe;
    /** The calls of {@link #handOverReads} that are running or have succeeded. */
    private int handoverCount;

    private boolean cutOverFlushStarted;
    private boolean cutOverFlushFinished;

    /** Learns, on the replica's loop, that the replica has closed itself. */
    interface Listener {
        void handleFailure(ReplicaManifest manifest, DiskException failure);

        void handleCopiedFiles(ReplicaManifest manifest, FileImport copiedFiles);

        void handleRetirement(long replicaId);

        /** Deletes the database, and completes when that is done. The replica is copied again once {@code sizeBytes} fit. */
        CompletableFuture<Boolean> handleDiscard(ReplicaManifest manifest, long sizeBytes);
    }

    StoreReplica(
            StoreContext context,
            ReplicaFiles files,
            ReplicaManifest manifest,
            ReplicaDatabase database,
            Listener listener) {
        this.context = context;
        this.database = database;
        this.listener = listener;
        replicaId = manifest.getReplicaId();
        String name = ShardTables.formatRole(context.factory().getRole()) + "-" + Long.toUnsignedString(replicaId);
        loop = new ReplicaLoop(context.environment(), name, this::handleFailure);
        tracker = new PartitionTracker(context, files, manifest, loop, this::handlePartitionChange);
        workSampler = new WorkSampler(context.environment().getClock());
        backlogReporter = new BacklogReporter(
                context.environment().getClock(), context.resources().reportSender(), this);
        recovery = new OutageRecovery(context, this, loop);
        eraser = new ReplicaEraser(context.environment(), this);
        openedIncomplete = !database.getCheckpoint().getCopyFinished();
        state = openedIncomplete ? State.COPYING : State.CATCHING_UP;
        status = describeClosedReplica(manifest).toBuilder().setState(state).build();
        loadSampler = new LoadSampler(context.getNowMillis());
    }

    static StoreReplicaStatus describeClosedReplica(ReplicaManifest manifest) {
        StoreReplicaStatus.Builder status = StoreReplicaStatus.newBuilder();
        if (manifest.getShard().getStore() == Role.VECTOR) {
            status.setEmbedder(manifest.getShard().getEmbedder());
        }
        return status.setReplicaId(manifest.getReplicaId())
                .setPartitionId(manifest.getLocation().getPartitionId())
                .setShardId(manifest.getShard().getShardId())
                .setState(State.CATCHING_UP)
                .build();
    }

    void start() {
        loop.execute(() -> {
            tracker.requestStartVersion();
            if (database.getCheckpoint().getCopyFinished()) {
                openStore();
            }
            scheduleTick(false);
            Settings settings = context.environment().getSettings();
            RandomGenerator random = context.environment().createRandom();
            FlushPolicy flushPolicy = new FlushPolicy(settings.get(StoreSettings.FLUSH_INTERVAL));
            scheduleWithJitter(
                    flushPolicy.getCheckInterval(), random, onCompletion -> flushIfDue(flushPolicy, onCompletion));
            Duration scrubInterval = settings.get(StoreSettings.SCRUB_INTERVAL);
            Scrubber scrubber =
                    new Scrubber(database, loop, context.environment().getBackgroundBudget());
            // The first pass can start at any time of the interval, so frequent restarts do not lower the rate of
            // passes.
            loop.schedule(
                    Duration.ofMillis(random.nextLong(scrubInterval.toMillis() + 1)),
                    () -> scrubber.startPass(() -> scheduleWithJitter(scrubInterval, random, scrubber::startPass)));
        });
    }

    /** Flushes and closes the replica. The future also completes if the flush fails. */
    CompletableFuture<@Nullable Void> stopGracefully() {
        loop.execute(() -> {
            if (hasSpaceForFlush()) {
                database.writeCheckpoint();
                getDatabase().flush();
            }
            close();
        });
        return closing;
    }

    /** Returns the store, or null while the replica is copying and after it has closed. */
    @Nullable
    Store getStore() {
        return store;
    }

    CheckpointSource getFiles() {
        Store openStore = store;
        return openStore == null ? getDatabase() : openStore.getFiles(getDatabase());
    }

    @Override
    public long getPartitionEpoch() {
        return tracker.getPartitionEpoch();
    }

    boolean wasOpenedIncomplete() {
        return openedIncomplete;
    }

    boolean isClosed() {
        return loop.isClosed();
    }

    ReplicaDatabase getReplicaDatabase() {
        return database;
    }

    /** Returns the status as of the last tick or change of state. */
    StoreReplicaStatus getStatus() {
        return status;
    }

    void countRead() {
        loadSampler.countRead();
    }

    /** See {@link LoadSampler#takeSampleWeight}. */
    int takeSampleWeight(ReadCost cost) {
        return loadSampler.takeSampleWeight(cost);
    }

    /** Records a read that used {@code cpuNanos} of CPU time. {@code key} is one of its keys, or empty. */
    void recordReadTime(ByteString key, long cpuNanos) {
        loadSampler.addReadTime(cpuNanos);
        if (!key.isEmpty()) {
            workSampler.recordWork(key, cpuNanos);
        }
    }

    ReplicaEraser getEraser() {
        return eraser;
    }

    WorkSampler getWorkSampler() {
        return workSampler;
    }

    WaitingReads getWaitingReads() {
        return waitingReads;
    }

    void skipLinger() {
        FeedFollower follower = feed;
        if (follower != null) {
            follower.skipLinger();
        }
    }

    /** Returns the refusal of a request whose routing is outdated, with the newest descriptor that the replica has. */
    RpcException createMovedFailure(String reason) {
        context.metrics().fencedRequests.increment();
        return new RpcException(
                RpcStatus.MOVED,
                "replicaId=" + replicaId + " " + reason,
                tracker.getDescriptor().toByteString());
    }

    /** Computes the status now, on the loop. */
    StoreReplicaStatus refreshStatus() {
        ReplicaCheckpoint checkpoint = database.getCheckpoint();
        StoreReplicaStatus.Builder next = status.toBuilder()
                .setPartitionId(getRoute().getPartitionId())
                .setShardId(getShard().getShardId())
                .setState(state)
                .setAppliedVersion(checkpoint.getAppliedVersion())
                .setChunkCount(Math.max(0, checkpoint.getChunkCount()))
                .setCopyingFiles(copier != null && copier.isCopyingFiles())
                .setCopyProgress(checkpoint.getCopyFinished() ? 1 : copier == null ? 0 : copier.getProgress());
        Store openStore = store;
        FeedFollower follower = feed;
        long changeCount = 0;
        if (openStore != null && follower != null) {
            openStore.addToStatus(next);
            long pendingCount = openStore.getPendingCount();
            long pendingAgeMillis =
                    pendingCount == 0 ? 0 : follower.estimateAgeMillis(openStore.getOldestPendingLogTimeMillis());
            next.setPendingCount(pendingCount).setLagMillis(Math.max(follower.getLagMillis(), pendingAgeMillis));
            next.setFeedLagMillis(follower.getLagMillis());
            changeCount = follower.getAppliedChangeCount();
        }
        if (loadSampler.sampleRates(next, context.getNowMillis(), changeCount, loop.getCpuNanos())) {
            next.setSizeBytes(getFiles().getSizeBytes());
        }
        status = next.build();
        return status;
    }

    @Override
    public long getReplicaId() {
        return replicaId;
    }

    @Override
    public KeyRange getRange() {
        return tracker.getRange();
    }

    @Override
    public EventLoop getLoop() {
        return loop;
    }

    @Override
    public ApplyBudget getApplyBudget() {
        return context.applyBudget();
    }

    @Override
    public Database getDatabase() {
        return database.getDatabase();
    }

    @Override
    public PartitionRoute getRoute() {
        return tracker.getRoute();
    }

    @Override
    public State getState() {
        return state;
    }

    @Override
    public boolean hasCaughtUp() {
        return caughtUp && !awaitingReset;
    }

    @Override
    public long getAppliedVersion() {
        return database.getCheckpoint().getAppliedVersion();
    }

    @Override
    public Freshness getFreshness() {
        return database.getCheckpoint().getFreshness();
    }

    @Override
    public ShardDescriptor getShard() {
        return tracker.getManifest().getShard();
    }

    @Override
    public boolean isTransitionTarget() {
        return tracker.getManifest().hasSourceShard();
    }

    @Override
    public @Nullable ShardDescriptor getSourceShard() {
        return tracker.getSourceShard();
    }

    @Override
    public boolean isOwner() {
        // Before it has caught up, the owner would work on pending rows that the log has since replaced. A replica that
        // is being rebuilt has no such rows, and embeds while it reads the log.
        return sourceVersion >= tracker.getStartVersion()
                && tracker.getStartVersion() >= 0
                && !tracker.isRetired()
                && !isTransitionTarget()
                && getShard().getOwnerReplicaId() == replicaId;
    }

    @Override
    public boolean areNodeReadsSlow() {
        return context.resources().copyBudget().isCongested();
    }

    @Override
    public void recheckWaitingReads() {
        waitingReads.resumeReads();
    }

    @Override
    public void runInBackground(Runnable task) {
        loop.runInBackground(task);
    }

    @Override
    public void runOnExecutor(Executor executor, Runnable task) {
        loop.runOnExecutor(executor, task);
    }

    @Override
    public void reportFailure(DiskException failure) {
        if (!failure.isSpaceRefusal()) {
            loop.reportFailure(failure);
        }
    }

    @Override
    public void handleBatchApplied(FetchChangesResponse batch, long cpuNanos) {
        List<Change> changes = batch.getChangesList();
        changes.forEach(change -> workSampler.recordWork(change.getKey(), cpuNanos / changes.size()));
        if (idle && getAppliedVersion() != status.getAppliedVersion()) {
            scheduleTick(false);
        }
        boolean wasOwner = isOwner();
        sourceVersion =
                Math.max(sourceVersion, openedIncomplete ? batch.getSourceAppliedVersion() : getAppliedVersion());
        boolean becameOwner = isOwner() != wasOwner;
        if (state != State.SERVING || becameOwner) {
            updateState(becameOwner);
        }
        waitingReads.resumeReads();
    }

    @Override
    public boolean hasReadWaitingForFeed() {
        return waitingReads.isAnyWaitingForFeed();
    }

    private void openStore() {
        state = State.CATCHING_UP;
        Store openStore = context.factory().openStore(this);
        store = openStore;
        FeedFollower follower = new FeedFollower(context, loop, tracker, database, openStore, recovery, this);
        feed = follower;
        if (getAppliedVersion() > 0) {
            follower.fetchChanges();
        } else {
            fetchChangesAfter(openStore.prepareRebuild(tracker.getStartVersion() > 0), follower);
        }
        updateState(false);
    }

    private void fetchChangesAfter(CompletableFuture<?> preparation, FeedFollower follower) {
        if (preparation.isDone()) {
            follower.fetchChanges();
        } else {
            preparation.whenComplete((_, _) -> loop.execute(follower::fetchChanges));
        }
    }

    private void handlePartitionChange() {
        checkLostVersions();
        if (!database.getCheckpoint().getCopyFinished() && copier == null && tracker.getStartVersion() >= 0) {
            copier = new ReplicaCopy(context, loop, tracker, database);
            copier.start(this::openStore, copiedFiles -> {
                close();
                listener.handleCopiedFiles(tracker.getManifest(), copiedFiles);
            });
        }
        updateState(true);
        waitingReads.resumeReads();
    }

    /** Resets a replica with discarded writes. A text replica first lets the log repair its texts, because it can have their only copies. */
    private void checkLostVersions() {
        try {
            tracker.requireNoLostVersion(database.getCheckpoint());
        } catch (DiskException failure) {
            FeedFollower follower = feed;
            if (follower == null || context.factory().getRole() != Role.TEXT) {
                throw failure;
            }
            if (!awaitingReset) {
                awaitingReset = true;
                follower.close();
                LOGGER.info(
                        "a text replica is reset once a peer or the log has its documents: replicaId={}", replicaId);
                resetAfterConfirmingSource(failure);
            }
        }
    }

    /** Retries without a timeout, because a rebuild needs the same scan. */
    private void resetAfterConfirmingSource(DiskException failure) {
        Futures.handleOnLoop(
                RebuildSources.confirmSource(context, tracker.getManifest(), loop, true),
                loop,
                _ -> loop.reportFailure(failure),
                scanFailure -> {
                    LOGGER.warn(
                            "the log cannot supply all documents of replicaId={}: {}",
                            replicaId,
                            scanFailure.getMessage());
                    loop.schedule(RetryPolicy.BACKGROUND.maxDelay(), () -> resetAfterConfirmingSource(failure));
                });
    }

    /** Replaces the scheduled tick. The ticks of all replicas coincide, so they share wake-ups and reports. */
    private void scheduleTick(boolean nextIdle) {
        idle = nextIdle;
        long scheduledNumber = ++tickNumber;
        long nowMillis = context.getNowMillis();
        long dueMillis =
                NodeBatcher.alignToInterval(nowMillis, idle ? IDLE_TICK_INTERVAL_MILLIS : TICK_INTERVAL_MILLIS);
        loop.schedule(Duration.ofMillis(dueMillis - nowMillis), () -> {
            if (tickNumber == scheduledNumber) {
                runTick();
            }
        });
    }

    private void runTick() {
        if (state == State.COPYING) {
            // Without a feed, nothing else tells the replica that its transition was aborted.
            context.router().refreshDescriptor(getRoute());
        }
        tracker.pollRoute();
        recovery.checkPeers();
        updateState(false);
        long previousVersion = status.getAppliedVersion();
        StoreReplicaStatus current = refreshStatus();
        scheduleTick(state == State.SERVING
                && current.getAppliedVersion() == previousVersion
                && current.getPendingCount() == 0
                && current.getLagMillis() == 0);
        Store openStore = store;
        if (state == State.SERVING && openStore != null && !getShard().getBackfill()) {
            backlogReporter.reportBacklog(openStore);
        }
    }

    private void updateState(boolean partitionChanged) {
        State previous = state;
        boolean hadCaughtUp = caughtUp;
        state = computeState();
        if (state != previous) {
            LOGGER.info(
                    "replica is {}: store={} replicaId={} shardId={} epoch={} appliedVersion={}",
                    state,
                    ShardTables.formatRole(getShard().getStore()),
                    replicaId,
                    getShard().getShardId(),
                    getShard().getEpoch(),
                    getAppliedVersion());
            refreshStatus();
            waitingReads.resumeReads();
            if (state == State.RETIRED) {
                // The target of an aborted transition has no successor that could pull from it.
                scheduleDeletion(
                        isTransitionTarget()
                                ? Duration.ZERO
                                : context.environment().getSettings().get(StoreSettings.RETIREMENT_GRACE));
            }
        }
        Store openStore = store;
        if (openStore != null && (partitionChanged || state != previous || caughtUp != hadCaughtUp)) {
            openStore.handleReplicaChange();
        }
    }

    private State computeState() {
        Store openStore = store;
        FeedFollower follower = feed;
        if (tracker.isRetired()) {
            return State.RETIRED;
        }
        if (openStore == null || follower == null) {
            return State.COPYING;
        }
        if (!caughtUp) {
            ReplicaCheckpoint checkpoint = database.getCheckpoint();
            caughtUp = tracker.getStartVersion() >= 0
                    && checkpoint.getAppliedVersion()
                            >= Math.max(tracker.getStartVersion(), checkpoint.getBarrierVersion());
        }
        readyToServe = readyToServe || (caughtUp && openStore.isReadyToServe());
        if (!readyToServe || handoverCount > 0 || awaitingReset || recovery.leavesReadsToPeer()) {
            return State.CATCHING_UP;
        }
        if (!isTransitionTarget()) {
            return State.SERVING;
        }
        // A restore splits empty partitions that already refuse the feed.
        boolean isPartitionEmpty =
                tracker.getStartVersion() == 0 && database.getCheckpoint().getAppliedVersion() == 0;
        if ((follower.getLagMillis() > MAX_CUT_OVER_LAG_MILLIS && !isPartitionEmpty)
                || !openStore.isReadyForCutOver()
                || eraser.delaysCutOver()) {
            return State.CATCHING_UP;
        }
        if (!cutOverFlushStarted) {
            cutOverFlushStarted = true;
            flushDatabase(context.environment().getBackgroundExecutor(), () -> {
                cutOverFlushFinished = true;
                updateState(false);
            });
        }
        return cutOverFlushFinished ? State.READY_FOR_CUT_OVER : State.CATCHING_UP;
    }

    @Override
    public boolean hasErasureWaitingForFeed() {
        return eraser.isWaitingForFeed();
    }

    /** Returns true if the rows lack everything that changes up to {@code version} have removed. Call it on the loop. */
    boolean hasAppliedRemovals(long version) {
        FeedFollower follower = feed;
        return getFreshness().getVersion() >= version
                || (follower != null && follower.hasSkippedOnlyAdditions(version));
    }

    /** See {@link FeedFollower#saveSkippedVersion}. Call it on the loop. */
    void saveSkippedVersion() {
        FeedFollower follower = feed;
        if (follower != null) {
            follower.saveSkippedVersion();
        }
    }

    /** Records that the files hold nothing that was removed before {@code wallClockMillis}. Call it on the loop. */
    void setErasureTime(long wallClockMillis) {
        database.updateCheckpoint(database.getCheckpoint().toBuilder()
                .setErasedBeforeWallClockMillis(wallClockMillis)
                .build());
    }

    /** Like {@link #setErasureTime}, and starts a flush. */
    void saveErasureTime(long wallClockMillis) {
        setErasureTime(wallClockMillis);
        startFlush();
    }

    @Override
    public void startFlush() {
        if (hasSpaceForFlush()) {
            flushDatabase(context.environment().getFlushExecutor(), () -> {});
        }
    }

    /** Returns false if a cut-over may rely on this replica, or it is about to be deleted. Call it on the loop. */
    boolean canRestartCopy() {
        return tracker.getStartVersion() >= 0 && !cutOverFlushFinished && state != State.RETIRED;
    }

    boolean isFeedLackingSpace() {
        FeedFollower follower = feed;
        return follower != null && follower.isLackingSpace();
    }

    boolean hasSpaceForFlush() {
        return context.environment().getDisk().getSpace().hasSpaceForFlush();
    }

    private void flushIfDue(FlushPolicy policy, Runnable onCompletion) {
        if (hasSpaceForFlush() && policy.checkFlushDue(database.getWrittenBytes())) {
            flushDatabase(context.environment().getFlushExecutor(), onCompletion);
        } else {
            onCompletion.run();
        }
    }

    private void flushDatabase(Executor executor, Runnable onCompletion) {
        database.writeCheckpoint();
        Runnable flush = getDatabase()::flush;
        loop.runOnExecutor(executor, () -> {
            flush.run();
            loop.execute(onCompletion);
        });
    }

    /** Repeats {@code task}, which takes its completion callback, at random times so that replicas do not coincide. */
    private void scheduleWithJitter(Duration meanInterval, RandomGenerator random, Consumer<Runnable> task) {
        long delayMillis = Math.max(1, (long) (meanInterval.toMillis() * random.nextDouble(0.5, 1.5)));
        loop.schedule(
                Duration.ofMillis(delayMillis),
                () -> task.accept(() -> scheduleWithJitter(meanInterval, random, task)));
    }

    /** Deletes the retired replica after {@code grace}, unless an earlier call does so sooner. Thread-safe. */
    void scheduleDeletion(Duration grace) {
        loop.schedule(grace, () -> {
            close();
            listener.handleRetirement(replicaId);
        });
    }

    /**
     * Stops serving and completes with true if a peer serves. The peer is asked again after this replica has stopped, so two
     * replicas cannot each rely on the other. Thread-safe.
     */
    CompletableFuture<Boolean> handOverReads() {
        return confirmServingPeer()
                .thenComposeAsync(
                        peerServes -> {
                            if (!peerServes) {
                                return CompletableFuture.completedFuture(false);
                            }
                            handoverCount++;
                            updateState(false);
                            return confirmServingPeer()
                                    .thenApplyAsync(
                                            confirmed -> {
                                                if (!confirmed) {
                                                    handoverCount--;
                                                    updateState(false);
                                                }
                                                return confirmed;
                                            },
                                            loop);
                        },
                        loop);
    }

    private CompletableFuture<Boolean> confirmServingPeer() {
        return RebuildSources.confirmSource(context, tracker.getManifest(), loop, false);
    }

    void countRebuild() {
        context.metrics().rebuilds.increment();
    }

    /** Closes the replica and deletes its database. Fails if something else closes it first. Thread-safe. */
    CompletableFuture<Boolean> discardFiles() {
        CompletableFuture<Long> sizeBytes = new CompletableFuture<>();
        loop.execute(() -> {
            sizeBytes.complete(getFiles().getSizeBytes());
            close();
        });
        return closing.thenCompose(_ -> sizeBytes.isDone()
                ? listener.handleDiscard(tracker.getManifest(), sizeBytes.resultNow())
                : CompletableFuture.failedFuture(ReadScheduler.createUnavailableFailure(this)));
    }

    private void handleFailure(DiskException failure) {
        close();
        listener.handleFailure(tracker.getManifest(), failure);
    }

    private void close() {
        Store openStore = store;
        store = null;
        if (state != State.RETIRED) {
            state = State.CATCHING_UP;
        }
        status = status.toBuilder().setState(state).build();
        loop.close();
        eraser.close();
        if (copier != null) {
            copier.close();
        }
        FeedFollower follower = feed;
        if (follower != null) {
            follower.close();
        }
        waitingReads.resumeReads();
        if (openStore != null) {
            openStore.close();
        }
        getDatabase().close();
        closing.complete(null);
    }
}
