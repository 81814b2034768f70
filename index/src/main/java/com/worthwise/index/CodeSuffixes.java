package com.worthwise.index;

import java.util.Arrays;

/** The last third of each sign code, by entry ID. Lists hold only the rest, the prefix. */
final class CodeSuffixes {
    private static final int PAGE_BITS = 12;
    private static final int PAGE_SIZE = 1 << PAGE_BITS;

    private final int prefixWordCount;
    private final int wordCount;
    private long[][] pages = {};

    CodeSuffixes(int signCodeWordCount) {
        prefixWordCount = computePrefixWordCount(signCodeWordCount);
        wordCount = signCodeWordCount - prefixWordCount;
    }

    static int computePrefixWordCount(int signCodeWordCount) {
        return signCodeWordCount * 2 / 3;
    }

    /** {@code entryId} is an existing ID or the next one. */
    void setSuffix(int entryId, long[] signCode) {
        int pageIndex = entryId >>> PAGE_BITS;
        if (pageIndex == pages.length) {
            pages = Arrays.copyOf(pages, pageIndex + 1);
            pages[pageIndex] = new long[0];
        }
        if (getOffset(entryId) == pages[pageIndex].length) {
            int capacity = Math.min(PAGE_SIZE, entryId % PAGE_SIZE + entryId / 8 + 8);
            pages[pageIndex] = Arrays.copyOf(pages[pageIndex], capacity * wordCount);
        }
        System.arraycopy(signCode, prefixWordCount, pages[pageIndex], getOffset(entryId), wordCount);
    }

    /** Returns the whole sign codes of the entries of {@code prefixes}, by position. */
    long[][] readSignCodes(CodeList prefixes) {
        prefetchSuffixes(prefixes.getEntryIds(), prefixes.getSize(), new int[prefixes.getSize()]);
        long[][] signCodes = new long[prefixes.getSize()][];
        for (int position = 0; position < signCodes.length; position++) {
            int entryId = prefixes.getEntryId(position);
            signCodes[position] = Arrays.copyOf(prefixes.readCode(position), prefixWordCount + wordCount);
            System.arraycopy(getPage(entryId), getOffset(entryId), signCodes[position], prefixWordCount, wordCount);
        }
        return signCodes;
    }

    int hashSuffix(int entryId) {
        return Arrays.hashCode(
                Arrays.copyOfRange(getPage(entryId), getOffset(entryId), getOffset(entryId) + wordCount));
    }

    /** Writes the weighted distance from the planes of {@code query} to the first {@code count} of {@code entryIds}. */
    void computeDistances(int[] entryIds, int count, long[] query, int[] distances) {
        prefetchSuffixes(entryIds, count, distances);
        for (int index = 0; index < count; index++) {
            distances[index] =
                    ScalarKernels.computeQueryDistance(getPage(entryIds[index]), getOffset(entryIds[index]), 1, query);
        }
    }

    /** Java has no prefetch. A tight loop of loads overlaps their cache misses, and {@code scratch} keeps them alive. */
    private void prefetchSuffixes(int[] entryIds, int count, int[] scratch) {
        for (int index = 0; index < count; index++) {
            long[] page = getPage(entryIds[index]);
            int offset = getOffset(entryIds[index]);
            scratch[index] = (int) (page[offset] + page[offset + wordCount - 1]);
        }
    }

    private long[] getPage(int entryId) {
        return pages[entryId >>> PAGE_BITS];
    }

    private int getOffset(int entryId) {
        return (entryId & (PAGE_SIZE - 1)) * wordCount;
    }
}
