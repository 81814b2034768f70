package com.worthwise.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.format.RowFormat;
import com.worthwise.runtime.format.RowMigration;
import com.worthwise.runtime.format.StoredFormat;
import com.worthwise.storage.engine.LocalDisk;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RowMigrationTest {
    private static final Table ROWS = new Table("rows", Table.Layout.SMALL_VALUES);
    private static final int ROW_COUNT = 10;

    private final Disk disk;

    RowMigrationTest(@TempDir Path directory) {
        disk = new LocalDisk(directory, 32 << 20);
    }

    @Test
    void migratesEachRowExactlyOnceAcrossCrashes() {
        createDatabase(1);
        for (int crashIndex : new int[] {0, 3, 4, 9}) {
            assertThatThrownBy(() -> openDatabase(crashIndex)).hasMessage("crash");
        }
        for (int crashIndex : new int[] {-1, 0}) {
            try (Database database = openDatabase(crashIndex)) {
                for (byte index = 0; index < ROW_COUNT; index++) {
                    assertThat(database.getValue(ROWS, new byte[] {index})).containsExactly(1);
                }
            }
        }
    }

    @Test
    void refusesRowsOfANewerVersion() {
        createDatabase(99);
        assertThatThrownBy(() -> openDatabase(0))
                .hasMessageContaining("version 99 of the format log_rows")
                .isInstanceOfSatisfying(
                        DiskException.class,
                        failure -> assertThat(failure.getKind()).isEqualTo(DiskException.Kind.UNSUPPORTED_FORMAT));
    }

    @Test
    void requiresAMigrationForEachOlderVersion() {
        assertThatThrownBy(() -> new RowFormat(StoredFormat.LOG_ROWS, Map.of()))
                .hasMessageContaining("no migration from version 1");
    }

    private void createDatabase(int version) {
        try (Database database = disk.openDatabase("database", List.of(RowFormat.FORMAT_TABLE, ROWS))) {
            WriteBatch batch = new WriteBatch();
            batch.put(RowFormat.FORMAT_TABLE, "format_version".getBytes(StandardCharsets.UTF_8), new byte[] {
                0, 0, 0, (byte) version
            });
            for (byte index = 0; index < ROW_COUNT; index++) {
                batch.put(ROWS, new byte[] {index}, new byte[] {0});
            }
            database.write(batch);
            database.flush();
        }
    }

    /** The migration increments one row in each batch. A crash loses the batches since the last flush. */
    private Database openDatabase(int crashIndex) {
        RowMigration migration = (target, position, batch) -> {
            byte[] key = position.length == 0 ? new byte[] {0} : position;
            if (key[0] == crashIndex) {
                throw new IllegalStateException("crash");
            }
            if (key[0] % 2 == 0) {
                target.database().flush();
            }
            batch.put(ROWS, key, new byte[] {
                (byte) (Objects.requireNonNull(target.database().getValue(ROWS, key))[0] + 1)
            });
            return key[0] == ROW_COUNT - 1 ? null : new byte[] {(byte) (key[0] + 1)};
        };
        return new RowFormat(
                        StoredFormat.LOG_ROWS,
                        Map.of(
                                1,
                                migration,
                                2,
                                RowMigration.COMPATIBLE,
                                3,
                                RowMigration.COMPATIBLE,
                                4,
                                RowMigration.COMPATIBLE))
                .openDatabase(disk, "database", List.of(ROWS));
    }
}
