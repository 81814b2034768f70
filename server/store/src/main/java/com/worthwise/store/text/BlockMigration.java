package com.worthwise.store.text;

import com.worthwise.protocol.text.TextDeltas;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.format.RowMigration;
import com.worthwise.store.DocumentRows;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Migrates the text rows from version 1, in which every base text is one row. */
final class BlockMigration implements RowMigration {
    /** A document with fewer chunks is short, apart from whitespace, and stays readable as one row. */
    private static final int MIN_CHUNK_COUNT = 32;

    private static final int BATCH_BYTES = 2 << 20;

    @Override
    public byte @Nullable [] migrateBatch(Target target, byte[] position, WriteBatch batch) {
        long readBytes = 0;
        try (DatabaseReader.Cursor documents =
                target.database().openCursor(TextStore.DOCUMENTS, position, new byte[0])) {
            while (documents.advance()) {
                byte[] key = documents.getKey();
                if (readBytes >= BATCH_BYTES) {
                    return key;
                }
                byte[] documentRow = documents.getValue();
                readBytes += key.length + documentRow.length;
                if (DocumentRows.getChunkCount(documentRow) >= MIN_CHUNK_COUNT) {
                    readBytes += divideBase(target.database(), key, documentRow, batch);
                }
            }
        }
        return null;
    }

    /** Returns the size of the base text. */
    private static int divideBase(DatabaseReader database, byte[] key, byte[] documentRow, WriteBatch batch) {
        TextRow base = BaseRows.findRow(database, key);
        if (base == null) {
            throw new DiskException(DiskException.Kind.CORRUPT, "a document row has no base text", null);
        }
        TextRow delta = BaseRows.findRow(database, TextDeltas.createRowKey(key));
        int blockCount = BaseRows.countBlocks(
                delta == null ? base.chunks().getEndByte() : delta.parseDelta().getBaseBytes());
        if (blockCount > 0) {
            BaseRows.putBase(batch, key, base, blockCount);
            batch.put(
                    TextStore.DOCUMENTS,
                    key,
                    ByteBuffer.allocate(documentRow.length + Integer.BYTES)
                            .put(documentRow)
                            .putInt(blockCount)
                            .array());
        }
        return base.content().size();
    }
}
