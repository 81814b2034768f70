package com.worthwise.gateway.document;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.routing.queue.CounterHistory;
import com.worthwise.routing.queue.FairQueue;
import com.worthwise.runtime.NodeEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The single puts that the leader of one partition refused for a lagging store. They are sent again from each workspace
 * in turn. While too many wait, new puts of the workspaces with the most are refused. Thread-safe.
 */
final class DeferredPuts {
    static final Duration DEFERRAL = Duration.ofMillis(100);

    /** Half as many puts may wait as the partition completed in this time, within the following bounds. */
    private static final long HISTORY_MILLIS = 6000;

    /** While the queue keeps filling, a put that has waited this long is refused. New puts could overtake it until its timeout. */
    private static final long MAX_OVERLOAD_WAIT_MILLIS = 2000;

    /** The capacity for many workspaces, from the first such refusal until the queue stops filling. In a lasting overload, a longer queue only delays the 429. */
    private static final int SHEDDING_CAPACITY = 64;

    private static final int MIN_CAPACITY = 256;
    private static final int MAX_CAPACITY = 2048;

    /** The leader prepares a put before it can refuse it, so each round sends only this fraction again. */
    private static final int RESEND_DIVISOR = 8;

    private static final int MIN_RESEND_COUNT = 32;

    private final NodeEnvironment environment;
    private final Consumer<List<PendingWrite>> resendPuts;
    private final FairQueue<PendingWrite> puts = new FairQueue<>(put -> Keys.getWorkspaceKey(put.getKey()));
    private final CounterHistory completed = new CounterHistory(HISTORY_MILLIS, 0);
    private List<KeyRange> laggingRanges = List.of();
    private boolean shedding;
    private long lastFullMillis = Long.MIN_VALUE;

    DeferredPuts(NodeEnvironment environment, Consumer<List<PendingWrite>> resendPuts) {
        this.environment = environment;
        this.resendPuts = resendPuts;
    }

    /** Throws if a store of {@code documentKey} lags, the queue is full, and its workspace has at least an average share. */
    synchronized void requireCapacity(ByteString documentKey) {
        if (isFull()
                && hasAverageShare(documentKey)
                && laggingRanges.stream().anyMatch(range -> KeyRanges.containsKey(range, documentKey))) {
            throw WriteOutcome.createStoreLagError();
        }
    }

    /**
     * Records an answer of the leader that completed {@code completedCount} single writes, and queues its {@code refused} puts. Returns
     * those that must get 429 instead.
     */
    synchronized List<PendingWrite> recordAnswer(
            int completedCount, List<PendingWrite> refused, List<KeyRange> newLaggingRanges) {
        completed.recordValue(completed.getValue() + completedCount, getNowMillis());
        if (refused.isEmpty()) {
            return List.of();
        }
        laggingRanges = newLaggingRanges;
        if (puts.isEmpty()) {
            scheduleRound();
        }
        long nowMillis = getNowMillis();
        List<PendingWrite> overflow = new ArrayList<>();
        for (PendingWrite put : refused) {
            boolean overdue = put.recordDeferral(nowMillis) >= MAX_OVERLOAD_WAIT_MILLIS
                    && lastFullMillis > nowMillis - MAX_OVERLOAD_WAIT_MILLIS;
            if ((isFull() || overdue) && hasAverageShare(put.getKey())) {
                shedding |= overdue;
                overflow.add(put);
            } else {
                // A put expires only in the answer to an attempt, so each must get its turn while new ones keep
                // arriving.
                puts.addLast(put);
            }
        }
        return overflow;
    }

    private boolean isFull() {
        if (puts.getSize() < SHEDDING_CAPACITY) {
            return false;
        }
        long nowMillis = getNowMillis();
        shedding &= lastFullMillis > nowMillis - MAX_OVERLOAD_WAIT_MILLIS;
        long recentCount = completed.getValue() - completed.getEarlierValue(nowMillis);
        // A short queue could not tell the workspace that causes the overload from the others.
        boolean dispersed = puts.getSize() < 2 * puts.getWorkspaceCount();
        boolean full =
                (shedding && dispersed) || puts.getSize() >= Math.clamp(recentCount / 2, MIN_CAPACITY, MAX_CAPACITY);
        if (full) {
            lastFullMillis = nowMillis;
        }
        return full;
    }

    /** The share includes a new put, and the average is rounded down, so it also holds if thousands of workspaces have one put each. */
    private boolean hasAverageShare(ByteString documentKey) {
        return puts.countElements(Keys.getWorkspaceKey(documentKey)) + 1
                >= puts.getSize() / Math.max(1, puts.getWorkspaceCount());
    }

    private void scheduleRound() {
        environment.getTimer().schedule(DEFERRAL, () -> resendPuts.accept(takeRound()));
    }

    private synchronized List<PendingWrite> takeRound() {
        int count = Math.max(MIN_RESEND_COUNT, puts.getSize() / RESEND_DIVISOR);
        // Among thousands of workspaces, a busy one gets too few turns to answer its puts before their timeout.
        long overdueMillis = getNowMillis() - MAX_OVERLOAD_WAIT_MILLIS;
        List<PendingWrite> round = puts.removeLeadingElements(put -> put.getEnqueuedMillis() <= overdueMillis);
        while (round.size() < count && !puts.isEmpty()) {
            round.add(puts.takeNext());
        }
        if (!puts.isEmpty()) {
            scheduleRound();
        }
        return round;
    }

    private long getNowMillis() {
        return environment.getClock().getMonotonicMillis();
    }
}
