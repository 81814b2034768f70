package com.worthwise.gateway.document;

import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.timing.BatchScale;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Flushes the queues of all partitions together, in rounds, with one frame for each leader. As in Nagle's algorithm, a write does not
 * wait if no other is queued or unanswered, so a lone client is never delayed. Thread-safe.
 *
 * <p>Rounds start at multiples of the {@link RoundInterval} on the wall clock. So the rounds of all gateways coincide, and share the
 * log's entries, fsyncs and wake-ups. Clocks that differ cost only that sharing.
 */
final class WriteFlusher {
    private final NodeEnvironment environment;
    private final EventLoop loop;
    private final RoundInterval interval;
    private final Set<PartitionWriteQueue> waitingQueues = new LinkedHashSet<>();
    private int inFlightRequestCount;

    WriteFlusher(NodeEnvironment environment, Duration maxLinger) {
        this.environment = environment;
        loop = environment.createDedicatedLoop("write-flusher");
        interval = new RoundInterval(maxLinger);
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

    /** Returns true if rounds are long because of this node's CPU utilization. */
    boolean isCpuScarce() {
        return BatchScale.computeFactor(environment.getCpuUtilization()) > 1;
    }

    /** See {@link RoundInterval#recordResponseTime}. */
    void recordResponseTime(long elapsedNanos) {
        interval.recordResponseTime(elapsedNanos);
    }

    private synchronized boolean addQueueUnlessIdle(PartitionWriteQueue queue) {
        if (waitingQueues.isEmpty()) {
            if (inFlightRequestCount == 0) {
                return false;
            }
            long intervalNanos = interval.computeNanos();
            long elapsedNanos = Math.floorMod(environment.getClock().getWallClockNanos(), intervalNanos);
            loop.schedule(Duration.ofNanos(intervalNanos - elapsedNanos), this::flushQueues);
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
        interval.setCpuUtilization(environment.getCpuUtilization());
    }
}
