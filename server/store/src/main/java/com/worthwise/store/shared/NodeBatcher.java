package com.worthwise.store.shared;

import com.worthwise.runtime.Clock;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.NodeEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Collects the messages of all replicas of a node, and flushes them as one list for each destination. Flushes happen at
 * multiples of an interval on the monotonic clock, so their number does not depend on the number of replicas. Thread-safe.
 */
public final class NodeBatcher<M> {
    private final Clock clock;
    private final EventLoop timer;
    private final BiConsumer<String, List<M>> sender;
    private Map<String, List<M>> messagesByAddress = new LinkedHashMap<>();
    private long flushMillis = Long.MAX_VALUE;

    /** {@code sender} receives an address and its messages on the node's timer, and must not block. */
    public NodeBatcher(NodeEnvironment environment, BiConsumer<String, List<M>> sender) {
        clock = environment.getClock();
        timer = environment.getTimer();
        this.sender = sender;
    }

    /** Returns the first multiple of {@code intervalMillis} after {@code nowMillis}. */
    public static long alignToInterval(long nowMillis, long intervalMillis) {
        return intervalMillis <= 0 ? nowMillis : nowMillis - Math.floorMod(nowMillis, intervalMillis) + intervalMillis;
    }

    /** Queues {@code message} until the next multiple of {@code intervalMillis}, or an earlier flush. */
    public synchronized void addMessage(String address, M message, long intervalMillis) {
        messagesByAddress.computeIfAbsent(address, _ -> new ArrayList<>()).add(message);
        long nowMillis = clock.getMonotonicMillis();
        long dueMillis = alignToInterval(nowMillis, intervalMillis);
        if (dueMillis < flushMillis) {
            flushMillis = dueMillis;
            timer.schedule(
                    Duration.ofMillis(dueMillis - nowMillis),
                    () -> takeMessages(dueMillis).forEach(sender));
        }
    }

    /** Returns true if {@code message} was still queued. */
    public synchronized boolean removeMessage(String address, M message) {
        List<M> messages = messagesByAddress.get(address);
        boolean removed = messages != null && messages.remove(message);
        messagesByAddress.remove(address, List.<M>of());
        return removed;
    }

    private synchronized Map<String, List<M>> takeMessages(long dueMillis) {
        if (dueMillis != flushMillis) {
            return Map.of();
        }
        Map<String, List<M>> messages = messagesByAddress;
        messagesByAddress = new LinkedHashMap<>();
        flushMillis = Long.MAX_VALUE;
        return messages;
    }
}
