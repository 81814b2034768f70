package com.worthwise.store.postings;

import com.google.protobuf.ByteString;
import com.worthwise.extent.AccessFilter;
import com.worthwise.extent.DocumentList;
import com.worthwise.extent.EntryReference;
import com.worthwise.extent.SectionReader;
import com.worthwise.keyword.analysis.KeywordDocument;
import com.worthwise.protocol.message.Candidate;
import com.worthwise.protocol.message.SearchKeywordsRequest;
import com.worthwise.protocol.text.ChunkHash;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides which chunks one search may return: those that are live, and whose newest header passes its filter. */
final class ChunkSelector {
    /** Bounds the pages in memory: once for those of the chunks, and once for those of newer layers. */
    static final int MAX_BATCH_BYTES = 2 << 20;

    static final int MAX_BATCH_PAGE_COUNT = 256;

    private final PostingsContext context;
    private final WorkspacePostings postings;
    private final double logRate;
    private final AccessFilter filter;
    private final Set<ByteString> excludedKeys;

    // The last document that was resolved, because consecutive chunks mostly share one.
    private @Nullable DocumentPage resolvedPage;
    private int resolvedIndex;
    private final List<EntryReference> newerEntries = new ArrayList<>();
    private @Nullable EntryReference matchingHeader;
    private @Nullable ByteString resolvedKey;

    ChunkSelector(PostingsContext context, WorkspacePostings postings, double logRate, SearchKeywordsRequest request) {
        this.context = context;
        this.postings = postings;
        this.logRate = logRate;
        filter = new AccessFilter(request.getFilter());
        excludedKeys = request.getExcludedDocumentKeysCount() == 0
                ? Set.of()
                : new HashSet<>(request.getExcludedDocumentKeysList());
    }

    /**
     * Returns a candidate without a score for each selected chunk, and null for each other one. It reads their pages in one batch, and those of
     * newer layers in a second. If those would be too large, the result covers only the first chunks.
     */
    List<Candidate.@Nullable Builder> selectChunks(List<PostingsSource> sources, int[] ordinals) {
        List<Candidate.@Nullable Builder> candidates = new ArrayList<>(ordinals.length);
        try (SectionReader reader = new SectionReader(context, logRate)) {
            int[] pageIndexes = new int[ordinals.length];
            int count = 0;
            for (; count < ordinals.length && reader.getUncachedBytes() < MAX_BATCH_BYTES; count++) {
                pageIndexes[count] = sources.get(count).findPageByOrdinal(ordinals[count]);
                sources.get(count).requestPage(pageIndexes[count], reader);
            }
            long maxBytes = reader.getUncachedBytes() + MAX_BATCH_BYTES;
            reader.readRequestedSections();
            int[] documentIndexes = new int[count];
            for (int index = 0; index < count; index++) {
                DocumentPage page = sources.get(index).getPage(pageIndexes[index]);
                documentIndexes[index] = page.documents.findItemDocument(ordinals[index] - page.firstOrdinal);
                postings.requestNewerPages(
                        page.layerIndex, page.documents.getDocumentHash(documentIndexes[index]), reader);
                count = reader.getUncachedBytes() < maxBytes ? count : index + 1;
            }
            reader.readRequestedSections();
            for (int index = 0; index < count; index++) {
                DocumentPage page = sources.get(index).getPage(pageIndexes[index]);
                candidates.add(createCandidate(page, documentIndexes[index], ordinals[index] - page.firstOrdinal));
            }
        } finally {
            postings.releasePages();
        }
        return candidates;
    }

    /** Returns null if the search may not return the chunk. */
    private Candidate.@Nullable Builder createCandidate(DocumentPage page, int documentIndex, int itemIndex) {
        EntryReference header = findMatchingHeader(page, documentIndex);
        if (header == null || isEnded(page, itemIndex)) {
            return null;
        }
        resolvedKey = resolvedKey == null ? header.getKey() : resolvedKey;
        return Candidate.newBuilder()
                .setDocumentKey(resolvedKey)
                .setVersion(header.getVersion())
                .setChunkHash(KeywordDocument.encodeHash(
                        new ChunkHash(page.getHashHigh(itemIndex), page.getHashLow(itemIndex))));
    }

    /** Returns the ordinals of the selected chunks of {@code source}, and possibly others. It omits some if {@code mustStop} becomes true. */
    BitSet selectAllChunks(PostingsSource source, BooleanSupplier mustStop) {
        BitSet selected = new BitSet();
        BitSet pageIndexes = listSearchedPages(source);
        for (int start = pageIndexes.nextSetBit(0), end;
                start >= 0 && !mustStop.getAsBoolean();
                start = pageIndexes.nextSetBit(end)) {
            end = Math.min(pageIndexes.nextClearBit(start), start + MAX_BATCH_PAGE_COUNT);
            while (end > start + 1
                    && (source.getUnreadBytes(start, end - 1) > MAX_BATCH_BYTES
                            || countNewerBytes(source, start, end) > MAX_BATCH_BYTES)) {
                end = start + (end - start) / 2;
            }
            try (SectionReader reader = new SectionReader(context, logRate)) {
                for (int pageIndex = start; pageIndex < end; pageIndex++) {
                    source.requestScannedPage(pageIndex, reader);
                }
                reader.readRequestedSections();
                if (countNewerBytes(source, start, end) > MAX_BATCH_BYTES) {
                    // The newer layers are far larger, so looking up single chunks in them costs less.
                    DocumentPage page = source.getPage(start);
                    selected.set(page.firstOrdinal, page.firstOrdinal + page.itemCount);
                    continue;
                }
                DocumentList first = source.getPage(start).documents;
                DocumentList last = source.getPage(end - 1).documents;
                LongSet changedHashes = listChangedHashes(
                        source.getLayerIndex(),
                        first.getDocumentHash(0),
                        last.getDocumentHash(last.getDocumentCount() - 1),
                        reader);
                for (int pageIndex = start; pageIndex < end; pageIndex++) {
                    selectPage(source.getPage(pageIndex), changedHashes, selected);
                }
            } finally {
                postings.releasePages();
            }
        }
        return selected;
    }

