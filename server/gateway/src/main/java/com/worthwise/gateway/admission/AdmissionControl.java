package com.worthwise.gateway.admission;

import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.RefusalSource;
import com.worthwise.routing.queue.GatewayLoads;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes each request of a gateway through the {@link AdmissionQueue}s of its flow, its partition and the gateway, as the package
 * describes. Thread-safe. Futures are completed outside the lock.
 */
public final class AdmissionControl {
    /** The partition of a request whose route is unknown, and the latency of one that is no sample. */
    public static final long UNKNOWN = -1;

    private static final Logger LOGGER = LoggerFactory.getLogger(AdmissionControl.class);

    /** An overload can make all flows busy, and none could lower the latency alone. So the others steer the shared limits. */
    private static final int MAX_BUSY_FLOW_COUNT = 8;

    /** Further queues, for flows with this multiple of their first limit, so that regular flows cannot keep a flood from getting one. */
    private static final int HEAVY_RESERVE_COUNT = 2;

    private static final int HEAVY_FACTOR = 4;

    /** Revocations pass no shared queue, so their flows get a queue beyond that count. */
    private static final int MAX_REVOCATION_FLOW_COUNT = 1024;

    private static final double MIN_PARTITION_LIMIT = 4;
    private static final double MIN_PARTITION_WRITE_LIMIT = 16;
    private static final double MIN_GATEWAY_LIMIT = 8;
    private static final int SAMPLE_COUNT = 8;
    private static final long FLOW_PERIOD_NANOS = 25_000_000;
    private static final long SHARED_PERIOD_NANOS = 100_000_000;
    private static final long GATEWAY_TARGET_NANOS = 45_000_000;
    private static final long FLOOD_TARGET_NANOS = 10_000_000;

    /** The surge at which an overloaded flow is a flood. */
    private static final double FLOOD_DEMAND = 2;

    /** The same without other workspaces, and for revocations, which a flood's target would delay although the cluster can serve them. */
    private static final double LONE_FLOOD_DEMAND = 5;

    private static final long OTHERS_ACTIVE_NANOS = 2_000_000_000L;

    /** A request costs 1, and 1 more for each such part of its body. */
    private static final int BYTES_PER_COST = 32 << 10;

    /** The log paces large batches, so their target delay grows with their cost, up to this factor. */
    private static final int MAX_BATCH_TARGET_FACTOR = 10;

    private static final Duration CHECK_INTERVAL = Duration.ofMillis(10);
    private static final long IDLE_NANOS = 30_000_000_000L;

    /** Outlasts an election of the controller. */
    private static final long SUMMARY_NANOS = 3_000_000_000L;

    /** At the ordinary targets the slowest searches take over 200 ms, which is worth it only while it avoids refusals. */
    private static final double OVERLOAD_TARGET_SHARE = 0.5;

    private final Clock clock;
    private final EventLoop timer;
    private final AdmissionQueue gatewayQueue;
    private final Map<Long, Partition> partitionsById = new HashMap<>();

    /** The flows with unanswered requests or a queue. */
    private final Map<FlowKey, Flow> flows = new HashMap<>();

    private final Map<FlowKey, Flow> busyFlows = new LinkedHashMap<>();
    private final Set<AdmissionQueue> nonEmptyQueues = new LinkedHashSet<>();

    /** The requests that have waited, and whose futures the current call must complete. */
    private List<Ticket> decidedTickets = new ArrayList<>();

    private long sequenceNumber;
    private long lastPruneNanos;
    private long lastArrivalNanos;
    private String lastWorkspaceId = "";

    /** The time of the latest request of a workspace other than {@link #lastWorkspaceId}. */
    private long lastOtherArrivalNanos;

    private boolean checkScheduled;
    private volatile long threadDelayNanos;
    private boolean summaryOverloaded;
    private long summaryEndNanos;
    private long gatewaySampleNanos;

    record FlowKey(String workspaceId, RequestKind kind) {}

    /** The requests of one kind and one workspace. */
    static final class Flow {
        final FlowKey key;
        int requestCount;
        long cost;

        @Nullable
        AdmissionQueue queue;

        @Nullable
        Partition partition;

        Flow(FlowKey key) {
            this.key = key;
        }
    }

    static final class Partition {
        /** Steered by reads. Writes pass it too, because they use the same cores and disks. */
        final AdmissionQueue requests;

        /** For the writes of flows without a queue, so that a slow log or a lagging store throttles no read. */
        final AdmissionQueue writes;

