package com.worthwise.runtime.disk;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the values of {@link Table.Layout#LARGE_VALUES} tables in a {@link BlobLog}, and references to them in the
 * delegate, which must call {@link BlobLog#syncFiles} before it makes any row durable.
 *
 * <p>A set of files holds every value that rows refer to while it is the current set. So a reader pins the set, reads
 * the references, and repeats both if the set was replaced meanwhile. The monitor serializes writes.
 */
final class BlobDatabase implements Database {
    private static final double MAX_GARBAGE_RATIO_AFTER_COMPACTION = 0.02;
    /** A collection is due after writes of this share of the files' size. A flush starts it a quarter earlier. */
    private static final double COLLECTION_INTERVAL_RATIO = 0.16;
    /** The size that a deleted value is assumed to have. */
    private static final int TYPICAL_VALUE_BYTES = 2048;

    private final Database delegate;
    private final Path root;
    private final BlobLog log;
    private final BlobCollector collector;
    private final Executor executor;
    private final CollectionBudget budget;
    private final long minCollectionIntervalBytes;
    private final Semaphore collectionPermit = new Semaphore(1);
    private final AtomicLong changedBytes = new AtomicLong();
    /** The failure of a collection, which every later write reports. */
    private volatile @Nullable DiskException failure;

    /** Checkpoint paths are relative to {@code root}. {@code executor} must start each task at once. */
    BlobDatabase(
            Database delegate,
            List<Table> tables,
            Path root,
            BlobLog log,
            Executor executor,
            CollectionBudget budget,
            long minCollectionIntervalBytes) {
        this.delegate = delegate;
        this.root = root;
        this.log = log;
        this.executor = executor;
        this.budget = budget;
        this.minCollectionIntervalBytes = minCollectionIntervalBytes;
        collector = new BlobCollector(
                log, tables.stream().filter(BlobReader::hasBlobs).toList());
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
        long byteCount = 0;
        for (WriteBatch.Mutation mutation : batch.getMutations()) {
            if (mutation instanceof WriteBatch.Put put && BlobReader.hasBlobs(put.table())) {
                if (put.value().length > LiveBlobs.MAX_VALUE_BYTES) {
                    throw new IllegalArgumentException(
                            "a value of " + put.value().length + " bytes exceeds " + LiveBlobs.MAX_VALUE_BYTES);
                }
                values.add(put.value());
                byteCount += put.value().length;
            } else if (mutation instanceof WriteBatch.Delete delete && BlobReader.hasBlobs(delete.table())) {
                byteCount += TYPICAL_VALUE_BYTES;
            }
        }
        delegate.write(
                values.isEmpty()
                        ? batch
                        : replaceValues(batch, log.appendValues(values).iterator()));
        changedBytes.addAndGet(byteCount);
        if (byteCount > 0 && tryReserveCollection(1)) {
            runInBackground(() -> beginCollection(budget.getGarbageRatio()).run());
        }
    }

    @Override
    public void flush() {
        if (tryReserveCollection(0.75)) {
            runInBackground(beginCollection(budget.getGarbageRatio()));
        } else {
            delegate.flush();
        }
    }

    @Override
    public synchronized void createCheckpoint(String path) {
        log.sealActiveFile();
        log.directory.createCheckpoint(root.resolve(path), () -> delegate.createCheckpoint(path));
    }

    /** A blob file mixes all key ranges, so the collection covers the whole database. */
    @Override
    public void compactRange(Table table, byte[] startKey, byte[] endKey) {
        if (BlobReader.hasBlobs(table)) {
            collectGarbage(MAX_GARBAGE_RATIO_AFTER_COMPACTION);
        }
        delegate.compactRange(table, startKey, endKey);
    }

    /** A reader that keeps a deleted blob file open also has a snapshot of the delegate, whose erasure waits for it. */
    @Override
    public CompletableFuture<Void> eraseObsoleteData() {
        return CompletableFuture.runAsync(() -> collectGarbage(0), executor)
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
        collector.tables.forEach(table -> RocksDatabase.readAllRows(this, table));
    }

    /** Returns after a running collection has stopped, so that the caller can delete or reopen the directory. */
    @Override
    public void close() {
        delegate.close();
        synchronized (this) {
            failure = new DiskException(DiskException.Kind.CLOSED, "the database is closed", null);
            log.directory.close();
        }
        collectionPermit.acquireUninterruptibly();
        collectionPermit.release();
    }

    private void collectGarbage(double maxGarbageRatio) {
        collectionPermit.acquireUninterruptibly();
        budget.beginCollection();
        beginCollection(maxGarbageRatio).run();
        checkNotFailed();
    }

    private void checkNotFailed() {
        DiskException earlierFailure = failure;
        if (earlierFailure != null) {
            throw new DiskException(
                    earlierFailure.getKind(), String.valueOf(earlierFailure.getMessage()), earlierFailure);
        }
    }

    private static WriteBatch replaceValues(WriteBatch batch, Iterator<BlobReference> references) {
        WriteBatch rows = new WriteBatch();
        for (WriteBatch.Mutation mutation : batch.getMutations()) {
            if (mutation instanceof WriteBatch.Put put && BlobReader.hasBlobs(put.table())) {
                rows.put(put.table(), put.key(), references.next().encodeRow());
            } else {
                rows.addMutation(mutation);
            }
        }
        return rows;
    }

    private List<byte @Nullable []> readValues(Table table, Supplier<List<byte @Nullable []>> rowReader) {
        if (!BlobReader.hasBlobs(table)) {
            return rowReader.get();
        }
        while (true) {
            try (BlobDirectory.FileSet files = log.directory.pinFiles()) {
                List<byte @Nullable []> rows = rowReader.get();
                if (files.isCurrent()) {
                    return BlobReader.readValues(files, rows);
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

    /** Takes the permit if a collection is due. While enough others are running, it must be overdue. */
    private boolean tryReserveCollection(double intervalShare) {
        if (!isCollectionDue(budget.isBusy() ? 2 : intervalShare) || !collectionPermit.tryAcquire()) {
            return false;
        }
        budget.beginCollection();
        return true;
    }

    private void endCollection(long copiedBytes) {
        budget.endCollection(copiedBytes);
        collectionPermit.release();
    }

    private boolean isCollectionDue(double intervalShare) {
        double byteCount = changedBytes.get() / intervalShare;
        return byteCount >= minCollectionIntervalBytes
                && byteCount >= COLLECTION_INTERVAL_RATIO * log.directory.getSizeBytes();
    }

    /** Flushes, and returns the rest of a collection. The caller's permit is released by that task or by a failure. */
    private Runnable beginCollection(double maxGarbageRatio) {
        List<BlobFile> sealedFiles = sealFiles();
        Snapshot snapshot;
        try {
            snapshot = createDurableSnapshot();
        } catch (RuntimeException e) {
            endCollection(0);
            throw e;
        }
        return () -> {
            long copiedBytes = 0;
            try {
                List<LiveBlobs> files;
                try (snapshot) {
                    files = collector.markValues(snapshot, sealedFiles);
                }
                // After a failed replacement the directory can differ from the open files, until it is opened again.
                if (failure == null) {
                    copiedBytes = collector.sweepFiles(files, maxGarbageRatio);
                }
            } catch (DiskException e) {
                failure = e;
                throw e;
            } finally {
                endCollection(copiedBytes);
            }
        };
    }

    private synchronized List<BlobFile> sealFiles() {
        changedBytes.set(0);
        log.sealActiveFile();
        try (BlobDirectory.FileSet fileSet = log.directory.pinFiles()) {
            return fileSet.files;
        }
    }

    private Snapshot createDurableSnapshot() {
        Snapshot snapshot = delegate.createSnapshot();
        try {
            delegate.flush();
            return snapshot;
        } catch (RuntimeException e) {
            snapshot.close();
            throw e;
        }
    }

    private void runInBackground(Runnable task) {
        executor.execute(() -> {
            try {
                task.run();
            } catch (DiskException e) {
                failure = e;
            }
        });
    }
}
