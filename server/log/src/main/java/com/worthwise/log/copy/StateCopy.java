package com.worthwise.log.copy;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.CopyBatch;
import com.worthwise.log.message.CopyCursor;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.PositionRow;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.log.rows.Changes;
import com.worthwise.log.rows.ErasureTimes;
import com.worthwise.log.rows.LogTables;
import com.worthwise.log.rows.PartitionReader;
import com.worthwise.log.rows.StoredText;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.text.TextDeltas;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.WriteBatch;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Copies a partition's state along the change index. A row that changes after it was copied moves to the end of the
 * index and is copied again, so the receiver equals the source as soon as one batch reaches the end. The cursor is a
 * version, which means the same on every replica. {@link CopyReader} is the source's side.
 */
public final class StateCopy {

    private StateCopy() {}

    public static boolean isUnfinished(DatabaseReader database) {
        return database.getValue(LogTables.CONTROL, LogTables.COPY_KEY) != null;
    }

    public static CopyCursor readCursor(DatabaseReader database) {
        byte[] stored = database.getValue(LogTables.CONTROL, LogTables.COPY_KEY);
        if (stored != null) {
            return LogTables.parseValue(CopyCursor.parser(), stored);
        }
        PositionRow position = new PartitionReader(database).readPosition();
        return CopyCursor.newBuilder()
                .setAfterVersion(position.getAppliedVersion())
                // Inside a base or an increment of a restore, a later row can have text below the applied version.
                .setCompleteVersion(position.getRestore().getLoading() ? 0 : position.getAppliedVersion())
                .setMinSourceIndex(position.getAppliedIndex())
                .setMinSourceVersion(position.getAppliedVersion())
                .setReplayCheckIndex(position.getReplayCheckIndex())
                .build();
    }

    /** An older source could end the copy below rows that the receiver has, or before a split whose rows it lacks. */
    static boolean canFinishCopy(PositionRow source, CopyCursor cursor) {
        return source.getAppliedIndex() >= cursor.getMinSourceIndex()
                && source.getAppliedVersion() >= cursor.getMinSourceVersion();
    }

    public static void writeBatch(Database database, CopyBatch copied) {
        PartitionReader reader = new PartitionReader(database);
        WriteBatch batch = new WriteBatch();
        LogTables.invalidateStoredVersions(batch);
        Map<ByteString, WorkspaceReconstruction> reconstructions = new LinkedHashMap<>();
        for (CopyBatch.Workspace workspace : copied.getWorkspacesList()) {
            WorkspaceRow stored = reader.readWorkspace(workspace.getKey());
            if (!workspace.hasRow()) {
                reconstructions.put(
                        workspace.getKey(), new WorkspaceReconstruction(stored, workspace.getIndexEntriesList()));
            } else if (workspace.getRow().getLatestVersion() >= stored.getLatestVersion()) {
                LogTables.putWorkspace(batch, workspace.getKey().toByteArray(), stored, workspace.getRow());
            }
        }
        for (CopyBatch.Document document : copied.getDocumentsList()) {
            // One at a time, because a small row can replace one of 1 MB.
            byte[] key = document.getKey().toByteArray();
            DocumentRow stored = LogTables.decodeDocument(database.getValue(LogTables.ROWS, key));
            LogTables.putDocument(batch, key, stored, document.getRow(), getNewText(document, stored));
            if (document.getIncomplete() && document.getRow().hasHeader()) {
                markTextLost(batch, document, stored);
            }
            WorkspaceReconstruction reconstruction =
                    reconstructions.isEmpty() ? null : reconstructions.get(Keys.getWorkspaceKey(document.getKey()));
            if (reconstruction != null) {
                reconstruction.countDocument(stored, document.getRow());
            }
        }
        reconstructions.forEach((key, reconstruction) -> reconstruction.writeRow(batch, key));
        inheritErasureTime(database, copied.getErasedBeforeWallClockMillis(), batch);
        CopyCursor cursor = advanceCursor(readCursor(database), copied);
        if (copied.hasPartition() && canFinishCopy(copied.getSourcePosition(), cursor)) {
            if (!copied.getPartition().getRange().equals(reader.readPartition().getRange())) {
                LogTables.deleteForeignRows(batch, copied.getPartition().getRange());
            }
            batch.put(
                    LogTables.CONTROL,
                    LogTables.PARTITION_KEY,
                    copied.getPartition().toByteArray());
            PositionRow.Builder position = copied.getSourcePosition().toBuilder();
            position.setReplayCheckIndex(
                    cursor.getReplayCheckIndex() > position.getAppliedIndex() ? cursor.getReplayCheckIndex() : 0);
            batch.put(
                    LogTables.CONTROL, LogTables.POSITION_KEY, position.build().toByteArray());
            batch.delete(LogTables.CONTROL, LogTables.COPY_KEY);
        } else {

            batch.put(LogTables.CONTROL, LogTables.COPY_KEY, cursor.toByteArray());
        }
        database.write(batch);
    }

