package com.worthwise.storage.blob;

import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.runtime.format.StoredFormat;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The header of a packed blob file: the address ranges whose bytes follow it, in order.
 *
 * <pre>
 * header = extent count (4 bytes) | CRC-32C of the body (4 bytes) | body
 * body   = format version (4 bytes) | last source address (8 bytes) | addresses (8 bytes each) | offsets (4 bytes each)
 * </pre>
 */
final class BlobExtents {
    private static final int PREFIX_BYTES = 2 * Integer.BYTES;

    /** The start address of the last file that the packed file replaces. */
    final long lastSourceAddress;

    private final long[] addresses;
    /** The offset of each extent after the header, followed by the end of the last one. */
    private final int[] offsets;

    BlobExtents(long lastSourceAddress, long[] addresses, int[] offsets) {
        this.lastSourceAddress = lastSourceAddress;
        this.addresses = addresses;
        this.offsets = offsets;
    }

    static BlobExtents readHeader(String path, DiskFile file) {
        ByteBuffer prefix = ByteBuffer.allocate(PREFIX_BYTES);
        file.read(0, prefix);
        int count = prefix.getInt(0);
        if (count <= 0 || computeBodyBytes(count) > file.getSizeBytes()) {
            throw new DiskException(DiskException.Kind.CORRUPT, path + " has extentCount=" + count, null);
        }
        ByteBuffer body = ByteBuffer.allocate((int) computeBodyBytes(count));
        file.read(PREFIX_BYTES, body);
        if (BlobReference.computeChecksum(body.array()) != prefix.getInt(Integer.BYTES)) {
            throw new DiskException(DiskException.Kind.CORRUPT, "checksum mismatch in the header of " + path, null);
        }
        StoredFormat.BLOB_FILE.checkReadable(body.clear().getInt(), path);
        long lastSourceAddress = body.getLong();
        long[] addresses = new long[count];
        int[] offsets = new int[count + 1];
        Arrays.setAll(addresses, _ -> body.getLong());
        Arrays.setAll(offsets, _ -> body.getInt());
        return new BlobExtents(lastSourceAddress, addresses, offsets);
    }

    void writeHeader(BufferedFileWriter writer) {
        ByteBuffer body = ByteBuffer.allocate((int) computeBodyBytes(addresses.length))
                .putInt(StoredFormat.BLOB_FILE.getCurrentVersion())
                .putLong(lastSourceAddress);
        Arrays.stream(addresses).forEach(body::putLong);
        Arrays.stream(offsets).forEach(body::putInt);
        writer.writeBytes(ByteBuffer.allocate(PREFIX_BYTES)
                .putInt(addresses.length)
                .putInt(BlobReference.computeChecksum(body.array()))
                .flip());
        writer.writeBytes(body.flip());
    }

    /** Returns the file offset of the range, or -1 if no extent contains all of it. */
    long findOffset(long address, int length) {
        int index = Arrays.binarySearch(addresses, address);
        index = index < 0 ? -index - 2 : index;
        if (index < 0) {
            return -1;
        }
        long offset = offsets[index] + address - addresses[index];
        return offset + length > offsets[index + 1] ? -1 : PREFIX_BYTES + computeBodyBytes(addresses.length) + offset;
    }

    long getValueBytes() {
        return offsets[addresses.length];
    }

    long getEndAddress() {
        int lastIndex = addresses.length - 1;
        return Math.max(lastSourceAddress, addresses[lastIndex] + offsets[lastIndex + 1] - offsets[lastIndex]);
    }

    private static long computeBodyBytes(long extentCount) {
        return 2 * Integer.BYTES + Long.BYTES + extentCount * (Long.BYTES + Integer.BYTES);
    }
}
