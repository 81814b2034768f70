package com.worthwise.store.postings;

import com.google.protobuf.ByteString;
import com.worthwise.extent.BufferedDocuments;
import com.worthwise.extent.DocumentEntry;
import com.worthwise.protocol.text.ChunkHash;
import java.nio.ByteBuffer;

/**
 * The items of the postings, one for each distinct chunk of a document.
 *
 * <pre>
 * buffered item = chunk hash (16 bytes) | 0 | ChunkTerms
 * reference     = chunk hash (16 bytes) | 0 | where its PostingsEncoder has the terms of a buffered item (4 bytes)
 * stored item   = chunk hash (16 bytes) | 1 | what its PageReader says about the chunk (8 bytes) | version of its entry (8 bytes)
 * </pre>
 */
final class PostingsItems {
    /** Stands for the title of a document without text, whose hash is empty elsewhere. */
    private static final ChunkHash TITLE_HASH = new ChunkHash(0, 0);

    private static final int PAYLOAD_OFFSET = ChunkHash.BYTES + 1;

    private PostingsItems() {}

    static ChunkHash toItemHash(ByteString chunkHash) {
        return chunkHash.isEmpty() ? TITLE_HASH : ChunkHash.fromBytes(chunkHash);
    }

    static ByteString toChunkHash(ChunkHash itemHash) {
        return itemHash.equals(TITLE_HASH) ? ByteString.EMPTY : itemHash.toBytes();
    }

    static byte[] createBufferedItem(ChunkHash hash, byte[] terms) {
        return allocateItem(hash, 0, terms.length).put(terms).array();
    }

    static byte[] createReference(BufferedDocuments documents, int itemIndex, int referenceIndex) {
        ChunkHash hash =
                DocumentEntry.getItemHash(documents.getItemArray(itemIndex), documents.getItemStart(itemIndex));
        return allocateItem(hash, 0, Integer.BYTES).putInt(referenceIndex).array();
    }

    static int getReferenceIndex(byte[] reference) {
        return ByteBuffer.wrap(reference).getInt(PAYLOAD_OFFSET);
    }

    static byte[] createStoredItem(ChunkHash hash, long payload, long version) {
        return allocateItem(hash, 1, 2 * Long.BYTES)
                .putLong(payload)
                .putLong(version)
                .array();
    }

    static long getVersion(byte[] storedItem) {
        return ByteBuffer.wrap(storedItem).getLong(PAYLOAD_OFFSET + Long.BYTES);
    }

    static boolean isStored(byte[] item) {
        return item[ChunkHash.BYTES] != 0;
    }

    static long getPayload(byte[] storedItem) {
        return ByteBuffer.wrap(storedItem).getLong(PAYLOAD_OFFSET);
    }

    static ByteBuffer getTerms(byte[] bufferedItem) {
        return ByteBuffer.wrap(bufferedItem, PAYLOAD_OFFSET, bufferedItem.length - PAYLOAD_OFFSET);
    }

    static ByteBuffer getTerms(BufferedDocuments documents, int itemIndex) {
        int start = documents.getItemStart(itemIndex) + PAYLOAD_OFFSET;
        return ByteBuffer.wrap(documents.getItemArray(itemIndex), start, documents.getItemEnd(itemIndex) - start);
    }

    private static ByteBuffer allocateItem(ChunkHash hash, int kind, int payloadBytes) {
        return ByteBuffer.allocate(PAYLOAD_OFFSET + payloadBytes)
                .putLong(hash.high())
                .putLong(hash.low())
                .put((byte) kind);
    }
}
