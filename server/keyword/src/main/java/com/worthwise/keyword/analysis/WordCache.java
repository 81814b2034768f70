package com.worthwise.keyword.analysis;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.List;

/**
 * Maps words that are not {@link PlainWords} to the hashes of their terms, because {@link WordAnalyzer} costs many times as much as a
 * lookup. All workspaces share it, so it compares the bytes of a word and not a hash of them. Thread-safe.
 *
 * <p>It is a flat table of under 2 MiB, so a lookup follows no reference, and the collector has nothing to trace.
 *
 * <pre>
 * entry = state | word, padded with zeros (40 bytes) | further term hashes (4 bytes each)
 * state = first term hash (32 bits) | term count (4 bits) | sequence number, which is odd during a write (28 bits)
 * </pre>
 */
final class WordCache {
    /** Five CJK characters have this many. NFKC can expand a word of the same size to 59 terms. */
    private static final int MAX_TERM_COUNT = 9;

    private static final int ENTRY_COUNT = 26_000;
    private static final int WORD_LONG_COUNT = 5;
    private static final int HASHES_INDEX = 1 + WORD_LONG_COUNT;
    private static final int LONGS_PER_ENTRY = HASHES_INDEX + MAX_TERM_COUNT / 2;
    private static final int SEQUENCE_BITS = 28;
    private static final long SEQUENCE_MASK = (1L << SEQUENCE_BITS) - 1;
    private static final Hasher64 HASHER = Hashing.komihash5_0();
    private static final VarHandle ELEMENTS = MethodHandles.arrayElementVarHandle(long[].class);

    private final long[] entries = new long[ENTRY_COUNT * LONGS_PER_ENTRY];
    private final TermSource source;

    interface TermSource {
        List<byte[]> listTerms(byte[] text, int start, int end);
    }

    WordCache() {
        this(WordAnalyzer.FOR_DOCUMENTS::listTerms);
    }

    WordCache(TermSource source) {
        this.source = source;
    }

    /** Replaces the content of {@code hashes} by the term hashes of the word from {@code start} to {@code end} of {@code text}. A word has no zero byte. */
    void listHashes(byte[] text, int start, int end, LongArrayList hashes) {
        boolean fits = end - start <= WORD_LONG_COUNT * Long.BYTES;
        int entry = (int) Math.unsignedMultiplyHigh(HASHER.hashBytesToLong(text, start, end - start), ENTRY_COUNT)
                * LONGS_PER_ENTRY;
        if (fits && readEntry(entry, text, start, end, hashes)) {
            return;
        }
        hashes.clear();
        for (byte[] term : source.listTerms(text, start, end)) {
            hashes.add(ChunkTerms.hashTerm(term));
        }
        if (fits && hashes.size() <= MAX_TERM_COUNT) {
            writeEntry(entry, text, start, end, hashes);
        }
    }

    /** Returns false if the entry has another word, or changed during the call. */
    private boolean readEntry(int entry, byte[] text, int start, int end, LongArrayList hashes) {
        long state = (long) ELEMENTS.getAcquire(entries, entry);
        for (int index = 0; index < WORD_LONG_COUNT; index++) {
            if (entries[entry + 1 + index] != loadWordPart(text, start + index * Long.BYTES, end)) {
                return false;
            }
        }
        hashes.clear();
        for (int index = 0, count = (int) state >>> SEQUENCE_BITS; index < count; index++) {
            long pair = index == 0 ? state : entries[entry + HASHES_INDEX + (index - 1) / 2];
            hashes.add(index % 2 == 0 ? pair >>> Integer.SIZE : Integer.toUnsignedLong((int) pair));
        }
        VarHandle.loadLoadFence();
        return (state & 1) == 0 && (long) ELEMENTS.getOpaque(entries, entry) == state;
    }

    /** It stores nothing if another thread is writing the entry. */
    private void writeEntry(int entry, byte[] text, int start, int end, LongArrayList hashes) {
        long state = (long) ELEMENTS.getOpaque(entries, entry);
        if ((state & 1) != 0 || !ELEMENTS.compareAndSet(entries, entry, state, state + 1)) {
            return;
        }
        for (int index = 0; index < WORD_LONG_COUNT; index++) {
            entries[entry + 1 + index] = loadWordPart(text, start + index * Long.BYTES, end);
        }
        for (int index = 1; index < hashes.size(); index += 2) {
            entries[entry + HASHES_INDEX + index / 2] =
                    hashes.getLong(index) | (index + 1 < hashes.size() ? hashes.getLong(index + 1) << Integer.SIZE : 0);
        }
        long firstHash = hashes.isEmpty() ? 0 : hashes.getLong(0);
        ELEMENTS.setRelease(
                entries,
                entry,
                firstHash << Integer.SIZE | (long) hashes.size() << SEQUENCE_BITS | ((state + 2) & SEQUENCE_MASK));
    }

    private static long loadWordPart(byte[] text, int offset, int end) {
        return offset >= end ? 0 : PlainWords.keepBytes(Bytes.loadPadded(text, offset), end - offset);
    }
}
