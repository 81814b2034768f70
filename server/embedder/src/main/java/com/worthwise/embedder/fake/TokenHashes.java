package com.worthwise.embedder.fake;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;

/**
 * The hashes of a text's tokens. A token is a lowercased run of letters and digits or, in a script without spaces, a
 * pair of adjacent characters. Latin words of one or two letters and common English words of three are dropped, unless
 * the text has no other token. A text without any token has one hash, of its bytes.
 */
final class TokenHashes {
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final int MAX_STOP_WORD_LENGTH = 3;
    private static final long[] THREE_LETTER_STOP_WORDS = Arrays.stream(
                    "the and for are but not you all any can had has her his its our was who".split(" ", -1))
            .mapToLong(word -> word.chars().asLongStream().reduce(0, TokenHashes::appendCharacter))
            .sorted()
            .toArray();
    private static final Set<Character.UnicodeScript> SCRIPTS_WITHOUT_SPACES = EnumSet.of(
            Character.UnicodeScript.HAN,
            Character.UnicodeScript.HIRAGANA,
            Character.UnicodeScript.KATAKANA,
            Character.UnicodeScript.THAI,
            Character.UnicodeScript.LAO,
            Character.UnicodeScript.KHMER,
            Character.UnicodeScript.MYANMAR,
            Character.UnicodeScript.TIBETAN);

    private long[] hashes;
    private int count;
    private boolean keepsStopWords;

    private TokenHashes(int capacity) {
        hashes = new long[capacity];
    }

    static TokenHashes tokenizeText(byte[] text, int offset, int length) {
        TokenHashes tokens = new TokenHashes(length / 6 + 4);
        tokens.addTokens(text, offset, offset + length);
        if (tokens.count == 0) {
            tokens.keepsStopWords = true;
            tokens.addTokens(text, offset, offset + length);
        }
        if (tokens.count == 0) {
            tokens.addHash(Arrays.hashCode(Arrays.copyOfRange(text, offset, offset + length)));
        }
        return tokens;
    }

    long[] getHashes() {
        return hashes;
    }

    int getCount() {
        return count;
    }

    private void addTokens(byte[] text, int start, int end) {
        long hash = 0;
        int wordStart = start;
        boolean isLatin = true;
        for (int i = start; i < end; i++) {
            int character = text[i];
            int lowercase = character | 0x20;
            if (lowercase >= 'a' && lowercase <= 'z') {
                hash = appendCharacter(hash, lowercase);
            } else if (character >= '0' && character <= '9') {
                hash = appendCharacter(hash, character);
                isLatin = false;
            } else if (character < 0) {
                addUnicodeTokens(new String(text, wordStart, end - wordStart, StandardCharsets.UTF_8));
                return;
            } else {
                addWord(hash, i - wordStart, isLatin);
                hash = 0;
                wordStart = i + 1;
                isLatin = true;
            }
        }
        addWord(hash, end - wordStart, isLatin);
    }

    private void addUnicodeTokens(String text) {
        long hash = 0;
        int wordLength = 0;
        boolean isLatin = true;
        int previousCharacter = 0;
        int unspacedRunLength = 0;
        for (int character :
                (text + " ").codePoints().map(Character::toLowerCase).toArray()) {
            boolean isWordCharacter =
                    Character.isLetterOrDigit(character) || Character.getType(character) == Character.NON_SPACING_MARK;
            Character.UnicodeScript script = Character.UnicodeScript.of(character);
            boolean isUnspaced = isWordCharacter && SCRIPTS_WITHOUT_SPACES.contains(script);
            if (isUnspaced && unspacedRunLength > 0) {
                addHash(appendCharacter(appendCharacter(0, previousCharacter), character));
            } else if (!isUnspaced && unspacedRunLength == 1) {
                addHash(appendCharacter(0, previousCharacter));
            }
            unspacedRunLength = isUnspaced ? unspacedRunLength + 1 : 0;
            previousCharacter = character;
            if (isWordCharacter && !isUnspaced) {
                hash = appendCharacter(hash, character);
                wordLength++;
                isLatin &= script == Character.UnicodeScript.LATIN;
            } else {
                addWord(hash, wordLength, isLatin);
                hash = 0;
                wordLength = 0;
                isLatin = true;
            }
        }
    }

    private void addWord(long hash, int length, boolean isLatin) {
        if (length > MAX_STOP_WORD_LENGTH
                || (length > 0 && (keepsStopWords || !isLatin || !isStopWord(hash, length)))) {
            addHash(hash);
        }
    }

    private static boolean isStopWord(long hash, int length) {
        return length < MAX_STOP_WORD_LENGTH || Arrays.binarySearch(THREE_LETTER_STOP_WORDS, hash) >= 0;
    }

    private void addHash(long hash) {
        if (count == hashes.length) {
            hashes = Arrays.copyOf(hashes, 2 * count);
        }
        hashes[count++] = FakeEmbedding.mixBits(hash);
    }

    private static long appendCharacter(long hash, long character) {
        return (Long.rotateLeft(hash, 23) ^ character) * MULTIPLIER;
    }
}
