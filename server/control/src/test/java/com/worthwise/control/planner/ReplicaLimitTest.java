package com.worthwise.control.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.VectorCapacity;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ReplicaLimitTest {
    private static final long DISK_BYTES = 1L << 40;

    @ParameterizedTest
    @EnumSource
    void nodeAtItsLimitIsNoDestination(NodePool.Priority priority) {
        NodePool pool = new NodePool(
                Role.TEXT,
                List.of(createNode("full", true), createNode("free", false)),
                new PlannerLimits(0, 0, 0, 0, 0, 4, 0, 0, 0, 0));

        assertThat(pool.chooseDestination(List.of(), List.of("free"), 0, priority))
                .isNull();
        assertThat(pool.chooseDestination(List.of(), List.of("full"), 0, priority))
                .isNotNull();
    }

    private static ClusterView.NodeView createNode(String address, boolean atReplicaLimit) {
        return new ClusterView.NodeView(
                address,
                List.of(Role.TEXT),
                address,
                ClusterView.Health.STABLE,
                false,
                DISK_BYTES,
                DISK_BYTES,
                VectorCapacity.getDefaultInstance(),
                atReplicaLimit);
    }
}
