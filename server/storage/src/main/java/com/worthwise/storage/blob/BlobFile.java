package com.worthwise.storage.blob;

import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.storage.file.Volume;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * One file of a {@link BlobLog}, named after its start address. An appended file holds the values of consecutive
 * addresses and nothing else. A packed file starts with {@link BlobExtents} and never changes. Thread-safe.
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

    private final @Nullable BlobExtents extents;

    /** Opens or creates the file. */
    BlobFile(Volume volume, String path) {
        this.path = path;
        startAddress = parseStartAddress(path);
        file = volume.openFile(path);
        try {
            sizeBytes = file.getSizeBytes();
            syncedBytes = sizeBytes;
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

    DiskException createCorruption(String problem, long address) {
        return new DiskException(DiskException.Kind.CORRUPT, path + " " + problem + " at address=" + address, null);
    }
}
