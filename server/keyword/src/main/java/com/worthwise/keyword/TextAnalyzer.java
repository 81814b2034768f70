package com.worthwise.keyword;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.EncodedData;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.BitUtil;
import org.jspecify.annotations.Nullable;

/**
 * Divides UTF-8 text into words at ASCII spaces and punctuation, and passes them to a {@link WordAnalyzer}. Its filters cost
 * many times as much as a lookup, so the terms of recent short words are cached. Thread-safe.
 */
final class TextAnalyzer {
    private static final int MAX_CACHED_WORD_BYTES = 2 * Long.BYTES;
    /** Five CJK characters have this many. NFKC can expand a word of the same size to 59 terms. */
    private static final int MAX_CACHED_TERM_COUNT = 9;

    /**
     * The caches are two-way set-associative. Entries are immutable, so a race only loses one. A cached term takes at most 72 bytes,
     * so both together hold at most 7.3 MiB.
     */
    private static final @Nullable CachedTerm[] SINGLE_TERM_CACHE = new CachedTerm[1 << 16];

    private static final @Nullable CachedTerm[] MULTIPLE_TERM_CACHE = new CachedTerm[1 << 12];

    private static final int MAX_PLAIN_WORD_BYTES = 64;
    private static final long EACH_BYTE = 0x0101010101010101L;
    private static final byte[] REJECTED_TERM = {};

    private static final byte SEPARATOR = 0;
    private static final byte CONNECTOR = 1;
    private static final byte WORD_PART = 2;
    /** Can end a word, as in C++, but cannot start one. Markdown escapes a sign with a backslash. */
    private static final byte SIGN = 3;

    private static final byte[] BYTE_CLASSES = classifyBytes();

    interface TermVisitor {
        /** {@code term} must not be modified. {@code hash} is its {@link Arrays#hashCode(byte[])}. */
        void visitTerm(byte[] term, int hash);
    }

    private interface WordVisitor {
        /** A {@code plain} word has only ASCII letters, in lower case after the first, and so exactly one term. */
        void visitWord(int start, int end, boolean plain);
    }

    /** One term of the word whose bytes are {@code head} and {@code tail}. */
    private record CachedTerm(
            long head,
            long tail,
            byte[] term,
            int hash,
            @Nullable CachedTerm next) {}

    private TextAnalyzer() {}

    /** Visits every occurrence of a term in the text or title of a document, in no particular order. Encoded data has none. */
    static void visitTerms(byte[] fullText, TermVisitor visitor) {
        byte[] text = removeEncodedData(fullText);
        visitWords(text, (start, end, _) -> visitCachedTerms(text, start, end, visitor));
    }

    /** The same, but passes an empty term in place of one that {@code filter} rejects. */
    static void visitTerms(byte[] fullText, PrefixFilter filter, TermVisitor visitor) {
        byte[] text = removeEncodedData(fullText);
        visitWords(text, (start, end, plain) -> {
            if (plain && !filter.mayMatchWord(text, start, end)) {
                visitor.visitTerm(REJECTED_TERM, 0);
            } else {
                visitCachedTerms(text, start, end, visitor);
            }
        });
    }

    /** Returns the terms in text order, without using the cache. */
    static List<byte[]> listTerms(byte[] text, WordAnalyzer analyzer) {
        List<byte[]> terms = new ArrayList<>();
        visitWords(text, (start, end, _) -> terms.addAll(analyzer.listTerms(decodeWord(text, start, end))));
        return terms;
    }

    private static byte[] removeEncodedData(byte[] text) {
        ByteString remainder = EncodedData.removeData(UnsafeByteOperations.unsafeWrap(text));
        return remainder.size() == text.length ? text : remainder.toByteArray();
    }

    private static void visitWords(byte[] text, WordVisitor visitor) {
        int position = 0;
        while (position < text.length) {
            int start = position++;
            if (BYTE_CLASSES[text[start] & 0xFF] != WORD_PART) {
                continue;
            }
            position = skipLowercaseLetters(text, position);
            int plainEnd = position;
            while (position < text.length && BYTE_CLASSES[text[position] & 0xFF] != SEPARATOR) {
                position++;
            }
            int end = position;
            while (BYTE_CLASSES[text[end - 1] & 0xFF] == CONNECTOR) {
                end--;
            }
            if (hasLeadingPoint(text, start)) {
                start--;
            }
            visitor.visitWord(start, end, end == plainEnd && text[start] >= 'A' && end - start <= MAX_PLAIN_WORD_BYTES);
        }
    }

    /** Returns true for the word of .NET, but not for the method of list().size. */
    private static boolean hasLeadingPoint(byte[] text, int start) {
        return start > 0
                && text[start - 1] == '.'
                && (start == 1 || text[start - 2] <= ' ' || "([/*\"'`".indexOf(text[start - 2]) >= 0);
    }

