package com.worthwise.gateway.document;

import com.google.protobuf.Empty;
import com.worthwise.gateway.admission.AdmissionControl;
import com.worthwise.gateway.admission.RequestKind;
import com.worthwise.gateway.metrics.GatewayMetrics;
import com.worthwise.gateway.partition.PartitionReader;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.GetPartitionRequest;
import com.worthwise.protocol.message.GetPartitionResponse;
import com.worthwise.protocol.message.WriteRequest;
import com.worthwise.protocol.message.WriteResponse;
import com.worthwise.protocol.message.WriteResult;
import com.worthwise.routing.PartitionRoute;
import com.worthwise.routing.ReplicaGroupClient.LeaderCall;
import com.worthwise.routing.node.NodeContext;
import com.worthwise.routing.queue.FairQueue;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.timing.HedgePolicy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Combines the concurrent writes of one partition into requests to its leader. Thread-safe. The admission limits of the
 * gateway bound the queue.
 *
 * <p>A write that reaches a paused or partitioned leader ends with an unknown outcome. So when a request stalls, the
 * queue holds further writes until a linearizable read has found a working leader or a write has succeeded. A write
 * that expires in the queue is a definite refusal.
 *
 * <p>Single writes go ahead of those of batches. A put that the leader refuses for a lagging store is deferred and sent
 * again, so a client that waits for its responses slows down instead of failing.
 *
 * <p>A revocation that would wait behind other writes, or is sent again, goes ahead of all. It travels in a request of only
 * revocations, for which the leader has a reserve.
 */
final class PartitionWriteQueue {
    private static final int MAX_REQUEST_BYTES = 1 << 20;
    private static final int MAX_REQUEST_OPERATION_COUNT = 1024;
    private static final int MAX_IN_FLIGHT_REQUEST_COUNT = 16;
    /** These requests are in addition to the others, so neither kind can starve the other. */
    private static final int MAX_REVOCATION_REQUEST_COUNT = 4;
    /** A put with less time left is refused instead of deferred. */
    private static final long MIN_DEFERRED_REMAINING_MILLIS = 1000;

    private static final Duration DEFERRAL = Duration.ofMillis(100);
    /** The leader paces a larger put as an import, also if no store lags. */
    private static final int MAX_SMALL_PUT_BYTES = 16 << 10;

    private static final Duration MIN_STALL_TIMEOUT = Duration.ofMillis(75);
    private static final Duration MAX_STALL_TIMEOUT = Duration.ofMillis(500);
    private static final long PROBE_TIMEOUT_MILLIS = 3000;

    /** How long a replaced leader may take to report the outcome of the requests that it had accepted. */
    private static final Duration REPLACED_LEADER_TIMEOUT = Duration.ofSeconds(1);

    private final NodeContext context;
    private final PartitionRoute route;
    private final PartitionReader reader;
    private final GatewayMetrics metrics;
    private final Duration timeout;
    private final BiConsumer<PendingWrite, RpcException> onFailure;
    private final WriteFlusher flusher;
    private final AckLatency ackLatency;
    private final EventLoop timer;
    private final AdmissionControl admission;
    private final EditEncoder encoder;
    private final HedgePolicy stallPolicy = new HedgePolicy(MIN_STALL_TIMEOUT, MAX_STALL_TIMEOUT);

    private final Deque<PendingWrite> singleWrites = new ArrayDeque<>();
    /** The first write of each unanswered request with single writes, oldest first. */
    private final Deque<PendingWrite> unansweredSingleWrites = new ArrayDeque<>();

    private final BulkQueue bulkWrites = new BulkQueue();
    private final FairQueue<PendingWrite> revocations = new FairQueue<>(PendingWrite::getTurnKey);

    /** The highest version that the partition is known to have assigned. */
    private final AtomicLong committedVersion = new AtomicLong();

    private volatile long lastResponseMillis = Long.MIN_VALUE;
    private long queuedBytes;
    private int inFlightRequestCount;
    private int revocationRequestCount;
    private boolean holding;
    private boolean encoding;
    private long holdStartMillis;
    private @Nullable CompletableFuture<GetPartitionResponse> leaderProbe;

