package com.worthwise.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.worthwise.control.node.TrackedNode;
import com.worthwise.protocol.message.NodeDescriptor;
import com.worthwise.protocol.message.VersionStatus;
import com.worthwise.runtime.format.ClusterVersion;
import com.worthwise.runtime.rpc.RpcException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class UpgradeCoordinatorTest {
    private static final int NODE_COUNT = 4;

    private final List<TrackedNode> nodes = new ArrayList<>();
    private final List<ClusterVersion> versions = new ArrayList<>();
    private UpgradeCoordinator coordinator;

    @Test
    void namesTheNodesThatPreventAFinalization() {
        createNodes(5);
        installRelease(2, 4);
        electLeader();
        List.of(0, 1, 2).forEach(this::sendHeartbeat);
        assertThatThrownBy(coordinator::finalizeUpgrade).hasMessageEndingWith("not up: node3");
        sendHeartbeat(3);
        assertThatThrownBy(coordinator::finalizeUpgrade).hasMessageEndingWith("cluster version 5: node2");
        coordinator.advanceVersions();
        assertThat(coordinator.getVersions().getRequiredVersion()).isEqualTo(4);
    }

    @Test
    void usesAVersionOnlyOnceNoNodeCanGoBackAndCompletesUnderANewLeader() {
        int startedCount = 0;
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            createNodes(5);
            electLeader();
            for (int step = 0; step < 150; step++) {
                runRandomStep(random);
                if (versions.stream().anyMatch(version -> version.getState().active() == 5)) {
                    assertThat(versions)
                            .as("seed %d", seed)
                            .allMatch(version -> version.getState().required() == 5);
                }
            }
            boolean started =
                    versions.stream().anyMatch(version -> version.getState().required() == 5);
            startedCount += started ? 1 : 0;
            electLeader();
            for (int step = 0; step < 4 * NODE_COUNT; step++) {
                installRelease(step % NODE_COUNT, 5);
                sendHeartbeat(step % NODE_COUNT);
                coordinator.advanceVersions();
            }
            assertThat(versions)
                    .as("seed %d", seed)
                    .allMatch(version -> version.getState().active() == (started ? 5 : 4));
        }
        assertThat(startedCount).isBetween(30, 270);
    }

    private void runRandomStep(Random random) {
        int index = random.nextInt(NODE_COUNT);
        switch (random.nextInt(24)) {
            case 0 -> electLeader();
            case 1 -> {
                try {
                    coordinator.finalizeUpgrade();
                } catch (RpcException e) {
                    assertThat(e).hasMessageContaining(": node");
                }
            }
            case 2 -> installRelease(index, versions.get(index).getState().required());
            case 3, 4, 5, 6 -> installRelease(index, 5);
            case 7, 8, 9, 10, 11 -> coordinator.advanceVersions();
            default -> sendHeartbeat(index);
        }
    }

    private void createNodes(int newestVersion) {
        versions.clear();
        for (int index = 0; index < NODE_COUNT; index++) {
            versions.add(new ClusterVersion(new ClusterVersion.State(4, 4, newestVersion)));
        }
    }

    private void installRelease(int index, int newestVersion) {
        ClusterVersion.State stored = versions.get(index).getState();
        versions.set(
                index, new ClusterVersion(new ClusterVersion.State(stored.active(), stored.required(), newestVersion)));
    }

    private void electLeader() {
        nodes.clear();
        for (int index = 0; index < NODE_COUNT; index++) {
            nodes.add(new TrackedNode(
                    NodeDescriptor.newBuilder().setName("node" + index).build()));
        }
        coordinator = new UpgradeCoordinator(nodes, node -> node.reported);
    }

    private void sendHeartbeat(int index) {
        ClusterVersion.State state = versions.get(index).getState();
        nodes.get(index).reported = true;
        nodes.get(index).versions = VersionStatus.newBuilder()
                .setActiveVersion(state.active())
                .setRequiredVersion(state.required())
                .setNewestVersion(state.newest())
                .build();
        VersionStatus response = coordinator.getVersions();
        if (response.getRequiredVersion() <= state.newest()) {
            versions.get(index).raiseVersions(response.getActiveVersion(), response.getRequiredVersion());
        }
    }
}
