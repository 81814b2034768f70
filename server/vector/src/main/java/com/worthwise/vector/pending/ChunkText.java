package com.worthwise.vector.pending;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.text.DocumentText;
import org.jspecify.annotations.Nullable;

/**
 * The text of one chunk, which is decompressed on first use so that the replica's loop need not do it. Until then it
 * retains the buffer of the whole response that carried the page. Thread-safe.
 */
public final class ChunkText {
    private record Source(DocumentText document, int chunkIndex) {}

    private @Nullable Source source;
    private ByteString text = ByteString.EMPTY;

    /** The chunks of a document share {@code document}, and with it the last decompressed block. */
    ChunkText(DocumentText document, int chunkIndex) {
        source = new Source(document, chunkIndex);
    }

    public synchronized ByteString decompressText() {
        if (source != null) {
            text = UnsafeByteOperations.unsafeWrap(source.document().readChunk(source.chunkIndex()));
            source = null;
        }
        return text;
    }
}