    PartitionWriteQueue(
            NodeContext context,
            PartitionRoute route,
            GatewayMetrics metrics,
            AdmissionControl admission,
            WriteFlusher flusher,
            AckLatency ackLatency,
            Duration timeout,
            BiConsumer<PendingWrite, RpcException> onFailure) {
        this.context = context;
        this.route = route;
        this.metrics = metrics;
        this.timeout = timeout;
        this.onFailure = onFailure;
        reader = new PartitionReader(context);
        timer = context.environment().getTimer();
        this.admission = admission;
        this.flusher = flusher;
        this.ackLatency = ackLatency;
        encoder = new EditEncoder(context.environment(), route);
    }

    boolean canEncodeEdits() {
        return !encoder.isSuspended();
    }

    synchronized void addWrite(PendingWrite write) {
        write.setEnqueuedMillis(getNowMillis());
        if (write.isBulk()) {
            bulkWrites.addWrite(write);
        } else {
            if (write.isRevocation()
                    && (write.isRetry()
                            || (holding && queuedBytes >= MAX_REQUEST_BYTES)
                            || encoding
                            || inFlightRequestCount >= MAX_IN_FLIGHT_REQUEST_COUNT)) {
                revocations.addLast(write);
            } else {
                singleWrites.add(write);
            }
        }
        queuedBytes += write.getSizeBytes();
    }

    void requestFlush() {
        boolean probeNeeded;
        boolean requestFull;
        synchronized (this) {
            int writeCount = singleWrites.size() + bulkWrites.getSize() + revocations.getSize();
            if (writeCount == 0) {
                return;
            }
            probeNeeded = holding;
            requestFull = queuedBytes >= MAX_REQUEST_BYTES || writeCount >= MAX_REQUEST_OPERATION_COUNT;
        }
        if (probeNeeded) {
            probeLeader();
        }
        if (requestFull) {
            flushQueue();
        } else {
            flusher.requestFlush(this);
        }
    }

    void flushQueue() {
        for (PendingWrite write : removeExpiredWrites()) {
            write.completeWithFailure(createExpiryFailure());
        }
        for (List<PendingWrite> writes = takeRevocations(); !writes.isEmpty(); writes = takeRevocations()) {
            sendWrites(writes, () -> revocationRequestCount--);
        }
        if (!tryEncodeEdits()) {
            sendEncodedWrites();
        }
    }

    /** Returns true if it has started to encode the queued edits. The other writes wait for that, to share their request. */
    private boolean tryEncodeEdits() {
        List<PendingWrite> writes = new ArrayList<>();
        List<EditEncoder.Edit> edits = new ArrayList<>();
        synchronized (this) {
            if (encoding || holding || inFlightRequestCount >= MAX_IN_FLIGHT_REQUEST_COUNT) {
                return false;
            }
            for (PendingWrite write : singleWrites) {
                EditEncoder.Edit edit = write.findUnencodedEdit();
                if (edit != null) {
                    writes.add(write);
                    edits.add(edit);
                }
            }
            if (edits.isEmpty()) {
                return false;
            }
            encoding = true;
        }
        flusher.recordSentRequest();
        encoder.encodeEdits(edits).whenComplete((operations, failure) -> {
            if (failure != null) {
                context.environment().halt("cannot encode edits: partitionId=" + route.getPartitionId(), failure);
            }
            synchronized (this) {
                for (int index = 0; index < writes.size(); index++) {
                    writes.get(index).setEncodedEdit(operations.get(index));
                }
                encoding = false;
            }
            sendEncodedWrites();
            flusher.recordFinishedRequest();
            requestFlush();
        });
        return true;
    }

    private boolean hasEncodedSingleWrite() {
        return !singleWrites.isEmpty() && singleWrites.getFirst().findUnencodedEdit() == null;
    }

    private void sendEncodedWrites() {
        for (List<PendingWrite> writes = takeWrites(); !writes.isEmpty(); writes = takeWrites()) {
            sendWrites(writes, () -> inFlightRequestCount--);
        }
    }

    private RpcException createExpiryFailure() {
        String partition = "log partition " + route.getPartitionId();
        return lastResponseMillis > getNowMillis() - timeout.toMillis() / 2
                ? new RpcException(RpcStatus.OVERLOADED, partition + " has more writes than it can take in time")
                : new RpcException(RpcStatus.UNAVAILABLE, partition + " has no responsive leader");
    }

