package com.worthwise.keyword;

import java.util.Arrays;
import org.apache.lucene.util.BitUtil;

/** Counts the term hashes of one chunk, and encodes them as {@link ChunkTerms}. For use by one thread. */
final class TermCounter {
    private static final int INITIAL_CAPACITY = 128;
    /** A sparse table has few collisions, each of which is a mispredicted branch. */
    private static final int SLOTS_PER_TERM = 8;

    /** Each term is its hash and its frequency, as {@link ChunkTerms#getTerm} returns it. Index 0, which empty slots have, holds the term being looked up. */
    private long[] terms = new long[INITIAL_CAPACITY];
    /** An open-addressing table of indexes of {@link #terms}. */
    private char[] slots = new char[INITIAL_CAPACITY * SLOTS_PER_TERM];

    private int termCount;
    private int length;

    /** Counts each occurrence of a term in {@code text} as {@code weight} occurrences. */
    void addText(byte[] text, int weight) {
        TextAnalyzer.visitHashes(text, (hash, _, _, _) -> {
            addTerm(hash, weight);
            return true;
        });
    }

    private void addTerm(long hash, int frequency) {
        length += frequency;
        int slot = findSlot(hash);
        // Half of the terms of a text are new, so a branch on that would often be mispredicted.
        int index = slots[slot];
        int newFlag = (index - 1) >>> (Integer.SIZE - 1);
        long term = terms[index];
        termCount += newFlag;
        index |= termCount & -newFlag;
        slots[slot] = (char) index;
        terms[index] = term + Math.min(frequency, ChunkTerms.MAX_FREQUENCY - ChunkTerms.getFrequency(term));
        if (termCount + 1 == terms.length) {
            growTables();
        }
    }

    byte[] encodeTerms() {
        byte[] bytes = new byte[ChunkTerms.HEADER_BYTES + termCount * ChunkTerms.TERM_BYTES];
        for (int index = 0; index < termCount; index++) {
            int offset = ChunkTerms.HEADER_BYTES + index * ChunkTerms.TERM_BYTES;
            bytes[offset] = (byte) ChunkTerms.getFrequency(terms[index + 1]);
            BitUtil.VH_LE_INT.set(bytes, offset + 1, (int) ChunkTerms.getHash(terms[index + 1]));
        }
        BitUtil.VH_LE_SHORT.set(bytes, 0, (short) Math.min(length, ChunkTerms.MAX_LENGTH));
        return bytes;
    }

    private int findSlot(long hash) {
        int slot = (int) hash & (slots.length - 1);
        terms[0] = hash << Byte.SIZE;
        while (ChunkTerms.getHash(terms[slots[slot]]) != hash) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }

    private void growTables() {
        // The limits of chunks and titles keep their terms far below this.
        if (termCount == Character.MAX_VALUE) {
            throw new IllegalArgumentException("a chunk has " + termCount + " distinct terms or more");
        }
        terms = Arrays.copyOf(terms, 2 * terms.length);
        slots = new char[terms.length * SLOTS_PER_TERM];
        for (int index = 1; index <= termCount; index++) {
            slots[findSlot(ChunkTerms.getHash(terms[index]))] = (char) index;
        }
    }
}
