package com.worthwise.protocol.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChunkerTest {
    private static final Pattern BLANK = Pattern.compile("[\\p{IsWhite_Space}\\x1c-\\x1f]*");
    private static final List<String> FRAGMENTS = List.of(
            "word", "a", " ", "  ", "\t", "\n", "\n\n", "\n \n", ". ", "漢字", "。", "ภาษาไทย", "e\u0301", "😀", "\u3000",
            "\u00a0", "\0", "# ", "\u001f");

    @Test
    void dividesRandomTextByTheRules() {
        for (int seed = 0; seed < 1500; seed++) {
            String text = createRandomText(new Random(seed));
            List<String> chunks = splitAndCheckText(text);
            for (String lineEnding : List.of("\r\n", "\r")) {
                assertThat(splitAndCheckText(text.replace("\n", lineEnding)))
                        .as("seed %d", seed)
                        .map(chunk -> chunk.replace(lineEnding, "\n"))
                        .isEqualTo(chunks);
            }
        }
    }

    @Test
    void neverDividesParagraphOfAtMost1000Bytes() {
        Random random = new Random(1);
        for (int pageIndex = 0; pageIndex < 500; pageIndex++) {
            List<String> paragraphs = new ArrayList<>();
            StringBuilder page = new StringBuilder();
            for (int index = 0; index < 12; index++) {
                String paragraph = createParagraph(
                                random, List.of(20, 280, 900, 2500).get(random.nextInt(4)))
                        .replace("a ", "a\n");
                paragraphs.add(paragraph);
                page.append(paragraph)
                        .append(" ".repeat(random.nextInt(8) == 0 ? 700 : 0))
                        .append("\n".repeat(random.nextInt(8) == 0 ? 400 : 2));
            }
            List<String> chunks = splitAndCheckText(page.toString());
            for (String paragraph : paragraphs) {
                if (paragraph.replace("\n", "\r\n").length() <= 1000) {
                    assertThat(chunks).anyMatch(chunk -> chunk.contains(paragraph));
                }
            }
        }
    }

    @Test
    void keepsEmojiWholeAtEveryOffset() {
        for (int offset = 1280; offset < 1320; offset++) {
            assertThat(splitAndCheckText("x".repeat(offset) + "😀" + "x".repeat(2000)))
                    .anyMatch(chunk -> chunk.contains("😀"));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " ", "\r\n\r\n\t", "\u3000\u00a0\n\n\u2003"})
    void returnsNoChunkForBlankText(String text) {
        assertThat(splitAndCheckText(text)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"x", "漢", "a ", "a\n", "a\n\n", "{\"key\":[1,2]},"})
    void boundsChunkCountOfLargestRepetitivePage(String unit) {
        String text = unit.repeat((4 << 20) / unit.getBytes(UTF_8).length);
        assertThat(splitAndCheckText(text).size()).isBetween(2000, 6000);
    }

    @Test
    void changesFewChunksAfterInsertIntoLongLine() {
        byte[] bytes = new byte[1 << 20];
        new Random(2).nextBytes(bytes);
        String text = Base64.getEncoder().encodeToString(bytes);
        splitAndCheckText(text);
        assertThat(countNewChunks(text, "inserted" + text)).isBetween(1, 3);
    }

    @Test
    void changesFewChunksAfterInsertAboveParagraphsWithOnePrefix() {
        String text = IntStream.range(0, 2000)
                .mapToObj(index -> "This is the text of paragraph number %04d".formatted(index))
                .collect(Collectors.joining("\n\n"));
        assertThat(countNewChunks(text, "This is the text of paragraph number zero\n\n" + text))
                .isBetween(1, 3);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 300, 600})
    void averagesAbout800BytesAndFewNewChunksPerEdit(int meanParagraphBytes) {
        Random random = new Random(3);
        int pageCount = 2000;
        long byteCount = 0;
        long chunkCount = 0;
        long editedChunkCount = 0;
        long insertedChunkCount = 0;
        for (int pageIndex = 0; pageIndex < pageCount; pageIndex++) {
            List<String> paragraphs = new ArrayList<>();
            for (int index = 0; index < 6600 / meanParagraphBytes; index++) {
                paragraphs.add(
                        createParagraph(random, meanParagraphBytes / 3 + random.nextInt(meanParagraphBytes * 4 / 3)));
            }
            String page = String.join("\n\n", paragraphs);
            byteCount += page.length();
            chunkCount += Chunker.splitText(page.getBytes(UTF_8)).getChunkCount();
            insertedChunkCount += countNewChunks(page, createParagraph(random, meanParagraphBytes) + "\n\n" + page);
            int index = random.nextInt(paragraphs.size());
            String[] words = paragraphs.get(index).split(" ", -1);
            words[random.nextInt(words.length)] = createParagraph(random, 10);
            paragraphs.set(index, String.join(" ", words));
            editedChunkCount += countNewChunks(page, String.join("\n\n", paragraphs));
        }
        assertThat(byteCount / chunkCount).isBetween(700L, 950L);
        assertThat((double) editedChunkCount / pageCount).isBetween(1.0, 1.3);
        assertThat((double) insertedChunkCount / pageCount).isBetween(1.0, 2.0);
    }

    private static int countNewChunks(String before, String after) {
        Set<ChunkHash> hashes = Chunker.splitText(after.getBytes(UTF_8)).collectHashes();
        hashes.removeAll(Chunker.splitText(before.getBytes(UTF_8)).collectHashes());
        return hashes.size();
    }

    private static String createParagraph(Random random, int minBytes) {
        StringBuilder paragraph = new StringBuilder();
        while (paragraph.length() < minBytes) {
            random.ints(2 + random.nextInt(7), 'a', 'z' + 1).forEach(paragraph::appendCodePoint);
            paragraph.append(' ');
        }
        return paragraph.toString().strip();
    }

    /** Each text draws from a few fragments, some of them in long runs. */
    private static String createRandomText(Random random) {
        List<String> fragments = random.ints(1 + random.nextInt(6), 0, FRAGMENTS.size())
                .mapToObj(FRAGMENTS::get)
                .toList();
        StringBuilder text = new StringBuilder();
        for (int length = random.nextInt(8000); text.length() < length; ) {
            text.repeat(
                    fragments.get(random.nextInt(fragments.size())),
                    random.nextInt(200) == 0 ? random.nextInt(1600) : 1);
        }
        return text.toString();
    }

    private static List<String> splitAndCheckText(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        ChunkList list = Chunker.splitText(bytes);
        List<String> chunks = new ArrayList<>();
        int end = 0;
        for (int index = 0; index < list.getChunkCount(); index++) {
            int start = list.getStartByte(index);
            int length = list.getLengthBytes(index);
            assertThat(start).isGreaterThanOrEqualTo(end);
            assertThat(new String(bytes, end, start - end, UTF_8)).matches(BLANK);
            String chunk = new String(bytes, start, length, UTF_8);
            assertThat(length).isBetween(1, 2000);
            assertThat(chunk).doesNotContain("\ufffd").doesNotMatch(BLANK);
            assertThat(list.getHash(index)).isEqualTo(ChunkHash.hashText(chunk.getBytes(UTF_8), 0, length));
            chunks.add(chunk);
            end = start + length;
        }
        assertThat(new String(bytes, end, bytes.length - end, UTF_8)).matches(BLANK);
        return chunks;
    }
}
