package com.worthwise.extent;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.text.ChunkHash;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The entry at {@code documentIndex} of {@code source}. Only the newest header of a document can tell which items are live. */
public record EntryReference(DocumentSource source, int documentIndex) {
    /** Identifies a chunk within a search. One that left its document and returned can have a live item in two layers. */
    public record Chunk(EntryReference header, ChunkHash hash) {
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Chunk chunk && hash.equals(chunk.hash) && header.isSameEntry(chunk.header);
        }

        /** Avoids the identity hash of the source, whose first use is slow. */
        @Override
        public int hashCode() {
            return Long.hashCode(hash.high()) + header.documentIndex;
        }
    }

    /** Returns the newest header of this document among {@code entries}, those of its hash with the newest first, or null. */
    @Nullable
    public EntryReference selectHeader(List<EntryReference> entries) {
        for (EntryReference entry : entries) {
            if (entry.getVersion() != DocumentEntry.NO_HEADER
                    && (entry.isSameEntry(this)
                            || source.documents.hasEqualId(
                                    documentIndex, entry.source.documents, entry.documentIndex))) {
                return entry;
            }
        }
        return null;
    }

    /** The generated {@code equals} calls a method handle, which is not inlined this deep in a search. */
    private boolean isSameEntry(EntryReference other) {
        return documentIndex == other.documentIndex && source.equals(other.source);
    }

    public ByteString getKey() {
        return UnsafeByteOperations.unsafeWrap(source.documents.copyKey(documentIndex));
    }

    public long getVersion() {
        return source.documents.getVersion(documentIndex);
    }

    /** Returns false if the document's item at {@code itemIndex} of {@code holder} has ended. It reads no record. */
    public boolean mayKeepItem(DocumentSource holder, int itemIndex) {
        return holder.layerIndex <= source.layerIndex
                || source.documents.inheritsTag(documentIndex, holder.documents.getChunkTag(itemIndex));
    }

    /** Returns true if the document's item with {@code hash} in {@code holder} is live. */
    public boolean keepsItem(DocumentSource holder, ChunkHash hash) {
        return holder.layerIndex <= source.layerIndex
                || source.documents.inheritsHash(documentIndex, hash.high(), hash.low());
    }
}
