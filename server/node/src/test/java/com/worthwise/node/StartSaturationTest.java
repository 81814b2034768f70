package com.worthwise.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.Simulation;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StartSaturationTest {
    @ParameterizedTest
    @CsvSource({"0, 12", "39, 42", "1000, 90"})
    void endsOnceCoresAreIdleOrAtTheLimit(int busySeconds, int expectedSeconds) {
        Simulation simulation = new Simulation(1);
        long startNanos = simulation.getNowNanos();
        StartSaturation saturation = new StartSaturation(
                simulation.startNode("a:1", Settings.DEFAULTS).getTimer(),
                () -> Duration.ofNanos(
                        7 * Math.min(simulation.getNowNanos() - startNanos, busySeconds * 1_000_000_000L)),
                8);
        saturation.start();

        simulation.runFor(Duration.ofSeconds(expectedSeconds - 1));
        assertThat(saturation.isSaturated()).isTrue();
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(saturation.isSaturated()).isFalse();
    }
}
