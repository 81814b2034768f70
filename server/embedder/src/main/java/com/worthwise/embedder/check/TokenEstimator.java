package com.worthwise.embedder.check;

import com.google.protobuf.ByteString;

/**
 * Estimates the tokens of a text without the model's tokenizer, and errs on the high side: dividing a chunk needlessly
 * costs little, whereas a truncated end cannot be found.
 */
final class TokenEstimator {
    private static final int FIRST_TOKEN_LETTER_COUNT = 4;
    private static final int FURTHER_TOKEN_LETTER_COUNT = 3;
    private static final int MAX_CONSONANT_COUNT = 2;
    private static final int CONSONANT_STATE_COUNT = MAX_CONSONANT_COUNT + 1;

    /**
     * For each state and byte, twice the next state, plus 1 if the byte starts a token. Every embedded chunk is estimated, and
     * the branches of the rules are unpredictable.
     */
    private static final byte[] TRANSITIONS = createTransitions();

    private TokenEstimator() {}

    /**
     * Counts each digit, punctuation character and line break of {@code utf8} as a token, and a character of n bytes as
     * n - 1. A run of ASCII letters has further tokens by its length, at capitals and in clusters of consonants.
     */
    static int estimateTokenCount(ByteString utf8) {
        int tokenCount = 0;
        int state = 0;
        for (byte value : utf8.toByteArray()) {
            int transition = TRANSITIONS[(state << Byte.SIZE) | (value & 0xFF)];
            tokenCount += transition & 1;
            state = transition >> 1;
        }
        return tokenCount;
    }

    private static byte[] createTransitions() {
        byte[] transitions = new byte[((FIRST_TOKEN_LETTER_COUNT + 1) * CONSONANT_STATE_COUNT) << Byte.SIZE];
        for (int index = 0; index < transitions.length; index++) {
            int state = index >> Byte.SIZE;
            transitions[index] =
                    computeTransition(state / CONSONANT_STATE_COUNT, state % CONSONANT_STATE_COUNT, (byte) index);
        }
        return transitions;
    }

    private static byte computeTransition(int remainingLetterCount, int previousConsonantCount, byte value) {
        int lowerCase = value | 0x20;
        if (lowerCase < 'a' || lowerCase > 'z') {
            return encodeTransition(0, 0, value != ' ' && (value & 0xC0) != 0xC0);
        }
        int consonantCount = "aeiouy".indexOf(lowerCase) < 0 ? previousConsonantCount + 1 : 0;
        if (remainingLetterCount == 0) {
            return encodeTransition(FIRST_TOKEN_LETTER_COUNT, consonantCount, true);
        }
        boolean startsToken = remainingLetterCount == 1 || value != lowerCase || consonantCount > MAX_CONSONANT_COUNT;
        return encodeTransition(
                startsToken ? FURTHER_TOKEN_LETTER_COUNT : remainingLetterCount - 1, consonantCount, startsToken);
    }

    private static byte encodeTransition(int remainingLetterCount, int consonantCount, boolean startsToken) {
        int state = remainingLetterCount * CONSONANT_STATE_COUNT + Math.min(consonantCount, MAX_CONSONANT_COUNT);
        return (byte) ((state << 1) | (startsToken ? 1 : 0));
    }
}