        final ImportPacer imports;
        long gatewaySampleNanos;

        Partition(long nowNanos) {
            imports = new ImportPacer(nowNanos);
            requests = createQueue("requests", MIN_PARTITION_LIMIT, nowNanos);
            writes = createQueue("writes", MIN_PARTITION_WRITE_LIMIT, nowNanos);
            gatewaySampleNanos = nowNanos - SHARED_PERIOD_NANOS;
        }

        AdmissionQueue getQueue(RequestKind kind) {
            return kind.isRead() ? requests : writes;
        }

        private static AdmissionQueue createQueue(String name, double minLimit, long nowNanos) {
            return new AdmissionQueue(
                    new DelayLimit(Double.POSITIVE_INFINITY, minLimit, SHARED_PERIOD_NANOS, SAMPLE_COUNT, nowNanos),
                    RefusalSource.PARTITION_QUEUE,
                    "the workspace's partition has more " + name + " than it can serve in time",
                    nowNanos);
        }
    }

    public AdmissionControl(Clock clock, EventLoop timer) {
        this.clock = clock;
        this.timer = timer;
        long nowNanos = clock.getMonotonicNanos();
        gatewayQueue = new AdmissionQueue(
                new DelayLimit(
                        Double.POSITIVE_INFINITY, MIN_GATEWAY_LIMIT, SHARED_PERIOD_NANOS, 2 * SAMPLE_COUNT, nowNanos),
                RefusalSource.GATEWAY_QUEUE,
                "the cluster has more requests than it can serve in time",
                nowNanos);
        lastPruneNanos = nowNanos;
        lastArrivalNanos = nowNanos - OTHERS_ACTIVE_NANOS;
        lastOtherArrivalNanos = lastArrivalNanos;
        gatewaySampleNanos = lastArrivalNanos;
    }

    /** Queues a request. Unless its {@link Ticket#getAdmission} fails, the caller must call {@link #finishRequest} after it has run. */
    public Ticket admitRequest(String workspaceId, RequestKind kind, long partitionId, int bodyBytes) {
        FlowKey key = new FlowKey(workspaceId, kind);
        Ticket ticket;
        List<Ticket> decided;
        synchronized (this) {
            long nowNanos = clock.getMonotonicNanos();
            recordArrival(workspaceId, nowNanos);
            Flow flow = flows.computeIfAbsent(key, Flow::new);
            int cost = 1 + bodyBytes / BYTES_PER_COST;
            flow.requestCount++;
            flow.cost += cost;
            flow.partition = partitionsById.computeIfAbsent(partitionId, _ -> new Partition(nowNanos));
            if (flow.queue == null && flow.requestCount > flow.key.kind().initialLimit) {
                addFlowQueue(flow, nowNanos);
            }
            ticket = new Ticket(flow, cost, sequenceNumber++, nowNanos, listQueues(flow));
            long delayNanos = kind == RequestKind.BATCH && cost > 1
                    ? flow.partition.imports.reserveStart(workspaceId, cost, nowNanos)
                    : 0;
            if (delayNanos > 0) {
                delayTicket(ticket, delayNanos);
            } else {
                advanceTicket(ticket, nowNanos);
            }
            decided = takeDecidedTickets();
        }
        completeTickets(decided);
        return ticket;
    }

    /**
     * Ends a request that has run. {@code externalNanos} is the part of its time that fewer running requests would not shorten, or
     * {@link #UNKNOWN} if its latency says nothing about the load.
     */
    public void finishRequest(Ticket ticket, long externalNanos, boolean search) {
        List<Ticket> decided;
        synchronized (this) {
            long nowNanos = clock.getMonotonicNanos();
            if (externalNanos != UNKNOWN) {
                long latencyNanos = Math.max(0, nowNanos - ticket.startNanos - externalNanos) + threadDelayNanos;
                recordSample(ticket, latencyNanos, search, nowNanos);
                recordSearch(ticket, ticket.startNanos - ticket.arrivalNanos + latencyNanos, nowNanos);
            }
            for (AdmissionQueue queue : ticket.queues) {
                queue.limit.recordEnd(nowNanos - ticket.startNanos);
            }
            releaseTicket(ticket, nowNanos);
            decided = takeDecidedTickets();
        }
        completeTickets(decided);
    }

