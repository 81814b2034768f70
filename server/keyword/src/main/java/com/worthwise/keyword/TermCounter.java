package com.worthwise.keyword;

import java.util.Arrays;
import org.apache.lucene.util.BitUtil;

/** Counts the term hashes of one chunk, and encodes them as {@link ChunkTerms}. For use by one thread. */
final class TermCounter {
    private static final int INITIAL_CAPACITY = 128;
    /** A sparse table has few collisions, each of which is a mispredicted branch. */
    private static final int SLOTS_PER_TERM = 8;

    /** Each term is its hash and its frequency, as {@link ChunkTerms#getTerm} returns it. Index 0 is unused. */
    private long[] terms = new long[INITIAL_CAPACITY];
    /** An open-addressing table of indexes of {@link #terms}. */
    private char[] slots = new char[INITIAL_CAPACITY * SLOTS_PER_TERM];

    private int termCount;
    private int length;

    void addTerm(long hash, int frequency) {
        length += frequency;
        int slot = findSlot(hash);
        int index = slots[slot];
        if (index != 0) {
            terms[index] += Math.min(frequency, ChunkTerms.MAX_FREQUENCY - ChunkTerms.getFrequency(terms[index]));
            return;
        }
        // The limits of chunks and titles keep their terms far below this.
        if (termCount == Character.MAX_VALUE) {
            throw new IllegalArgumentException("a chunk has more than " + termCount + " distinct terms");
        }
        slots[slot] = (char) ++termCount;
        terms[termCount] = hash << Byte.SIZE | frequency;
        if (termCount + 1 == terms.length) {
            growTables();
        }
    }

    byte[] encodeTerms() {
        byte[] bytes = new byte[ChunkTerms.HEADER_BYTES + termCount * ChunkTerms.TERM_BYTES];
        // Each write also clears the two bytes before its term, which the next one then sets.
        for (int index = termCount; index > 0; index--) {
            BitUtil.VH_LE_LONG.set(bytes, (index - 1) * ChunkTerms.TERM_BYTES, terms[index] << Character.SIZE);
        }
        BitUtil.VH_LE_SHORT.set(bytes, 0, (short) Math.min(length, ChunkTerms.MAX_LENGTH));
        return bytes;
    }

    private int findSlot(long hash) {
        int slot = (int) hash & (slots.length - 1);
        while (slots[slot] != 0 && ChunkTerms.getHash(terms[slots[slot]]) != hash) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }

    private void growTables() {
        terms = Arrays.copyOf(terms, 2 * terms.length);
        slots = new char[terms.length * SLOTS_PER_TERM];
        for (int index = 1; index <= termCount; index++) {
            slots[findSlot(ChunkTerms.getHash(terms[index]))] = (char) index;
        }
    }
}
