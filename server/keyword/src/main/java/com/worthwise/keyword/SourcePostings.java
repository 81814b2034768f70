package com.worthwise.keyword;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The lists of a search's terms in one source. It reads their pages in slices of the ordinals, which bounds the memory. */
final class SourcePostings {
    /** A lookup of one chunk in a list costs as much as a scan of this many postings. */
    private static final int LOOKUP_COST = 24;

    final int sourceIndex;
    final int chunkCount;
    final int firstChunkNumber;

    private final SearchStorage storage;
    /** By term index. An element is null if no chunk has the term. */
    private final @Nullable TermList[] lists;

    private final @Nullable BitSet deadChunks;
    /** If it is not null, other chunks are no matches. */
    private @Nullable BitSet allowedChunks;

    private interface SliceVisitor {
        void visitSlice(int startOrdinal, int endOrdinal);
    }

    private interface ImpactVisitor {
        /** {@code impacts} is valid from {@code start} to {@code end}. */
        void visitImpacts(int termIndex, char[] impacts, int start, int end);
    }

    SourcePostings(int sourceIndex, ChunkSource source, int firstChunkNumber, int termCount, SearchStorage storage) {
        this.sourceIndex = sourceIndex;
        this.firstChunkNumber = firstChunkNumber;
        this.storage = storage;
        chunkCount = source.getChunkCount();
        lists = new TermList[termCount];
        deadChunks = source instanceof ChunkSource.Run run ? run.deadChunks() : null;
    }

    void setList(int termIndex, TermList list) {
        lists[termIndex] = list.getPostingCount() == 0 ? null : list;
    }

    int getPostingCount(int termIndex) {
        TermList list = lists[termIndex];
        return list == null ? 0 : list.getPostingCount();
    }

    /** Only for a source without {@link ListPage}s. */
    Postings getDecodedPostings(int termIndex) {
        return lists[termIndex] instanceof TermList.Decoded list ? list.getPostings() : new Postings(new long[0], 0);
    }

    int countAllowedChunks() {
        return allowedChunks == null ? chunkCount : allowedChunks.cardinality();
    }

    /** Allows only chunks that the storage can select, as far as its index knows if {@code usesIndex} is set. */
    void restrictToSelectedChunks(boolean usesIndex) {
        if (countAllowedChunks() > 0) {
            BitSet selected = (BitSet)
                    (usesIndex ? storage.selectIndexedChunks(sourceIndex) : storage.selectAllChunks(sourceIndex))
                            .clone();
            if (allowedChunks != null) {
                selected.and(allowedChunks);
            }
            allowedChunks = selected;
        }
    }

    /** Allows only chunks with all of {@code termIndexes}, which is not empty. */
    void restrictToChunksWith(int[] termIndexes) {
        int[] rarestFirst = IntStream.of(termIndexes)
                .boxed()
                .sorted(Comparator.comparingInt(this::getPostingCount))
                .mapToInt(Integer::intValue)
                .toArray();
        BitSet matches = new BitSet();
        TermList rarestList = lists[rarestFirst[0]];
        if (rarestList != null) {
            visitSlices(new int[] {rarestFirst[0]}, (_, _) -> true, (_, _) -> rarestList.markChunks(matches));
        }
        for (int index = 1; index < rarestFirst.length && !matches.isEmpty(); index++) {
            int[] ordinals = matches.stream().toArray();
            findImpacts(new int[] {rarestFirst[index]}, ordinals, (_, impacts, start, end) -> {
                for (int match = start; match < end; match++) {
                    matches.set(ordinals[match], impacts[match] != 0);
                }
            });
        }
        allowedChunks = matches;
    }

    /**
     * Offers {@code pool} the allowed chunks that have any of {@code termIndexes}, with the sum of those terms' scores. With
     * {@code includesAllAllowed}, the other allowed chunks match too, and every sum is 1 higher. {@code termIndexes} are in descending weight.
     */
    void collectChunks(
            int[] termIndexes, TermWeights weights, boolean includesAllAllowed, ChunkPool pool, WindowScanner scanner) {
        long postingCount = 0;
        for (int termIndex : termIndexes) {
            postingCount += getPostingCount(termIndex);
        }
        BitSet allowed = allowedChunks;
        if (allowed != null
                && (includesAllAllowed
                        || (long) allowed.cardinality() * termIndexes.length * LOOKUP_COST < postingCount)) {
            int[] ordinals = allowed.stream().filter(this::isAllowed).toArray();
            int[] scores = computeScores(termIndexes, weights, ordinals);
            for (int index = 0; index < ordinals.length; index++) {
                int score = scores[index] + (includesAllAllowed ? 1 : 0);
                if (score > pool.getThreshold()) {
                    pool.offerChunk(score, firstChunkNumber + ordinals[index]);
                    pool.updateThreshold(ordinals[index] + 1);
                }
            }
        } else if (postingCount > 0) {
            scanWindows(termIndexes, scanner);
        }
    }

