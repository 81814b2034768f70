package com.worthwise.storage.blob;

import com.google.protobuf.ByteString;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.storage.file.IoStatistics;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the values of {@link Table.Layout#LARGE_VALUES} tables in a {@link BlobLog}, and references to them in the
 * delegate, which must call {@link BlobLog#syncFiles} before it makes any row durable.
 *
 * <p>A set of files holds every value that rows refer to while it is the current set. So a reader pins the set, reads
 * the references, and repeats both if the set was replaced meanwhile. The monitor serializes writes.
 */
public final class BlobDatabase implements Database {
    private static final Logger LOGGER = LoggerFactory.getLogger(BlobDatabase.class);
    /** The garbage that a scheduled collection leaves, as a share of what the {@link GarbageBudget} allows. */
    private static final double REMAINING_GARBAGE_SHARE = 0.5;
    /** Below this share, the estimate that caused the collection was too high, and it rewrites nothing. */
    private static final double MIN_COLLECTED_GARBAGE_SHARE = 0.8;

    private static final double MAX_GARBAGE_RATIO_AFTER_COMPACTION = 0.02;

    private final Database delegate;
    private final BlobContext context;
    private final BlobLog log;
    private final BlobCollector collector;
    /** Held during a collection, and taken before the monitor. */
    private final ReentrantLock collectionLock = new ReentrantLock();

    private final AtomicBoolean measurementRequested = new AtomicBoolean();
    private volatile boolean measured;
    /** Since the last report to the scheduler. */
    private long appendedBytes;
    /** As of the last scan of the references. All other bytes count as garbage, also those appended since. */
    private volatile long measuredLiveBytes;
    /** The failure of a collection, which every later write reports. */
    private volatile @Nullable DiskException failure;

    private BlobDatabase(Database delegate, List<Table> tables, BlobContext context, BlobLog log) {
        this.delegate = delegate;
        this.context = context;
        this.log = log;
        measuredLiveBytes = log.directory.getValueBytes();
        collector = new BlobCollector(
                log, tables.stream().filter(BlobReader::hasBlobs).toList());
    }

    public static boolean isNeededFor(List<Table> tables) {
        return tables.stream().anyMatch(BlobReader::hasBlobs);
    }

    /** {@code rowOpener} gets the hook that each flush of the rows must run. */
    public static Database openDatabase(
            BlobContext context, String path, List<Table> tables, Function<Runnable, Database> rowOpener) {
        BlobDatabase database = createDatabase(context, new BlobDirectory(context, path, false), tables, rowOpener);
        // The previous process can have ended before it collected its garbage.
        database.requestMeasurement();
        return database;
    }

    /** Opens the files that are readable, for a caller that never writes. */
    public static Database openDamagedDatabase(
            BlobContext context, String path, List<Table> tables, Supplier<Database> rowOpener) {
        return createDatabase(context, new BlobDirectory(context, path, true), tables, _ -> rowOpener.get());
    }

    @Override
    public byte @Nullable [] getValue(Table table, byte[] key) {
        return getValues(table, List.of(key)).getFirst();
    }

    @Override
    public List<byte @Nullable []> getValues(Table table, List<byte[]> keys) {
        return readValues(table, () -> delegate.getValues(table, keys));
    }

    @Override
    public List<@Nullable ByteString> readValues(Table table, List<byte[]> keys, ByteBuffer scratch) {
        return BlobReader.hasBlobs(table)
                ? resolveReferences(
                        () -> delegate.getValues(table, keys),
                        (files, rows) -> BlobBatchRead.readValues(context, files, rows, scratch))
                : delegate.readValues(table, keys, scratch);
    }

    @Override
    public byte @Nullable [] getDurableValue(Table table, byte[] key) {
        return readValues(
                        table, () -> Collections.<byte @Nullable []>singletonList(delegate.getDurableValue(table, key)))
                .getFirst();
    }

    @Override
    public Cursor openCursor(Table table, byte[] startKey, byte[] endKey) {
        if (!BlobReader.hasBlobs(table)) {
            return delegate.openCursor(table, startKey, endKey);
        }
        try (Snapshot snapshot = createSnapshot()) {
            return snapshot.openCursor(table, startKey, endKey);
        }
    }

    @Override
    public Snapshot createSnapshot() {
        return createReader(delegate::createSnapshot);
    }

    @Override
    public Snapshot createPrefixSnapshot(byte[] keyPrefix) {
        return createReader(() -> delegate.createPrefixSnapshot(keyPrefix));
    }

    @Override
    public synchronized void write(WriteBatch batch) {
        checkNotFailed();
        List<byte[]> values = new ArrayList<>();
        boolean changesBlobs = batch.hasRangeDeletion();
        for (WriteBatch.Mutation mutation : batch.getMutations()) {
            if (mutation instanceof WriteBatch.RowMutation row && BlobReader.hasBlobs(row.table())) {
                changesBlobs = true;
                if (row instanceof WriteBatch.Put put) {
                    if (put.value().length > LiveBlobs.MAX_VALUE_BYTES) {
                        throw new IllegalArgumentException(
                                "a value of " + put.value().length + " bytes exceeds " + LiveBlobs.MAX_VALUE_BYTES);
                    }
                    values.add(put.value());
                    appendedBytes += put.value().length;
                }
            }
        }
        delegate.write(
                values.isEmpty()
                        ? batch
                        : replaceValues(batch, log.appendValues(values).iterator()));
        if (changesBlobs) {
            requestMeasurement();
        }
        if (appendedBytes >= context.minGarbageBytes / 4) {
            appendedBytes = 0;
            reportUsage();
        }
    }

    @Override
    public void flush() {
        delegate.flush();
    }

    @Override
    public boolean hasUnfinishedFlush() {
        return delegate.hasUnfinishedFlush();
    }

    @Override
    public void createCheckpoint(String path) {
        // Shortens the second flush, for which writes wait.
        delegate.flush();
        synchronized (this) {
            log.sealActiveFile();
            log.directory.createCheckpoint(path, () -> delegate.createCheckpoint(path));
        }
    }

    /** A blob file mixes all key ranges, so the collection covers the whole database. */
    @Override
    public void compactRange(Table table, byte[] startKey, byte[] endKey) {
        if (BlobReader.hasBlobs(table)) {
            collectGarbage(0, MAX_GARBAGE_RATIO_AFTER_COMPACTION);
        }
        delegate.compactRange(table, startKey, endKey);
    }

    /** A reader that keeps a deleted blob file open also has a snapshot of the delegate, whose erasure waits for it. */
    @Override
    public CompletableFuture<Void> eraseObsoleteData() {
        return CompletableFuture.runAsync(
                        () -> {
                            collectGarbage(0, 0);
                            context.volume.syncDirectory(log.directory.path);
                        },
                        context.tasks)
                .thenCompose(_ -> delegate.eraseObsoleteData());
    }

    @Override
    public long estimateRangeBytes(Table table, byte[] startKey, byte[] endKey) {
        return delegate.estimateRangeBytes(table, startKey, endKey);
    }

    @Override
    public long getSizeBytes() {
        return delegate.getSizeBytes() + log.directory.getSizeBytes();
    }

    @Override
    public void verifyChecksums() {
        delegate.verifyChecksums();
        // The lock keeps the files of the snapshot's values from being replaced.
        collectionLock.lock();
        try (Snapshot rows = delegate.createSnapshot();
                BlobDirectory.FileSet files = log.directory.pinFiles()) {
            new BlobVerifier(context).verifyValues(rows, collector.tables, files);
        } finally {
            collectionLock.unlock();
        }
    }

    /** Returns after a running collection has stopped, so that the caller can delete or reopen the directory. */
    @Override
    public void close() {
        delegate.close();
        synchronized (this) {
            failure = new DiskException(DiskException.Kind.CLOSED, "the database is closed", null);
            log.directory.close();
        }
        collectionLock.lock();
        try {
            context.scheduler.removeDatabase(this);
        } finally {
            collectionLock.unlock();
        }
    }

    boolean isMeasured() {
        return measured;
    }

    boolean hasFailed() {
        return failure != null;
    }

    void runScheduledCollection(double allowedRatio) {
        try {
            IoStatistics.runActivity(
                    IoStatistics.Activity.COLLECTION,
                    () -> collectGarbage(
                            MIN_COLLECTED_GARBAGE_SHARE * allowedRatio, REMAINING_GARBAGE_SHARE * allowedRatio));
        } catch (DiskException e) {
            handleBackgroundFailure(e);
            // Prevents another attempt before the next measurement.
            measuredLiveBytes = log.directory.getValueBytes();
            reportUsage();
        }
    }

    /** Reports the garbage to the scheduler, and returns the size of the row files. */
    long measureGarbage() {
        measurementRequested.set(false);
        measured = true;
        try {
            measuredLiveBytes = collector.sumLiveBytes(delegate);
            reportUsage();
            return delegate.getSizeBytes();
        } catch (DiskException e) {
            handleBackgroundFailure(e);
            return 0;
        }
    }

    private static BlobDatabase createDatabase(
            BlobContext context, BlobDirectory directory, List<Table> tables, Function<Runnable, Database> rowOpener) {
        // The log writes its archive in batches of a few values. A store's batches are large already.
        boolean archived = tables.stream().anyMatch(table -> table.layout() == Table.Layout.ARCHIVED_VALUES);
        BlobLog log = new BlobLog(directory, context.tasks, context.minFileBytes, archived);
        try {
            return new BlobDatabase(rowOpener.apply(log::syncFiles), tables, context, log);
        } catch (DiskException e) {
            directory.close();
            throw e;
        }
    }

    private void reportUsage() {
        long liveBytes = measuredLiveBytes;
        context.scheduler.reportUsage(
                this, new GarbageBudget.Usage(liveBytes, log.directory.getValueBytes() - liveBytes));
    }

    private void requestMeasurement() {
        if (!measurementRequested.getAndSet(true)) {
            context.scheduler.requestMeasurement(this);
        }
    }

    /** An I/O error, such as a full disk, must not block the deletions that would release space. */
    private void handleBackgroundFailure(DiskException cause) {
        if (failure != null) {
            return;
        }
        if (cause.getKind() == DiskException.Kind.IO_ERROR || cause.isSpaceRefusal()) {
            LOGGER.warn(
                    "a collection failed and will be retried: path={} error={}",
                    log.directory.path,
                    cause.getMessage());
            requestMeasurement();
        } else {
            failure = cause;
        }
    }

    /** Leaves garbage of at most {@code maxGarbageRatio} of the live bytes, if there is at least {@code minGarbageRatio}. */
    private void collectGarbage(double minGarbageRatio, double maxGarbageRatio) {
        collectionLock.lock();
        try {
            checkNotFailed();
            List<BlobFile> sealedFiles = sealFiles();
            List<LiveBlobs> files;
            try (Snapshot snapshot = delegate.createSnapshot()) {
                files = collector.markValues(snapshot, sealedFiles);
            }
            List<List<LiveBlobs>> groups = collector.selectGroups(files, maxGarbageRatio);
            long liveBytes = files.stream().mapToLong(LiveBlobs::getLiveBytes).sum();
            long garbageBytes =
                    files.stream().mapToLong(LiveBlobs::getGarbageBytes).sum();
            if (!groups.isEmpty() && Math.max(0, garbageBytes) >= minGarbageRatio * liveBytes) {
                // Otherwise a crash would bring back references to discarded values.
                delegate.flush();
                groups.forEach(new BlobPacker(log.directory)::packFiles);
            }
            measuredLiveBytes = liveBytes;
            reportUsage();
        } catch (DiskException e) {
            if (log.directory.isReplacementIncomplete()) {
                failure = e;
            }
            throw e;
        } finally {
            collectionLock.unlock();
        }
    }

    private synchronized List<BlobFile> sealFiles() {
        log.sealActiveFile();
        try (BlobDirectory.FileSet fileSet = log.directory.pinFiles()) {
            return fileSet.files;
        }
    }

    private void checkNotFailed() {
        log.checkNoSyncFailed();
        DiskException earlierFailure = failure;
        if (earlierFailure != null) {
            throw new DiskException(
                    earlierFailure.getKind(), String.valueOf(earlierFailure.getMessage()), earlierFailure);
        }
    }

    private static WriteBatch replaceValues(WriteBatch batch, Iterator<BlobReference> references) {
        WriteBatch rows = new WriteBatch();
        for (int index = 0; index < batch.getMutations().size(); index++) {
            WriteBatch.Mutation mutation = batch.getMutations().get(index);
            if (mutation instanceof WriteBatch.Put put && BlobReader.hasBlobs(put.table())) {
                rows.put(put.table(), put.key(), references.next().encodeRow());
            } else {
                rows.addMutation(mutation, batch.isInsertion(index));
            }
        }
        return rows;
    }

    private List<byte @Nullable []> readValues(Table table, Supplier<List<byte @Nullable []>> rowReader) {
        return BlobReader.hasBlobs(table)
                ? resolveReferences(rowReader, BlobDirectory.FileSet::readValues)
                : rowReader.get();
    }

    private <V> V resolveReferences(
            Supplier<List<byte @Nullable []>> rowReader,
            BiFunction<BlobDirectory.FileSet, List<byte @Nullable []>, V> valueReader) {
        while (true) {
            try (BlobDirectory.FileSet files = log.directory.pinFiles()) {
                List<byte @Nullable []> rows = rowReader.get();
                if (files.isCurrent()) {
                    return valueReader.apply(files, rows);
                }
            }
        }
    }

    private Snapshot createReader(Supplier<Snapshot> snapshotFactory) {
        while (true) {
            try (BlobDirectory.FileSet files = log.directory.pinFiles()) {
                Snapshot rows = snapshotFactory.get();
                if (files.isCurrent() && files.tryPin()) {
                    return new BlobReader(rows, files);
                }
                rows.close();
            }
        }
    }
}
