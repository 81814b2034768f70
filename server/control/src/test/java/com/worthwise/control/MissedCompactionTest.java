package com.worthwise.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.control.state.ControllerState;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.ErasureRequest;
import com.worthwise.protocol.message.StartOperationRequest;
import com.worthwise.runtime.settings.Settings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class MissedCompactionTest {
    @Test
    void returningNodeErasesEverythingAlthoughLaterOperationsHaveFilledTheHistory() {
        FakeCluster cluster = FakeCluster.startCluster(3, Settings.DEFAULTS);
        String address = FakeCluster.getAddress(1);
        cluster.nodes.get(address).kill();
        String compactionId = "";
        for (String workspaceId : List.of("first", "second")) {
            compactionId = cluster.startOperation(StartOperationRequest.newBuilder()
                    .setCompaction(StartOperationRequest.Compaction.newBuilder()
                            .setWorkspaceKey(Keys.createWorkspaceKey(workspaceId))));
            cluster.waitForOperation(compactionId);
        }
        for (int count = 1; count <= ControllerState.MAX_FINISHED_OPERATIONS + 100; count++) {
            String operationId = cluster.startOperation(StartOperationRequest.newBuilder()
                    .setVerification(StartOperationRequest.Verification.getDefaultInstance()));
            if (count % 100 == 0) {
                cluster.waitForOperation(operationId);
            }
        }
        cluster.lastResponses.clear();

        cluster.startNode(1);
        cluster.simulation.runUntil(
                "a heartbeat response", Duration.ofSeconds(20), () -> cluster.lastResponses.containsKey(address));

        assertThat(cluster.lastResponses.get(address).getErasure())
                .isEqualTo(
                        ErasureRequest.newBuilder().setOperationId(compactionId).build());
    }
}
