package com.worthwise.store.postings;

import com.worthwise.extent.BufferedDocuments;
import com.worthwise.extent.KeyBytes;
import com.worthwise.protocol.text.ChunkHash;
import java.nio.ByteBuffer;

/**
 * The items of the postings, one for each distinct chunk of a document.
 *
 * <pre>
 * buffered item = chunk hash (16 bytes) | 0 | ChunkTerms
 * reference     = chunk hash (16 bytes) | 0 | where its PostingsEncoder has the terms of a buffered item (8 bytes)
 * stored item   = chunk hash (16 bytes) | 1 | what its PageReader says about the chunk (8 bytes) | version of its entry (8 bytes)
 * </pre>
 */
final class PostingsItems {

    private static final int PAYLOAD_OFFSET = ChunkHash.BYTES + 1;

    private PostingsItems() {}

    static byte[] createBufferedItem(ChunkHash hash, byte[] terms) {
        byte[] item = allocateBytes(hash.high(), hash.low(), PAYLOAD_OFFSET + terms.length);
        System.arraycopy(terms, 0, item, PAYLOAD_OFFSET, terms.length);
        return item;
    }

    static byte[] createReference(BufferedDocuments documents, int itemIndex, int referenceIndex) {
        byte[] item = allocateBytes(
                documents.getHashHigh(itemIndex), documents.getHashLow(itemIndex), PAYLOAD_OFFSET + Long.BYTES);
        KeyBytes.putLong(item, PAYLOAD_OFFSET, referenceIndex);
        return item;
    }

    static int getReferenceIndex(byte[] reference) {
        return (int) KeyBytes.getLong(reference, PAYLOAD_OFFSET);
    }

    static byte[] createStoredItem(long hashHigh, long hashLow, long payload, long version) {
        byte[] item = allocateBytes(hashHigh, hashLow, PAYLOAD_OFFSET + 2 * Long.BYTES);
        item[ChunkHash.BYTES] = 1;
        KeyBytes.putLong(item, PAYLOAD_OFFSET, payload);
        KeyBytes.putLong(item, PAYLOAD_OFFSET + Long.BYTES, version);
        return item;
    }

    static long getVersion(byte[] storedItem) {
        return KeyBytes.getLong(storedItem, PAYLOAD_OFFSET + Long.BYTES);
    }

    static boolean isStored(byte[] item) {
        return item[ChunkHash.BYTES] != 0;
    }

    static long getPayload(byte[] storedItem) {
        return KeyBytes.getLong(storedItem, PAYLOAD_OFFSET);
    }

    static ByteBuffer getTerms(byte[] bufferedItem) {
        return ByteBuffer.wrap(bufferedItem, PAYLOAD_OFFSET, bufferedItem.length - PAYLOAD_OFFSET);
    }

    static ByteBuffer getTerms(BufferedDocuments documents, int itemIndex) {
        int start = documents.getItemStart(itemIndex) + PAYLOAD_OFFSET;
        return ByteBuffer.wrap(documents.getItemArray(itemIndex), start, documents.getItemEnd(itemIndex) - start);
    }

    /** Returns an array that starts with a chunk hash. */
    private static byte[] allocateBytes(long hashHigh, long hashLow, int sizeBytes) {
        byte[] bytes = new byte[sizeBytes];
        KeyBytes.putLong(bytes, 0, hashHigh);
        KeyBytes.putLong(bytes, Long.BYTES, hashLow);
        return bytes;
    }
}