    private static void inheritErasureTime(Database database, long sourceMillis, WriteBatch batch) {
        long storedMillis = ErasureTimes.readTime(database);
        boolean empty = !isUnfinished(database) && readCursor(database).getAfterVersion() == 0;
        if (sourceMillis < storedMillis || (empty && sourceMillis != 0)) {
            ErasureTimes.putTime(batch, sourceMillis);
        }
    }

    /** Throws CORRUPT, which rebuilds the replica, if {@code document} omits text that {@code stored} does not have. */
    private static StoredText getNewText(CopyBatch.Document document, DocumentRow stored) {
        DocumentRow row = document.getRow();
        if (!document.getIncomplete() && (lacksPage(document, stored) || lacksLiterals(document, stored))) {
            throw new DiskException(
                    DiskException.Kind.CORRUPT,
                    "the state copy omits textVersion=" + row.getTextVersion() + ", but storedTextVersion="
                            + stored.getTextVersion(),
                    null);
        }
        return StoredText.fromCopy(document);
    }

    /** Also deletes the values of earlier versions, which would be taken for the missing ones. */
    static void markTextLost(WriteBatch batch, CopyBatch.Document document, DocumentRow stored) {
        byte[] key = document.getKey().toByteArray();
        batch.put(
                LogTables.CONTROL, LogTables.encodeLostTextKey(document.getRow().getTextVersion()), new byte[0]);
        if (lacksPage(document, stored)) {
            batch.delete(LogTables.TEXTS, key);
        }
        if (lacksLiterals(document, stored)) {
            batch.delete(LogTables.TEXTS, TextDeltas.createRowKey(key));
        }
    }

    static boolean lacksPage(CopyBatch.Document document, DocumentRow stored) {
        return document.getRow().hasHeader()
                && !document.hasPageText()
                && Changes.getBaseVersion(stored) != Changes.getBaseVersion(document.getRow());
    }

    static boolean lacksLiterals(CopyBatch.Document document, DocumentRow stored) {
        return document.getRow().hasDelta()
                && !document.hasLiterals()
                && stored.getTextVersion() != document.getRow().getTextVersion();
    }

    private static CopyCursor advanceCursor(CopyCursor cursor, CopyBatch copied) {
        PositionRow source = copied.getSourcePosition();
        return cursor.toBuilder()
                // A source with cluster version 4 that loads a backup can cover versions that it has not loaded yet.
                .setAfterVersion(Math.min(copied.getThroughVersion(), source.getAppliedVersion()))
                .setReplayCheckIndex(Math.max(cursor.getReplayCheckIndex(), source.getReplayCheckIndex()))
                .setMinSourceIndex(Math.max(
                        cursor.getMinSourceIndex(), Math.max(source.getAppliedIndex(), copied.getRepairIndex())))
                .setMinSourceVersion(Math.max(
                        cursor.getMinSourceVersion(), Math.max(source.getAppliedVersion(), copied.getRepairVersion())))
                .build();
    }
}