    private synchronized List<PendingWrite> removeExpiredWrites() {
        long nowMillis = getNowMillis();
        List<PendingWrite> expired = bulkWrites.removeExpiredWrites(nowMillis);
        while (!singleWrites.isEmpty() && singleWrites.getFirst().isExpired(nowMillis)) {
            expired.add(singleWrites.removeFirst());
        }
        expired.addAll(revocations.removeLeadingElements(write -> write.isExpired(nowMillis)));
        queuedBytes -= sumBytes(expired);
        return expired;
    }

    private static long sumBytes(List<PendingWrite> writes) {
        long sizeBytes = 0;
        for (PendingWrite write : writes) {
            sizeBytes += write.getSizeBytes();
        }
        return sizeBytes;
    }

    /** Returns the writes of the next request, which are all single or all bulk, because the leader refuses a request as a whole. */
    private synchronized List<PendingWrite> takeWrites() {
        if (holding || inFlightRequestCount >= MAX_IN_FLIGHT_REQUEST_COUNT) {
            return List.of();
        }
        boolean bulk = !hasEncodedSingleWrite();
        List<PendingWrite> writes =
                fillRequest(bulk ? bulkWrites::pollWrite : () -> hasEncodedSingleWrite() ? singleWrites.poll() : null);
        if (!writes.isEmpty()) {
            inFlightRequestCount++;
            if (bulk) {
                bulkWrites.startRequest();
            } else {
                unansweredSingleWrites.add(writes.getFirst());
            }
        }
        return writes;
    }

    private synchronized List<PendingWrite> takeRevocations() {
        if (holding || revocations.isEmpty() || revocationRequestCount >= MAX_REVOCATION_REQUEST_COUNT) {
            return List.of();
        }
        revocationRequestCount++;
        return fillRequest(() -> revocations.isEmpty() ? null : revocations.takeNext());
    }

    private List<PendingWrite> fillRequest(Supplier<@Nullable PendingWrite> pollWrite) {
        List<PendingWrite> writes = new ArrayList<>();
        int sizeBytes = 0;
        int operationCount = 0;
        while (sizeBytes < MAX_REQUEST_BYTES && operationCount < MAX_REQUEST_OPERATION_COUNT) {
            PendingWrite write = pollWrite.get();
            if (write == null) {
                break;
            }
            writes.add(write);
            sizeBytes += write.getSizeBytes();
            operationCount += write.getOperations().size();
        }
        queuedBytes -= sizeBytes;
        return writes;
    }

    /** {@code releaseRequest} runs under the lock when the request has ended. */
    private void sendWrites(List<PendingWrite> writes, Runnable releaseRequest) {
        WriteRequest.Builder request = WriteRequest.newBuilder().setPartitionId(route.getPartitionId());
        for (PendingWrite write : writes) {
            request.addAllOperations(write.prepareAttempt(committedVersion.get()));
        }
        metrics.countEvent(GatewayMetrics.Event.WRITE_BATCH);
        flusher.recordSentRequest();
        LeaderCall<WriteResponse> call = route.getClient().startLeaderCall(LogMethods.WRITE, request.build(), timeout);
        long sentMillis = getNowMillis();
        long sentNanos = context.environment().getClock().getMonotonicNanos();
        EventLoop.ScheduledTask stallCheck =
                timer.schedule(Duration.ofMillis(stallPolicy.getDelayMillis()), () -> handleStall(call));
        call.response().whenComplete((response, failure) -> {
            stallCheck.cancel();
            flusher.recordFinishedRequest();
            synchronized (this) {
                releaseRequest.run();
                unansweredSingleWrites.remove(writes.getFirst());
                holding &= failure != null;
            }
            List<PendingWrite> deferred;
            int singleCount = countSingleWrites(writes);
            if (failure == null) {
                lastResponseMillis = getNowMillis();
                stallPolicy.recordCall(sentMillis, getNowMillis());
                if (singleCount > 0) {
                    flusher.recordResponseTime(context.environment().getClock().getMonotonicNanos() - sentNanos);
                    ackLatency.recordAnswer(writes.getFirst().getEnqueuedMillis(), lastResponseMillis);
                }
                deferred = handleResponse(writes, response);
            } else {
                context.router().learnFromFailure(failure);
                deferred = handleFailure(writes, RpcException.fromFailure(failure));
            }
            if (singleCount == 0) {
                finishBulkRequest(writes, deferred);
            } else if (!deferred.isEmpty()) {
                deferSinglePuts(deferred);
            }
            requestFlush();
        });
    }

