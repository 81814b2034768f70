package com.worthwise.keyword.analysis;

import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The phrases of a search, each of which must occur in a hit's text or title, word for word. Postings have no positions, so they only
 * supply chunks with the {@link #listRequiredTerms}, and the text decides. Immutable.
 *
 * <p>A word is a run of letters, marks and numbers, or one emoji, or one character of Chinese, Japanese or Korean. Letter case and all
 * other characters are ignored.
 */
public final class Phrases {
    /** Further terms would hardly exclude more chunks. */
    private static final int MAX_REQUIRED_TERM_COUNT = 32;

    /**
     * The words whose terms do not depend on their neighbors. A Latin letter that is alone, or follows another script, loses its term
     * before a sign or as a possessive.
     */
    private static final Pattern INDEXED_WORD = Pattern.compile(
            "[0-9]|[\\p{IsLatin}0-9][\\p{IsLatin}\\p{M}0-9]+" + "|[\\p{L}&&\\P{IsLatin}][\\p{L}\\p{M}&&\\P{IsLatin}]*");

    /** The words of each phrase, with a space before and after each. */
    private final List<String> phrases;

    public Phrases(List<String> phrases) {
        this.phrases = phrases.stream().map(Phrases::joinWords).distinct().toList();
    }

    public static boolean hasWords(String phrase) {
        return !joinWords(phrase).isBlank();
    }

    /** Returns terms that every chunk with all phrases has, outside encoded data. There may be none. */
    public List<ByteString> listRequiredTerms() {
        return phrases.stream()
                .flatMap(phrase -> Arrays.stream(phrase.split(" ", -1)))
                .filter(word -> INDEXED_WORD.matcher(word).matches())
                .map(word -> word.getBytes(StandardCharsets.UTF_8))
                .flatMap(word -> WordAnalyzer.FOR_DOCUMENTS.listTerms(word, 0, word.length).stream())
                .map(ByteString::copyFrom)
                .distinct()
                .limit(MAX_REQUIRED_TERM_COUNT)
                .toList();
    }

    public boolean matchesChunk(String title, ByteString text) {
        String titleWords = joinWords(title);
        String textWords = joinWords(text.toStringUtf8());
        return phrases.stream().allMatch(phrase -> textWords.contains(phrase) || titleWords.contains(phrase));
    }

    private static String joinWords(String text) {
        String normalized = WordAnalyzer.isAscii(text)
                ? text
                : Normalizer.normalize(
                        SpellingVariants.foldVariants(
                                WordAnalyzer.GLYPH_MODIFIER.matcher(text).replaceAll("")),
                        Normalizer.Form.NFC);
        StringBuilder words = new StringBuilder(normalized.length() + 2).append(' ');
        for (int offset = 0; offset < normalized.length(); ) {
            int codePoint = normalized.codePointAt(offset);
            offset += Character.charCount(codePoint);
            if (codePoint >= 0x80 && isWordByItself(codePoint)) {
                endWord(words);
                words.appendCodePoint(codePoint).append(' ');
            } else if (Character.isLetterOrDigit(codePoint) || (codePoint >= 0x80 && isWordPart(codePoint))) {
                words.appendCodePoint(Character.toLowerCase(Character.toUpperCase(codePoint)));
            } else {
                endWord(words);
            }
        }
        endWord(words);
        return words.toString();
    }

    private static boolean isWordByItself(int codePoint) {
        return Character.isExtendedPictographic(codePoint)
                || switch (Character.UnicodeScript.of(codePoint)) {
                    case HAN, HIRAGANA, KATAKANA, HANGUL -> true;
                    default -> codePoint == 'ー';
                };
    }

    /** Returns true for a mark or a subscript. A superscript is usually a footnote reference. */
    private static boolean isWordPart(int codePoint) {
        int type = Character.getType(codePoint);
        return type == Character.NON_SPACING_MARK
                || type == Character.COMBINING_SPACING_MARK
                || (codePoint >= '₀' && codePoint <= '₉');
    }

    private static void endWord(StringBuilder words) {
        if (words.charAt(words.length() - 1) != ' ') {
            words.append(' ');
        }
    }
}
