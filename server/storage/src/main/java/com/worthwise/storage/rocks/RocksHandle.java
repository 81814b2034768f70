package com.worthwise.storage.rocks;

import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.PendingOperations;
import com.worthwise.runtime.disk.Table;
import com.worthwise.storage.file.IoStatistics;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Guards the native objects of one database: using one after it was freed would crash the process. */
final class RocksHandle {
    private static final long POLL_INTERVAL_NANOS = 10_000_000;

    private final Path directory;
    private final RocksDB database;
    private final Map<String, ColumnFamilyHandle> families;
    private final Map<String, IoStatistics.Source> ioSources;
    private final TableFileListener listener;
    private final StampedLock lock = new StampedLock();
    private final Lock sharedLock = lock.asReadLock();
    private final AtomicBoolean closed = new AtomicBoolean();
    private final Set<Dependent> dependents = ConcurrentHashMap.newKeySet();

    /** A cursor or snapshot, which must be freed before the database. */
    interface Dependent {
        void freeNativeObjects(RocksDB database);
    }

    interface Operation<T extends @Nullable Object> {
        T run(RocksDB database) throws RocksDBException;
    }

    interface Action {
        void run(RocksDB database) throws RocksDBException;
    }

    RocksHandle(
            Path directory,
            RocksDB database,
            Map<String, ColumnFamilyHandle> families,
            Map<String, IoStatistics.Source> ioSources,
            TableFileListener listener) {
        this.ioSources = ioSources;
        this.listener = listener;
        this.directory = directory;
        this.database = database;
        this.families = families;
    }

    static DiskException translateFailure(Path directory, RocksDBException failure) {
        Status.Code code = failure.getStatus() == null
                ? Status.Code.Undefined
                : failure.getStatus().getCode();
        String message = String.valueOf(failure.getMessage());
        if (message.contains("While pread")) {
            return DiskException.createReadError(
                    new DiskException(DiskException.Kind.IO_ERROR, "database " + directory + ": " + message, failure));
        }
        boolean corrupt = code == Status.Code.Corruption
                || code == Status.Code.NotFound
                || message.contains("No such file or directory")
                // A manifest that has lost a table.
                || message.contains("Column family not found");
        return new DiskException(
                corrupt ? DiskException.Kind.CORRUPT : DiskException.Kind.IO_ERROR,
                "database " + directory + ": " + message,
                failure);
    }

    ColumnFamilyHandle getFamily(Table table) {
        ColumnFamilyHandle family = families.get(table.name());
        if (family == null && ioSources.containsKey(table.name())) {
            throw new DiskException(
                    DiskException.Kind.CORRUPT,
                    "the damaged database " + directory + " lacks table " + table.name(),
                    null);
        }
        if (family == null) {
            throw new IllegalArgumentException("database " + directory + " has no table " + table.name());
        }
        return family;
    }

    /** Attributes the calling thread's latest reads to {@code table}, and returns true if they include an index or a filter. Call it inside a guarded operation. */
    boolean recordReads(Table table, IoStatistics.Activity activity) {
        return BlockReadCounter.recordReads(database, Objects.requireNonNull(ioSources.get(table.name())), activity);
    }

    /** Reads one row, as a pending operation of the disk. Call it inside a guarded operation. */
    byte @Nullable [] readValue(Table table, ReadOptions options, byte[] key) throws RocksDBException {
        PendingOperations.Generation pending =
                Objects.requireNonNull(ioSources.get(table.name())).beginRead();
        try {
            return database.get(getFamily(table), options, key);
        } finally {
            pending.endOperation();
        }
    }

    /** Like {@link #readValue} for each key, but it reads a block once for all its rows. */
    List<byte @Nullable []> readValues(Table table, ReadOptions options, List<byte[]> keys) throws RocksDBException {
        List<byte @Nullable []> values = new ArrayList<>(keys.size());
        if (keys.size() > 1) {
            PendingOperations.Generation pending =
                    Objects.requireNonNull(ioSources.get(table.name())).beginRead();
            try {
                values.addAll(
                        database.multiGetAsList(options, Collections.nCopies(keys.size(), getFamily(table)), keys));
            } finally {
                pending.endOperation();
            }
        } else {
            keys.forEach(_ -> values.add(null));
        }
        for (int index = 0; index < keys.size(); index++) {
            // multiGetAsList reports a failed read as an absent key, which would hide corruption.
            if (values.get(index) == null) {
                values.set(index, readValue(table, options, keys.get(index)));
            }
        }
        return values;
    }

    List<ColumnFamilyHandle> getFamilies() {
        return List.copyOf(families.values());
    }

    <T extends @Nullable Object> T callGuarded(Operation<T> operation) {
        checkOpen();
        sharedLock.lock();
        try {
            checkOpen();
            return operation.run(database);
        } catch (RocksDBException e) {
            checkOpen();
            throw translateFailure(directory, e);
        } finally {
            sharedLock.unlock();
        }
    }

    void runGuarded(Action action) {
        callGuarded(rocks -> {
            action.run(rocks);
            return true;
        });
    }

    /** Call it inside a guarded operation. */
    <D extends Dependent> D addDependent(D dependent) {
        dependents.add(dependent);
        return dependent;
    }

    void releaseDependent(Dependent dependent) {
        sharedLock.lock();
        try {
            if (dependents.remove(dependent)) {
                dependent.freeNativeObjects(database);
            }
        } finally {
            sharedLock.unlock();
        }
    }

    /** Blocks until the cursors and snapshots that are open now are closed. */
    void awaitOpenDependents() {
        List<Dependent> openDependents = List.copyOf(dependents);
        waitUntil(_ -> openDependents.stream().noneMatch(dependents::contains));
    }

    /** Polls {@code condition}, and fails with {@code CLOSED} if the database is closed first. */
    void waitUntil(Operation<Boolean> condition) {
        while (!callGuarded(condition)) {
            LockSupport.parkNanos(POLL_INTERVAL_NANOS);
        }
    }

    void close() {
        if (closed.getAndSet(true)) {
            return;
        }
        // Ends a manual compaction or flush, which holds the shared lock.
        database.cancelAllBackgroundWork(false);
        long stamp = lock.writeLock();
        try {
            dependents.forEach(dependent -> dependent.freeNativeObjects(database));
            dependents.clear();
            database.close();
            listener.close();
        } finally {
            lock.unlockWrite(stamp);
        }
    }

    private void checkOpen() {
        if (closed.get()) {
            throw new DiskException(DiskException.Kind.CLOSED, "database " + directory + " is closed", null);
        }
    }
}
