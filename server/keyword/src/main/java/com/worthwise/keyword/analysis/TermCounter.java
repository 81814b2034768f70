package com.worthwise.keyword.analysis;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.lucene.util.BitUtil;

/** Counts the term hashes of one chunk, and encodes them as {@link ChunkTerms}. For use by one thread. */
final class TermCounter implements TextAnalyzer.HashVisitor {
    private static final int INITIAL_CAPACITY = 128;
    private static final int MAX_RETAINED_CAPACITY = 256;
    private static final int BATCH_SIZE = 128;
    private static final ThreadLocal<TermCounter> INSTANCES = ThreadLocal.withInitial(TermCounter::new);
    /** A sparse table has few collisions, each of which is a mispredicted branch. */
    private static final int SLOTS_PER_TERM = 8;

    /** Each term is its hash and its frequency, as {@link ChunkTerms#getTerm} returns it. Index 0, which empty slots have, holds the term being looked up. */
    private long[] terms = new long[INITIAL_CAPACITY];
    /** An open-addressing table of indexes of {@link #terms}. */
    private char[] slots = new char[INITIAL_CAPACITY * SLOTS_PER_TERM];

    // The occurrences that are not counted yet, and the indexes, heads and tails of those that wait for the StemCache.
    private final long[] pendingHashes = new long[BATCH_SIZE];
    private final byte[] stemmedIndexes = new byte[BATCH_SIZE];

    /** The last element takes the result of the prefetch. */
    private final long[] stemmedWords = new long[2 * BATCH_SIZE + 1];

    private int pendingCount;
    private int stemmedCount;
    private int termCount;
    private int length;

    private TermCounter() {}

    /** Returns the empty counter of this thread, which is valid until the next call. */
    static TermCounter takeCounter() {
        TermCounter counter = INSTANCES.get();
        if (counter.terms.length > MAX_RETAINED_CAPACITY) {
            counter = new TermCounter();
            INSTANCES.set(counter);
        }
        Arrays.fill(counter.slots, (char) 0);
        counter.termCount = 0;
        counter.length = 0;
        counter.pendingCount = 0;
        counter.stemmedCount = 0;
        return counter;
    }

    /** Counts the terms of a chunk's {@code text}. It must precede {@link #addTerms}. */
    void addText(byte[] text, Analysis analysis) {
        TextAnalyzer.visitHashes(text, analysis, this);
        addPendingWords();
    }

    @Override
    public boolean visitHash(long hash, byte[] text, int start, int end) {
        pendingHashes[pendingCount++] = hash;
        if (pendingCount == BATCH_SIZE) {
            addPendingWords();
        }
        return true;
    }

    @Override
    public boolean visitDerivedHash(long hash, byte[] text, int start, int end) {
        // It does not count for the length.
        length--;
        return visitHash(hash, text, start, end);
    }

    @Override
    public boolean visitStemmedWord(long head, long tail, byte[] text, int start, int end) {
        stemmedWords[2 * stemmedCount] = head;
        stemmedWords[2 * stemmedCount + 1] = tail;
        stemmedIndexes[stemmedCount++] = (byte) pendingCount;
        return visitHash(0, text, start, end);
    }

    private void addPendingWords() {
        stemmedWords[2 * BATCH_SIZE] = PlainWords.STEMS.prefetchSets(stemmedWords, 2 * stemmedCount);
        for (int index = 0; index < stemmedCount; index++) {
            pendingHashes[stemmedIndexes[index]] =
                    PlainWords.STEMS.hashStem(stemmedWords[2 * index], stemmedWords[2 * index + 1]);
        }
        for (int position = 0; position < pendingCount; position++) {
            int index = findOrAddTerm(pendingHashes[position]);
            terms[index] += ChunkTerms.getFrequency(terms[index]) < ChunkTerms.MAX_TEXT_FREQUENCY ? 1 : 0;
        }
        length += pendingCount;
        pendingCount = 0;
        stemmedCount = 0;
    }

    /** Counts each occurrence of a term in {@code title} as {@code weight} occurrences, which do not add to the length. */
    void addTitle(byte[] title, Analysis analysis, int weight) {
        LongArrayList hashes = new LongArrayList();
        TextAnalyzer.visitHashes(title, analysis, (hash, _, _, _) -> hashes.add(hash));
        for (int position = 0; position < hashes.size(); position++) {
            int index = findOrAddTerm(hashes.getLong(position));
            terms[index] += Math.min(weight, ChunkTerms.MAX_TITLE_FREQUENCY - ChunkTerms.getFrequency(terms[index]));
        }
    }

    /** Adds {@link ChunkTerms}, or subtracts them if {@code sign} is -1. Frequencies wrap around, so they can be signed. */
    void addTerms(ByteBuffer addedTerms, int sign) {
        length += sign * ChunkTerms.getLength(addedTerms);
        for (int position = 0, count = ChunkTerms.getTermCount(addedTerms); position < count; position++) {
            long term = ChunkTerms.getTerm(addedTerms, position);
            int index = findOrAddTerm(ChunkTerms.getHash(term));
            terms[index] = (term & ~0xFF) | ((terms[index] + sign * term) & 0xFF);
        }
    }

    /** Returns the index of the term in {@link #terms}. */
    private int findOrAddTerm(long hash) {
        int slot = findSlot(hash);
        // Half of the terms of a text are new, so a branch on that would often be mispredicted.
        int index = slots[slot];
        int newFlag = (index - 1) >>> (Integer.SIZE - 1);
        long term = terms[index];
        termCount += newFlag;
        index |= termCount & -newFlag;
        slots[slot] = (char) index;
        terms[index] = term;
        if (termCount + 1 == terms.length) {
            growTables();
        }
        return index;
    }

    /** Omits the terms whose frequency is 0. */
    byte[] encodeTerms() {
        byte[] bytes = new byte[ChunkTerms.HEADER_BYTES + termCount * ChunkTerms.TERM_BYTES];
        int offset = ChunkTerms.HEADER_BYTES;
        for (int index = 1; index <= termCount; index++) {
            bytes[offset] = (byte) ChunkTerms.getFrequency(terms[index]);
            BitUtil.VH_LE_INT.set(bytes, offset + 1, (int) ChunkTerms.getHash(terms[index]));
            offset += bytes[offset] == 0 ? 0 : ChunkTerms.TERM_BYTES;
        }
        BitUtil.VH_LE_SHORT.set(bytes, 0, (short) Math.min(length, ChunkTerms.MAX_LENGTH));
        return offset == bytes.length ? bytes : Arrays.copyOf(bytes, offset);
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
