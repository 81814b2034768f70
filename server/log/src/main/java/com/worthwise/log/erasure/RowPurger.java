package com.worthwise.log.erasure;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.PurgeRow;
import com.worthwise.log.rows.LogTables;
import com.worthwise.log.rows.PartitionReader;
import com.worthwise.log.versionmap.VersionMap;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.text.TextDeltas;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Removes what no reader can see: the rows of deleted workspaces, and the index entries of keys that a split gave away.
 * It works in short steps on the group's event loop, so it never races with a write to a reopened workspace. Its
 * progress is in the database, but is not replicated.
 */
public final class RowPurger {
    private static final int PURGE_STEP_ROW_COUNT = 128;

    /** A row counts once more for each multiple of this size. */
    private static final int LARGE_ROW_BYTES = 32 << 10;

    private static final int SWEEP_STEP_ENTRY_COUNT = 1024;
    /** Smaller purges leave their space to the regular compactions. */
    private static final int MIN_COMPACTED_ROW_COUNT = 256;
    /** The index is compacted after a purge of about a tenth of its entries, which have about 50 bytes each. */
    private static final int MAX_INDEX_BYTES_PER_PURGED_ROW = 500;

    private final Database database;
    private final VersionMap versionMap;
    private final Consumer<Runnable> compactionQueue;

    /** {@code compactionQueue} runs blocking compactions off the event loop. */
    public RowPurger(Database database, VersionMap versionMap, Consumer<Runnable> compactionQueue) {
        this.versionMap = versionMap;
        this.database = database;
        this.compactionQueue = compactionQueue;
    }

    /** Does a bounded amount of work for a partition with {@code range}, and returns false if none was left. */
    public boolean runStep(KeyRange range) {
        boolean purged = purgeWorkspaces();
        return sweepIndex(range) || purged;
    }

    private boolean purgeWorkspaces() {
        int remainingRowCount = PURGE_STEP_ROW_COUNT;
        try (DatabaseReader.Cursor purges =
                database.openCursor(LogTables.PURGES, LogTables.UNBOUNDED, LogTables.UNBOUNDED)) {
            while (remainingRowCount > 0 && purges.advance()) {
                PurgeRow progress = LogTables.parseValue(PurgeRow.parser(), purges.getValue());
                remainingRowCount -= 1 + purgeWorkspace(purges.getKey(), progress, remainingRowCount);
            }
        }
        return remainingRowCount < PURGE_STEP_ROW_COUNT;
    }

    /** Examines at most {@code maxRowCount} rows of one workspace, and returns their count. */
    private int purgeWorkspace(byte[] workspaceKey, PurgeRow progress, int maxRowCount) {
        ByteString prefix = UnsafeByteOperations.unsafeWrap(workspaceKey);
        long deletedVersion =
                new PartitionReader(database).readWorkspace(prefix).getDeletedVersion();
        byte[] startKey = progress.getNextKey().isEmpty()
                ? Arrays.copyOf(workspaceKey, workspaceKey.length + 1)
                : progress.getNextKey().toByteArray();
        byte[] endKey = Keys.getPrefixRange(prefix).getEndKey().toByteArray();
        WriteBatch batch = new WriteBatch();
        long purgedRowCount = progress.getPurgedRowCount();
        int rowCount = 0;
        try (DatabaseReader.Cursor rows = database.openCursor(LogTables.ROWS, startKey, endKey)) {
            for (; rows.advance(); rowCount++) {
                byte[] key = rows.getKey();
                if (rowCount >= maxRowCount) {
                    PurgeRow next = PurgeRow.newBuilder()
                            .setNextKey(UnsafeByteOperations.unsafeWrap(key))
                            .setPurgedRowCount(purgedRowCount)
                            .build();
                    batch.put(LogTables.PURGES, workspaceKey, next.toByteArray());
                    database.write(batch);
                    return rowCount;
                }
                byte[] value = rows.getValue();
                rowCount += value.length / LARGE_ROW_BYTES;
                DocumentRow row = LogTables.decodeDocument(value);
                if (row.getVersion() <= deletedVersion) {
                    versionMap.removeVersion(row.getVersion());
                    batch.delete(LogTables.ROWS, key);
                    batch.delete(LogTables.CHANGES, LogTables.encodeLong(row.getVersion()));
                    if (row.hasHeader()) {
                        batch.delete(LogTables.TEXTS, key);
                    }
                    if (row.hasDelta()) {
                        batch.delete(LogTables.TEXTS, TextDeltas.createRowKey(key));
                    }
                    purgedRowCount++;
                }
            }
        }
        batch.delete(LogTables.PURGES, workspaceKey);
        database.write(batch);
        if (purgedRowCount >= MIN_COMPACTED_ROW_COUNT) {
            compactDocuments(workspaceKey, endKey);
            long indexBytes = database.estimateRangeBytes(LogTables.CHANGES, LogTables.UNBOUNDED, LogTables.UNBOUNDED);
            if (indexBytes <= purgedRowCount * MAX_INDEX_BYTES_PER_PURGED_ROW) {
                compactTable(LogTables.CHANGES, LogTables.UNBOUNDED, LogTables.UNBOUNDED);
            }
        }
        return rowCount;
    }

    private boolean sweepIndex(KeyRange range) {
        byte[] startKey = database.getValue(LogTables.CONTROL, LogTables.SWEEP_KEY);
        if (startKey == null) {
            return false;
        }
        WriteBatch batch = new WriteBatch();
        try (DatabaseReader.Cursor entries = database.openCursor(LogTables.CHANGES, startKey, LogTables.UNBOUNDED)) {
            for (int entryCount = 0; entries.advance(); entryCount++) {
                if (entryCount == SWEEP_STEP_ENTRY_COUNT) {
                    batch.put(LogTables.CONTROL, LogTables.SWEEP_KEY, entries.getKey());
                    database.write(batch);
                    return true;
                }
                if (!KeyRanges.containsKey(range, LogTables.decodeChangeKey(entries.getValue()))) {
                    batch.delete(LogTables.CHANGES, entries.getKey());
                }
            }
        }
        batch.delete(LogTables.CONTROL, LogTables.SWEEP_KEY);
        database.write(batch);
        if (!range.getStartKey().isEmpty()) {
            compactDocuments(LogTables.UNBOUNDED, range.getStartKey().toByteArray());
        }
        if (!range.getEndKey().isEmpty()) {
            compactDocuments(range.getEndKey().toByteArray(), LogTables.UNBOUNDED);
        }
        compactTable(LogTables.CHANGES, LogTables.UNBOUNDED, LogTables.UNBOUNDED);
        return true;
    }

    private void compactDocuments(byte[] startKey, byte[] endKey) {
        compactTable(LogTables.ROWS, startKey, endKey);
        compactTable(LogTables.TEXTS, startKey, endKey);
    }

    private void compactTable(Table table, byte[] startKey, byte[] endKey) {
        // Without space for it, automatic compactions and the next erasure release the rows.
        compactionQueue.accept(() -> database.tryCompactRange(table, startKey, endKey));
    }
}