    /** Returns the sum of the scores of {@code termIndexes} for each of the ascending {@code ordinals}. */
    private int[] computeScores(int[] termIndexes, TermWeights weights, int[] ordinals) {
        int[] scores = new int[ordinals.length];
        findImpacts(termIndexes, ordinals, (termIndex, impacts, start, end) -> {
            for (int index = start; index < end; index++) {
                scores[index] += impacts[index] == 0 ? 0 : weights.computeScore(termIndex, impacts[index]);
            }
        });
        return scores;
    }

    private boolean isAllowed(int ordinal) {
        return (allowedChunks == null || allowedChunks.get(ordinal))
                && (deadChunks == null || !deadChunks.get(ordinal));
    }

    private void scanWindows(int[] termIndexes, WindowScanner scanner) {
        scanner.startSource(lists, termIndexes, chunkCount);
        // The lists of a compact run have no dead chunks.
        IntPredicate allowed =
                allowedChunks == null && (deadChunks == null || TermRun.isCompact(chunkCount)) ? null : this::isAllowed;
        visitSlices(termIndexes, (_, _) -> !scanner.isStopped(), (startOrdinal, endOrdinal) -> {
            for (int windowStart = startOrdinal;
                    windowStart < endOrdinal && !scanner.isStopped();
                    windowStart += ListPage.WINDOW_SIZE) {
                scanner.scanWindow(windowStart, allowed, firstChunkNumber);
            }
        });
        scanner.finishSource();
    }

    /** Omits the terms that no chunk has. */
    private void findImpacts(int[] termIndexes, int[] ordinals, ImpactVisitor visitor) {
        if (ordinals.length == 0) {
            return;
        }
        char[] impacts = new char[ordinals.length];
        visitSlices(
                termIndexes,
                (start, end) -> countBelow(ordinals, start) < countBelow(ordinals, end),
                (startOrdinal, endOrdinal) -> {
                    int start = countBelow(ordinals, startOrdinal);
                    int end = countBelow(ordinals, endOrdinal);
                    for (int termIndex : termIndexes) {
                        TermList list = lists[termIndex];
                        if (list != null) {
                            list.findImpacts(ordinals, start, end, impacts);
                            visitor.visitImpacts(termIndex, impacts, start, end);
                        }
                    }
                });
    }

    /** Visits each slice while those pages of {@code termIndexes} are loaded whose part in the slice is {@code needed}. */
    private void visitSlices(int[] termIndexes, TermList.RangePredicate needed, SliceVisitor visitor) {
        List<TermList.Paged> pagedLists = new ArrayList<>();
        long sizeBytes = 0;
        for (int termIndex : termIndexes) {
            if (lists[termIndex] instanceof TermList.Paged list) {
                pagedLists.add(list);
                sizeBytes += list.getSizeBytes();
            }
        }
        if (pagedLists.isEmpty()) {
            visitor.visitSlice(0, chunkCount);
            return;
        }
        int windowCount = Math.ceilDiv(chunkCount, ListPage.WINDOW_SIZE);
        long sliceSize = Math.ceilDiv(windowCount, 1 + sizeBytes / storage.getMaxBatchBytes()) * ListPage.WINDOW_SIZE;
        for (long sliceStart = 0; sliceStart < chunkCount; sliceStart += sliceSize) {
            int startOrdinal = (int) sliceStart;
            int endOrdinal = (int) Math.min(chunkCount, sliceStart + sliceSize);
            loadPages(
                    pagedLists,
                    (start, end) -> start < endOrdinal
                            && end > startOrdinal
                            && needed.testRange(Math.max(start, startOrdinal), Math.min(end, endOrdinal)));
            visitor.visitSlice(startOrdinal, endOrdinal);
            pagedLists.forEach(TermList.Paged::releasePages);
        }
    }

    private void loadPages(List<TermList.Paged> pagedLists, TermList.RangePredicate needed) {
        PageBatch batch = new PageBatch(storage);
        for (TermList.Paged list : pagedLists) {
            list.requestPages(needed, sourceIndex, batch);
        }
        batch.readPages();
    }

    private static int countBelow(int[] ordinals, int endOrdinal) {
        int found = Arrays.binarySearch(ordinals, endOrdinal);
        return found < 0 ? -found - 1 : found;
    }
}
