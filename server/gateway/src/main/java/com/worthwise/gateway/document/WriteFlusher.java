package com.worthwise.gateway.document;

import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.timing.LingerPolicy;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Flushes the queues of all partitions with the same leader together, once in each linger interval. A gateway's frames
 * then depend on the number of log nodes, and not on the number of partitions. Thread-safe.
 */
final class WriteFlusher {
    private final NodeEnvironment environment;
    private final Duration linger;
    private final Map<String, Destination> destinationsByAddress = new ConcurrentHashMap<>();

    WriteFlusher(NodeEnvironment environment, Duration linger) {
        this.environment = environment;
        this.linger = linger;
    }

    void requestFlush(String leaderAddress, PartitionWriteQueue queue) {
        Destination destination = destinationsByAddress.computeIfAbsent(leaderAddress, _ -> new Destination());
        destination.addQueue(queue);
        destination.policy.requestFlush();
    }

    private final class Destination {
        final LingerPolicy policy =
                new LingerPolicy(environment.getTimer(), environment.getClock(), linger, this::flushQueues);
        private final Set<PartitionWriteQueue> queues = new LinkedHashSet<>();

        synchronized void addQueue(PartitionWriteQueue queue) {
            queues.add(queue);
        }

        private synchronized List<PartitionWriteQueue> takeQueues() {
            List<PartitionWriteQueue> taken = List.copyOf(queues);
            queues.clear();
            return taken;
        }

        private void flushQueues() {
            environment.getTransport().batchCalls(() -> takeQueues().forEach(PartitionWriteQueue::flushQueue));
        }
    }
}
