package com.worthwise.vector.extent;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.ChunkHash;
import com.worthwise.protocol.Keys;
import com.worthwise.runtime.disk.DiskException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The current layers of one replica. Thread-safe. Its monitor is never held during I/O. */
final class LayerSet {
    private static final String CLOSED_MESSAGE = "the vector segments are closed";

    // The newest first: the buffer that takes writes, then at most one that is being written to a segment.
    private List<EntryBuffer> buffers = List.of(new EntryBuffer());
    private List<Segment> segments = List.of();
    private boolean closed;

    /** Immutable layers, whose files stay readable until it is closed. */
    record View(List<EntryBuffer> buffers, List<Segment> segments) implements AutoCloseable {
        MergingCursor openCursor() {
            return new MergingCursor(
                    Stream.<Layer>concat(buffers.stream(), segments.stream()).toList());
        }

        @Override
        public void close() {
            segments.forEach(segment -> segment.file.releaseReference());
        }
    }

    synchronized List<Segment> getSegments() {
        return segments;
    }

    synchronized long getActiveBytes() {
        return buffers.getFirst().getHeapBytes();
    }

    synchronized boolean isCollectionDue() {
        return MergePolicy.isCollectionDue(segments, buffers.getFirst().getRemovedCount());
    }

    /** Adds {@code entries}, which end {@code removedCount} vectors, and returns the growth in heap bytes. */
    synchronized long addEntries(List<DocumentEntry> entries, long removedCount) {
        EntryBuffer active = buffers.getFirst();
        long previousBytes = active.getHeapBytes();
        active.countRemovals(removedCount);
        for (DocumentEntry entry : entries) {
            active.addEntry(entry);
            if (entry.isWorkspaceDeletion()) {
                segments.forEach(segment ->
                        active.countRemovals(segment.findWorkspace(entry.key).countVectors()));
            }
        }
        return active.getHeapBytes() - previousBytes;
    }

    /** Directs later entries to a new buffer, and returns the previous one. */
    synchronized EntryBuffer freezeBuffer() {
        buffers = List.of(new EntryBuffer(), buffers.getFirst());
        return buffers.getLast();
    }

    synchronized void replaceSegments(List<Segment> newSegments, boolean includesFrozenBuffer) {
        segments = List.copyOf(newSegments);
        if (includesFrozenBuffer) {
            buffers = List.of(buffers.getFirst());
        }
    }

    /** Returns a view that is valid for the keys that start with {@code prefix}. */
    synchronized View createView(ByteString prefix) {
        return new View(
                buffers.stream().map(buffer -> buffer.copyPrefix(prefix)).toList(), referenceSegments());
    }

    /**
     * Returns a view of the segments of one workspace. Adds its buffered documents that start with one of the ascending
     * {@code prefixes} to {@code documents}, in key order.
     */
    synchronized View createWorkspaceView(
            byte[] workspaceKey, List<ByteString> prefixes, List<DocumentEntry> documents) {
        boolean deleted = false;
        for (int index = 0; index < buffers.size() && !deleted; index++) {
            deleted = buffers.get(index).deletesWorkspace(workspaceKey);
            for (ByteString prefix : prefixes) {
                for (DocumentEntry entry : buffers.get(index).selectPrefix(prefix)) {
                    if (entry.key.length > workspaceKey.length) {
                        documents.add(entry);
                    }
                }
            }
        }
        if (buffers.size() > 1) {
            EntryBuffer merged = new EntryBuffer();
            documents.reversed().forEach(merged::addEntry);
            documents.clear();
            documents.addAll(merged.getEntries());
        }
        return new View(List.of(), deleted ? List.of() : referenceSegments());
    }

    /** Returns the live vector with {@code hash} if a buffer has it. */
    synchronized byte @Nullable [] findBufferedVector(byte[] documentKey, ChunkHash hash) {
        for (EntryBuffer buffer : buffers) {
            DocumentEntry entry = buffer.findEntry(documentKey);
            byte[] vector = entry == null ? null : entry.findVector(hash);
            boolean ended = entry != null && entry.version != DocumentEntry.NO_HEADER && !entry.inheritsHash(hash);
            if (vector != null
                    || ended
                    || buffer.deletesWorkspace(Keys.getWorkspaceKey(UnsafeByteOperations.unsafeWrap(documentKey))
                            .toByteArray())) {
                return vector;
            }
        }
        return null;
    }

    /** Releases the files, and returns the heap bytes of the buffers. */
    synchronized long closeLayers() {
        closed = true;
        segments.forEach(segment -> segment.file.releaseReference());
        return buffers.stream().mapToLong(EntryBuffer::getHeapBytes).sum();
    }

    static DiskException createClosedFailure() {
        return new DiskException(DiskException.Kind.CLOSED, CLOSED_MESSAGE, null);
    }

    private List<Segment> referenceSegments() {
        if (closed) {
            throw createClosedFailure();
        }
        segments.forEach(segment -> segment.file.addReference());
        return segments;
    }
}
