package com.worthwise.store.shared;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FetchPermitsTest {
    private final Simulation simulation = new Simulation(1);
    private final FetchPermits permits =
            new FetchPermits(simulation.startNode("a:1", Settings.DEFAULTS).getTimer(), 2);
    private final List<FetchPermits.Permit> granted = new ArrayList<>();

    @Test
    void unappliedBatchesHoldTheirPermitsButASilentSourceDoesNot() {
        IntStream.range(0, 10).forEach(_ -> permits.requestPermit(granted::add));
        assertThat(granted).hasSize(2);
        granted.get(0).recordResponse();
        simulation.runFor(Duration.ofMillis(300));
        assertThat(granted).hasSize(3);

        granted.forEach(FetchPermits.Permit::recordResponse);
        granted.get(0).release();
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(granted).as("the late response counts again").hasSize(3);
        granted.get(1).release();
        assertThat(granted).hasSize(4);
    }
}
