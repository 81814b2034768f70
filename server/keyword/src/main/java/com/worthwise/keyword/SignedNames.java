package com.worthwise.keyword;

import java.util.Locale;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Gives a term of its own to a name that only a sign distinguishes, such as C++, F#, A+ or .NET. The tokenizer drops signs. */
final class SignedNames {
    private static final String WORD_START = "(?<![\\p{IsLatin}\\p{M}0-9])";

    /** A version may follow, as in C++17 and C#10. The sums a+b and c+1 and the link page#top have no such name. */
    private static final Pattern TRAILING_SIGN = Pattern.compile(WORD_START
            + "([A-Za-z0-9]++)(\\+\\+|\\+(?![0-9])|#(?![0-9])|(?<![A-Za-z0-9]{2})#)(?![A-Za-z+#])(?:'s\\b)?");

    private static final Pattern LEADING_POINT =
            Pattern.compile("(?<![\\p{IsLatin}\\p{M}0-9.])\\.[A-Za-z][A-Za-z0-9]*+");

    private SignedNames() {}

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
                    return base.length() == 1 && Character.isLetter(base.charAt(0)) ? " " : base + " ";
                });
    }
}
