package com.worthwise.gateway.admission;

import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.ErrorCode;
import com.worthwise.protocol.TenantMethods;
import com.worthwise.protocol.message.ContentionReport;
import com.worthwise.protocol.message.ContentionRequest;
import com.worthwise.protocol.message.UsageMeasure;
import com.worthwise.routing.node.NodeContext;
import com.worthwise.routing.tenant.ContentionMonitor;
import com.worthwise.routing.tenant.WorkspaceMeter;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.Futures;
import io.micrometer.core.instrument.Gauge;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a workspace's flood from delaying the others. Thread-safe.
 *
 * <p>When many requests of a workspace are in flight, and they are slow or refused, the gateway polls all nodes for its measured
 * cost and for the latency of the other workspaces. If it is among the most costly, it is a suspect, and a {@link FloodWindow}
 * decides how many of its requests run. Work that never starts occupies no later queue, core or disk. Otherwise a request costs one lookup.
 */
public final class FloodGate {
    private static final Logger LOGGER = LoggerFactory.getLogger(FloodGate.class);
    private static final int MIN_IN_FLIGHT_COUNT = 8;
    private static final int MAX_ONSET_COUNT = 64;

    private static final int MAX_QUEUE_COUNT = 64;
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(500);

    private final Clock clock;
    private final EventLoop timer;
    private final NodeBroadcast broadcast;
    private final WorkspaceMeter meter;
    private final ContentionMonitor monitor;
    private final Map<Flow, FloodQueue> queuesByFlow =
            new ConcurrentSkipListMap<>(Comparator.comparing(Flow::workspaceId).thenComparing(Flow::kind));
    private volatile List<String> suspectIds = List.of();
    private boolean polling;

    /** The requests of one kind and one workspace. */
    public record Flow(String workspaceId, RequestKind kind) {}

    /** {@code embedderFlowCount} supplies the flows that query embedders throttle, which the gauge includes. */
    public FloodGate(NodeContext context, NodeBroadcast broadcast, IntSupplier embedderFlowCount) {
        clock = context.environment().getClock();
        timer = context.environment().getTimer();
        this.broadcast = broadcast;
        meter = context.meter();
        monitor = meter.getContention();
        Gauge.builder(
                        "worthwise.gateway.throttled.flows",
                        () -> embedderFlowCount.getAsInt()
                                + queuesByFlow.values().stream()
                                        .filter(FloodQueue::isLimited)
                                        .count())
                .description(
                        "Pairs of a workspace and a kind of request that are limited because they delay other workspaces")
                .register(context.environment().getMeterRegistry());
    }

    /** Throws the refusal that {@link #runRequest} would give, so that the request's body need not be stored. */
    public void requireCapacity(Flow flow) {
        FloodQueue queue = queuesByFlow.get(flow);
        if (queue != null && queue.isFull()) {
            throw FloodQueue.createRefusal();
        }
    }

