package com.worthwise.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.storage.RowStore;
import com.worthwise.storage.file.LocalVolume;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;

class RocksRowStoreTest {
    private static final List<Table> TABLES =
            List.of(new Table("first", Table.Layout.SMALL_VALUES), new Table("second", Table.Layout.LARGE_VALUES));

    @TempDir
    Path directory;

    /** A failed fsync of a blob file makes the hook throw. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void discardsFlushWhoseHookFails(boolean automaticFlush) {
        RowStore store = new RocksRowStore(new LocalVolume(directory), Runnable::run, 16 << 20);
        AtomicBoolean failing = new AtomicBoolean();
        AtomicBoolean failed = new AtomicBoolean();
        try (Database database = store.openRows("", TABLES, () -> {
            if (failing.get()) {
                failed.set(true);
                throw new DiskException(DiskException.Kind.IO_ERROR, "injected fsync failure", null);
            }
        })) {
            putRows(database, new byte[1]);
            database.flush();
            failing.set(true);
            do {
                putRows(database, new byte[10_000]);
            } while (automaticFlush && !failed.get());

            assertThatThrownBy(database::flush)
                    .isInstanceOfSatisfying(
                            DiskException.class, e -> assertThat(e.getKind()).isEqualTo(DiskException.Kind.IO_ERROR));
        }

        try (Database database = store.openRows("", TABLES, null)) {
            TABLES.forEach(
                    table -> assertThat(database.getValue(table, new byte[1])).hasSize(1));
        }
    }

    @Test
    void flushIsUnfinishedUntilItsRowsAreDurable() {
        CompletableFuture<Boolean> hookEntered = new CompletableFuture<>();
        CompletableFuture<Boolean> hookReleased = new CompletableFuture<>();
        try (Database database = new RocksRowStore(new LocalVolume(directory), Runnable::run, 16 << 20)
                .openRows("", TABLES, () -> {
                    hookEntered.complete(true);
                    hookReleased.join();
                })) {
            putRows(database, new byte[1]);
            assertThat(database.hasUnfinishedFlush()).isFalse();
            CompletableFuture<Void> flush = CompletableFuture.runAsync(database::flush);
            hookEntered.join();
            boolean unfinishedInHook = database.hasUnfinishedFlush();
            hookReleased.complete(true);
            flush.join();
            assertThat(unfinishedInHook).isTrue();
            assertThat(database.hasUnfinishedFlush()).isFalse();
        }
    }

    /** The second table has the higher memtable IDs, and the running flush has only rows of the first. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void flushDuringAnotherFlushWaitsForItsOwnRows(boolean startedByCompaction) {
        AtomicBoolean hookDelayed = new AtomicBoolean();
        CompletableFuture<Boolean> hookEntered = new CompletableFuture<>();
        try (RocksDatabase database =
                (RocksDatabase) new RocksRowStore(new LocalVolume(directory), Runnable::run, 16 << 20)
                        .openRows("", TABLES, () -> {
                            if (hookDelayed.get()) {
                                hookEntered.complete(true);
                                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(500));
                            }
                        })) {
            for (int size = 1; size <= 5; size++) {
                putRow(database, TABLES.getLast(), new byte[size]);
                database.flush();
            }
            hookDelayed.set(true);
            putRow(database, TABLES.getFirst(), new byte[1]);
            CompletableFuture<Void> runningFlush = CompletableFuture.runAsync(
                    startedByCompaction
                            ? () -> database.compactFiles(
                                    TABLES.getFirst(), new byte[0], new byte[0], BottommostLevelCompaction.kForce)
                            : database::flush);
            hookEntered.join();
            putRow(database, TABLES.getLast(), new byte[6]);

            database.flush();

            assertThat(database.getDurableValue(TABLES.getLast(), new byte[1])).hasSize(6);
            runningFlush.join();
        }
    }

    @Test
    void flushesLargestDatabaseInsteadOfWriter() {
        RowStore store = new RocksRowStore(new LocalVolume(directory), Runnable::run, 16 << 20);
        try (Database idleDatabase = store.openRows("idle", TABLES, null);
                Database busyDatabase = store.openRows("busy", TABLES, null)) {
            putRows(idleDatabase, new byte[3 << 20]);
            for (int count = 0; count < 20; count++) {
                putRows(busyDatabase, new byte[100_000]);
            }
            assertThat(idleDatabase.getDurableValue(TABLES.getFirst(), new byte[1]))
                    .isNotNull();
            assertThat(busyDatabase.getDurableValue(TABLES.getFirst(), new byte[1]))
                    .isNull();
        }
    }

    private static void putRow(Database database, Table table, byte[] value) {
        WriteBatch batch = new WriteBatch();
        batch.put(table, new byte[1], value);
        database.write(batch);
    }

    private static void putRows(Database database, byte[] value) {
        WriteBatch batch = new WriteBatch();
        TABLES.forEach(table -> batch.put(table, new byte[1], value));
        database.write(batch);
    }
}
