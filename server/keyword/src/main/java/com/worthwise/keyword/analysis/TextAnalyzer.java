package com.worthwise.keyword.analysis;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.text.EncodedData;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/** Divides UTF-8 text into words at ASCII spaces and punctuation, and passes them to a {@link WordAnalyzer}. Thread-safe. */
final class TextAnalyzer {
    private static final WordCache CACHE = new WordCache();
    private static final WordCache DERIVED_CACHE = new WordCache(DerivedTerms::listTerms);

    private static final byte SEPARATOR = 0;
    private static final byte CONNECTOR = 1;
    private static final byte WORD_PART = 2;
    /** Can end a word, as in C++, but cannot start one. Markdown escapes a sign with a backslash. */
    private static final byte SIGN = 3;

    private static final byte[] BYTE_CLASSES = classifyBytes();

    interface HashVisitor {
        /** The term is one of the word from {@code start} to {@code end} of {@code text}. Returns false to omit the remaining terms. */
        boolean visitHash(long hash, byte[] text, int start, int end);

        /** The same for one of the {@link DerivedTerms}, which follow the other terms of their word. */
        default boolean visitDerivedHash(long hash, byte[] text, int start, int end) {
            return visitHash(hash, text, start, end);
        }

        /** The same for the term of one of the {@link PlainWords} that needs the stemmer. */
        default boolean visitStemmedWord(long head, long tail, byte[] text, int start, int end) {
            return visitHash(PlainWords.STEMS.hashStem(head, tail), text, start, end);
        }
    }

    private TextAnalyzer() {}

    /** Visits the hash of every occurrence of a term in the text or title of a document. Returns false if {@code visitor} did. Encoded data has no terms. */
    static boolean visitHashes(byte[] fullText, Analysis analysis, HashVisitor visitor) {
        byte[] text = removeEncodedData(fullText);
        LongArrayList wordHashes = new LongArrayList();
        for (int position = findWordStart(text, 0); position < text.length; position = findWordStart(text, position)) {
            long head = PlainWords.lowerFirstByte(Bytes.loadPadded(text, position));
            long tail = Bytes.loadPadded(text, position + Long.BYTES);
            int length = PlainWords.countPlainBytes(head, tail);
            int start = findLeadingPoint(text, position);
            int end = position + length;
            boolean plain = start == position && endsWord(text, end);
            if (plain) {
                long wordHead = PlainWords.keepBytes(head, length);
                long wordTail = PlainWords.keepBytes(tail, length - Long.BYTES);
                if (!(PlainWords.mayChangeByStemming(length, text, end)
                        ? visitor.visitStemmedWord(wordHead, wordTail, text, start, end)
                        : visitor.visitHash(ChunkTerms.hashShortTerm(wordHead, wordTail), text, start, end))) {
                    return false;
                }
            } else {
                end = findWordEnd(text, position);
                CACHE.listHashes(text, start, end, wordHashes);
                for (int index = 0; index < wordHashes.size(); index++) {
                    if (!visitor.visitHash(wordHashes.getLong(index), text, start, end)) {
                        return false;
                    }
                }
            }
            if ((!plain || DerivedTerms.isDigit(text[end - 1]))
                    && analysis == Analysis.EXTENDED
                    && !visitDerivedHashes(text, start, end, wordHashes, visitor)) {
                return false;
            }
            // The byte after a word starts no other.
            position = end + 1;
        }
        return true;
    }

    private static boolean visitDerivedHashes(
            byte[] text, int start, int end, LongArrayList hashes, HashVisitor visitor) {
        if (!DerivedTerms.mayHaveTerms(text, start, end)) {
            return true;
        }
        DERIVED_CACHE.listHashes(text, start, end, hashes);
        for (int index = 0; index < hashes.size(); index++) {
            if (!visitor.visitDerivedHash(hashes.getLong(index), text, start, end)) {
                return false;
            }
        }
        return true;
    }

    /** Returns the terms in text order, without using the cache. */
    static List<byte[]> listTerms(byte[] text, WordAnalyzer analyzer) {
        List<byte[]> terms = new ArrayList<>();
        for (int position = findWordStart(text, 0); position < text.length; position = findWordStart(text, position)) {
            int end = findWordEnd(text, position);
            terms.addAll(analyzer.listTerms(text, findLeadingPoint(text, position), end));
            position = end;
        }
        return terms;
    }

    static byte[] removeEncodedData(byte[] text) {
        ByteString remainder = EncodedData.removeDataExceptIds(UnsafeByteOperations.unsafeWrap(text));
        return remainder.size() == text.length ? text : remainder.toByteArray();
    }

    private static int findWordStart(byte[] text, int start) {
        int position = start;
        while (position < text.length && BYTE_CLASSES[text[position] & 0xFF] != WORD_PART) {
            position++;
        }
        return position;
    }

    private static int findWordEnd(byte[] text, int start) {
        int end = start;
        while (getByteClass(text, end) != SEPARATOR) {
            end++;
        }
        while (getByteClass(text, end - 1) == CONNECTOR) {
            end--;
        }
        return end;
    }

    /** Returns true only if {@link #findWordEnd} would return {@code end} for a word whose last byte is before that. */
    private static boolean endsWord(byte[] text, int end) {
        int byteClass = getByteClass(text, end);
        return byteClass == SEPARATOR || (byteClass == CONNECTOR && getByteClass(text, end + 1) == SEPARATOR);
    }

    private static int getByteClass(byte[] text, int index) {
        return index < text.length ? BYTE_CLASSES[text[index] & 0xFF] : SEPARATOR;
    }

    /** Returns the index of the point for the word of .NET, but {@code start} for the method of list().size, as for any other word. */
    private static int findLeadingPoint(byte[] text, int start) {
        return start > 0 && text[start - 1] == '.' && (start == 1 || canPrecedeLeadingPoint(text[start - 2]))
                ? start - 1
                : start;
    }

    static boolean canPrecedeLeadingPoint(int character) {
        return character <= ' ' || "([/*\"'`".indexOf(character) >= 0;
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
