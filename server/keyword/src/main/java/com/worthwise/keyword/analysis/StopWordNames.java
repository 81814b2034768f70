package com.worthwise.keyword.analysis;

import java.io.IOException;
import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.en.EnglishAnalyzer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.jspecify.annotations.Nullable;

/**
 * Tells acronyms and names from the stop words that they equal, as in IT policy, vitamin A and Will Smith.
 *
 * <p>As a filter, it adds a marked term for each stop word in capitals. That term is rare although its word is common,
 * so it carries weight in a score.
 */
final class StopWordNames extends TokenFilter {
    /** The tokenizer never emits this character, and later filters leave a term that ends in it alone. */
    private static final char MARKER = '^';

    private static final Pattern WORD = Pattern.compile("[\\p{IsLatin}\\p{M}0-9]+");

    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
    private @Nullable String pendingAcronym;

    StopWordNames(TokenStream input) {
        super(input);
    }

    /** Returns the stop words of {@code query} whose letter case shows that they are acronyms or names. */
    static List<String> findNames(String query) {
        String text = Normalizer.normalize(query, Normalizer.Form.NFKC);
        if (!mayHaveName(text)) {
            return List.of();
        }
        List<String> words =
                WORD.matcher(text).results().map(word -> word.group()).toList();
        boolean hasLowerCase = text.chars().anyMatch(Character::isLowerCase);
        return IntStream.range(0, words.size())
                .filter(index -> isName(words.get(index), index == 0, index == words.size() - 1, hasLowerCase))
                .mapToObj(words::get)
                .toList();
    }

    @Override
    public boolean incrementToken() throws IOException {
        if (pendingAcronym != null) {
            term.setEmpty().append(pendingAcronym).append(MARKER);
            pendingAcronym = null;
            return true;
        }
        if (!input.incrementToken()) {
            return false;
        }
        pendingAcronym = isCapitalizedStopWord(term) ? term.toString() : null;
        return true;
    }

    @Override
    public void reset() throws IOException {
        super.reset();
        pendingAcronym = null;
    }

    /** Returns false only if no word of {@code text} is a name. It spares most queries the pattern. */
    private static boolean mayHaveName(String text) {
        for (int start = 0, end; start < text.length(); start = end + 1) {
            end = start;
            while (end < text.length() && text.charAt(end) < 0x80 && Character.isLetter(text.charAt(end))) {
                end++;
            }
            if (end > start && text.charAt(start) <= 'Z' && isName(text.substring(start, end), false, true, true)) {
                return true;
            }
        }
        return false;
    }

    private static boolean isName(String word, boolean first, boolean last, boolean queryHasLowerCase) {
        return switch (word) {
            case "A" -> !first && (last || queryHasLowerCase);
            case "Will" -> true;
            // Between two words, these are meant as operators.
            case "AND", "OR" -> first || last;
            // In a query that is all in capitals, the case says little.
            default -> isCapitalizedStopWord(word) && (queryHasLowerCase || (word.length() == 2 && (first || last)));
        };
    }

    static boolean isCapitalizedStopWord(CharSequence word) {
        for (int index = 0; index < word.length(); index++) {
            if (word.charAt(index) < 'A' || word.charAt(index) > 'Z') {
                return false;
            }
        }
        return word.length() > 1
                && EnglishAnalyzer.ENGLISH_STOP_WORDS_SET.contains(
                        word.toString().toLowerCase(Locale.ROOT));
    }
}
