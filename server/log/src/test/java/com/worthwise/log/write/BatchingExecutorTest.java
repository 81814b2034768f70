package com.worthwise.log.write;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchingExecutorTest {
    @Test
    void submitsFirstTaskAtOnceAndOthersInBatches() {
        Simulation simulation = new Simulation(1);
        SimulatedNode node = simulation.startNode("a:1", Settings.DEFAULTS);
        List<Runnable> batches = new ArrayList<>();
        BatchingExecutor executor =
                new BatchingExecutor(batches::add, node.getTimer(), node.getClock(), Duration.ofMillis(10));
        List<Integer> taskNumbers = IntStream.range(0, 24).boxed().toList();
        List<Integer> completedNumbers = new ArrayList<>();
        taskNumbers.forEach(number -> executor.execute(() -> completedNumbers.add(number)));
        assertThat(batches).hasSize(1);
        simulation.runFor(Duration.ofMillis(20));
        assertThat(batches).hasSize(4);
        batches.forEach(Runnable::run);
        assertThat(completedNumbers).isEqualTo(taskNumbers);
    }
}
