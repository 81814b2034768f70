package com.worthwise.keyword.analysis;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * The terms of an identifier that a query in one letter case needs beyond those of {@link WordAnalyzer}: runs of three or more parts, and
 * parts and runs without their trailing digits.
 */
final class DerivedTerms {
    /** A longer word is usually encoded data or an ID. */
    private static final int MAX_WORD_BYTES = 128;

    /** Fewer letters before a number are rarely a word, as in v2 or a group of a UUID. */
    private static final int MIN_LETTER_COUNT = 3;

    /** A run of three parts that is not the whole word has at least this many capitals after the first character. */
    private static final int MIN_INNER_CAPITAL_COUNT = 3;

    private DerivedTerms() {}

    /** Returns false if {@link #listTerms} is empty, without an allocation, for most words. The word is from {@code start} to {@code end} of the UTF-8 {@code text}. */
    static boolean mayHaveTerms(byte[] text, int start, int end) {
        int capitalCount = 0;
        int lowerCaseCount = 0;
        int letterCount = 0;
        for (int index = start; index < end && end - start <= MAX_WORD_BYTES; index++) {
            byte value = text[index];
            if (isDigit(value) && letterCount >= MIN_LETTER_COUNT) {
                return true;
            }
            // The common scripts with letter case have characters of at most two bytes.
            int character = (value & 0xE0) == 0xC0 && index + 1 < end
                    ? (value & 0x1F) << 6 | (text[++index] & 0x3F)
                    : Math.max(0, value);
            boolean capital = Character.isUpperCase(character);
            boolean lowerCase = Character.isLowerCase(character);
            capitalCount += index > start && capital ? 1 : 0;
            lowerCaseCount += lowerCase ? 1 : 0;
            letterCount = capital || lowerCase || value < 0 ? letterCount + 1 : 0;
        }
        return capitalCount >= MIN_INNER_CAPITAL_COUNT && lowerCaseCount > 0;
    }

    /** Returns distinct terms that the word does not have by {@link WordAnalyzer#FOR_DOCUMENTS}. */
    static List<byte[]> listTerms(byte[] text, int start, int end) {
        if (!mayHaveTerms(text, start, end)) {
            return List.of();
        }
        String word = new String(text, start, end - start, StandardCharsets.UTF_8);
        Set<String> runs = new LinkedHashSet<>();
        for (String segment : IdentifierFilter.splitAtDelimiters(word)) {
            new CaseBoundaries(segment).emitRuns((run, partCount) -> {
                if (partCount >= 3 && run.length() < segment.length()) {
                    runs.add(run);
                }
                addWithoutDigits(run, runs);
            });
        }
        if (runs.isEmpty()) {
            return List.of();
        }
        Set<String> knownTerms = new LinkedHashSet<>();
        WordAnalyzer.FOR_DOCUMENTS.listTerms(text, start, end).forEach(term -> knownTerms.add(toKey(term)));
        List<byte[]> terms = new ArrayList<>();
        for (String run : runs) {
            byte[] query = run.toLowerCase(Locale.ROOT).getBytes(StandardCharsets.UTF_8);
            for (byte[] term : WordAnalyzer.FOR_QUERIES.listTerms(query, 0, query.length)) {
                if (knownTerms.add(toKey(term))) {
                    terms.add(term);
                }
            }
        }
        return terms;
    }

    static boolean isDigit(int value) {
        return value >= '0' && value <= '9';
    }

    private static void addWithoutDigits(String run, Set<String> runs) {
        int end = run.length();
        while (end > 0 && isDigit(run.charAt(end - 1))) {
            end--;
        }
        String letters = run.substring(0, end);
        if (end < run.length() && end >= MIN_LETTER_COUNT && letters.chars().noneMatch(DerivedTerms::isDigit)) {
            runs.add(letters);
        }
    }

    private static String toKey(byte[] term) {
        return new String(term, StandardCharsets.ISO_8859_1);
    }
}
