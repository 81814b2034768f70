package com.worthwise.keyword;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.List;

/**
 * Rejects most plain words that cannot yield a term of one query, by their first three letters, which is several times cheaper
 * than analyzing them. It relies on the stemmer changing at most the last two letters of a stem, and never the first. Immutable.
 */
final class PrefixFilter {
    private static final int PREFIX_LENGTH = 3;
    private static final int LETTER_BITS = 5;
    private static final int MAX_CHANGED_LETTER_COUNT = 2;

    private final BitSet prefixes = new BitSet(1 << (PREFIX_LENGTH * LETTER_BITS));

    PrefixFilter(List<ByteString> terms) {
        for (ByteString term : terms) {
            int length = Math.min(term.size(), Math.clamp(term.size() - MAX_CHANGED_LETTER_COUNT, 1, PREFIX_LENGTH));
            int firstPrefix = encodePrefix(term.toByteArray(), 0, length);
            prefixes.set(firstPrefix, firstPrefix + (1 << ((PREFIX_LENGTH - length) * LETTER_BITS)));
        }
    }

    /** The word must consist of ASCII letters. */
    boolean mayMatchWord(byte[] text, int start, int end) {
        return prefixes.get(encodePrefix(text, start, end));
    }

    private static int encodePrefix(byte[] text, int start, int end) {
        int prefix = 0;
        for (int index = start; index < start + PREFIX_LENGTH; index++) {
            prefix = prefix << LETTER_BITS | (index < end ? text[index] & ((1 << LETTER_BITS) - 1) : 0);
        }
        return prefix;
    }
}
