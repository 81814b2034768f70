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

    private TokenEstimator() {}

    /**
     * Counts each digit, punctuation character and line break of {@code utf8} as a token, and a character of n bytes as
     * n - 1. A run of ASCII letters has further tokens by its length, at capitals and in clusters of consonants.
     */
    static int estimateTokenCount(ByteString utf8) {
        int tokenCount = 0;
        int remainingLetterCount = 0;
        int consonantCount = 0;
        for (int index = 0; index < utf8.size(); index++) {
            byte value = utf8.byteAt(index);
            int lowerCase = value | 0x20;
            if (lowerCase < 'a' || lowerCase > 'z') {
                tokenCount += value == ' ' || (value & 0xC0) == 0xC0 ? 0 : 1;
                remainingLetterCount = 0;
                consonantCount = 0;
                continue;
            }
            consonantCount = "aeiouy".indexOf(lowerCase) < 0 ? consonantCount + 1 : 0;
            if (remainingLetterCount == 0) {
                tokenCount++;
                remainingLetterCount = FIRST_TOKEN_LETTER_COUNT;
            } else if (--remainingLetterCount == 0 || value != lowerCase || consonantCount > MAX_CONSONANT_COUNT) {
                tokenCount++;
                remainingLetterCount = FURTHER_TOKEN_LETTER_COUNT;
            }
        }
        return tokenCount;
    }
}
