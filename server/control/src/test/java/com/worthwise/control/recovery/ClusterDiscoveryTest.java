package com.worthwise.control.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.worthwise.protocol.message.NodeDescriptor;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ClusterDiscoveryTest {
    private static final List<NodeDescriptor> NODES = Stream.of(
                    "a.example.com:7400", "a.example.com:7401", "b.example.com:7400")
            .map(address -> NodeDescriptor.newBuilder()
                    .setName(address)
                    .setAddress(address)
                    .build())
            .toList();

    @Test
    void findsTheOnlyNodeOfAHost() {
        assertThat(ClusterDiscovery.findNode(NODES, "B.example.com")).contains(NODES.getLast());
        assertThat(ClusterDiscovery.findNode(NODES, "b.example")).isEmpty();
        assertThatThrownBy(() -> ClusterDiscovery.findNode(NODES, "a.example.com"))
                .hasMessageContaining("a.example.com:7400, a.example.com:7401");
    }
}