    /** Returns the writes to send again later. Bulk writes wait for a full log, so that the gateway's admission, which knows the heaviest workspace, refuses. */
    private List<PendingWrite> handleFailure(List<PendingWrite> writes, RpcException failure) {
        if (failure.getStatus() == RpcStatus.OVERLOADED) {
            lastResponseMillis = getNowMillis();
        }
        List<PendingWrite> deferred = new ArrayList<>();
        for (PendingWrite write : writes) {
            if (failure.getStatus() == RpcStatus.OVERLOADED && write.isRevocation()) {
                write.clearBulk();
            }
            if (failure.getStatus() == RpcStatus.OVERLOADED
                    && write.isBulk()
                    && !write.isExpired(getNowMillis() + MIN_DEFERRED_REMAINING_MILLIS)) {
                deferred.add(write);
            } else {
                onFailure.accept(write, failure);
            }
        }
        return deferred;
    }

    /** Returns the writes to send again later. */
    private List<PendingWrite> handleResponse(List<PendingWrite> writes, WriteResponse response) {
        if (response.hasPartition()) {
            context.router().learnDescriptor(response.getPartition());
        }
        for (WriteResult result : response.getResultsList()) {
            long version = result.hasPartitionVersion() ? result.getPartitionVersion() : result.getVersion();
            committedVersion.accumulateAndGet(version, Math::max);
        }
        List<PendingWrite> deferred = new ArrayList<>();
        int resultIndex = 0;
        for (PendingWrite write : writes) {
            List<WriteResult> results = response.getResultsList()
                    .subList(resultIndex, resultIndex + write.getOperations().size());
            resultIndex += results.size();
            // The operations have one key and one entry, so the range check treats them alike. Admission can refuse
            // some of them before that check, and those had no effect either.
            if (countResults(results, WriteResult.Outcome.MOVED) > 0) {
                onFailure.accept(write, new RpcException(RpcStatus.MOVED, "the workspace moved to another partition"));
            } else if (write.canRaiseVersionBound(results.getFirst())) {
                onFailure.accept(
                        write,
                        new RpcException(
                                RpcStatus.UNAVAILABLE,
                                "the workspace has just been reopened, or the document restored"));
            } else if (countResults(results, WriteResult.Outcome.BASE_REPLACED) == results.size()) {
                write.forbidDeltas();
                onFailure.accept(
                        write, new RpcException(RpcStatus.UNAVAILABLE, "a concurrent write replaced the document"));
            } else if (countResults(results, WriteResult.Outcome.STORE_LAGGING) == results.size()
                    && !write.isExpired(getNowMillis() + MIN_DEFERRED_REMAINING_MILLIS)) {
                deferred.add(write);
            } else if (results.getLast().getOutcome() == WriteResult.Outcome.DEFERRED
                    && !write.isExpired(getNowMillis() + MIN_DEFERRED_REMAINING_MILLIS)) {
                write.settleOperations(
                        results.subList(0, results.size() - countResults(results, WriteResult.Outcome.DEFERRED)));
                if (write.isBulk()) {
                    deferred.add(write);
                } else {
                    onFailure.accept(
                            write,
                            new RpcException(
                                    RpcStatus.UNAVAILABLE, "the log partition is applying changes of large rows"));
                }
            } else {
                write.completeWithResults(results);
            }
        }
        return deferred;
    }

    private synchronized void finishBulkRequest(List<PendingWrite> writes, List<PendingWrite> deferred) {
        queuedBytes += sumBytes(deferred);
        boolean overdue = writes.getFirst().isExpired(getNowMillis() + timeout.toMillis() / 2);
        if (bulkWrites.finishRequest(sumBytes(writes), deferred, areSingleWritesSlow(), overdue)) {
            timer.schedule(DEFERRAL, this::resumeBulkWrites);
        }
    }

    /** The mean alone reacts only after several answers, and each answer to an import before that would double its window. */
    private synchronized boolean areSingleWritesSlow() {
        long nowMillis = getNowMillis();
        PendingWrite oldest = unansweredSingleWrites.isEmpty() ? singleWrites.peek() : unansweredSingleWrites.peek();
        return ackLatency.isHigh(nowMillis)
                || (oldest != null && nowMillis - oldest.getEnqueuedMillis() > AckLatency.MAX_LATENCY_MILLIS);
    }

    private void resumeBulkWrites() {
        synchronized (this) {
            bulkWrites.resumeSending();
        }
        requestFlush();
    }

