package com.worthwise.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.storage.file.LocalVolume;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;

final class RocksManifestTest {
    private static final List<Table> TABLES =
            List.of(new Table("first", Table.Layout.SMALL_VALUES), new Table("second", Table.Layout.SMALL_VALUES));
    private static final byte[] KEY = {1};

    private LocalVolume volume;
    private RocksRowStore store;

    @BeforeEach
    void createStore(@TempDir Path directory) {
        volume = new LocalVolume(directory);
        store = new RocksRowStore(volume, Runnable::run, 32 << 20);
    }

    /** A length beyond the end of the file looks like a torn tail, which loses the last flush in all tables. */
    @Test
    @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void flippedTypeOrLengthIsCorruptOrLeavesTheTablesConsistent() throws IOException {
        writeRows(KEY);
        String name = Files.readString(volume.resolvePath("db/CURRENT")).strip();
        byte[] original = Files.readAllBytes(volume.resolvePath("db/" + name));
        ByteBuffer records = ByteBuffer.wrap(original).order(ByteOrder.LITTLE_ENDIAN);
        for (int offset = 0; offset < original.length; offset += 7 + records.getShort(offset + 4)) {
            for (int index : new int[] {offset + 5, offset + 6}) {
                Path copy = Files.createDirectory(volume.resolvePath("copy" + index));
                for (String file : volume.listDirectory("db")) {
                    Files.copy(volume.resolvePath("db/" + file), copy.resolve(file));
                }
                byte[] damaged = original.clone();
                damaged[index] ^= 4;
                Files.write(copy.resolve(name), damaged);
                try (Database database = store.openRows("copy" + index, TABLES, null)) {
                    assertThat(index).as("index of an undetected flip").isEqualTo(offset + 5);
                    assertThat(database.getValue(TABLES.getFirst(), KEY))
                            .as("index=%d", index)
                            .isEqualTo(database.getValue(TABLES.getLast(), KEY));
                } catch (DiskException e) {
                    assertThat(e.getKind()).as("index=%d %s", index, e).isEqualTo(DiskException.Kind.CORRUPT);
                }
            }
        }
    }

    @Test
    void acceptsRecordsThatSpanBlocks() {
        byte[] key = "k".repeat(50_000).getBytes(StandardCharsets.US_ASCII);
        writeRows(key);

        try (Database database = store.openRows("db", TABLES, null)) {
            assertThat(database.getValue(TABLES.getFirst(), key)).isEqualTo(KEY);
        }
    }

    @Test
    void missingCurrentFileIsCorruptAndChangesNoFile() throws IOException {
        writeRows(KEY);
        Files.move(volume.resolvePath("db/CURRENT"), volume.resolvePath("CURRENT"));

        assertCorrupt(() -> store.openRows("db", TABLES, null));
        assertCorrupt(() -> store.openDamagedRows("db", TABLES));

        Files.move(volume.resolvePath("CURRENT"), volume.resolvePath("db/CURRENT"));
        try (Database database = store.openRows("db", TABLES, null)) {
            assertThat(database.getValue(TABLES.getFirst(), KEY)).isEqualTo(KEY);
        }
    }

    @Test
    void missingTableAndFailedReadAreCorrupt() {
        writeRows(KEY);

        assertCorrupt(() -> store.openDamagedRows("db", List.of(new Table("third", Table.Layout.SMALL_VALUES))));
        assertCorrupt(() -> {
            throw RocksHandle.translateFailure(
                    volume.resolvePath("db"),
                    new RocksDBException("While pread offset 0 len 9: 1.sst: Input/output error"));
        });
    }

    private static void assertCorrupt(Runnable action) {
        assertThatThrownBy(action::run)
                .isInstanceOfSatisfying(
                        DiskException.class,
                        failure -> assertThat(failure.getKind()).isEqualTo(DiskException.Kind.CORRUPT));
    }

    private void writeRows(byte[] key) {
        try (Database database = store.openRows("db", TABLES, null)) {
            WriteBatch batch = new WriteBatch();
            TABLES.forEach(table -> batch.put(table, key, KEY));
            database.write(batch);
            database.flush();
        }
    }
}
