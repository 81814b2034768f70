package com.worthwise.store.postings;

import com.worthwise.extent.BufferedDocuments;
import com.worthwise.keyword.ChunkSource;
import com.worthwise.keyword.analysis.TitleChange;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Buffered documents, as one page. */
final class BufferSource implements PostingsSource {
    private final BufferedDocuments documents;
    private final DocumentPage page;

    /** The ordinals of the searched chunks, or empty if those are all. */
    private int[] ordinals = {};

    BufferSource(int layerIndex, BufferedDocuments documents) {
        this.documents = documents;
        page = new DocumentPage(layerIndex, documents);
    }

    @Override
    public int getLayerIndex() {
        return page.layerIndex;
    }

    @Override
    public @Nullable Object getKey() {
        return documents.getSummary() == null ? null : documents.cacheToken;
    }

    @Override
    public int getChunkCount() {
        return page.itemCount;
    }

    @Override
    public int getPageCount() {
        return 1;
    }

    @Override
    public long getFirstDocumentHash(int pageIndex) {
        return 0;
    }

    @Override
    public int findPageByHash(long documentHash) {
        return 0;
    }

    @Override
    public int findPageByOrdinal(int ordinal) {
        return 0;
    }

    @Override
    public boolean mayHaveTitleChanges() {
        return documents.getDocumentCount() > 0 && documents.getDocumentHash(0) == TitleChanges.DOCUMENT_HASH;
    }

    @Override
    public DocumentPage getPage(int pageIndex) {
        return page;
    }

    @Override
    public ChunkSource openPostings(@Nullable BitSet endedChunks, List<TitleChange.Range> retitledChunks) {
        MemorySegment summary = documents.getSummary();
        if (summary != null) {
            return new ChunkSource.Run(PostingsFormat.openSummary(summary), endedChunks);
        }
        List<ByteBuffer> terms = new ArrayList<>(page.itemCount);
        ordinals = new int[page.itemCount];
        for (int ordinal = 0; ordinal < page.itemCount; ordinal++) {
            if (endedChunks == null || !endedChunks.get(ordinal)) {
                ordinals[terms.size()] = ordinal;
                terms.add(PostingsItems.getTerms(documents, ordinal));
            }
        }
        return new ChunkSource.Buffered(terms);
    }

    @Override
    public int toOrdinal(int searchedOrdinal) {
        return ordinals.length == 0 ? searchedOrdinal : ordinals[searchedOrdinal];
    }
}
