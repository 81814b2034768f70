package com.worthwise.keyword.analysis;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A word of a phrase, or of the text that it is compared with. It is normalized like a term, but keeps its accents and its ending.
 *
 * <p>A word is a run of letters, marks and numbers, or a superscript number, or one emoji, or one character of a script without spaces.
 *
 * @param letters in lower case
 * @param point whether a point precedes the word
 * @param sign the {@code +}, {@code ++} or {@code #} that follows the word, or an empty string
 * @param pointIsSignificant whether the point belongs to one of the {@link SignedNames}
 * @param signIsSignificant the same for the sign
 * @param foldsIota whether the word has an iota subscript, or the capital iota that is its upper case
 */
record PhraseWord(
        String letters,
        boolean point,
        String sign,
        boolean pointIsSignificant,
        boolean signIsSignificant,
        boolean foldsIota) {
    /** The letters of the scripts whose runs the tokenizer keeps whole, although they have several words. */
    static final String UNSPACED_LETTER = "[\\p{L}&&[\\p{IsThai}\\p{IsLao}\\p{IsKhmer}\\p{IsMyanmar}"
            + "\\p{IsTai_Le}\\p{IsNew_Tai_Lue}\\p{IsTai_Tham}\\p{IsTai_Viet}\\p{IsAhom}]]";

    /** For the result of {@link WordAnalyzer#normalizeWord}. As in the tokenizer, iteration marks join Hangul, and a joiner belongs to the Malayalam letter before it. */
    private static final Pattern WORD = Pattern.compile(WordAnalyzer.EMOJI.pattern()
            + "|\\p{IsHangul}*+[々〻][\\p{IsHangul}々〻]*+"
            + "|" + SpellingVariants.CJK_CHARACTER
            + "|" + UNSPACED_LETTER + "\\p{M}*+"
            + "|(?:(?!" + SpellingVariants.CJK_CHARACTER + "|" + UNSPACED_LETTER + ")[\\p{L}\\p{M}\\p{N}]"
            + "|(?<=\\x{D4D})\\x{200D})++");

    /** For NFD. The upper case of ᾳ is ΑΙ, whereas its term is α. */
    private static final Pattern FOLDED_IOTA = Pattern.compile("\\x{345}|[ΑΗΩ]\\p{M}*+Ι");

    /** Its upper case is an apostrophe and N. Within a word it stays, because the parts would have no terms. */
    private static final Pattern AFRIKAANS_ARTICLE = Pattern.compile("(?<![^\\s(\"“])ŉ(?!\\S)");

    static List<PhraseWord> listWords(String original) {
        String text = (WordAnalyzer.isAscii(original)
                        ? original
                        : SpellingVariants.foldVariants(
                                AFRIKAANS_ARTICLE.matcher(original).replaceAll("'n")))
                .replace("\\+", "+")
                .replace("\\#", "#")
                .replace('`', '\'');
        BitSet signOffsets = new BitSet();
        // A name can divide a run of letters and numbers, as O+ does in H₃O+.
        BitSet wordStarts = new BitSet();
        for (MatchResult name : SignedNames.findTrailingSigns(text)) {
            signOffsets.set(name.start(2));
            wordStarts.set(name.end());
            if (isSingleLetter(name.group(1))) {
                wordStarts.set(name.start());
            }
        }
        List<PhraseWord> words = new ArrayList<>();
        for (int start = 0, end; start < text.length(); start = end) {
            end = start + 1;
            if (!isWordPart(text.charAt(start))) {
                continue;
            }
            boolean superscript = isSuperscriptDigit(text.charAt(start));
            while (end < text.length()
                    && !wordStarts.get(end)
                    && isWordPart(text.charAt(end))
                    && isSuperscriptDigit(text.charAt(end)) == superscript) {
                end++;
            }
            List<String> parts =
                    superscript ? List.of(text.substring(start, end)) : splitRun(text.substring(start, end));
            boolean point = start > 0 && text.charAt(start - 1) == '.';
            boolean leadingPoint = point
                    && text.charAt(start) < 0x80
                    && Character.isLetter(text.charAt(start))
                    && (start == 1 || TextAnalyzer.canPrecedeLeadingPoint(text.charAt(start - 2)));
            for (int index = 0; index < parts.size(); index++) {
                boolean last = index == parts.size() - 1;
                words.add(new PhraseWord(
                        foldWord(parts.get(index)),
                        index == 0 && point,
                        last ? getSign(text, end) : "",
                        index == 0 && leadingPoint,
                        last && signOffsets.get(end),
                        !WordAnalyzer.isAscii(parts.get(index))
                                && FOLDED_IOTA
                                        .matcher(decomposeWord(parts.get(index)))
                                        .find()));
            }
        }
        return words;
    }

    /**
     * Returns true if this word of a phrase matches {@code other} of a text. As for terms, {@code notepad} matches {@code Notepad++},
     * but {@code C} does not match {@code C++}. Significance depends on the neighbors, which a phrase can lack, so one side suffices.
     */
    boolean matchesWord(PhraseWord other) {
        boolean comparesSigns = signIsSignificant || (other.signIsSignificant && isSingleLetter(letters));
        return (letters.equals(other.letters)
                        || (foldsIota && expandIota(letters).equals(expandIota(other.letters))))
                && (!pointIsSignificant || other.point)
                && (!comparesSigns || sign.equals(other.sign));
    }

    /** A phrase can omit such a word, because it is usually a footnote reference. */
    boolean isSuperscript() {
        return isSuperscriptDigit(letters.charAt(0));
    }

    /** {@code run} has no ASCII characters but letters and digits. */
    private static List<String> splitRun(String run) {
        if (WordAnalyzer.isAscii(run)) {
            return List.of(run);
        }
        List<String> parts = new ArrayList<>();
        for (Matcher word = WORD.matcher(WordAnalyzer.normalizeWord(run)); word.find(); ) {
            parts.add(word.group());
        }
        return parts;
    }

    private static String foldWord(String word) {
        return WordAnalyzer.isAscii(word) ? foldCase(word) : Normalizer.normalize(foldCase(word), Normalizer.Form.NFC);
    }

    private static String decomposeWord(String word) {
        return Normalizer.normalize(word, Normalizer.Form.NFD);
    }

    private static String expandIota(String word) {
        return WordAnalyzer.isAscii(word) ? word : decomposeWord(word).replace('\u0345', 'ι');
    }

    /** Words that this makes equal must have equal terms, so it omits the case foldings that {@link WordAnalyzer} lacks. */
    private static String foldCase(String word) {
        StringBuilder folded = new StringBuilder(word.length());
        for (int offset = 0; offset < word.length(); offset = word.offsetByCodePoints(offset, 1)) {
            int lowerCase = Character.toLowerCase(word.codePointAt(offset));
            switch (lowerCase) {
                case 'ß' -> folded.append("ss");
                case 'ς' -> folded.append('σ');
                case 'ı' -> folded.append('i');
                default -> folded.appendCodePoint(lowerCase);
            }
        }
        // The full lower case of İ is i with a combining dot.
        return folded.toString().replace("i\u0307", "i");
    }

    private static String getSign(String text, int offset) {
        if (text.startsWith("+", offset)) {
            return text.startsWith("++", offset) ? "++" : "+";
        }
        return text.startsWith("#", offset) ? "#" : "";
    }

    private static boolean isSingleLetter(String word) {
        return word.length() == 1 && Character.isLetter(word.charAt(0));
    }

    private static boolean isWordPart(char character) {
        return character >= 0x80 || Character.isLetterOrDigit(character);
    }

    private static boolean isSuperscriptDigit(char character) {
        return character >= 0x80 && WordAnalyzer.SUPERSCRIPT_DIGITS.indexOf(character) >= 0;
    }
}
