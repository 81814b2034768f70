package com.worthwise.keyword.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.simulator.KnownFailure;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class QueryTermsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ROADMAP          | our roadmap.
            planning         | She plans ahead
            resume           | Résumé
            Zoë              | ask zoe\u0308
            strasse          | Hauptweg oder Straße
            ΟΔΟΣ             | η οδός
            москва           | МОСКВА
            ann              | Ann's page
            ann              | “Ann’s page”
            O'Brien          | by O’Brien
            later            | now—later
            CVE-2021-44228   | (cve-2021-44228)
            44228            | CVE-2021-44228
            proj123          | see https://example.com/browse/PROJ-123?x=1
            getusername      | calls getUserName()
            user name        | calls getUserName()
            getUserName      | getusername
            retry            | max_retry_count
            v1.2.3           | released v1.2.3.
            abc              | ＡＢＣ
            東京             | 明日は東京都に行きます
            猫               | 我的猫很可爱
            サーバー         | Webサーバーの設定
            검색             | 문서를 검색합니다.
            api              | API를 호출
            IT               | ask IT first
            """)
    void matchesVariant(String query, String text) {
        assertThat(matchesText(query, text)).isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            the plan   | the budget
            marker12   | marker13
            東京       | 京都の東
            ?!         | what?!
            road       | roadmap
            """)
    void ignoresDifferentWord(String query, String text) {
        assertThat(matchesText(query, text)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"512,false", "513,true", "1000,true"})
    void limitsTermCount(int wordCount, boolean expectedTruncated) {
        QueryTerms terms = QueryTerms.analyzeQuery(ByteString.copyFromUtf8(createLongQuery(wordCount) + " w0"));
        assertThat(terms.getTerms()).hasSize(QueryTerms.MAX_TERM_COUNT);
        assertThat(terms.isTruncated()).isEqualTo(expectedTruncated);
    }

    @Test
    void matchesTheLastTermWithinTheLimit() {
        assertThat(matchesText(createLongQuery(600), "w511")).isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "A query keeps its first 512 terms, and its response is partial",
            withExceptions = KnownFailure.class)
    void matchesTheLastTermOfALongQuery() {
        KnownFailure.runAssertion(
                () -> assertThat(matchesText(createLongQuery(600), "w599")).isTrue());
    }

    private static String createLongQuery(int wordCount) {
        return IntStream.range(0, wordCount).mapToObj(index -> "w" + index).collect(Collectors.joining(" "));
    }

    @Test
    void cachedAnalysisEqualsUncachedAnalysis() {
        SplittableRandom random = new SplittableRandom(1);
        int[] alphabet =
                "aabbeeiinngsSTU019  -_.'+#\0/éΣ東京サー한😀\u0301".codePoints().toArray();
        for (int round = 0; round < 5000; round++) {
            int[] codePoints = random.ints(random.nextInt(400), 0, alphabet.length)
                    .map(index -> alphabet[index])
                    .toArray();
            byte[] text = new String(codePoints, 0, codePoints.length).getBytes(StandardCharsets.UTF_8);
            List<Long> expectedHashes = hashTerms(TextAnalyzer.listTerms(text, WordAnalyzer.FOR_DOCUMENTS));
            assertThat(listCachedHashes(text)).isEqualTo(expectedHashes);

            // The extended analysis differs only by its derived terms.
            List<Long> extendedHashes = new ArrayList<>();
            DocumentTerms.visitHashes(text, extendedHashes::add, _ -> {});
            assertThat(extendedHashes).isEqualTo(expectedHashes);
        }
    }

    /** Most words occur several times, so both caches answer with entries. The longest words exceed an entry. */
    @Test
    void cachedExtendedAnalysisEqualsUncachedAnalysis() {
        SplittableRandom random = new SplittableRandom(1);
        String[] parts = "get oauth User Name By Id URL Größe Σοφία 2 256".split(" ", -1);
        List<String> words = IntStream.range(0, 2000)
                .mapToObj(_ -> random.ints(random.nextInt(1, 9), 0, parts.length)
                        .mapToObj(index -> parts[index])
                        .collect(Collectors.joining()))
                .toList();
        int derivedTermCount = 0;
        for (int round = 0; round < 10_000; round++) {
            byte[] word = words.get(random.nextInt(words.size())).getBytes(StandardCharsets.UTF_8);
            byte[] text = TextAnalyzer.removeEncodedData(word);
            List<Long> hashes = new ArrayList<>();
            List<Long> derivedHashes = new ArrayList<>();

            DocumentTerms.visitHashes(word, hashes::add, derivedHashes::add);

            assertThat(hashes).isEqualTo(hashTerms(TextAnalyzer.listTerms(text, WordAnalyzer.FOR_DOCUMENTS)));
            assertThat(derivedHashes).isEqualTo(hashTerms(DerivedTerms.listTerms(text, 0, text.length)));
            derivedTermCount += derivedHashes.size();
        }
        assertThat(derivedTermCount).isGreaterThan(5000);
    }

    @Test
    void cacheReturnsTheTermOfEachWordWhileThreadsReplaceItsEntries() {
        IntStream.range(0, 8).parallel().forEach(seed -> {
            SplittableRandom random = new SplittableRandom(seed);
            for (int round = 0; round < 100_000; round++) {
                // The first form is a plain word, and the second is too long for one.
                String term = "x" + "0".repeat(round % 2 == 0 ? 8 : 16) + random.nextInt(300_000);
                assertThat(listCachedHashes((term + "s").getBytes(StandardCharsets.UTF_8))
                                .equals(List.of(ChunkTerms.hashTerm(term.getBytes(StandardCharsets.UTF_8)))))
                        .isTrue();
            }
        });
    }

    @Test
    void asciiPathGivesTheTermsOfTheFilters() {
        SplittableRandom random = new SplittableRandom(1);
        String[] parts =
                ("a b e i l s t y z A Z 0 1 555 é _ - . _ - . ' ` + # IT The not URL Name Id ies sses eed ed ing ational tional enci izer"
                                + " bli alli ousli ization iveness aliti iviti ility bility logi icate ative alize ical ful ness ement ion")
                        .split(" ", -1);
        for (int round = 0; round < 60_000; round++) {
            String word = random.ints(random.nextInt(1, 8), 0, parts.length)
                    .mapToObj(index -> parts[index])
                    .collect(Collectors.joining());
            byte[] text = word.getBytes(StandardCharsets.UTF_8);
            WordAnalyzer analyzer = List.of(
                            WordAnalyzer.FOR_DOCUMENTS, WordAnalyzer.FOR_QUERIES, WordAnalyzer.FOR_STOP_WORD_QUERIES)
                    .get(round % 3);
            assertThat(analyzer.listTerms(text, 0, text.length).toArray())
                    .as(word)
                    .isEqualTo(analyzer.runFilters(word).toArray());
        }
    }

    /** The prefixes give each ending a stem that is long enough for every rule, and complete the suffixes of over three letters. */
    @Test
    void plainWordsWithEveryEndingHaveTheTermsOfTheFilters() {
        List<String> prefixes = List.of(
                "",
                "B",
                "banan",
                "Banana",
                "banane",
                "bananal",
                "bananou",
                "bananem",
                "bananat",
                "bananiz",
                "bananiza",
                "bananizat",
                "banananab",
                "banananic",
                "bananatio",
                "bananiv",
                "bananbil",
                "banananananan");
        for (int code = 0; code < 26 * 26 * 26; code++) {
            String ending =
                    "" + (char) ('a' + code % 26) + (char) ('a' + code / 26 % 26) + (char) ('a' + code / 26 / 26);
            byte[] text = prefixes.stream()
                    .map(prefix -> prefix + ending)
                    .collect(Collectors.joining(" "))
                    .getBytes(StandardCharsets.UTF_8);
            assertThat(listCachedHashes(text))
                    .as(ending)
                    .isEqualTo(hashTerms(TextAnalyzer.listTerms(text, WordAnalyzer.FOR_DOCUMENTS)));
        }
    }

    @Test
    void termWithTheSameHashDoesNotMatch() {
        assertThat(listCachedHashes("k44117".getBytes(StandardCharsets.UTF_8)))
                .isEqualTo(listCachedHashes("k74281".getBytes(StandardCharsets.UTF_8)));
        assertThat(matchesText("k44117", "k74281")).isFalse();
        assertThat(matchesText("k44117", "k74281 k44117")).isTrue();
    }

    private static List<Long> hashTerms(List<byte[]> terms) {
        return terms.stream().map(ChunkTerms::hashTerm).toList();
    }

    private static List<Long> listCachedHashes(byte[] text) {
        List<Long> hashes = new ArrayList<>();
        TextAnalyzer.visitHashes(text, Analysis.BASIC, (hash, _, _, _) -> hashes.add(hash));
        return hashes;
    }

    private static boolean matchesText(String query, String text) {
        return QueryTerms.analyzeQuery(ByteString.copyFromUtf8(query)).matchesText(ByteString.copyFromUtf8(text));
    }
}
