package com.worthwise.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DiskSpace;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.storage.file.LocalVolume;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CompactionLimitTest {
    private static final Table TABLE = new Table("rows", Table.Layout.SMALL_VALUES);

    @Test
    void postponedCompactionsStallNoWrite(@TempDir Path directory) {
        AtomicLong freeBytes = new AtomicLong(1000);
        LocalVolume volume = new LocalVolume(directory, new DiskSpace(freeBytes::get, () -> 1 << 30));
        try (Database database =
                new RocksRowStore(volume, Runnable::run, 16 << 20).openRows("", List.of(TABLE), null)) {
            CompletableFuture<?> writes =
                    CompletableFuture.runAsync(() -> writeFiles(database, 60), task -> new Thread(task).start());
            try {
                assertThat(writes).succeedsWithin(Duration.ofSeconds(60));
            } finally {
                freeBytes.set(1 << 30);
                writes.join();
            }
        }
    }

    private static void writeFiles(Database database, int fileCount) {
        for (int fileIndex = 0; fileIndex < fileCount; fileIndex++) {
            WriteBatch batch = new WriteBatch();
            batch.put(TABLE, new byte[] {1}, new byte[10_000 + fileIndex]);
            database.write(batch);
            database.flush();
        }
    }

    @Test
    void compactionsWaitForSpaceWhileFlushesContinue(@TempDir Path directory) {
        AtomicLong freeBytes = new AtomicLong(1000);
        LocalVolume volume = new LocalVolume(directory, new DiskSpace(freeBytes::get, () -> 1 << 30));
        try (Database database =
                new RocksRowStore(volume, Runnable::run, 16 << 20).openRows("", List.of(TABLE), null)) {
            // An automatic compaction is due at 12 files.
            writeFiles(database, 14);

            assertThat(database.tryCompactRange(TABLE, new byte[0], new byte[0]))
                    .isFalse();
            assertThat(database.eraseObsoleteData().exceptionNow()).hasMessageContaining("not enough free disk space");
            assertThat(database.getSizeBytes()).isGreaterThan(140_000);

            freeBytes.set(1 << 30);
            database.eraseObsoleteData().join();
            assertThat(database.getSizeBytes()).isLessThan(30_000);
            assertThat(database.getValue(TABLE, new byte[] {1})).hasSize(10_013);
        }
    }
}
