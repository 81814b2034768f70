package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.ControlMethods;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A gateway without a controller, whose log nodes answer later than the timeout of a ping. */
class SlowLinkSimulationTest {
    private final SimulatedApi api = new SimulatedApi(1, Map.of());

    @Test
    void slowLogNodesGetWritesWhileTheControllerIsDown() {
        long version = api.workspace.putText("page", "apple");
        api.simulation.getNetwork().setInterceptor((message, deliver) -> {
            if (!message.receiver().startsWith(SimulatedApi.GATEWAY)) {
                deliver.accept(message.payload());
            } else if (!message.method().equals(ControlMethods.HEARTBEAT)) {
                api.simulation.schedule(Duration.ofMillis(2200), () -> deliver.accept(message.payload()));
            }
        });
        api.simulation.runFor(Duration.ofSeconds(15));

        for (int index = 0; index < 10; index++) {
            assertThat(api.workspace.putText("page", "pear " + index)).isGreaterThan(version);
            assertThat(api.cluster.getNode(SimulatedApi.GATEWAY).isReadyForRequests())
                    .isTrue();
        }
    }

    @Test
    void slowLogNodesGetWritesAfterAWriteHasTimedOut() {
        long version = api.workspace.putText("page", "apple");
        api.simulation.getNetwork().setInterceptor((message, deliver) -> {
            if (!message.receiver().startsWith(SimulatedApi.GATEWAY)) {
                deliver.accept(message.payload());
            }
        });
        api.workspace.putDocument("page", "{'text': 'unanswered'}");
        api.simulation.getNetwork().setInterceptor((message, deliver) -> {
            long delayMillis = message.receiver().startsWith(SimulatedApi.GATEWAY) ? 2300 : 0;
            api.simulation.schedule(Duration.ofMillis(delayMillis), () -> deliver.accept(message.payload()));
        });
        api.simulation.runFor(Duration.ofSeconds(30));

        assertThat(api.workspace.putText("page", "pear")).isGreaterThan(version);
    }
}
