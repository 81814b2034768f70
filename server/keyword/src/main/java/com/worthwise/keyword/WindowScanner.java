package com.worthwise.keyword;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Offers a {@link ChunkPool} every chunk whose score exceeds the pool's threshold, in one scan of a search's sources. It uses MaxScore
 * (Turtle and Flood, 1995) on windows of ordinals.
 *
 * <p>The last terms, whose highest scores sum to less than the threshold, cannot lift a chunk above it by themselves. So only the
 * chunks of the other, <em>leading</em> terms are candidates. A candidate is dropped when the highest scores of the remaining terms
 * would not lift it above the threshold either. A remaining term is scanned while there are many candidates, and then looked up.
 */
final class WindowScanner {
    /** The terms that do not lead have at most this share of the threshold. Nearer to 1, every leading posting would be a candidate. */
    private static final double MAX_REMAINING_SHARE = 0.55;
    /** A lookup of one candidate costs as much as a scan of this many postings. */
    private static final int LOOKUP_COST = 8;
    /** A scan of fewer windows never stops early, because that would save hardly any time. */
    private static final int STOP_CHECK_WINDOW_COUNT = 16;

    private final TermWeights weights;
    private final boolean scoresAllPostings;
    private final ChunkPool pool;
    private final SearchStorage storage;
    private final SearchBuffers buffers;

    /** Those of the current source, in descending weight. */
    private final List<TermList> lists = new ArrayList<>();
    /** By index in {@link #lists}, and one beyond: the highest score that the lists from that one on can give a chunk. */
    private int[] remainingScores = {};

    private ScoreWindow window;
    private int windowCount;
    private int postingsMark;
    private long scannedWindowCount;
    private boolean stopped;

    WindowScanner(
            TermWeights weights,
            boolean scoresAllPostings,
            ChunkPool pool,
            SearchStorage storage,
            SearchBuffers buffers) {
        this.buffers = buffers;
        window = buffers.getWindow(0);
        this.weights = weights;
        this.scoresAllPostings = scoresAllPostings;
        this.pool = pool;
        this.storage = storage;
    }

    /** Returns true if the scan must omit its remaining windows, because of {@link SearchStorage#mustStopScan}. */
    boolean isStopped() {
        return stopped;
    }

    /** {@code listsByTerm} has null for a term that the source lacks. {@code termIndexes} are in descending weight. */
    void startSource(@Nullable TermList[] listsByTerm, int[] termIndexes, int chunkCount) {
        lists.clear();
        postingsMark = buffers.markPostings();
        remainingScores = new int[termIndexes.length + 1];
        for (int termIndex : termIndexes) {
            TermList list = listsByTerm[termIndex];
            if (list != null) {
                list.startScan(weights, termIndex, buffers, lists.size());
                remainingScores[lists.size()] = weights.getMaxScore(termIndex);
                lists.add(list);
            }
        }
        for (int index = lists.size() - 1; index >= 0; index--) {
            remainingScores[index] += remainingScores[index + 1];
        }
        window = buffers.getWindow(chunkCount);
        windowCount = Math.ceilDiv(chunkCount, ListPage.WINDOW_SIZE);
    }

    /** Makes the memory of the lists that the scan of the current source has decoded available to the next one. */
    void finishSource() {
        for (TermList list : lists) {
            if (list instanceof TermList.Decoded decoded) {
                decoded.releaseDeferredPostings();
            }
        }
        buffers.releasePostings(postingsMark);
    }

    /** The source starts at {@code firstChunkNumber}, and its pages for the window must be loaded. {@code allowed} is null if all chunks are. */
    void scanWindow(int windowStart, @Nullable IntPredicate allowed, int firstChunkNumber) {
        if (++scannedWindowCount % STOP_CHECK_WINDOW_COUNT == 0 && storage.mustStopScan()) {
            stopped = true;
            return;
        }
        int threshold = pool.getThreshold();
        int maxRemainingScore = scoresAllPostings ? 0 : (int) (MAX_REMAINING_SHARE * threshold);
        int leadingCount = 0;
        while (remainingScores[leadingCount] > maxRemainingScore) {
            leadingCount++;
        }
        window.startWindow(threshold - remainingScores[leadingCount]);
        for (int index = 0; index < leadingCount; index++) {
            lists.get(index).addScores(windowStart, window);
        }
        if (allowed != null) {
            window.retainAllowedChunks(windowStart, allowed);
        }
        for (int index = leadingCount; index < lists.size() && window.getPassedCount() > 0; index++) {
            TermList list = lists.get(index);
            if (window.getPassedCount() * LOOKUP_COST < list.getPostingCount() / windowCount) {
                list.addPassedScores(windowStart, window);
            } else {
                list.addScores(windowStart, window);
            }
            // A chunk that passes only now has too low a sum, whether or not it is allowed.
            window.retainChunksAbove(threshold - remainingScores[index + 1]);
        }
        window.offerChunks(firstChunkNumber, windowStart, pool);
    }
}
