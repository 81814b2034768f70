package com.worthwise.index;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The members of one cluster, and {@link BitSlices} of an earlier state of them. */
final class Cluster {
    /** The slices are rebuilt once they are stale at this fraction of the positions. */
    private static final int STALE_DIVISOR = 32;

    private final CodeList members;
    private @Nullable BitSlices slices;

    /** One bit for each position whose entry is not the one in {@link #slices}. */
    private long[] staleWords = {};

    private int changeCount;

    Cluster(int wordCount) {
        members = CodeList.createContiguous(wordCount);
    }

    /** The caller must not change the result. */
    CodeList getMembers() {
        return members;
    }

    int getSize() {
        return members.getSize();
    }

    void addEntry(int entryId, long[] signCode) {
        markStale(members.getSize());
        members.addEntry(entryId, signCode);
    }

    void removeEntry(int entryId) {
        int position = members.findEntry(entryId);
        markStale(position);
        members.removeEntry(position);
    }

    boolean needsSlicing() {
        return changeCount > getSize() / STALE_DIVISOR;
    }

    /** Installs the slices of {@code copy}, since whose creation {@code removedEntryIds} may have been reused. */
    void setSlices(BitSlices copySlices, CodeList copy, BitSet removedEntryIds) {
        slices = copySlices;
        Arrays.fill(staleWords, 0);
        changeCount = 0;
        for (int position = 0; position < getSize(); position++) {
            int entryId = members.getEntryId(position);
            if (position >= copy.getSize() || copy.getEntryId(position) != entryId || removedEntryIds.get(entryId)) {
                markStale(position);
            }
        }
    }

    /**
     * Writes to {@code positions}, which must hold all members, those with at most {@code maxMismatchCount} mismatches
     * and those that the slices lack. Returns their number.
     */
    int selectPositions(SliceQuery query, int maxMismatchCount, int[] positions) {
        int size = getSize();
        int wordCount = Math.ceilDiv(size, Long.SIZE);
        long[] matches =
                new long[Kernels.roundUpToGroup(Math.max(wordCount, slices == null ? 0 : slices.wordsPerRow()))];
        if (slices != null) {
            KernelSelection.getSliceKernels().findSliceMatches(slices, query, maxMismatchCount, matches);
        }
        int count = 0;
        for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
            long word =
                    (matches[wordIndex] | staleWords[wordIndex]) & (wordIndex == wordCount - 1 ? -1L >>> -size : -1L);
            for (; word != 0; word &= word - 1) {
                positions[count++] = wordIndex * Long.SIZE + Long.numberOfTrailingZeros(word);
            }
        }
        return count;
    }

    private void markStale(int position) {
        if (position / Long.SIZE == staleWords.length) {
            staleWords = Arrays.copyOf(staleWords, staleWords.length + Kernels.GROUP_SIZE);
        }
        staleWords[position / Long.SIZE] |= 1L << position;
        changeCount++;
    }
}
