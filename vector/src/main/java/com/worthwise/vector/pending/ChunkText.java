package com.worthwise.vector.pending;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.ChunkList;
import com.worthwise.protocol.PageText;
import org.jspecify.annotations.Nullable;

/**
 * The text of one chunk, which is decompressed on first use so that the replica's loop need not do it. Until then it
 * retains the buffer of the whole response that carried the page. Thread-safe.
 */
public final class ChunkText {
    private record Source(PageText page, ChunkList chunkList, int chunkIndex) {}

    private @Nullable Source source;
    private ByteString text = ByteString.EMPTY;

    /** The chunks of a document share {@code page}, and with it the last decompressed block. */
    ChunkText(PageText page, ChunkList chunkList, int chunkIndex) {
        source = new Source(page, chunkList, chunkIndex);
    }

    public synchronized ByteString decompressText() {
        if (source != null) {
            synchronized (source.page()) {
                text = UnsafeByteOperations.unsafeWrap(
                        source.page().readChunk(source.chunkList(), source.chunkIndex()));
            }
            source = null;
        }
        return text;
    }
}
