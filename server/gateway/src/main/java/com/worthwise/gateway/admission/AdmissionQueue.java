package com.worthwise.gateway.admission;

import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.RefusalSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The requests that wait for a slot under one {@link DelayLimit}, those of the least costly flow first. Not thread-safe.
 *
 * <p>The queue absorbs a burst, a pause or an election. It is overloaded once it has kept growing although its resource is saturated.
 * It then holds only what starts within {@link #OVERLOAD_QUEUE_SECONDS}, and refuses the requests of the most costly flows.
 */
final class AdmissionQueue {
    private static final long WINDOW_NANOS = 500_000_000;
    private static final double CAPACITY_DECAY_PER_SECOND = 0.8;
    private static final double PEAK_HALF_LIFE_SECONDS = 30;
    private static final double OVERLOAD_QUEUE_SECONDS = 0.015;
    private static final int MIN_OVERLOAD_QUEUE_SIZE = 2;
    private static final long MAX_OVERLOAD_WAIT_NANOS = 35_000_000;

    /** The queue grows in a window with this many arrivals for each start. */
    private static final double GROWING_DEMAND = 1.05;

    private static final int MIN_GROWING_WINDOW_COUNT = 3;

    /** A shorter queue belongs to a victim of the overload, and may wait for as long as its requests can. */
    private static final int MIN_BACKLOG_COUNT = 64;

    /** At this {@link #getSurge}, no request needs to have waited long. */
    private static final double CLEAR_OVERLOAD_DEMAND = 1.75;

    final DelayLimit limit;
    private final ApiException refusal;
    private final NavigableSet<Ticket> waiting =
            new TreeSet<>(Comparator.<Ticket>comparingLong(ticket -> ticket.flowCost)
                    .thenComparingLong(ticket -> ticket.sequenceNumber));

    /** The requests that run, or wait in a later queue. */
    private int slotCount;

    private long windowStartNanos;
    private int arrivalCount;
    private int startCount;
    private int endCount;

    /** The highest recent rate of completions. */
    private double capacityPerSecond;

    private int growingWindowCount;
    private int calmWindowCount;
    private boolean overloaded;
    private boolean flooded;
    private double arrivalsPerSecond;
    private double previousArrivalsPerSecond;
    private double peakPerSecond;
    private double floodStartPeakPerSecond;

    AdmissionQueue(DelayLimit limit, RefusalSource source, String refusalDetail, long nowNanos) {
        this.limit = limit;
        refusal = ApiException.ofOverload(source, refusalDetail);
        windowStartNanos = nowNanos;
    }

    ApiException getRefusal() {
        return refusal;
    }

    boolean isOverloaded(long nowNanos) {
        advanceWindow(nowNanos);
        return overloaded;
    }

    /** Returns true if the queue is overloaded or about to be, and some arrivals of the latest window did not start. */
    boolean isOverflowing(long nowNanos) {
        return (isOverloaded(nowNanos) || getSurge() >= CLEAR_OVERLOAD_DEMAND) && growingWindowCount > 0;
    }

    /** Returns the arrivals of the last two windows as a multiple of the highest rate of completions of the last minutes. */
    double getSurge() {
        return Math.min(arrivalsPerSecond, previousArrivalsPerSecond) / Math.max(1, peakPerSecond);
    }

    boolean isFlooded() {
        return flooded;
    }

    /** A flood lowers the limit so far that its completions say nothing about the capacity. The estimate then grows with time instead. */
    void startFlood(long nowNanos) {
        flooded = true;
        floodStartPeakPerSecond = peakPerSecond;
        limit.setFlooded(true, 1);
        limit.dropToMinimum(nowNanos);
    }

    /** Measures the capacity anew, from at least the first limit of {@code kind}. */
    void endFlood(RequestKind kind, long nowNanos) {
        flooded = false;
        overloaded = false;
        arrivalsPerSecond = 0;
        growingWindowCount = 0;
        peakPerSecond = Math.min(peakPerSecond, floodStartPeakPerSecond);
        capacityPerSecond = peakPerSecond;
        limit.setFlooded(false, kind.getMinLimit());
        limit.restart(Math.max(kind.initialLimit, limit.getLimit()), nowNanos);
    }

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    boolean isIdleSince(long timeNanos) {
        return slotCount == 0 && windowStartNanos - timeNanos < 0;
    }

    void countArrival(long nowNanos) {
        advanceWindow(nowNanos);
        arrivalCount++;
    }

    /** Takes a slot and returns true if one is free and no request waits for it. */
    boolean tryAcquireSlot() {
        boolean free = waiting.isEmpty() && slotCount < limit.getLimit();
        if (free) {
            acquireSlot();
        }
        return free;
    }

    void acquireSlot() {
        slotCount++;
        startCount++;
    }

    /** Only a {@code served} request counts for the capacity. */
    void releaseSlot(boolean served) {
        slotCount--;
        endCount += served ? 1 : 0;
    }

    /** Queues {@code ticket}, and returns the request that must be refused for it, which can be {@code ticket} itself. */
    @Nullable
    Ticket addTicket(Ticket ticket, boolean gatewayOverloaded) {
        waiting.add(ticket);
        return (overloaded || gatewayOverloaded)
                        && !ticket.kind.revokesAccess()
                        && waiting.size()
                                > Math.max(MIN_OVERLOAD_QUEUE_SIZE, capacityPerSecond * OVERLOAD_QUEUE_SECONDS)
                ? waiting.removeLast()
                : null;
    }

    /** Removes the next request if a slot is free for it. */
    @Nullable
    Ticket pollTicket() {
        return slotCount < limit.getLimit() ? waiting.pollFirst() : null;
    }

    /** Removes the requests that have waited too long. */
    List<Ticket> removeExpiredTickets(boolean gatewayOverloaded, long nowNanos) {
        List<Ticket> expired = new ArrayList<>();
        if (waiting.isEmpty() || waiting.getFirst().kind.revokesAccess()) {
            return expired;
        }
        for (Ticket ticket : waiting) {
            if (nowNanos - ticket.arrivalNanos
                    > (overloaded || gatewayOverloaded ? MAX_OVERLOAD_WAIT_NANOS : ticket.kind.maxWaitNanos)) {
                expired.add(ticket);
            }
        }
        expired.forEach(waiting::remove);
        return expired;
    }

    private void advanceWindow(long nowNanos) {
        long elapsedNanos = nowNanos - windowStartNanos;
        if (elapsedNanos < WINDOW_NANOS) {
            return;
        }
        double seconds = (double) elapsedNanos / 1e9;
        capacityPerSecond =
                Math.max(endCount / seconds, capacityPerSecond * Math.pow(CAPACITY_DECAY_PER_SECOND, seconds));
        peakPerSecond = Math.max(
                capacityPerSecond,
                peakPerSecond * Math.pow(2, (flooded ? seconds : -seconds) / PEAK_HALF_LIFE_SECONDS));
        previousArrivalsPerSecond = arrivalsPerSecond;
        arrivalsPerSecond = arrivalCount / seconds;
        boolean growing = arrivalCount > GROWING_DEMAND * startCount && elapsedNanos < 4 * WINDOW_NANOS;
        growingWindowCount = growing ? growingWindowCount + 1 : 0;
        calmWindowCount = growing ? 0 : calmWindowCount + (int) Math.min(2, elapsedNanos / WINDOW_NANOS);
        overloaded = overloaded
                ? calmWindowCount < 2
                : growing
                        && ((getSurge() >= CLEAR_OVERLOAD_DEMAND && limit.isCongested(nowNanos) && !limit.isDeferring())
                                || (growingWindowCount >= MIN_GROWING_WINDOW_COUNT
                                        && limit.isSaturated(nowNanos)
                                        && hasLongWait(nowNanos)));
        calmWindowCount = Math.min(2, calmWindowCount);
        windowStartNanos = nowNanos;
        arrivalCount = 0;
        startCount = 0;
        endCount = 0;
    }

    private boolean hasLongWait(long nowNanos) {
        return waiting.size() >= MIN_BACKLOG_COUNT
                && waiting.stream().anyMatch(ticket -> nowNanos - ticket.arrivalNanos > ticket.kind.overloadWaitNanos);
    }
}
