package com.worthwise.keyword;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds the best chunks of a {@link TermSearch} without scanning the lists of its most frequent terms.
 *
 * <p>The rarest terms <em>lead</em>: their lists are scanned, and rank the chunks by the sum of their scores. The other terms are only
 * looked up, for tiers of that ranking that double in size. The search ends when the lower half of the tiers so far has added almost
 * nothing to the best chunks, so it can miss one that ranks still lower. If that does not happen soon, or a chunk without any leading
 * term could be among the best, more terms lead and the search starts again. The result is exact if all terms lead, as they do if they
 * have few postings, or if all are frequent.
 */
final class BestChunkFinder {
    /** A term is common if it is in more than the chunks divided by this. */
    static final int COMMON_TERM_DIVISOR = 32;
    /** A search is exact if even its rarest term is in more than the chunks divided by this. */
    private static final int FALLBACK_DIVISOR = 16;
    /** Terms lead, the rarest first, as long as they have at most this many postings together. */
    private static final int MAX_EXACT_POSTING_COUNT = 100_000;
    /** The same for terms that are not common. */
    private static final int MAX_LEADING_POSTING_COUNT = 4_000_000;

    /** The first tier is expected to have this many selected chunks, and this many for each result. */
    private static final int MIN_TIER_SIZE = 256;

    private static final int TIER_SIZE_PER_RESULT = 8;
    /** The first scan keeps this many times the first tier, because a further scan costs much more than a larger pool. */
    private static final int POOL_FACTOR = 4;

    private static final int MAX_POOL_GROWTH = 16;
    private static final int MAX_POOL_SIZE = 1 << 18;
    /** The search has converged if at most this share of its results comes from the lower half of the tiers. */
    private static final double MAX_LATE_SHARE = 0.07;
    /** Further terms lead once the lookups so far, times this, exceed the postings of the next term. */
    private static final int LOOKUP_COST = 64;
    /** One chunk of a tier costs as much as this many chunks of {@link SearchStorage#selectAllChunks}. */
    private static final int TIER_CHUNK_COST = 128;
    /** One chunk of {@link SearchStorage#selectAllChunks} costs as much as this many of {@link SearchStorage#selectIndexedChunks}. */
    private static final int INDEX_SPEEDUP = 32;
    /** With fewer checks for each selected chunk, marking all selected ones costs more than the checks. */
    private static final int MIN_INDEXED_CHECK_COUNT = 16;

    private final List<SourcePostings> sources;
    private final SearchStorage storage;
    private final long[] matchCounts;
    private final TermWeights weights;
    private final boolean includesAllAllowed;
    private final int count;
    /** The indexes of the terms that have postings, the rarest first. */
    private final int[] termIndexes;

    private final long chunkCount;
    private int leadingCount;
    private boolean restrictedByIndex;
    private boolean restricted;
    /** The allowed chunks for each one that the storage selects, as far as that is known before a scan. */
    private double checksPerSelection = 1;

    /** {@code includesAllAllowed} is that of {@link SourcePostings#collectChunks}. */
    BestChunkFinder(
            List<SourcePostings> sources,
            SearchStorage storage,
            long[] matchCounts,
            TermWeights weights,
            boolean includesAllAllowed,
            int count) {
        this.sources = sources;
        this.storage = storage;
        this.matchCounts = matchCounts;
        this.weights = weights;
        this.includesAllAllowed = includesAllAllowed;
        this.count = count;
        termIndexes = IntStream.range(0, matchCounts.length)
                .filter(index -> matchCounts[index] > 0)
                .toArray();
        IntArrays.stableSort(termIndexes, (left, right) -> Long.compare(matchCounts[left], matchCounts[right]));
        chunkCount = sources.stream().mapToLong(source -> source.chunkCount).sum();
    }

