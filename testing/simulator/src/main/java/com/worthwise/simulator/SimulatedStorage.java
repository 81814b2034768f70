package com.worthwise.simulator;

import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.Table;
import com.worthwise.storage.BufferBudget;
import com.worthwise.storage.TaskRunner;
import com.worthwise.storage.cache.RowMemory;
import com.worthwise.storage.engine.StorageEngine;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The production storage engine, with sizes at which a simulation sees evictions, drains and collections. */
final class SimulatedStorage extends StorageEngine {
    private static final int CACHE_BYTES = 32 << 10;
    private static final int WRITE_BACK_BYTES = 2 << 10;
    private static final int MIN_BLOB_FILE_BYTES = 16 << 10;

    /** Nearly every reader list is interned. */
    private static final int MIN_INTERNED_BYTES = 4;

    private final RowMemory rowMemory;
    private final List<Database> databases = new ArrayList<>();

    private record NodeTaskRunner(SimulatedNode node) implements TaskRunner {
        @Override
        public void execute(Runnable task) {
            node.getBackgroundExecutor().execute(task);
        }

        @Override
        public void schedule(Duration delay, Runnable task) {
            node.scheduleTask(delay.toNanos(), task);
        }
    }

    private SimulatedStorage(SimulatedNode node, SimulatedVolume volume, RowMemory rowMemory) {
        super(
                volume,
                volume,
                new NodeTaskRunner(node),
                rowMemory,
                WRITE_BACK_BYTES,
                MIN_BLOB_FILE_BYTES,
                4 * CACHE_BYTES,
                MIN_INTERNED_BYTES);
        this.rowMemory = rowMemory;
    }

    static Disk startEngine(SimulatedNode node, SimulatedVolume volume) {
        SimulatedStorage engine = new SimulatedStorage(
                node,
                volume,
                new RowMemory(
                        CACHE_BYTES,
                        new BufferBudget(8 * WRITE_BACK_BYTES, new NodeTaskRunner(node)),
                        ByteBuffer::allocate));
        SimulatedDisk contents = volume.getContents();
        contents.cacheEviction = engine::evictRows;
        engine.getClusterVersion().raiseVersions(contents.clusterVersion.active(), contents.clusterVersion.required());
        engine.getClusterVersion().setWriter(state -> contents.clusterVersion = state);
        // A real process would end here. This one continues, so that its services meet the failing disk.
        if (!volume.getContents().isSyncFailing()) {
            engine.recoverFiles();
        }
        return engine;
    }

    @Override
    public Database openDatabase(String path, List<Table> tables) {
        databases.add(super.openDatabase(path, tables));
        return databases.getLast();
    }

    /** Makes the next read of every row reach the row store. A snapshot drains the write-back buffer. */
    private void evictRows() {
        for (Database database : databases) {
            try {
                database.createSnapshot().close();
            } catch (DiskException | NodeStoppedError _) {
                // The database is closed, or its process has ended.
            }
        }
        rowMemory.clearCaches();
    }
}
