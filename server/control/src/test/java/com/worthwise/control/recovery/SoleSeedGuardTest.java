package com.worthwise.control.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.NodeDescriptor;
import com.worthwise.protocol.message.Role;
import java.util.List;
import org.junit.jupiter.api.Test;

class SoleSeedGuardTest {
    private static final List<String> SEEDS = List.of("seed:1");

    @Test
    void doesNotFoundAlthoughNewNodesCompleteTheExpectedCount() {
        SoleSeedGuard guard = new SoleSeedGuard("seed:1", SEEDS, 2, SeedHistory.NONE);
        guard.recordHeartbeat(createHeartbeat("gateway:1", Role.GATEWAY, true));
        assertThat(guard.findWaitReason()).contains("new-cluster");

        guard.recordHeartbeat(createHeartbeat("new:1", Role.LOG, true));
        assertThat(guard.findWaitReason()).contains("new-cluster");
    }

    @Test
    void waitsForEveryExpectedNode() {
        SoleSeedGuard guard = new SoleSeedGuard("seed:1", SEEDS, 3, () -> true);
        guard.recordHeartbeat(createHeartbeat("seed:1", Role.LOG, true));
        guard.recordHeartbeat(createHeartbeat("new:1", Role.LOG, true));
        assertThat(guard.findWaitReason()).contains("2 of 3");

        guard.recordHeartbeat(createHeartbeat("gateway:1", Role.GATEWAY, true));
        assertThat(guard.findWaitReason()).isEmpty();
    }

    @Test
    void doesNotFoundWhileACallerHasTheDataOfACluster() {
        SoleSeedGuard guard = new SoleSeedGuard("seed:1", SEEDS, 1, () -> true);
        guard.recordHeartbeat(createHeartbeat("old:1", Role.TEXT, false));
        assertThat(guard.findWaitReason()).contains("old:1");

        guard.recordHeartbeat(createHeartbeat("old:1", Role.TEXT, true));
        assertThat(guard.findWaitReason()).isEmpty();
    }

    private static HeartbeatRequest createHeartbeat(String address, Role role, boolean neverJoined) {
        return HeartbeatRequest.newBuilder()
                .setNode(NodeDescriptor.newBuilder().setAddress(address).addRoles(role))
                .setNeverJoined(neverJoined)
                .build();
    }
}
