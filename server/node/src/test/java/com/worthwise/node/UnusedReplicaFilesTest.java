package com.worthwise.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.Simulation;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class UnusedReplicaFilesTest {
    private final Disk disk =
            new Simulation(1).startNode("a:1", Settings.DEFAULTS).getDisk();

    @Test
    void deletesTheWriteAheadLogOnlyOnceNoDatabaseIsLeft() {
        disk.writeRecord("raft/wal/1", new byte[1]);
        disk.writeRecord("raft/damaged/7/rows", new byte[1]);

        assertThat(eraseLogFiles()).isCompletedExceptionally();
        assertThat(disk.listDirectory("raft/wal")).isNotEmpty();

        disk.deletePath("raft/damaged/7");
        assertThat(eraseLogFiles()).isCompleted();
        assertThat(disk.listDirectory("raft/wal")).isEmpty();
    }

    private CompletableFuture<?> eraseLogFiles() {
        return UnusedReplicaFiles.findLogFiles(disk).getFirst().eraseRemovedContent();
    }
}