    /** Tests eight bytes at a time, because a loop over single bytes mispredicts the end of every word. */
    private static int skipLowercaseLetters(byte[] text, int start) {
        int position = start;
        for (; position + Long.BYTES <= text.length; position += Long.BYTES) {
            long bytes = (long) BitUtil.VH_LE_LONG.get(text, position);
            long lowBits = bytes & (0x7F * EACH_BYTE);
            long letters = (lowBits + (0x80 - 'a') * EACH_BYTE) & ~(lowBits + (0x7F - 'z') * EACH_BYTE) & ~bytes;
            long others = ~letters & (EACH_BYTE << 7);
            if (others != 0) {
                return position + Long.numberOfTrailingZeros(others) / Byte.SIZE;
            }
        }
        return position;
    }

    private static void visitCachedTerms(byte[] text, int start, int end, TermVisitor visitor) {
        for (CachedTerm term = findTerms(text, start, end); term != null; term = term.next) {
            visitor.visitTerm(term.term, term.hash);
        }
    }

    private static @Nullable CachedTerm findTerms(byte[] text, int start, int end) {
        if (end - start > MAX_CACHED_WORD_BYTES) {
            return analyzeWord(decodeWord(text, start, end), 0, 0);
        }
        // A word has no zero byte, so these identify it.
        long head = packBytes(text, start, Math.min(end, start + Long.BYTES));
        long tail = packBytes(text, start + Long.BYTES, end);
        int wordHash = (int) HashCommon.murmurHash3(head + 31 * tail);
        CachedTerm terms = findCachedTerms(SINGLE_TERM_CACHE, wordHash, head, tail);
        if (terms == null) {
            terms = findCachedTerms(MULTIPLE_TERM_CACHE, wordHash, head, tail);
        }
        if (terms == null) {
            terms = analyzeWord(decodeWord(text, start, end), head, tail);
            if (terms != null && fitsCache(terms)) {
                @Nullable CachedTerm[] cache = terms.next == null ? SINGLE_TERM_CACHE : MULTIPLE_TERM_CACHE;
                int slot = getFirstSlot(cache, wordHash);
                cache[slot + 1] = cache[slot];
                cache[slot] = terms;
            }
        }
        return terms;
    }

    private static @Nullable CachedTerm findCachedTerms(
            @Nullable CachedTerm[] cache, int wordHash, long head, long tail) {
        int firstSlot = getFirstSlot(cache, wordHash);
        for (int slot = firstSlot; slot <= firstSlot + 1; slot++) {
            CachedTerm terms = cache[slot];
            if (terms != null && terms.head == head && terms.tail == tail) {
                return terms;
            }
        }
        return null;
    }

    private static int getFirstSlot(@Nullable CachedTerm[] cache, int wordHash) {
        return wordHash & (cache.length - 2);
    }

    private static boolean fitsCache(CachedTerm terms) {
        int termCount = 0;
        for (CachedTerm term = terms; term != null; term = term.next) {
            if (++termCount > MAX_CACHED_TERM_COUNT || term.term.length > MAX_CACHED_WORD_BYTES) {
                return false;
            }
        }
        return true;
    }

    private static @Nullable CachedTerm analyzeWord(String word, long head, long tail) {
        CachedTerm terms = null;
        for (byte[] term : WordAnalyzer.FOR_DOCUMENTS.listTerms(word)) {
            terms = new CachedTerm(head, tail, term, Arrays.hashCode(term), terms);
        }
        return terms;
    }

    private static long packBytes(byte[] text, int start, int end) {
        if (start < end && start + Long.BYTES <= text.length) {
            return (long) BitUtil.VH_BE_LONG.get(text, start) >>> (Long.SIZE - Byte.SIZE * (end - start));
        }
        long packed = 0;
        for (int index = start; index < end; index++) {
            packed = packed << Byte.SIZE | (text[index] & 0xFF);
        }
        return packed;
    }

    private static String decodeWord(byte[] text, int start, int end) {
        return new String(text, start, end - start, StandardCharsets.UTF_8);
    }

    private static byte[] classifyBytes() {
        byte[] classes = new byte[256];
        for (int value = 0; value < classes.length; value++) {
            if (value >= 0x80 || Character.isLetterOrDigit(value)) {
                classes[value] = WORD_PART;
            } else if ("-_.'`".indexOf(value) >= 0) {
                classes[value] = CONNECTOR;
            } else if (value == '+' || value == '#' || value == '\\') {
                classes[value] = SIGN;
            }
        }
        return classes;
    }
}
