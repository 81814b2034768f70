package com.worthwise.system.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.ForceRecoveryRequest;
import com.worthwise.system.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An only seed whose disk is older than the controller membership in its history directory. */
class ControllerHistoryTest {
    private static final String SEED_NAME = "node-1";
    private static final Duration SETTLING_TIME = Duration.ofSeconds(10);

    private final SimulatedCluster cluster = new SimulatedCluster(1, "all=1", Map.of());

    @Test
    void forcedRecoveryEndsTheWaitAlsoAcrossARestartAndForASecondTime() {
        cluster.keepHistories();
        cluster.saveDisk(SEED_NAME);
        List<String> addedNames = List.of(cluster.addNode("log"), cluster.addNode("log"));
        cluster.waitFor(SETTLING_TIME);
        addedNames.forEach(cluster::killNode);

        for (int round = 0; round < 2; round++) {
            cluster.killNode(SEED_NAME);
            cluster.restoreDisk(SEED_NAME);
            cluster.startNode(SEED_NAME);
            cluster.waitFor(SETTLING_TIME);
            assertThat(cluster.getOperator().findStatus("")).isEmpty();

            cluster.callNode(SEED_NAME, LogMethods.FORCE_RECOVERY, ForceRecoveryRequest.getDefaultInstance());
            cluster.killNode(SEED_NAME);
            cluster.startNode(SEED_NAME);
            cluster.waitFor(SETTLING_TIME);

            assertThat(cluster.getOperator().findStatus("")).isPresent();
        }
    }
}
