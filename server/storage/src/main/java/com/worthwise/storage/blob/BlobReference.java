package com.worthwise.storage.blob;

import com.worthwise.runtime.disk.DiskException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * What a row stores in place of a large value. {@code address} is the value's position in the stream of all bytes that
 * were appended to the {@link BlobLog}, so it stays valid when the value moves to another file.
 */
record BlobReference(long address, int length, int checksum) {
    static final int BYTES = Long.BYTES + 2 * Integer.BYTES;

    static BlobReference parseRow(byte[] row) {
        if (row.length != BYTES) {
            throw new DiskException(
                    DiskException.Kind.UNSUPPORTED_FORMAT,
                    "a row has " + row.length + " bytes: expected a blob reference of " + BYTES,
                    null);
        }
        ByteBuffer buffer = ByteBuffer.wrap(row);
        return new BlobReference(buffer.getLong(), buffer.getInt(), buffer.getInt());
    }

    static int computeChecksum(byte[] value) {
        return computeChecksum(value, 0, value.length);
    }

    static int computeChecksum(byte[] bytes, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue();
    }

    byte[] encodeRow() {
        return ByteBuffer.allocate(BYTES)
                .putLong(address)
                .putInt(length)
                .putInt(checksum)
                .array();
    }
}
