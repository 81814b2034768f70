package com.worthwise.store.text;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.message.ChunkReference;
import com.worthwise.protocol.message.TextDelta;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.protocol.text.DocumentText;
import com.worthwise.protocol.text.PageText;
import com.worthwise.protocol.text.TextDeltas;
import com.worthwise.runtime.disk.BufferPool;
import com.worthwise.runtime.disk.DatabaseReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the text of chunks with at most three batched reads: the base rows, the deltas of the documents whose base lacks a
 * chunk, and the blocks of long base texts. It takes no snapshot, and repeats a document whose base is replaced meanwhile.
 */
final class ChunkTextRead {
    /** Bounds the rows in memory at a time. */
    private static final int MAX_SLICE_CHUNK_COUNT = 96;

    /** It holds the rows of most slices. Those of a search of 10 hits take about 25 KB. */
    private static final int SCRATCH_BYTES = 128 << 10;

    private static final BufferPool SCRATCH_BUFFERS =
            new BufferPool(Runtime.getRuntime().availableProcessors() * 2L, () -> ByteBuffer.allocate(SCRATCH_BYTES));

    private final DatabaseReader database;

    /** The stored rows of the current attempt are in it, and every text is a copy. */
    private final ByteBuffer scratch;

    private final List<ChunkReference> chunks;
    private final byte[][] texts;
    private final List<BaseRange> baseRanges = new ArrayList<>();

    private static final class Document {
        final byte[] key;
        final List<Integer> requestIndexes = new ArrayList<>(2);
        /** Of the base row that was read last. */
        long baseVersion;
        /** True if a chunk may be missing only because the base was replaced. */
        boolean inconclusive = true;

        Document(ByteString key) {
            this.key = key.toByteArray();
        }
    }

    private record Base(Document document, TextRow row, PageText text) {}

    private record BaseRange(Base base, int startByte, int lengthBytes, int requestIndex) {
        List<ByteString> listBlockKeys() {
            return IntStream.rangeClosed(
                            startByte / PageText.BLOCK_BYTES, (startByte + lengthBytes - 1) / PageText.BLOCK_BYTES)
                    .mapToObj(
                            index -> UnsafeByteOperations.unsafeWrap(BaseRows.createBlockKey(base.document.key, index)))
                    .toList();
        }
    }

    private record DeltaLookup(Base base, List<Integer> requestIndexes) {}

    private ChunkTextRead(DatabaseReader database, List<ChunkReference> chunks, ByteBuffer scratch) {
        this.scratch = scratch;
        this.database = database;
        this.chunks = chunks;
        texts = new byte[chunks.size()][];
        Arrays.fill(texts, new byte[0]);
    }

    /** Returns the text of each chunk, or an empty array for one that is absent. */
    static byte[][] readChunks(DatabaseReader database, List<ChunkReference> chunks) {
        ByteBuffer scratch = SCRATCH_BUFFERS.tryAcquireBuffer();
        try {
            return new ChunkTextRead(database, chunks, scratch == null ? ByteBuffer.allocate(0) : scratch).readSlices();
        } finally {
            SCRATCH_BUFFERS.releaseBuffer(scratch);
        }
    }

    private byte[][] readSlices() {
        for (int start = 0; start < chunks.size(); start += MAX_SLICE_CHUNK_COUNT) {
            Map<ByteString, Document> documentsByKey = new LinkedHashMap<>();
            for (int index = start; index < Math.min(chunks.size(), start + MAX_SLICE_CHUNK_COUNT); index++) {
                documentsByKey
                        .computeIfAbsent(chunks.get(index).getDocumentKey(), Document::new)
                        .requestIndexes
                        .add(index);
            }
            List<Document> documents = new ArrayList<>(documentsByKey.values());
            while (!documents.isEmpty()) {
                scratch.clear();
                readDeltas(readBases(documents));
                readBaseRanges();
                documents.removeIf(document -> !document.inconclusive);
            }
        }
        return texts;
    }

