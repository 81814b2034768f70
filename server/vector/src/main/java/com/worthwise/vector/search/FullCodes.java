package com.worthwise.vector.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The values of the vector table by entry ID. The lock of their {@link WorkspaceIndex} guards them.
 *
 * <p>Values are packed into pages and overwritten in place, so the garbage collector has no object to trace or copy for
 * each.
 */
final class FullCodes {
    private static final int CACHE_LINE_BYTES = 64;
    private static final int VALUES_PER_PAGE = 64;

    private final List<byte[]> pages = new ArrayList<>();
    private final BitSet writtenEntryIds = new BitSet();

    /** The size of the longest value. Shorter ones are padded with zeros. */
    private int valueBytes;

    /** False while older vectors are still being read from the database. */
    volatile boolean complete;

    @SuppressWarnings("unused") // The write keeps the compiler from removing the reads of prefetchValues.
    private int prefetchSum;

    FullCodes(int valueBytes) {
        this.valueBytes = valueBytes;
        // The first page grows on demand, because most workspaces do not fill it.
        pages.add(new byte[0]);
    }

    /** Returns the array that holds the value of {@code entryId} at {@link #getOffset}. */
    byte[] getPage(int entryId) {
        return pages.get(entryId / VALUES_PER_PAGE);
    }

    int getOffset(int entryId) {
        return entryId % VALUES_PER_PAGE * valueBytes;
    }

    int getValueBytes() {
        return valueBytes;
    }

    boolean hasValue(int entryId) {
        return writtenEntryIds.get(entryId);
    }

    /** Reads a byte of each cache line, so that the misses of several values overlap. Java has no prefetch. */
    void prefetchValues(int[] entryIds, int startRank, int endRank) {
        int sum = 0;
        for (int rank = startRank; rank < endRank; rank++) {
            byte[] page = getPage(entryIds[rank]);
            int start = getOffset(entryIds[rank]);
            for (int offset = 0; offset < valueBytes; offset += CACHE_LINE_BYTES) {
                sum += page[start + offset];
            }
            sum += page[start + valueBytes - 1];
        }
        prefetchSum = sum;
    }

    void setValue(int entryId, byte[] value) {
        if (value.length > valueBytes) {
            widenValues(value.length);
        }
        int pageBytes = VALUES_PER_PAGE * valueBytes;
        while (pages.size() <= entryId / VALUES_PER_PAGE) {
            pages.add(new byte[pageBytes]);
        }
        int end = getOffset(entryId) + valueBytes;
        if (end > getPage(entryId).length) {
            pages.set(0, Arrays.copyOf(pages.getFirst(), Math.min(pageBytes, end + end / 8)));
        }
        System.arraycopy(value, 0, getPage(entryId), getOffset(entryId), value.length);
        Arrays.fill(getPage(entryId), getOffset(entryId) + value.length, end, (byte) 0);
        writtenEntryIds.set(entryId);
    }

    private void widenValues(int newValueBytes) {
        pages.replaceAll(page -> {
            byte[] widened = new byte[page.length / valueBytes * newValueBytes];
            for (int index = 0; index < page.length / valueBytes; index++) {
                System.arraycopy(page, index * valueBytes, widened, index * newValueBytes, valueBytes);
            }
            return widened;
        });
        valueBytes = newValueBytes;
    }
}
