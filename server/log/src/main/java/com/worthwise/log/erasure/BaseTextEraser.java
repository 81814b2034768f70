package com.worthwise.log.erasure;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.rows.Changes;
import com.worthwise.log.rows.LogTables;
import com.worthwise.log.rows.PartitionReader;
import com.worthwise.log.rows.StoredText;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.protocol.text.TextDeltas;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.WriteBatch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Overwrites the text that edits have removed from the base texts of one replica, and the unusable fields of older tombstones, in
 * steps of bounded size.
 */
public final class BaseTextEraser {
    private static final int STEP_BYTES = 1 << 20;

    private final Database database;

    /** The base texts to replace, the tombstones to rewrite, and the start key of the next step, or null after the last row. */
    public record Step(
            List<Replacement> replacements,
            List<ByteString> tombstoneKeys,
            @Nullable ByteString nextKey) implements ErasureStep {}

    /** A base text without its unused text. */
    public record Replacement(ByteString documentKey, long baseVersion, ByteString basePage) {}

    public BaseTextEraser(Database database) {
        this.database = database;
    }

    /** Blocks while it examines the documents from {@code startKey}. Thread-safe. */
    public static Step prepareStep(PartitionReader snapshot, ByteString startKey) {
        List<Replacement> replacements = new ArrayList<>();
        List<ByteString> tombstoneKeys = new ArrayList<>();
        long readBytes = 0;
        try (DatabaseReader.Cursor rows =
                snapshot.getDatabase().openCursor(LogTables.ROWS, startKey.toByteArray(), LogTables.UNBOUNDED)) {
            while (rows.advance()) {
                ByteString key = UnsafeByteOperations.unsafeWrap(rows.getKey());
                if (readBytes >= STEP_BYTES) {
                    return new Step(replacements, tombstoneKeys, key);
                }
                byte[] value = rows.getValue();
                readBytes += key.size() + value.length;
                DocumentRow row = LogTables.decodeDocument(LogTables.isWorkspaceKey(key) ? null : value);
                if (row.getVersion() != 0 && !row.hasHeader() && Long.BYTES + row.getSerializedSize() < value.length) {
                    tombstoneKeys.add(key);
                }
                ByteString stored =
                        snapshot.readIntactText(key, row.hasDelta(), false).page();
                if (stored != null) {
                    readBytes += stored.size() + row.getDelta().getBaseBytes();
                    ByteString erased = eraseUnusedText(row, stored);
                    if (!erased.equals(stored)) {
                        replacements.add(new Replacement(key, Changes.getBaseVersion(row), erased));
                    }
                }
            }
        }
        return new Step(replacements, tombstoneKeys, null);
    }

    /** Returns {@code text} without what {@code row} does not use, which the member that supplied it can still have. */
    public static StoredText eraseUnusedText(DocumentRow row, StoredText text) {
        ByteString base = text.page();
        return base == null || !row.hasDelta() ? text : new StoredText(eraseUnusedText(row, base), text.literals());
    }

    private static ByteString eraseUnusedText(DocumentRow row, ByteString base) {
        return TextDeltas.eraseUnusedText(base, new ChunkList(row.getHeader().getChunkList()), row.getDelta());
    }

    /** Writes the base texts of {@code step} that no write has replaced meanwhile. Call it on the group's event loop. */
    public void commitStep(Step step) {
        WriteBatch batch = new WriteBatch();
        for (Replacement replacement : step.replacements()) {
            byte[] key = replacement.documentKey().toByteArray();
            DocumentRow row = LogTables.decodeDocument(database.getValue(LogTables.ROWS, key));
            if (Changes.getBaseVersion(row) == replacement.baseVersion()) {
                batch.put(LogTables.TEXTS, key, replacement.basePage().toByteArray());
            }
        }
        for (ByteString tombstoneKey : step.tombstoneKeys()) {
            byte[] key = tombstoneKey.toByteArray();
            DocumentRow row = LogTables.decodeDocument(database.getValue(LogTables.ROWS, key));
            if (row.getVersion() != 0) {
                LogTables.putDocument(batch, key, row, row, StoredText.NONE);
            }
        }
        if (!batch.getMutations().isEmpty()) {
            database.write(batch);
        }
    }
}
