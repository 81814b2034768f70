package com.worthwise.store.replica;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.HeapSizes;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.StoreMethods;
import com.worthwise.protocol.message.Freshness;
import com.worthwise.protocol.message.ReadTarget;
import com.worthwise.protocol.message.StoreReplicaStatus;
import com.worthwise.protocol.message.StoreReplicaStatus.State;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.memory.FairPool;
import com.worthwise.runtime.memory.HeapBudget;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.store.ReadAdmission;
import com.worthwise.store.ReadCost;
import com.worthwise.store.ReadOperation;
import com.worthwise.store.Store;
import com.worthwise.store.StoreSettings;
import com.worthwise.store.shared.StoreContext;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Admits the reads of one store on a node, and bounds their number and their filters for each workspace. Thread-safe. */
final class ReadScheduler implements ReadAdmission {
    /** A gateway can learn of a cut-over just before the replica does, so even a read without a wait gets this long. */
    private static final long MIN_EPOCH_WAIT_MILLIS = 50;

    private static final long MAX_WAIT_MILLIS = 30_000;
    private static final double RESERVED_CORE_SHARE = 0.125;

    /** The number of reads bounds the memory of smaller filters. */
    private static final long MIN_CHARGED_FILTER_BYTES = 4 << 10;

    private final StoreContext context;
    private final ReplicaRegistry registry;
    private final int maxReadCount;
    private final Map<ReadCost, ReadQueue> queuesByCost = new EnumMap<>(ReadCost.class);
    private final FairPool slots;
    private final FairPool filterMemory;
    private final FairPool responseMemory;

    /** A peer that catches up requests many thousands of rows at once, which must leave cores for searches. */
    private final Executor peerReadExecutor;

    /** Finishes the long scans, so that their threads never wait for the disk. */
    private final Executor diskWaitExecutor;

    ReadScheduler(StoreContext context, ReplicaRegistry registry) {
        this.context = context;
        this.registry = registry;
        NodeEnvironment environment = context.environment();
        peerReadExecutor = environment.createWorkerPool(0.375);
        diskWaitExecutor = environment.createWorkerQueue(1);
        maxReadCount = environment.getSettings().get(StoreSettings.MAX_QUEUED_READS);
        slots = new FairPool(maxReadCount);
        // The three stores share the budget.
        filterMemory = new FairPool(environment.getMemoryPlan().getBytes(HeapBudget.SEARCH_FILTERS) / 3);
        // Each gateway bounds only its own searches, and all of them can read from this node.
        responseMemory = new FairPool(environment.getMemoryPlan().getBytes(HeapBudget.REQUESTS) / 4);
        for (ReadCost cost : ReadCost.values()) {
            Executor executor = switch (cost) {
                case LOOKUP -> environment.getWorkerExecutor();
                // These threads also make the reads by key that follow a scan, and wait for the disk meanwhile.
                case SHORT_SCAN -> environment.createWorkerQueue(1.25);
                case LONG_SCAN -> environment.createWorkerPool(0.75);
                case FULL_SCAN -> environment.createWorkerPool(0.375);
                case SCAN_DURING_LOAD -> environment.createWorkerPool(0);
            };
            queuesByCost.put(
                    cost,
                    new ReadQueue(environment.getClock(), executor, environment.createWorkerPool(RESERVED_CORE_SHARE)));
        }
    }

