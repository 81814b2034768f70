package com.worthwise.store.text;

import com.google.protobuf.ByteString;
import com.worthwise.keyword.analysis.KeywordDocument;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.protocol.text.Chunker;
import com.worthwise.store.DocumentRows;

/** Estimates the heap bytes of a document's buffered postings before it is analyzed, for the script with the most terms. */
final class PostingsSize {
    /** A CJK character has 3 bytes, and two terms of 5. */
    private static final long TERM_BYTES_PER_TEXT_BYTE = 4;

    /** The chunk's hash, its array, and its mutation. */
    private static final int ITEM_BYTES = 128;

    private PostingsSize() {}

    static long estimateChange(Change change) {
        ChunkList chunks = new ChunkList(change.getHeader().getChunkList());
        // A UTF-16 unit has up to 3 bytes, and a page's file name counts as part of its title.
        int titleBytes =
                3 * change.getHeader().getTitle().length() + change.getKey().size();
        return estimateBytes(change.getKey(), chunks.getChunkCount(), chunks.getEndByte(), titleBytes);
    }

    /** It reads only the prefix of {@code documentRow}. */
    static long estimateStoredDocument(ByteString key, byte[] documentRow) {
        int chunkCount = DocumentRows.getChunkCount(documentRow);
        return estimateBytes(key, chunkCount, (long) Chunker.MAX_SIZE * chunkCount, Integer.MAX_VALUE);
    }

    private static long estimateBytes(ByteString key, long chunkCount, long textBytes, int titleBytes) {
        long repeatedBytes = Math.min(titleBytes, KeywordDocument.MAX_REPEATED_TITLE_BYTES);
        return TERM_BYTES_PER_TEXT_BYTE * (textBytes + chunkCount * repeatedBytes)
                + chunkCount * (ITEM_BYTES + key.size());
    }
}
