package com.worthwise.protocol.text;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.DocumentHeader;
import com.worthwise.protocol.message.TextDelta;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TextDeltasTest {
    private static final List<String> SEPARATORS = List.of("\n\n", "\r\n\r\n", "\n \n\t\n", "\n", " ");

    private final SplittableRandom random = new SplittableRandom(1);
    private long version;

    @ParameterizedTest
    @ValueSource(ints = {4, 10, 60, 300})
    void decodesEveryVersionOfARandomlyEditedText(int paragraphCount) {
        List<String> paragraphs = createParagraphs(paragraphCount);
        Change document = putText(Change.getDefaultInstance(), paragraphs);
        int deltaCount = 0;
        for (int step = 0; step < 150; step++) {
            editParagraphs(paragraphs);
            document = putText(document, paragraphs);
            deltaCount += document.hasDelta() ? 1 : 0;

            byte[] expected = joinParagraphs(paragraphs);
            DocumentText text = DocumentText.fromChange(document);
            assertThat(text.readText()).isEqualTo(expected);
            ChunkList chunks = text.getChunks();
            for (int index = 0; index < chunks.getChunkCount(); index++) {
                int start = chunks.getStartByte(index);
                assertThat(text.readChunk(index))
                        .isEqualTo(Arrays.copyOfRange(expected, start, start + chunks.getLengthBytes(index)));
            }
        }
        assertThat(deltaCount).isBetween(20, 148);
    }

    @Test
    void deltaAloneHasTheNewChunks() {
        List<String> paragraphs = createParagraphs(30);
        Change base = putText(Change.getDefaultInstance(), paragraphs);
        paragraphs.add(7, createParagraph());
        Change edited = putText(base, paragraphs);

        DocumentText text =
                DocumentText.fromChange(edited.toBuilder().clearPageText().build());
        ChunkList baseChunks = new ChunkList(base.getHeader().getChunkList());
        for (int index = 0; index < text.getChunks().getChunkCount(); index++) {
            assertThat(text.canReadChunk(index))
                    .isEqualTo(baseChunks.findChunk(text.getChunks().getHash(index)) < 0);
        }
        assertThat(edited.getDelta().getSerializedSize())
                .isBetween(1, base.getPageText().size() / 4);
    }

    @Test
    void shortenedTextGetsANewPage() {
        List<String> paragraphs = createParagraphs(30);
        Change base = putText(Change.getDefaultInstance(), paragraphs);

        assertThat(putText(base, paragraphs.subList(0, 29)).hasDelta()).isTrue();
        assertThat(putText(base, paragraphs.subList(0, 15)).hasDelta()).isFalse();
        assertThat(putText(base, List.of()).hasDelta()).isFalse();
    }

    @Test
    void changeInheritsOnlyThePartsWithItsVersions() {
        List<String> paragraphs = createParagraphs(30);
        Change base = putText(Change.getDefaultInstance(), paragraphs);
        Change first = putText(base, paragraphs.subList(0, 29));
        Change second = putText(first, paragraphs.subList(1, 29));
        Change otherBase = putText(Change.getDefaultInstance(), paragraphs);
        Change.Builder withoutText = second.toBuilder().clearPageText();
        withoutText.getDeltaBuilder().clearLiterals();
        Change patch = withoutText.build();

        assertThat(TextDeltas.inheritText(patch, second)).isEqualTo(second);
        assertThat(TextDeltas.inheritText(patch, first))
                .isEqualTo(withoutText.setPageText(base.getPageText()).build());
        assertThat(TextDeltas.inheritText(patch, otherBase)).isEqualTo(patch);
    }

    private Change putText(Change previous, List<String> paragraphs) {
        byte[] text = joinParagraphs(paragraphs);
        ChunkList chunks = Chunker.splitText(text);
        TextDelta delta = TextDeltas.encodeText(new PageText(PageText.compressText(text)), chunks, previous);
        Change.Builder document = Change.newBuilder()
                .setTextVersion(++version)
                .setHeader(DocumentHeader.newBuilder().setChunkList(chunks.toBytes()));
        return delta == null
                ? document.setPageText(PageText.compressText(text)).build()
                : document.setPageText(previous.getPageText()).setDelta(delta).build();
    }

    private void editParagraphs(List<String> paragraphs) {
        int index = random.nextInt(paragraphs.size());
        switch (random.nextInt(paragraphs.size() > 1 ? 7 : 5)) {
            case 0 -> paragraphs.set(index, createParagraph());
            case 1 -> paragraphs.add(index, createParagraph());
            case 2 -> paragraphs.add(random.nextInt(paragraphs.size()), paragraphs.get(index));
            case 3 -> Collections.swap(paragraphs, index, random.nextInt(paragraphs.size()));
            case 4 -> paragraphs.set(index, "\n" + paragraphs.get(index) + " ");
            default -> paragraphs.remove(index);
        }
    }

    private List<String> createParagraphs(int count) {
        return IntStream.range(0, count)
                .mapToObj(_ -> createParagraph())
                .collect(Collectors.toCollection(ArrayList::new));
    }

    private String createParagraph() {
        return random.ints(random.nextInt(30, 90))
                        .mapToObj(value -> "é" + Integer.toString(value, 36))
                        .collect(Collectors.joining(" "))
                + SEPARATORS.get(random.nextInt(SEPARATORS.size()));
    }

    private static byte[] joinParagraphs(List<String> paragraphs) {
        return String.join("", paragraphs).getBytes(StandardCharsets.UTF_8);
    }
}
