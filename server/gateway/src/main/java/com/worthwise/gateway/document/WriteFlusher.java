package com.worthwise.gateway.document;

import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.timing.LingerPolicy;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Flushes the queues of all partitions together, once in each linger interval, with one frame for each leader. As in
 * Nagle's algorithm, a write does not wait if no other is queued or unanswered, so a lone client is never delayed.
 * Thread-safe.
 */
final class WriteFlusher {
    private final NodeEnvironment environment;
    private final LingerPolicy policy;
    private final Set<PartitionWriteQueue> waitingQueues = new LinkedHashSet<>();
    private final AtomicInteger inFlightRequestCount = new AtomicInteger();

    WriteFlusher(NodeEnvironment environment, Duration linger) {
        this.environment = environment;
        policy = new LingerPolicy(environment.getTimer(), environment.getClock(), linger, this::flushQueues);
    }

    void requestFlush(PartitionWriteQueue queue) {
        if (addQueueUnlessIdle(queue)) {
            policy.requestFlush();
        } else {
            queue.flushQueue();
        }
    }

    void recordSentRequest() {
        inFlightRequestCount.incrementAndGet();
    }

    /** Call it before the writes of the request complete. */
    void recordFinishedRequest() {
        inFlightRequestCount.decrementAndGet();
    }

    private synchronized boolean addQueueUnlessIdle(PartitionWriteQueue queue) {
        if (waitingQueues.isEmpty() && inFlightRequestCount.get() == 0) {
            return false;
        }
        waitingQueues.add(queue);
        return true;
    }

    private synchronized List<PartitionWriteQueue> takeQueues() {
        List<PartitionWriteQueue> taken = List.copyOf(waitingQueues);
        waitingQueues.clear();
        return taken;
    }

    private void flushQueues() {
        environment.getTransport().batchCalls(() -> takeQueues().forEach(PartitionWriteQueue::flushQueue));
    }
}
