package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.vector.rows.ChunkReader;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Maps the documents of one workspace to their IDs in its index. Not thread-safe.
 *
 * <p>Users can choose document IDs with equal 64-bit hashes, so keys and accesses are compared by cryptographic hashes.
 */
final class DocumentIds implements AutoCloseable {
    static final int ABSENT = 0;

    // The fields of a document. The last two take two elements each.
    private static final int DOCUMENT_HASH = 0;
    private static final int KEY_DIGEST = 1;
    private static final int ACCESS_DIGEST = 3;
    private static final int FIELD_COUNT = 5;

    private static final int COLLISION_HEAP_BYTES = 80;

    private final DocumentTable table = new DocumentTable(FIELD_COUNT);

    /** The documents whose hash was taken when they were added. */
    private final Map<ChunkHash, Integer> collidingIdsByKeyDigest = new HashMap<>();

    /** What the table keeps of a document. */
    record Identity(long documentHash, ChunkHash keyDigest, ChunkHash accessDigest) {
        Identity(ByteString documentKey, ByteString encodedAccess) {
            this(ChunkReader.getDocumentHash(documentKey), computeDigest(documentKey), computeDigest(encodedAccess));
        }
    }

    long estimateHeapBytes() {
        return (long) COLLISION_HEAP_BYTES * collidingIdsByKeyDigest.size();
    }

    long getNativeBytes() {
        return table.getNativeBytes();
    }

    @Override
    public void close() {
        table.close();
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
        return table.findId(documentHash);
    }

    int[] findAnyIds(long[] documentHashes) {
        return table.findIds(documentHashes);
    }

    /** Returns the IDs of all documents with one of {@code sortedHashes}, and {@link #ABSENT} for some hashes. */
    int[] findAllIds(long[] sortedHashes) {
        return IntStream.concat(
                        Arrays.stream(findAnyIds(sortedHashes)),
                        collidingIdsByKeyDigest.values().stream()
                                .mapToInt(Integer::intValue)
                                .filter(id -> Arrays.binarySearch(sortedHashes, getDocumentHash(id)) >= 0))
                .toArray();
    }

    long getDocumentHash(int documentId) {
        return table.getField(documentId, DOCUMENT_HASH);
    }

    boolean hasAccess(int documentId, ByteString encodedAccess) {
        return getDigest(documentId, ACCESS_DIGEST).equals(computeDigest(encodedAccess));
    }

    /** The document must have no ID. */
    void addDocument(Identity identity, int documentId) {
        ChunkHash keyDigest = identity.keyDigest;
        table.setFields(
                documentId,
                identity.documentHash,
                keyDigest.high(),
                keyDigest.low(),
                identity.accessDigest.high(),
                identity.accessDigest.low());
        if (!table.addKey(documentId)) {
            collidingIdsByKeyDigest.put(keyDigest, documentId);
        }
    }

    void removeDocument(int documentId) {
        if (!table.removeKey(documentId)) {
            collidingIdsByKeyDigest.remove(getDigest(documentId, KEY_DIGEST));
        }
    }

    private ChunkHash getDigest(int documentId, int field) {
        return new ChunkHash(table.getField(documentId, field), table.getField(documentId, field + 1));
    }

    private static ChunkHash computeDigest(ByteString bytes) {
        return ChunkHash.hashText(bytes.toByteArray(), 0, bytes.size());
    }
}
