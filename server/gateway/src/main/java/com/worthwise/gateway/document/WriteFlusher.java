package com.worthwise.gateway.document;

import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.NodeEnvironment;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Flushes the queues of all partitions together, in rounds, with one frame for each leader. As in Nagle's algorithm, a write does not
 * wait if no other is queued or unanswered, so a lone client is never delayed. Thread-safe.
 *
 * <p>The interval follows the log's response time, so batches grow when the CPU or the disks become scarce. It is the maximum
 * linger divided by a power of two, and rounds start at its multiples on the wall clock. So the rounds of all gateways coincide, and
 * share the log's entries, fsyncs and wake-ups. Clocks that differ cost only that sharing.
 */
final class WriteFlusher {
    private static final int MAX_HALVING_COUNT = 3;
    /** The least ratio of the interval to the response time. A round then ends before the next one starts. */
    private static final double INTERVAL_FACTOR = 1.5;

    private static final int SAMPLE_WEIGHT_DIVISOR = 128;

    private final NodeEnvironment environment;
    private final EventLoop loop;
    private final long maxIntervalNanos;
    private final Set<PartitionWriteQueue> waitingQueues = new LinkedHashSet<>();
    private int inFlightRequestCount;
    private long meanResponseNanos;

    WriteFlusher(NodeEnvironment environment, Duration maxLinger) {
        this.environment = environment;
        loop = environment.createDedicatedLoop("write-flusher");
        maxIntervalNanos = Math.max(1 << MAX_HALVING_COUNT, maxLinger.toNanos());
    }

    void requestFlush(PartitionWriteQueue queue) {
        if (!addQueueUnlessIdle(queue)) {
            queue.flushQueue();
        }
    }

    synchronized void recordSentRequest() {
        inFlightRequestCount++;
    }

    /** Call it before the writes of the request complete. */
    synchronized void recordFinishedRequest() {
        inFlightRequestCount--;
    }

    /** Records the response time of a request with single writes. That of a bulk request depends on its size instead of the load. */
    synchronized void recordResponseTime(long elapsedNanos) {
        meanResponseNanos += (Math.min(elapsedNanos, maxIntervalNanos) - meanResponseNanos) / SAMPLE_WEIGHT_DIVISOR;
    }

    private synchronized boolean addQueueUnlessIdle(PartitionWriteQueue queue) {
        if (waitingQueues.isEmpty()) {
            if (inFlightRequestCount == 0) {
                return false;
            }
            long intervalNanos = computeIntervalNanos();
            long elapsedNanos = Math.floorMod(environment.getClock().getWallClockNanos(), intervalNanos);
            loop.schedule(Duration.ofNanos(intervalNanos - elapsedNanos), this::flushQueues);
        }
        waitingQueues.add(queue);
        return true;
    }

    private long computeIntervalNanos() {
        long intervalNanos = maxIntervalNanos >> MAX_HALVING_COUNT;
        while (intervalNanos < INTERVAL_FACTOR * meanResponseNanos && 2 * intervalNanos <= maxIntervalNanos) {
            intervalNanos *= 2;
        }
        return intervalNanos;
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
