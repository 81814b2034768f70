package com.worthwise.storage.blob;

import com.worthwise.runtime.disk.BufferPool;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.storage.file.Volume;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One file of a {@link BlobLog}, named after its start address. An appended file holds the values of consecutive
 * addresses and nothing else. A packed file starts with {@link BlobExtents} and never changes. Thread-safe.
 *
 * <p>The last appended values can be in memory only, in the tail, because a system call for each log entry costs more than its bytes.
 */
final class BlobFile {
    static final String APPENDED_SUFFIX = ".blob";
    static final String PACKED_SUFFIX = ".packed";

    private static final int ADDRESS_DIGIT_COUNT = 2 * Long.BYTES;

    final String path;
    final DiskFile file;
    final long startAddress;
    /** Only the writer of the log changes it. */
    volatile long sizeBytes;
    /** The size before the latest fsync. */
    volatile long syncedBytes;

    /** The size without the tail. It is always the end of a value. */
    volatile long writtenBytes;

    private final @Nullable BlobExtents extents;
    private final BufferPool tailBuffers;
    /** Guarded by the monitor. Its position is the size of the tail. */
    private @Nullable ByteBuffer tail;

    private boolean closed;

    /** Opens or creates the file. */
    BlobFile(BlobContext context, String path) {
        tailBuffers = context.tailBuffers;
        this.path = path;
        startAddress = parseStartAddress(path);
        file = context.volume.openFile(path);
        try {
            sizeBytes = file.getSizeBytes();
            syncedBytes = sizeBytes;
            writtenBytes = sizeBytes;
            extents = isPacked(path) ? BlobExtents.readHeader(path, file) : null;
        } catch (DiskException e) {
            file.close();
            throw e;
        }
    }

    static String formatName(long startAddress, String suffix) {
        return HexFormat.of().toHexDigits(startAddress) + suffix;
    }

    static long parseStartAddress(String path) {
        return HexFormat.fromHexDigitsToLong(Volume.getName(path), 0, ADDRESS_DIGIT_COUNT);
    }

    static boolean isPacked(String path) {
        return path.endsWith(PACKED_SUFFIX);
    }

    /** Returns the start address of the last file that this one replaces, or its own. */
    long getLastSourceAddress() {
        return extents == null ? startAddress : extents.lastSourceAddress;
    }

    long getValueBytes() {
        return extents == null ? sizeBytes : extents.getValueBytes();
    }

    long getEndAddress() {
        return extents == null ? startAddress + sizeBytes : extents.getEndAddress();
    }

    long findOffset(long address, int length) {
        long offset = extents == null ? address - startAddress : extents.findOffset(address, length);
        if (offset < 0 || offset + length > sizeBytes) {
            throw createCorruption("lacks the value", address);
        }
        return offset;
    }

    /** Appends {@code values} of {@code byteCount} bytes in all. If that fails, the earlier values stay readable. */
    synchronized void appendValues(List<byte[]> values, long byteCount, boolean keepsTail) {
        if (tail != null && byteCount > tail.remaining()) {
            writeTail();
        }
        if (tail == null && !closed) {
            tail = tailBuffers.tryAcquireBuffer();
        }
        if (keepsTail && tail != null && byteCount <= tail.remaining()) {
            values.forEach(tail::put);
        } else {
            writeValues(values, byteCount);
            writtenBytes = sizeBytes + byteCount;
        }
        sizeBytes += byteCount;
    }

    /** Writes the tail to the file, and releases its buffer. */
    synchronized void writeTail() {
        if (tail != null) {
            file.write(writtenBytes, tail.slice(0, tail.position()));
            writtenBytes = sizeBytes;
            releaseTail();
        }
    }

    /** Discards the tail, which no durable row refers to. */
    synchronized void close() {
        closed = true;
        releaseTail();
        file.close();
    }

    /** Fills {@code target} with the bytes from {@code offset}, from the page cache and the tail. */
    void readRecentBytes(long offset, ByteBuffer target) {
        int fileByteCount;
        synchronized (this) {
            if (closed) {
                throw new DiskException(DiskException.Kind.CLOSED, path + " is closed", null);
            }
            fileByteCount = Math.clamp(writtenBytes - offset, 0, target.remaining());
            if (tail != null && fileByteCount < target.remaining()) {
                target.put(
                        fileByteCount,
                        tail,
                        (int) (offset + fileByteCount - writtenBytes),
                        target.remaining() - fileByteCount);
            }
        }
        if (fileByteCount > 0) {
            file.read(offset, target.slice(0, fileByteCount));
        }
    }

    /** Writes through the buffer of the tail, which must be empty, if there is one. */
    private void writeValues(List<byte[]> values, long byteCount) {
        ByteBuffer buffer = tail != null ? tail : ByteBuffer.allocate(Math.clamp(byteCount, 1, BlobLog.BUFFER_BYTES));
        try {
            BufferedFileWriter writer = new BufferedFileWriter(file, writtenBytes, buffer);
            values.forEach(value -> writer.writeBytes(ByteBuffer.wrap(value)));
            writer.flushBuffer();
        } finally {
            releaseTail();
        }
    }

    private void releaseTail() {
        tailBuffers.releaseBuffer(tail);
        tail = null;
    }

    DiskException createCorruption(String problem, long address) {
        return new DiskException(DiskException.Kind.CORRUPT, path + " " + problem + " at address=" + address, null);
    }
}