    /** Ends a request that ran and got 429 for lack of memory or from another node. That lowers only the limit of its own flow. */
    public void finishRefusedRequest(Ticket ticket) {
        synchronized (this) {
            ticket.served = false;
            recordSearch(ticket, ImportPacer.MAX_SAMPLE_NANOS, clock.getMonotonicNanos());
            if (ticket.flow.queue != null) {
                ticket.flow.queue.limit.recordRefusal();
                updateLimit(ticket.flow.queue, ticket.kind.targetDelayNanos, clock.getMonotonicNanos());
            }
        }
        finishRequest(ticket, UNKNOWN, false);
    }

    /** Records that the log has deferred a write. A {@code small} one shows that all writes of its partition must wait. */
    public synchronized void recordDeferral(String workspaceId, RequestKind kind, boolean small) {
        Flow flow = flows.get(new FlowKey(workspaceId, kind));
        if (flow == null || (flow.queue == null && !small)) {
            return;
        }
        AdmissionQueue queue = flow.queue == null ? Objects.requireNonNull(flow.partition).writes : flow.queue;
        long nowNanos = clock.getMonotonicNanos();
        queue.limit.recordDeferral(nowNanos);
        updateLimit(queue, kind.targetDelayNanos, nowNanos);
    }

    /** Counts the demand of a request that a bound on memory or on the number of requests has refused. */
    public synchronized void recordEarlyRefusal(String workspaceId, RequestKind kind) {
        Flow flow = flows.get(new FlowKey(workspaceId, kind));
        AdmissionQueue[] queues = flow == null ? new AdmissionQueue[] {gatewayQueue} : listQueues(flow);
        for (AdmissionQueue queue : queues) {
            if (!queue.isEmpty()) {
                queue.countArrival(clock.getMonotonicNanos());
                return;
            }
        }
    }

    /** Records how long a response has waited for its network thread. Requests wait as long before they are read. */
    public void recordThreadDelay(long delayNanos) {
        threadDelayNanos = delayNanos;
    }

    /** Call it for each heartbeat. The used limit at most doubles, so that this gateway's own requests can still hold it down. */
    public synchronized void applySummary(GatewayLoads.Summary summary) {
        summaryOverloaded = summary.overloaded();
        summaryEndNanos = clock.getMonotonicNanos() + SUMMARY_NANOS;
        gatewayQueue.limit.raiseLimit(Math.min(summary.minLimit(), 2 * gatewayQueue.limit.getUsedLimit()));
    }

    /** Returns the limit for {@link GatewayLoads#recordReport}. */
    public synchronized double getUsedLimit() {
        return clock.getMonotonicNanos() - gatewaySampleNanos < OTHERS_ACTIVE_NANOS
                ? gatewayQueue.limit.getUsedLimit()
                : 0;
    }

    /** Returns true if most partitions are late, so that the gateway refuses requests for all. */
    public synchronized boolean isOverloaded() {
        long nowNanos = clock.getMonotonicNanos();
        return gatewayQueue.isOverloaded(nowNanos) && gatewayQueue.limit.isCongested(nowNanos);
    }

    /** Returns 0 while there is no limit. */
    public synchronized double getGatewayLimit() {
        double limit = gatewayQueue.limit.getLimit();
        return Double.isInfinite(limit) ? 0 : limit;
    }

    public synchronized int countThrottledFlows() {
        long nowNanos = clock.getMonotonicNanos();
        return (int) busyFlows.values().stream()
                .filter(flow -> Objects.requireNonNull(flow.queue).isOverloaded(nowNanos))
                .count();
    }

    private void recordArrival(String workspaceId, long nowNanos) {
        if (!workspaceId.equals(lastWorkspaceId)) {
            lastWorkspaceId = workspaceId;
            lastOtherArrivalNanos = lastArrivalNanos;
        }
        lastArrivalNanos = nowNanos;
        if (nowNanos - lastPruneNanos >= IDLE_NANOS) {
            long idleSinceNanos = lastPruneNanos;
            lastPruneNanos = nowNanos;
            busyFlows
                    .values()
                    .removeIf(flow -> flow.requestCount == 0
                            && Objects.requireNonNull(flow.queue).isIdleSince(idleSinceNanos)
                            && flows.remove(flow.key, flow));
            partitionsById
                    .values()
                    .removeIf(partition -> partition.requests.isIdleSince(idleSinceNanos)
                            && partition.writes.isIdleSince(idleSinceNanos));
        }
    }

