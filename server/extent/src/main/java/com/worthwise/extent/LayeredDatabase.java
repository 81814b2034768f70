package com.worthwise.extent;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.Keys;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.format.RowFormat;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a replica together with its layers of items. A write changes both atomically, and a flush, a checkpoint and an erasure
 * cover both. Reads by table reach the rows only.
 */
public class LayeredDatabase implements Database {
    /** A buffer is written in the background from this share of the node's budget on, and by the writer from all of it. */
    private static final double BACKGROUND_WRITE_SHARE = 0.75;

    /** With more segments, the writer waits for a merge. */
    private static final int MAX_SEGMENT_COUNT = 48;

    /** Compacting a workspace with less than this share of the segments is left to the next collection. */
    private static final double MIN_COMPACTED_SHARE = 0.05;

    private final SegmentContext context;
    private final Journal journal;
    protected final Database rows;
    protected final LayerSet layers;
    private final BatchRouter router;
    private final TaskScope scope;
    private final SegmentStore store;
    private final MergeScheduler merges;
    private final AtomicBoolean bufferWriteScheduled = new AtomicBoolean();
    private final AtomicBoolean changedSinceFlush = new AtomicBoolean();
    private final AtomicBoolean closed = new AtomicBoolean();

    // Guarded by bufferWriteLock, which is taken before this object's monitor. That one makes a change of the rows and
    // of the layers atomic.
    private final Object bufferWriteLock = new Object();
    private @Nullable Segment lastWrittenSegment;
    private ByteString lastWrittenKey = ByteString.EMPTY;

    /** Opens or creates the database at {@code path}. Its items are deleted unless {@code keepsItems} accepts its rows. */
    public LayeredDatabase(
            SegmentContext context,
            RowFormat format,
            String path,
            List<Table> tables,
            BatchRouter router,
            Predicate<Database> keepsItems) {
        this.context = context;
        this.router = router;
        layers = new LayerSet(context.idleLogBlocks);
        journal = new Journal(context, path);
        rows = format.openDatabase(
                context.disk,
                path,
                Stream.concat(tables.stream(), Stream.of(Journal.TABLE, SegmentStore.MANIFEST_TABLE))
                        .toList(),
                journal::persistLogs);
        scope = new TaskScope(context.backgroundExecutor);
        store = new SegmentStore(context, rows, path, layers, scope);
        merges = new MergeScheduler(context, layers, store, scope);
        context.replicaLayers.add(layers);
        try {
            if (!keepsItems.test(rows)) {
                dropLayers();
            }
            store.openSegments();
            recoverBuffer();
        } catch (DiskException e) {
            close();
            throw e;
        }
    }

    @Override
    public byte @Nullable [] getValue(Table table, byte[] key) {
        return rows.getValue(table, key);
    }

    @Override
    public List<byte @Nullable []> getValues(Table table, List<byte[]> keys) {
        return rows.getValues(table, keys);
    }

    @Override
    public List<@Nullable ByteString> readValues(Table table, List<byte[]> keys, ByteBuffer scratch) {
        return rows.readValues(table, keys, scratch);
    }

    @Override
    public Cursor openCursor(Table table, byte[] startKey, byte[] endKey) {
        return rows.openCursor(table, startKey, endKey);
    }

    @Override
    public void write(WriteBatch batch) {
        writeOverfullBuffer();
        if (layers.getSegments().size() > MAX_SEGMENT_COUNT) {
            scope.runTask(merges::runDueMerge);
        }
        scope.runTask(() -> commitBatch(batch));
        if ((isBufferFull(BACKGROUND_WRITE_SHARE) || layers.getActiveBytes() > context.format.getMaxBufferBytes())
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
        scope.runTask(this::flushRows);
        merges.scheduleMerge();
    }

    @Override
    public byte @Nullable [] getDurableValue(Table table, byte[] key) {

        return rows.getDurableValue(table, key);
    }

    @Override
    public Snapshot createSnapshot() {
        return rows.createSnapshot();
    }

    @Override
    public Snapshot createPrefixSnapshot(byte[] keyPrefix) {
        return rows.createPrefixSnapshot(keyPrefix);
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
        rows.compactRange(table, startKey, endKey);
    }

    /** Blocks until the segments are one without ended items, or throws NO_SPACE. The buffer stays. */
    public final void mergeSegments() {
        scope.runTask(merges::mergeAllSegments);
    }

    /** Blocks while it drops the ended items, if those of a deleted range are a large share of the segments. */
    protected final void compactItems(byte[] startKey, byte[] endKey) {
        if (estimateItemBytes(startKey, endKey) >= MIN_COMPACTED_SHARE * (double) getSegmentBytes()) {
            scope.runTask(this::rewriteLayers);
        }
    }

    @Override
    public CompletableFuture<Void> eraseObsoleteData() {
        return scope.submitTask(this::rewriteLayers)
                .thenCompose(_ -> store.waitForDeletions())
                .thenCompose(_ -> rows.eraseObsoleteData());
    }

    @Override
    public long estimateRangeBytes(Table table, byte[] startKey, byte[] endKey) {
        return rows.estimateRangeBytes(table, startKey, endKey);
    }

    /** Counts every workspace that has items in the range as a whole, and ended items too. */
    protected final long estimateItemBytes(byte[] startKey, byte[] endKey) {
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
    public final void close() {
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
        // The layers first, so that a search that no longer finds a pending row finds the item.
        WriteBatch rowMutations = layers.applyBatch(batch, router);
        if (buffer.getHeapBytes() > previousBytes) {
            context.bufferBytes.addAndGet(buffer.getHeapBytes() - previousBytes);
            journal.recordEnd(buffer, rowMutations);
            changedSinceFlush.set(true);
        }
        rows.write(rowMutations);
    }

    /** The files are deleted afterwards, because no row names them. */
    private void dropLayers() {
        WriteBatch batch = new WriteBatch();
        batch.deleteRange(SegmentStore.MANIFEST_TABLE, new byte[0], new byte[0]);
        batch.deleteRange(Journal.TABLE, new byte[0], new byte[0]);
        rows.write(batch);
        rows.flush();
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

    /** Blocks while it writes the buffer to a segment, if that exceeds its limit or its share of a full budget. */
    protected final void writeOverfullBuffer() {
        if (isBufferFull(1) || layers.getActiveBytes() > 2 * context.format.getMaxBufferBytes()) {
            scope.runTask(this::writeBuffer);
        }
    }

    private void rewriteLayers() {
        writeBuffer();
        merges.mergeAllSegments();
        flushRows();
    }

    private void flushRows() {
        store.flushRows(() -> journal.flushRows(rows));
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
        ByteString lastKey = UnsafeByteOperations.unsafeWrap(entries.copyKey(entries.getEntryCount() - 1));
        Segment previous = context.format.allowsManyParts() || !lastWrittenKey.startsWith(Keys.getWorkspaceKey(lastKey))
                ? lastWrittenSegment
                : null;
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
        lastWrittenKey = lastKey;
    }
}
