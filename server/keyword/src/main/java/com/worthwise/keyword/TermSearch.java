package com.worthwise.keyword;

import com.google.protobuf.ByteString;
import com.worthwise.keyword.analysis.ChunkTerms;
import com.worthwise.keyword.analysis.TitleChange;
import com.worthwise.protocol.message.KeywordStatistics;
import com.worthwise.protocol.message.SearchKeywordsRequest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One keyword search of the {@link ChunkSource}s of a workspace. For use by one thread. */
public final class TermSearch {
    /** Nearly every term of a buffered chunk misses a bitmap of this many low bits of the search's term hashes. */
    private static final int FILTER_BITS = 12;

    private final SearchKeywordsRequest request;
    private final SearchStorage storage;
    /** Those of the request's terms, followed by those of its required terms. */
    private final long[] hashes;

    private final List<SourcePostings> postingsBySource = new ArrayList<>();
    private long liveChunkCount;
    private long liveLength;

    /** Reads the {@link TermPage}s of the terms of {@code request}. The filter and the excluded keys are left to {@code storage}. */
    public TermSearch(SearchKeywordsRequest request, List<ChunkSource> sources, SearchStorage storage) {
        this.request = request;
        this.storage = storage;
        hashes = new long[request.getTermsCount() + request.getRequiredTermsCount()];
        for (int index = 0; index < hashes.length; index++) {
            int requiredIndex = index - request.getTermsCount();
            ByteString term = requiredIndex < 0 ? request.getTerms(index) : request.getRequiredTerms(requiredIndex);
            hashes[index] = ChunkTerms.hashTerm(term.toByteArray());
        }
        PageBatch batch = new PageBatch(storage);
        int chunkCount = 0;
        for (ChunkSource source : sources) {
            SourcePostings postings =
                    new SourcePostings(postingsBySource.size(), source, chunkCount, hashes.length, storage);
            postingsBySource.add(postings);
            chunkCount = Math.addExact(chunkCount, source.getChunkCount());
            switch (source) {
                case ChunkSource.Run run -> addRun(run.run(), run.deadChunks(), postings, batch);
                case ChunkSource.Buffered buffered -> addBufferedChunks(buffered.chunkTerms(), postings);
            }
        }
        batch.readPages();
        for (SourcePostings postings : postingsBySource) {
            if (sources.get(postings.sourceIndex) instanceof ChunkSource.Run run
                    && !run.retitledChunks().isEmpty()) {
                for (int termIndex = 0; termIndex < hashes.length; termIndex++) {
                    applyTitleChanges(run, termIndex, postings);
                }
            }
        }
    }

    /** Returns those of the sources, whatever the filter. */
    public KeywordStatistics computeStatistics() {
        KeywordStatistics.Builder statistics =
                KeywordStatistics.newBuilder().setChunkCount(liveChunkCount).setTermCount(liveLength);
        for (long matchCount : countMatches()) {
            statistics.addMatchCounts(matchCount);
        }
        return statistics.build();
    }

    /**
     * Returns the best {@code count} selected chunks that match the request, in descending score, or all if there are fewer. A better
     * chunk can be missing only after {@link SearchStorage#mustStopScan} has returned true.
     */
    public List<ScoredChunk> findChunks(KeywordStatistics statistics, int count) {
        if (count == 0) {
            return List.of();
        }
        if (request.getRequiredTermsCount() > 0) {
            int[] requiredIndexes =
                    IntStream.range(request.getTermsCount(), hashes.length).toArray();
            postingsBySource.forEach(postings -> postings.restrictToChunksWith(requiredIndexes));
        }
        long[] matchCounts = countMatches();
        return new BestChunkFinder(
                        postingsBySource,
                        storage,
                        matchCounts,
                        new TermWeights(statistics, termIndex -> matchCounts[termIndex] > 0),
                        request.getRequiredTermsCount() > 0 && request.getRequiredTermsSuffice(),
                        count)
                .findChunks(request.getExact());
    }

    private long[] countMatches() {
        long[] matchCounts = new long[request.getTermsCount()];
        for (SourcePostings postings : postingsBySource) {
            for (int termIndex = 0; termIndex < matchCounts.length; termIndex++) {
                matchCounts[termIndex] += postings.getPostingCount(termIndex);
            }
        }
        return matchCounts;
    }

