package com.worthwise.keyword.analysis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.DocumentHeader;
import com.worthwise.protocol.message.MetadataRow;
import com.worthwise.protocol.text.Chunker;
import com.worthwise.protocol.text.DocumentText;
import com.worthwise.protocol.text.PageText;
import com.worthwise.simulator.KnownFailure;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The terms of identifiers, numbers, symbols, emoji and words with diacritics. */
class AnalysisTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            exception     | IOException
            C++           | written in c++, mostly
            C++           | C/C++17
            C             | C/C++
            C++           | 使用Ｃ＋＋编程
            C++           | “C++’s” rules
            c#            | (C#10)
            C#            | C♯
            C#            | C#+Java
            Java          | C#+Java
            F#            | C#+F#
            C#            | C#and
            C#            | C#Programming
            Gtk#          | Gtk#+Mono
            C++           | C++and
            C++           | C+++Java
            C++           | C+++.NET
            C++           | C++Builder
            builder       | C++Builder
            C#            | C++C#
            C++           | VisualC++
            C#            | learnC#10
            Notepad++     | Notepad++and
            C#            | Markdown escapes C\\#
            C++           | C\\+\\+ guide
            users         | C:\\Users\\ann
            g++           | run `g++-12`
            notepad       | Notepad++
            Notepad++     | notepad
            b             | a+b
            12            | issue#12
            5             | 5+ years
            .NET          | ASP.NET
            net           | the .NET runtime
            IT budget     | ask it
            vitamin A     | plan A
            Will Smith    | ask Will
            \u0643\u062A\u0627\u0628 | \u06A9\u062A\u0627\u0628
            \u0639\u0644\u064A | \u0639\u0644\u06CC
            \u0639\u0644\u0649 | \u0639\u0644\u064A
            مدرسه         | مدرسة
            کتابها        | کتاب\u200Cها
            کتاب          | کتاب\u200Cها
            2024          | ٢٠٢٤
            ۲۰۲۴          | २०२४
            1.5           | ١٫٥
            dont          | don´t
            dont          | don`t
            obrien        | O‘Brien
            м'ясо         | мʼясо
            o'zbek        | oʻzbek
            budget        | bud\u200Bget
            budget        | \uFEFFbud\u2060g\u200Det\u200F
            東京          | 東\u200B京
            東京          | 東\u00AD京
            \u0D05\u0D35\u0D7B | \u0D05\u0D35\u0D28\u0D4D\u200D
            ガス          | ｶﾞｽ
            io            | IOException
            ioexception   | IOException
            ioexception   | java.io.IOException
            oauth         | OAuth-based
            OAUTH         | useOAuthToken
            github        | GitHub-hosted
            github        | GitHubClient
            GITHUB        | createGitHubClient
            mysql         | java.sql.MySQLConnection
            macos         | macOSVersion
            iphone        | iPhoneApp
            s3bucket      | getS3BucketName
            etag          | getETagValue
            iphone        | iPhone-App
            httpresponse  | parseHTTPResponse
            response      | parseHTTPResponse
            http          | parseHTTPResponse
            xml           | XMLHttpRequest
            xml           | XMLToJson
            bucket        | s3Bucket
            s3            | s3Bucket
            url           | base64URL
            etag          | ETag
            tag           | ETag
            url           | getURLsByName
            nvme          | NVMeDevice
            acme          | ACME™ launch
            widget2       | Widget2™ launch
            revenue       | Net revenue¹ grew
            m2            | 40 m²
            co2           | CO₂
            20            | 20℃
            10kg          | 10㎏
            日本          | \u2F47本
            人口          | \u2F08\u2F1D
            1.5           | Dose 1.5 mg
            5551234       | Call 555-1234
            555-1234      | Call 5551234
            1000          | CHF 1'000
            1000.50       | CHF 1’000.50
            1000          | CHF 1’000
            cve202144228  | CVE-2021-44228
            email         | e\u2011mail
            budget        | bud\u00ADget
            αρχη          | ἀρχὴ
            oyo           | Ọ\u0300yọ\u0301
            İzmir         | i\u0307zmir
            отчет         | отчёт
            thé vert      | du thé
            مدير          | م\u064Fد\u0650ي\u0640ر
            שלום          | ש\u05B8\u05C1לו\u05B9ם
            ✅            | ✅done
            done          | ✅done
            ⚠\uFE0F       | ⚠
            note          | ℹ\uFE0FNote
            👍            | 👍🏽
            🇩🇪            | 🇫🇷🇩🇪
            """)
    void matchesVariant(String query, String text) {
        assertThat(matchesText(query, text)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "oauth,OAuth2Client",
        "github,GitHub2Client",
        "oauth,oauth2",
        "SHA,sha256_sum",
        "utf,toUTF8",
        "версия,Версия2"
    })
    void matchesAPartOfAnIdentifierWithoutItsDigits(String query, String text) {
        assertThat(matchesText(query, text)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "getusername,getUserNameById",
        "USERNAMEBYID,x.getUserNameById",
        "xmlhttprequest,newXMLHttpRequest",
        "датаначалагода,ДатаНачалаГодаОтчета"
    })
    void matchesThreePartsOfAnIdentifier(String query, String text) {
        assertThat(matchesText(query, text)).isTrue();
    }

    @Test
    void derivedTermsChangeNeitherOtherTermsNorTheLength() {
        KeywordDocument document = createDocument("OAuth2 notes", "Use getUserNameById with sha256 or SHA.");
        ByteBuffer basic =
                ByteBuffer.wrap(document.listChunks(Analysis.BASIC).getFirst().analyzeTerms());
        ByteBuffer extended = ByteBuffer.wrap(
                document.listChunks(Analysis.EXTENDED).getFirst().analyzeTerms());

        assertThat(ChunkTerms.getLength(extended)).isEqualTo(ChunkTerms.getLength(basic));
        assertThat(listHashes(extended))
                .containsAll(listHashes(basic))
                .hasSizeGreaterThan(listHashes(basic).size());
        assertThat(document.dependsOnAnalysis()).isTrue();
        assertThat(createDocument("Notes", "getUserName in v2, HTTP or 3f2a").dependsOnAnalysis())
                .isFalse();
    }

    @Test
    void endOfALongTitleCountsForEveryChunk() {
        List<KeywordDocument.Chunk> chunks = createDocument(
                        "word ".repeat(60) + "end", "one ".repeat(200) + "\n\n" + "two ".repeat(200))
                .listChunks(Analysis.EXTENDED);

        assertThat(chunks).hasSize(2);
        assertThat(chunks.getLast().titleTerms()).isEqualTo(chunks.getFirst().titleTerms());
    }

    @Test
    @ExpectedToFail(
            value = "Terms are derived from words that end only at ASCII separators",
            withExceptions = KnownFailure.class)
    void matchesAPartOfAnIdentifierInsideChineseText() {
        assertThat(matchesText("oauth2", "使用OAuth2登录。")).isTrue();
        boolean matches = matchesText("oauth", "使用OAuth2登录。");

        KnownFailure.runAssertion(() -> assertThat(matches).isTrue());
    }

    @Test
    @ExpectedToFail(value = "A title is repeated for at most 4 MiB", withExceptions = KnownFailure.class)
    void endOfTheLongestTitleCountsForEveryChunkOfAHugePage() {
        String text = IntStream.range(0, 1100)
                .mapToObj(index -> (1000 + index + " ").repeat(150))
                .collect(Collectors.joining("\n\n"));
        List<KeywordDocument.Chunk> chunks =
                createDocument("word ".repeat(818) + "end", text).listChunks(Analysis.EXTENDED);

        KnownFailure.runAssertion(() -> assertThat(chunks.getLast().titleTerms())
                .isEqualTo(chunks.getFirst().titleTerms()));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            15       | Dose 1.5 mg
            C++      | Appendix C
            C#       | Appendix C
            C#       | C++
            C#       | main.c#L10
            C#       | C##
            C        | C#+Java
            C++      | ABC++
            C        | C++ and C#
            F#       | 70 F
            A+       | grade A
            get      | bud\u00ADget
            15       | ١٫٥
            it plan  | IT budget
            cat OR dog | AS IS OR NOT
            TERMS OF USE | END OF FILE
            15mg     | Dose 1.5mg
            15mg     | Dose 1-5mg
            15       | １．５
            2500     | Price 25.00
            1234567  | Price 12345.67
            100200   | Pages 100-200
            510      | Height 5'10
            v123     | v1.2.3
            102      | 10²
            11       | 1½
            ACME®    | Other®
            IPv6     | I agree
            IPsec    | I agree
            NVMe     | ask me
            gettag   | getETagValue
            getname  | getUserName
            ⚠\uFE0F  | ❤\uFE0F thanks
            ℹ\uFE0F  | I agree
            👍🏽       | 👎🏽
            🇩🇪       | 🇪🇸🇩🇰
            мои      | мой
            कम       | काम
            カス     | ガス
            """)
    void ignoresDifferentWord(String query, String text) {
        assertThat(matchesText(query, text)).isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            IT policy     | IT policy        | it is a policy
            IT POLICY     | IT-Policy        | It is a policy
            IT部门        | IT部门           | it 部门
            Portland OR   | Portland, OR     | Portland or Salem
            .NET          | uses (.NET)      | net revenue
            .env          | edit app/.env    | getConfig().env
            Notepad++     | Notepad++        | Notepad
            """)
    void exactNameMatchesMoreTermsThanItsWord(String query, String exactText, String otherText) {
        assertThat(countMatchedTerms(query, exactText)).isGreaterThan(countMatchedTerms(query, otherText));
    }

    @Test
    void inlineImageHasNoTerms() {
        String text = "![Flow](data:image/png;base64," + "iVBORw0KGgo+HR/".repeat(20) + ") explains checkout";
        assertThat(matchesText("HR", text)).isFalse();
        assertThat(countMatchedTerms("flow checkout", text)).isEqualTo(2);
    }

    /** The alphabets are Base58, Base62 and URL-safe Base64. */
    @ParameterizedTest
    @CsvSource({"58,88,10", "58,87,32", "58,64,10", "62,64,10", "62,100,10", "64,86,10"})
    void findsEachIdOfAList(int alphabetSize, int idLength, int separator) {
        String alphabet = "123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz0OIl-_";
        SplittableRandom random = new SplittableRandom(1);
        List<String> ids = Stream.generate(() -> random.ints(idLength, 0, alphabetSize)
                        .mapToObj(index -> alphabet.substring(index, index + 1))
                        .collect(Collectors.joining()))
                .limit(9)
                .toList();
        String text = String.join(Character.toString(separator), ids);
        assertThat(ids).allMatch(id -> matchesText(id, text));
    }

    @Test
    void wrappedBase64HasNoTerms() {
        byte[] data = new byte[570];
        new SplittableRandom(1).nextBytes(data);
        for (String encoded : List.of(
                Base64.getMimeEncoder().encodeToString(data),
                Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(data) + "=",
                Base64.getMimeEncoder()
                        .encodeToString("Some plain text".repeat(38).getBytes(UTF_8)))) {
            assertThat(TextAnalyzer.removeEncodedData(encoded.getBytes(UTF_8))).isEmpty();
        }
    }

    @Test
    void wordWithManyPartsGetsNoPairs() {
        assertThat(matchesText("github", "createGitHubClientForUser")).isTrue();
        assertThat(matchesText("gkqw", "aBcDefGkQwXyZpLm")).isFalse();
    }

    @Test
    void everyEmojiIsOneDistinctTerm() {
        List<List<ByteString>> terms = IntStream.rangeClosed(0, Character.MAX_CODE_POINT)
                .filter(codePoint -> Character.isEmoji(codePoint) && Character.isExtendedPictographic(codePoint))
                .mapToObj(Character::toString)
                .filter(emoji -> !"©®™".contains(emoji))
                .map(emoji -> {
                    assertThat(matchesText(emoji, "ab" + emoji + "\uFE0Fcd"))
                            .as(emoji)
                            .isTrue();
                    return QueryTerms.analyzeQuery(ByteString.copyFromUtf8(emoji))
                            .getTerms();
                })
                .toList();
        assertThat(terms)
                .hasSizeGreaterThan(1000)
                .allMatch(list -> list.size() == 1)
                .doesNotHaveDuplicates();
    }

    @Test
    void findsAPartAtAnyOffsetOfALongIdentifier() {
        for (int segmentCount = 0; segmentCount < 500; segmentCount++) {
            assertThat(matchesText("quarterly", "segment-".repeat(segmentCount) + "quarterly-report"))
                    .as("segmentCount=%d", segmentCount)
                    .isTrue();
        }
    }

    @Test
    void longWordMatchesOnlyItselfAndHasAShortTerm() {
        String prefix = "k".repeat(1000);
        assertThat(matchesText(prefix + "1", prefix + "1")).isTrue();
        assertThat(matchesText(prefix + "1", prefix + "2")).isFalse();
        assertThat(TextAnalyzer.listTerms("ก".repeat(50_000).getBytes(UTF_8), WordAnalyzer.FOR_DOCUMENTS))
                .allSatisfy(term -> assertThat(term).hasSizeLessThan(256));
    }

    /** The words consist of Han or of squared katakana. */
    @ParameterizedTest
    @ValueSource(ints = {0x4E00, 0x3310})
    void cacheReturnsAllTermsOfWordsThatExceedItsEntries(int firstCodePoint) {
        List<byte[]> words = IntStream.range(0, 16_384)
                .mapToObj(number -> new String(
                                IntStream.range(0, 5)
                                        .map(digit -> firstCodePoint + ((number >> (3 * digit)) & 7))
                                        .toArray(),
                                0,
                                5)
                        .getBytes(UTF_8))
                .toList();
        WordCache cache = new WordCache();
        LongArrayList hashes = new LongArrayList();
        // The second lookup of a word finds the entry of the first, if it fits.
        for (byte[] word : words) {
            for (int count = 0; count < 2; count++) {
                cache.listHashes(word, 0, word.length, hashes);
                assertThat(hashes.toLongArray()).isEqualTo(computeHashes(word));
            }
        }
    }

    @Test
    void cacheEqualsTheAnalyzerWhileThreadsReplaceItsEntries() {
        WordCache cache = new WordCache();
        SplittableRandom random = new SplittableRandom(1);
        List<byte[]> words = Stream.generate(() -> random.ints(random.nextInt(1, 11), 0, 1000)
                        .mapToObj(part -> "p" + part)
                        .collect(Collectors.joining("_"))
                        .getBytes(UTF_8))
                .limit(60_000)
                .toList();
        List<long[]> expected = words.stream().map(AnalysisTest::computeHashes).toList();
        IntStream.range(0, 4).parallel().forEach(seed -> {
            LongArrayList hashes = new LongArrayList();
            assertThat(new SplittableRandom(seed).ints(200_000, 0, words.size()).filter(index -> {
                        cache.listHashes(words.get(index), 0, words.get(index).length, hashes);
                        return !Arrays.equals(hashes.toLongArray(), expected.get(index));
                    }))
                    .isEmpty();
        });
    }

    @Test
    void possessivesAndDecimalsHaveTheTermsOfTheFilters() {
        List<String> parts = List.of(
                "a", "s", "it", "IT", "Plan", "userName", "0", "15", "007", ".", "-", "_", "'", "'s", "’s", "'S");
        SplittableRandom random = new SplittableRandom(1);
        for (int count = 0; count < 30_000; count++) {
            String word = parts.get(random.nextInt(9))
                    + random.ints(random.nextInt(4), 0, parts.size())
                            .mapToObj(parts::get)
                            .collect(Collectors.joining())
                    + parts.get(random.nextInt(parts.size()));
            byte[] bytes = word.getBytes(UTF_8);
            for (WordAnalyzer analyzer : List.of(WordAnalyzer.FOR_DOCUMENTS, WordAnalyzer.FOR_QUERIES)) {
                assertThat(analyzer.listTerms(bytes, 0, bytes.length).toArray())
                        .as(word)
                        .isEqualTo(analyzer.runFilters(word).toArray());
            }
        }
    }

    private static KeywordDocument createDocument(String title, String text) {
        byte[] bytes = text.getBytes(UTF_8);
        return new KeywordDocument(
                Keys.createDocumentKey(Keys.createWorkspaceKey("workspace"), "page"),
                1,
                MetadataRow.newBuilder()
                        .setHeader(DocumentHeader.newBuilder().setTitle(title))
                        .build(),
                new DocumentText(Chunker.splitText(bytes), new PageText(PageText.compressText(bytes)), null));
    }

    private static List<Long> listHashes(ByteBuffer terms) {
        return IntStream.range(0, ChunkTerms.getTermCount(terms))
                .mapToObj(index -> ChunkTerms.getHash(ChunkTerms.getTerm(terms, index)))
                .toList();
    }

    private static long[] computeHashes(byte[] word) {
        return WordAnalyzer.FOR_DOCUMENTS.listTerms(word, 0, word.length).stream()
                .mapToLong(ChunkTerms::hashTerm)
                .toArray();
    }

    private static long countMatchedTerms(String query, String text) {
        return QueryTerms.analyzeQuery(ByteString.copyFromUtf8(query)).getTerms().stream()
                .filter(term -> new QueryTerms(List.of(term)).matchesText(ByteString.copyFromUtf8(text)))
                .count();
    }

    private static boolean matchesText(String query, String text) {
        return QueryTerms.analyzeQuery(ByteString.copyFromUtf8(query)).matchesText(ByteString.copyFromUtf8(text));
    }
}
