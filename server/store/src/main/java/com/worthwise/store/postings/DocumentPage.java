package com.worthwise.store.postings;

import com.google.protobuf.ByteString;
import com.worthwise.extent.BufferedDocuments;
import com.worthwise.extent.DocumentEntry;
import com.worthwise.extent.DocumentSource;
import com.worthwise.extent.EntryReference;
import com.worthwise.extent.StoredDocuments;
import com.worthwise.protocol.text.ChunkHash;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The documents of a {@link PageExtent} or of a buffer, in memory, with the hashes of their chunks. For one thread. */
final class DocumentPage extends DocumentSource {
    private static final int MAX_SCANNED_ITEM_COUNT = 16;

    /** The ordinal of the first chunk in its source. */
    final int firstOrdinal;

    private final IntFunction<ChunkHash> hashes;

    // The hashes of the last long document that was asked about.
    private int hashedDocumentIndex = -1;
    private Set<ChunkHash> documentHashes = Set.of();

    DocumentPage(int layerIndex, BufferedDocuments documents) {
        super(layerIndex, documents);
        firstOrdinal = 0;
        hashes = index -> DocumentEntry.getItemHash(documents.getItemArray(index), documents.getItemStart(index));
    }

    /** {@code bytes} starts with {@link PageExtent#getSection}. */
    DocumentPage(int layerIndex, ByteString workspaceKey, PageExtent extent, ByteBuffer bytes) {
        super(layerIndex, new StoredDocuments(workspaceKey, bytes));
        firstOrdinal = extent.getFirstOrdinal();
        int hashesOffset = extent.entry().documentBytes();
        hashes = index -> PageExtent.getHash(documents, bytes, hashesOffset, index);
    }

    ChunkHash getHash(int itemIndex) {
        return hashes.apply(itemIndex);
    }

    /** Returns true if {@code newer}, an entry of the same document, ends this page's chunk with {@code hash}. */
    boolean isEndedBy(EntryReference newer, ChunkHash hash) {
        // A buffer's header also lists the chunks that the buffer holds, whose terms can include another title.
        return !newer.keepsItem(this, hash)
                || (newer.source().documents instanceof BufferedDocuments
                        && ((DocumentPage) newer.source()).holdsChunk(newer.documentIndex(), hash));
    }

    private boolean holdsChunk(int documentIndex, ChunkHash hash) {
        int start = documents.getFirstItemIndex(documentIndex);
        int end = documents.getFirstItemIndex(documentIndex + 1);
        if (end - start <= MAX_SCANNED_ITEM_COUNT) {
            for (int index = start; index < end; index++) {
                if (getHash(index).equals(hash)) {
                    return true;
                }
            }
            return false;
        }
        if (hashedDocumentIndex != documentIndex) {
            hashedDocumentIndex = documentIndex;
            documentHashes = IntStream.range(start, end).mapToObj(hashes).collect(Collectors.toSet());
        }
        return documentHashes.contains(hash);
    }
}
