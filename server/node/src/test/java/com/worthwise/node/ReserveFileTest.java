package com.worthwise.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedDisk;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.simulator.Simulation;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ReserveFileTest {
    @Test
    void startOnAFullDiskCanWriteAndReservesTheSpaceAgainOnceThereIsEnough() {
        Simulation simulation = new Simulation(1);
        SimulatedNode node = simulation.startNode("node:1", Settings.DEFAULTS);
        SimulatedDisk disk = simulation.getDisk(node.getAddress());
        ReserveFile.scheduleFill(node);

        for (int count = 0; count < 2; count++) {
            disk.setTotalBytes(10 << 20);
            simulation.runFor(Duration.ofSeconds(15));
            try (DiskFile file = node.getDisk().openFile("other")) {
                file.write(0, ByteBuffer.allocate((int) node.getDisk().getFreeBytes()));
            }

            ReserveFile.releaseIfNeeded(node.getDisk());
            ReserveFile.scheduleFill(node);
            simulation.runFor(Duration.ofSeconds(15));

            assertThat(node.getDisk().getFreeBytes()).isGreaterThan(400_000);
            node.getDisk().deletePath("other");
        }
    }
}
