package com.worthwise.store;

import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.FetchChangesRequest;
import com.worthwise.protocol.message.FetchChangesResponse;
import com.worthwise.protocol.message.ReplicaCheckpoint;
import com.worthwise.protocol.message.Role;
import com.worthwise.routing.PartitionRoute;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.settings.Settings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the changes of one replica's range with long polls, one at a time, and applies them on the replica's loop.
 * While it is behind its source, it fetches the next batch as it applies one, unless {@link OutageRecovery}
 * throttles it. Otherwise it lingers between fetches.
 *
 * <p>A paused source looks like an idle partition. So when a read waits for a version and the poll has not returned, a
 * second member gets the same request, and the first response counts.
 */
final class FeedFollower {
    private static final Logger LOGGER = LoggerFactory.getLogger(FeedFollower.class);
    private static final int BUSY_WAIT_MILLIS = 250;
    private static final int IDLE_WAIT_MILLIS = 1000;
    private static final long RESPONSE_TIMEOUT_MILLIS = 500;
    private static final long MAX_SOURCE_LAG_MILLIS = 1000;
    private static final long HEDGE_DELAY_MILLIS = 60;
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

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

    private volatile EventLoop.@Nullable ScheduledTask lingerTask;
    private volatile @Nullable Fetch runningFetch;
    private boolean idle;
    private boolean behindSource = true;
    private int failureCount;
    private int timeoutCount;
    private long lastInSyncMillis;
    private long lastResponseMillis;

    /** Log time minus monotonic time, as the freshest response showed it. */
    private double logTimeOffsetMillis = Double.NEGATIVE_INFINITY;

    /** One request, at one source or two. */
    private static final class Fetch {
        final PartitionRoute route;
        final FetchChangesRequest request;
        final String firstAddress;
        final long sentMillis;
        final Duration timeout;
        final AtomicBoolean hedgeScheduled = new AtomicBoolean();
        int callCount;

        Fetch(
                PartitionRoute route,
                FetchChangesRequest request,
                String firstAddress,
                long sentMillis,
                Duration timeout) {
            this.route = route;
            this.request = request;
            this.firstAddress = firstAddress;
            this.sentMillis = sentMillis;
            this.timeout = timeout;
        }
    }

    /** The replica's side of the feed. */
    interface Listener {
        void handleBatchApplied(List<Change> changes, long elapsedNanos);

        /** Returns true if a read waits for a version or epoch that the replica does not have. */
        boolean hasReadWaitingForFeed();
    }

    FeedFollower(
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
        applier = new ChangeApplier(database, tracker.getRange(), store, deleter, context.metrics());
        sources = new FeedSources(
                context.environment().getAddress(), tracker.getManifest().getReplicaId());
        Settings settings = context.environment().getSettings();
        lingerMillis = settings.get(StoreSettings.FEED_LINGER).toMillis();
        batchBytes = StoreSettings.getBatchBytes(settings);
        lastInSyncMillis = context.getNowMillis();
        lastResponseMillis = lastInSyncMillis;
    }

    /** Starts the next fetch. Call it once from outside. */
    void fetchChanges() {
        fetchChanges(database.getCheckpoint());
    }

    /** Ends the linger, or hedges the running fetch unless it returns soon. Thread-safe. */
    void skipLinger() {
        if (lingerTask != null) {
            loop.execute(this::endLinger);
        }
        Fetch fetch = runningFetch;
        if (fetch != null) {
            scheduleHedge(fetch);
        }
    }

    long getAppliedChangeCount() {
        return applier.getAppliedChangeCount();
    }

    /** Returns 0 while the replica has all that its source has, and otherwise the time since it last had. */
    long getLagMillis() {
        long sinceInSyncMillis = context.getNowMillis() - lastInSyncMillis;
        long maxPollMillis = lingerMillis + IDLE_WAIT_MILLIS + RESPONSE_TIMEOUT_MILLIS;
        return behindSource || failureCount > 0 || sinceInSyncMillis > maxPollMillis ? sinceInSyncMillis : 0;
    }

    /** Returns the approximate time that has passed since {@code logTimeMillis}, or 0 if it is unknown. */
    long estimateAgeMillis(long logTimeMillis) {
        return (long) Math.max(0, context.getNowMillis() + logTimeOffsetMillis - logTimeMillis);
    }

    /** Fetches the batch that follows {@code checkpoint}, which the replica has or is about to reach. */
    private void fetchChanges(ReplicaCheckpoint checkpoint) {
        if (tracker.isRetired()) {
            return;
        }
        PartitionRoute route = tracker.getRoute();
        Role role = context.factory().getRole();
        int waitMillis = idle ? IDLE_WAIT_MILLIS : BUSY_WAIT_MILLIS;
        long afterVersion = checkpoint.getAppliedVersion();
        boolean hasEveryDocument = afterVersion >= checkpoint.getBarrierVersion();
        FetchChangesRequest request = FetchChangesRequest.newBuilder()
                .setPartitionId(route.getPartitionId())
                .setStore(role)
                .setRange(tracker.getRange())
                .setAfterVersion(afterVersion)
                .setIncludeText(store.needsPageText())
                .setOmitUnchangedText(hasEveryDocument)
                .setCompleteVersion(checkpoint.getCompleteVersion())
                .setMaxBytes(
                        recovery.isThrottled() || recovery.isAfterOutage()
                                ? Math.min(batchBytes, THROTTLED_BATCH_BYTES)
                                : batchBytes)
                .setMaxWaitMillis(waitMillis)
                .setKnownEpoch(tracker.getDescriptor().getEpoch())
                .build();
        long sentMillis = context.getNowMillis();
        String address = sources.chooseAddress(route.getClient().getMemberAddresses(), sentMillis);
        // The timeout grows, so that a slow disk or link cannot make every fetch of a large batch fail.
        int timeoutShift = Math.min(5, timeoutCount + (behindSource ? 1 : 0));
        Duration timeout = Duration.ofMillis(waitMillis + (RESPONSE_TIMEOUT_MILLIS << timeoutShift));
        Fetch fetch = new Fetch(route, request, address, sentMillis, timeout);
        runningFetch = fetch;
        callSource(fetch, address);
        if (listener.hasReadWaitingForFeed()) {
            scheduleHedge(fetch);
        }
    }

