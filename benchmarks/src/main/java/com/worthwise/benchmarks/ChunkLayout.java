package com.worthwise.benchmarks;

import com.worthwise.protocol.text.ChunkList;
import java.nio.ByteBuffer;

/**
 * The chunks of a page, as stored in its row, so that an edit need not rewrite the chunks that it only shifts.
 *
 * <pre>entry = low half of the chunk's hash (8 bytes) | start byte (4 bytes)</pre>
 */
final class ChunkLayout {
    private static final int ENTRY_BYTES = Long.BYTES + Integer.BYTES;

    private ChunkLayout() {}

    static byte[] encodeLayout(ChunkList chunks) {
        ByteBuffer layout = ByteBuffer.allocate(chunks.getChunkCount() * ENTRY_BYTES);
        for (int i = 0; i < chunks.getChunkCount(); i++) {
            layout.putLong(chunks.getHash(i).low()).putInt(chunks.getStartByte(i));
        }
        return layout.array();
    }

    /** Returns -1 if the page has no chunk with {@code hash}. */
    static int findStartByte(byte[] layout, long hash) {
        ByteBuffer entries = ByteBuffer.wrap(layout);
        for (int offset = 0; offset < layout.length; offset += ENTRY_BYTES) {
            if (entries.getLong(offset) == hash) {
                return entries.getInt(offset + Long.BYTES);
            }
        }
        return -1;
    }
}
