package com.worthwise.extent;

import com.worthwise.protocol.text.ChunkHash;
import java.nio.ByteBuffer;

/** Uniformly distributed hashes in ascending unsigned order. */
final class SortedHashes {
    private static final int FIRST_STEP = 8;

    private SortedHashes() {}

    /**
     * Returns the index of the first of the {@code count} hashes at {@code offset} that is not below {@code hash}. It starts
     * at the interpolated index, which takes fewer cache misses than bisection.
     */
    static int findHash(ByteBuffer bytes, int offset, int count, long hash) {
        int low = 0;
        int high = count;
        if (count > FIRST_STEP) {
            long first = getHash(bytes, offset, 0) >>> 1;
            double share =
                    (double) ((hash >>> 1) - first) / (double) ((getHash(bytes, offset, count - 1) >>> 1) - first);
            low = Math.clamp((long) (share * count), 0, count);
            high = low;
            for (int step = FIRST_STEP; low > 0 && !isBelow(getHash(bytes, offset, low - 1), hash); step *= 2) {
                high = low - 1;
                low = Math.max(0, low - step);
            }
            for (int step = FIRST_STEP; high < count && isBelow(getHash(bytes, offset, high), hash); step *= 2) {
                low = high + 1;
                high = Math.min(count, high + step);
            }
        }
        for (int size = high - low; size > 0; size /= 2) {
            low += isBelow(getHash(bytes, offset, low + (size - 1) / 2), hash) ? (size + 1) / 2 : 0;
        }
        return low;
    }

    /** Returns the index of the first of the {@code count} chunk hashes at {@code offset} that is not below {@code high} and {@code low}. */
    static int findChunkHash(ByteBuffer bytes, int offset, int count, long high, long low) {
        int start = 0;
        for (int size = count; size > 0; size /= 2) {
            int middleOffset = offset + (start + (size - 1) / 2) * ChunkHash.BYTES;
            long middle = bytes.getLong(middleOffset);
            boolean below =
                    middle == high ? isBelow(bytes.getLong(middleOffset + Long.BYTES), low) : isBelow(middle, high);
            start += below ? (size + 1) / 2 : 0;
        }
        return start;
    }

    static boolean containsChunkHash(ByteBuffer bytes, int offset, int count, long high, long low) {
        int found = findChunkHash(bytes, offset, count, high, low);
        int foundOffset = offset + found * ChunkHash.BYTES;
        return found < count && bytes.getLong(foundOffset) == high && bytes.getLong(foundOffset + Long.BYTES) == low;
    }

    private static long getHash(ByteBuffer bytes, int offset, int index) {
        return bytes.getLong(offset + index * Long.BYTES);
    }

    private static boolean isBelow(long left, long right) {
        return Long.compareUnsigned(left, right) < 0;
    }
}
