package com.worthwise.keyword.analysis;

import java.io.IOException;
import java.text.Normalizer;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;

/**
 * Removes the diacritics of Latin, Greek, Cyrillic, Hebrew, Arabic and Syriac. The marks of other scripts, such as the vowel signs
 * of Devanagari and Thai or the voicing marks of kana, are never omitted in writing, so they stay.
 */
final class AccentFilter extends TokenFilter {
    /** The Cyrillic short I is a letter of its own, and U+0640 only stretches an Arabic word. */
    private static final Pattern DIACRITIC = Pattern.compile("(?!(?<=и)\\x{306})"
            + "[\\p{M}&&[\\x{300}-\\x{74F}\\x{870}-\\x{8FF}\\x{1AB0}-\\x{1AFF}\\x{1DC0}-\\x{1DFF}\\x{FE20}-\\x{FE2F}]]"
            + "|\\x{640}");

    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);

    AccentFilter(TokenStream input) {
        super(input);
    }

    @Override
    public boolean incrementToken() throws IOException {
        while (input.incrementToken()) {
            if (!WordAnalyzer.isAscii(term)) {
                String letters = DIACRITIC
                        .matcher(Normalizer.normalize(term, Normalizer.Form.NFD))
                        .replaceAll("");
                term.setEmpty().append(Normalizer.normalize(letters, Normalizer.Form.NFC));
            }
            if (!term.isEmpty()) {
                return true;
            }
        }
        return false;
    }
}
