package com.worthwise.store.postings;

import com.worthwise.extent.AccessFilter;
import com.worthwise.extent.DocumentList;
import com.worthwise.extent.SectionReader;
import com.worthwise.index.terms.TermQuery;
import com.worthwise.protocol.message.DocumentFilter;
import com.worthwise.store.AccessTerms;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Uses the {@link AccessIndex}es of a workspace to find the chunks that the filter of one search can pass: those of the documents with a
 * matching header in the chunk's layer or a newer one. That includes ended chunks, and those of documents whose newest header fails.
 */
final class IndexedChunkSelector {
    private final PostingsContext context;
    private final WorkspacePostings postings;
    private final double logRate;
    private final AccessFilter filter;
    private final TermQuery query;
    private final BooleanSupplier mustStop;
    private final Map<PostingsSource, AccessIndex> indexesBySource = new HashMap<>();
    private final Map<PostingsSource, int[]> documentIdsBySource = new HashMap<>();
    private final Map<PostingsSource, int[]> hashPrefixesBySource = new HashMap<>();

    /** It requests the missing indexes for later searches. Its results omit chunks once {@code mustStop} is true. */
    IndexedChunkSelector(
            PostingsContext context,
            WorkspacePostings postings,
            double logRate,
            DocumentFilter filter,
            BooleanSupplier mustStop) {
        this.context = context;
        this.postings = postings;
        this.logRate = logRate;
        this.filter = new AccessFilter(filter);
        this.mustStop = mustStop;
        query = AccessTerms.createQuery(filter);
        for (PostingsSource source : postings.sources) {
            AccessIndex index =
                    source instanceof RunSource run ? context.accessIndexes.requestIndex(run.location) : null;
            if (index != null) {
                indexesBySource.put(source, index);
            }
        }
    }

    long countIndexedChunks() {
        return indexesBySource.keySet().stream()
                .mapToLong(PostingsSource::getChunkCount)
                .sum();
    }

    /** Returns the ordinals of the chunks, or null if {@code source} has no index. */
    @Nullable
    BitSet selectChunks(PostingsSource source) {
        AccessIndex index = indexesBySource.get(source);
        if (index == null) {
            return null;
        }
        BitSet ordinals = new BitSet(source.getChunkCount());
        index.markDocuments(findDocuments(source, index), ordinals);
        for (PostingsSource newer : postings.sources) {
            if (newer.getLayerIndex() < source.getLayerIndex()) {
                index.markHashPrefixes(hashPrefixesBySource.computeIfAbsent(newer, this::listHashPrefixes), ordinals);
            }
        }
        return ordinals;
    }

    private int[] findDocuments(PostingsSource source, AccessIndex index) {
        return documentIdsBySource.computeIfAbsent(source, _ -> index.findDocuments(query, mustStop));
    }

    /** Returns the ascending {@link AccessIndex#getHashPrefix} of the documents whose header in {@code source} passes the filter. */
    private int[] listHashPrefixes(PostingsSource source) {
        AccessIndex index = indexesBySource.get(source);
        if (index != null) {
            return index.listHashPrefixes(findDocuments(source, index));
        }
        IntArrayList prefixes = new IntArrayList();
        for (int start = 0, end = 0; start < source.getPageCount() && !mustStop.getAsBoolean(); start = end) {
            try (SectionReader reader = new SectionReader(context, logRate)) {
                while (end < source.getPageCount()
                        && end - start < ChunkSelector.MAX_BATCH_PAGE_COUNT
                        && reader.getUncachedBytes() < ChunkSelector.MAX_BATCH_BYTES) {
                    source.requestScannedPage(end++, reader);
                }
                reader.readRequestedSections();
                for (int pageIndex = start; pageIndex < end; pageIndex++) {
                    addHashPrefixes(source.getPage(pageIndex).documents, prefixes);
                }
            } finally {
                source.releasePages();
            }
        }
        return prefixes.toIntArray();
    }

    private void addHashPrefixes(DocumentList documents, IntArrayList prefixes) {
        for (int index = 0; index < documents.getDocumentCount(); index++) {
            if (!TitleChanges.isChange(documents, index) && filter.matchesAccess(documents, index)) {
                prefixes.add(AccessIndex.getHashPrefix(documents.getDocumentHash(index)));
            }
        }
    }
}
