package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.worthwise.vector.rows.VectorTables;
import java.nio.ByteBuffer;

/**
 * The kinds of rows from which an index is loaded without clustering. They are advisory, and in {@link VectorTables#MODEL}.
 *
 * <pre>key = kind (1 byte) | workspace key | position (8 bytes)</pre>
 */
enum IndexRows {
    /** At position 0: {@link CodebookVersion#intactAtMillis}. */
    HEADER(1),
    /** At the offset of a part of the codebook's bytes: that part. */
    CODEBOOK(2),
    /** Only releases before 0.2.0 wrote these rows. They are deleted together with their codebook. */
    ASSIGNMENTS(3);

    private final int code;

    IndexRows(int code) {
        this.code = code;
    }

    ByteString createPrefix(ByteString workspaceKey) {
        return ByteString.copyFrom(new byte[] {(byte) code}).concat(workspaceKey);
    }

    byte[] createKey(ByteString workspaceKey, long position) {
        return ByteBuffer.allocate(1 + workspaceKey.size() + Long.BYTES)
                .put(createPrefix(workspaceKey).toByteArray())
                .putLong(position)
                .array();
    }

    byte[] createEndKey(ByteString workspaceKey) {
        return VectorTables.getPrefixEnd(createPrefix(workspaceKey));
    }

    static ByteString getWorkspaceKey(byte[] key) {
        return ByteString.copyFrom(key, 1, key.length - 1 - Long.BYTES);
    }
}
