package com.worthwise.keyword.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.FilteringTokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.core.WhitespaceTokenizer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.junit.jupiter.api.Test;

class CjkBypassTest {
    @Test
    void changesNoTermAndNoOrder() throws IOException {
        StringBuilder text = new StringBuilder();
        for (char character = 0x3000; character < 0xD800; character++) {
            text.append("%c %c%c 東%c getIT_Plans IT the ".formatted(character, character, character, character));
        }
        for (WordAnalyzer analyzer : List.of(WordAnalyzer.FOR_DOCUMENTS, WordAnalyzer.FOR_QUERIES)) {
            assertThat(listTerms(text.toString(), input -> CjkBypass.wrapFilters(input, analyzer::addWordFilters)))
                    .isEqualTo(listTerms(text.toString(), analyzer::addWordFilters));
        }
    }

    @Test
    void commonCjkTokensReachNoFilter() throws IOException {
        UnaryOperator<TokenStream> rejectAll = input -> new FilteringTokenFilter(input) {
            @Override
            protected boolean accept() {
                return false;
            }
        };

        assertThat(listTerms("東京 tokyo がー 東a 서울", input -> CjkBypass.wrapFilters(input, rejectAll)))
                .containsExactly("東京", "がー", "서울");
    }

    private static List<String> listTerms(String text, UnaryOperator<TokenStream> addFilters) throws IOException {
        Tokenizer tokenizer = new WhitespaceTokenizer();
        tokenizer.setReader(new StringReader(text));
        List<String> terms = new ArrayList<>();
        try (TokenStream stream = addFilters.apply(tokenizer)) {
            CharTermAttribute term = stream.getAttribute(CharTermAttribute.class);
            stream.reset();
            while (stream.incrementToken()) {
                terms.add(term.toString());
            }
        }
        return terms;
    }
}
