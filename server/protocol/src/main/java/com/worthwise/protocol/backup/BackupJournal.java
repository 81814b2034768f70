package com.worthwise.protocol.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What one replica has written since its last increment, in temporary files, so that the next increment reads no row. It records
 * nothing until an export starts it. It can stop at any time, and the next export then reads the replica. Thread-safe.
 *
 * <p>A record covers the positions in (after, through], and starts where the previous one ended. The records between two exports
 * are one {@link JournalSegment}, and are deleted together.
 *
 * <pre>record = after position (8 bytes) | through position (8 bytes) | length (4 bytes) | message</pre>
 */
@SuppressWarnings("ByteBufferBackingArray") // Each buffer wraps a whole array.
public final class BackupJournal {
    private static final int CHUNK_BYTES = 64 << 10;
    private static final int HEADER_BYTES = 2 * Long.BYTES + Integer.BYTES;
    private static final long NO_POSITION = Long.MIN_VALUE;

    private final BackupJournals owner;

    /** The oldest first. The last one takes the next record, unless it is sealed. */
    private final Deque<JournalSegment> segments = new ArrayDeque<>();

    /** The records that follow the chunks of the last segment. */
    private @Nullable ByteBuffer buffer;

    private long endPosition = NO_POSITION;

    /** The monotonic time at which an export last started or read. */
    private volatile long lastExportMillis;

    private boolean recording;
    private boolean closed;

    BackupJournal(BackupJournals owner) {
        this.owner = owner;
    }

    /** Call it before an export determines its last position, so that the journal has all later ones. */
    public synchronized void startRecording() {
        recording = !closed;
        lastExportMillis = owner.getMonotonicMillis();
    }

    /** Discards all records, and takes none until {@link #startRecording}. */
    public synchronized void stopRecording() {
        recording = false;
        discardRecords();
    }

    public synchronized void close() {
        closed = true;
        stopRecording();
        owner.removeJournal(this);
    }