    List<ScoredChunk> findChunks(boolean exact) {
        leadingCount = exact ? termIndexes.length : countInitialLeadingTerms();
        boolean scansMuch = Arrays.stream(matchCounts).sum() > MAX_EXACT_POSTING_COUNT;
        if (scansMuch && countAllowedChunks() == chunkCount) {
            checksPerSelection = ChunkSelection.sampleChecksPerSelection(sources, storage);
            restrictIfSelective(checksPerSelection);
        }
        while (true) {
            ChunkSelection selection = new ChunkSelection(sources, storage, count, checksPerSelection);
            if (tryFillSelection(selection)) {
                return selection.listChunks();
            }
        }
    }

    /** Returns true if it has restricted the allowed chunks to those that the storage selects. */
    private boolean restrictIfSelective(double checkCount) {
        // If all terms lead, the chunks are checked in the order of their scores, and only until there are enough.
        int selectedCount = leadingCount == termIndexes.length ? Math.min(count, MIN_TIER_SIZE) : MIN_TIER_SIZE;
        // However few chunks the filter passes, only those that match the query are checked.
        long candidateCount = Math.min(
                countAllowedChunks(),
                includesAllAllowed ? chunkCount : Arrays.stream(matchCounts).sum());
        double checkCost = Math.min((double) candidateCount, checkCount * selectedCount) * TIER_CHUNK_COST;
        boolean usesIndex = !restricted
                && !restrictedByIndex
                && checkCount >= MIN_INDEXED_CHECK_COUNT
                && isIndexCheaperThan(checkCost);
        if (!usesIndex && (restricted || checkCount < 4 || checkCost < chunkCount)) {
            return false;
        }
        // The index can allow many chunks that the storage rejects, so the complete pass may still follow.
        restrictedByIndex = true;
        restricted = !usesIndex;
        checksPerSelection = 1;
        sources.forEach(source -> source.restrictToSelectedChunks(usesIndex));
        leadingCount = Math.max(leadingCount, countInitialLeadingTerms());
        return true;
    }

    /** {@code cost} is in chunks of {@link SearchStorage#selectAllChunks}. */
    private boolean isIndexCheaperThan(double cost) {
        long indexedCount = cost * INDEX_SPEEDUP < chunkCount ? 0 : storage.countIndexedChunks();
        return 2 * indexedCount > chunkCount
                && chunkCount - indexedCount + (double) indexedCount / INDEX_SPEEDUP <= cost;
    }

    private long countAllowedChunks() {
        return sources.stream().mapToLong(SourcePostings::countAllowedChunks).sum();
    }

    private int countInitialLeadingTerms() {
        if (includesAllAllowed || countAllowedChunks() <= MAX_EXACT_POSTING_COUNT / 16) {
            return termIndexes.length;
        }
        long postingCount = 0;
        for (int index = 0; index < termIndexes.length; index++) {
            long matchCount = matchCounts[termIndexes[index]];
            postingCount += matchCount;
            boolean common = matchCount > chunkCount / COMMON_TERM_DIVISOR;
            if (postingCount > (common ? MAX_EXACT_POSTING_COUNT : MAX_LEADING_POSTING_COUNT)) {
                return index == 0 && matchCount > chunkCount / FALLBACK_DIVISOR
                        ? termIndexes.length
                        : Math.max(1, index);
            }
        }
        return termIndexes.length;
    }

