package com.worthwise.storage.blob;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.worthwise.runtime.disk.BufferPool;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.storage.BufferBudget;
import com.worthwise.storage.TaskRunner;
import com.worthwise.storage.ThreadTaskRunner;
import com.worthwise.storage.cache.CachingDatabase;
import com.worthwise.storage.cache.RowMemory;
import com.worthwise.storage.file.LocalVolume;
import com.worthwise.storage.rocks.RocksRowStore;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlobDatabaseTest {
    private static final Table STEPS = new Table("steps", Table.Layout.SMALL_VALUES);
    private static final Table PAGES = new Table("pages", Table.Layout.LARGE_VALUES);
    /** With this table, the database keeps its last values in memory. */
    private static final Table ARCHIVE = new Table("archive", Table.Layout.ARCHIVED_VALUES);

    private static final int KEY_COUNT = 200;
    private static final int FILE_BYTES = 16 << 10;
    private static final byte[] NO_KEY = {};
    /** Runs no task, so only an explicit compaction collects. */
    private static final TaskRunner SUSPENDED_TASKS = new TaskRunner() {
        @Override
        public void execute(Runnable task) {}

        @Override
        public void schedule(Duration delay, Runnable task) {}
    };

    @TempDir
    Path root;

    @AutoClose
    private final ExecutorService executor = Executors.newCachedThreadPool();

    private final List<Table> tables = new ArrayList<>(List.of(STEPS, PAGES));
    private final AtomicInteger syncCount = new AtomicInteger();
    private final MeterRegistry meters = new SimpleMeterRegistry();
    private final BufferPool tailBuffers = new BufferPool(2, () -> ByteBuffer.allocateDirect(FILE_BYTES / 2));

    /** Collections flush at any time, so each batch stores its step, which tells what a reopened database must hold. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void matchesSortedMapAcrossCollectionsSnapshotsCheckpointsAndRestarts(long seed) {
        if (seed > 3) {
            tables.add(ARCHIVE);
        }
        SplittableRandom random = new SplittableRandom(seed);
        List<NavigableMap<Integer, byte[]>> models = new ArrayList<>(List.of(new TreeMap<>()));
        String path = "db";
        Database database = openDatabase(path);
        for (int round = 0; round < 30; round++) {
            NavigableMap<Integer, byte[]> earlierModel = models.getLast();
            int flushedStep = models.size() - 1;
            database.createCheckpoint("copy-" + round);
            try (Database.Snapshot snapshot = database.createSnapshot()) {
                for (int count = random.nextInt(150); count > 0; count--) {
                    writeRandomBatch(database, random, models);
                    if (random.nextInt(100) == 0) {
                        database.compactRange(PAGES, NO_KEY, NO_KEY);
                    }
                }
                assertPages(snapshot, earlierModel);
            }
            assertPages(database, models.getLast());
            assertScratchReads(database, random, models.getLast());

            database.close();
            path = random.nextInt(4) == 0 ? "copy-" + round : path;
            database = openDatabase(path);

            byte[] stepRow = database.getValue(STEPS, encodeInt(0));
            int step = stepRow == null ? 0 : ByteBuffer.wrap(stepRow).getInt();
            assertThat(step).isGreaterThanOrEqualTo(flushedStep);
            models.subList(step + 1, models.size()).clear();
            assertPages(database, models.getLast());
        }
        database.close();
    }

    @Test
    void closeReleasesTheTail() {
        tables.add(ARCHIVE);
        for (int round = 0; round < 3; round++) {
            try (Database database = openDatabase("db")) {
                putPage(database, encodeInt(0), new byte[1]);
            }
        }

        assertThat(tailBuffers.tryAcquireBuffer()).isNotNull();
        assertThat(tailBuffers.tryAcquireBuffer()).isNotNull();
    }

    @Test
    void archiveWritesSmallValuesWithTheNextFlush() throws Exception {
        tables.add(ARCHIVE);
        byte[] value = {1, 2, 3};
        try (Database database = openDatabase("db")) {
            putPage(database, encodeInt(0), value);
            assertThat(root.resolve("db/blobs").resolve(BlobFile.formatName(1, BlobFile.APPENDED_SUFFIX)))
                    .isEmptyFile();
            database.flush();
            putPage(database, encodeInt(1), value);

            assertThat(database.getValues(PAGES, List.of(encodeInt(0), encodeInt(1))))
                    .containsExactly(value, value);
            database.verifyChecksums();
        }
        try (Database database = openDatabase("db")) {
            assertThat(database.getValue(PAGES, encodeInt(0))).isEqualTo(value);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsCompletedWritesAndBoundsSpaceDuringCollections(boolean archived) throws Exception {
        if (archived) {
            tables.add(ARCHIVE);
        }
        List<byte[]> keys = IntStream.range(0, KEY_COUNT)
                .mapToObj(BlobDatabaseTest::encodeInt)
                .toList();
        AtomicIntegerArray completedValues = new AtomicIntegerArray(KEY_COUNT);
        try (Database database = openDatabase("db")) {
            keys.forEach(key -> putPage(database, key, new byte[1000]));
            Future<?> writer = executor.submit(() -> {
                SplittableRandom random = new SplittableRandom(1);
                for (int value = 1; syncCount.get() < 50; value++) {
                    int key = random.nextInt(1 + random.nextInt(KEY_COUNT));
                    putPage(
                            database,
                            keys.get(key),
                            ByteBuffer.allocate(1000).putInt(value).array());
                    completedValues.set(key, value);
                }
            });
            while (!writer.isDone()) {
                int[] minValues =
                        IntStream.range(0, KEY_COUNT).map(completedValues::get).toArray();
                var values = database.getValues(PAGES, keys);
                for (int key = 0; key < KEY_COUNT; key++) {
                    assertThat(ByteBuffer.wrap(values.get(key)).getInt()).isGreaterThanOrEqualTo(minValues[key]);
                }
            }
            writer.get();
            assertThat(root.resolve("db/blobs").resolve(BlobFile.formatName(1, BlobFile.APPENDED_SUFFIX)))
                    .doesNotExist();

            database.compactRange(PAGES, NO_KEY, NO_KEY);

            assertThat(readFiles().values().stream()
                            .mapToInt(content -> content.length)
                            .sum())
                    .isBetween(KEY_COUNT * 1000, KEY_COUNT * 1050);
        }
    }

    @Test
    void syncsValuesBeforeAutomaticFlushMakesReferencesDurable() {
        try (Database database = openDatabase("db")) {
            putPage(database, encodeInt(0), new byte[100]);
            assertThat(syncCount).hasValue(0);

            for (int key = 0; database.getDurableValue(PAGES, encodeInt(0)) == null; key++) {
                WriteBatch batch = new WriteBatch();
                batch.put(STEPS, encodeInt(key), new byte[10_000]);
                database.write(batch);
            }

            assertThat(syncCount).hasPositiveValue();
        }
    }

    @Test
    void deletesReplacedFilesThatCrashLeftBehind() throws IOException {
        NavigableMap<Integer, byte[]> model;
        Map<Path, byte[]> replacedFiles;
        try (Database database = openDatabase("db", SUSPENDED_TASKS)) {
            model = writePagesAndDeleteHalf(database);
            replacedFiles = readFiles();
            database.compactRange(PAGES, NO_KEY, NO_KEY);
        }
        Map<Path, byte[]> packedFiles = readFiles();
        assertThat(packedFiles.keySet())
                .hasSizeLessThan(replacedFiles.size())
                .allMatch(path -> BlobFile.isPacked(path.toString()));
        for (Map.Entry<Path, byte[]> file : replacedFiles.entrySet()) {
            Files.write(file.getKey(), file.getValue());
        }

        try (Database database = openDatabase("db")) {
            assertPages(database, model);
            assertThat(readFiles()).containsOnlyKeys(packedFiles.keySet());
        }
    }

    /** The offsets are in the extent count, the extents and a value. -1 deletes the file. */
    @ParameterizedTest
    @ValueSource(ints = {0, 30, 3000, -1})
    void reportsDamagedPackedFileAsCorrupt(int offset) throws IOException {
        try (Database database = openDatabase("db", SUSPENDED_TASKS)) {
            writePagesAndDeleteHalf(database);
            database.compactRange(PAGES, NO_KEY, NO_KEY);
        }
        Map.Entry<Path, byte[]> file = new TreeMap<>(readFiles()).firstEntry();
        if (offset < 0) {
            Files.delete(file.getKey());
        } else {
            file.getValue()[offset] ^= 1;
            Files.write(file.getKey(), file.getValue());
        }

        assertThatThrownBy(() -> {
                    try (Database database = openDatabase("db")) {
                        database.verifyChecksums();
                    }
                })
                .isInstanceOfSatisfying(
                        DiskException.class, e -> assertThat(e.getKind()).isEqualTo(DiskException.Kind.CORRUPT));
    }

    @Test
    void readAheadReturnsTheSameValuesWithFewReads() {
        SplittableRandom random = new SplittableRandom(1);
        Map<Integer, byte[]> model = new HashMap<>();
        try (Database database = openDatabase("db", SUSPENDED_TASKS)) {
            for (int key = 1; key < 3000; key += 2) {
                model.put(key, createValue(random, key % 701 == 0 ? 300_000 : random.nextInt(200)));
                putPage(database, encodeInt(key), model.get(key));
            }
            database.flush();
        }
        try (Database database = openDatabase("db", SUSPENDED_TASKS);
                Database.Snapshot snapshot = database.createSnapshot()) {
            snapshot.enableReadAhead(PAGES);
            putPage(database, encodeInt(2), new byte[1]);
            double initialReadCount = countBlobReads();
            for (int key = 0; key < 3010; key++) {
                assertThat(snapshot.getValue(PAGES, encodeInt(key))).isEqualTo(model.get(key));
            }
            assertThat(countBlobReads() - initialReadCount).isBetween(1.0, model.size() / 10.0);
            random.ints(100, 0, 3010)
                    .forEach(key ->
                            assertThat(snapshot.getValue(PAGES, encodeInt(key))).isEqualTo(model.get(key)));
        }
    }

    @Test
    void readAheadFailsOnlyForTheDamagedValue() throws IOException {
        List<byte[]> values = Stream.of(1, 2, 3)
                .map(seed -> createValue(new SplittableRandom(seed), 100))
                .toList();
        try (Database database = openDatabase("db", SUSPENDED_TASKS)) {
            values.forEach(value -> putPage(database, encodeInt(values.indexOf(value)), value));
            database.flush();
        }
        Map.Entry<Path, byte[]> file = new TreeMap<>(readFiles()).firstEntry();
        int offset = new String(file.getValue(), StandardCharsets.ISO_8859_1)
                .indexOf(new String(values.get(1), StandardCharsets.ISO_8859_1));
        file.getValue()[offset] ^= 1;
        Files.write(file.getKey(), file.getValue());

        try (Database database = openDatabase("db", SUSPENDED_TASKS);
                Database.Snapshot snapshot = database.createSnapshot()) {
            snapshot.enableReadAhead(PAGES);
            assertThat(snapshot.getValue(PAGES, encodeInt(0))).isEqualTo(values.get(0));
            assertThatThrownBy(() -> snapshot.getValue(PAGES, encodeInt(1))).isInstanceOf(DiskException.class);
            assertThat(snapshot.getValue(PAGES, encodeInt(2))).isEqualTo(values.get(2));
        }
    }

    private double countBlobReads() {
        return meters.get("worthwise.storage.reads").counters().stream()
                .filter(counter ->
                        String.valueOf(counter.getId().getTag("source")).endsWith("blobs"))
                .mapToDouble(Counter::count)
                .sum();
    }

    private Database openDatabase(String path) {
        return openDatabase(path, ThreadTaskRunner.INSTANCE);
    }

    private Database openDatabase(String path, TaskRunner tasks) {
        LocalVolume volume = new LocalVolume(root);
        volume.getStatistics().registerMeters(meters);
        return BlobDatabase.openDatabase(
                new BlobContext(volume, tasks, FILE_BYTES, 8 * FILE_BYTES, tailBuffers), path, tables, flushHook -> {
                    Database rows = new RocksRowStore(volume, executor, 16 << 20).openRows(path, tables, () -> {
                        flushHook.run();
                        syncCount.incrementAndGet();
                    });
                    return new CachingDatabase(
                            rows,
                            tables,
                            new RowMemory(1 << 16, new BufferBudget(1 << 20, executor), ByteBuffer::allocate),
                            4096,
                            executor);
                });
    }

    private Map<Path, byte[]> readFiles() throws IOException {
        Map<Path, byte[]> contents = new HashMap<>();
        try (Stream<Path> files = Files.list(root.resolve("db/blobs"))) {
            for (Path file : files.toList()) {
                contents.put(file, Files.readAllBytes(file));
            }
        }
        return contents;
    }

    private static NavigableMap<Integer, byte[]> writePagesAndDeleteHalf(Database database) {
        SplittableRandom random = new SplittableRandom(1);
        NavigableMap<Integer, byte[]> model = new TreeMap<>();
        WriteBatch deletions = new WriteBatch();
        for (int key = 0; key < 20; key++) {
            model.put(key, createValue(random, 1700));
            putPage(database, encodeInt(key), model.get(key));
            if (key % 2 == 0 || key > 14) {
                deletions.delete(PAGES, encodeInt(key));
                model.remove(key);
            }
        }
        database.write(deletions);
        return model;
    }

    private static void writeRandomBatch(
            Database database, SplittableRandom random, List<NavigableMap<Integer, byte[]>> models) {
        NavigableMap<Integer, byte[]> model = new TreeMap<>(models.getLast());
        WriteBatch batch = new WriteBatch();
        batch.put(STEPS, encodeInt(0), encodeInt(models.size()));
        for (int count = random.nextInt(8); count > 0; count--) {
            int key = random.nextInt(1 + random.nextInt(KEY_COUNT));
            int choice = random.nextInt(1000);
            if (choice < 2) {
                batch.deleteRange(PAGES, encodeInt(key * choice), NO_KEY);
                model.tailMap(key * choice).clear();
            } else if (choice < 100) {
                batch.delete(PAGES, encodeInt(key));
                model.remove(key);
            } else {
                int length = choice == 100 ? 3 * BlobLog.BUFFER_BYTES / 2 : choice < 150 ? 0 : random.nextInt(2000);
                model.put(key, createValue(random, length));
                batch.put(PAGES, encodeInt(key), model.get(key));
            }
        }
        database.write(batch);
        models.add(model);
    }

    private static void assertPages(DatabaseReader reader, NavigableMap<Integer, byte[]> model) {
        List<Integer> keys = new ArrayList<>();
        try (DatabaseReader.Cursor cursor = reader.openCursor(PAGES, NO_KEY, NO_KEY)) {
            while (cursor.advance()) {
                keys.add(ByteBuffer.wrap(cursor.getKey()).getInt());
                assertThat(model.get(keys.getLast()))
                        .isEqualTo(cursor.getValue())
                        .isEqualTo(reader.getValue(PAGES, cursor.getKey()));
            }
        }
        assertThat(keys).containsExactlyElementsOf(model.keySet());
    }

    /** Several reads share a buffer that is too small for them, and no result is overwritten by a later one. */
    private static void assertScratchReads(
            DatabaseReader reader, SplittableRandom random, NavigableMap<Integer, byte[]> model) {
        byte[] scratchBytes = createValue(random, random.nextInt(30_000));
        ByteBuffer scratch = ByteBuffer.wrap(scratchBytes);
        List<ByteString> values = new ArrayList<>();
        List<ByteString> expectedValues = new ArrayList<>();
        for (int round = 0; round < 4; round++) {
            List<byte[]> keys = new ArrayList<>();
            random.ints(12, 0, KEY_COUNT).forEach(key -> {
                keys.add(encodeInt(key));
                expectedValues.add(model.containsKey(key) ? ByteString.copyFrom(model.get(key)) : null);
            });
            values.addAll(reader.readValues(PAGES, keys, scratch));
        }
        assertThat(values).isEqualTo(expectedValues);
    }

    private static void putPage(Database database, byte[] key, byte[] value) {
        WriteBatch batch = new WriteBatch();
        batch.put(PAGES, key, value);
        database.write(batch);
    }

    private static byte[] createValue(SplittableRandom random, int length) {
        byte[] value = new byte[length];
        random.nextBytes(value);
        return value;
    }

    private static byte[] encodeInt(int value) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(value).array();
    }
}
