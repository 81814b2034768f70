package com.worthwise.backup.job;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.message.BackupPeerReport;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class BackupPeersTest {
    private final Simulation simulation = new Simulation(1);
    private final SimulatedNode node = simulation.startNode("a:1", Settings.DEFAULTS);
    private final BackupPeers peers = new BackupPeers(node, Optional.empty());

    @Test
    void delayedReportsDoNotMoveTheClockButALastingOffsetDoes() {
        receiveReports(0, 1);

        receiveReports(5000, 10);
        assertThat(peers.getWallClockMillis()).isEqualTo(node.getWallClockMillis());

        receiveReports(5000, 25);
        assertThat(node.getWallClockMillis() - peers.getWallClockMillis()).isBetween(4900L, 5100L);
    }

    private void receiveReports(long delayMillis, int reportCount) {
        for (int count = 0; count < reportCount; count++) {
            for (String address : List.of("b:1", "c:1")) {
                peers.recordReport(BackupPeerReport.newBuilder()
                        .setAddress(address)
                        .setWallClockMillis(node.getWallClockMillis() - delayMillis)
                        .build());
            }
            simulation.runFor(Duration.ofSeconds(2));
        }
    }
}