    /** Returns false after a change of the leading terms or of the allowed chunks. */
    private boolean tryFillSelection(ChunkSelection selection) {
        int[] leadingTerms = Arrays.copyOf(termIndexes, leadingCount);
        int[] otherTerms = Arrays.copyOfRange(termIndexes, leadingCount, termIndexes.length);
        long otherMaxScore = sumMaxScores(leadingCount);
        int tierSize = (int) Math.min(
                MAX_POOL_SIZE,
                checksPerSelection
                        * (otherTerms.length == 0 ? 2 * count : Math.max(MIN_TIER_SIZE, TIER_SIZE_PER_RESULT * count)));
        int poolSize = Math.min(MAX_POOL_SIZE, POOL_FACTOR * tierSize);
        ChunkPool chunks = collectChunks(leadingTerms, poolSize, Long.MAX_VALUE);
        long[] pool = chunks.listKeys();
        int poolEnd = pool.length;
        long rankedCount = 0;
        while (true) {
            long[] tier = Arrays.copyOfRange(pool, Math.max(0, poolEnd - tierSize), poolEnd);
            poolEnd -= tier.length;
            rankedCount += tier.length;
            boolean exhausted = poolEnd == 0 && chunks.isComplete();
            selection.addChunks(addScores(tier, otherTerms, selection.getMinKey() - (otherMaxScore << Integer.SIZE)));
            if (otherTerms.length == 0 && (exhausted || selection.isFull())) {
                return true;
            }
            long minScore = ChunkPool.getScore(selection.getMinKey());
            if (exhausted || (selection.isFull() && isConverged(selection, tier, rankedCount))) {
                int previousCount = leadingCount;
                while (leadingCount < termIndexes.length && sumMaxScores(leadingCount) > minScore) {
                    leadingCount++;
                    if (!selection.isFull()) {
                        break;
                    }
                }
                return leadingCount == previousCount;
            }
            double checkCount = selection.estimateChecksPerSelection();
            if (poolEnd == 0 && restrictIfSelective(checkCount)) {
                return false;
            }
            if (selection.isFull()
                    && rankedCount * otherTerms.length * LOOKUP_COST / checkCount > matchCounts[otherTerms[0]]) {
                leadingCount += Math.ceilDiv(otherTerms.length, 2);
                return false;
            }
            tierSize = (int) Math.min(rankedCount, MAX_POOL_SIZE);
            if (poolEnd == 0) {
                poolSize = (int) Math.min((MAX_POOL_GROWTH - 1) * rankedCount, MAX_POOL_SIZE);
                chunks = collectChunks(leadingTerms, poolSize, pool[0]);
                pool = chunks.listKeys();
                poolEnd = pool.length;
            }
        }
    }

    /** {@code tier} holds the last of the {@code rankedCount} chunks so far, in ascending order of their leading terms' scores. */
    private boolean isConverged(ChunkSelection selection, long[] tier, long rankedCount) {
        IntSet bestChunks = new IntOpenHashSet(count);
        for (long key : selection.listKeys()) {
            bestChunks.add(ChunkPool.getChunkNumber(key));
        }
        int lateCount = 0;
        for (int index = 0; index < Math.min(tier.length, rankedCount / 2); index++) {
            lateCount += bestChunks.contains(ChunkPool.getChunkNumber(tier[index])) ? 1 : 0;
        }
        return lateCount <= MAX_LATE_SHARE * count && 2L * tier.length >= rankedCount;
    }

    /** Returns the highest score that the terms from {@code start} on can give a chunk. */
    private long sumMaxScores(int start) {
        long sum = 0;
        for (int index = start; index < termIndexes.length; index++) {
            sum += weights.getMaxScore(termIndexes[index]);
        }
        return sum;
    }

    private ChunkPool collectChunks(int[] leadingTerms, int poolSize, long endKey) {
        ChunkPool pool = new ChunkPool(poolSize, chunkCount, endKey);
        for (SourcePostings source : sources) {
            source.collectChunks(leadingTerms, weights, includesAllAllowed, pool);
        }
        return pool;
    }

    /** Returns the keys of {@code tier} from {@code minKey} on with the scores of {@code otherTerms} added, in ascending order. */
    private long[] addScores(long[] tier, int[] otherTerms, long minKey) {
        if (otherTerms.length == 0) {
            return tier;
        }
        long[] keys = Arrays.stream(tier).filter(key -> key >= minKey).toArray();
        ChunkPool.sortByChunkNumber(keys);
        int start = 0;
        for (SourcePostings source : sources) {
            int end = start;
            while (end < keys.length
                    && ChunkPool.getChunkNumber(keys[end]) - source.firstChunkNumber < source.chunkCount) {
                end++;
            }
            int[] ordinals = new int[end - start];
            for (int index = 0; index < ordinals.length; index++) {
                ordinals[index] = ChunkPool.getChunkNumber(keys[start + index]) - source.firstChunkNumber;
            }
            for (int score : source.computeScores(otherTerms, weights, ordinals)) {
                keys[start++] += (long) score << Integer.SIZE;
            }
        }
        Arrays.sort(keys);
        return keys;
    }
}