    /** The requests that the flow has already hold slots of the new queue too. */
    private void addFlowQueue(Flow flow, long nowNanos) {
        boolean heavy = flow.requestCount > HEAVY_FACTOR * flow.key.kind().initialLimit;
        int maxCount = flow.key.kind().revokesAccess()
                ? MAX_REVOCATION_FLOW_COUNT
                : MAX_BUSY_FLOW_COUNT + (heavy ? HEAVY_RESERVE_COUNT : 0);
        if (busyFlows.size() >= maxCount) {
            Flow idle = busyFlows.values().stream()
                    .filter(other -> other.requestCount == 0)
                    .findFirst()
                    .orElse(null);
            if (idle == null) {
                return;
            }
            busyFlows.remove(idle.key);
            flows.remove(idle.key);
        }
        AdmissionQueue queue = new AdmissionQueue(
                new DelayLimit(
                        flow.key.kind().initialLimit,
                        flow.key.kind().getMinLimit(),
                        FLOW_PERIOD_NANOS,
                        4 * SAMPLE_COUNT,
                        nowNanos),
                RefusalSource.WORKSPACE_QUEUE,
                "the workspace sends more requests of this kind than the cluster can serve in time",
                nowNanos);
        if (!flow.key.kind().isRead()) {
            // If every write is slow, the throughput at the first limit would make a burst look like a flood.
            queue.limit.inheritBase(Objects.requireNonNull(flow.partition).writes.limit);
        }
        for (int count = 1; count < flow.requestCount; count++) {
            queue.acquireSlot();
            queue.limit.recordStart(nowNanos);
        }
        flow.queue = queue;
        busyFlows.put(flow.key, flow);
    }

    /** A revocation waits for no request of another flow. */
    private AdmissionQueue[] listQueues(Flow flow) {
        if (flow.key.kind().revokesAccess()) {
            return flow.queue == null ? new AdmissionQueue[0] : new AdmissionQueue[] {flow.queue};
        }
        Partition partition = Objects.requireNonNull(flow.partition);
        if (flow.queue == null && flow.key.kind().isRead()) {
            return new AdmissionQueue[] {partition.requests, gatewayQueue};
        }
        return new AdmissionQueue[] {
            flow.queue == null ? partition.writes : flow.queue, partition.requests, gatewayQueue
        };
    }

    private void delayTicket(Ticket ticket, long delayNanos) {
        ticket.admission = new CompletableFuture<>();
        if (delayNanos > ImportPacer.MAX_DELAY_NANOS) {
            refuseTicket(ticket, Objects.requireNonNull(ticket.flow.partition).writes);
            return;
        }
        timer.schedule(Duration.ofNanos(delayNanos), () -> {
            List<Ticket> decided;
            synchronized (this) {
                advanceTicket(ticket, clock.getMonotonicNanos());
                decided = takeDecidedTickets();
            }
            completeTickets(decided);
        });
    }

    /** A flood of searches must not slow down the imports of its neighbors. */
    private static void recordSearch(Ticket ticket, long latencyNanos, long nowNanos) {
        Flow flow = ticket.flow;
        if (ticket.kind == RequestKind.READ && (flow.queue == null || !flow.queue.isFlooded())) {
            Objects.requireNonNull(flow.partition).imports.recordSample(latencyNanos, nowNanos);
        }
    }

    /** Takes the remaining slots of {@code ticket} and starts it, or leaves it in the first queue that has none free. */
    private void advanceTicket(Ticket ticket, long nowNanos) {
        for (; ticket.slotCount < ticket.queues.length; ticket.slotCount++) {
            AdmissionQueue queue = ticket.queues[ticket.slotCount];
            queue.countArrival(nowNanos);
            if (!queue.tryAcquireSlot()) {
                queueTicket(ticket, queue);
                return;
            }
        }
        ticket.startNanos = nowNanos;
        for (AdmissionQueue queue : ticket.queues) {
            queue.limit.recordStart(nowNanos);
        }
        if (ticket.admission != null) {
            decidedTickets.add(ticket);
        }
    }

    private void queueTicket(Ticket ticket, AdmissionQueue queue) {
        if (ticket.admission == null) {
            ticket.admission = new CompletableFuture<>();
        }
        nonEmptyQueues.add(queue);
        if (!checkScheduled) {
            checkScheduled = true;
            timer.schedule(CHECK_INTERVAL, this::checkQueues);
        }
        Ticket refused = queue.addTicket(ticket, isShedding(ticket.arrivalNanos));
        if (refused != null) {
            refuseTicket(refused, queue);
        }
    }

