package com.worthwise.extent;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.extent.message.JournalPosition;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Makes the buffers of one replica as durable as its rows. Thread-safe.
 *
 * <p>Each write batch stores the end of its buffer's {@link EntryLog} in a row. Only a flush of the rows writes the logs to
 * files, so a buffer that becomes a segment between two flushes is never written here.
 */
final class Journal {
    /** The ID of each journal file to its {@code JournalPosition}. */
    static final Table TABLE = new Table("journal", Table.Layout.QUEUE);

    private static final int READ_BYTES = 256 << 10;

    private final SegmentContext context;
    private final String path;
    private final NavigableMap<Long, EntryLog> logsByFileId = new ConcurrentSkipListMap<>();

    // Guarded by this object's monitor, which is held during file I/O, but never during a call of the rows.
    private final Map<Long, DiskFile> openFiles = new TreeMap<>();
    private final List<Long> obsoleteFileIds = new ArrayList<>();
    private @Nullable DiskException failure;

    Journal(SegmentContext context, String path) {
        this.context = context;
        this.path = path;
    }

    /** Replays the files that {@code rows} name into {@code buffer}, whose log then replaces them. */
    void recoverBuffer(Database rows, EntryBuffer buffer) {
        List<String> unnamedFiles = new ArrayList<>(context.disk.listDirectory(getDirectory(path)));
        List<Long> fileIds = new ArrayList<>();
        WriteBatch mutations = new WriteBatch();
        long removedCount = 0;
        try (DatabaseReader.Cursor cursor = rows.openCursor(TABLE, new byte[0], new byte[0])) {
            while (cursor.advance()) {
                fileIds.add(ByteBuffer.wrap(cursor.getKey()).getLong());
                JournalPosition position = JournalPosition.parseFrom(cursor.getValue());
                EntryLog.replayRecords(readFile(fileIds.getLast(), position), buffer);
                removedCount += position.getRemovedCount();
                unnamedFiles.remove(fileIds.getLast().toString());
                mutations.delete(TABLE, cursor.getKey());
            }
        } catch (InvalidProtocolBufferException e) {
            throw new DiskException(DiskException.Kind.CORRUPT, "a journal row cannot be parsed: path=" + path, e);
        }
        buffer.countRemovals(removedCount - buffer.getRemovedCount());
        unnamedFiles.forEach(name -> context.disk.deletePath(getDirectory(path) + "/" + name));
        logsByFileId.put(fileIds.isEmpty() ? 1 : fileIds.getLast() + 1, buffer.log);
        if (!fileIds.isEmpty()) {
            recordEnd(buffer, mutations);
            rows.write(mutations);
            synchronized (this) {
                obsoleteFileIds.addAll(fileIds);
            }
        }
    }

    /** Adds the present end of {@code buffer}, which must be the newest, to {@code mutations}. */
    void recordEnd(EntryBuffer buffer, WriteBatch mutations) {
        JournalPosition position = buffer.log
                .describeEnd()
                .setRemovedCount(buffer.getRemovedCount())
                .build();
        mutations.put(TABLE, createKey(logsByFileId.lastKey()), position.toByteArray());
    }

    /** Continues with {@code log}. Returns the deletion of the previous log, to be written with its segment's manifest. */
    WriteBatch switchLog(EntryLog log) {
        WriteBatch mutations = new WriteBatch();
        mutations.delete(TABLE, createKey(logsByFileId.lastKey()));
        logsByFileId.put(logsByFileId.lastKey() + 1, log);
        return mutations;
    }

    /** Releases the previous log, once the result of {@link #switchLog} is written to {@code rows}. */
    void releasePreviousLog(Database rows) {
        if (rows.hasUnfinishedFlush()) {
            // That flush can have selected rows that name the previous log, and run its hook later.
            persistLogs();
        }
        synchronized (this) {
            long fileId = Objects.requireNonNull(logsByFileId.pollFirstEntry()).getKey();
            DiskFile file = openFiles.remove(fileId);
            if (file != null) {
                file.close();
                obsoleteFileIds.add(fileId);
            }
        }
    }

