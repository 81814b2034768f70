package com.worthwise.storage.intern;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.Interning;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.storage.engine.LocalDisk;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs a write or a sweep at the points where it races with another operation. */
class InterningDatabaseTest {
    private static final Table STORED_ROWS = new Table("rows", Table.Layout.SMALL_VALUES);
    private static final Table ROWS = STORED_ROWS.withInterning(new Interning() {
        @Override
        public Part findPart(byte[] key, byte[] value) {
            return new Part(1, value.length - 1);
        }

        @Override
        public int getScopeLength(byte[] key) {
            return 1;
        }
    });

    private static final byte[] NO_KEY = {};
    private static final byte[] KEY = {1, 1};

    @TempDir
    Path directory;

    /** Each runs once, after the next call of the named method of {@link #rows}. */
    private final Map<String, Runnable> hooksByMethod = new HashMap<>();

    private LocalDisk disk;

    @AutoClose
    private Database rows;

    private Database database;

    @BeforeEach
    void openDatabase() {
        disk = new LocalDisk(directory, 64 << 20);
        rows = disk.openDatabase("db", List.of(STORED_ROWS, InterningDatabase.PARTS));
        Database hookedRows = (Database) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Database.class}, (_, method, arguments) -> {
                    Object result = method.invoke(rows, arguments);
                    Runnable hook = hooksByMethod.remove(method.getName());
                    if (hook != null) {
                        hook.run();
                    }
                    return result;
                });
        database = InterningDatabase.openDatabase(
                List.of(ROWS), new InterningDatabase.Limits(8, 1000), Runnable::run, _ -> hookedRows);
    }

    @Test
    void keepsAPartThatGetsAReferenceAfterTheSnapshotOfASweep() {
        putValue(1);
        putValue(2);
        hooksByMethod.put("createSnapshot", () -> putValue(1));

        database.eraseObsoleteData().join();

        assertThat(hooksByMethod).isEmpty();
        assertThat(database.getValue(ROWS, KEY)).isEqualTo(createValue(1));
    }

    @Test
    void readsAgainIfASweepDeletesThePartOfTheRowThatItRead() {
        putValue(1);
        hooksByMethod.put("getValues", () -> {
            putValue(2);
            database.eraseObsoleteData().join();
        });

        assertThat(database.getValue(ROWS, KEY)).isEqualTo(createValue(2));
    }

    @Test
    void sweepsWithoutAnErasure() {
        for (int seed = 0; seed < 100; seed++) {
            putValue(seed);
        }

        int partCount = 0;
        try (DatabaseReader.Cursor parts = rows.openCursor(InterningDatabase.PARTS, NO_KEY, NO_KEY)) {
            while (parts.advance()) {
                partCount++;
            }
        }
        assertThat(partCount).isBetween(1, 12);
    }

    @Test
    void reportsAnAbsentPartAsCorruption() {
        putValue(1);
        WriteBatch batch = new WriteBatch();
        batch.deleteRange(InterningDatabase.PARTS, NO_KEY, NO_KEY);
        rows.write(batch);

        assertThatThrownBy(() -> database.getValue(ROWS, KEY))
                .isInstanceOfSatisfying(
                        DiskException.class,
                        failure -> assertThat(failure.getKind()).isEqualTo(DiskException.Kind.CORRUPT));
    }

    @Test
    void readsADamagedDatabaseFromBeforeTheTableOfParts() {
        try (Database earlier = disk.openDatabase("earlier", List.of(STORED_ROWS))) {
            WriteBatch batch = new WriteBatch();
            batch.put(STORED_ROWS, KEY, createValue(1));
            earlier.write(batch);
            earlier.flush();
        }

        try (Database damaged = disk.openDamagedDatabase("earlier", List.of(ROWS))) {
            assertThat(damaged.getValue(ROWS, KEY)).isEqualTo(createValue(1));
        }
    }

    private void putValue(int seed) {
        WriteBatch batch = new WriteBatch();
        batch.put(ROWS, KEY, createValue(seed));
        database.write(batch);
    }

    private static byte[] createValue(int seed) {
        byte[] value = new byte[100];
        new Random(seed).nextBytes(value);
        value[0] = 0;
        return value;
    }
}
