package com.worthwise.control.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.message.NodeDescriptor;
import java.util.List;
import org.junit.jupiter.api.Test;

class DomainOutageDetectorTest {
    private static final DomainOutageDetector DETECTOR = new DomainOutageDetector(3000, 30_000, 3_600_000);

    @Test
    void defersNoRepairOfOneMachineOrOfAPartOfAZone() {
        List<TrackedNode> nodes = List.of(
                createNode("host:1", "host", 0),
                createNode("host:2", "host", 0),
                createNode("a:1", "single", 0),
                createNode("b:1", "zone", 0),
                createNode("c:1", "zone", 99_000));
        DETECTOR.deferRepairs(nodes, 100_000);
        assertThat(nodes).allMatch(node -> node.repairDeferredUntilMillis == 0);
    }

    @Test
    void defersUntilTheDomainDelayUnlessTheNodeWasLostBefore() {
        List<TrackedNode> nodes = List.of(createNode("a:1", "zone", 0), createNode("b:1", "zone", 90_000));
        DETECTOR.deferRepairs(nodes, 100_000);
        assertThat(nodes).extracting(node -> node.repairDeferredUntilMillis).containsExactly(133_000L, 3_693_000L);
        DETECTOR.deferRepairs(nodes, 3_693_001);
        assertThat(nodes).allMatch(node -> node.repairDeferredUntilMillis == 0);
    }

    private static TrackedNode createNode(String address, String domain, long heartbeatMillis) {
        TrackedNode node = new TrackedNode(NodeDescriptor.newBuilder()
                .setAddress(address)
                .setFailureDomain(domain)
                .build());
        node.heartbeatMillis = heartbeatMillis;
        return node;
    }
}