    @Override
    public <S extends Store, R> CompletableFuture<R> submitRead(
            Class<S> storeClass, ReadTarget target, ReadOperation<S, R> operation) {
        CompletableFuture<R> result = new CompletableFuture<>();
        try {
            StoreReplica replica = registry.getReplica(target.getReplicaId());
            requireNotRetired(replica);
            S store = getStore(replica, storeClass);
            if (!operation.isWithinRange(replica.getRange())) {
                throw replica.createMovedFailure(
                        "range=" + KeyRanges.formatRange(replica.getRange()) + " does not hold the keys");
            }
            ByteString firstKey = operation.getFirstKey();
            ByteString workspaceKey = firstKey.isEmpty() ? firstKey : Keys.getWorkspaceKey(firstKey);
            acquireSlot(workspaceKey, result);
            long filterBytes = HeapSizes.estimateBytes(operation.getFilter());
            if (filterBytes >= MIN_CHARGED_FILTER_BYTES
                    && !tryAcquire(filterMemory, workspaceKey, filterBytes, result)) {
                throw createRefusal("the workspace holds its share of the store's memory for filters");
            }
            long responseBytes = operation.getMaxResponseBytes();
            if (responseBytes >= StoreMethods.MIN_CHARGED_RESPONSE_BYTES
                    && !tryAcquire(responseMemory, workspaceKey, responseBytes, result)) {
                throw createRefusal("the workspace holds its share of the store's memory for large responses");
            }
            replica.countRead();
            return new AdmittedRead<>(replica, store, target, operation, slots.isLightTenant(workspaceKey), result)
                    .start();
        } catch (RpcException e) {
            result.completeExceptionally(e);
            return result;
        }
    }

    @Override
    public <S extends Store, R> CompletableFuture<R> submitPeerRead(
            Class<S> storeClass, long replicaId, Function<S, R> read) {
        CompletableFuture<R> result = new CompletableFuture<>();
        try {
            StoreReplica replica = registry.getReplica(replicaId);
            S store = getStore(replica, storeClass);
            acquireSlot(ByteString.EMPTY, result);
            peerReadExecutor.execute(() -> completeWithRead(replica, () -> read.apply(store), result));
        } catch (RpcException e) {
            result.completeExceptionally(e);
        }
        return result;
    }

    @Override
    public boolean isReplicaAbsent(long replicaId) {
        return registry.streamStatuses(context.factory().getRole())
                .noneMatch(status ->
                        status.getReplicaId() == replicaId && status.getState() != StoreReplicaStatus.State.COPYING);
    }

    @Override
    public boolean hasAppliedVersion(long replicaId, ByteString key, long version) {
        try {
            StoreReplica replica = registry.getReplica(replicaId);
            return replica.getState() != State.RETIRED
                    && KeyRanges.containsKey(replica.getRange(), key)
                    && replica.getFreshness().getVersion() >= version;
        } catch (RpcException _) {
            return false;
        }
    }

    /** Completes {@code result} with the outcome of {@code read}, and reports a disk failure to {@code replica}. */
    static <R> void completeWithRead(StoreReplica replica, Supplier<R> read, CompletableFuture<R> result) {
        try {
            result.complete(read.get());
        } catch (DiskException e) {
            result.completeExceptionally(new RpcException(
                    RpcStatus.UNAVAILABLE, "replicaId=" + replica.getReplicaId() + " cannot read: " + e.getMessage()));
            replica.reportFailure(e);
        } catch (RuntimeException e) {
            result.completeExceptionally(e);
        }
    }

    static void requireNotRetired(StoreReplica replica) {
        if (replica.getState() == State.RETIRED) {
            throw replica.createMovedFailure("is retired");
        }
    }

    static RpcException createUnavailableFailure(StoreReplica replica) {
        return new RpcException(
                RpcStatus.UNAVAILABLE,
                "replicaId=" + replica.getReplicaId() + " is not ready: state=" + replica.getState() + " epoch="
                        + replica.getShard().getEpoch() + " freshnessVersion="
                        + replica.getFreshness().getVersion());
    }

    private static <S extends Store> S getStore(StoreReplica replica, Class<S> storeClass) {
        Store store = replica.getStore();
        if (store == null) {
            throw createUnavailableFailure(replica);
        }
        if (!storeClass.isInstance(store)) {
            throw new RpcException(
                    RpcStatus.REJECTED,
                    "replicaId=" + replica.getReplicaId() + " belongs to store "
                            + replica.getShard().getStore());
        }
        return storeClass.cast(store);
    }