    private void addRun(TermRun run, @Nullable BitSet deadChunks, SourcePostings target, PageBatch batch) {
        boolean compact = TermRun.isCompact(run.getChunkCount());
        liveChunkCount += run.getChunkCount();
        liveLength += run.getTotalLength();
        if (compact && deadChunks != null) {
            for (int ordinal = deadChunks.nextSetBit(0); ordinal >= 0; ordinal = deadChunks.nextSetBit(ordinal + 1)) {
                liveChunkCount--;
                liveLength -= run.getLength(ordinal);
            }
        }
        TermPage page = new TermPage(run.getChunkCount());
        for (int index = 0; index < hashes.length; index++) {
            int termIndex = index;
            int pageIndex = run.findPage(hashes[index]);
            if (pageIndex >= 0 && !run.isListPage(pageIndex)) {
                batch.requestPage(target.sourceIndex, run, pageIndex, bytes -> {
                    page.openPage(bytes);
                    TermPage.EncodedList list = page.findList(hashes[termIndex]);
                    if (list == null) {
                        return;
                    }
                    Supplier<Postings> decoder = () -> compact
                            ? addNormsAndDropDeadChunks(list.decodePostings(), run, deadChunks)
                            : list.decodePostings();
                    boolean countIsKnown = !compact || deadChunks == null || deadChunks.isEmpty();
                    target.setList(
                            termIndex,
                            countIsKnown
                                    ? new TermList.Decoded(list.count, decoder)
                                    : new TermList.Decoded(decoder.get()));
                });
            } else if (pageIndex >= 0 && run.getFirstHash(pageIndex) == hashes[index]) {
                target.setList(index, new TermList.Paged(run, pageIndex));
            }
        }
    }

    private void applyTitleChanges(ChunkSource.Run source, int termIndex, SourcePostings target) {
        int[] frequencies = null;
        for (TitleChange.Range range : source.retitledChunks()) {
            int difference = range.change().findDifference(hashes[termIndex]);
            for (int ordinal = range.startOrdinal(); difference != 0 && ordinal < range.endOrdinal(); ordinal++) {
                frequencies = frequencies == null ? target.listFrequencies(termIndex) : frequencies;
                frequencies[ordinal] += difference;
            }
        }
        if (frequencies == null) {
            return;
        }
        Postings postings = new Postings(0);
        for (int ordinal = 0; ordinal < frequencies.length; ordinal++) {
            // An ended chunk can have missed a change, which puts its frequency out of range.
            if (frequencies[ordinal] > 0) {
                postings.addPosting(
                        ordinal, Postings.createImpact(Math.min(frequencies[ordinal], ChunkTerms.MAX_FREQUENCY), 0));
            }
        }
        addNormsAndDropDeadChunks(postings, source.run(), source.deadChunks());
        target.setList(termIndex, new TermList.Decoded(postings));
    }

    private static Postings addNormsAndDropDeadChunks(Postings postings, TermRun run, @Nullable BitSet deadChunks) {
        int liveCount = 0;
        for (int index = 0; index < postings.count; index++) {
            int ordinal = postings.ordinals[index];
            postings.ordinals[liveCount] = ordinal;
            postings.impacts[liveCount] = Postings.createImpact(
                    Postings.getFrequency(postings.impacts[index]), Postings.encodeNorm(run.getLength(ordinal)));
            liveCount += deadChunks != null && deadChunks.get(ordinal) ? 0 : 1;
        }
        postings.count = liveCount;
        return postings;
    }

    private void addBufferedChunks(List<ByteBuffer> chunkTerms, SourcePostings target) {
        BitSet filter = new BitSet(1 << FILTER_BITS);
        Postings[] postingsByTerm = new Postings[hashes.length];
        for (int termIndex = 0; termIndex < hashes.length; termIndex++) {
            filter.set((int) hashes[termIndex] & ((1 << FILTER_BITS) - 1));
            postingsByTerm[termIndex] = new Postings(0);
        }
        for (int ordinal = 0; ordinal < chunkTerms.size(); ordinal++) {
            ByteBuffer terms = chunkTerms.get(ordinal);
            int length = ChunkTerms.getLength(terms);
            liveChunkCount++;
            liveLength += length;
            for (int index = 0, count = ChunkTerms.getTermCount(terms); index < count; index++) {
                long term = ChunkTerms.getTerm(terms, index);
                long hash = ChunkTerms.getHash(term);
                if (!filter.get((int) hash & ((1 << FILTER_BITS) - 1))) {
                    continue;
                }
                for (int termIndex = 0; termIndex < hashes.length; termIndex++) {
                    if (hashes[termIndex] == hash) {
                        postingsByTerm[termIndex].addPosting(
                                ordinal,
                                Postings.createImpact(ChunkTerms.getFrequency(term), Postings.encodeNorm(length)));
                    }
                }
            }
        }
        for (int termIndex = 0; termIndex < hashes.length; termIndex++) {
            target.setList(termIndex, new TermList.Decoded(postingsByTerm[termIndex]));
        }
    }
}
