package com.worthwise.log.write;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class EntryTriggerTest {
    @ParameterizedTest
    @CsvSource({"0.1, false, 0", "0.4, false, 1", "0.9, false, 4", "0.1, true, 10"})
    void writeWaitsOnlyForAnUnappliedEntryOrOnABusyNode(
            double cpuUtilization, boolean entryUnapplied, int expectedMillis) {
        Simulation simulation = new Simulation(1);
        SimulatedNode node = simulation.startNode("log:1", Settings.DEFAULTS);
        WriteQueue queue = new WriteQueue(Long.MAX_VALUE);
        AtomicBoolean proposed = new AtomicBoolean();
        EntryTrigger trigger = new EntryTrigger(
                node.createEventLoop("group"),
                node,
                () -> cpuUtilization,
                queue,
                Duration.ofMillis(10),
                () -> proposed.set(true));
        if (entryUnapplied) {
            trigger.recordProposedEntry();
        }
        long startMillis = node.getMonotonicMillis();

        queue.addWrite(new PreparedWrite(List.of(), Map.of(), 0), new CompletableFuture<>(), startMillis);
        trigger.handlePreparedWrite();
        simulation.runUntil("the entry is proposed", Duration.ofSeconds(1), proposed::get);

        assertThat(node.getMonotonicMillis() - startMillis).isBetween((long) expectedMillis, expectedMillis + 1L);
    }
}
