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
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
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

    @ParameterizedTest
    @CsvSource({"0.4, 200", "0.55, 100", "0.9, 50"})
    void busyNodeMakesFewerEntriesOfEvenlySpreadWrites(double cpuUtilization, int expectedEntryCount) {
        Simulation simulation = new Simulation(1);
        SimulatedNode node = simulation.startNode("log:1", Settings.DEFAULTS);
        WriteQueue queue = new WriteQueue(Long.MAX_VALUE);
        AtomicInteger entryCount = new AtomicInteger();
        AtomicReference<EntryTrigger> trigger = new AtomicReference<>();
        trigger.set(new EntryTrigger(
                node.createEventLoop("group"), node, () -> cpuUtilization, queue, Duration.ofMillis(10), () -> {
                    while (trigger.get().isEntryDue()) {
                        while (queue.hasPreparedWrite()) {
                            queue.takeWrite(0);
                        }
                        trigger.get().recordProposedEntry();
                        trigger.get().recordFinishedEntry();
                        entryCount.incrementAndGet();
                    }
                }));

        for (int index = 0; index < 1000; index++) {
            queue.addWrite(
                    new PreparedWrite(List.of(), Map.of(), 0), new CompletableFuture<>(), node.getMonotonicMillis());
            trigger.get().handlePreparedWrite();
            simulation.runFor(Duration.ofMillis(1));
        }

        assertThat(entryCount.get()).isBetween(expectedEntryCount * 9 / 10, expectedEntryCount + 2);
    }
}
