package com.worthwise.routing.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.Timelines;
import com.worthwise.protocol.message.TimelineRecord;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.simulator.Simulation;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimelineFileTest {
    private static final TimelineRecord RECORD =
            TimelineRecord.newBuilder().setTimeline(Timelines.createRoot(7)).build();

    private final SimulatedNode node = new Simulation(1).startNode("a:1", Settings.DEFAULTS);

    @Test
    void directoryOfAnEarlierReleaseGetsTheInitialTimeline() {
        node.getDisk().writeRecord("controller-addresses", new byte[0]);

        assertThat(TimelineFile.loadRecord(node).getTimeline()).isEqualTo(Timelines.INITIAL);
    }

    @Test
    void newNodeThatRestartsBeforeTheFoundingStillHasNoTimeline() {
        TimelineFile.loadRecord(node);
        node.getDisk().writeRecord("controller-addresses", new byte[0]);

        assertThat(TimelineFile.loadRecord(node).hasTimeline()).isFalse();
    }

    @Test
    void damagedCopyIsRepairedAndTwoDamagedCopiesKeepTheNodeOut() {
        TimelineFile.writeRecord(node.getDisk(), RECORD);
        List<String> paths = List.of("timeline", "timeline.spare");
        for (String path : paths) {
            damageFile(path);
            assertThat(TimelineFile.loadRecord(node)).isEqualTo(RECORD);
        }

        paths.forEach(this::damageFile);
        assertThat(TimelineFile.loadRecord(node).getTimeline()).isEqualTo(Timelines.UNREADABLE);
    }

    private void damageFile(String path) {
        try (DiskFile file = node.getDisk().openFile(path)) {
            file.write(8, ByteBuffer.wrap(new byte[] {-1, -2, -3, -4}));
        }
    }
}