    private void acquireSlot(ByteString workspaceKey, CompletableFuture<?> result) {
        if (!tryAcquire(slots, workspaceKey, 1, result)) {
            throw createRefusal(
                    "the workspace holds its share of " + StoreSettings.MAX_QUEUED_READS.key() + "=" + maxReadCount);
        }
    }

    /** Holds {@code amount} until {@code result} completes. */
    private static boolean tryAcquire(
            FairPool pool, ByteString workspaceKey, long amount, CompletableFuture<?> result) {
        FairPool.Lease lease = pool.openLease();
        result.whenComplete((_, _) -> lease.close());
        return lease.tryAssignTenant(workspaceKey) && lease.tryGrow(amount);
    }

    private RpcException createRefusal(String message) {
        context.metrics().refusedReads.increment();
        return new RpcException(RpcStatus.OVERLOADED, message);
    }

    /** A read that holds a slot, from its epoch check until it runs or is refused. */
    private final class AdmittedRead<S extends Store, R> implements WaitingReads.Read {
        private final CompletableFuture<R> result;
        private final boolean lightWorkspace;
        private final AtomicBoolean decided = new AtomicBoolean();
        private final StoreReplica replica;
        private final S store;
        private final ReadTarget target;
        private final ReadOperation<S, R> operation;
        private volatile EventLoop.@Nullable ScheduledTask timeoutTask;
        private volatile boolean timedOut;

        AdmittedRead(
                StoreReplica replica,
                S store,
                ReadTarget target,
                ReadOperation<S, R> operation,
                boolean lightWorkspace,
                CompletableFuture<R> result) {
            this.lightWorkspace = lightWorkspace;
            this.result = result;
            this.replica = replica;
            this.store = store;
            this.target = target;
            this.operation = operation;
        }

        CompletableFuture<R> start() {
            tryResume();
            if (!decided.get()) {
                long waitMillis = Math.min(MAX_WAIT_MILLIS, Integer.toUnsignedLong(target.getMaxWaitMillis()));
                Duration timeout =
                        Duration.ofMillis(hasEpoch() ? waitMillis : Math.max(waitMillis, MIN_EPOCH_WAIT_MILLIS));
                replica.getWaitingReads().addRead(this);
                timeoutTask = context.environment().getTimer().schedule(timeout, () -> {
                    timedOut = true;
                    tryResume();
                });
                // The replica can have advanced between the first check and the registration.
                tryResume();
                if (decided.get()) {
                    stopWaiting();
                } else if (isWaitingForFeed()) {
                    replica.skipLinger();
                }
            }
            return result;
        }

        @Override
        public void tryResume() {
            try {
                if (isReady() && claimDecision()) {
                    long maxQueueMillis = Integer.toUnsignedLong(target.getMaxQueueMillis());
                    ReadCost cost = operation.estimateCost(store);
                    long queuedNanos = context.environment().getClock().getMonotonicNanos();
                    ReadQueue queue = Objects.requireNonNull(queuesByCost.get(cost));
                    queue.addRead(
                            lightWorkspace,
                            maxQueueMillis == 0 ? Long.MAX_VALUE : maxQueueMillis,
                            () -> runRead(cost, queuedNanos),
                            this::refuseExpiredRead);
                }
            } catch (RpcException e) {
                if (claimDecision()) {
                    result.completeExceptionally(e);
                }
            }
        }

        @Override
        public boolean isWaitingForFeed() {
            return !hasEpoch() || replica.getFreshness().getVersion() < target.getMinVersion();
        }

        /** Returns whether the read can run now, or throws its refusal. */
        private boolean isReady() {
            requireNotFenced();
            if (!hasEpoch()) {
                if (timedOut || replica.getStore() == null || !replica.hasCaughtUp()) {
                    throw createUnavailableFailure(replica);
                }
                return false;
            }
            long minVersion = target.getMinVersion();
            return timedOut
                    || minVersion == 0
                    || target.getMaxWaitMillis() == 0
                    || (replica.getFreshness().getVersion() >= minVersion
                            && operation.reflectsVersion(store, minVersion));
        }

