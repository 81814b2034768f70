package com.worthwise.storage.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.storage.BufferBudget;
import com.worthwise.storage.ThreadTaskRunner;
import com.worthwise.storage.file.LocalVolume;
import com.worthwise.storage.rocks.RocksRowStore;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CachingDatabaseTest {
    private static final List<Table> TABLES = List.of(
            new Table("rows", Table.Layout.SMALL_VALUES),
            new Table("other_rows", Table.Layout.SMALL_VALUES),
            new Table("uncached_rows", Table.Layout.SCANNED_VALUES));
    private static final int KEY_COUNT = 100;
    private static final byte[] NO_KEY = {};

    @TempDir
    Path directory;

    /** The caches are small enough to wrap around many times, and some values exceed a slab. */
    @ParameterizedTest
    @CsvSource({"8192,0", "8192,4096", "65536,1000000", "0,4096"})
    void matchesSortedMapsAndRecoversWholeBatches(long cacheBytes, long maxBufferedBytes) {
        SplittableRandom random = new SplittableRandom(cacheBytes + maxBufferedBytes);
        RowMemory memory =
                new RowMemory(cacheBytes, new BufferBudget(1 << 20, ThreadTaskRunner.INSTANCE), ByteBuffer::allocate);
        Database database = openDatabase(memory, maxBufferedBytes);
        List<NavigableMap<Integer, byte[]>> model = TABLES.stream()
                .<NavigableMap<Integer, byte[]>>map(_ -> new TreeMap<>())
                .toList();
        List<NavigableMap<Integer, byte[]>> flushedModel = copyModel(model);
        for (int step = 0; step < 6000; step++) {
            int choice = random.nextInt(1000);
            if (choice < 500) {
                database.write(createRandomBatch(random, model));
            } else if (choice < 985) {
                int tableIndex = random.nextInt(TABLES.size());
                List<Integer> keys = random.ints(5, 0, KEY_COUNT).boxed().toList();
                assertThat(database.getValues(
                                TABLES.get(tableIndex),
                                keys.stream()
                                        .map(CachingDatabaseTest::encodeInt)
                                        .toList()))
                        .containsExactlyElementsOf(
                                keys.stream().map(model.get(tableIndex)::get).toList());
            } else if (choice < 990) {
                assertRows(database, model);
            } else if (choice < 995) {
                List<NavigableMap<Integer, byte[]>> snapshotModel = copyModel(model);
                try (Database.Snapshot snapshot = database.createSnapshot()) {
                    database.write(createRandomBatch(random, model));
                    assertRows(snapshot, snapshotModel);
                }
            } else if (choice < 998) {
                database.flush();
                flushedModel = copyModel(model);
            } else {
                database.close();
                database = openDatabase(memory, maxBufferedBytes);
                model = copyModel(flushedModel);
                assertRows(database, model);
            }
        }
        Database closed = database;
        closed.close();
        assertThatThrownBy(() -> closed.getValue(TABLES.getFirst(), encodeInt(0)))
                .isInstanceOf(DiskException.class);
    }

    @Test
    void drainsForPrefixSnapshotOnlyIfPrefixIsBuffered() {
        Table table = TABLES.getFirst();
        byte[] key = "prefix-1/key".getBytes(StandardCharsets.US_ASCII);
        try (Database database = openDatabase(
                new RowMemory(4096, new BufferBudget(1 << 20, ThreadTaskRunner.INSTANCE), ByteBuffer::allocate),
                1 << 20)) {
            WriteBatch batch = new WriteBatch();
            batch.put(table, key, encodeInt(1));
            database.write(batch);

            try (var other = database.createPrefixSnapshot("prefix-2".getBytes(StandardCharsets.US_ASCII));
                    var own = database.createPrefixSnapshot(Arrays.copyOf(key, 9))) {
                assertThat(other.getValue(table, key)).isNull();
                assertThat(own.getValue(table, key)).isEqualTo(encodeInt(1));
            }
        }
    }

    /** A read that misses the cache races with writes, evictions and drains. */
    @ParameterizedTest
    @ValueSource(longs = {0, 2048})
    void neverReturnsOlderValueThanCompletedWrite(long maxBufferedBytes) throws Exception {
        Table table = TABLES.getFirst();
        List<byte[]> keys = IntStream.range(0, KEY_COUNT)
                .mapToObj(CachingDatabaseTest::encodeInt)
                .toList();
        AtomicIntegerArray completedValues = new AtomicIntegerArray(KEY_COUNT);
        try (Database database = openDatabase(
                        new RowMemory(4096, new BufferBudget(1 << 20, ThreadTaskRunner.INSTANCE), ByteBuffer::allocate),
                        maxBufferedBytes);
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<?> writer = executor.submit(() -> {
                for (int value = 1; value < 100_000; value++) {
                    WriteBatch batch = new WriteBatch();
                    batch.put(table, keys.get(value % KEY_COUNT), encodeInt(value));
                    database.write(batch);
                    completedValues.set(value % KEY_COUNT, value);
                }
            });
            while (!writer.isDone()) {
                int[] minValues = new int[KEY_COUNT];
                Arrays.setAll(minValues, completedValues::get);
                var values = database.getValues(table, keys);
                for (int key = 0; key < KEY_COUNT; key++) {
                    byte[] value = Objects.requireNonNullElse(values.get(key), encodeInt(0));
                    assertThat(ByteBuffer.wrap(value).getInt()).isGreaterThanOrEqualTo(minValues[key]);
                }
            }
            writer.get();
        }
    }

    private Database openDatabase(RowMemory memory, long maxBufferedBytes) {
        return new CachingDatabase(
                new RocksRowStore(new LocalVolume(directory), Runnable::run, 32 << 20).openRows("", TABLES, null),
                TABLES,
                memory,
                maxBufferedBytes,
                task -> Thread.ofPlatform().start(task));
    }

    private static WriteBatch createRandomBatch(SplittableRandom random, List<NavigableMap<Integer, byte[]>> model) {
        WriteBatch batch = new WriteBatch();
        for (int count = random.nextInt(6); count > 0; count--) {
            int tableIndex = random.nextInt(TABLES.size());
            int key = random.nextInt(KEY_COUNT);
            int choice = random.nextInt(500);
            if (choice == 0) {
                batch.deleteRange(TABLES.get(tableIndex), encodeInt(key), encodeInt(key + 20));
                model.get(tableIndex).subMap(key, key + 20).clear();
            } else if (choice < 100) {
                batch.delete(TABLES.get(tableIndex), encodeInt(key));
                model.get(tableIndex).remove(key);
            } else {
                byte[] value = new byte[random.nextInt(choice < 150 ? 600 : 30)];
                random.nextBytes(value);
                if (choice % 2 == 0 && !model.get(tableIndex).containsKey(key)) {
                    batch.insert(TABLES.get(tableIndex), encodeInt(key), value);
                } else {
                    batch.put(TABLES.get(tableIndex), encodeInt(key), value);
                }
                model.get(tableIndex).put(key, value);
            }
        }
        return batch;
    }

    private static void assertRows(DatabaseReader reader, List<NavigableMap<Integer, byte[]>> model) {
        for (int tableIndex = 0; tableIndex < TABLES.size(); tableIndex++) {
            List<Integer> keys = new ArrayList<>();
            try (DatabaseReader.Cursor cursor = reader.openCursor(TABLES.get(tableIndex), NO_KEY, NO_KEY)) {
                while (cursor.advance()) {
                    keys.add(ByteBuffer.wrap(cursor.getKey()).getInt());
                    assertThat(cursor.getValue())
                            .isEqualTo(model.get(tableIndex).get(keys.getLast()));
                }
            }
            assertThat(keys).containsExactlyElementsOf(model.get(tableIndex).keySet());
        }
    }

    private static List<NavigableMap<Integer, byte[]>> copyModel(List<NavigableMap<Integer, byte[]>> model) {
        return model.stream().<NavigableMap<Integer, byte[]>>map(TreeMap::new).toList();
    }

    private static byte[] encodeInt(int value) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(value).array();
    }
}
