package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.ChunkHash;
import com.worthwise.vector.rows.ChunkReader;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.Map;

/**
 * Maps the documents of one workspace to their IDs in its index. Not thread-safe.
 *
 * <p>Users can choose document IDs with equal 64-bit hashes, so keys and accesses are compared by cryptographic hashes.
 */
final class DocumentIds {
    static final int ABSENT = 0;

    // The fields of a document. The last two take two elements each.
    private static final int DOCUMENT_HASH = 0;
    private static final int KEY_DIGEST = 1;
    private static final int ACCESS_DIGEST = 3;
    private static final int FIELD_COUNT = 5;

    private static final int MAP_ENTRY_BYTES = 26;

    private final Long2IntOpenHashMap idsByDocumentHash = new Long2IntOpenHashMap();

    /** The documents whose hash was taken when they were added. */
    private final Map<ChunkHash, Integer> collidingIdsByKeyDigest = new HashMap<>();

    private final LongArrayList fields = new LongArrayList();

    long estimateHeapBytes() {
        return (long) fields.size() / FIELD_COUNT * (MAP_ENTRY_BYTES + FIELD_COUNT * Long.BYTES);
    }

    /** Returns the ID of {@code documentKey}, or {@link #ABSENT}. */
    int findId(ByteString documentKey) {
        ChunkHash keyDigest = computeDigest(documentKey);
        int documentId = findAnyId(ChunkReader.getDocumentHash(documentKey));
        return documentId != ABSENT && getDigest(documentId, KEY_DIGEST).equals(keyDigest)
                ? documentId
                : collidingIdsByKeyDigest.getOrDefault(keyDigest, ABSENT);
    }

    /** Returns the ID of a document with {@code documentHash}, or {@link #ABSENT}. It can miss one that had a collision. */
    int findAnyId(long documentHash) {
        return idsByDocumentHash.get(documentHash);
    }

    long getDocumentHash(int documentId) {
        return fields.getLong(documentId * FIELD_COUNT + DOCUMENT_HASH);
    }

    boolean hasAccess(int documentId, ByteString encodedAccess) {
        return getDigest(documentId, ACCESS_DIGEST).equals(computeDigest(encodedAccess));
    }

    /** {@code documentKey} must have no ID. */
    void addDocument(ByteString documentKey, int documentId, ByteString encodedAccess) {
        long documentHash = ChunkReader.getDocumentHash(documentKey);
        ChunkHash keyDigest = computeDigest(documentKey);
        ChunkHash accessDigest = computeDigest(encodedAccess);
        if (idsByDocumentHash.putIfAbsent(documentHash, documentId) != ABSENT) {
            collidingIdsByKeyDigest.put(keyDigest, documentId);
        }
        while (fields.size() < (documentId + 1) * FIELD_COUNT) {
            fields.add(0);
        }
        fields.setElements(
                documentId * FIELD_COUNT,
                new long[] {documentHash, keyDigest.high(), keyDigest.low(), accessDigest.high(), accessDigest.low()});
    }

    void removeDocument(int documentId) {
        if (!idsByDocumentHash.remove(getDocumentHash(documentId), documentId)) {
            collidingIdsByKeyDigest.remove(getDigest(documentId, KEY_DIGEST));
        }
    }

    private ChunkHash getDigest(int documentId, int field) {
        int index = documentId * FIELD_COUNT + field;
        return new ChunkHash(fields.getLong(index), fields.getLong(index + 1));
    }

    private static ChunkHash computeDigest(ByteString bytes) {
        return ChunkHash.hashText(bytes.toByteArray(), 0, bytes.size());
    }
}
