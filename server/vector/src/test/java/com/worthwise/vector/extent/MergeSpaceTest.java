package com.worthwise.vector.extent;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedDisk;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.simulator.Simulation;
import com.worthwise.vector.rows.VectorTables;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MergeSpaceTest {
    private final Simulation simulation = new Simulation(1);
    private final SimulatedNode node = simulation.startNode("node:1", Settings.DEFAULTS);
    private final SimulatedDisk disk = simulation.getDisk(node.getAddress());
    private final ModeledDatabase replica =
            new ModeledDatabase(node.getDisk(), node.getBackgroundExecutor(), 0, 1 << 24);

    @Test
    void bufferedVectorsCountAsUsedSpace() {
        disk.setTotalBytes(disk.getUsedBytes() + 100_000);
        assertThat(node.getDisk().getSpace().isNearlyFull()).isFalse();

        replica.importDocuments("w", 200);

        assertThat(node.getDisk().getSpace().isNearlyFull()).isTrue();
        assertThat(node.getDisk().getSpace().hasSpaceForFlush()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rewriteWithoutSpaceLeavesTheReplicaUsableAndNoPartialFile(boolean underestimated) {
        replica.importDocuments("kept", 3000);
        replica.importDocuments("deleted", 300);
        simulation.waitForResult(replica.database.eraseObsoleteData());
        replica.deleteWorkspace("deleted");
        if (underestimated) {
            // A deletion by key only counts a vector as garbage.
            WriteBatch batch = new WriteBatch();
            IntStream.range(0, 20_000).forEach(_ -> batch.delete(VectorTables.VECTORS, new byte[0]));
            replica.database.write(batch);
        }
        long usedBytes = disk.getUsedBytes();
        try (DiskFile file = node.getDisk().openFile("other")) {
            file.write(0, ByteBuffer.allocate(24 << 20));
        }
        disk.setTotalBytes(disk.getUsedBytes() + usedBytes * 3 / 4);

        CompletableFuture<Void> erasure = replica.database.eraseObsoleteData();
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(erasure.exceptionNow()).hasMessageContaining("not enough free disk space to merge vector segments");
        assertThat(replica.database.tryCompactRange(VectorTables.VECTORS, new byte[0], new byte[0]))
                .isFalse();
        assertThat(node.getDisk().getFreeBytes()).isGreaterThan(usedBytes * 7 / 10);
        replica.importDocuments("later", 10);
        replica.database.flush();

        disk.setTotalBytes(1L << 40);
        simulation.waitForResult(replica.database.eraseObsoleteData());
        assertThat(replica.database.getSizeBytes()).isLessThan(usedBytes * 95 / 100);
        replica.assertWorkspace("later", "*");
    }
}
