package com.worthwise.control.node;

import java.util.Arrays;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the nodes whose delays are far above those of the median node. Handing over leadership costs
 * the cluster too, and cannot relieve a general overload, so only a few nodes are marked, at a bounded rate.
 */
final class SlowNodeDetector {
    private static final Logger LOGGER = LoggerFactory.getLogger(SlowNodeDetector.class);
    private static final long MIN_SLOW_DELAY_MILLIS = 50;

    /** With more late nodes than one in this many, the cluster is overloaded. */
    private static final int NODES_PER_LATE_NODE = 8;

    private static final int MAX_MARK_BURST = 2;

    private final long slowMillis;
    private long nextMarkMillis = Long.MIN_VALUE;

    /** The delays of one node. A single pause raises neither the average far nor the lowest of the last samples. */
    static final class Delays {
        private static final long MAX_SAMPLE_MILLIS = 200;
        private static final double SAMPLE_WEIGHT = 1.0 / 16;

        private final long[] recentMillis = new long[3];
        private int nextIndex;
        private double averageMillis;

        void addSample(long delayMillis) {
            long sampleMillis = Math.clamp(delayMillis, 0, MAX_SAMPLE_MILLIS);
            averageMillis += SAMPLE_WEIGHT * ((double) sampleMillis - averageMillis);
            recentMillis[nextIndex] = sampleMillis;
            nextIndex = (nextIndex + 1) % recentMillis.length;
        }

        private double getMillis() {
            return Math.max(
                    averageMillis, (double) Arrays.stream(recentMillis).min().orElseThrow());
        }
    }

    /** A node stays slow for {@code slowMillis}, because it can seem fast as long as it leads nothing. */
    SlowNodeDetector(long slowMillis) {
        this.slowMillis = slowMillis;
    }

    /** {@code nodes} are those that may lead. */
    void markSlowNodes(List<TrackedNode> nodes, long nowMillis) {
        if (nodes.isEmpty()) {
            return;
        }
        double medianMillis = nodes.stream()
                .mapToDouble(node -> node.delays.getMillis())
                .sorted()
                .toArray()[nodes.size() / 2];
        List<TrackedNode> lateNodes = nodes.stream()
                .filter(node -> node.delays.getMillis() > MIN_SLOW_DELAY_MILLIS + 2 * medianMillis)
                .toList();
        boolean overloaded = lateNodes.size() > Math.max(2, nodes.size() / NODES_PER_LATE_NODE);
        for (TrackedNode node : lateNodes) {
            if (nowMillis >= node.slowUntilMillis) {
                if (overloaded || nowMillis < nextMarkMillis) {
                    continue;
                }
                nextMarkMillis = Math.max(nextMarkMillis, nowMillis - (MAX_MARK_BURST - 1) * slowMillis) + slowMillis;
                LOGGER.warn(
                        "node {} is slow: delayMillis={}",
                        node.descriptor.getName(),
                        Math.round(node.delays.getMillis()));
            }
            node.slowUntilMillis = nowMillis + slowMillis;
        }
    }
}
