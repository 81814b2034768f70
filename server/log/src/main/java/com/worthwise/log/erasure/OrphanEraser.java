package com.worthwise.log.erasure;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.rows.LogTables;
import com.worthwise.log.rows.PartitionReader;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.text.TextDeltas;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.WriteBatch;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Removes the index entries and texts of deleted workspaces that no row refers to, in steps of bounded size. A replica of format
 * version 2 left them when it replaced a row of a deleted workspace that differed from the leader's.
 */
public final class OrphanEraser {
    private static final int STEP_ENTRY_COUNT = 4096;
    private static final int STEP_CANDIDATE_COUNT = 16;

    /** Index entries of documents from before their workspace's deletion, and the start key of the next step, or null after the last. */
    public record Step(
            Map<Long, ByteString> keysByVersion, @Nullable ByteString nextKey) implements ErasureStep {}

    private OrphanEraser() {}

    /** Blocks while it examines the change index from {@code startKey}. Thread-safe. */
    public static Step prepareStep(PartitionReader snapshot, ByteString startKey) {
        Map<Long, ByteString> keysByVersion = new LinkedHashMap<>();
        Map<ByteString, Long> deletedVersions = new HashMap<>();
        try (DatabaseReader.Cursor entries =
                snapshot.getDatabase().openCursor(LogTables.CHANGES, startKey.toByteArray(), LogTables.UNBOUNDED)) {
            for (int entryCount = 0; entries.advance(); entryCount++) {
                if (entryCount == STEP_ENTRY_COUNT || keysByVersion.size() == STEP_CANDIDATE_COUNT) {
                    return new Step(keysByVersion, ByteString.copyFrom(entries.getKey()));
                }
                long version = LogTables.decodeLong(entries.getKey());
                ByteString key = LogTables.decodeChangeKey(entries.getValue());
                long deletedVersion = deletedVersions.computeIfAbsent(
                        Keys.getWorkspaceKey(key),
                        workspaceKey -> snapshot.readWorkspace(workspaceKey).getDeletedVersion());
                if (version <= deletedVersion && !LogTables.isWorkspaceKey(key)) {
                    keysByVersion.put(version, key);
                }
            }
        }
        return new Step(keysByVersion, null);
    }

    /** Removes what the current rows do not refer to. Call it on the group's event loop. */
    public static void commitStep(Database database, Step step) {
        WriteBatch batch = new WriteBatch();
        step.keysByVersion().forEach((version, documentKey) -> {
            byte[] key = documentKey.toByteArray();
            DocumentRow row = LogTables.decodeDocument(database.getValue(LogTables.ROWS, key));
            if (row.getVersion() == version || row.getLost()) {
                return;
            }
            batch.delete(LogTables.CHANGES, LogTables.encodeLong(version));
            if (!row.hasHeader()) {
                batch.delete(LogTables.TEXTS, key);
            }
            if (!row.hasDelta()) {
                batch.delete(LogTables.TEXTS, TextDeltas.createRowKey(key));
            }
        });
        if (!batch.getMutations().isEmpty()) {
            database.write(batch);
        }
    }
}
