package com.worthwise.gateway.admission;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import com.worthwise.gateway.http.ApiException;
import com.worthwise.runtime.Clock;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import com.worthwise.routing.tenant.ContentionMonitor;
import com.worthwise.protocol.message.ContentionRequest;
import java.time.Duration;
import com.worthwise.gateway.http.ErrorCode;
import com.worthwise.runtime.EventLoop;
import java.util.concurrent.Executor;
import com.worthwise.runtime.Futures;
import io.micrometer.core.instrument.Gauge;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.Map;
import com.worthwise.routing.NodeContext;
import org.jspecify.annotations.Nullable;
import java.util.Objects;
import java.util.function.Supplier;
import com.worthwise.protocol.TenantMethods;
/**
 * Keeps a workspace's flood from delaying the others. Thread-safe.
 *
 * <p>A workspace becomes a suspect when many of its requests are in flight, and they are slow or refused. The gateway then polls all
 * nodes for the suspect's measured cost and for the latency of the other workspaces, and a {@link FloodWindow} decides how many of
 * its requests run. Work that never starts occupies no later queue, core or disk. Without suspects, a request costs one lookup.
 */
public final class FloodGate {
    private static final Logger LOGGER = LoggerFactory.getLogger(FloodGate.class);
private static final int MIN_IN_FLIGHT_COUNT = 8;
    private static final int MAX_QUEUE_COUNT = 64;
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(500);

    private final Clock clock;
    private final EventLoop timer;
    private final NodeBroadcast broadcast;
    private final ContentionMonitor monitor;
    private final Map<Flow, FloodQueue> queuesByFlow = new ConcurrentSkipListMap<>(Comparator.comparing(Flow::workspaceId).thenComparing(Flow::kind));
    private boolean polling;

    /** The requests of one kind and one workspace. */
    public record Flow(String workspaceId, RequestKind kind) {}

    public FloodGate(NodeContext context, NodeBroadcast broadcast) {
        clock = context.environment().getClock();
        timer = context.environment().getTimer();
        this.broadcast = broadcast;
        monitor = context.meter().getContention();
        Gauge.builder("worthwise.gateway.throttled.flows", () -> queuesByFlow.values().stream().filter(FloodQueue::isLimited).count())
                .description("Pairs of a workspace and a kind of request that are limited because they delay other workspaces")
                .register(context.environment().getMeterRegistry());
    }

    public boolean hasSuspects() {
        return !queuesByFlow.isEmpty();
    }

    /** Throws the refusal that {@link #runRequest} would give, so that the request's body need not be stored. */
    public void requireCapacity(Flow flow) {
        FloodQueue queue = queuesByFlow.get(flow);
        if (queue != null && queue.isFull()) {
            throw FloodQueue.createRefusal();
        }
    }

    /** Runs {@code handler} on this thread if its flow allows that now, and otherwise later on {@code executor}, or never. */
    public <R> CompletableFuture<R> runRequest(Flow flow, Supplier<CompletableFuture<R>> handler, Executor executor) {
        FloodQueue queue = queuesByFlow.get(flow);
        if (queue == null) {
            return handler.get();
        }
        CompletableFuture<Boolean> admission = queue.startRequest();
        return admission.thenComposeAsync(
                _ -> {
                    long startNanos = clock.getMonotonicNanos();
                    return CompletableFuture.completedFuture(handler)
                            .thenCompose(Supplier::get)
                            .whenComplete((_, failure) -> queue.finishRequest(clock.getMonotonicNanos() - startNanos, isOverload(failure)));
                },
                admission.isDone() ? Runnable::run : executor);
    }

    /**
     * Records the end of an admitted request.
     *
     * @param documentRequest true for a request whose duration does not depend on its parameters much
     * @param inFlightCount returns the number of requests that the workspace has in the admission pool
     */
    public void recordOutcome(Flow flow, long durationNanos, @Nullable Throwable failure, boolean documentRequest, LongSupplier inFlightCount) {
        boolean refused = isOverload(failure);
        if ((refused || durationNanos > flow.kind().queueingNanos) && inFlightCount.getAsLong() >= MIN_IN_FLIGHT_COUNT) {
            suspectFlow(flow);
        }
        if (refused || (documentRequest && failure == null)) {
            monitor.recordRequest(flow.workspaceId(), durationNanos, refused);
        }
    }

    /** Records a request that was refused before {@link #runRequest}. */
    public void recordEarlyRefusal(Flow flow) {
        FloodQueue queue = queuesByFlow.get(flow);
        if (queue != null) {
            queue.recordRefusal();
        }
    }

    private static boolean isOverload(@Nullable Throwable failure) {
        return failure != null && ApiException.findRefusalCode(failure) == ErrorCode.OVERLOADED;
    }

    private void suspectFlow(Flow flow) {
        FloodQueue queue = queuesByFlow.get(flow);
        if (queue != null) {
            queue.recordQueueing();
            return;
        }
        synchronized (this) {
            if (queuesByFlow.size() < MAX_QUEUE_COUNT) {
                queuesByFlow.putIfAbsent(flow, new FloodQueue(flow.kind(), clock, timer));
            }
            if (!polling) {
                polling = true;
                timer.execute(this::pollNodes);
            }
        }
    }

    private void finishPeriod(Flow flow, Contention contention) {
FloodQueue queue = Objects.requireNonNull(queuesByFlow.get(flow));
boolean wasLimited = queue.isLimited();
if (!queue.finishPeriod(contention)) {
queuesByFlow.remove(flow);
} else if (!wasLimited && queue.isLimited()) {
LOGGER.info("throttling a workspace that delays others: workspace_id={} kind={}", ApiException.quoteInput(flow.workspaceId()), flow.kind());
}
}

private void pollNodes() {
        List<Flow> flows;
        synchronized (this) {
            flows = List.copyOf(queuesByFlow.keySet());
            polling = !flows.isEmpty();
        }
        if (flows.isEmpty()) {
            return;
        }
        List<String> suspectIds = flows.stream().map(Flow::workspaceId).distinct().toList();
        CompletableFuture<?> interval = Futures.createDelay(timer, ContentionMonitor.PERIOD);
        broadcast.callNodes(TenantMethods.READ_CONTENTION, ContentionRequest.newBuilder().addAllSuspectIds(suspectIds).build(), POLL_TIMEOUT)
                .thenAccept(result -> {
                    for (Flow flow : flows) {
                        Contention contention = Contention.fromReports(result.responses(), suspectIds.indexOf(flow.workspaceId()));
                        finishPeriod(flow, contention);
                    }
                })
                .whenComplete((_, _) -> interval.thenRun(this::pollNodes));
    }
}
