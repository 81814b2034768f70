package com.worthwise.keyword;

import com.worthwise.keyword.analysis.ChunkTerms;
import com.worthwise.keyword.analysis.TitleChange;
import com.worthwise.protocol.message.KeywordStatistics;
import com.worthwise.protocol.message.SearchKeywordsRequest;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One keyword search of the {@link ChunkSource}s of a workspace. For use by one thread. */
public final class TermSearch {

    /** A shorter list costs less to decode than to copy for later. */
    private static final int MIN_DEFERRED_POSTING_COUNT = 16;

    private final SearchKeywordsRequest request;
    private final SearchStorage storage;
    private final TermHashes hashes;
    private final SearchBuffers buffers;

    private final List<SourcePostings> postingsBySource = new ArrayList<>();
    private long liveChunkCount;
    private long liveLength;

    /** Reads the {@link TermPage}s of the terms of {@code request}. The filter and the excluded keys are left to {@code storage}. */
    public TermSearch(SearchKeywordsRequest request, List<ChunkSource> sources, SearchStorage storage) {
        this(request, new TermHashes(request), sources, storage, new SearchBuffers(false));
    }

    /** The same with the {@code hashes} of {@code request}, and with {@code buffers} that it uses until its last call. */
    public TermSearch(
            SearchKeywordsRequest request,
            TermHashes hashes,
            List<ChunkSource> sources,
            SearchStorage storage,
            SearchBuffers buffers) {
        this.request = request;
        this.storage = storage;
        this.hashes = hashes;
        this.buffers = buffers;
        PageBatch batch = new PageBatch(storage);
        int chunkCount = 0;
        for (ChunkSource source : sources) {
            SourcePostings postings =
                    new SourcePostings(postingsBySource.size(), source, chunkCount, hashes.getCount(), storage);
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
                List<TitleChange.Range> ranges = new ArrayList<>(run.retitledChunks());
                ranges.sort(Comparator.comparingInt(TitleChange.Range::startOrdinal));
                for (int termIndex = 0; termIndex < hashes.getCount(); termIndex++) {
                    applyTitleChanges(run, ranges, termIndex, postings);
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
                    IntStream.range(request.getTermsCount(), hashes.getCount()).toArray();
            postingsBySource.forEach(postings -> postings.restrictToChunksWith(requiredIndexes));
        }
        long[] matchCounts = countMatches();
        return new BestChunkFinder(
                        postingsBySource,
                        storage,
                        matchCounts,
                        new TermWeights(statistics, termIndex -> matchCounts[termIndex] > 0),
                        request.getRequiredTermsCount() > 0 && request.getRequiredTermsSuffice(),
                        count,
                        buffers)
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
        for (int index = 0; index < hashes.getCount(); index++) {
            int termIndex = index;
            int pageIndex = run.findPage(hashes.getHash(index));
            if (pageIndex < 0) {
                continue;
            }
            if (run.isListPage(pageIndex)) {
                if (run.getFirstHash(pageIndex) == hashes.getHash(index)) {
                    target.setList(index, new TermList.Paged(run, pageIndex));
                }
            } else if (run.isWhole()) {
                run.openTermPage(pageIndex, buffers.termPage);
                addList(run, deadChunks, termIndex, target);
            } else {
                batch.requestPage(target.sourceIndex, run, pageIndex, bytes -> {
                    buffers.termPage.openPage(bytes, bytes.position(), bytes.remaining(), run.getChunkCount());
                    addList(run, deadChunks, termIndex, target);
                });
            }
        }
    }

    /** Adds the list that the open term page has for {@code termIndex}, if there is one. */
    private void addList(TermRun run, @Nullable BitSet deadChunks, int termIndex, SourcePostings target) {
        int count = buffers.termPage.findList(hashes.getHash(termIndex));
        if (count == 0) {
            return;
        }
        boolean compact = TermRun.isCompact(run.getChunkCount());
        // Only decoding tells how many postings are dead.
        if (count < MIN_DEFERRED_POSTING_COUNT || (compact && deadChunks != null && !deadChunks.isEmpty())) {
            Postings postings = buffers.termPage.decodeList(count, buffers);
            target.setList(
                    termIndex,
                    new TermList.Decoded(compact ? addNormsAndDropDeadChunks(postings, run, deadChunks) : postings));
        } else {
            Supplier<Postings> decoder = buffers.termPage.deferList(count, buffers);
            target.setList(
                    termIndex,
                    new TermList.Decoded(
                            count, compact ? () -> addNormsAndDropDeadChunks(decoder.get(), run, null) : decoder));
        }
    }

    /** {@code ranges} ascend. */
    private void applyTitleChanges(
            ChunkSource.Run source, List<TitleChange.Range> ranges, int termIndex, SourcePostings target) {
        long hash = hashes.getHash(termIndex);
        int changedCount = 0;
        for (TitleChange.Range range : ranges) {
            changedCount += range.change().findDifference(hash) == 0 ? 0 : range.endOrdinal() - range.startOrdinal();
        }
        if (changedCount == 0) {
            return;
        }
        Postings previous = target.getDecodedPostings(termIndex);
        Postings postings = buffers.allocatePostings(previous.count + changedCount);
        int index = previous.start;
        int end = previous.start + previous.count;
        for (TitleChange.Range range : ranges) {
            int difference = range.change().findDifference(hash);
            for (int ordinal = range.startOrdinal(); difference != 0 && ordinal < range.endOrdinal(); ordinal++) {
                while (index < end && Postings.getOrdinal(previous.elements[index]) < ordinal) {
                    postings.elements[postings.start + postings.count++] = previous.elements[index++];
                }
                int frequency = difference;
                if (index < end && Postings.getOrdinal(previous.elements[index]) == ordinal) {
                    frequency += Postings.getFrequency(Postings.getImpact(previous.elements[index++]));
                }
                // An ended chunk can have missed a change, which puts its frequency out of range.
                if (frequency > 0
                        && (source.deadChunks() == null || !source.deadChunks().get(ordinal))) {
                    postings.addPosting(
                            ordinal,
                            Postings.createImpact(
                                    Math.min(frequency, ChunkTerms.MAX_FREQUENCY),
                                    Postings.encodeNorm(source.run().getLength(ordinal))));
                }
            }
        }
        System.arraycopy(previous.elements, index, postings.elements, postings.start + postings.count, end - index);
        postings.count += end - index;
        target.setList(termIndex, new TermList.Decoded(postings));
    }

    private static Postings addNormsAndDropDeadChunks(Postings postings, TermRun run, @Nullable BitSet deadChunks) {
        long[] elements = postings.elements;
        int liveEnd = postings.start;
        for (int index = postings.start, end = index + postings.count; index != end; index++) {
            int ordinal = Postings.getOrdinal(elements[index]);
            // The norm is the lowest byte.
            elements[liveEnd] = elements[index] | Postings.encodeNorm(run.getLength(ordinal));
            liveEnd += deadChunks != null && deadChunks.get(ordinal) ? 0 : 1;
        }
        postings.count = liveEnd - postings.start;
        return postings;
    }

    private void addBufferedChunks(List<ByteBuffer> chunkTerms, SourcePostings target) {
        // Each match is a term index above a posting.
        LongArrayList matches = new LongArrayList(chunkTerms.size());
        int[] counts = new int[hashes.getCount()];
        for (int ordinal = 0; ordinal < chunkTerms.size(); ordinal++) {
            ByteBuffer terms = chunkTerms.get(ordinal);
            int length = ChunkTerms.getLength(terms);
            liveChunkCount++;
            liveLength += length;
            byte[] bytes = ChunkTerms.getArray(terms);
            for (int offset = ChunkTerms.getFirstOffset(terms), end = ChunkTerms.getEndOffset(terms);
                    offset < end;
                    offset += ChunkTerms.TERM_BYTES) {
                long hash = ChunkTerms.readHash(bytes, offset);
                for (int termIndex = hashes.findTerm(hash, 0);
                        termIndex >= 0;
                        termIndex = hashes.findTerm(hash, termIndex + 1)) {
                    counts[termIndex]++;
                    matches.add((long) termIndex << Postings.BITS
                            | Postings.createPosting(
                                    ordinal,
                                    Postings.createImpact(
                                            ChunkTerms.readFrequency(bytes, offset), Postings.encodeNorm(length))));
                }
            }
        }
        Postings[] postingsByTerm = new Postings[hashes.getCount()];
        for (int index = 0; index < matches.size(); index++) {
            long match = matches.getLong(index);
            int termIndex = (int) (match >>> Postings.BITS);
            postingsByTerm[termIndex] = postingsByTerm[termIndex] == null
                    ? buffers.allocatePostings(counts[termIndex])
                    : postingsByTerm[termIndex];
            Postings postings = postingsByTerm[termIndex];
            postings.addPosting(Postings.getOrdinal(match & ((1L << Postings.BITS) - 1)), Postings.getImpact(match));
            if (postings.count == counts[termIndex]) {
                target.setList(termIndex, new TermList.Decoded(postings));
            }
        }
    }
}
