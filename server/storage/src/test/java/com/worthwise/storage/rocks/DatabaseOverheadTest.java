package com.worthwise.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.storage.file.LocalVolume;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What hundreds of databases cost a node whose engine has little memory. */
class DatabaseOverheadTest {
    private static final List<Table> TABLES = IntStream.range(0, 4)
            .mapToObj(index -> new Table("rows" + index, Table.Layout.SMALL_VALUES))
            .toList();
    private static final byte[] KEY = {1};

    @Test
    void nearlyEmptyDatabasesFitTheMemtableBudget(@TempDir Path directory) {
        // About the same memory for each table as on a node of 1 GiB with 345 replicas.
        RocksRowStore store = new RocksRowStore(new LocalVolume(directory), Runnable::run, 2 << 20);
        List<Database> databases = IntStream.range(0, 20)
                .mapToObj(index -> store.openRows("database" + index, TABLES, null))
                .toList();
        try {
            WriteBatch batch = new WriteBatch();
            TABLES.forEach(table -> batch.put(table, KEY, new byte[3000]));
            for (int round = 0; round < 2; round++) {
                databases.forEach(database -> database.write(batch));
            }

            assertThat(databases)
                    .noneMatch(database ->
                            database.hasUnfinishedFlush() || database.getDurableValue(TABLES.getFirst(), KEY) != null);
        } finally {
            databases.forEach(Database::close);
        }
    }

    @Test
    void databaseHasNoLoggerOfItsOwn(@TempDir Path directory) {
        new RocksRowStore(new LocalVolume(directory), Runnable::run, 32 << 20)
                .openRows("", TABLES, null)
                .close();

        assertThat(directory.resolve("CURRENT")).exists();
        assertThat(directory.resolve("LOG")).doesNotExist();
    }
}
