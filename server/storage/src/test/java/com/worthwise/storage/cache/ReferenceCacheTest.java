package com.worthwise.storage.cache;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.storage.BufferBudget;
import com.worthwise.storage.file.LocalVolume;
import com.worthwise.storage.rocks.RocksRowStore;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReferenceCacheTest {
    private static final Table TABLE = new Table("references", Table.Layout.LARGE_VALUES);
    private static final int KEY_COUNT = 1500;

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private Runnable cursorHook = () -> {};
    private int readCount;

    @AutoClose
    private Database rows;

    @BeforeEach
    void writeRows(@TempDir Path directory) {
        rows = new RocksRowStore(new LocalVolume(directory), Runnable::run, 32 << 20)
                .openRows("", List.of(TABLE), null);
        WriteBatch batch = new WriteBatch();
        for (int index = 0; index < KEY_COUNT; index++) {
            batch.put(TABLE, createKey(index), createValue(index));
        }
        rows.write(batch);
    }

    @Test
    void servesAllReferencesWithoutTheRowStoreAfterItsLoad() {
        Database database = openDatabase();
        tasks.remove().run();

        for (int index = 0; index < KEY_COUNT; index++) {
            assertThat(database.getValue(TABLE, createKey(index))).isEqualTo(createValue(index));
        }
        assertThat(readCount).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void loadDoesNotBringBackARowThatWasDeletedMeanwhile(boolean drained) {
        Database database = openDatabase();
        cursorHook = () -> {
            cursorHook = () -> {};
            WriteBatch batch = new WriteBatch();
            batch.delete(TABLE, createKey(0));
            database.write(batch);
            if (drained) {
                database.createSnapshot().close();
            }
        };

        tasks.remove().run();

        assertThat(database.getValue(TABLE, createKey(0))).isNull();
    }

    @Test
    void returnsOnlyTheLatestValueOfTheSameKeyAndNamespace() {
        ReferenceCache cache = new ReferenceCache(8 << 10, ByteBuffer::allocate);
        SplittableRandom random = new SplittableRandom(1);
        byte[][][] values = new byte[2][300][];
        int hitCount = 0;
        for (int step = 0; step < 50_000; step++) {
            int namespace = random.nextInt(values.length);
            int index = random.nextInt(values[0].length);
            RowKey key = new RowKey(createKey(index));
            byte[] cached = cache.findValue(namespace, key);
            if (cached != null) {
                assertThat(cached).isEqualTo(values[namespace][index]);
                hitCount++;
            }
            if (values[namespace][index] == null || random.nextInt(4) == 0) {
                values[namespace][index] = random.nextInt(4) == 0 ? RowCache.ABSENT : createValue(step);
                cache.updateValue(namespace, key, values[namespace][index]);
            } else if (cached == null) {
                cache.putValue(namespace, key, values[namespace][index]);
            }
        }
        assertThat(hitCount).isBetween(10_000, 30_000);
    }

    private Database openDatabase() {
        Database observedRows = (Database) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Database.class}, (_, method, arguments) -> {
                    Object result = method.invoke(rows, arguments);
                    readCount += method.getName().startsWith("getValue") ? 1 : 0;
                    if (method.getName().equals("openCursor")) {
                        cursorHook.run();
                    }
                    return result;
                });
        RowMemory memory = new RowMemory(1 << 20, new BufferBudget(1 << 20, tasks::add), ByteBuffer::allocate);
        return new CachingDatabase(observedRows, List.of(TABLE), memory, 1 << 20, tasks::add);
    }

    private static byte[] createKey(int index) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(index).array();
    }

    private static byte[] createValue(long address) {
        return ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(address)
                .putLong(~address)
                .array();
    }
}
