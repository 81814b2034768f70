package com.worthwise.keyword.analysis;

import java.io.IOException;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;

/**
 * Passes tokens of common ideographs, kana and Hangul syllables around a chain of filters that would not change them. Such text has two
 * tokens for each character, and the filters took four fifths of its analysis.
 *
 * <p>The chain sees such a token as the end of its input, and is then asked again. So none of its filters may read ahead.
 */
final class CjkBypass extends TokenFilter {
    private final Entrance entrance;

    private CjkBypass(Entrance entrance, UnaryOperator<TokenStream> addFilters) {
        super(addFilters.apply(entrance));
        this.entrance = entrance;
    }

    /** Returns a stream with the terms of {@code addFilters.apply(input)}. */
    static TokenStream wrapFilters(TokenStream input, UnaryOperator<TokenStream> addFilters) {
        return new CjkBypass(new Entrance(input), addFilters);
    }

    @Override
    public boolean incrementToken() throws IOException {
        entrance.bypassing = false;
        return input.incrementToken() || entrance.bypassing;
    }

    private static final class Entrance extends TokenFilter {
        private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
        boolean bypassing;

        Entrance(TokenStream input) {
            super(input);
        }

        @Override
        public boolean incrementToken() throws IOException {
            if (!input.incrementToken()) {
                return false;
            }
            bypassing = true;
            for (int index = 0; bypassing && index < term.length(); index++) {
                bypassing = isCommonCjk(term.charAt(index));
            }
            return !bypassing;
        }

        private static boolean isCommonCjk(char character) {
            return (character >= 0x4E00 && character <= 0x9FFF)
                    || (character >= 'ぁ' && character <= 'ゖ')
                    || (character >= 'ァ' && character <= 'ヺ')
                    || character == 'ー'
                    || (character >= '가' && character <= '힣');
        }
    }
}