    private List<DeltaLookup> readBases(List<Document> documents) {
        List<DeltaLookup> lookups = new ArrayList<>();
        documents.forEach(document -> document.inconclusive = false);
        visitRows(documents, document -> document.key, (document, row) -> {
            if (row.baseVersion() == document.baseVersion) {
                return;
            }
            document.baseVersion = row.baseVersion();
            Base base = new Base(document, row, new PageText(row.content()));
            List<Integer> missingIndexes = new ArrayList<>(0);
            for (int requestIndex : document.requestIndexes) {
                int chunkIndex = row.chunks().findChunk(getHash(requestIndex));
                if (chunkIndex < 0) {
                    missingIndexes.add(requestIndex);
                } else {
                    baseRanges.add(new BaseRange(
                            base,
                            row.chunks().getStartByte(chunkIndex),
                            row.chunks().getLengthBytes(chunkIndex),
                            requestIndex));
                }
            }
            if (!missingIndexes.isEmpty()) {
                document.inconclusive = true;
                lookups.add(new DeltaLookup(base, missingIndexes));
            }
        });
        return lookups;
    }

    private void readDeltas(List<DeltaLookup> lookups) {
        visitRows(lookups, lookup -> TextDeltas.createRowKey(lookup.base.document.key), (lookup, row) -> {
            if (row.baseVersion() != lookup.base.row.baseVersion()) {
                return;
            }
            lookup.base.document.inconclusive = false;
            TextDelta delta = row.parseDelta();
            int[] baseOffsets = TextDeltas.decodeBaseOffsets(delta);
            DocumentText literals = new DocumentText(row.chunks(), null, delta);
            for (int requestIndex : lookup.requestIndexes) {
                int chunkIndex = row.chunks().findChunk(getHash(requestIndex));
                if (chunkIndex >= 0 && baseOffsets[chunkIndex] >= 0) {
                    baseRanges.add(new BaseRange(
                            lookup.base,
                            baseOffsets[chunkIndex],
                            row.chunks().getLengthBytes(chunkIndex),
                            requestIndex));
                } else if (chunkIndex >= 0) {
                    texts[requestIndex] = literals.readChunk(chunkIndex);
                }
            }
        });
    }

    private void readBaseRanges() {
        // In text order, so that a block is decompressed once. No two documents share a base version.
        baseRanges.sort(Comparator.comparingLong((BaseRange range) -> range.base.row.baseVersion())
                .thenComparingInt(BaseRange::startByte));
        Set<ByteString> blockKeys = new LinkedHashSet<>();
        for (BaseRange range : baseRanges) {
            if (range.base.row.blockCount() > 0) {
                blockKeys.addAll(range.listBlockKeys());
            }
        }
        Map<ByteString, TextRow> blocksByKey = new HashMap<>();
        visitRows(List.copyOf(blockKeys), ByteString::toByteArray, blocksByKey::put);
        for (BaseRange range : baseRanges) {
            if (range.base.row.blockCount() == 0) {
                texts[range.requestIndex] = range.base.text.readRange(range.startByte, range.lengthBytes);
            } else if (!readFromBlocks(range, blocksByKey)) {
                range.base.document.inconclusive = true;
            }
        }
        baseRanges.clear();
    }

    /** Returns false if the chunk was replaced or erased after its base row was read. */
    private boolean readFromBlocks(BaseRange range, Map<ByteString, TextRow> blocksByKey) {
        List<ByteString> blocks = new ArrayList<>(2);
        for (ByteString key : range.listBlockKeys()) {
            TextRow block = blocksByKey.get(key);
            if (block == null || block.baseVersion() != range.base.row.baseVersion()) {
                return false;
            }
            blocks.add(block.content());
        }
        byte[] text = new PageText(PageText.joinBlocks(blocks))
                .readRange(range.startByte % PageText.BLOCK_BYTES, range.lengthBytes);
        if (!ChunkHash.hashText(text, 0, text.length).equals(getHash(range.requestIndex))) {
            return false;
        }
        texts[range.requestIndex] = text;
        return true;
    }

    /** Reads the rows of {@code items} in one batch, and visits those that exist. */
    private <T> void visitRows(List<T> items, Function<T, byte[]> getKey, BiConsumer<T, TextRow> visitor) {
        if (items.isEmpty()) {
            return;
        }
        List<byte[]> keys = new ArrayList<>(items.size());
        items.forEach(item -> keys.add(getKey.apply(item)));
        List<@Nullable ByteString> rows = database.readValues(TextStore.TEXTS, keys, scratch);
        for (int index = 0; index < items.size(); index++) {
            ByteString row = rows.get(index);
            if (row != null) {
                visitor.accept(items.get(index), TextRow.parseRow(row));
            }
        }
    }

    private ChunkHash getHash(int requestIndex) {
        return ChunkHash.fromBytes(chunks.get(requestIndex).getChunkHash());
    }
}
