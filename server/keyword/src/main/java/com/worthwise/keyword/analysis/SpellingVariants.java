package com.worthwise.keyword.analysis;

import java.util.regex.Pattern;

/** Unifies the characters that affect tokenization and differ only by keyboard layout or width, or are invisible. */
final class SpellingVariants {
    static final String CJK_CHARACTER = "[\\p{IsHan}\\p{IsHiragana}\\p{IsKatakana}\\p{IsHangul}ー]";

    /**
     * Format characters, such as soft hyphens and direction marks. Joiners and tags stay inside an emoji or a Malayalam letter, and the
     * zero-width space and non-joiner stay where they can stand for a space.
     */
    private static final Pattern INVISIBLE = Pattern.compile(
            "[\\p{Cf}\\x{34F}&&[^\\x{200B}-\\x{200D}\\x{E0020}-\\x{E007F}]]|(?<!\\x{D4D})\\x{200D}(?!\\p{IsExtended_Pictographic})"
                    + "|[\\x{200B}\\x{200C}](?=" + CJK_CHARACTER + ")");

    private static final int FULL_WIDTH_OFFSET = 'Ａ' - 'A';

    private SpellingVariants() {}

    static String foldVariants(String word) {
        StringBuilder folded = new StringBuilder(word.length());
        INVISIBLE
                .matcher(word)
                .replaceAll("")
                .codePoints()
                .map(SpellingVariants::foldCodePoint)
                .forEach(folded::appendCodePoint);
        return folded.toString();
    }

    private static int foldCodePoint(int codePoint) {
        if (codePoint >= '！' && codePoint <= '～') {
            return codePoint - FULL_WIDTH_OFFSET;
        }
        if (Character.isDigit(codePoint)) {
            return '0' + Character.digit(codePoint, 10);
        }
        return switch (codePoint) {
            // U+05F3 is the Hebrew geresh.
            case '’', '‘', '‛', 'ʼ', 'ʻ', 'ʹ', '´', '′', 0x5F3 -> '\'';
            case '♯' -> '#';
            // The Arabic decimal and thousands separators.
            case 0x66B -> '.';
            case 0x66C -> '\'';
            // Others type a space or nothing in their place, and the terms of an identifier match both.
            case 0x200B, 0x200C -> '_';
            default -> codePoint;
        };
    }
}
