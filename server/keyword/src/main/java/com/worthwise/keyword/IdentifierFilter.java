package com.worthwise.keyword;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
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
    /** Any other pair of letters belongs to the acronym before it, as in URLs, NVMe and IPv6. */
    private static final String CAPITALIZED_WORD = "(?:\\p{Lu}\\p{Ll}{2}|At|By|Id|In|Of|Ok|On|Or|To|Up)";

    private static final Pattern ACRONYM_BOUNDARY = Pattern.compile(String.join(
            "|",
            // IOException, s3Bucket
            "(?=" + CAPITALIZED_WORD + ")(?<=[\\p{Lu}\\p{Nd}])",
            // base64URL, but not 0x1FAB
            "(?=\\p{Lu}{2})(?<=[\\p{Ll}&&[^x]]\\d{1,3})",
            // The single letter of ETag or IPsec is no part.
            "(?<!\\p{Lu})\\p{Lu}(?=" + CAPITALIZED_WORD + ")"));

    /** That of userName. */
    private static final Pattern CAMEL_CASE_BOUNDARY = Pattern.compile("(?=\\p{Lu})(?<=\\p{Ll}\\p{M}{0,2})");

    private static final Pattern CASE_BOUNDARY = Pattern.compile(CAMEL_CASE_BOUNDARY + "|" + ACRONYM_BOUNDARY);

    /** Each divides the parts of the previous one. */
    private static final List<Pattern> BOUNDARIES =
            List.of(Pattern.compile(DELIMITER + "+"), CAMEL_CASE_BOUNDARY, ACRONYM_BOUNDARY);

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

    /** With {@code emitsPairs}, it also emits each two adjacent parts that only a change of case divides, as GitHub in GitHubClient. */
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

    /** A part that a change of case divides is also kept whole, since a query in another case has no such boundary. */
    private void addParts(String text, int boundaryIndex) {
        if (boundaryIndex == BOUNDARIES.size()) {
            pendingTerms.add(text);
            return;
        }
        String[] parts = BOUNDARIES.get(boundaryIndex).split(text, -1);
        if (boundaryIndex > 0 && parts.length > 1) {
            pendingTerms.add(text);
        }
        if (boundaryIndex == 1 && emitsPairs) {
            addPairs(text, parts);
        }
        for (String part : parts) {
            if (!part.isEmpty()) {
                addParts(part, boundaryIndex + 1);
            }
        }
    }

    /** Omits {@code word} and its {@code camelCaseParts}, which {@link #addParts} emits. */
    private void addPairs(String word, String[] camelCaseParts) {
        List<Integer> offsets = new ArrayList<>(List.of(0));
        for (Matcher boundary = CASE_BOUNDARY.matcher(word); boundary.find(); ) {
            if (boundary.start() > offsets.getLast()) {
                offsets.add(boundary.start());
            }
        }
        offsets.add(word.length());
        if (offsets.size() <= 3) {
            return;
        }
        Set<String> emittedParts = new HashSet<>(Arrays.asList(camelCaseParts));
        for (int index = 2; index < offsets.size(); index++) {
            String pair = word.substring(offsets.get(index - 2), offsets.get(index));
            if (!emittedParts.contains(pair)) {
                pendingTerms.add(pair);
            }
        }
    }

    private void splitIdentifier(String identifier) {
        addParts(identifier, 0);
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
