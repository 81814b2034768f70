package com.worthwise.keyword;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;

/** The temporary memory of one {@link TermSearch}, which later searches reuse. What does not fit is allocated. For one thread at a time. */
public final class SearchBuffers {
    private static final int POSTING_COUNT = 16 << 10;
    private static final int ENCODED_BYTES = 48 << 10;
    private static final int POOL_KEY_COUNT = 2 << 10;

    private static final int MAX_RETAINED_SCAN_BYTES = 160 << 10;

    /** With the score window and the copy of a group of terms. */
    private static final int HEAP_BYTES = 424 << 10;

    final TermPage termPage = new TermPage();
    final long[] poolKeys;

    private final long[] postings;
    private final byte[] encodedBytes;
    private final boolean pooled;
    private int usedPostingCount;
    private int usedEncodedBytes;
    private ScoreWindow window = new ScoreWindow(0);
    private final List<byte[]> scanBytes = new ArrayList<>();

    /** Keeps idle buffers. Thread-safe. */
    public static final class Pool {
        /** The most recently used come first, because they are most likely in the processor's cache. */
        private final Deque<SearchBuffers> idleBuffers = new ArrayDeque<>();

        private long uncreatedCount;

        public Pool(long capacityBytes) {
            uncreatedCount = capacityBytes / HEAP_BYTES;
        }

        /** While all buffers are in use, the result is empty. */
        public synchronized SearchBuffers takeBuffers() {
            SearchBuffers idle = idleBuffers.pollFirst();
            return idle != null ? idle : new SearchBuffers(uncreatedCount-- > 0);
        }

        public synchronized void releaseBuffers(SearchBuffers buffers) {
            if (buffers.pooled) {
                buffers.clearBuffers();
                idleBuffers.addFirst(buffers);
            }
        }
    }

    SearchBuffers(boolean pooled) {
        this.pooled = pooled;
        postings = new long[pooled ? POSTING_COUNT : 0];
        encodedBytes = new byte[pooled ? ENCODED_BYTES : 0];
        poolKeys = new long[pooled ? POOL_KEY_COUNT : 64];
    }

    /** Returns an empty list with room for {@code capacity} postings. */
    Postings allocatePostings(int capacity) {
        if (capacity > postings.length - usedPostingCount) {
            return new Postings(new long[capacity], 0);
        }
        usedPostingCount += capacity;
        return new Postings(postings, usedPostingCount - capacity);
    }

    int markPostings() {
        return usedPostingCount;
    }

    /** Invalidates the lists that were allocated after {@link #markPostings} returned {@code mark}. */
    void releasePostings(int mark) {
        usedPostingCount = mark;
    }

    /** Returns a reader of a copy of {@code sizeBytes} from {@code start} of {@code bytes}. */
    BitReader copyBytes(byte[] bytes, int start, int sizeBytes) {
        BitReader reader = new BitReader();
        boolean fits = sizeBytes <= encodedBytes.length - usedEncodedBytes;
        int offset = fits ? usedEncodedBytes : 0;
        reader.bytes = fits ? encodedBytes : new byte[sizeBytes];
        reader.bitOffset = offset * Byte.SIZE;
        usedEncodedBytes += fits ? sizeBytes : 0;
        System.arraycopy(bytes, start, reader.bytes, offset, sizeBytes);
        return reader;
    }

    /** Returns a window for a source of {@code chunkCount}, which replaces the previous result. */
    ScoreWindow getWindow(int chunkCount) {
        int size = Math.min(chunkCount, ListPage.WINDOW_SIZE);
        window = window.margins.length < size ? new ScoreWindow(pooled ? ListPage.WINDOW_SIZE : size) : window;
        window.setSize(size);
        return window;
    }

    /** Returns an array of at least {@code sizeBytes} for the list at {@code scanIndex} of a scan, which replaces the previous result for that. */
    byte[] getScanBytes(int scanIndex, int sizeBytes) {
        while (scanBytes.size() <= scanIndex) {
            scanBytes.add(new byte[0]);
        }
        scanBytes.set(scanIndex, ArrayUtil.growNoCopy(scanBytes.get(scanIndex), sizeBytes));
        return scanBytes.get(scanIndex);
    }

    private void clearBuffers() {
        usedPostingCount = 0;
        usedEncodedBytes = 0;
        termPage.closePage();
        int keptCount = 0;
        for (int keptBytes = 0;
                keptCount < scanBytes.size() && keptBytes + scanBytes.get(keptCount).length <= MAX_RETAINED_SCAN_BYTES;
                keptCount++) {
            keptBytes += scanBytes.get(keptCount).length;
        }
        while (scanBytes.size() > keptCount) {
            scanBytes.removeLast();
        }
    }
}
