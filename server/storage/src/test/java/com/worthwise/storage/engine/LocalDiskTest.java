package com.worthwise.storage.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalDiskTest {
    private static final Table ROWS = new Table("rows", Table.Layout.SMALL_VALUES);
    private static final Table PAGES = new Table("pages", Table.Layout.LARGE_VALUES);
    private static final List<Table> TABLES = List.of(ROWS, PAGES);
    private static final byte[] NO_KEY = {};

    @TempDir
    Path directory;

    private LocalDisk disk;

    @BeforeEach
    void createDisk() {
        disk = new LocalDisk(directory, 64 << 20);
    }

    @Test
    void attributesReadsAndWritesToTablesAndFiles() {
        SimpleMeterRegistry registry = new SimpleMeterRegistry();
        disk.registerMeters(registry);
        try (Database database = disk.openDatabase("store/7", TABLES)) {
            putRows(database, "a", "b");
            database.flush();
        }
        try (Database database = disk.openDatabase("store/7", TABLES)) {
            database.getValue(PAGES, toBytes("a"));
            listKeys(database, "", "");
        }
        assertThat(readCounter(registry, "written.bytes", "store/blobs", "access"))
                .isEqualTo(8000);
        assertThat(readCounter(registry, "read.bytes", "store/blobs", "access")).isEqualTo(4000);
        assertThat(readCounter(registry, "written.bytes", "store/rows", "flush"))
                .isPositive();
        assertThat(readCounter(registry, "reads", "store/pages", "access")).isPositive();
        assertThat(readCounter(registry, "reads", "store/rows", "scan")).isOne();
    }

    @Test
    void readsNeighboringValuesWithOneRequest() {
        try (Database database = disk.openDatabase("store/7", TABLES)) {
            putRows(database, "a", "b", "c", "d", "e", "f");
            database.flush();
            SimpleMeterRegistry registry = new SimpleMeterRegistry();
            disk.registerMeters(registry);
            assertThat(database.getValues(PAGES, List.of(toBytes("f"), toBytes("c"), toBytes("a"), toBytes("c"))))
                    .allMatch(value -> value.length == 4000);
            assertThat(readCounter(registry, "reads", "store/blobs", "access")).isEqualTo(2);
        }
    }

    private static double readCounter(SimpleMeterRegistry registry, String name, String source, String activity) {
        return registry.get("worthwise.storage." + name)
                .tags("source", source, "activity", activity)
                .counter()
                .count();
    }

    @Test
    void keepsFlushedWritesOnly() {
        try (Database database = disk.openDatabase("a/db", TABLES)) {
            putRows(database, "flushed");
            database.flush();
            putRows(database, "unflushed");
            assertThat(database.getDurableValue(ROWS, toBytes("flushed"))).isNotNull();
            assertThat(database.getDurableValue(ROWS, toBytes("unflushed"))).isNull();
        }
        try (Database database = disk.openDatabase("a/db", TABLES)) {
            assertThat(listKeys(database, "", "")).containsExactly("flushed");
            assertThat(database.getValue(PAGES, toBytes("flushed"))).hasSize(4000);
            assertThat(database.getSizeBytes()).isGreaterThan(4000);
        }
    }

    @Test
    void isolatesSnapshotsAndCheckpointsFromLaterWrites() {
        try (Database database = disk.openDatabase("db", TABLES)) {
            putRows(database, "a", "b", "c");
            Database.Snapshot snapshot = database.createSnapshot();
            database.createCheckpoint("copies/db");
            WriteBatch batch = new WriteBatch();
            batch.deleteRange(ROWS, toBytes("b"), NO_KEY);
            database.write(batch);
            assertThat(listKeys(database, "", "")).containsExactly("a");
            assertThat(listKeys(snapshot, "b", "c")).containsExactly("b");
        }
        try (Database copy = disk.openDatabase("copies/db", TABLES)) {
            assertThat(listKeys(copy, "", "")).containsExactly("a", "b", "c");
        }
    }

    @Test
    void releasesBlobSpaceOnCompaction() {
        try (Database database = disk.openDatabase("db", TABLES)) {
            putRows(
                    database,
                    Stream.iterate(0, index -> index + 1)
                            .limit(500)
                            .map(String::valueOf)
                            .toArray(String[]::new));
            database.flush();
            WriteBatch batch = new WriteBatch();
            batch.deleteRange(PAGES, toBytes("1"), NO_KEY);
            database.write(batch);
            database.compactRange(PAGES, NO_KEY, NO_KEY);
            assertThat(database.getSizeBytes()).isLessThan(100_000);
        }
    }

    @Test
    void failsCursorsOfClosedDatabase() {
        Database database = disk.openDatabase("db", TABLES);
        putRows(database, "a");
        DatabaseReader.Cursor cursor = database.openCursor(ROWS, NO_KEY, NO_KEY);
        database.close();
        assertFailsWith(DiskException.Kind.CLOSED, cursor::advance);
        cursor.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {".sst", ".blob"})
    void detectsFlippedBitInDatabaseFile(String suffix) throws IOException {
        try (Database database = disk.openDatabase("db", TABLES)) {
            putRows(database, "a");
            database.flush();
        }
        try (Stream<Path> files = Files.walk(directory.resolve("db"))) {
            for (Path file :
                    files.filter(path -> path.toString().endsWith(suffix)).toList()) {
                flipBit(file, suffix.equals(".sst") ? 5 : 500);
            }
        }
        assertFailsWith(DiskException.Kind.CORRUPT, () -> {
            try (Database database = disk.openDatabase("db", TABLES)) {
                database.verifyChecksums();
            }
        });
        assertFailsWith(DiskException.Kind.CORRUPT, () -> {
            try (Database database = disk.openDatabase("db", TABLES)) {
                database.getValues(PAGES, List.of(toBytes("a")));
            }
        });
    }

    @Test
    void detectsFlippedBitInRecord() throws IOException {
        disk.writeRecord("a/record", toBytes("content"));
        assertThat(disk.readRecord("a/record").orElseThrow()).asString(UTF_8).isEqualTo("content");
        assertThat(disk.listDirectory("a")).containsExactly("record");
        flipBit(directory.resolve("a/record"), 6);
        assertFailsWith(DiskException.Kind.CORRUPT, () -> disk.readRecord("a/record"));
        disk.deletePath("a");
        assertThat(disk.readRecord("a/record")).isEmpty();
    }

    /** The permissions affect a user other than root, and the temporary file shows for root too that nothing enters. */
    @ParameterizedTest
    @ValueSource(strings = {"lost+found", ".snapshot"})
    void recoversWithoutEnteringDirectoryOfFileSystem(String name) throws IOException {
        Path foreignDirectory = Files.createDirectory(directory.resolve(name));
        Path foreignFile = Files.createFile(foreignDirectory.resolve("record.tmp"));
        disk.openFile("a/record.tmp").close();
        Files.setPosixFilePermissions(foreignDirectory, Set.of());

        disk.recoverFiles();

        Files.setPosixFilePermissions(foreignDirectory, PosixFilePermissions.fromString("rwx------"));
        assertThat(foreignFile).exists();
        assertThat(directory.resolve("a")).isEmptyDirectory();
    }

    @ParameterizedTest
    @ValueSource(strings = {".sst", ".packed"})
    void readsIntactRowsBesideUnreadableFile(String suffix) throws IOException {
        List<Path> damagedFiles;
        try (Database database = disk.openDatabase("db", TABLES)) {
            putRows(database, "a", "a");
            database.eraseObsoleteData().join();
            try (Stream<Path> files = Files.walk(directory.resolve("db"))) {
                damagedFiles =
                        files.filter(path -> path.toString().endsWith(suffix)).toList();
            }
            putRows(database, "b");
            database.flush();
        }
        for (Path file : damagedFiles) {
            Files.write(file, new byte[(int) Files.size(file)]);
        }

        assertFailsWith(DiskException.Kind.CORRUPT, () -> disk.openDatabase("db", TABLES));
        try (Database database = disk.openDamagedDatabase("db", TABLES)) {
            assertThat(database.getValue(PAGES, toBytes("b"))).hasSize(4000);
            assertFailsWith(DiskException.Kind.CORRUPT, () -> database.getValue(PAGES, toBytes("a")));
        }
    }

    @Test
    void reportsInlineValueOfBlobTableAsUnsupportedFormat() {
        try (Database database = disk.openDatabase("db", TABLES)) {
            putRows(database, "a");
            database.flush();
        }
        Table blobRows = new Table(ROWS.name(), Table.Layout.LARGE_VALUES);
        try (Database database = disk.openDatabase("db", List.of(blobRows, PAGES))) {
            assertFailsWith(DiskException.Kind.UNSUPPORTED_FORMAT, () -> database.getValue(blobRows, toBytes("a")));
        }
    }

    private static void assertFailsWith(DiskException.Kind kind, ThrowingCallable action) {
        assertThatThrownBy(action)
                .isInstanceOfSatisfying(
                        DiskException.class, e -> assertThat(e.getKind()).isEqualTo(kind));
    }

    private static void flipBit(Path file, int offset) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[offset] ^= 1;
        Files.write(file, bytes);
    }

    private static void putRows(Database database, String... keys) {
        WriteBatch batch = new WriteBatch();
        byte[] page = new byte[4000];
        new Random(1).nextBytes(page);
        for (String key : keys) {
            batch.put(ROWS, toBytes(key), toBytes(key));
            batch.put(PAGES, toBytes(key), page);
        }
        database.write(batch);
    }

    private static List<String> listKeys(DatabaseReader reader, String startKey, String endKey) {
        List<String> keys = new ArrayList<>();
        try (DatabaseReader.Cursor cursor = reader.openCursor(ROWS, toBytes(startKey), toBytes(endKey))) {
            while (cursor.advance()) {
                keys.add(new String(cursor.getKey(), UTF_8));
            }
        }
        return keys;
    }

    private static byte[] toBytes(String text) {
        return text.getBytes(UTF_8);
    }
}
