package com.worthwise.store.postings;

import com.google.protobuf.ByteString;
import com.worthwise.extent.BufferedDocuments;
import com.worthwise.extent.DocumentSource;
import com.worthwise.extent.StoredDocuments;
import com.worthwise.protocol.text.ChunkHash;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The documents of a {@link PageExtent} or of a buffer, in memory, with the hashes of their chunks. For one thread. */
final class DocumentPage extends DocumentSource {
    private static final int MAX_SCANNED_ITEM_COUNT = 16;

    /** The ordinal of the first chunk in its source. */
    final int firstOrdinal;

    /** In the bytes of stored documents. */
    private final int hashesOffset;

    // The hashes of the last long document that was asked about.
    private int hashedDocumentIndex = -1;
    private Set<ChunkHash> documentHashes = Set.of();

    DocumentPage(int layerIndex, BufferedDocuments documents) {
        super(layerIndex, documents);
        firstOrdinal = 0;
        hashesOffset = 0;
    }

    /** {@link PageExtent#getSection} begins at {@code start} of {@code bytes}. */
    DocumentPage(int layerIndex, ByteString workspaceKey, PageExtent extent, ByteBuffer bytes, int start) {
        super(layerIndex, new StoredDocuments(workspaceKey, bytes, start));
        firstOrdinal = extent.getFirstOrdinal();
        hashesOffset = start + extent.entry().documentBytes();
    }

    long getHashHigh(int itemIndex) {
        return documents instanceof BufferedDocuments buffered
                ? buffered.getHashHigh(itemIndex)
                : PageExtent.getHashHigh(documents, documents.getBytes(0), hashesOffset, itemIndex);
    }

    long getHashLow(int itemIndex) {
        return documents instanceof BufferedDocuments buffered
                ? buffered.getHashLow(itemIndex)
                : PageExtent.getHashLow(documents.getBytes(0), hashesOffset, itemIndex);
    }

    /** Returns true if the entry at {@code documentIndex} ends the chunk at {@code itemIndex} of {@code older}, a chunk of the same document. */
    boolean endsChunk(int documentIndex, DocumentPage older, int itemIndex) {
        long high = older.getHashHigh(itemIndex);
        long low = older.getHashLow(itemIndex);
        // A buffer's header also lists the chunks that the buffer holds, whose terms can include another title.
        return !documents.inheritsHash(documentIndex, high, low)
                || (documents instanceof BufferedDocuments && holdsChunk(documentIndex, high, low));
    }

    private boolean holdsChunk(int documentIndex, long high, long low) {
        int start = documents.getFirstItemIndex(documentIndex);
        int end = documents.getFirstItemIndex(documentIndex + 1);
        if (end - start <= MAX_SCANNED_ITEM_COUNT) {
            for (int index = start; index < end; index++) {
                if (getHashHigh(index) == high && getHashLow(index) == low) {
                    return true;
                }
            }
            return false;
        }
        if (hashedDocumentIndex != documentIndex) {
            hashedDocumentIndex = documentIndex;
            documentHashes = IntStream.range(start, end)
                    .mapToObj(index -> new ChunkHash(getHashHigh(index), getHashLow(index)))
                    .collect(Collectors.toSet());
        }
        return documentHashes.contains(new ChunkHash(high, low));
    }
}
