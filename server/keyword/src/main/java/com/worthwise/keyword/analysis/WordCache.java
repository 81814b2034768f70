package com.worthwise.keyword.analysis;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Maps words that are not {@link PlainWords} to the hashes of their terms, because {@link WordAnalyzer} costs many times as much as a
 * lookup. All workspaces share it, so it compares the bytes of a word and not a hash of them. It holds at most 6 MiB. Thread-safe.
 */
final class WordCache {
    private static final int SLOT_BITS = 15;
    private static final int MAX_WORD_BYTES = 48;
    /** Five CJK characters have this many. NFKC can expand a word of the same size to 59 terms. */
    private static final int MAX_TERM_COUNT = 9;

    private static final Hasher64 HASHER = Hashing.komihash5_0();

    private final @Nullable CachedWord[] slots = new CachedWord[1 << SLOT_BITS];

    /** Its fields are final, so threads can share it without synchronization. */
    private static final class CachedWord {
        final byte[] word;
        final long[] hashes;

        CachedWord(byte[] word, long[] hashes) {
            this.word = word;
            this.hashes = hashes;
        }
    }

    /** Returns the term hashes of the word from {@code start} to {@code end} of {@code text}, which the caller must not modify. */
    long[] listHashes(byte[] text, int start, int end) {
        int slot = (int) (HASHER.hashBytesToLong(text, start, end - start) >>> (Long.SIZE - SLOT_BITS));
        CachedWord cached = slots[slot];
        if (cached != null && Arrays.equals(cached.word, 0, cached.word.length, text, start, end)) {
            return cached.hashes;
        }
        List<byte[]> terms = WordAnalyzer.FOR_DOCUMENTS.listTerms(text, start, end);
        long[] hashes = new long[terms.size()];
        for (int index = 0; index < hashes.length; index++) {
            hashes[index] = ChunkTerms.hashTerm(terms.get(index));
        }
        if (hashes.length <= MAX_TERM_COUNT && end - start <= MAX_WORD_BYTES) {
            slots[slot] = new CachedWord(Arrays.copyOfRange(text, start, end), hashes);
        }
        return hashes;
    }

    /** Returns the bytes of the cached words and hashes. */
    long countObjectBytes() {
        return Arrays.stream(slots)
                .mapToLong(cached -> cached == null ? 0 : cached.word.length + (long) Long.BYTES * cached.hashes.length)
                .sum();
    }
}
