package com.worthwise.keyword.analysis;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.standard.StandardTokenizer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.TypeAttribute;

/**
 * Replaces an identifier by its concatenation and its parts. Lucene's WordDelimiterGraphFilter does not split after an acronym or
 * a digit, concatenates 1.5 to 15, and drops most emoji. Positions and offsets are not maintained.
 */
final class IdentifierFilter extends TokenFilter {
    private static final String EMOJI_TYPE = StandardTokenizer.TOKEN_TYPES[StandardTokenizer.EMOJI];
    private static final String DELIMITER = "[^\\p{L}\\p{N}\\p{M}]";
    private static final Pattern DELIMITERS = Pattern.compile(DELIMITER + "+");

    /** A decimal, a range or a power. Its concatenation would be another number. */
    private static final Pattern NUMBER_PAIR =
            Pattern.compile("[\\p{L}\\p{N}\\p{M}]*\\p{Nd}[^\\p{L}\\p{N}\\p{M}\\p{Cf}]\\p{Nd}[\\p{L}\\p{N}\\p{M}]*");

    /** One number in two groups, as in 555-1234 or 1'000. */
    private static final Pattern GROUPED_NUMBER = Pattern.compile("\\p{Nd}{3}_\\p{Nd}{4}|['’]\\p{Nd}{3}");

    private static final Pattern DELIMITER_EXCEPT_DECIMAL_POINT =
            Pattern.compile("(?!(?<=\\p{Nd})\\.\\p{Nd})" + DELIMITER);

    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
    private final TypeAttribute type = addAttribute(TypeAttribute.class);
    private final Deque<String> pendingTerms = new ArrayDeque<>();

    private final boolean emitsPairs;

    /** {@code emitsPairs} is that of {@link CaseBoundaries#emitParts}. */
    IdentifierFilter(TokenStream input, boolean emitsPairs) {
        super(input);
        this.emitsPairs = emitsPairs;
    }

    @Override
    public boolean incrementToken() throws IOException {
        while (pendingTerms.isEmpty()) {
            if (!input.incrementToken()) {
                return false;
            }
            if (isSingleAsciiPart() || type.type().equals(EMOJI_TYPE)) {
                return true;
            }
            splitIdentifier(term.toString());
        }
        term.setEmpty().append(pendingTerms.removeFirst());
        return true;
    }

    @Override
    public void reset() throws IOException {
        super.reset();
        pendingTerms.clear();
    }

    static List<String> splitAtDelimiters(String identifier) {
        return DELIMITERS
                .splitAsStream(identifier)
                .filter(word -> !word.isEmpty())
                .toList();
    }

    private boolean isSingleAsciiPart() {
        for (int index = 0; index < term.length(); index++) {
            char character = term.charAt(index);
            if (character >= 0x80
                    || !Character.isLetterOrDigit(character)
                    || (index > 0 && Character.isUpperCase(character))) {
                return false;
            }
        }
        return true;
    }

    private void splitIdentifier(String identifier) {
        if (identifier.chars().allMatch(character -> character < 0x80 && Character.isLetterOrDigit(character))) {
            // Without a delimiter it is its own concatenation.
            new CaseBoundaries(identifier).emitParts(emitsPairs, pendingTerms::add);
            return;
        }
        for (String word : splitAtDelimiters(identifier)) {
            new CaseBoundaries(word).emitParts(emitsPairs, pendingTerms::add);
        }
        boolean twoNumbers = NUMBER_PAIR.matcher(identifier).matches()
                && !GROUPED_NUMBER.matcher(identifier).find();
        String concatenation = twoNumbers
                ? identifier
                : DELIMITER_EXCEPT_DECIMAL_POINT.matcher(identifier).replaceAll("");
        if (!concatenation.isEmpty() && !pendingTerms.contains(concatenation)) {
            pendingTerms.addFirst(concatenation);
        }
    }
}
