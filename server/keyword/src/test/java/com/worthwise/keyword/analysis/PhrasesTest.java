package com.worthwise.keyword.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PhrasesTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            launch plan        | The LAUNCH, plan-B   | true
            launch plan        | plan the launch      | false
            launch plan        | launch plans         | false
            launch plan        | relaunch plan        | false
            to be or not to be | To be, or not to be? | true
            don't panic        | Don’t panic          | true
            ann                | Ann's page           | true
            CVE 2021 44228     | CVE-2021-44228       | true
            username           | getUserName          | false
            ΟΔΟΣ               | οδος                 | true
            résumé             | Re\u0301sume\u0301   | true
            resume             | résumé               | false
            東京               | 私は東京都に         | true
            東都               | 私は東京都に         | false
            done ✅            | done✅\uFE0F         | true
            done ✅            | done ❌              | false
            """)
    void matchesWordForWord(String phrase, String text, boolean expected) {
        Phrases phrases = new Phrases(List.of(phrase));
        assertThat(phrases.matchesChunk("", ByteString.copyFromUtf8(text))).isEqualTo(expected);
        assertThat(phrases.matchesChunk(text, ByteString.EMPTY)).isEqualTo(expected);
    }

    @Test
    void everyPhraseMustOccurWithinTheTitleOrWithinTheText() {
        ByteString text = ByteString.copyFromUtf8("c d");
        assertThat(new Phrases(List.of("a b", "c d")).matchesChunk("a b", text)).isTrue();
        assertThat(new Phrases(List.of("a b", "c e")).matchesChunk("a b", text)).isFalse();
        assertThat(new Phrases(List.of("b c")).matchesChunk("a b", text)).isFalse();
    }

    /** A missing term would hide a match, because only the chunks with all required terms are checked. */
    @Test
    void textWithAPhraseHasItsRequiredTerms() {
        String[] parts =
                ("a|s|C|IT|the|plans|Name|URL|1|25|é|İ|ß|Σ|й|東|京|サ|ー|한|ไทย|ก|م|क|ा|😀|\uFE0F|™|²|₂|½|Ａ|ｶ|٢|\u00AD|\u200B|\u0301"
                                + "| | | | |-|_|.|,|'|’|+|++|#|/|:|`|\\|—")
                        .split("\\|", -1);
        SplittableRandom random = new SplittableRandom(1);
        int checkedCount = 0;
        for (int round = 0; round < 30_000; round++) {
            List<String> textParts = random.ints(6, 0, parts.length)
                    .mapToObj(index -> parts[index])
                    .toList();
            int start = random.nextInt(4);
            String phrase = String.join("", textParts.subList(start, start + random.nextInt(1, 4)));
            Phrases phrases = new Phrases(List.of(phrase));
            ByteString text = ByteString.copyFromUtf8(String.join("", textParts));
            if (phrases.matchesChunk("", text)) {
                for (ByteString term : phrases.listRequiredTerms()) {
                    assertThat(new QueryTerms(List.of(term)).matchesText(text))
                            .as("text=%s phrase=%s term=%s", text.toStringUtf8(), phrase, term.toStringUtf8())
                            .isTrue();
                    checkedCount++;
                }
            }
        }
        assertThat(checkedCount).isGreaterThan(5000);
    }
}
