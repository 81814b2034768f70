package com.worthwise.keyword.analysis;

import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Gives a term of its own to a name that only a sign distinguishes, such as C++, F#, A+ or .NET. The tokenizer drops signs. */
final class SignedNames {
    private static final String WORD_START = "(?<![\\p{IsLatin}\\p{M}0-9])";

    /** A word may follow, also after a further plus, as in C++and and C+++Java. */
    private static final String DOUBLE_PLUS = "\\+\\+(?!\\+(?![A-Za-z.]))";
    /** The sums a+b and c+1 have no name. */
    private static final String PLUS = "\\+(?![A-Za-z0-9+#])";
    /** Only a single letter may be followed by a word or a version, so the links page#top and main.c#L10 have no name. */
    private static final String SHARP =
            "(?:#(?![A-Za-z0-9])|(?<![A-Za-z0-9]{2}|[A-Za-z0-9]\\.[A-Za-z])#|(?<=[a-z][A-Z])#)(?!#)";

    private static final Pattern TRAILING_SIGN =
            Pattern.compile(WORD_START + "([A-Za-z0-9]++)(" + DOUBLE_PLUS + "|" + PLUS + "|" + SHARP + ")(?:'s\\b)?");

    /** The name is the last part of the word, as in VisualC++. */
    private static final Pattern ENDS_WITH_CAPITAL = Pattern.compile(".*[a-z][A-Z]");

    private static final Pattern LEADING_POINT =
            Pattern.compile("(?<![\\p{IsLatin}\\p{M}0-9.])\\.[A-Za-z][A-Za-z0-9]*+");

    private SignedNames() {}

    /** Returns the names with a trailing sign in {@code text}, which has no escaped signs. Group 1 is the base, and group 2 the sign. */
    static List<MatchResult> findTrailingSigns(String text) {
        return text.indexOf('+') < 0 && text.indexOf('#') < 0
                ? List.of()
                : TRAILING_SIGN.matcher(text).results().toList();
    }

    /**
     * Passes each such name in {@code word} to {@code consumer}, in lower case, and returns the text that remains to be
     * tokenized. That omits a single letter with a sign, so C does not match C++, whereas notepad matches Notepad++.
     */
    static String extractNames(String word, Consumer<String> consumer) {
        if (word.indexOf('.') >= 0) {
            LEADING_POINT
                    .matcher(word)
                    .results()
                    .forEach(name -> consumer.accept(name.group().toLowerCase(Locale.ROOT)));
        }
        if (word.indexOf('+') < 0 && word.indexOf('#') < 0) {
            return word;
        }
        return TRAILING_SIGN
                .matcher(word.replace("\\+", "+").replace("\\#", "#"))
                .replaceAll(name -> {
                    String base = name.group(1);
                    consumer.accept(base.toLowerCase(Locale.ROOT) + name.group(2));
                    if (ENDS_WITH_CAPITAL.matcher(base).matches()) {
                        consumer.accept(base.substring(base.length() - 1).toLowerCase(Locale.ROOT) + name.group(2));
                    }
                    return base.length() == 1 && Character.isLetter(base.charAt(0)) ? " " : base + " ";
                });
    }
}
