package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.ControlMethods;
import com.worthwise.system.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway whose packets are dropped, while its connections stay open. All times are virtual. */
@ParameterizedClass
@ValueSource(strings = {SimulatedApi.GATEWAY, "node-1"})
class IsolatedGatewayTest {
    private static final Duration DETECTION_TIME = Duration.ofSeconds(7);

    private final String gatewayName;
    private final SimulatedApi api;

    IsolatedGatewayTest(String gatewayName) {
        this.gatewayName = gatewayName;
        String topology = gatewayName.equals(SimulatedApi.GATEWAY) ? SimulatedCluster.SEPARATE_ROLES : "all=3";
        api = new SimulatedApi(1, topology, gatewayName, Map.of());
        api.workspace.putText("page", "apple");
    }

    @Test
    void isNotReadyUntilItReachesTheClusterAgain() {
        isolateGateway();
        assertThat(isReady()).isFalse();

        api.simulation.getNetwork().removeInterceptor();
        api.simulation.runFor(DETECTION_TIME);

        assertThat(isReady()).isTrue();
        putDocument().requireSuccess();
    }

    @Test
    void refusesAnUnconditionalWriteWithoutSendingIt() {
        isolateGateway();

        putDocument().requireProblem(503, "unavailable");
    }

    @Test
    void servesWithoutTheControllerAlsoAfterAnIsolation() {
        isolateGateway();

        api.dropMessages(message -> ControlMethods.HEARTBEAT.equals(message.method()));
        api.simulation.runFor(DETECTION_TIME);

        assertThat(isReady()).isTrue();
        putDocument().requireSuccess();
    }

    private void isolateGateway() {
        api.dropMessages(message ->
                message.sender().startsWith(gatewayName) != message.receiver().startsWith(gatewayName));
        api.simulation.runFor(DETECTION_TIME);
    }

    private boolean isReady() {
        return api.cluster.getNode(gatewayName).isReadyForRequests();
    }

    private Reply putDocument() {
        return api.workspace.putDocument("page", "{'text': 'pear'}");
    }
}