    /**
     * Begins a {@link FloodOnset} if the flow has twice as many requests in flight as the others together. A flow that is that far ahead
     * only beyond {@link #MAX_ONSET_COUNT} is probably a regular one that waits for a failed node.
     *
     * @param inFlightCount the requests that the workspace has in the admission pool
     * @param poolCount those of all workspaces
     */
    public void recordArrival(Flow flow, int bodyBytes, long inFlightCount, long poolCount) {
        long weightedCount = inFlightCount * (bodyBytes >= flow.kind().largeBodyBytes ? MIN_IN_FLIGHT_COUNT / 2 : 1);
        if (weightedCount >= MIN_IN_FLIGHT_COUNT && weightedCount >= 2 * (poolCount - inFlightCount)) {
            if (queuesByFlow.containsKey(flow)) {
                trackFlow(flow, null, false);
            } else if (inFlightCount <= MAX_ONSET_COUNT) {
                trackFlow(
                        flow, new FloodOnset(flow.kind(), (double) inFlightCount), inFlightCount < MIN_IN_FLIGHT_COUNT);
            }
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
                            .whenComplete((_, failure) ->
                                    queue.finishRequest(clock.getMonotonicNanos() - startNanos, isOverload(failure)));
                },
                admission.isDone() ? Runnable::run : executor);
    }

    /**
     * Records the end of an admitted request.
     *
     * @param documentRequest true for a request whose duration does not depend on its parameters much
     * @param inFlightCount returns the number of requests that the workspace has in the admission pool
     */
    public void recordOutcome(
            Flow flow,
            long durationNanos,
            @Nullable Throwable failure,
            boolean documentRequest,
            LongSupplier inFlightCount) {
        boolean refused = isOverload(failure);
        if ((refused || durationNanos > flow.kind().queueingNanos)
                && inFlightCount.getAsLong() >= MIN_IN_FLIGHT_COUNT) {
            trackFlow(flow, null, false);
        }
        if (refused || (documentRequest && failure == null)) {
            monitor.recordRequest(flow.workspaceId(), durationNanos, refused);
        }
    }

    /** Records a request that was refused before {@link #runRequest}. */
    public void recordEarlyRefusal(Flow flow) {
        FloodQueue queue = queuesByFlow.get(flow);
        if (queue != null) {
            queue.recordEarlyRefusal();
        }
    }

    private static boolean isOverload(@Nullable Throwable failure) {
        return failure != null && ApiException.findRefusalCode(failure) == ErrorCode.OVERLOADED;
    }

    /** With {@code hasLargeBodies}, the earlier rate of requests says nothing about the cost of the flow. */
    private void trackFlow(Flow flow, @Nullable FloodOnset onset, boolean hasLargeBodies) {
        FloodQueue queue = queuesByFlow.get(flow);
        if (queue != null) {
            queue.recordQueueing();
            return;
        }
        synchronized (this) {
            if (queuesByFlow.size() < MAX_QUEUE_COUNT) {
                queuesByFlow.putIfAbsent(
                        flow,
                        new FloodQueue(flow.kind(), onset, hasLargeBodies ? 0 : findRegularRate(flow), clock, timer));
            }
            if (!polling) {
                polling = true;
                timer.execute(this::pollNodes);
            }
        }
    }

    /** Returns the requests per second that this gateway has recently served for {@code flow}. Batches are not counted as such. */
    private double findRegularRate(Flow flow) {
        return switch (flow.kind()) {
            case READ -> meter.findPeakRate(flow.workspaceId(), UsageMeasure.SEARCHES);
            case PUT, UPDATE, RESTRICTION, DELETE -> meter.findPeakRate(flow.workspaceId(), UsageMeasure.WRITES);
            case BATCH -> 0;
        };
    }

    private void applyReports(List<Flow> flows, List<String> workspaceIds, List<ContentionReport> reports) {
        // A throttled workspace stays a suspect, although its cost has fallen.
        List<String> ids = flows.stream()
                .filter(flow -> Objects.requireNonNull(queuesByFlow.get(flow)).isLimited()
                        || Contention.isCostly(reports, workspaceIds.indexOf(flow.workspaceId())))
                .map(Flow::workspaceId)
                .distinct()
                .toList();
        suspectIds = ids;
        List<Integer> suspectIndexes = ids.stream().map(workspaceIds::indexOf).toList();
        for (Flow flow : flows) {
            finishPeriod(
                    flow, Contention.fromReports(reports, suspectIndexes, workspaceIds.indexOf(flow.workspaceId())));
        }
    }

    private void finishPeriod(Flow flow, Contention contention) {
        FloodQueue queue = Objects.requireNonNull(queuesByFlow.get(flow));
        boolean wasLimited = queue.isLimited();
        if (!queue.finishPeriod(contention)) {
            queuesByFlow.remove(flow);
        } else if (!wasLimited && queue.isLimited()) {
            LOGGER.info(
                    "throttling a workspace that delays others: workspace_id={} kind={}",
                    ApiException.quoteInput(flow.workspaceId()),
                    flow.kind());
        }
    }

    private void pollNodes() {
        List<Flow> flows;
        synchronized (this) {
            flows = List.copyOf(queuesByFlow.keySet());
            polling = !flows.isEmpty();
        }
        if (flows.isEmpty()) {
            suspectIds = List.of();
            return;
        }
        ContentionRequest request = ContentionRequest.newBuilder()
                .addAllQueueingIds(
                        flows.stream().map(Flow::workspaceId).distinct().toList())
                .addAllSuspectIds(suspectIds)
                .build();
        CompletableFuture<?> interval = Futures.createDelay(timer, ContentionMonitor.PERIOD);
        broadcast
                .callNodes(TenantMethods.READ_CONTENTION, request, POLL_TIMEOUT)
                .thenAccept(result -> applyReports(flows, request.getQueueingIdsList(), result.responses()))
                .whenComplete((_, _) -> interval.thenRun(this::pollNodes));
    }
}
