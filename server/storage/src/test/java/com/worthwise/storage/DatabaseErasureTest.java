package com.worthwise.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.storage.engine.LocalDisk;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DatabaseErasureTest {
    private static final List<Table> TABLES = Arrays.stream(Table.Layout.values())
            .map(layout -> new Table(layout.name(), layout))
            .toList();
    private static final String MARKER = "confidential";
    private static final int ROW_COUNT = 200;

    @TempDir
    Path directory;

    private Disk disk;

    @AutoClose
    private Database database;

    /** The marked keys are the first and the last of their files, so the manifest has them too. */
    @BeforeEach
    void writeMarkedRows() throws IOException {
        disk = new LocalDisk(directory, 64 << 20);
        database = disk.openDatabase("db", TABLES);
        for (int index = 0; index < ROW_COUNT; index++) {
            byte[] key = toBytes("kept-" + index);
            // RocksDB stores a block that it cannot compress as it is, so the search of the files sees every row.
            byte[] value = new byte[2000];
            new Random(index).nextBytes(value);
            writeToAllTables((batch, table) -> batch.put(table, key, value));
        }
        for (String key : List.of("a-" + MARKER, "replaced", "z-" + MARKER)) {
            writeToAllTables((batch, table) -> batch.put(table, toBytes(key), toBytes(MARKER)));
        }
        database.flush();
        assertThat(findMarkedFiles())
                .anyMatch(name -> name.startsWith("MANIFEST"))
                .anyMatch(name -> name.endsWith(".sst"))
                .anyMatch(name -> name.endsWith(".blob"));
    }

    @Test
    void removesDeletedAndReplacedRowsFromAllFiles() throws IOException {
        database.eraseObsoleteData().join();
        removeMarkedRows();

        database.eraseObsoleteData().join();

        assertThat(findMarkedFiles()).isEmpty();
        reopenDatabase();
        for (Table table : TABLES) {
            assertThat(database.getValue(table, toBytes("replaced"))).isEqualTo(toBytes("public"));
            for (int index = 0; index < ROW_COUNT; index++) {
                assertThat(database.getValue(table, toBytes("kept-" + index))).hasSize(2000);
            }
        }
    }

    @Test
    void keepsTheFilesOfATableThatHasNotChanged() {
        database.eraseObsoleteData().join();
        List<Path> earlierFiles = listDataFiles();
        WriteBatch batch = new WriteBatch();
        batch.delete(TABLES.getFirst(), toBytes("replaced"));
        database.write(batch);

        database.eraseObsoleteData().join();

        assertThat(listDataFiles().stream().filter(file -> file.toString().endsWith(".sst")))
                .filteredOn(earlierFiles::contains)
                .hasSizeGreaterThanOrEqualTo(TABLES.size() - 1);
    }

    @Test
    void waitsForEarlierSnapshotsAndCursors() throws IOException {
        Database.Snapshot snapshot = database.createSnapshot();
        DatabaseReader.Cursor cursor = database.openCursor(TABLES.getFirst(), new byte[0], new byte[0]);
        removeMarkedRows();

        CompletableFuture<Void> erasure = database.eraseObsoleteData();

        assertThatThrownBy(() -> erasure.get(300, TimeUnit.MILLISECONDS)).isInstanceOf(TimeoutException.class);
        for (Table table : TABLES) {
            assertThat(snapshot.getValue(table, toBytes("replaced"))).isEqualTo(toBytes(MARKER));
        }
        snapshot.close();
        assertThatThrownBy(() -> erasure.get(300, TimeUnit.MILLISECONDS)).isInstanceOf(TimeoutException.class);
        cursor.close();
        erasure.join();
        assertThat(findMarkedFiles()).isEmpty();
    }

    @Test
    void failsWhenClosedAndSucceedsAfterReopening() throws IOException {
        Database.Snapshot snapshot = database.createSnapshot();
        removeMarkedRows();
        database.flush();
        CompletableFuture<Void> erasure = database.eraseObsoleteData();

        reopenDatabase();

        assertThatThrownBy(erasure::join)
                .cause()
                .isInstanceOfSatisfying(
                        DiskException.class, e -> assertThat(e.getKind()).isEqualTo(DiskException.Kind.CLOSED));
        snapshot.close();
        database.eraseObsoleteData().join();
        assertThat(findMarkedFiles()).isEmpty();
    }

    /** A crash just before the renaming of {@code CURRENT} leaves a manifest and a temporary file with one number. */
    @Test
    void deletesManifestThatCrashLeftBehind() throws Exception {
        database.close();
        String name = Files.readString(directory.resolve("db/CURRENT")).strip();
        long number = Long.parseLong(name.substring("MANIFEST-".length()));
        for (int offset = 1; offset <= 8; offset++) {
            Files.copy(
                    directory.resolve("db/" + name), directory.resolve("db/MANIFEST-%06d".formatted(number + offset)));
            Files.createFile(directory.resolve("db/%06d.dbtmp".formatted(number + offset)));
        }
        reopenDatabase();
        removeMarkedRows();

        database.eraseObsoleteData().get(30, TimeUnit.SECONDS);

        assertThat(findMarkedFiles()).isEmpty();
    }

    @Test
    void rewritesNothingWithoutNewWrites() throws IOException {
        removeMarkedRows();
        database.eraseObsoleteData().join();
        reopenDatabase();
        List<Path> dataFiles = listDataFiles();

        database.eraseObsoleteData().join();

        assertThat(listDataFiles()).isNotEmpty().containsExactlyInAnyOrderElementsOf(dataFiles);
    }

    private void reopenDatabase() {
        database.close();
        database = disk.openDatabase("db", TABLES);
    }

    private void removeMarkedRows() {
        writeToAllTables((batch, table) -> batch.deleteRange(table, toBytes("z-" + MARKER), new byte[0]));
        writeToAllTables((batch, table) -> batch.delete(table, toBytes("a-" + MARKER)));
        writeToAllTables((batch, table) -> batch.put(table, toBytes("replaced"), toBytes("public")));
    }

    private void writeToAllTables(BiConsumer<WriteBatch, Table> mutation) {
        WriteBatch batch = new WriteBatch();
        TABLES.forEach(table -> mutation.accept(batch, table));
        database.write(batch);
    }

    private List<String> findMarkedFiles() throws IOException {
        List<String> names = new ArrayList<>();
        for (Path file : listFiles()) {
            if (Files.readString(file, ISO_8859_1).contains(MARKER)) {
                names.add(file.getFileName().toString());
            }
        }
        return names;
    }

    private List<Path> listDataFiles() {
        return listFiles().stream()
                .filter(file -> file.toString().matches(".*\\.(sst|blob|packed)"))
                .toList();
    }

    private List<Path> listFiles() {
        return listFiles(directory.toFile()).toList();
    }

    /** Unlike {@code Files.walk}, it tolerates that RocksDB deletes its empty log files in the background. */
    private static Stream<Path> listFiles(File file) {
        File[] children = file.listFiles();
        if (children == null) {
            return file.length() == 0 ? Stream.empty() : Stream.of(file.toPath());
        }
        return Stream.of(children).flatMap(DatabaseErasureTest::listFiles);
    }

    private static byte[] toBytes(String text) {
        return text.getBytes(ISO_8859_1);
    }
}
