package com.worthwise.keyword;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.BitUtil;
import org.jspecify.annotations.Nullable;

/**
 * Maps the words of documents to the hashes of their terms, because {@link WordAnalyzer} costs many times as much as a lookup. All
 * workspaces share it, so it compares the bytes of a word and not a hash of them. Thread-safe.
 *
 * <p>A short word with one term is in a flat two-way table, where a lookup reads one cache line. Its entry is the first 8 bytes of the
 * word, the next 8, and a state: the term hash and a sequence number, which is odd during a write. Other words are immutable objects.
 * The two tables hold at most 4 MiB and 3 MiB.
 */
final class WordCache {
    private static final int MAX_FLAT_WORD_BYTES = 2 * Long.BYTES;
    private static final int SET_BITS = 16;
    private static final int LONGS_PER_ENTRY = 4;
    private static final int STATE_INDEX = 2;
    private static final int SEQUENCE_BITS = Long.SIZE - ChunkTerms.HASH_BITS;
    private static final long SEQUENCE_MASK = (1L << SEQUENCE_BITS) - 1;
    /** Most new words never recur, so only one in this many replaces the first entry of a full set. */
    private static final int FIRST_WAY_INTERVAL = 8;

    private static final int OBJECT_SLOT_BITS = 14;
    private static final int MAX_OBJECT_WORD_BYTES = 48;
    /** Five CJK characters have this many. NFKC can expand a word of the same size to 59 terms. */
    private static final int MAX_OBJECT_TERM_COUNT = 9;

    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final VarHandle ELEMENTS = MethodHandles.arrayElementVarHandle(long[].class);

    private final long[] entries = new long[(2 * LONGS_PER_ENTRY) << SET_BITS];
    private final @Nullable CachedWord[] objects = new CachedWord[1 << OBJECT_SLOT_BITS];

    interface HashVisitor {
        /** The term is one of the word from {@code start} to {@code end} of {@code text}. */
        void visitHash(long hash, byte[] text, int start, int end);
    }

    private static final class CachedWord {
        final byte[] word;
        final long[] hashes;

        CachedWord(byte[] word, long[] hashes) {
            this.word = word;
            this.hashes = hashes;
        }
    }

    void visitHashes(byte[] text, int start, int end, HashVisitor visitor) {
        // A word is not empty and has no zero byte, so these two identify a short one, and no unused entry matches.
        long head = packBytes(text, start, end);
        long tail = packBytes(text, start + Long.BYTES, end);
        long wordHash = (head + tail * MULTIPLIER) * MULTIPLIER;
        if (end - start <= MAX_FLAT_WORD_BYTES) {
            int first = getFirstEntry(wordHash);
            int entry = entries[first] == head && entries[first + 1] == tail ? first : first + LONGS_PER_ENTRY;
            long state = (long) ELEMENTS.getAcquire(entries, entry + STATE_INDEX);
            boolean matches = entries[entry] == head && entries[entry + 1] == tail;
            VarHandle.loadLoadFence();
            if (matches && (state & 1) == 0 && (long) ELEMENTS.getOpaque(entries, entry + STATE_INDEX) == state) {
                visitor.visitHash(state >>> SEQUENCE_BITS, text, start, end);
                return;
            }
        }
        for (long hash : findOrAnalyzeWord(text, start, end, wordHash)) {
            visitor.visitHash(hash, text, start, end);
        }
    }

    /** Returns the bytes of the words and hashes that are held as objects. */
    long countObjectBytes() {
        return Arrays.stream(objects)
                .mapToLong(cached -> cached == null ? 0 : cached.word.length + (long) Long.BYTES * cached.hashes.length)
                .sum();
    }

    private long[] findOrAnalyzeWord(byte[] text, int start, int end, long wordHash) {
        long lastBytes = packBytes(text, Math.max(start, end - Long.BYTES), end);
        int slot = (int) (((wordHash + lastBytes) * MULTIPLIER) >>> (Long.SIZE - OBJECT_SLOT_BITS));
        CachedWord cached = objects[slot];
        if (cached != null && Arrays.equals(cached.word, 0, cached.word.length, text, start, end)) {
            return cached.hashes;
        }
        List<byte[]> terms = WordAnalyzer.FOR_DOCUMENTS.listTerms(text, start, end);
        long[] hashes = new long[terms.size()];
        for (int index = 0; index < hashes.length; index++) {
            hashes[index] = ChunkTerms.hashTerm(terms.get(index));
        }
        if (hashes.length == 1 && end - start <= MAX_FLAT_WORD_BYTES) {
            putEntry(
                    getFirstEntry(wordHash),
                    packBytes(text, start, end),
                    packBytes(text, start + Long.BYTES, end),
                    hashes[0]);
        } else if (hashes.length <= MAX_OBJECT_TERM_COUNT && end - start <= MAX_OBJECT_WORD_BYTES) {
            objects[slot] = new CachedWord(Arrays.copyOfRange(text, start, end), hashes);
        }
        return hashes;
    }

    /** Does nothing if another thread is writing the entry. */
    private void putEntry(int first, long head, long tail, long termHash) {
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
    }

    private static int getFirstEntry(long wordHash) {
        return (int) (wordHash >>> (Long.SIZE - SET_BITS)) * 2 * LONGS_PER_ENTRY;
    }

    /** Returns up to eight bytes from {@code start}, little-endian, or 0 if that is not before {@code end}. */
    private static long packBytes(byte[] text, int start, int end) {
        if (start + Long.BYTES <= text.length) {
            // Two shifts avoid a branch for the distance 64.
            int halfBitCount = Math.min(Long.BYTES, Math.max(0, end - start)) * Byte.SIZE / 2;
            return (long) BitUtil.VH_LE_LONG.get(text, start) & ~(-1L << halfBitCount << halfBitCount);
        }
        long packed = 0;
        for (int index = end - 1; index >= start; index--) {
            packed = packed << Byte.SIZE | (text[index] & 0xFF);
        }
        return packed;
    }
}