    /** The flush hook of the rows. After one failure it always fails, because a second fsync would prove nothing. */
    synchronized void persistLogs() {
        if (failure != null) {
            throw new DiskException(failure.getKind(), "the journal has failed: path=" + path, failure);
        }
        try {
            logsByFileId.forEach(this::persistLog);
        } catch (DiskException e) {
            failure = e;
            throw e;
        }
    }

    /** Flushes {@code rows}, and deletes the files that they no longer name. */
    void flushRows(Database rows) {
        List<Long> fileIds;
        synchronized (this) {
            fileIds = List.copyOf(obsoleteFileIds);
        }
        rows.flush();
        synchronized (this) {
            fileIds.forEach(fileId -> context.disk.deletePath(getFilePath(path, fileId)));
            obsoleteFileIds.removeAll(fileIds);
        }
    }

    /** Completes a checkpoint of the rows at {@code targetPath}. No log may have been released since it was created. */
    void copyLogs(String targetPath) {
        long sizeBytes = logsByFileId.values().stream()
                .flatMap(log -> log.listBytesAfter(0).stream())
                .mapToLong(ByteBuffer::remaining)
                .sum();
        try (var _ = context.disk
                .getSpace()
                .reserveForRewrite(sizeBytes, "copy the " + context.format.getName() + " journal")) {
            logsByFileId.forEach((fileId, log) -> {
                try (DiskFile file = context.disk.openFile(getFilePath(targetPath, fileId))) {
                    appendParts(file, log.listBytesAfter(0));
                }
            });
        }
    }

    synchronized void close() {
        openFiles.values().forEach(DiskFile::close);
    }

    private void persistLog(long fileId, EntryLog log) {
        DiskFile file = openFiles.get(fileId);
        List<ByteBuffer> parts = log.listBytesAfter(file == null ? 0 : file.getSizeBytes());
        if (!parts.isEmpty()) {
            appendParts(
                    openFiles.computeIfAbsent(fileId, _ -> context.disk.openFile(getFilePath(path, fileId))), parts);
        }
    }

    private void appendParts(DiskFile file, List<ByteBuffer> parts) {
        for (ByteBuffer part : parts) {
            context.metrics.journalWrittenBytes.increment(part.remaining());
            file.write(file.getSizeBytes(), part);
        }
        file.sync();
        file.dropCachedPages();
    }

    private ByteString readFile(long fileId, JournalPosition position) {
        List<ByteString> parts = new ArrayList<>();
        CRC32C checksum = new CRC32C();
        try (DiskFile file = context.disk.openFile(getFilePath(path, fileId))) {
            long sizeBytes = Math.min(position.getSizeBytes(), file.getSizeBytes());
            for (long offset = 0; offset < sizeBytes; offset += READ_BYTES) {
                byte[] part = new byte[(int) Math.min(READ_BYTES, sizeBytes - offset)];
                file.read(offset, ByteBuffer.wrap(part));
                checksum.update(part);
                parts.add(UnsafeByteOperations.unsafeWrap(part));
            }
            if (sizeBytes == 0
                    || sizeBytes < position.getSizeBytes()
                    || (int) checksum.getValue() != position.getChecksum()) {
                throw new DiskException(
                        DiskException.Kind.CORRUPT,
                        "a journal file is truncated or its checksum does not match: path=" + getFilePath(path, fileId),
                        null);
            }
        }
        return ByteString.copyFrom(parts);
    }

    private static String getDirectory(String databasePath) {
        return databasePath + "/journal";
    }

    private static String getFilePath(String databasePath, long fileId) {
        return getDirectory(databasePath) + "/" + fileId;
    }

    private static byte[] createKey(long fileId) {
        return ByteBuffer.allocate(Long.BYTES).putLong(fileId).array();
    }
}
