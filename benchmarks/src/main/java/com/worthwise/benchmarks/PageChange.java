package com.worthwise.benchmarks;

import com.worthwise.embedder.fake.FakeEmbedding;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.protocol.text.Chunker;
import com.worthwise.testkit.workload.Edit;
import com.worthwise.testkit.workload.EditKind;
import com.worthwise.testkit.workload.Page;
import com.worthwise.testkit.workload.PageId;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The rows that one edit changes. The client knows the page's previous content, so the peer needs no read. */
record PageChange(
        Edit edit,
        long version,
        byte[] layout,
        List<Chunk> addedChunks,
        List<Chunk> keptChunks,
        List<Chunk> removedChunks) {
    record Chunk(PageId pageId, long hash, String text) {
        float[] computeVector(int dimensions) {
            return FakeEmbedding.embedText(text, dimensions);
        }
    }

    static PageChange fromEdit(Edit edit, long version) {
        PageId id = edit.page().getId();
        byte[] oldText = edit.previous() == null ? new byte[0] : edit.previous().createText();
        byte[] newText =
                edit.kind() == EditKind.DELETE ? new byte[0] : Objects.requireNonNullElse(edit.text(), oldText);
        ChunkList newList = Chunker.splitText(newText);
        Map<Long, Chunk> oldChunks = collectChunks(id, oldText, Chunker.splitText(oldText));
        Map<Long, Chunk> newChunks = collectChunks(id, newText, newList);
        return new PageChange(
                edit,
                version,
                ChunkLayout.encodeLayout(newList),
                selectChunks(newChunks, oldChunks, false),
                selectChunks(newChunks, oldChunks, true),
                selectChunks(oldChunks, newChunks, false));
    }

    /** Returns an integer key of the page within its workspace, which is cheaper for a peer than the document ID. */
    static long encodeDocumentKey(PageId id) {
        return (long) id.slot() << 32 | id.generation();
    }

    static PageId decodeDocumentKey(int workspace, long key) {
        return new PageId(workspace, (int) (key >>> 32), (int) key);
    }

    /** Returns {@code *} alone for a page that every member can read. */
    static List<String> listReaders(Page page) {
        return Objects.requireNonNullElse(page.listReaders(), List.of("*"));
    }

    PageId getPageId() {
        return edit.page().getId();
    }

    boolean changesReaders() {
        return edit.previous() != null && !listReaders(edit.previous()).equals(listReaders(edit.page()));
    }

    private static Map<Long, Chunk> collectChunks(PageId id, byte[] text, ChunkList list) {
        Map<Long, Chunk> chunks = new LinkedHashMap<>();
        for (int i = 0; i < list.getChunkCount(); i++) {
            long hash = list.getHash(i).low();
            String chunkText = new String(text, list.getStartByte(i), list.getLengthBytes(i), StandardCharsets.UTF_8);
            chunks.put(hash, new Chunk(id, hash, chunkText));
        }
        return chunks;
    }

    private static List<Chunk> selectChunks(Map<Long, Chunk> chunks, Map<Long, Chunk> others, boolean isInOthers) {
        return chunks.values().stream()
                .filter(chunk -> others.containsKey(chunk.hash) == isInOthers)
                .toList();
    }
}
