package com.worthwise.keyword.analysis;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import org.apache.lucene.util.BitUtil;

/**
 * The forward format: the terms of one chunk and its title, in no particular order.
 *
 * <pre>
 * chunk terms = length of the text in terms (2 bytes) | term...
 * term        = frequency (1 byte) | term hash (4 bytes)
 * </pre>
 *
 * Numbers are little-endian. A length or frequency that does not fit is stored as the highest value that does.
 */
public final class ChunkTerms {
    public static final int HASH_BITS = 32;
    public static final int MAX_FREQUENCY = 255;
    /** The frequency of a term is the sum of that in the text and that in the title. Each has a limit, so the sum is never cut off. */
    static final int MAX_TITLE_FREQUENCY = 32;

    public static final int MAX_TEXT_FREQUENCY = MAX_FREQUENCY - MAX_TITLE_FREQUENCY;
    static final int MAX_LENGTH = Character.MAX_VALUE;
    public static final int HEADER_BYTES = Character.BYTES;
    public static final int TERM_BYTES = 5;

    private static final Hasher64 HASHER = Hashing.xxh3_64();

    private ChunkTerms() {}

    /** Returns a value that equals that of {@code TermRun.computeDigests} if a run has the same terms and length for the chunk. */
    public static long computeDigest(ByteBuffer terms) {
        long digest = getLength(terms);
        for (int index = 0, count = getTermCount(terms); index < count; index++) {
            long term = getTerm(terms, index);
            digest += digestTerm(getHash(term), getFrequency(term));
        }
        return digest;
    }

    public static long digestTerm(long hash, int frequency) {
        return (HashCommon.murmurHash3(hash) | 1) * frequency;
    }

    public static long hashTerm(byte[] term) {
        return term.length <= PlainWords.MAX_WORD_BYTES
                ? hashShortTerm(Bytes.loadPadded(term, 0), Bytes.loadPadded(term, Long.BYTES))
                : HASHER.hashBytesToLong(term) >>> (Long.SIZE - HASH_BITS);
    }

    /** The term has the form of {@link PlainWords}. A fixed size spares the hash function its branches. */
    static long hashShortTerm(long head, long tail) {
        return HASHER.hashLongLongToLong(head, tail) >>> (Long.SIZE - HASH_BITS);
    }

    public static int getLength(ByteBuffer terms) {
        return Bytes.getChar(terms, terms.position());
    }

    public static int getTermCount(ByteBuffer terms) {
        return (terms.remaining() - HEADER_BYTES) / TERM_BYTES;
    }

    /** Returns the argument of {@link #getHash} and {@link #getFrequency}. */
    public static long getTerm(ByteBuffer terms, int index) {
        int offset = terms.position() + HEADER_BYTES + index * TERM_BYTES;
        return Integer.toUnsignedLong(Bytes.getInt(terms, offset + 1)) << Byte.SIZE
                | Byte.toUnsignedInt(terms.get(offset));
    }

    /** Returns the array to which {@link #getFirstOffset} and {@link #getEndOffset} refer. */
    @SuppressWarnings("ByteBufferBackingArray") // Those offsets include that of the array.
    public static byte[] getArray(ByteBuffer terms) {
        return terms.array();
    }

    public static int getFirstOffset(ByteBuffer terms) {
        return terms.arrayOffset() + terms.position() + HEADER_BYTES;
    }

    public static int getEndOffset(ByteBuffer terms) {
        return terms.arrayOffset() + terms.limit();
    }

    /** Returns the hash of the term that starts at {@code offset}. */
    public static long readHash(ByteBuffer bytes, int offset) {
        return Integer.toUnsignedLong(Bytes.getInt(bytes, offset + 1));
    }

    /** Like {@link #readHash(ByteBuffer, int)}, without the checks of a buffer. */
    public static long readHash(byte[] bytes, int offset) {
        return Integer.toUnsignedLong((int) BitUtil.VH_LE_INT.get(bytes, offset + 1));
    }

    /** Returns the frequency of the term that starts at {@code offset}. */
    public static int readFrequency(byte[] bytes, int offset) {
        return Byte.toUnsignedInt(bytes[offset]);
    }

    public static long getHash(long term) {
        return term >>> Byte.SIZE;
    }

    public static int getFrequency(long term) {
        return (int) term & MAX_FREQUENCY;
    }
}
