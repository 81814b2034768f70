package com.worthwise.vector.extent;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.Keys;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.format.RowFormat;
import com.worthwise.vector.rows.ChunkReader;
import com.worthwise.vector.rows.StoredChunk;
import com.worthwise.vector.rows.VectorTables;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The database of a vector replica. It keeps {@link VectorTables#VECTORS} in extents and every other table in
 * {@code rows}, so that the replica runtime copies, verifies and deletes vectors like any rows.
 *
 * <p>A vector ends when its document's row is deleted or no longer lists its hash. Deleting it by key only counts it
 * as garbage, and a deleted range must be all that the replica has of one workspace.
 */
public final class ExtentDatabase implements Database, ChunkReader {
    /** A buffer is written in the background from this share of the node's budget on, and by the writer from all of it. */
    private static final double BACKGROUND_WRITE_SHARE = 0.75;

    private static final long MAX_BUFFER_BYTES = 64 << 20;

    /** With more segments, the writer waits for a merge. */
    private static final int MAX_SEGMENT_COUNT = 48;

    /** Compacting a workspace with less than this share of the segments is left to the next collection. */
    private static final double MIN_COMPACTED_SHARE = 0.05;

    private final ExtentContext context;
    private final Journal journal;
    private final Database rows;
    private final LayerSet layers;
    private final TaskScope scope;
    private final SegmentStore store;
    final MergeScheduler merges;
    private final AtomicBoolean bufferWriteScheduled = new AtomicBoolean();
    private final AtomicBoolean changedSinceFlush = new AtomicBoolean();
    private final AtomicBoolean closed = new AtomicBoolean();

    // Guarded by bufferWriteLock, which is taken before this object's monitor. That one makes a change of the rows and
    // of the layers atomic.
    private final Object bufferWriteLock = new Object();
    private @Nullable Segment lastWrittenSegment;
    private ByteString lastWrittenKey = ByteString.EMPTY;

    /** Opens or creates the database at {@code path}. */
    public ExtentDatabase(ExtentContext context, RowFormat format, String path, List<Table> tables) {
        this.context = context;
        layers = new LayerSet(context.idleLogBlocks);
        journal = new Journal(context, path);
        rows = format.openDatabase(context.disk, path, listRowTables(tables), journal::persistLogs);
        scope = new TaskScope(context.backgroundExecutor);
        store = new SegmentStore(context, rows, path, layers, scope);
        merges = new MergeScheduler(context, layers, store, scope);
        context.replicaLayers.add(layers);
        try {
            store.openSegments();
            recoverBuffer();
            if (rows.estimateRangeBytes(VectorTables.VERSION_1_VECTORS, new byte[0], new byte[0]) > 0) {
                rows.tryCompactRange(VectorTables.VERSION_1_VECTORS, new byte[0], new byte[0]);
            }
        } catch (DiskException e) {
            close();
            throw e;
        }
    }

    /** Returns the tables that the underlying database needs in order to provide {@code tables}. */
    private static List<Table> listRowTables(List<Table> tables) {
        return Stream.concat(
                        tables.stream().filter(table -> !table.equals(VectorTables.VECTORS)),
                        Stream.of(VectorTables.VERSION_1_VECTORS, VectorTables.JOURNAL, VectorTables.MANIFEST))
                .toList();
    }

    /** Returns the present vectors of one workspace, for one search. */
    public WorkspaceView openWorkspace(ByteString workspaceKey) {
        return new WorkspaceView(context, layers, workspaceKey, null, context.cache.recordSearch(workspaceKey));
    }

    /** Caches a workspace that another replica searches, at the lowest priority, if memory is plentiful. */
    public void loadStandbyWorkspace(ByteString workspaceKey) {
        if (context.cache.hasSpareMemory(0)) {
            try (WorkspaceView view =
                    new WorkspaceView(context, layers, workspaceKey, new long[0], Double.NEGATIVE_INFINITY)) {
                view.loadAllSections();
            }
        }
    }

    /** {@code releaseListener} runs under the cache's lock whenever the reservation loses its memory. */
    public CacheReservation createCacheReservation(Runnable releaseListener) {
        return new CacheReservation(context.cache, releaseListener);
    }

    @Override
    public List<StoredChunk> readChunks(
            ByteString workspaceKey, long[] documentHashes, int[] chunkTags, int startIndex, int endIndex) {
        return new ChunkLookup(
                        workspaceKey,
                        Arrays.copyOfRange(documentHashes, startIndex, endIndex),
                        Arrays.copyOfRange(chunkTags, startIndex, endIndex))
                .readChunks(context, layers, context.cache.recordSearch(workspaceKey), Integer.MAX_VALUE);
    }

    @Override
    public byte @Nullable [] getValue(Table table, byte[] key) {
        return table.equals(VectorTables.VECTORS)
                ? getValues(table, List.of(key)).getFirst()
                : rows.getValue(table, key);
    }

    @Override
    public List<byte @Nullable []> getValues(Table table, List<byte[]> keys) {
        return table.equals(VectorTables.VECTORS)
                ? ChunkLookup.readValues(context, layers, keys)
                : rows.getValues(table, keys);
    }

    @Override
    public Cursor openCursor(Table table, byte[] startKey, byte[] endKey) {
        if (!table.equals(VectorTables.VECTORS)) {
            return rows.openCursor(table, startKey, endKey);
        }
        ByteString workspaceKey = Keys.findWorkspaceKey(UnsafeByteOperations.unsafeWrap(startKey));
        byte[] prefix = workspaceKey != null
                        && endKey.length > 0
                        && Arrays.compareUnsigned(endKey, VectorTables.getPrefixEnd(workspaceKey)) <= 0
                ? workspaceKey.toByteArray()
                : new byte[0];
        try (Snapshot snapshot = prefix.length == 0 ? createSnapshot() : createPrefixSnapshot(prefix)) {
            return snapshot.openCursor(table, startKey, endKey);
        }
    }

    @Override
    public void write(WriteBatch batch) {
        if (isBufferFull(1) || layers.getActiveBytes() > 2 * MAX_BUFFER_BYTES) {
            scope.runTask(this::writeBuffer);
        }
        if (layers.getSegments().size() > MAX_SEGMENT_COUNT) {
            scope.runTask(merges::runDueMerge);
        }
        scope.runTask(() -> commitBatch(batch));
        if ((isBufferFull(BACKGROUND_WRITE_SHARE) || layers.getActiveBytes() > MAX_BUFFER_BYTES)
                && bufferWriteScheduled.compareAndSet(false, true)) {
            scope.submitTask(() -> {
                writeBuffer();
                bufferWriteScheduled.set(false);
            });
        }
    }

    @Override
    public void flush() {
        scope.checkUsable();
        // The journal makes the buffer durable. An idle replica writes it anyway, to release its memory.
        if (!changedSinceFlush.getAndSet(false) || layers.isCollectionDue()) {
            scope.runTask(this::writeBuffer);
        }
        scope.runTask(() -> journal.flushRows(rows));
        merges.scheduleMerge();
    }

    @Override
    public byte @Nullable [] getDurableValue(Table table, byte[] key) {
        if (table.equals(VectorTables.VECTORS)) {
            throw new UnsupportedOperationException("table=" + table.name() + " has no durable view");
        }
        return rows.getDurableValue(table, key);
    }

    @Override
    public synchronized Snapshot createSnapshot() {
        return new ExtentSnapshot(rows.createSnapshot(), layers.createView(ByteString.EMPTY));
    }

    @Override
    public synchronized Snapshot createPrefixSnapshot(byte[] keyPrefix) {
        return new ExtentSnapshot(
                rows.createPrefixSnapshot(keyPrefix), layers.createView(UnsafeByteOperations.unsafeWrap(keyPrefix)));
    }

    @Override
    public void createCheckpoint(String path) {
        rows.flush();
        synchronized (bufferWriteLock) {
            scope.checkUsable();
            // A file that two databases share must not grow.
            lastWrittenSegment = null;
            store.createCheckpoint(path);
            journal.copyLogs(path);
        }
    }

    @Override
    public void compactRange(Table table, byte[] startKey, byte[] endKey) {
        if (!table.equals(VectorTables.VECTORS)) {
            rows.compactRange(table, startKey, endKey);
        } else if (estimateRangeBytes(table, startKey, endKey) >= MIN_COMPACTED_SHARE * (double) getSegmentBytes()) {
            scope.runTask(this::rewriteLayers);
        }
    }

    @Override
    public CompletableFuture<Void> eraseObsoleteData() {
        return scope.submitTask(this::rewriteLayers)
                .thenCompose(_ -> store.waitForDeletions())
                .thenCompose(_ -> rows.eraseObsoleteData());
    }

    /** Counts every workspace that has vectors in the range as a whole, and ended vectors too. */
    @Override
    public long estimateRangeBytes(Table table, byte[] startKey, byte[] endKey) {
        if (!table.equals(VectorTables.VECTORS)) {
            return rows.estimateRangeBytes(table, startKey, endKey);
        }
        ByteString workspaceKey = Keys.findWorkspaceKey(UnsafeByteOperations.unsafeWrap(startKey));
        long sizeBytes = 0;
        for (Segment segment : layers.getSegments()) {
            int startIndex = segment.findWorkspace(workspaceKey == null ? startKey : workspaceKey.toByteArray())
                    .startIndex();
            int endIndex = endKey.length == 0
                    ? segment.getExtentCount()
                    : segment.findWorkspace(endKey).startIndex();
            sizeBytes += new Segment.ExtentRange(segment, startIndex, endIndex).getSizeBytes();
        }
        return sizeBytes;
    }

    @Override
    public long getSizeBytes() {
        return rows.getSizeBytes() + getSegmentBytes();
    }

    @Override
    public void verifyChecksums() {
        rows.verifyChecksums();
        try (LayerSet.View view = layers.createView(ByteString.EMPTY)) {
            MergingCursor cursor = view.openCursor();
            for (cursor.seek(new byte[0]); cursor.getKey() != null; ) {
                cursor.takeEntry();
            }
        }
    }

    @Override
    public void close() {
        if (closed.compareAndSet(false, true)) {
            rows.close();
            scope.close();
            journal.close();
            context.bufferBytes.addAndGet(-layers.closeLayers());
            context.replicaLayers.remove(layers);
            context.recountDirectoryBytes();
        }
    }

    private synchronized void commitBatch(WriteBatch batch) {
        EntryBuffer buffer = layers.getActiveBuffer();
        long previousBytes = buffer.getHeapBytes();
        // The layers first, so that a search that no longer finds a pending row finds the vector.
        WriteBatch rowMutations = layers.applyBatch(batch);
        if (buffer.getHeapBytes() > previousBytes) {
            context.bufferBytes.addAndGet(buffer.getHeapBytes() - previousBytes);
            journal.recordEnd(buffer, rowMutations);
            changedSinceFlush.set(true);
        }
        rows.write(rowMutations);
    }

    private void recoverBuffer() {
        try {
            journal.recoverBuffer(rows, layers.getActiveBuffer());
        } finally {
            context.bufferBytes.addAndGet(layers.getActiveBytes());
        }
    }

    /** Returns true if the node's buffers exceed {@code budgetShare}, and this one is at least of their mean size. */
    private boolean isBufferFull(double budgetShare) {
        long nodeBytes = context.bufferBytes.get();
        return nodeBytes > budgetShare * (double) context.maxBufferBytes
                && layers.getActiveBytes() * context.replicaLayers.size()
                        >= Math.min(nodeBytes, context.maxBufferBytes);
    }

    private long getSegmentBytes() {
        return layers.getSegments().stream().mapToLong(Segment::getSizeBytes).sum();
    }

    private void rewriteLayers() {
        writeBuffer();
        merges.mergeAllSegments();
        journal.flushRows(rows);
    }

    private void writeBuffer() {
        synchronized (bufferWriteLock) {
            // A nested task, so that a failure is recorded before another thread can freeze a second buffer.
            scope.runTask(() -> {
                EntryBuffer buffer;
                WriteBatch truncation;
                synchronized (this) {
                    if (layers.getActiveBytes() == 0) {
                        return;
                    }
                    buffer = layers.freezeBuffer();
                    truncation = journal.switchLog(layers.getActiveBuffer().log);
                }
                writeSegment(buffer, truncation);
                journal.releasePreviousLog(rows);
                buffer.log.releaseReference();
                context.bufferBytes.addAndGet(-buffer.getHeapBytes());
            });
        }
        merges.scheduleMerge();
    }

    /** A copy arrives in key order, so it extends one segment and needs no merge. */
    private void writeSegment(EntryBuffer buffer, WriteBatch truncation) {
        BufferSnapshot entries = new BufferSnapshot(buffer.selectAllSlots());

        ByteString firstKey = UnsafeByteOperations.unsafeWrap(entries.copyKey(0));
        Segment previous = lastWrittenSegment;
        if (previous != null
                && Keys.compareKeys(firstKey, lastWrittenKey) > 0
                && !SegmentWriter.haveEqualHashes(firstKey, lastWrittenKey)
                && merges.tryReserveSegments(List.of(previous))) {
            try {
                lastWrittenSegment = store.writeBuffer(entries, buffer.getRemovedCount(), previous, truncation);
            } finally {
                merges.releaseSegments(List.of(previous));
            }
        } else {
            lastWrittenSegment = store.writeBuffer(entries, buffer.getRemovedCount(), null, truncation);
        }
        lastWrittenKey = UnsafeByteOperations.unsafeWrap(entries.copyKey(entries.getEntryCount() - 1));
    }
}
