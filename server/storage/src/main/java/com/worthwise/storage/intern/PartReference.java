package com.worthwise.storage.intern;

import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.Interning;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;

/** Encodes and decodes the rows that refer to an interned part, and the keys of those parts. */
final class PartReference {
    private static final byte MARKER = (byte) 0xFF;
    private static final int LENGTH_OFFSET = 1 + Integer.BYTES;
    private static final int DIGEST_OFFSET = LENGTH_OFFSET + Integer.BYTES;
    private static final int DIGEST_BYTES = 32;
    static final int HEADER_BYTES = DIGEST_OFFSET + DIGEST_BYTES;

    private PartReference() {}

    static boolean isReference(byte[] row) {
        return row.length > 0 && row[0] == MARKER;
    }

    /** Returns the row that stands for {@code value} without its {@code part}. */
    static byte[] encodeRow(byte[] value, Interning.Part part) {
        MessageDigest digest;
        try {
            digest = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java platform has SHA-256", e);
        }
        digest.update(value, part.offset(), part.length());
        int partEnd = part.offset() + part.length();
        return ByteBuffer.allocate(HEADER_BYTES + value.length - part.length())
                .put(MARKER)
                .putInt(part.offset())
                .putInt(part.length())
                .put(digest.digest())
                .put(value, 0, part.offset())
                .put(value, partEnd, value.length - partEnd)
                .array();
    }

    /** Returns the key of the part that {@code row} refers to. It needs only the header of the row. */
    static byte[] createPartKey(byte[] rowKey, int scopeLength, byte[] row) {
        byte[] partKey = Arrays.copyOf(rowKey, scopeLength + DIGEST_BYTES);
        System.arraycopy(row, DIGEST_OFFSET, partKey, scopeLength, DIGEST_BYTES);
        return partKey;
    }

    static byte[] getScope(byte[] partKey) {
        return Arrays.copyOf(partKey, partKey.length - DIGEST_BYTES);
    }

    static int getPartOffset(byte[] row) {
        return ByteBuffer.wrap(row).getInt(1);
    }

    static int getValueLength(byte[] row) {
        return row.length - HEADER_BYTES + ByteBuffer.wrap(row).getInt(LENGTH_OFFSET);
    }

    /** Returns the value that {@code row} stands for. */
    static byte[] joinValue(byte[] row, byte[] part) {
        int valueLength = row.length - HEADER_BYTES + part.length;
        if (valueLength != getValueLength(row)) {
            throw new DiskException(
                    DiskException.Kind.CORRUPT,
                    "an interned part gives valueLength=" + valueLength + ": expected " + getValueLength(row),
                    null);
        }
        int offset = getPartOffset(row);
        return ByteBuffer.allocate(valueLength)
                .put(row, HEADER_BYTES, offset)
                .put(part)
                .put(row, HEADER_BYTES + offset, row.length - HEADER_BYTES - offset)
                .array();
    }
}