    /** Returns the indexes of the pages of {@code source} that can hold a document of the search. */
    private BitSet listSearchedPages(PostingsSource source) {
        BitSet pageIndexes = new BitSet();
        LongSet documentHashes = filter.getDocumentHashes();
        if (documentHashes == null || documentHashes.size() >= source.getPageCount()) {
            pageIndexes.set(0, source.getPageCount());
        } else {
            documentHashes.forEach(hash -> pageIndexes.set(source.findPageByHash(hash)));
        }
        return pageIndexes;
    }

    /** Returns the unread bytes that newer layers have for the pages of {@code source} from {@code startIndex} up to {@code endIndex}. */
    private long countNewerBytes(PostingsSource source, int startIndex, int endIndex) {
        long firstHash = source.getFirstDocumentHash(startIndex);
        long lastHash = endIndex < source.getPageCount()
                ? source.getFirstDocumentHash(endIndex)
                : postings.getLastDocumentHash(source);
        return postings.sources.stream()
                .filter(newer -> newer.getLayerIndex() < source.getLayerIndex())
                .mapToLong(
                        newer -> newer.getUnreadBytes(newer.findPageByHash(firstHash), newer.findPageByHash(lastHash)))
                .sum();
    }

    /** Reads the pages that the layers before {@code layerIndex} have for a range of document hashes, and returns the hashes in them. */
    private LongSet listChangedHashes(int layerIndex, long firstHash, long lastHash, SectionReader reader) {
        List<Supplier<DocumentPage>> pages = new ArrayList<>();
        for (PostingsSource source : postings.sources) {
            for (int index = source.findPageByHash(firstHash), lastIndex = source.findPageByHash(lastHash);
                    index <= lastIndex && source.getLayerIndex() < layerIndex;
                    index++) {
                int pageIndex = index;
                source.requestScannedPage(pageIndex, reader);
                pages.add(() -> source.getPage(pageIndex));
            }
        }
        reader.readRequestedSections();
        LongSet hashes = new LongOpenHashSet();
        for (Supplier<DocumentPage> page : pages) {
            DocumentList documents = page.get().documents;
            for (int index = documents.findDocument(firstHash);
                    index < documents.getDocumentCount()
                            && Long.compareUnsigned(documents.getDocumentHash(index), lastHash) <= 0;
                    index++) {
                hashes.add(documents.getDocumentHash(index));
            }
        }
        return hashes;
    }

    private void selectPage(DocumentPage page, LongSet changedHashes, BitSet selected) {
        DocumentList documents = page.documents;
        Long2ObjectMap<Boolean> matchesByAccessId = new Long2ObjectOpenHashMap<>(4);
        for (int index = 0; index < documents.getDocumentCount(); index++) {
            // The access of an entry without items can be one of the TitleChanges.
            if (documents.getFirstItemIndex(index) == documents.getFirstItemIndex(index + 1)
                    || !filter.matchesDocumentHash(documents.getDocumentHash(index))) {
                continue;
            }
            int documentIndex = index;
            int start = documents.getFirstItemIndex(index);
            int end = documents.getFirstItemIndex(index + 1);
            if (!changedHashes.contains(documents.getDocumentHash(index))) {
                if (matchesByAccessId.computeIfAbsent(
                                documents.getAccessId(index),
                                (long _) -> filter.matchesAccess(documents, documentIndex))
                        && !isExcluded(new EntryReference(page, index))) {
                    selected.set(page.firstOrdinal + start, page.firstOrdinal + end);
                }
            } else if (findMatchingHeader(page, index) != null) {
                for (int itemIndex = start; itemIndex < end; itemIndex++) {
                    selected.set(page.firstOrdinal + itemIndex, !isEnded(page, itemIndex));
                }
            }
        }
    }

    /** Returns the newest header of a document, or null if the search may not see it. */
    private @Nullable EntryReference findMatchingHeader(DocumentPage page, int documentIndex) {
        if (!filter.matchesDocumentHash(page.documents.getDocumentHash(documentIndex))) {
            return null;
        }
        if (!page.equals(resolvedPage) || documentIndex != resolvedIndex) {
            resolvedPage = page;
            resolvedIndex = documentIndex;
            resolvedKey = null;
            postings.findNewerEntries(page, documentIndex, newerEntries);
            EntryReference header =
                    newerEntries.isEmpty() ? new EntryReference(page, documentIndex) : newerEntries.getFirst();
            matchingHeader =
                    filter.matchesAccess(header.source().documents, header.documentIndex()) && !isExcluded(header)
                            ? header
                            : null;
        }
        return matchingHeader;
    }

    /** The chunk at {@code itemIndex} belongs to the last resolved document. */
    private boolean isEnded(DocumentPage page, int itemIndex) {
        for (int index = 0; index < newerEntries.size(); index++) {
            EntryReference newer = newerEntries.get(index);
            if (((DocumentPage) newer.source()).endsChunk(newer.documentIndex(), page, itemIndex)) {
                return true;
            }
        }
        return false;
    }

    private boolean isExcluded(EntryReference header) {
        return !excludedKeys.isEmpty() && excludedKeys.contains(header.getKey());
    }
}
