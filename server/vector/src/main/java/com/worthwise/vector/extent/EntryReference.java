package com.worthwise.vector.extent;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.ChunkHash;
import com.worthwise.vector.rows.ChunkReader;

/** The newest header of a document: the one at {@code documentIndex} of {@code source}. */
record CurrentHeader(VectorSource source, int documentIndex) {
    ByteString getKey() {
        return source.documents.getDocumentKey(documentIndex);
    }

    long getVersion() {
        return source.documents.getVersion(documentIndex);
    }

    /** Returns false if the document's vector at {@code vectorIndex} of {@code holder} has ended. It reads no record. */
    boolean mayKeepVector(VectorSource holder, int vectorIndex) {
        if (holder.layerIndex <= source.layerIndex) {
            return true;
        }
        int tag = holder.documents.getChunkTag(vectorIndex);
        ChunkHash inherited =
                source.documents.findInheritedHash(documentIndex, new ChunkHash((long) tag << Integer.SIZE, 0));
        return inherited != null && ChunkReader.getChunkTag(inherited) == tag;
    }

    /** Returns true if the document's vector with {@code hash} in {@code holder} is live. */
    boolean keepsVector(VectorSource holder, ChunkHash hash) {
        return holder.layerIndex <= source.layerIndex
                || hash.equals(source.documents.findInheritedHash(documentIndex, hash));
    }
}
