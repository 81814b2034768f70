package com.worthwise.keyword.analysis;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * Maps the {@link PlainWords} that the stemmer can change to the hashes of their terms. All workspaces share it, so it compares the bytes
 * of a word and not a hash of them. Thread-safe.
 *
 * <p>It is a flat two-way table of 1 MiB, where a lookup reads one cache line. An entry is the head of a word, its tail, and a state: the
 * term hash and a sequence number, which is odd during a write.
 */
final class StemCache {
    private static final int SET_BITS = 14;
    private static final int LONGS_PER_ENTRY = 4;
    private static final int STATE_INDEX = 2;
    private static final int SEQUENCE_BITS = Long.SIZE - ChunkTerms.HASH_BITS;
    private static final long SEQUENCE_MASK = (1L << SEQUENCE_BITS) - 1;
    /** Most new words never recur, so only one in this many replaces the first entry of a full set. */
    private static final int FIRST_WAY_INTERVAL = 8;

    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final VarHandle ELEMENTS = MethodHandles.arrayElementVarHandle(long[].class);

    private final long[] entries = new long[(2 * LONGS_PER_ENTRY) << SET_BITS];

    /** {@code head} is not 0, so no unused entry matches. */
    long hashStem(long head, long tail) {
        int first = findSet(head, tail);
        int entry = entries[first] == head && entries[first + 1] == tail ? first : first + LONGS_PER_ENTRY;
        long state = (long) ELEMENTS.getAcquire(entries, entry + STATE_INDEX);
        boolean matches = entries[entry] == head && entries[entry + 1] == tail;
        VarHandle.loadLoadFence();
        return matches && (state & 1) == 0 && (long) ELEMENTS.getOpaque(entries, entry + STATE_INDEX) == state
                ? state >>> SEQUENCE_BITS
                : addEntry(first, head, tail);
    }

    /**
     * Loads the sets of the first {@code longCount} of {@code words}, which are heads and tails. No load waits for another, so their cache
     * misses overlap. The caller must store the result, or the compiler would omit the loads.
     */
    long prefetchSets(long[] words, int longCount) {
        long sum = 0;
        for (int index = 0; index < longCount; index += 2) {
            int first = findSet(words[index], words[index + 1]);
            // An array is not aligned to cache lines.
            sum += entries[first] + entries[first + LONGS_PER_ENTRY + STATE_INDEX];
        }
        return sum;
    }

    private static int findSet(long head, long tail) {
        return (int) (((head + tail * MULTIPLIER) * MULTIPLIER) >>> (Long.SIZE - SET_BITS)) * 2 * LONGS_PER_ENTRY;
    }

    /** Returns the term hash. It stores nothing if another thread is writing the entry. */
    private long addEntry(int first, long head, long tail) {
        long termHash = AsciiAnalyzer.getInstance().hashStem(head, tail);
        long secondState = entries[first + LONGS_PER_ENTRY + STATE_INDEX];
        boolean replacesFirst = entries[first] == 0 || (termHash + secondState / 2) % FIRST_WAY_INTERVAL == 0;
        int entry = replacesFirst ? first : first + LONGS_PER_ENTRY;
        long state = (long) ELEMENTS.getOpaque(entries, entry + STATE_INDEX);
        if ((state & 1) == 0 && ELEMENTS.compareAndSet(entries, entry + STATE_INDEX, state, state + 1)) {
            entries[entry] = head;
            entries[entry + 1] = tail;
            ELEMENTS.setRelease(
                    entries, entry + STATE_INDEX, termHash << SEQUENCE_BITS | ((state + 2) & SEQUENCE_MASK));
        }
        return termHash;
    }
}
