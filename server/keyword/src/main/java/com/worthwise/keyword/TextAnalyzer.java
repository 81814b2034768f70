package com.worthwise.keyword;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.EncodedData;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.apache.lucene.util.BitUtil;

/** Divides UTF-8 text into words at ASCII spaces and punctuation, and passes them to a {@link WordAnalyzer}. Thread-safe. */
final class TextAnalyzer {
    private static final WordCache CACHE = new WordCache();
    private static final long EACH_BYTE = 0x0101010101010101L;

    private static final byte SEPARATOR = 0;
    private static final byte CONNECTOR = 1;
    private static final byte WORD_PART = 2;
    /** Can end a word, as in C++, but cannot start one. Markdown escapes a sign with a backslash. */
    private static final byte SIGN = 3;

    private static final byte[] BYTE_CLASSES = classifyBytes();

    interface WordVisitor {
        /** Returns false to omit the remaining words. */
        boolean visitWord(int start, int end);
    }

    private TextAnalyzer() {}

    /** Visits the hash of every occurrence of a term in the text or title of a document. Encoded data has none. */
    static void visitHashes(byte[] fullText, WordCache.HashVisitor visitor) {
        visitHashesWhile(fullText, visitor, () -> true);
    }

    /** The same, but stops after a word if {@code continues} is false. */
    static void visitHashesWhile(byte[] fullText, WordCache.HashVisitor visitor, BooleanSupplier continues) {
        byte[] text = removeEncodedData(fullText);
        visitWords(text, (start, end) -> {
            CACHE.visitHashes(text, start, end, visitor);
            return continues.getAsBoolean();
        });
    }

    /** Returns the terms in text order, without using the cache. */
    static List<byte[]> listTerms(byte[] text, WordAnalyzer analyzer) {
        List<byte[]> terms = new ArrayList<>();
        visitWords(text, (start, end) -> {
            terms.addAll(analyzer.listTerms(text, start, end));
            return true;
        });
        return terms;
    }

    static byte[] removeEncodedData(byte[] text) {
        ByteString remainder = EncodedData.removeDataExceptIds(UnsafeByteOperations.unsafeWrap(text));
        return remainder.size() == text.length ? text : remainder.toByteArray();
    }

    static void visitWords(byte[] text, WordVisitor visitor) {
        int position = 0;
        while (position < text.length) {
            int start = position++;
            if (BYTE_CLASSES[text[start] & 0xFF] != WORD_PART) {
                continue;
            }
            position = skipLowercaseLetters(text, position);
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
            if (!visitor.visitWord(start, end)) {
                return;
            }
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
