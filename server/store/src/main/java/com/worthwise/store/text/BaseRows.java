package com.worthwise.store.text;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.text.PageText;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.WriteBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Stores a long base text as one row for each block and one for the rest, so that a hit need not read all of it. */
final class BaseRows {
    /** Below this size, one read of the whole text is cheaper than two reads. */
    static final int MIN_DIVIDED_BYTES = 4 * PageText.BLOCK_BYTES;

    private BaseRows() {}

    /** {@code baseBytes} is as in {@link TextDeltas#getBaseBytes}, so the feed can tell which rows a document has. */
    static int countBlocks(int baseBytes) {
        return baseBytes < MIN_DIVIDED_BYTES ? 0 : Math.ceilDiv(baseBytes, PageText.BLOCK_BYTES);
    }

    static byte[] createBlockKey(byte[] documentKey, int blockIndex) {
        return ByteBuffer.allocate(documentKey.length + 1 + Character.BYTES)
                .put(documentKey)
                .put((byte) 1)
                .putChar((char) blockIndex)
                .array();
    }

    /** Puts the whole base row {@code base}, with its first {@code blockCount} blocks in rows of their own. */
    static void putBase(WriteBatch batch, byte[] documentKey, TextRow base, int blockCount) {
        if (blockCount == 0) {
            batch.put(TextStore.TEXTS, documentKey, base.encodeRow());
            return;
        }
        List<ByteString> blocks = new PageText(base.content()).splitBlocks();
        ByteString rest = PageText.joinBlocks(blocks.subList(blockCount, blocks.size()));
        batch.put(
                TextStore.TEXTS,
                documentKey,
                new TextRow(base.baseVersion(), blockCount, base.chunks(), rest).encodeRow());
        for (int index = 0; index < blockCount; index++) {
            batch.put(
                    TextStore.TEXTS,
                    createBlockKey(documentKey, index),
                    new TextRow(base.baseVersion(), 0, TextRow.NO_CHUNKS, blocks.get(index)).encodeRow());
        }
    }

    /** Returns the whole base row for the stored row {@code head}, or null if a block is absent or of another base. */
    static @Nullable TextRow joinBase(DatabaseReader snapshot, byte[] documentKey, TextRow head) {
        if (head.blockCount() == 0) {
            return head;
        }
        List<ByteString> parts = new ArrayList<>();
        for (int index = 0; index < head.blockCount(); index++) {
            TextRow block = findRow(snapshot, createBlockKey(documentKey, index));
            if (block == null || block.baseVersion() != head.baseVersion()) {
                return null;
            }
            parts.add(block.content());
        }
        parts.add(head.content());
        return new TextRow(head.baseVersion(), 0, head.chunks(), PageText.joinBlocks(parts));
    }

    static @Nullable TextRow findRow(DatabaseReader reader, byte[] key) {
        byte[] row = reader.getValue(TextStore.TEXTS, key);
        return row == null ? null : TextRow.parseRow(row);
    }
}
