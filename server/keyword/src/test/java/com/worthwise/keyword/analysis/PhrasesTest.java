package com.worthwise.keyword.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.Keys;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PhrasesTest {
    private static final ByteString KEY = createKey("page");

    /** No word equals a part of another, but many differ from one only by a sign, a numeral, a unit or a mark. */
    private static final List<String> DISTINCT_WORDS = List.of(
            ("plan plans résumé resume C C++ C# F# F A+ A++ .NET Ⅱ Ⅲ Ⅳ ⑦ ⑧ ½ ¾ 100㎡ 100㎏ 100 x² x³ CO₂ CO₃ ﬁnal ﬂow Straße"
                            + " Zentrix® Orbita™ don’t getUserName snake_case v9.81 ｶﾞｲﾄﾞ ｶｲﾄ 東京 京都 人々 서울 부산 ภาษา ไทย ສະບາຍດີ"
                            + " ភាសា မြန်မာ οδός ΟΔΟΣ мой мои İzmir שלום صَباح می\u200Cخواهم हिन्दी हिंदी அம்மா അവന്\u200D ሰላም ქართული"
                            + " Հայ བོད་སྐད ✅ ❌ 🇩🇪 🇫🇷 👩\u200D💻 5\uFE0F\u20E3 6\uFE0F\u20E3 Ｗｉｄｅ 𝐁𝐨𝐥𝐝 ٢٠٢٤")
                    .split(" ", -1));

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
            ἌΙΔΩ               | ᾄδω                  | true
            ἌΔΩ                | ᾄδω                  | false
            résumé             | Re\u0301sume\u0301   | true
            resume             | résumé               | false
            東京               | 私は東京都に         | true
            東都               | 私は東京都に         | false
            done ✅            | done✅\uFE0F         | true
            done ✅            | done ❌              | false
            🇩🇪 office          | 🇫🇷 office            | false
            第Ⅱ相              | 第Ⅲ相                | false
            phase II           | Phase Ⅱ              | true
            Zentrix Cloud      | Zentrix® Cloud       | true
            Orbita™ Desk       | Orbita Desk          | true
            면적 100㎡         | 전용 면적 100㎡ 아파트 | true
            면적 100㎡         | 면적 100㎏           | false
            final profit       | ﬁnal proﬁt           | true
            große Straße       | GROSSE STRASSE       | true
            ısparta            | ISPARTA              | true
            i\u0307stanbul ofisi | İstanbul ofisi     | true
            ガイド             | 新人向け ｶﾞｲﾄﾞ を読む | true
            ｶｲﾄ                | ｶﾞｲﾄﾞ                | false
            1\uFE0F\u20E3 Go   | 1\uFE0F\u20E3 Go on  | true
            ½ cup              | Add ½ cup            | true
            ½ cup              | Add ¼ cup            | false
            revenue grew       | Revenue¹ grew        | true
            10 m²              | 10 m³                | false
            C++ developer      | a C++ developer      | true
            C++ developer      | a C\\+\\+ developer  | true
            C++ developer      | a C# developer       | false
            C++ developer      | a C developer        | false
            C developer        | a C++ developer      | false
            grade A+           | grade A++            | false
            Disney+ launch     | Disney launch        | false
            notepad plugin     | Notepad++ plugin     | true
            H₃O+ ions          | with H₃O+ ions       | true
            ctrl + c           | Ctrl+C               | true
            c#L10              | main.c#L10           | true
            .NET Core          | ASP.NET Core         | true
            .NET income        | net income           | false
            ภาษาไทย            | ฉันพูดภาษาไทยได้        | true
            ภาษาไทย            | ฉันพูดภาษาลาวได้        | false
            """)
    void matchesWordForWord(String phrase, String text, boolean expected) {
        Phrases phrases = new Phrases(List.of(phrase));
        assertThat(phrases.matchesChunk(KEY, "", ByteString.copyFromUtf8(text))).isEqualTo(expected);
        assertThat(phrases.matchesChunk(KEY, text, ByteString.EMPTY)).isEqualTo(expected);
        assertThat(findsText(phrase, text)).isEqualTo(expected);
    }

    @Test
    void everyPhraseMustOccurWithinTheTitleTheFileNameOrTheText() {
        ByteString key = createKey("directory/e f.md");
        ByteString text = ByteString.copyFromUtf8("c d");
        assertThat(new Phrases(List.of("a b", "c d", "e f")).matchesChunk(key, "a b", text))
                .isTrue();
        assertThat(new Phrases(List.of("a b", "c e")).matchesChunk(key, "a b", text))
                .isFalse();
        for (String phrase : List.of("b c", "b e", "directory", "f md")) {
            assertThat(new Phrases(List.of(phrase)).matchesChunk(key, "a b", text))
                    .as(phrase)
                    .isFalse();
        }
    }

    @Test
    void phraseWithEncodedDataFindsItsText() {
        String phrase = "logo data:image/png;base64,iVBORw0KGgoAAAANSUhEUgAAAAEAAAABCAYAAAAfFcSJ";
        assertThat(findsText(phrase, "Our " + phrase + " ends here")).isTrue();
    }

    /** Each phrase is also tried with one word replaced, which must not match. */
    @Test
    void copiedWordsFindTheirTextTitleOrFileNameAndOtherWordsDoNot() {
        List<String> separators = List.of(" ", " ", ", ", ". ", "\n", " - ", "—", "\u00A0", "、", "\u3000", ") (", ": ");
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 6000; round++) {
            List<String> words = new ArrayList<>(DISTINCT_WORDS);
            Collections.shuffle(words, random);
            List<String> parts = new ArrayList<>();
            for (String word : words.subList(0, 6)) {
                parts.add(word);
                parts.add(separators.get(random.nextInt(separators.size())));
            }
            String text = String.join("", parts);
            int start = random.nextInt(6);
            int wordCount = random.nextInt(1, 7 - start);
            List<String> phraseParts = parts.subList(2 * start, 2 * (start + wordCount) - 1);
            String phrase = String.join("", phraseParts);
            phraseParts.set(2 * random.nextInt(wordCount), words.getLast());
            String otherPhrase = String.join("", phraseParts);
            Predicate<String> findsChunk = switch (round % 3) {
                case 0 -> candidate -> findsText(candidate, text);
                case 1 -> candidate -> findsChunk(candidate, KEY, text, "");
                default -> candidate -> findsChunk(candidate, createKey(text + ".md"), "Heading", "");
            };

            assertThat(findsChunk.test(phrase))
                    .as("phrase=%s text=%s", phrase, text)
                    .isTrue();
            assertThat(findsChunk.test(otherPhrase))
                    .as("phrase=%s text=%s", otherPhrase, text)
                    .isFalse();
        }
    }

    /** Each character of Unicode stands alone, beside itself and beside other scripts. The phrase is a copy, or in another case. */
    @Test
    void wordsOfEveryCharacterFindTheirText() {
        List<String> neighbors = List.of("", "", "ab", "7", "й", "東", "ก", "_", "'", ".", "-", "+", "—");
        SplittableRandom random = new SplittableRandom(1);
        List<String> failures = new ArrayList<>();
        for (int codePoint = 1; codePoint < 0x20000; codePoint++) {
            int type = Character.getType(codePoint);
            boolean uniformScript = Character.isIdeographic(codePoint) || (codePoint >= 0xAC00 && codePoint < 0xD7A4);
            if (type == Character.UNASSIGNED
                    || type == Character.SURROGATE
                    || type == Character.PRIVATE_USE
                    || (uniformScript && codePoint > 0x3400 && codePoint % 64 != 0)) {
                continue;
            }
            String character = Character.toString(codePoint);
            String prefix = neighbors.get(random.nextInt(neighbors.size()));
            String suffix = neighbors.get(random.nextInt(neighbors.size()));
            String word = character.repeat(random.nextInt(1, 3));
            String text = "first " + prefix + word + suffix + " last";
            if (!findsText(prefix + word + suffix + " last", text)) {
                failures.add("copy: codePoint=%X text=%s".formatted(codePoint, text));
            }
            for (String phrase : List.of(character, word + " last", text.toUpperCase(Locale.ROOT) + " ")) {
                if (matchesText(phrase, text) && !findsText(phrase, text)) {
                    failures.add("terms: codePoint=%X phrase=%s text=%s".formatted(codePoint, phrase, text));
                }
            }
        }
        assertThat(failures).isEmpty();
    }

    @Test
    void letterWhoseUpperCaseIsSeveralMatchesThatInBothDirections() {
        List<String> words = IntStream.range(0, 0x20000)
                .mapToObj(Character::toString)
                .filter(letter -> letter.toUpperCase(Locale.ROOT).length() > letter.length())
                .map(letter -> letter.equals("ŉ") ? "in ŉ boek" : "δ" + letter + "δω last")
                .toList();

        assertThat(words).hasSizeGreaterThan(100);
        assertThat(words)
                .filteredOn(text -> !findsText(text.toUpperCase(Locale.ROOT), text)
                        || !findsText(text, text.toUpperCase(Locale.ROOT)))
                .isEmpty();
    }

    /** A missing term would hide a match, because only the chunks with all required terms are checked. */
    @Test
    void textWithAPhraseHasItsRequiredTerms() {
        String[] parts =
                ("a|s|C|IT|the|plans|Name|URL|1|25|é|İ|ß|Σ|й|東|京|サ|ー|한|ไทย|ก|م|क|ा|😀|\uFE0F|™|²|₂|½|Ａ|ｶ|٢|\u00AD|\u200B|\u0301"
                                + "|Ⅱ|㎡|ﬁ|ﾞ|々|\u20E3|®|①|ന്|\u200D|ำ|ו|…|＋"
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
            if (phrases.matchesChunk(KEY, "", text)) {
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

    private static boolean matchesText(String phrase, String text) {
        return new Phrases(List.of(phrase)).matchesChunk(KEY, "", ByteString.copyFromUtf8(text));
    }

    private static boolean findsText(String phrase, String text) {
        return findsChunk(phrase, KEY, "", text);
    }

    /** Returns true if both the postings and the check of the text accept the chunk. */
    private static boolean findsChunk(String phrase, ByteString key, String title, String text) {
        Phrases phrases = new Phrases(List.of(phrase));
        ByteString textBytes = ByteString.copyFromUtf8(text);
        return phrases.matchesChunk(key, title, textBytes)
                && phrases.listRequiredTerms().stream()
                        .map(term -> new QueryTerms(List.of(term)))
                        .allMatch(term -> term.matchesText(textBytes) || term.matchesTitle(key, title));
    }

    private static ByteString createKey(String documentId) {
        return Keys.createDocumentKey(Keys.createWorkspaceKey("workspace"), documentId);
    }
}
