package com.worthwise.control.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.message.NodeDescriptor;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SlowNodeDetectorTest {
    private final SlowNodeDetector detector = new SlowNodeDetector(60_000);
    private final List<TrackedNode> nodes = Stream.generate(() -> new TrackedNode(NodeDescriptor.getDefaultInstance()))
            .limit(100)
            .toList();
    private long nowMillis;

    @Test
    void marksANodeAfterThreeLateHeartbeatsButNotAfterOnePause() {
        assertThat(countNewSlowNodes(index -> index == 7 ? 2000 : 0, 1) + countNewSlowNodes(_ -> 0, 1))
                .isZero();
        assertThat(countNewSlowNodes(index -> index == 7 ? 80 : 0, 3)).isOne();
    }

    @Test
    void marksNoNodeOfAnOverloadedCluster() {
        assertThat(countNewSlowNodes(index -> index < 30 ? 200 : 0, 40)).isZero();
    }

    @Test
    void marksOneNodeAMinuteWhenTheLateNodesKeepChanging() {
        long markedCount = IntStream.range(0, 100)
                .mapToLong(lateIndex -> countNewSlowNodes(index -> index == lateIndex ? 200 : 0, 16))
                .sum();

        assertThat(markedCount).isBetween(6L, 9L);
    }

    private long countNewSlowNodes(IntUnaryOperator delayMillisOfNode, int heartbeatCount) {
        List<TrackedNode> fastNodes =
                nodes.stream().filter(node -> node.slowUntilMillis <= nowMillis).toList();
        for (int heartbeat = 0; heartbeat < heartbeatCount; heartbeat++) {
            nowMillis += 250;
            IntStream.range(0, nodes.size())
                    .forEach(index -> nodes.get(index).delays.addSample(delayMillisOfNode.applyAsInt(index)));
            detector.markSlowNodes(nodes, nowMillis);
        }
        return fastNodes.stream()
                .filter(node -> node.slowUntilMillis > nowMillis)
                .count();
    }
}
