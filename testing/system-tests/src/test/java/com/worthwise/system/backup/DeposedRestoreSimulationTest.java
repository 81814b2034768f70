package com.worthwise.system.backup;

import static com.worthwise.system.backup.BackupCluster.URL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.worthwise.client.model.RestoreRequest;
import com.worthwise.protocol.backup.BackupMethods;
import com.worthwise.protocol.message.RestoreStep;
import com.worthwise.simulator.SimulatedObjectStore;
import com.worthwise.system.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeposedRestoreSimulationTest {
    @ParameterizedTest
    @ValueSource(strings = {"notes", "unwritten"})
    void lateFenceOfAFormerLeaderDoesNotCloseTheRestoredWorkspace(String targetId) {
        BackupCluster source =
                new BackupCluster(1, SimulatedCluster.SEPARATE_ROLES, new SimulatedObjectStore(), "backup.url", URL);
        source.putPages("notes", 1);
        String time = source.flushBackup();
        String leaderName = source.getControllerLeader();
        List<RestoreStep> heldSteps = new ArrayList<>();
        source.cluster.getSimulation().getNetwork().setInterceptor((message, deliver) -> {
            if (message.payload() instanceof RestoreStep step
                    && step.getFenceWorkspace()
                    && message.sender().equals(SimulatedCluster.getAddress(leaderName))) {
                heldSteps.add(step);
            } else {
                deliver.accept(message.payload());
            }
        });
        String operationId =
                source.startOperation("restores", RestoreRequest.ofWorkspace(URL, time, "notes", targetId, true));
        source.waitForOperation(operationId, _ -> !heldSteps.isEmpty());
        source.cluster.pauseNode(leaderName);
        source.cluster.waitFor(Duration.ofSeconds(10));
        source.requireRestored(operationId);
        source.putDocument(targetId, "later", Map.of("text", "kept"));

        String partitionLeader = source.cluster
                .waitForPartition(targetId, shard -> shard.leader() != null)
                .leader();
        assertThatThrownBy(() -> source.cluster.callNode(
                        partitionLeader, BackupMethods.APPLY_RESTORE_STEP, heldSteps.getFirst()))
                .hasMessageContaining("workspace");

        assertThat(source.readText(targetId, "later")).isEqualTo("kept");
    }
}
