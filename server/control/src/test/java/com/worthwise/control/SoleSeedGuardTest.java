package com.worthwise.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.NodeDescriptor;
import com.worthwise.protocol.message.Role;
import org.junit.jupiter.api.Test;

/** A seed on a replaced machine, which has nothing but a copy of the secret. */
class SoleSeedGuardTest {
    @Test
    void foundsOnlyAfterANewNodeWithADiskHasCalled() {
        SoleSeedGuard guard = new SoleSeedGuard("seed:1", 0, SeedHistory.NONE);
        guard.recordHeartbeat(createHeartbeat("seed:1", Role.LOG, true));
        guard.recordHeartbeat(createHeartbeat("gateway:1", Role.GATEWAY, true));
        assertThat(guard.findWaitReason(true)).contains("new-cluster");

        guard.recordHeartbeat(createHeartbeat("new:1", Role.LOG, true));
        assertThat(guard.findWaitReason(true)).isEmpty();
    }

    @Test
    void waitsForEveryExpectedNode() {
        SoleSeedGuard guard = new SoleSeedGuard("seed:1", 3, SeedHistory.NONE);
        guard.recordHeartbeat(createHeartbeat("new:1", Role.LOG, true));
        assertThat(guard.findWaitReason(true)).contains("2 of 3");

        guard.recordHeartbeat(createHeartbeat("gateway:1", Role.GATEWAY, true));
        assertThat(guard.findWaitReason(true)).isEmpty();
    }

    @Test
    void doesNotFoundWhileACallerHasTheDataOfACluster() {
        SoleSeedGuard guard = new SoleSeedGuard("seed:1", 1, SeedHistory.NONE);
        guard.recordHeartbeat(createHeartbeat("old:1", Role.TEXT, false));
        assertThat(guard.findWaitReason(true)).contains("old:1");
        assertThat(guard.findWaitReason(false)).isEmpty();

        guard.recordHeartbeat(createHeartbeat("old:1", Role.TEXT, true));
        assertThat(guard.findWaitReason(true)).isEmpty();
    }

    @Test
    void doesNotFoundWithGatewaysAloneAlthoughTheyCompleteTheExpectedCount() {
        SoleSeedGuard guard = new SoleSeedGuard("seed:1", 2, SeedHistory.NONE);
        guard.recordHeartbeat(createHeartbeat("gateway:1", Role.GATEWAY, true));
        assertThat(guard.findWaitReason(true)).contains("new-cluster");
    }

    private static HeartbeatRequest createHeartbeat(String address, Role role, boolean neverJoined) {
        return HeartbeatRequest.newBuilder()
                .setNode(NodeDescriptor.newBuilder().setAddress(address).addRoles(role))
                .setNeverJoined(neverJoined)
                .build();
    }
}
