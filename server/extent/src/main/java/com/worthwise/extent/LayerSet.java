package com.worthwise.extent;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.WriteBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The current layers of one replica. Thread-safe. Its monitor is never held during I/O. */
public final class LayerSet {
    private static final String CLOSED_MESSAGE = "the segments are closed";

    private final Queue<ByteBuffer> idleLogBlocks;

    // The newest first: the buffer that takes writes, then at most one that is being written to a segment.
    private List<EntryBuffer> buffers;
    private List<Segment> segments = List.of();
    private LayerReferences references;
    private boolean closed;

    /** Immutable layers, which stay readable until it is closed. */
    public record View(List<BufferSnapshot> buffers, List<Segment> segments, Runnable releaseLayers)
            implements AutoCloseable {
        public MergingCursor openCursor() {
            return new MergingCursor(
                    Stream.<Layer>concat(buffers.stream(), segments.stream()).toList(), Layer::openCursor);
        }

        @Override
        public void close() {
            releaseLayers.run();
        }
    }

    /** Holds one reference to each log and file for all its users, so that a search changes one counter only. */
    private record LayerReferences(List<EntryBuffer> buffers, List<Segment> segments, AtomicInteger userCount) {
        LayerReferences(List<EntryBuffer> buffers, List<Segment> segments) {
            this(buffers, segments, new AtomicInteger(1));
            buffers.forEach(buffer -> buffer.log.addReference());
            segments.forEach(segment -> segment.file.addReference());
        }

        void removeUser() {
            if (userCount.decrementAndGet() == 0) {
                buffers.forEach(buffer -> buffer.log.releaseReference());
                segments.forEach(segment -> segment.file.releaseReference());
            }
        }
    }

    LayerSet(Queue<ByteBuffer> idleLogBlocks) {
        this.idleLogBlocks = idleLogBlocks;
        buffers = List.of(new EntryBuffer(new EntryLog(idleLogBlocks)));
        references = new LayerReferences(buffers, segments);
    }

    public synchronized List<Segment> getSegments() {
        return segments;
    }

    synchronized long getActiveBytes() {
        return buffers.getFirst().getHeapBytes();
    }

    synchronized boolean isCollectionDue() {
        return MergePolicy.isCollectionDue(segments, buffers.getFirst().getRemovedCount());
    }

    /** Only the replica's writer may use the result. */
    synchronized EntryBuffer getActiveBuffer() {
        return buffers.getFirst();
    }

    /** Applies {@code batch} to the active buffer, and returns the mutations of the rows. */
    synchronized WriteBatch applyBatch(WriteBatch batch, BatchRouter router) {
        return router.routeBatch(batch, buffers.getFirst(), segments);
    }

    /** Directs later entries to a new buffer, and returns the previous one. */
    synchronized EntryBuffer freezeBuffer() {
        buffers = List.of(new EntryBuffer(new EntryLog(idleLogBlocks)), buffers.getFirst());
        replaceReferences();
        return buffers.getLast();
    }

    synchronized void replaceSegments(List<Segment> newSegments, boolean includesFrozenBuffer) {
        segments = List.copyOf(newSegments);

        if (includesFrozenBuffer) {
            buffers = List.of(buffers.getFirst());
        }
        replaceReferences();
    }

    /** Returns a view that is valid for the keys that start with {@code prefix}. */
    public synchronized View createView(ByteString prefix) {
        ByteString workspaceKey = Keys.findWorkspaceKey(prefix);
        return openView(buffers.stream()
                .map(buffer -> new BufferSnapshot(
                        workspaceKey == null
                                ? buffer.selectAllSlots()
                                : buffer.selectWorkspace(workspaceKey.toByteArray(), true)))
                .toList());
    }

    /** Returns a view without the buffers. */
    public synchronized View createSegmentView() {
        return openView(List.of());
    }

    /** Returns a view of the segments of one workspace, and passes each buffer that is valid for it to {@code visitor}. */
    synchronized View createWorkspaceView(byte[] workspaceKey, Consumer<EntryBuffer> visitor) {
        for (EntryBuffer buffer : buffers) {
            visitor.accept(buffer);
            if (buffer.deletesWorkspace(workspaceKey)) {
                return new View(List.of(), List.of(), openView(List.of())::close);
            }
        }
        return openView(List.of());
    }

    synchronized void putSummary(ByteString workspaceKey, EntryBuffer.Changes changes, BufferedDocuments documents) {
        changes.buffer().putSummary(workspaceKey, new EntryBuffer.Summary(documents, changes.endSlot()));
    }

    /** Returns the live item with {@code hash}, an empty array if it has ended, or null if only a segment can tell. */
    public synchronized byte @Nullable [] findBufferedItem(byte[] documentKey, ChunkHash hash) {
        for (EntryBuffer buffer : buffers) {
            byte[] item = buffer.findItem(documentKey, hash);
            if (item != null || buffer.endsItem(documentKey, hash)) {
                return item == null ? new byte[0] : item;
            }
        }
        return null;
    }

    /** The extents of one workspace, and the number of its buffered entries with one document hash. */
    public record WorkspaceSize(int entryCount, List<Segment.ExtentRange> ranges) {}

    /** Returns null if the workspace has more than {@code maxItemCount} items, ended ones included. */
    public synchronized @Nullable WorkspaceSize measureWorkspace(
            byte[] workspaceKey, long documentHash, int maxItemCount) {
        List<Segment.ExtentRange> ranges = new ArrayList<>();
        long itemCount = 0;
        for (Segment segment : segments) {
            Segment.ExtentRange range = segment.findWorkspace(workspaceKey);
            for (int index = range.startIndex(); index < range.endIndex() && itemCount <= maxItemCount; index++) {
                itemCount += segment.directory.getItemCount(index);
            }
            if (!range.isEmpty()) {
                ranges.add(range);
            }
        }
        int entryCount = 0;
        for (int index = 0; index < buffers.size() && itemCount <= maxItemCount; index++) {
            itemCount += buffers.get(index).countItems(workspaceKey);
            entryCount += buffers.get(index)
                    .selectDocuments(workspaceKey, new long[] {documentHash})
                    .getSlotCount();
        }
        return itemCount <= maxItemCount ? new WorkspaceSize(entryCount, ranges) : null;
    }

    /** Releases the files, and returns the heap bytes of the buffers. */
    synchronized long closeLayers() {
        closed = true;
        references.removeUser();
        segments.forEach(segment -> segment.file.releaseReference());
        return buffers.stream().mapToLong(EntryBuffer::getHeapBytes).sum();
    }

    public static DiskException createClosedFailure() {
        return new DiskException(DiskException.Kind.CLOSED, CLOSED_MESSAGE, null);
    }

    private void replaceReferences() {
        LayerReferences previous = references;
        references = new LayerReferences(buffers, segments);
        previous.removeUser();
    }

    private View openView(List<BufferSnapshot> snapshots) {
        if (closed) {
            throw createClosedFailure();
        }
        references.userCount.incrementAndGet();
        return new View(snapshots, segments, references::removeUser);
    }
}
