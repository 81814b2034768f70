package com.worthwise.vector.extent;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.ChunkHash;
import com.worthwise.protocol.Keys;
import com.worthwise.vector.rows.DocumentRow;
import com.worthwise.vector.rows.VectorRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * What one layer holds of a document: some of its vectors and, if the document changed, a header. Immutable.
 *
 * <p>A header ends every vector of older layers that it does not inherit, so a deletion is a header that inherits
 * nothing. An entry whose key is a workspace key deletes that workspace from older layers.
 */
final class DocumentEntry {
    /** The version of an entry that only adds vectors. */
    static final long NO_HEADER = -1;

    static final Comparator<ChunkHash> HASH_ORDER = (left, right) -> left.high() == right.high()
            ? Long.compareUnsigned(left.low(), right.low())
            : Long.compareUnsigned(left.high(), right.high());

    private static final Comparator<byte[]> VECTOR_ORDER =
            (left, right) -> Arrays.compareUnsigned(left, 0, ChunkHash.BYTES, right, 0, ChunkHash.BYTES);
    private static final int FIXED_HEAP_BYTES = 224;
    private static final int ELEMENT_HEAP_BYTES = 28;

    final byte[] key;
    final long version;
    final ByteString access;

    /** The document's chunks that are not in {@link #vectors}, in {@link #HASH_ORDER}. */
    final List<ChunkHash> inheritedHashes;

    /** Values of {@link VectorRows}, in the order of their hashes. */
    final List<byte[]> vectors;

    DocumentEntry(byte[] key, long version, ByteString access, List<ChunkHash> inheritedHashes, List<byte[]> vectors) {
        this.key = key;
        this.version = version;
        this.access = access;
        this.inheritedHashes = inheritedHashes;
        this.vectors = vectors;
    }

    static DocumentEntry createDeletion(byte[] documentOrWorkspaceKey) {
        return new DocumentEntry(documentOrWorkspaceKey, 0, ByteString.EMPTY, List.of(), List.of());
    }

    static DocumentEntry createHeader(byte[] key, DocumentRow row) {
        List<ChunkHash> hashes = row.listHashes();
        hashes.sort(HASH_ORDER);
        return new DocumentEntry(key, row.getVersion(), row.getAccess(), hashes, List.of());
    }

    /** Sorts {@code vectors}, and keeps the first of those with equal hashes. */
    static DocumentEntry createAddition(byte[] key, List<byte[]> vectors) {
        vectors.sort(VECTOR_ORDER);
        List<byte[]> distinctVectors = new ArrayList<>(vectors.size());
        for (byte[] vector : vectors) {
            if (distinctVectors.isEmpty() || VECTOR_ORDER.compare(distinctVectors.getLast(), vector) != 0) {
                distinctVectors.add(vector);
            }
        }
        return new DocumentEntry(key, NO_HEADER, ByteString.EMPTY, List.of(), distinctVectors);
    }

    ByteString getKey() {
        return UnsafeByteOperations.unsafeWrap(key);
    }

    boolean isWorkspaceDeletion() {
        return Keys.isWorkspaceBoundary(getKey());
    }

    /** Returns true if the entry has no effect unless there is an older layer. */
    boolean isEmpty() {
        return inheritedHashes.isEmpty() && vectors.isEmpty();
    }

    private boolean inheritsHash(ChunkHash hash) {
        return Collections.binarySearch(inheritedHashes, hash, HASH_ORDER) >= 0;
    }

    /** Returns the entry that has the effect of {@code older} followed by this one. */
    DocumentEntry mergeWithOlder(DocumentEntry older) {
        List<byte[]> mergedVectors = new ArrayList<>(vectors);
        for (byte[] vector : older.vectors) {
            if (version == NO_HEADER
                    ? Collections.binarySearch(vectors, vector, VECTOR_ORDER) < 0
                    : inheritsHash(VectorRows.getHash(vector))) {
                mergedVectors.add(vector);
            }
        }
        mergedVectors.sort(VECTOR_ORDER);
        DocumentEntry header = version == NO_HEADER ? older : this;
        List<ChunkHash> remainingHashes = new ArrayList<>();
        int vectorIndex = 0;
        for (ChunkHash hash : header.inheritedHashes) {
            int order = -1;
            while (vectorIndex < mergedVectors.size()
                    && (order = HASH_ORDER.compare(VectorRows.getHash(mergedVectors.get(vectorIndex)), hash)) < 0) {
                vectorIndex++;
            }
            if (order != 0) {
                remainingHashes.add(hash);
            }
        }
        return new DocumentEntry(key, header.version, header.access, remainingHashes, mergedVectors);
    }

    long estimateHeapBytes() {
        long sizeBytes = (long) FIXED_HEAP_BYTES
                + key.length
                + access.size()
                + (long) ELEMENT_HEAP_BYTES * inheritedHashes.size();
        for (byte[] vector : vectors) {
            sizeBytes += ELEMENT_HEAP_BYTES + vector.length;
        }
        return sizeBytes;
    }
}
