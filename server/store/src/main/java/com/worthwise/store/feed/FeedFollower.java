package com.worthwise.store.feed;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.FetchChangesRequest;
import com.worthwise.protocol.message.FetchChangesResponse;
import com.worthwise.protocol.message.ReplicaCheckpoint;
import com.worthwise.protocol.message.Role;
import com.worthwise.routing.PartitionRoute;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.disk.DiskSpace;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.runtime.timing.RetryPolicy;
import com.worthwise.store.ReplicaDatabase;
import com.worthwise.store.ReplicaLoop;
import com.worthwise.store.Store;
import com.worthwise.store.StoreSettings;
import com.worthwise.store.shared.StoreContext;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the changes of one replica's range, one batch at a time, and applies them on the replica's loop. While it is
 * behind its source, it fetches the next batch as it applies one, unless {@link OutageRecovery} throttles it. Otherwise
 * it joins the node's next poll.
 */
public final class FeedFollower implements FeedFetch.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(FeedFollower.class);
    private static final int BUSY_WAIT_MILLIS = 250;
    private static final int IDLE_WAIT_MILLIS = 1000;
    private static final long RESPONSE_TIMEOUT_MILLIS = 500;
    private static final long MAX_SOURCE_LAG_MILLIS = 1000;
    private static final long SPACE_CHECK_INTERVAL_MILLIS = 100;
    private static final int MAX_UNCHECKED_BATCH_BYTES = 16 << 10;

    /** Small batches occupy a worker of the source briefly, and are not humongous objects for G1. */
    private static final int THROTTLED_BATCH_BYTES = 448 << 10;

    /** The estimate of log time gives way by one part in this many, in case log time runs slower than this clock. */
    private static final int CLOCK_DRIFT_DIVISOR = 64;

    private final StoreContext context;
    private final ReplicaLoop loop;
    private final PartitionTracker tracker;
    private final ReplicaDatabase database;
    private final Store store;
    private final ChangeApplier applier;
    private final OutageRecovery recovery;
    private final Listener listener;
    private final FeedSources sources;
    private final long lingerMillis;
    private final int batchBytes;

    private volatile @Nullable FeedFetch runningFetch;
    private boolean closed;
    private boolean idle;
    private boolean behindSource = true;
    private int failureCount;
    private int timeoutCount;
    private int skippedSourceCount;
    private volatile boolean lackingSpace;

    /** While the disk lacks space for the next batch: the version through which workspace deletions are applied. Otherwise -1. */
    private long lookAheadVersion = -1;

    /** The workspaces in which a change up to {@link #lookAheadVersion} replaces a row that is still stored. */
    private final Set<ByteString> replacedWorkspaceKeys = new HashSet<>();

    /** Until the end of the feed, a batch can omit a change that a later one supersedes. */
    private boolean lookAheadComplete;

    /** An erasure can have completed without the changes up to this version, so those that are superseded must never be written. */
    private long skippedThroughVersion;

    private long nextSpaceCheckMillis = Long.MIN_VALUE;
    private long lastInSyncMillis;
    private long lastResponseMillis;

    /** Log time minus monotonic time, as the freshest response showed it. */
    private double logTimeOffsetMillis = Double.NEGATIVE_INFINITY;

    /** The lowest log time in the batches since the replica was opened, or {@code Long.MAX_VALUE} before the first. */
    private long earliestLogTimeMillis = Long.MAX_VALUE;

    /** The replica's side of the feed. */
    public interface Listener {
        void handleBatchApplied(FetchChangesResponse batch, long cpuNanos);

        /** Returns true if a read waits for a version or epoch that the replica does not have. */
        boolean hasReadWaitingForFeed();

        boolean hasCaughtUp();

        boolean hasErasureWaitingForFeed();
    }

    public FeedFollower(
            StoreContext context,
            ReplicaLoop loop,
            PartitionTracker tracker,
            ReplicaDatabase database,
            Store store,
            OutageRecovery recovery,
            Listener listener) {
        this.context = context;
        this.loop = loop;
        this.tracker = tracker;
        this.database = database;
        this.store = store;
        this.recovery = recovery;
        this.listener = listener;
        WorkspaceDeleter deleter = new WorkspaceDeleter(database, tracker.getRange(), loop);
        deleter.resumeCleanup();
        applier = new ChangeApplier(
                database, tracker.getRange(), store, deleter, context.applyBudget(), context.metrics());
        sources = new FeedSources(
                context.environment().getAddress(),
                context.router()::isNearby,
                tracker.getManifest().getReplicaId());
        Settings settings = context.environment().getSettings();
        lingerMillis = settings.get(StoreSettings.FEED_LINGER).toMillis();
        batchBytes = StoreSettings.getBatchBytes(settings);
        lastInSyncMillis = context.getNowMillis();
        lastResponseMillis = lastInSyncMillis;
        skippedThroughVersion = database.getCheckpoint().getSkippedThroughVersion();
    }

    /** Starts the next fetch. Call it once from outside. */
    public void fetchChanges() {
        if (lookAheadVersion >= 0 && !checkLackOfSpace()) {
            skippedThroughVersion = Math.max(skippedThroughVersion, lookAheadVersion);
            lookAheadVersion = -1;
            replacedWorkspaceKeys.clear();
        }
        fetchChanges(database.getCheckpoint());
    }

    /** Ends the linger, and hedges the running fetch unless it returns soon. Thread-safe. */
    public void skipLinger() {
        FeedFetch fetch = runningFetch;
        if (fetch != null) {
            fetch.skipLinger();
        }
    }

    /** No batch is applied afterwards, not even one whose descriptor has caused this call. */
    public void close() {
        closed = true;
        FeedFetch fetch = runningFetch;
        if (fetch != null) {
            fetch.close();
        }
    }

    /** Thread-safe. */
    public boolean isLackingSpace() {
        return lackingSpace;
    }

    /** Returns true if the replica lacks space, and no change up to {@code version} that it has yet to apply removes content. */
    public boolean hasSkippedOnlyAdditions(long version) {
        return lookAheadComplete
                && lookAheadVersion >= version
                && replacedWorkspaceKeys.isEmpty()
                && checkLackOfSpace();
    }

    /** Writes the version through which changes were skipped, so that a restart after an erasure still omits the superseded ones. */
    public void saveSkippedVersion() {
        long version = Math.max(skippedThroughVersion, lookAheadVersion);
        ReplicaCheckpoint checkpoint = database.getCheckpoint();
        if (version > checkpoint.getAppliedVersion()) {
            database.updateCheckpoint(
                    checkpoint.toBuilder().setSkippedThroughVersion(version).build());
            database.writeCheckpoint();
        }
    }

    public long getAppliedChangeCount() {
        return applier.getAppliedChangeCount();
    }

    /** Returns 0 while the replica has all that its source has, and otherwise the time since it last had. */
    public long getLagMillis() {
        long sinceInSyncMillis = context.getNowMillis() - lastInSyncMillis;
        long maxPollMillis = lingerMillis + IDLE_WAIT_MILLIS + RESPONSE_TIMEOUT_MILLIS;
        return behindSource || failureCount > 0 || sinceInSyncMillis > maxPollMillis ? sinceInSyncMillis : 0;
    }

    /** Returns the approximate time that has passed since {@code logTimeMillis}, or 0 if it is unknown. A replica that started empty has the log time 0 for the changes of its catch-up, which stands for the earliest one that it has fetched. */
    public long estimateAgeMillis(long logTimeMillis) {
        long startMillis = logTimeMillis == 0 ? earliestLogTimeMillis : logTimeMillis;
        return (long) Math.max(0, context.getNowMillis() + logTimeOffsetMillis - startMillis);
    }

    /** Fetches the batch that follows {@code checkpoint}, which the replica has or is about to reach. */
    private void fetchChanges(ReplicaCheckpoint checkpoint) {
        if (closed || tracker.isRetired()) {
            return;
        }
        PartitionRoute route = tracker.getRoute();
        Role role = context.factory().getRole();
        int waitMillis = idle ? IDLE_WAIT_MILLIS : BUSY_WAIT_MILLIS;
        long afterVersion = Math.max(checkpoint.getAppliedVersion(), lookAheadVersion);
        boolean hasEveryDocument = afterVersion >= checkpoint.getBarrierVersion();
        FetchChangesRequest request = FetchChangesRequest.newBuilder()
                .setPartitionId(route.getPartitionId())
                .setStore(role)
                .setRange(tracker.getRange())
                .setAfterVersion(afterVersion)
                .setIncludeText(store.needsPageText() && lookAheadVersion < 0)
                .setOmitUnchangedText(hasEveryDocument)
                .setOmitSuperseded(afterVersion < skippedThroughVersion)
                .setCompleteVersion(checkpoint.getCompleteVersion())
                .setMaxBytes(
                        recovery.isThrottled() || recovery.isAfterOutage()
                                ? Math.min(batchBytes, THROTTLED_BATCH_BYTES)
                                : batchBytes)
                .setMaxWaitMillis(waitMillis)
                .setKnownEpoch(tracker.getDescriptor().getEpoch())
                .build();
        String address = sources.chooseAddress(route.getClient().getMemberAddresses(), context.getNowMillis());
        // The timeout grows, so that a slow disk or link cannot make every fetch of a large batch fail.
        int timeoutShift = Math.min(5, timeoutCount + (behindSource ? 1 : 0));
        FeedFetch fetch =
                new FeedFetch(context, loop, route, request, address, RESPONSE_TIMEOUT_MILLIS << timeoutShift, this);
        runningFetch = fetch;
        if (behindSource) {
            fetch.fetchBacklog();
            return;
        }
        fetch.joinPoll(idle);
        // A read that starts to wait after this check sees the running fetch.
        if (listener.hasReadWaitingForFeed()) {
            fetch.skipLinger();
        }
    }

    @Override
    public void handleResponse(FeedFetch fetch, String address, FetchChangesResponse response) {
        // A member that was declared lost can still run, with the writes that the recovery has discarded.
        if (tracker.isLostVersion(response.getSourceAppliedVersion())) {
            String message = "a forced recovery discarded sourceAppliedVersion=" + response.getSourceAppliedVersion();
            handleFailure(fetch, address, new RpcException(RpcStatus.UNAVAILABLE, message));
            return;
        }
        if (!address.equals(fetch.getFirstAddress()) && response.getThroughVersion() > response.getAfterVersion()) {
            sources.recordFailure(fetch.getFirstAddress(), context.getNowMillis());
        }
        failureCount = 0;
        timeoutCount = 0;
        long knownEpoch = tracker.getDescriptor().getEpoch();
        if (response.hasPartition()) {
            tracker.learnDescriptor(response.getPartition());
        }
        if (closed || tracker.isRetired()) {
            return;
        }
        if (lookAheadVersion >= 0 || lacksSpaceFor(response)) {
            lookAhead(response);
            return;
        }
        behindSource = response.getThroughVersion() < response.getSourceAppliedVersion();
        if (!behindSource) {
            skippedSourceCount = 0;
        } else if (wouldLoseBarrier(response)
                && ++skippedSourceCount
                        < fetch.getRoute().getClient().getMemberAddresses().size()) {
            sources.skipMember();
            fetchChanges();
            return;
        }
        idle = response.getThroughVersion() == response.getAfterVersion();
        assessSource(
                fetch.getRoute(), address, response, tracker.getDescriptor().getEpoch() != knownEpoch);
        recovery.recordResponse(response, fetch.getStartMillis());
        boolean throttled = recovery.isThrottled();
        if (behindSource && !idle && !throttled) {
            fetchChanges(ChangeApplier.advanceCheckpoint(database.getCheckpoint(), response)
                    .build());
        }
        Clock clock = context.environment().getClock();
        long startCpuNanos = clock.getThreadCpuNanos();
        applier.applyBatch(response);
        listener.handleBatchApplied(response, clock.getThreadCpuNanos() - startCpuNanos);
        if (idle && response.hasPartition() && tracker.getDescriptor().getEpoch() == 0) {
            // A source with an outdated descriptor answers at once, every time.
            loop.schedule(RetryPolicy.BACKGROUND.firstDelay(), this::fetchChanges);
        } else if (idle) {
            fetchChanges();
        } else if (throttled) {
            // A poll waits on purpose, which is not work of the recovery.
            long workStartMillis = fetch.hasJoinedPoll() ? context.getNowMillis() : fetch.getStartMillis();
            loop.schedule(recovery.chargeBatch(response, workStartMillis * 1_000_000), this::fetchChanges);
        } else if (!behindSource) {
            fetchChanges();
        }
    }

    /** Behind its barrier, a replica and its source read a row for each change, until it has caught up completely. */
    private boolean wouldLoseBarrier(FetchChangesResponse response) {
        long appliedVersion = response.getAfterVersion();
        return response.getMayHaveSkipped()
                && appliedVersion > 0
                && appliedVersion
                        >= Math.max(
                                skippedThroughVersion, database.getCheckpoint().getBarrierVersion());
    }

    /** Applies the workspace deletions behind the puts that do not fit, because those can free the disk. */
    private void lookAhead(FetchChangesResponse response) {
        behindSource = true;
        if (response.getAfterVersion() == Math.max(database.getCheckpoint().getAppliedVersion(), lookAheadVersion)
                && response.getRange().equals(tracker.getRange())) {
            applier.applyDeletionsEarly(response, replacedWorkspaceKeys);
            lookAheadVersion = response.getThroughVersion();
            lookAheadComplete = lookAheadVersion
                    >= Math.max(
                            response.getSourceAppliedVersion(),
                            database.getCheckpoint().getBarrierVersion());
        }
        loop.schedule(
                lookAheadComplete ? DiskSpace.RETRY_DELAY : RetryPolicy.FOREGROUND.firstDelay(), this::fetchChanges);
    }

    /**
     * A replica that filled its disk could not flush, and would stop serving. So it falls behind instead, which makes the log refuse
     * puts. One that must catch up before it serves may use more of the disk. So may one that an erasure waits for, because
     * a later change can be the deletion that frees the disk.
     */
    private boolean lacksSpaceFor(FetchChangesResponse response) {
        if (response.getChangesList().stream().noneMatch(change -> change.getKind() == Change.Kind.DOCUMENT)) {
            return false;
        }
        boolean checkDue = context.getNowMillis() >= nextSpaceCheckMillis
                || response.getSerializedSize() > MAX_UNCHECKED_BATCH_BYTES;
        return checkDue ? checkLackOfSpace() : lackingSpace;
    }

    private boolean checkLackOfSpace() {
        nextSpaceCheckMillis = context.getNowMillis() + SPACE_CHECK_INTERVAL_MILLIS;
        DiskSpace space = context.environment().getDisk().getSpace();
        int servingDivisor = listener.hasErasureWaitingForFeed() ? 2 : 1;
        long requiredBytes = space.getMinimumBytes() / (listener.hasCaughtUp() ? servingDivisor : 4);
        long freeBytes = space.getFreeBytesAfterFlush();
        if (freeBytes < requiredBytes && !lackingSpace) {
            LOGGER.warn(
                    "a replica applies no changes until its disk has space: replicaId={} freeBytes={} requiredBytes={}",
                    tracker.getManifest().getReplicaId(),
                    freeBytes,
                    requiredBytes);
        }
        lackingSpace = freeBytes < requiredBytes;
        return lackingSpace;
    }

    private void assessSource(PartitionRoute route, String address, FetchChangesResponse response, boolean newEpoch) {
        long nowMillis = context.getNowMillis();
        double offsetMillis = (double) response.getThroughLogTimeMillis() - nowMillis;
        logTimeOffsetMillis = Math.max(
                offsetMillis, logTimeOffsetMillis - (double) (nowMillis - lastResponseMillis) / CLOCK_DRIFT_DIVISOR);
        lastResponseMillis = nowMillis;
        long firstLogTimeMillis = response.getChangesCount() == 0
                ? response.getThroughLogTimeMillis()
                : response.getChanges(0).getLogTimeMillis();
        if (firstLogTimeMillis > 0) {
            earliestLogTimeMillis = Math.min(earliestLogTimeMillis, firstLogTimeMillis);
        }
        if (!behindSource) {
            lastInSyncMillis = nowMillis;
        }
        if (idle) {
            if (!newEpoch) {
                sources.recordEmptyPoll(route.getClient().getMemberAddresses(), nowMillis);
            }
        } else if (!behindSource && logTimeOffsetMillis - offsetMillis > MAX_SOURCE_LAG_MILLIS) {
            context.metrics().sourceFailures.increment();
            sources.recordFailure(address, nowMillis);
        } else {
            sources.recordDelivery(address, behindSource);
            route.getClient().updateMembers(response.getMemberAddressesList());
        }
    }

    @Override
    public void handleFailure(FeedFetch fetch, String address, RpcException failure) {
        PartitionRoute route = fetch.getRoute();
        if (context.router().learnFromFailure(failure)) {
            tracker.pollRoute();
        }
        if (route.getPartitionId() != tracker.getRoute().getPartitionId()) {
            fetchChanges();
            return;
        }
        LOGGER.debug(
                "fetch failed: partitionId={} source={} {}", route.getPartitionId(), address, failure.getMessage());
        context.metrics().sourceFailures.increment();
        sources.recordFailure(address, context.getNowMillis());
        if (failure.getStatus() == RpcStatus.TIMEOUT) {
            timeoutCount++;
        }
        int memberCount = route.getClient().getMemberAddresses().size();
        if (++failureCount % memberCount == 0) {
            // If no member answers this either, the router asks the controller for the members.
            context.router().refreshDescriptor(route);
            loop.schedule(RetryPolicy.BACKGROUND.getDelay(failureCount / memberCount), this::fetchChanges);
        } else {
            fetchChanges();
        }
    }
}