    /** The next completion or check uses the slots of earlier queues that this frees. */
    private void refuseTicket(Ticket ticket, AdmissionQueue queue) {
        ticket.refusal = queue.getRefusal();
        decidedTickets.add(ticket);
        recordSearch(ticket, ImportPacer.MAX_SAMPLE_NANOS, clock.getMonotonicNanos());
        freeSlots(ticket);
        // The shared queues take turns at refusing, and none may mistake its turn off for the end of the overload.
        for (int index = ticket.slotCount + 1;
                index < ticket.queues.length && !queue.equals(ticket.flow.queue);
                index++) {
            ticket.queues[index].countArrival(ticket.arrivalNanos);
        }
    }

    private void freeSlots(Ticket ticket) {
        Flow flow = ticket.flow;
        for (int index = 0; index < ticket.slotCount; index++) {
            ticket.queues[index].releaseSlot(ticket.served);
        }
        if (flow.queue != null && !isInFlowQueue(ticket)) {
            flow.queue.releaseSlot(ticket.served);
            flow.queue.limit.recordEnd(0);
        }
        flow.cost -= ticket.cost;
        if (--flow.requestCount == 0 && flow.queue == null) {
            flows.remove(flow.key);
        }
    }

    private void releaseTicket(Ticket ticket, long nowNanos) {
        freeSlots(ticket);
        for (int index = ticket.queues.length - 1; index >= 0; index--) {
            startTickets(ticket.queues[index], nowNanos);
        }
        if (ticket.flow.queue != null) {
            startTickets(ticket.flow.queue, nowNanos);
        }
    }

    /** Returns false for a request that arrived before its flow had a queue. */
    private static boolean isInFlowQueue(Ticket ticket) {
        return ticket.queues.length > 0 && ticket.queues[0].equals(ticket.flow.queue);
    }

    private void startTickets(AdmissionQueue queue, long nowNanos) {
        for (Ticket ticket = queue.pollTicket(); ticket != null; ticket = queue.pollTicket()) {
            passQueue(ticket, queue, nowNanos);
        }
    }

    private void passQueue(Ticket ticket, AdmissionQueue queue, long nowNanos) {
        queue.acquireSlot();
        ticket.slotCount++;
        advanceTicket(ticket, nowNanos);
    }

    /** A busy flow steers only its own limit, so its slow requests throttle no other workspace. */
    private void recordSample(Ticket ticket, long latencyNanos, boolean search, long nowNanos) {
        Flow flow = ticket.flow;
        if (flow.queue != null) {
            flow.queue.limit.recordSample(ticket.startNanos, latencyNanos, nowNanos);
            // The first writes of a burst share a round with the rest of it.
            if (ticket.kind.isRead() || isInFlowQueue(ticket)) {
                flow.queue.limit.recordConcurrency(ticket.earlierRequestCount, latencyNanos);
            }
            if (Objects.requireNonNull(flow.partition).getQueue(ticket.kind).isOverloaded(nowNanos)) {
                flow.queue.limit.markSaturated(nowNanos);
            }
            updateFlooding(flow, flow.queue, nowNanos);
            int factor = ticket.kind == RequestKind.BATCH ? Math.min(MAX_BATCH_TARGET_FACTOR, ticket.cost) : 1;
            if (flow.queue.isFlooded()) {
                updateLimit(flow.queue, FLOOD_TARGET_NANOS, nowNanos);
            } else if (ticket.kind.revokesAccess()) {
                // Revocations yield to no overload, so their limit keeps its base latency.
                flow.queue.limit.updateLimit(ticket.kind.targetDelayNanos, false, clock.getWallClockMillis(), nowNanos);
            } else {
                updateLimit(flow.queue, factor * ticket.kind.targetDelayNanos, nowNanos);
            }
            return;
        }
        // A slow node alone takes many flows just above their first limit.
        boolean slightlyBusy = flow.requestCount > ticket.kind.initialLimit
                && flow.requestCount <= 2 * ticket.kind.initialLimit
                && !isShedding(nowNanos)
                && Double.isInfinite(gatewayQueue.limit.getLimit());
        if (slightlyBusy || ticket.cost > 1 || ticket.kind == RequestKind.BATCH) {
            return;
        }
        Partition partition = Objects.requireNonNull(flow.partition);
        AdmissionQueue partitionQueue = partition.getQueue(ticket.kind);
        partitionQueue.limit.recordSample(ticket.startNanos, latencyNanos, nowNanos);
        if (ticket.kind.isRead() && isShedding(nowNanos)) {
            // The hottest partitions would each take the others' queue for their own base latency.
            partitionQueue.limit.copyBase(gatewayQueue.limit);
        }
        updateLimit(partitionQueue, ticket.kind.targetDelayNanos, nowNanos);
        // Each partition gives as many samples, so a hot one cannot move the median.
        if (search && nowNanos - partition.gatewaySampleNanos >= SHARED_PERIOD_NANOS) {
            partition.gatewaySampleNanos = nowNanos;
            gatewaySampleNanos = nowNanos;
            gatewayQueue.limit.recordSample(ticket.startNanos, latencyNanos, nowNanos);
            updateLimit(gatewayQueue, GATEWAY_TARGET_NANOS, nowNanos);
        }
    }

