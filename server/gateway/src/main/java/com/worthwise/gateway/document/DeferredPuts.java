package com.worthwise.gateway.document;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.routing.CounterHistory;
import com.worthwise.routing.FairQueue;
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

    DeferredPuts(NodeEnvironment environment, Consumer<List<PendingWrite>> resendPuts) {
        this.environment = environment;
        this.resendPuts = resendPuts;
    }

    /** Throws if a store of {@code documentKey} lags, the queue is full, and its workspace has at least an average share. */
    synchronized void requireCapacity(ByteString documentKey) {
        if (puts.getSize() < MIN_CAPACITY) {
            return;
        }
        long recentCount = completed.getValue() - completed.getEarlierValue(getNowMillis());
        long workspacePutCount = puts.countElements(Keys.getWorkspaceKey(documentKey));
        if (puts.getSize() >= Math.min(recentCount / 2, MAX_CAPACITY)
                && workspacePutCount * puts.getWorkspaceCount() >= puts.getSize()
                && laggingRanges.stream().anyMatch(range -> KeyRanges.containsKey(range, documentKey))) {
            throw WriteOutcome.createStoreLagError();
        }
    }

    /** Records an answer of the leader that completed {@code completedCount} single writes, and queues its {@code refused} puts. */
    synchronized void recordAnswer(int completedCount, List<PendingWrite> refused, List<KeyRange> newLaggingRanges) {
        completed.recordValue(completed.getValue() + completedCount, getNowMillis());
        if (refused.isEmpty()) {
            return;
        }
        laggingRanges = newLaggingRanges;
        if (puts.isEmpty()) {
            scheduleRound();
        }
        // A put expires only in the answer to an attempt, so each must get its turn while new ones keep arriving.
        refused.forEach(puts::addLast);
    }

    private void scheduleRound() {
        environment.getTimer().schedule(DEFERRAL, () -> resendPuts.accept(takeRound()));
    }

    private synchronized List<PendingWrite> takeRound() {
        int count = Math.max(MIN_RESEND_COUNT, puts.getSize() / RESEND_DIVISOR);
        List<PendingWrite> round = new ArrayList<>();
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
