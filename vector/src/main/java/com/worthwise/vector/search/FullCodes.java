package com.worthwise.vector.search;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The values of the vector table by entry ID. The lock of their {@link WorkspaceIndex} guards them. */
final class FullCodes {
    private static final int CACHE_LINE_BYTES = 64;

    private byte[] @Nullable [] values = {};

    /** False while older vectors are still being read from the database. */
    volatile boolean complete;

    @SuppressWarnings("unused") // The write keeps the compiler from removing the reads of prefetchValues.
    private int prefetchSum;

    byte @Nullable [] getValue(int entryId) {
        return entryId < values.length ? values[entryId] : null;
    }

    /** Reads a byte of each cache line, so that the misses of several values overlap. Java has no prefetch. */
    void prefetchValues(int[] entryIds, int startRank, int endRank) {
        int sum = 0;
        int length = Objects.requireNonNull(values[entryIds[startRank]]).length;
        for (int offset = 0; offset < length; offset += CACHE_LINE_BYTES) {
            for (int rank = startRank; rank < endRank; rank++) {
                sum += Objects.requireNonNull(values[entryIds[rank]])[offset];
            }
        }
        prefetchSum = sum;
    }

    void setValue(int entryId, byte @Nullable [] value) {
        if (entryId >= values.length) {
            values = Arrays.copyOf(values, entryId + entryId / 4 + 16);
        }
        values[entryId] = value;
    }
}
