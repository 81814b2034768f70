package com.worthwise.storage.blob;

import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.storage.BufferPool;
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
    /** Guarded by the monitor. Its position is the size of the tail. */
    private @Nullable ByteBuffer tail;

    /** Opens or creates the file. */
    BlobFile(Volume volume, String path) {
        this.path = path;
        startAddress = parseStartAddress(path);
        file = volume.openFile(path);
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
    synchronized void appendValues(List<byte[]> values, long byteCount, int maxTailBytes, BufferPool buffers) {
        if (sizeBytes - writtenBytes + byteCount <= maxTailBytes) {
            if (tail == null) {
                tail = ByteBuffer.allocate(maxTailBytes);
            }
            values.forEach(tail::put);
        } else {
            writeValues(values, buffers);
            writtenBytes = sizeBytes + byteCount;
        }
        sizeBytes += byteCount;
    }

    /** Writes the tail to the file, and frees its memory. */
    synchronized void writeTail(BufferPool buffers) {
        if (writtenBytes < sizeBytes) {
            writeValues(List.of(), buffers);
            writtenBytes = sizeBytes;
        }
        tail = null;
    }

    /** Fills {@code target} with the bytes from {@code offset}, from the page cache and the tail. */
    void readRecentBytes(long offset, ByteBuffer target) {
        int fileByteCount;
        synchronized (this) {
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

    private void writeValues(List<byte[]> values, BufferPool buffers) {
        ByteBuffer buffer = buffers.acquireBuffer();
        BufferedFileWriter writer = new BufferedFileWriter(file, writtenBytes, buffer);
        if (tail != null) {
            writer.writeBytes(tail.slice(0, tail.position()));
        }
        values.forEach(value -> writer.writeBytes(ByteBuffer.wrap(value)));
        writer.flushBuffer();
        buffers.releaseBuffer(buffer);
        if (tail != null) {
            tail.clear();
        }
    }

    DiskException createCorruption(String problem, long address) {
        return new DiskException(DiskException.Kind.CORRUPT, path + " " + problem + " at address=" + address, null);
    }
}
