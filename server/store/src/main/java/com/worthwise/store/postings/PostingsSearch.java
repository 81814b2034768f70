package com.worthwise.store.postings;

import com.worthwise.extent.SectionReader;
import com.worthwise.extent.WorkspaceLayers;
import com.worthwise.keyword.ChunkSource;
import com.worthwise.keyword.ScoredChunk;
import com.worthwise.keyword.SearchBuffers;
import com.worthwise.keyword.SearchStorage;
import com.worthwise.keyword.TermHashes;
import com.worthwise.keyword.TermSearch;
import com.worthwise.keyword.analysis.TitleChange;
import com.worthwise.protocol.message.Candidate;
import com.worthwise.protocol.message.SearchKeywordsRequest;
import com.worthwise.protocol.message.SearchKeywordsResponse;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One keyword search of one workspace. It provides a {@link TermSearch} with pages and selected chunks. */
final class PostingsSearch implements SearchStorage, AutoCloseable {
    /** For the cache: about the terms of a query. A term is in queries about as often as in runs, so a page is needed in proportion to its size. */
    private static final double TERM_PAGES_PER_RUN = 16;

    private static final int MAX_SELECTION_COUNT = 256;

    private final PostingsContext context;
    private final SearchKeywordsRequest request;
    private final SearchDeadline deadline;
    private final double logRate;
    private final WorkspacePostings postings;
    private final ChunkSelector selector;

    /** The sources that have chunks, as the term search numbers them. */
    private final List<PostingsSource> sources = new ArrayList<>();

    private final IntArrayList searchedChunkCounts = new IntArrayList();
    private final Long2ObjectMap<Candidate.Builder> candidatesByChunk;
    private @Nullable IndexedChunkSelector indexedSelector;
    private SectionReader termPages;
    private long examinedCount;
    private boolean selectionStopped;
    private boolean scanStopped;

    PostingsSearch(
            PostingsContext context,
            WorkspaceLayers workspace,
            double logRate,
            SearchKeywordsRequest request,
            SearchDeadline deadline) {
        this.context = context;
        this.request = request;
        this.deadline = deadline;
        this.logRate = logRate;
        postings = new WorkspacePostings(context, workspace, logRate);
        selector = new ChunkSelector(context, postings, logRate, request);
        termPages = new SectionReader(context, logRate);
        candidatesByChunk =
                new Long2ObjectOpenHashMap<>(Math.clamp(request.getCandidateCount() * 3L / 2, 0, MAX_SELECTION_COUNT));
    }

    /** {@code startPutCount} is as in {@link EndedChunkCache#findEndedChunks}. */
    SearchKeywordsResponse.Builder runSearch(long startPutCount, SearchBuffers buffers) {
        TermHashes hashes = new TermHashes(request);
        postings.readSections();
        List<BitSet> endedChunks = postings.findEndedChunks(startPutCount);
        Map<PostingsSource, List<TitleChange.Range>> retitledChunks =
                new RetitledChunkFinder(context, postings, logRate).findRanges(request.getWorkspaceKey(), hashes);
        List<ChunkSource> chunkSources = new ArrayList<>();
        for (int index = 0; index < postings.sources.size(); index++) {
            PostingsSource source = postings.sources.get(index);
            if (source.getChunkCount() > 0) {
                sources.add(source);
                chunkSources.add(source.openPostings(
                        endedChunks == null ? null : endedChunks.get(index),
                        retitledChunks.getOrDefault(source, List.of())));
                searchedChunkCounts.add(chunkSources.getLast().getChunkCount());
            }
        }
        TermSearch search = new TermSearch(request, hashes, chunkSources, this, buffers);
        SearchKeywordsResponse.Builder response = SearchKeywordsResponse.newBuilder();
        if (!request.hasStatistics()) {
            response.setStatistics(search.computeStatistics());
        }
        for (ScoredChunk chunk : search.findChunks(
                request.hasStatistics() ? request.getStatistics() : response.getStatistics(),
                request.getCandidateCount())) {
            response.addCandidates(candidatesByChunk
                    .get((long) chunk.sourceIndex() << Integer.SIZE | chunk.ordinal())
                    .setScore(chunk.score()));
        }
        return response.setExhausted(response.getCandidatesCount() < request.getCandidateCount())
                .setIncomplete(selectionStopped || scanStopped);
    }

