package com.worthwise.keyword.analysis;

import java.util.List;

/**
 * Hashes the term of a <em>plain</em> word without an allocation, and mostly without a cache. Such a word has at most 16 ASCII letters and digits, and no
 * capital after its first character. It is passed as two little-endian numbers, {@code head} and {@code tail}, padded with zeros.
 */
final class PlainWords {
    static final int MAX_WORD_BYTES = 2 * Long.BYTES;

    private static final long EACH_BYTE = 0x0101010101010101L;
    private static final long HIGH_BITS = EACH_BYTE << 7;
    private static final int LOWER_CASE_BIT = 0x20;
    private static final int ENDING_LENGTH = 3;
    private static final int LETTER_BITS = 5;
    /** Every suffix in the rules of Porter's stemmer ends with one of these, so it leaves all other words as they are. */
    private static final List<String> STEMMED_ENDINGS = List.of(
            "s", "e", "y", "ed", "ing", "ll", "al", "nci", "er", "bli", "lli", "tli", "eli", "sli", "ion", "tor", "ism",
            "iti", "ogi", "ful", "ic", "ant", "ent", "ou");
    /** A bit for each result of {@link #encodeEnding}. */
    private static final long[] STEMMED_ENDING_BITS = markStemmedEndings();

    static final StemCache STEMS = new StemCache();

    private PlainWords() {}

    /** Returns the number of leading characters that can form a plain word. The first one must be in lower case already. */
    static int countPlainBytes(long head, long tail) {
        int headCount = Long.numberOfTrailingZeros(markOtherBytes(head)) >>> 3;
        int tailCount = Long.numberOfTrailingZeros(markOtherBytes(tail)) >>> 3;
        // A branch on the length of a word would often be mispredicted.
        return headCount + (tailCount & -(headCount >>> 3));
    }

    /** Converts the first character of {@code head}, which is a letter, a digit or not ASCII, to lower case. */
    static long lowerFirstByte(long head) {
        return head | LOWER_CASE_BIT;
    }

    /** Returns false only if the word is its own term. It has {@code length} bytes, and ends before {@code end} of {@code text}. */
    static boolean mayChangeByStemming(int length, byte[] text, int end) {
        int ending = end < ENDING_LENGTH ? 0 : encodeEnding(text[end - 3], text[end - 2], text[end - 1]);
        // The stemmer leaves words of one or two letters alone.
        return (STEMMED_ENDING_BITS[ending >>> 6] >>> ending & (ENDING_LENGTH - 1 - length) >>> 31) != 0;
    }

    static long keepBytes(long bytes, int count) {
        // Two shifts avoid a branch for the distance 64.
        int halfBitCount = Math.min(Long.BYTES, Math.max(0, count)) * Byte.SIZE / 2;
        return bytes & ~(-1L << halfBitCount << halfBitCount);
    }

    /** Sets the high bit of each byte that is neither a lower-case letter nor a digit. */
    private static long markOtherBytes(long bytes) {
        long lowBits = bytes & ~HIGH_BITS;
        long letters = (lowBits + (0x80 - 'a') * EACH_BYTE) & ~(lowBits + (0x7F - 'z') * EACH_BYTE);
        long digits = (lowBits + (0x80 - '0') * EACH_BYTE) & ~(lowBits + (0x7F - '9') * EACH_BYTE);
        return (~(letters | digits) | bytes) & HIGH_BITS;
    }

    /** It ignores letter case, and a digit equals some letter, which only costs a call of the stemmer. */
    private static int encodeEnding(int first, int second, int third) {
        int mask = (1 << LETTER_BITS) - 1;
        return (first & mask) << (2 * LETTER_BITS) | (second & mask) << LETTER_BITS | (third & mask);
    }

    private static long[] markStemmedEndings() {
        long[] bits = new long[(1 << (ENDING_LENGTH * LETTER_BITS)) / Long.SIZE];
        for (String ending : STEMMED_ENDINGS) {
            String padded = " ".repeat(ENDING_LENGTH - ending.length()) + ending;
            int step = 1 << (ending.length() * LETTER_BITS);
            for (int code = encodeEnding(padded.charAt(0), padded.charAt(1), padded.charAt(2));
                    code < bits.length * Long.SIZE;
                    code += step) {
                bits[code >>> 6] |= 1L << code;
            }
        }
        return bits;
    }
}