    /** The puts keep their slots meanwhile, so the admission limits, which each deferral lowers, bound the resent ones. */
    private void deferSinglePuts(List<PendingWrite> puts) {
        for (PendingWrite put : puts) {
            admission.recordDeferral(
                    Keys.getWorkspaceId(put.getKey()),
                    put.getOperations().getFirst().hasPatch() ? RequestKind.UPDATE : RequestKind.PUT,
                    put.getSizeBytes() <= MAX_SMALL_PUT_BYTES);
        }
        timer.schedule(DEFERRAL, () -> {
            puts.forEach(this::addWrite);
            requestFlush();
        });
    }

    private static int countSingleWrites(List<PendingWrite> writes) {
        int count = 0;
        while (count < writes.size() && !writes.get(count).isBulk()) {
            count++;
        }
        return count;
    }

    private static int countResults(List<WriteResult> results, WriteResult.Outcome outcome) {
        int count = 0;
        for (WriteResult result : results) {
            count += result.getOutcome() == outcome ? 1 : 0;
        }
        return count;
    }

    private long getNowMillis() {
        return context.environment().getClock().getMonotonicMillis();
    }

    /** Abandons {@code call} only if another node leads and the one that has it is silent. A slow node reports the outcome itself. */
    private void handleStall(LeaderCall<WriteResponse> call) {
        synchronized (this) {
            if (call.response().isDone()) {
                return;
            }
            if (!holding) {
                holding = true;
                holdStartMillis = getNowMillis();
            }
        }
        String address = call.currentAddress().get();
        CompletableFuture<Boolean> responsive = context.environment()
                .getTransport()
                .call(address, LogMethods.PING, Empty.getDefaultInstance(), timeout)
                // A node of an earlier release answers that it does not serve the method.
                .handle((_, failure) ->
                        failure == null || RpcException.fromFailure(failure).getStatus() == RpcStatus.UNAVAILABLE);
        // The route's address also changes when an unrelated call times out, so only the leader's own answer counts.
        probeLeader().thenAccept(partition -> {
            if (!partition.getLeaderAddress().equals(address)) {
                timer.schedule(REPLACED_LEADER_TIMEOUT, () -> {
                    if (!responsive.getNow(false) && call.currentAddress().get().equals(address)) {
                        call.response()
                                .completeExceptionally(new RpcException(
                                        RpcStatus.TIMEOUT, "the partition's leader changed before it answered"));
                    }
                });
            }
        });
    }

    /** Returns a future that succeeds when a leader has answered. Concurrent callers share one probe. */
    private CompletableFuture<GetPartitionResponse> probeLeader() {
        CompletableFuture<GetPartitionResponse> probe = new CompletableFuture<>();
        synchronized (this) {
            if (leaderProbe != null) {
                return leaderProbe;
            }
            leaderProbe = probe;
        }
        GetPartitionRequest request = GetPartitionRequest.newBuilder()
                .setPartitionId(route.getPartitionId())
                .setLinearizable(true)
                .build();
        probe.whenComplete((_, failure) -> {
            boolean stillHolding;
            synchronized (this) {
                leaderProbe = null;
                holding &= failure != null && RpcException.fromFailure(failure).getStatus() != RpcStatus.OVERLOADED;
                stillHolding = holding;
            }
            if (stillHolding) {
                route.getClient().getMemberAddresses().forEach(address -> probeSlowMember(address, request));
            }
            requestFlush();
        });
        Futures.forwardOutcome(
                reader.readFromLeader(
                        route.getRange().getStartKey(), LogMethods.GET_PARTITION, PROBE_TIMEOUT_MILLIS, _ -> request),
                probe);
        return probe;
    }

    /**
     * Waits for {@code address} as long as a write would, because its link can be slower than the attempts of {@link
     * #probeLeader}. Those stay short, so that a lost message delays no failover.
     */
    private void probeSlowMember(String address, GetPartitionRequest request) {
        long sentMillis = getNowMillis();
        context.environment()
                .getTransport()
                .call(address, LogMethods.GET_PARTITION, request, timeout)
                .thenRun(() -> {
                    synchronized (this) {
                        // The response says nothing about a stall that began after its request.
                        if (!holding || holdStartMillis > sentMillis) {
                            return;
                        }
                        route.getClient().updateLeader(address);
                        holding = false;
                    }
                    requestFlush();
                });
    }
}
