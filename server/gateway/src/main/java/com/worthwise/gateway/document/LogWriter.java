package com.worthwise.gateway.document;

import com.worthwise.gateway.admission.AdmissionControl;
import com.worthwise.gateway.admission.UsageRecorder;
import com.worthwise.gateway.metrics.GatewayMetrics;
import com.worthwise.protocol.Overwrites;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.routing.PartitionRoute;
import com.worthwise.routing.node.NodeContext;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.timing.RetryPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Routes writes to the queues of their partitions and decides which ones to send again. Thread-safe. */
public final class LogWriter {

    /** Compressing a larger text, if it gives no delta, would delay the other writes of its round by milliseconds. */
    private static final int MAX_EDIT_BYTES = 256 << 10;

    /** An edit keeps its uncompressed text until it is answered, which the admission of its request does not count. */
    private static final long MAX_RETAINED_EDIT_BYTES = 8 << 20;

    private final AtomicLong retainedEditBytes = new AtomicLong();
    private final NodeContext context;
    private final GatewayMetrics metrics;
    private final AdmissionControl admission;
    private final UsageRecorder usage;
    private final WriteFlusher flusher;
    private final AckLatency ackLatency = new AckLatency();
    private final Duration timeout;
    private final Map<Long, PartitionWriteQueue> queuesByPartitionId = new ConcurrentHashMap<>();

    public LogWriter(
            NodeContext context,
            GatewayMetrics metrics,
            AdmissionControl admission,
            Duration linger,
            Duration timeout) {
        this.context = context;
        this.metrics = metrics;
        this.admission = admission;
        usage = new UsageRecorder(context.meter());
        flusher = new WriteFlusher(context.environment(), linger);
        this.timeout = timeout;
    }

    /** Returns the version of {@code operation} once it is durable, or fails with its {@link ApiException}. */
    CompletableFuture<Long> writeOperation(WriteOperation operation) {
        return startWrite(new PendingWrite(List.of(operation), getNowMillis() + timeout.toMillis()));
    }

    /** Returns true if {@link #writeEdit} costs less than sending the {@code textBytes} of the put {@code operation} whole. */
    boolean encodesEdit(WriteOperation operation, int textBytes) {
        if (operation.getBulk()
                || textBytes > MAX_EDIT_BYTES
                || retainedEditBytes.get() > MAX_RETAINED_EDIT_BYTES
                || !flusher.isCpuScarce()) {
            return false;
        }
        PartitionRoute route = context.router().findRoute(operation.getKey());
        return route != null && getQueue(route).canEncodeEdits();
    }

    /** Like {@link #writeOperation}, for a put whose text an {@link EditEncoder} adds when its round starts. */
    CompletableFuture<Long> writeEdit(EditEncoder.Edit edit) {
        int textBytes = edit.text().length;
        CompletableFuture<Long> version = startWrite(new PendingWrite(edit, getNowMillis() + timeout.toMillis()));
        retainedEditBytes.addAndGet(textBytes);
        version.whenComplete((_, _) -> retainedEditBytes.addAndGet(-textBytes));
        return version;
    }

    private CompletableFuture<Long> startWrite(PendingWrite write) {
        routeWrite(write);
        return write.getOutcomes().thenApply(outcomes -> switch (outcomes.getFirst()) {
            case WriteOutcome.Acknowledged acknowledged -> {
                metrics.countEvent(GatewayMetrics.Event.ACKNOWLEDGED_WRITE);
                usage.recordWrite(write.getOperations().getFirst());
                yield acknowledged.version();
            }
            case WriteOutcome.Failed failed -> throw failed.error();
        });
    }

    /** Writes each group, whose operations have one key, in order and in one log entry. The futures never fail. */
    List<CompletableFuture<List<WriteOutcome>>> writeGroups(Collection<List<WriteOperation>> groups) {
        long deadlineMillis = getNowMillis() + timeout.toMillis();
        List<CompletableFuture<List<WriteOutcome>>> outcomes = new ArrayList<>(groups.size());
        Set<PartitionWriteQueue> queues = new LinkedHashSet<>();
        for (List<WriteOperation> operations : groups) {
            PendingWrite write = new PendingWrite(operations, deadlineMillis);
            outcomes.add(write.getOutcomes());
            PartitionRoute route = context.router().findRoute(write.getKey());
            if (route == null) {
                routeWrite(write);
            } else {
                queues.add(enqueueWrite(route, write));
            }
        }
        queues.forEach(PartitionWriteQueue::requestFlush);
        return outcomes;
    }

    /** Sends {@code write} again if that cannot apply it twice and can still succeed, and otherwise completes it. */
    void handleFailure(PendingWrite write, RpcException failure) {
        RpcStatus status = failure.getStatus();
        if (!status.isDefiniteRefusal()) {
            write.recordUnknownOutcome(failure, getNowMillis() + timeout.toMillis());
        }
        boolean resendable = status.isDefiniteRefusal()
                ? status != RpcStatus.REJECTED
                : write.isIdempotent()
                        && context.environment().getDisk().getClusterVersion().isActive(Overwrites.CLUSTER_VERSION);
        if (!resendable || write.isExpired(getNowMillis())) {
            write.completeWithFailure(failure);
            return;
        }
        if (!status.isDefiniteRefusal()) {
            metrics.countEvent(GatewayMetrics.Event.RESENT_WRITE);
        }
        int retryCount = write.countRetry();
        Duration delay = retryCount == 0 ? Duration.ZERO : RetryPolicy.FOREGROUND.getDelay(retryCount);
        context.environment().getTimer().schedule(delay, () -> routeWrite(write));
    }

    private void routeWrite(PendingWrite write) {
        PartitionRoute knownRoute = context.router().findRoute(write.getKey());
        if (knownRoute != null) {
            enqueueWrite(knownRoute, write).requestFlush();
            return;
        }
        context.router().resolveRoute(write.getKey()).whenComplete((route, failure) -> {
            if (failure == null) {
                enqueueWrite(route, write).requestFlush();
            } else {
                handleFailure(
                        write, new RpcException(RpcStatus.UNAVAILABLE, "the workspace's log partition is unknown"));
            }
        });
    }

    private PartitionWriteQueue enqueueWrite(PartitionRoute route, PendingWrite write) {
        PartitionWriteQueue queue = getQueue(route);
        queue.addWrite(write);
        return queue;
    }

    private PartitionWriteQueue getQueue(PartitionRoute route) {
        return queuesByPartitionId.computeIfAbsent(
                route.getPartitionId(),
                _ -> new PartitionWriteQueue(
                        context, route, metrics, admission, flusher, ackLatency, timeout, this::handleFailure));
    }

    private long getNowMillis() {
        return context.environment().getClock().getMonotonicMillis();
    }
}
