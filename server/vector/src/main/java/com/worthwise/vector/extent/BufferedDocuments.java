package com.worthwise.vector.extent;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.ChunkHash;
import com.worthwise.vector.rows.ChunkReader;
import com.worthwise.vector.rows.VectorRows;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Documents of an {@link EntryBuffer}, with their vectors. */
final class BufferedDocuments implements DocumentList {
    private final List<DocumentEntry> entries;
    private final long[] documentHashes;
    private final int[] firstVectorIndexes;
    private final List<byte[]> vectors = new ArrayList<>();

    BufferedDocuments(ByteString workspaceKey, List<DocumentEntry> entries) {
        this.entries = entries;
        documentHashes = new long[entries.size()];
        firstVectorIndexes = new int[entries.size() + 1];
        for (int index = 0; index < entries.size(); index++) {
            documentHashes[index] = ByteBuffer.wrap(entries.get(index).key).getLong(workspaceKey.size());
            vectors.addAll(entries.get(index).vectors);
            firstVectorIndexes[index + 1] = vectors.size();
        }
    }

    List<byte[]> getVectors() {
        return vectors;
    }

    @Override
    public int getDocumentCount() {
        return entries.size();
    }

    @Override
    public long getDocumentHash(int documentIndex) {
        return documentHashes[documentIndex];
    }

    @Override
    public ByteString getDocumentKey(int documentIndex) {
        return entries.get(documentIndex).getKey();
    }

    @Override
    public long getVersion(int documentIndex) {
        return entries.get(documentIndex).version;
    }

    @Override
    public ByteString getAccess(int documentIndex) {
        return entries.get(documentIndex).access;
    }

    @Override
    public long getAccessId(int documentIndex) {
        return documentIndex;
    }

    @Override
    public int getFirstVectorIndex(int documentIndex) {
        return firstVectorIndexes[documentIndex];
    }

    @Override
    public int getChunkTag(int vectorIndex) {
        return ChunkReader.getChunkTag(VectorRows.getHash(vectors.get(vectorIndex)));
    }

    @Override
    public int getInheritedCount(int documentIndex) {
        return entries.get(documentIndex).inheritedHashes.size();
    }

    @Override
    public ChunkHash getInheritedHash(int documentIndex, int hashIndex) {
        return entries.get(documentIndex).inheritedHashes.get(hashIndex);
    }
}
