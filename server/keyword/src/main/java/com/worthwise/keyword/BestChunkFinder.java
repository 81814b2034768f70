package com.worthwise.keyword;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the best chunks of a {@link TermSearch} that the storage selects. A scan fills a {@link ChunkPool} with the highest scores, and
 * the storage checks those in descending order. If it rejects too many, a further scan continues below them.
 */
final class BestChunkFinder {
    /** With more postings, a sample of the filter costs less than the further scan that it can prevent. */
    private static final int MAX_UNSAMPLED_POSTING_COUNT = 100_000;
    /** The first pool is expected to have this many selected chunks for each result, because a further scan costs much more than a larger pool. */
    private static final int POOL_FACTOR = 4;

    private static final int MAX_POOL_GROWTH = 16;
    private static final int MAX_POOL_SIZE = 1 << 18;
    /** Bounds the result count with which the cost of checks is estimated. */
    private static final int MAX_ESTIMATED_RESULT_COUNT = 256;
    /** One chunk of {@link SearchStorage#selectChunks} costs as much as this many chunks of {@link SearchStorage#selectAllChunks}. */
    private static final int CHECK_COST = 128;
    /** One chunk of {@link SearchStorage#selectAllChunks} costs as much as this many of {@link SearchStorage#selectIndexedChunks}. */
    private static final int INDEX_SPEEDUP = 32;
    /** With fewer checks for each selected chunk, marking all selected ones costs more than the checks. */
    private static final int MIN_INDEXED_CHECK_COUNT = 16;

    private final List<SourcePostings> sources;
    private final SearchStorage storage;

    private final TermWeights weights;
    private final boolean includesAllAllowed;
    private final int count;
    private final SearchBuffers buffers;
    /** The indexes of the terms that have postings, in descending weight. */
    private final int[] termIndexes;

    private final long chunkCount;
    private long postingCount;
    private boolean restrictedByIndex;
    private boolean restricted;

    /** {@code includesAllAllowed} is that of {@link SourcePostings#collectChunks}. */
    BestChunkFinder(
            List<SourcePostings> sources,
            SearchStorage storage,
            long[] matchCounts,
            TermWeights weights,
            boolean includesAllAllowed,
            int count,
            SearchBuffers buffers) {
        this.buffers = buffers;
        this.sources = sources;
        this.storage = storage;

        this.weights = weights;
        this.includesAllAllowed = includesAllAllowed;
        this.count = count;
        IntArrayList matchedIndexes = new IntArrayList(matchCounts.length);
        for (int index = 0; index < matchCounts.length; index++) {
            postingCount += matchCounts[index];
            if (matchCounts[index] > 0) {
                matchedIndexes.add(index);
            }
        }
        termIndexes = matchedIndexes.toIntArray();
        IntArrays.stableSort(
                termIndexes, (left, right) -> Integer.compare(weights.getMaxScore(right), weights.getMaxScore(left)));
        chunkCount = sources.isEmpty() ? 0 : (long) sources.getLast().firstChunkNumber + sources.getLast().chunkCount;
    }

    /** With {@code exact} it scores every posting. The result is the same. */
    List<ScoredChunk> findChunks(boolean exact) {
        double checksPerSelection = 1;
        if (postingCount > MAX_UNSAMPLED_POSTING_COUNT && countAllowedChunks() == chunkCount) {
            double sampledCount = ChunkSelection.sampleChecksPerSelection(sources, storage);
            checksPerSelection = restrictIfSelective(sampledCount) ? 1 : sampledCount;
        }
        ChunkSelection selection = new ChunkSelection(sources, storage, count, checksPerSelection);
        double poolSize = POOL_FACTOR * count * checksPerSelection;
        // The lists of a small source must be decoded whole, which the high threshold after the largest one mostly
        // prevents.
        List<SourcePostings> scanOrder = new ArrayList<>(sources);
        scanOrder.sort((left, right) -> Integer.compare(right.chunkCount, left.chunkCount));
        long rankedCount = 0;
        for (long endKey = Long.MAX_VALUE; ; ) {
            ChunkPool pool = new ChunkPool((int) Math.min(poolSize, MAX_POOL_SIZE), chunkCount, endKey, buffers);
            WindowScanner scanner = new WindowScanner(weights, exact, pool, storage, buffers);
            for (int index = 0; index < sources.size() && !scanner.isStopped(); index++) {
                scanOrder.get(index).collectChunks(termIndexes, weights, includesAllAllowed, pool, scanner);
                pool.finishSource(scanOrder.get(index).chunkCount);
            }
            long[] keys = pool.listKeys();
            selection.addChunks(keys);
            if (selection.isFull() || pool.isComplete() || storage.mustStopScan()) {
                return selection.listChunks();
            }
            endKey = keys[0];
            rankedCount += keys.length;
            poolSize = (MAX_POOL_GROWTH - 1.0) * rankedCount;
            if (restrictIfSelective(selection.estimateChecksPerSelection())) {
                selection.resetEstimate();
                poolSize = (double) POOL_FACTOR * count;
                rankedCount = 0;
            }
        }
    }

    /** Returns true if it has restricted the allowed chunks to those that the storage selects. */
    private boolean restrictIfSelective(double checkCount) {
        int selectedCount = Math.min(count, MAX_ESTIMATED_RESULT_COUNT);
        // However few chunks the filter passes, only those that match the query are checked.
        long candidateCount = Math.min(countAllowedChunks(), includesAllAllowed ? chunkCount : postingCount);
        double checkCost = Math.min((double) candidateCount, checkCount * selectedCount) * CHECK_COST;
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
        sources.forEach(source -> source.restrictToSelectedChunks(usesIndex));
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
}