        private boolean hasEpoch() {
            return replica.getState() == State.SERVING && replica.getShard().getEpoch() >= target.getShardEpoch();
        }

        private void requireNotFenced() {
            requireNotRetired(replica);
            long epoch = replica.getShard().getEpoch();
            if (epoch > target.getShardEpoch() && replica.getState() == State.SERVING) {
                throw replica.createMovedFailure("requestEpoch=" + target.getShardEpoch() + " currentEpoch=" + epoch);
            }
        }

        private void refuseExpiredRead() {
            result.completeExceptionally(
                    createRefusal("replicaId=" + replica.getReplicaId() + " had no free thread in time"));
        }

        private void runRead(ReadCost cost, long queuedNanos) {
            if (cost != ReadCost.LONG_SCAN) {
                completeWithRead(replica, () -> measureRead(cost, queuedNanos, operation::readRows), result);
                return;
            }
            CompletableFuture<Supplier<R>> scan = new CompletableFuture<>();
            completeWithRead(replica, () -> measureRead(cost, queuedNanos, operation::startRead), scan);
            if (scan.isCompletedExceptionally()) {
                result.completeExceptionally(scan.exceptionNow());
            } else {
                diskWaitExecutor.execute(() -> completeWithRead(replica, () -> finishRead(scan.resultNow()), result));
            }
        }

        private R finishRead(Supplier<R> remainder) {
            Clock clock = context.environment().getClock();
            long startNanos = clock.getMonotonicNanos();
            long startCpuNanos = clock.getThreadCpuNanos();
            R response = remainder.get();
            recordTimes(clock.getThreadCpuNanos() - startCpuNanos, clock.getMonotonicNanos() - startNanos);
            return response;
        }

        private void recordTimes(long cpuNanos, long busyNanos) {
            ByteString key = operation.getFirstKey();
            replica.recordReadTime(key, cpuNanos);
            if (!key.isEmpty()) {
                context.meter().recordWork(Keys.getWorkspaceId(key), cpuNanos, busyNanos);
            }
        }

        private <T> T measureRead(ReadCost cost, long queuedNanos, BiFunction<S, Freshness, T> read) {
            requireNotFenced();
            Clock clock = context.environment().getClock();
            long startNanos = clock.getMonotonicNanos();
            int sampleWeight = replica.takeSampleWeight(cost);
            long startCpuNanos = sampleWeight == 0 ? 0 : clock.getThreadCpuNanos();
            T response = read.apply(store, replica.getFreshness());
            long endNanos = clock.getMonotonicNanos();
            context.metrics().readWaits.record(startNanos - queuedNanos, TimeUnit.NANOSECONDS);
            context.metrics().reads.record(endNanos - startNanos, TimeUnit.NANOSECONDS);
            if (sampleWeight > 0) {
                recordTimes(
                        sampleWeight * (clock.getThreadCpuNanos() - startCpuNanos),
                        sampleWeight * (endNanos - startNanos));
            }
            // A scan takes long by itself, so only its wait for a thread is a delay.
            long delayMillis = ((cost == ReadCost.LOOKUP ? endNanos : startNanos) - queuedNanos) / 1_000_000;
            context.resources().copyBudget().recordRead(delayMillis);
            context.environment().getBackgroundBudget().recordRead(delayMillis);
            return response;
        }

        private boolean claimDecision() {
            if (!decided.compareAndSet(false, true)) {
                return false;
            }
            stopWaiting();
            return true;
        }

        private void stopWaiting() {
            EventLoop.ScheduledTask task = timeoutTask;
            if (task != null) {
                task.cancel();
                replica.getWaitingReads().removeRead(this);
            }
        }
    }
}