    private void callSource(Fetch fetch, String address) {
        fetch.callCount++;
        Futures.handleOnLoop(
                context.environment()
                        .getTransport()
                        .call(address, LogMethods.FETCH_CHANGES, fetch.request, fetch.timeout),
                loop,
                response -> {
                    if (!fetch.equals(runningFetch)) {
                        return;
                    }
                    runningFetch = null;
                    if (!address.equals(fetch.firstAddress)
                            && response.getThroughVersion() > response.getAfterVersion()) {
                        sources.recordFailure(fetch.firstAddress, context.getNowMillis());
                    }
                    handleResponse(fetch.route, address, fetch.sentMillis, response);
                },
                failure -> {
                    if (fetch.equals(runningFetch) && --fetch.callCount == 0) {
                        runningFetch = null;
                        handleFailure(fetch.route, address, RpcException.fromFailure(failure));
                    }
                });
    }

    private void scheduleHedge(Fetch fetch) {
        if (!fetch.hedgeScheduled.compareAndSet(false, true)) {
            return;
        }
        long delayMillis = Math.max(0, fetch.sentMillis + HEDGE_DELAY_MILLIS - context.getNowMillis());
        loop.schedule(Duration.ofMillis(delayMillis), () -> {
            List<String> members = fetch.route.getClient().getMemberAddresses();
            // A replica that is behind its source fetches large batches, which are slow for a good reason.
            if (fetch.equals(runningFetch) && !behindSource && members.size() > 1) {
                callSource(fetch, members.get((members.indexOf(fetch.firstAddress) + 1) % members.size()));
            }
        });
    }

    private void handleResponse(PartitionRoute route, String address, long sentMillis, FetchChangesResponse response) {
        failureCount = 0;
        timeoutCount = 0;
        long knownEpoch = tracker.getDescriptor().getEpoch();
        if (response.hasPartition()) {
            tracker.learnDescriptor(response.getPartition());
        }
        if (tracker.isRetired()) {
            return;
        }
        behindSource = response.getThroughVersion() < response.getSourceAppliedVersion();
        idle = response.getThroughVersion() == response.getAfterVersion();
        assessSource(route, address, response, tracker.getDescriptor().getEpoch() != knownEpoch);
        recovery.recordResponse(response, sentMillis);
        boolean throttled = recovery.isThrottled();
        if (behindSource && !idle && !throttled) {
            fetchChanges(ChangeApplier.advanceCheckpoint(database.getCheckpoint(), response)
                    .build());
        }
        Clock clock = context.environment().getClock();
        long startNanos = clock.getMonotonicNanos();
        applier.applyBatch(response);
        listener.handleBatchApplied(response.getChangesList(), clock.getMonotonicNanos() - startNanos);
        if (idle) {
            // A source with an outdated descriptor answers at once, every time.
            loop.schedule(
                    response.hasPartition() && tracker.getDescriptor().getEpoch() == 0 ? RETRY_DELAY : Duration.ZERO,
                    this::fetchChanges);
        } else if (throttled) {
            loop.schedule(recovery.chargeBatch(response, sentMillis * 1_000_000), this::fetchChanges);
        } else if (!behindSource) {
            startLinger(sentMillis + lingerMillis - context.getNowMillis());
        }
    }

    private void assessSource(PartitionRoute route, String address, FetchChangesResponse response, boolean newEpoch) {
        long nowMillis = context.getNowMillis();
        double offsetMillis = (double) response.getThroughLogTimeMillis() - nowMillis;
        logTimeOffsetMillis = Math.max(
                offsetMillis, logTimeOffsetMillis - (double) (nowMillis - lastResponseMillis) / CLOCK_DRIFT_DIVISOR);
        lastResponseMillis = nowMillis;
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
            sources.recordDelivery(address);
            route.getClient().updateMembers(response.getMemberAddressesList());
        }
    }

    private void handleFailure(PartitionRoute route, String address, RpcException failure) {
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
        if (++failureCount % route.getClient().getMemberAddresses().size() == 0) {
            // If no member answers this either, the router asks the controller for the members.
            context.router().refreshDescriptor(route);
            loop.schedule(RETRY_DELAY, this::fetchChanges);
        } else {
            fetchChanges();
        }
    }

    private void startLinger(long remainingMillis) {
        if (remainingMillis <= 0) {
            fetchChanges();
            return;
        }
        // A read that starts to wait after the check below sees the task and ends it.
        lingerTask = loop.schedule(Duration.ofMillis(remainingMillis), this::endLinger);
        if (listener.hasReadWaitingForFeed()) {
            endLinger();
        }
    }

    private void endLinger() {
        EventLoop.ScheduledTask task = lingerTask;
        if (task != null) {
            lingerTask = null;
            task.cancel();
            fetchChanges();
        }
    }
}