    @Override
    public List<ByteBuffer> readPages(List<PageRange> ranges) {
        deadline.requireNotExpired();
        termPages.close();
        termPages = new SectionReader(context, logRate);
        List<ByteBuffer> pages = new ArrayList<>(ranges.size());
        for (PageRange range : ranges) {
            RunLocation run = ((RunSource) sources.get(range.sourceIndex())).location;
            pages.add(termPages
                    .requestSection(
                            run.getRunSection(range.offset(), range.sizeBytes()),
                            TERM_PAGES_PER_RUN * range.sizeBytes() / run.lastPage.getRunBytes())
                    .asByteBuffer());
        }
        termPages.readRequestedSections();
        return pages;
    }

    @Override
    public BitSet selectChunks(long[] chunks) {
        BitSet selected = new BitSet();
        for (int start = 0; start < chunks.length && !mustStop(); ) {
            int[] ordinals = new int[Math.min(MAX_SELECTION_COUNT, chunks.length - start)];
            List<PostingsSource> chunkSources = new ArrayList<>(ordinals.length);
            for (int index = 0; index < ordinals.length; index++) {
                chunkSources.add(sources.get((int) (chunks[start + index] >>> Integer.SIZE)));
                ordinals[index] = chunkSources.getLast().toOrdinal((int) chunks[start + index]);
            }
            List<Candidate.@Nullable Builder> candidates = selector.selectChunks(chunkSources, ordinals);
            for (int index = 0; index < candidates.size(); index++) {
                Candidate.Builder candidate = candidates.get(index);
                if (candidate != null) {
                    candidatesByChunk.put(chunks[start + index], candidate);
                    selected.set(start + index);
                }
            }
            examinedCount += candidates.size();
            start += candidates.size();
        }
        return selected;
    }

    @Override
    public BitSet selectAllChunks(int sourceIndex) {
        PostingsSource source = sources.get(sourceIndex);
        examinedCount += searchedChunkCounts.getInt(sourceIndex);
        BitSet selected = selector.selectAllChunks(source, this::mustStop);
        if (source instanceof RunSource) {
            return selected;
        }
        BitSet searched = new BitSet();
        for (int index = 0; index < searchedChunkCounts.getInt(sourceIndex); index++) {
            searched.set(index, selected.get(source.toOrdinal(index)));
        }
        return searched;
    }

    @Override
    public boolean mustStopScan() {
        scanStopped |= deadline.isNear();
        return scanStopped;
    }

    /** A small workspace has all its pages in memory, and a list of documents limits the pages that a search reads. */
    @Override
    public long countIndexedChunks() {
        if (postings.isExact() || request.getFilter().hasDocuments()) {
            return 0;
        }
        indexedSelector = new IndexedChunkSelector(context, postings, logRate, request.getFilter(), this::mustStop);
        return indexedSelector.countIndexedChunks();
    }

    @Override
    public BitSet selectIndexedChunks(int sourceIndex) {
        BitSet selected = indexedSelector == null ? null : indexedSelector.selectChunks(sources.get(sourceIndex));
        return selected == null ? selectAllChunks(sourceIndex) : selected;
    }

    @Override
    public void close() {
        termPages.close();
        postings.close();
    }

    /** Only a search that has rejected chunks stops early. */
    private boolean mustStop() {
        deadline.requireNotExpired();
        selectionStopped |=
                examinedCount > Math.max(MAX_SELECTION_COUNT, 2L * request.getCandidateCount()) && deadline.isNear();
        return selectionStopped;
    }
}
