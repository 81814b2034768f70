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

    private static final int MAX_TITLE_BYTES = 4 << 10;

    private PostingsSize() {}

    static long estimateChange(Change change) {
        ChunkList chunks = new ChunkList(change.getHeader().getChunkList());
        // A UTF-16 unit has up to 3 bytes, and a page's file name counts as part of its title.
        int titleBytes =
                3 * change.getHeader().getTitle().length() + change.getKey().size();
        return estimateBytes(change.getKey(), chunks.getChunkCount(), chunks.getEndByte(), titleBytes);
    }

    static long estimateStoredDocument(ByteString key, ByteString documentRow) {
        int chunkCount = DocumentRows.getChunkCount(
                documentRow.substring(0, DocumentRows.PREFIX_BYTES).toByteArray());
        // The row has the title.
        int titleBytes = Math.min(MAX_TITLE_BYTES, documentRow.size()) + key.size();
        return estimateBytes(key, chunkCount, (long) Chunker.MAX_SIZE * chunkCount, titleBytes);
    }

    private static long estimateBytes(ByteString key, long chunkCount, long textBytes, int titleBytes) {
        return TERM_BYTES_PER_TEXT_BYTE * (textBytes + KeywordDocument.estimateTotalTitleBytes(titleBytes, chunkCount))
                + chunkCount * (ITEM_BYTES + key.size());
    }
}
