package com.worthwise.store;

import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.text.ChunkList;
import java.nio.ByteBuffer;

/**
 * The values of a store's document table.
 *
 * <pre>row = version (8 bytes) | entries in the chunk list (4 bytes) | payload of the store, all big-endian</pre>
 */
public final class DocumentRows {
    public static final int PREFIX_BYTES = Long.BYTES + Integer.BYTES;

    private DocumentRows() {}

    /** Returns a new array-backed row for {@code document}, positioned at its {@code payloadBytes} of payload. */
    public static ByteBuffer allocateRow(Change document, int payloadBytes) {
        return ByteBuffer.allocate(PREFIX_BYTES + payloadBytes)
                .putLong(document.getVersion())
                .putInt(ChunkList.countChunks(document.getHeader().getChunkList()));
    }

    public static long getVersion(byte[] row) {
        return ByteBuffer.wrap(row).getLong(0);
    }

    public static int getChunkCount(byte[] row) {
        return ByteBuffer.wrap(row).getInt(Long.BYTES);
    }
}