    /** Copies {@code message}, and never waits for the disk. A gap before {@code afterPosition} discards the earlier records. */
    public synchronized void appendRecord(long afterPosition, long throughPosition, MessageLite message) {
        if (!recording) {
            return;
        }
        if (afterPosition != endPosition) {
            discardRecords();
        }
        int messageBytes = message.getSerializedSize();
        if (buffer != null && buffer.remaining() < HEADER_BYTES + messageBytes) {
            finishChunk(buffer.array(), buffer.position());
            segments.getLast().writeChunks();
        }
        if (!owner.hasFreeMemory()) {
            stopRecording();
            return;
        }
        if (segments.isEmpty() || segments.getLast().sealed) {
            segments.add(owner.createSegment(this, afterPosition));
        }
        if (buffer == null) {
            buffer = ByteBuffer.allocate(Math.max(CHUNK_BYTES, HEADER_BYTES + messageBytes));
        }
        buffer.putLong(afterPosition).putLong(throughPosition).putInt(messageBytes);
        try {
            message.writeTo(CodedOutputStream.newInstance(buffer.array(), buffer.position(), messageBytes));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        buffer.position(buffer.position() + messageBytes);
        endPosition = throughPosition;
        segments.getLast().throughPosition = throughPosition;
    }

    /** Discards the segments that end at or before {@code position}, if it is a position of the journal. The backup has those. */
    public synchronized void releaseRecords(long position) {
        while (position <= endPosition
                && !segments.isEmpty()
                && segments.getFirst().sealed
                && segments.getFirst().throughPosition <= position) {
            segments.removeFirst().discardSegment();
        }
    }

    /** Opens the records in ({@code afterPosition}, {@code throughPosition}], or returns nothing unless the journal has them all. */
    public synchronized Optional<Reader> openReader(long afterPosition, long throughPosition) {
        // The last chunk of a segment stays in memory until the next export, so a seldom written replica needs no file.
        segments.stream().filter(segment -> segment.sealed).forEach(JournalSegment::writeChunks);
        if (buffer != null) {
            finishChunk(Arrays.copyOf(buffer.array(), buffer.position()), buffer.position());
            segments.getLast().sealed = true;
        }
        boolean covered = afterPosition == throughPosition
                || (!segments.isEmpty()
                        && segments.getFirst().afterPosition <= afterPosition
                        && afterPosition < throughPosition
                        && throughPosition <= endPosition);
        if (!covered) {
            owner.misses.increment();
            return Optional.empty();
        }
        List<JournalSegment.Chunk> chunks = segments.stream()
                .flatMap(segment -> segment.chunks.stream())
                .filter(chunk -> chunk.throughPosition > afterPosition)
                .toList();
        return Optional.of(new Reader(chunks.iterator(), afterPosition, throughPosition));
    }

    /** Makes the next {@link BackupJournals#eraseExpiredRecords} wait for the deletion of the present records. */
    public synchronized void expireRecords() {
        segments.forEach(segment -> segment.expired = true);
        discardExportedSegments();
    }

    synchronized boolean hasExpiredRecords() {
        return !segments.isEmpty() && segments.getFirst().expired;
    }

    long getLastExportMillis() {
        return lastExportMillis;
    }

    synchronized long getSizeBytes() {
        return segments.stream().mapToLong(segment -> segment.sizeBytes).sum();
    }

    private synchronized void markExported(long throughPosition) {
        segments.forEach(segment -> segment.exported |= segment.sealed && segment.throughPosition <= throughPosition);
        discardExportedSegments();
    }

    /** An erasure does not wait for the next export to confirm this one, which seldom fails after its last upload. */
    private void discardExportedSegments() {
        while (hasExpiredRecords() && segments.getFirst().exported) {
            segments.removeFirst().discardSegment();
        }
    }

    private void finishChunk(byte[] content, int length) {
        segments.getLast().addChunk(content, length);
        buffer = null;
    }

    private void discardRecords() {
        segments.forEach(JournalSegment::discardSegment);
        segments.clear();
        buffer = null;
        endPosition = NO_POSITION;
    }

    /** The records of one export, for one thread at a time. */
    public final class Reader implements AutoCloseable {
        private final Iterator<JournalSegment.Chunk> chunks;
        private final long throughPosition;
        private long position;
        private ByteBuffer records = ByteBuffer.allocate(0);

        private Reader(Iterator<JournalSegment.Chunk> chunks, long afterPosition, long throughPosition) {
            this.chunks = chunks;
            this.throughPosition = throughPosition;
            position = afterPosition;
        }

        /** Returns the end of the last record that was read. */
        public long getPosition() {
            return position;
        }

        /**
         * Blocks while it reads the next messages, until they have {@code minBytes}. Returns none at the end. If a file is damaged or
         * deleted, it stops the journal and throws UNAVAILABLE.
         */
        public List<ByteString> readMessages(int minBytes) {
            lastExportMillis = owner.getMonotonicMillis();
            List<ByteString> messages = new ArrayList<>();
            for (long byteCount = 0; byteCount < minBytes && position < throughPosition; ) {
                if (!records.hasRemaining()) {
                    records = readChunk();
                }
                long recordAfter = records.getLong();
                long recordThrough = records.getLong();
                int length = records.getInt();
                if (recordThrough > position) {
                    if (recordAfter != position || recordThrough > throughPosition) {
                        throw stopWithFailure("position=" + position + " or throughPosition=" + throughPosition
                                + " is inside a record");
                    }
                    messages.add(UnsafeByteOperations.unsafeWrap(records.array(), records.position(), length));
                    byteCount += length;
                    position = recordThrough;
                }
                records.position(records.position() + length);
            }
            return messages;
        }

        @Override
        public void close() {
            if (position == throughPosition) {
                markExported(throughPosition);
            }
        }

        private ByteBuffer readChunk() {
            try {
                return chunks.next().readContent();
            } catch (DiskException e) {
                throw stopWithFailure(String.valueOf(e.getMessage()));
            }
        }

        private RpcException stopWithFailure(String cause) {
            stopRecording();
            return new RpcException(RpcStatus.UNAVAILABLE, "cannot read the backup's journal: " + cause);
        }
    }
}
