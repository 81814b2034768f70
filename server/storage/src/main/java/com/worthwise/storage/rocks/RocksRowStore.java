package com.worthwise.storage.rocks;

import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.Table;
import com.worthwise.storage.RowStore;
import com.worthwise.storage.file.IoStatistics;
import com.worthwise.storage.file.LocalVolume;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.DBOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Opens RocksDB databases that share one memory budget. It loads RocksDB on first use, which a gateway never needs. */
public final class RocksRowStore implements RowStore {
    private final LocalVolume volume;
    private final Executor executor;
    private final long memoryBytes;
    private final boolean compressesAllRows;
    private @Nullable RocksResources resources;

    public RocksRowStore(LocalVolume volume, Executor executor, long memoryBytes) {
        this(volume, executor, memoryBytes, false);
    }

    /** Unless it {@code compressesAllRows}, it compresses only the tables that requests seldom read. */
    public RocksRowStore(LocalVolume volume, Executor executor, long memoryBytes, boolean compressesAllRows) {
        this.compressesAllRows = compressesAllRows;
        this.volume = volume;
        this.executor = executor;
        this.memoryBytes = memoryBytes;
    }

    @Override
    public Database openRows(String path, List<Table> tables, @Nullable Runnable flushHook) {
        return openDatabase(path, tables, flushHook, false);
    }

    @Override
    public Database openDamagedRows(String path, List<Table> tables) {
        return openDatabase(path, tables, null, true);
    }

    private Database openDatabase(String path, List<Table> tables, @Nullable Runnable flushHook, boolean damaged) {
        RocksResources shared = getResources();
        Path directory = volume.resolvePath(path);
        RocksManifest.checkRecordTypes(directory);
        List<Table> allTables = new ArrayList<>(tables);
        allTables.remove(RocksDatabase.FORMAT_TABLE);
        allTables.addFirst(RocksDatabase.FORMAT_TABLE);
        Map<String, IoStatistics.Source> sources = new HashMap<>();
        allTables.forEach(
                table -> sources.put(table.name(), volume.getStatistics().getSource(path, table.metricLabel())));
        if (damaged) {
            // A database of an earlier release lacks the newer tables, and a read-only one cannot create them.
            Set<String> storedNames = listTableNames(directory);
            if (storedNames.contains(tables.getFirst().name())) {
                allTables.removeIf(table -> !storedNames.contains(table.name()));
            }
        }
        List<ColumnFamilyDescriptor> descriptors = allTables.stream()
                .map(table -> new ColumnFamilyDescriptor(
                        table.name().getBytes(StandardCharsets.UTF_8), shared.getTableOptions(table.layout())))
                .toList();
        List<ColumnFamilyHandle> handles = new ArrayList<>();
        RocksDB rocks;
        TableFileListener listener = new TableFileListener(flushHook, sources);
        try (DBOptions options = new DBOptions(shared.databaseOptions)) {
            rocks = damaged
                    ? RocksDB.openReadOnly(options.setParanoidChecks(false), directory.toString(), descriptors, handles)
                    : RocksDB.open(options.setListeners(List.of(listener)), directory.toString(), descriptors, handles);
        } catch (RocksDBException e) {
            listener.close();
            throw RocksHandle.translateFailure(directory, e);
        }
        listener.setDatabase(rocks);
        Map<String, ColumnFamilyHandle> families = new HashMap<>();
        for (int index = 0; index < allTables.size(); index++) {
            families.put(allTables.get(index).name(), handles.get(index));
        }
        return new RocksDatabase(
                volume,
                path,
                tables.stream().filter(allTables::contains).toList(),
                shared,
                new RocksHandle(directory, rocks, families, sources, listener),
                executor);
    }

    private static Set<String> listTableNames(Path directory) {
        try (Options options = new Options()) {
            return RocksDB.listColumnFamilies(options, directory.toString()).stream()
                    .map(name -> new String(name, StandardCharsets.UTF_8))
                    .collect(Collectors.toSet());
        } catch (RocksDBException e) {
            throw RocksHandle.translateFailure(directory, e);
        }
    }

    private synchronized RocksResources getResources() {
        if (resources == null) {
            resources = new RocksResources(memoryBytes, compressesAllRows, executor, volume.getSpace());
            volume.getStatistics().registerMemory("cache", resources.cache::getUsage);
            volume.getStatistics().registerMemory("pinned", resources.cache::getPinnedUsage);
        }
        return resources;
    }
}
