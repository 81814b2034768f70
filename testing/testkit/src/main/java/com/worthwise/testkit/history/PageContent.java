package com.worthwise.testkit.history;

import com.worthwise.protocol.text.ChunkList;
import com.worthwise.protocol.text.Chunker;
import com.worthwise.testkit.workload.TextGenerator;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The text of one put, as the seeds of its paragraphs, with the upper half of each chunk's hash. */
final class PageContent {
    static final PageContent EMPTY = new PageContent(0, new int[0], 0);

    private static final byte[] SEPARATOR = {'\n', '\n'};

    /** A direct-mapped cache. Each edit renders its whole page twice, on the thread that also measures latency. */
    private static final AtomicReferenceArray<Map.@Nullable Entry<ParagraphKey, byte[]>> RECENT_PARAGRAPHS =
            new AtomicReferenceArray<>(16_384);

    private final long pageSeed;
    private final int[] paragraphIds;
    private final int paragraphBytes;
    private final long[] chunkHashes;

    PageContent(long pageSeed, int[] paragraphIds, int paragraphBytes) {
        this.pageSeed = pageSeed;
        this.paragraphIds = paragraphIds.clone();
        this.paragraphBytes = paragraphBytes;
        ChunkList chunks = Chunker.splitText(renderBytes());
        chunkHashes = IntStream.range(0, chunks.getChunkCount())
                .mapToLong(index -> chunks.getHash(index).high())
                .toArray();
    }

    int[] getParagraphIds() {
        return paragraphIds.clone();
    }

    int getChunkCount() {
        return chunkHashes.length;
    }

    long getChunkHash(int chunkIndex) {
        return chunkHashes[chunkIndex];
    }

    long countChunksMissingFrom(PageContent other) {
        return Arrays.stream(chunkHashes)
                .filter(hash -> Arrays.stream(other.chunkHashes).noneMatch(otherHash -> otherHash == hash))
                .count();
    }

    String renderText() {
        return new String(renderBytes(), StandardCharsets.UTF_8);
    }

    String renderChunk(int chunkIndex) {
        byte[] text = renderBytes();
        ChunkList chunks = Chunker.splitText(text);
        return new String(
                text, chunks.getStartByte(chunkIndex), chunks.getLengthBytes(chunkIndex), StandardCharsets.UTF_8);
    }

    private byte[] renderBytes() {
        ByteArrayOutputStream text = new ByteArrayOutputStream(paragraphIds.length * (paragraphBytes + 2));
        for (int paragraphId : paragraphIds) {
            text.writeBytes(renderParagraph(paragraphId));
            text.writeBytes(SEPARATOR);
        }
        return text.toByteArray();
    }

    private byte[] renderParagraph(int paragraphId) {
        ParagraphKey key = new ParagraphKey(pageSeed, paragraphId, paragraphBytes);
        int index = Math.floorMod(HashCommon.mix(key.hashCode()), RECENT_PARAGRAPHS.length());
        Map.Entry<ParagraphKey, byte[]> entry = RECENT_PARAGRAPHS.get(index);
        if (entry == null || !entry.getKey().equals(key)) {
            entry = Map.entry(key, TextGenerator.createParagraph(pageSeed, paragraphId, paragraphBytes));
            RECENT_PARAGRAPHS.set(index, entry);
        }
        return entry.getValue();
    }

    private record ParagraphKey(long pageSeed, int paragraphId, int sizeBytes) {}
}