    /** Returns true if no queue may absorb a burst, because this gateway or most of them refuse requests for all partitions. */
    private boolean isShedding(long nowNanos) {
        return isClusterOverloaded(nowNanos) || gatewayQueue.isOverloaded(nowNanos);
    }

    private boolean isClusterOverloaded(long nowNanos) {
        return summaryOverloaded && nowNanos - summaryEndNanos < 0;
    }

    private void updateLimit(AdmissionQueue queue, long targetNanos, long nowNanos) {
        boolean clusterOverloaded = isClusterOverloaded(nowNanos);
        queue.limit.updateLimit(
                clusterOverloaded && targetNanos <= RequestKind.READ.targetDelayNanos
                        ? (long) (OVERLOAD_TARGET_SHARE * (double) targetNanos)
                        : targetNanos,
                clusterOverloaded || queue.isOverflowing(nowNanos) || gatewayQueue.isOverflowing(nowNanos),
                clock.getWallClockMillis(),
                nowNanos);
    }

    private void updateFlooding(Flow flow, AdmissionQueue queue, long nowNanos) {
        boolean othersActive = !flow.key.workspaceId().equals(lastWorkspaceId)
                || nowNanos - lastOtherArrivalNanos < OTHERS_ACTIVE_NANOS;
        boolean yields = queue.isFlooded() || (othersActive && !flow.key.kind().revokesAccess());
        boolean needless = queue.isFlooded() && !flow.key.kind().isRead() && queue.limit.wasDropFutile();
        boolean flooding = !needless
                && queue.isOverloaded(nowNanos)
                && queue.getSurge() >= (yields ? FLOOD_DEMAND : LONE_FLOOD_DEMAND);
        if (flooding && !queue.isFlooded()) {
            queue.startFlood(nowNanos);
            LOGGER.info(
                    "throttling a workspace that floods the cluster: workspace_id={} kind={}",
                    ApiException.quoteInput(flow.key.workspaceId()),
                    flow.key.kind());
        } else if (!flooding && queue.isFlooded()) {
            queue.endFlood(flow.key.kind(), nowNanos);
        }
    }

    private void checkQueues() {
        List<Ticket> decided;
        synchronized (this) {
            long nowNanos = clock.getMonotonicNanos();
            boolean gatewayOverloaded = isShedding(nowNanos);
            for (AdmissionQueue queue : List.copyOf(nonEmptyQueues)) {
                queue.limit.relaxIfStalled(nowNanos);
                startTickets(queue, nowNanos);
                boolean saturated = gatewayOverloaded
                        || queue.isOverloaded(nowNanos)
                        || queue.limit.isSaturated(nowNanos)
                        || queue.limit.isProgressingSlowly(nowNanos);
                for (Ticket ticket : queue.removeExpiredTickets(gatewayOverloaded, nowNanos)) {
                    // Without saturation the cause is an outage, which the request's handler reports.
                    if (saturated) {
                        refuseTicket(ticket, queue);
                    } else {
                        passQueue(ticket, queue, nowNanos);
                    }
                }
            }
            nonEmptyQueues.removeIf(AdmissionQueue::isEmpty);
            checkScheduled = !nonEmptyQueues.isEmpty();
            if (checkScheduled) {
                timer.schedule(CHECK_INTERVAL, this::checkQueues);
            }
            decided = takeDecidedTickets();
        }
        completeTickets(decided);
    }

    private List<Ticket> takeDecidedTickets() {
        if (decidedTickets.isEmpty()) {
            return List.of();
        }
        List<Ticket> tickets = decidedTickets;
        decidedTickets = new ArrayList<>();
        return tickets;
    }

    private static void completeTickets(List<Ticket> tickets) {
        for (Ticket ticket : tickets) {
            CompletableFuture<@Nullable Void> admission = Objects.requireNonNull(ticket.admission);
            if (ticket.refusal == null) {
                admission.complete(null);
            } else {
                admission.completeExceptionally(ticket.refusal);
            }
        }
    }
}
