package com.worthwise.keyword.analysis;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.en.PorterStemFilter;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.jspecify.annotations.Nullable;

/**
 * Gives the terms of {@link WordAnalyzer} for the most common forms of words, without its tokenizer, patterns and filters: ASCII
 * letters and digits, also in parts with single hyphens, underscores or points between them, their possessives, and decimals. For use by one thread.
 */
final class AsciiAnalyzer {
    private static final int MAX_WORD_BYTES = 128;
    private static final byte[][] POSSESSIVE_SUFFIXES = {
        "'s".getBytes(StandardCharsets.UTF_8), "’s".getBytes(StandardCharsets.UTF_8)
    };
    private static final ThreadLocal<AsciiAnalyzer> INSTANCES = ThreadLocal.withInitial(AsciiAnalyzer::new);

    private final SingleToken token = new SingleToken();
    private final TokenStream stemmer = new PorterStemFilter(token);
    private final CharTermAttribute term = token.addAttribute(CharTermAttribute.class);
    private final List<String> parts = new ArrayList<>();

    /** Lucene offers its stemmer only as a filter. This stream leaves the term as its caller has set it. */
    private static final class SingleToken extends TokenStream {
        @Override
        public boolean incrementToken() {
            return true;
        }
    }

    static AsciiAnalyzer getInstance() {
        return INSTANCES.get();
    }

    /** Returns the hash of the term of one of the {@link PlainWords}. */
    long hashStem(long wordHead, long wordTail) {
        char[] buffer = term.resizeBuffer(PlainWords.MAX_WORD_BYTES);
        for (int index = 0; index < Long.BYTES; index++) {
            buffer[index] = (char) (wordHead >>> (index * Byte.SIZE) & 0xFF);
            buffer[Long.BYTES + index] = (char) (wordTail >>> (index * Byte.SIZE) & 0xFF);
        }
        term.setLength(PlainWords.countPlainBytes(wordHead, wordTail));
        runStemmer();
        long head = 0;
        long tail = 0;
        for (int index = term.length() - 1; index >= 0; index--) {
            tail = tail << Byte.SIZE | head >>> (Long.SIZE - Byte.SIZE);
            head = head << Byte.SIZE | buffer[index];
        }
        return ChunkTerms.hashShortTerm(head, tail);
    }

    /** Returns null if the word has another form. The arguments are those of a {@link WordAnalyzer}. */
    @Nullable
    List<byte[]> listTerms(byte[] text, int start, int end, boolean emitsPairs, CharArraySet stopWords) {
        int pointIndex = findDecimalPoint(text, start, end);
        if (pointIndex >= 0) {
            return List.of(
                    Arrays.copyOfRange(text, start, end),
                    Arrays.copyOfRange(text, start, pointIndex),
                    Arrays.copyOfRange(text, pointIndex + 1, end));
        }
        return listPartTerms(text, start, findPossessive(text, start, end), emitsPairs, stopWords);
    }

    /** Returns -1 unless the word is digits, a point and digits. */
    private static int findDecimalPoint(byte[] text, int start, int end) {
        int pointIndex = skipDigits(text, start, end);
        return end - start <= MAX_WORD_BYTES
                        && pointIndex > start
                        && pointIndex + 1 < end
                        && text[pointIndex] == '.'
                        && skipDigits(text, pointIndex + 1, end) == end
                ? pointIndex
                : -1;
    }

    private static int skipDigits(byte[] text, int start, int end) {
        int index = start;
        while (index < end && isDigit(text[index])) {
            index++;
        }
        return index;
    }

    /** Returns the index of the apostrophe of a possessive after a letter, or else {@code end}. */
    private static int findPossessive(byte[] text, int start, int end) {
        for (byte[] suffix : POSSESSIVE_SUFFIXES) {
            int index = end - suffix.length;
            if (index > start
                    && Arrays.equals(text, index, end, suffix, 0, suffix.length)
                    && isLetter(text[index - 1])) {
                return index;
            }
        }
        return end;
    }

    private @Nullable List<byte[]> listPartTerms(
            byte[] text, int start, int end, boolean emitsPairs, CharArraySet stopWords) {
        if (end - start > MAX_WORD_BYTES) {
            return null;
        }
        parts.clear();
        StringBuilder concatenation = new StringBuilder(end - start);
        int partStart = 0;
        boolean hasInnerCapital = false;
        for (int index = start; index <= end; index++) {
            byte value = index < end ? text[index] : (byte) '_';
            if (isLetter(value) || isDigit(value)) {
                hasInnerCapital |= value >= 'A' && value <= 'Z' && concatenation.length() > partStart;
                concatenation.append((char) value);
                continue;
            }
            // A delimiter between digits has rules of its own.
            if ((value != '-' && value != '_' && value != '.')
                    || concatenation.length() == partStart
                    || (index + 1 < end && isDigit(text[index - 1]) && isDigit(text[index + 1]))) {
                return null;
            }
            if (hasInnerCapital) {
                new CaseBoundaries(concatenation.substring(partStart)).emitParts(emitsPairs, parts::add);
            } else {
                parts.add(concatenation.substring(partStart));
            }
            partStart = concatenation.length();
            hasInnerCapital = false;
        }
        if (concatenation.length() < end - start) {
            parts.addFirst(concatenation.toString());
        }
        List<byte[]> terms = new ArrayList<>(parts.size());
        for (String part : parts) {
            if (StopWordNames.isCapitalizedStopWord(part)) {
                return null;
            }
            char[] buffer = term.resizeBuffer(part.length());
            for (int index = 0; index < part.length(); index++) {
                // This changes only capitals.
                buffer[index] = (char) (part.charAt(index) | 0x20);
            }
            term.setLength(part.length());
            if (stopWords.isEmpty() || !stopWords.contains(buffer, 0, part.length())) {
                terms.add(stemTerm());
            }
        }
        return terms;
    }

    private void runStemmer() {
        try {
            stemmer.incrementToken();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private byte[] stemTerm() {
        runStemmer();
        byte[] stem = new byte[term.length()];
        for (int index = 0; index < stem.length; index++) {
            stem[index] = (byte) term.buffer()[index];
        }
        return stem;
    }

    private static boolean isLetter(byte value) {
        return (value | 0x20) >= 'a' && (value | 0x20) <= 'z';
    }

    private static boolean isDigit(byte value) {
        return value >= '0' && value <= '9';
    }
}
