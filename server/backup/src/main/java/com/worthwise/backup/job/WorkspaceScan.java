package com.worthwise.backup.job;

import com.google.protobuf.ByteString;
import com.worthwise.backup.task.Tasks;
import com.worthwise.log.copy.BackupDocuments;
import com.worthwise.log.message.CopyBatch;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.log.rows.LogTables;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One pass over the blocks of a chain, from the newest to the oldest, that yields the last row of each document of one
 * workspace with all of its text. An increment omits the text that an earlier block has, so such a row waits for it.
 *
 * <p>The pass remembers the documents that it has seen in a temporary database, so its memory does not grow with the workspace.
 * It blocks on the disk, and is for one thread at a time.
 */
final class WorkspaceScan implements AutoCloseable {
    /** Each value is {@link #FINISHED}, or a serialized {@link CopyBatch.Document} that lacks text. */
    private static final Table DOCUMENTS = new Table("scanned_documents", Table.Layout.WRITE_MOSTLY_VALUES);

    private static final byte[] FINISHED = {};

    private final Disk disk;
    private final String path;
    private final KeyRange range;
    private @Nullable Database database;
    private WorkspaceRow workspace = WorkspaceRow.getDefaultInstance();
    private long liveDocumentCount;
    private long incompleteDocumentCount;
    private boolean closed;

    /** {@code range} has the keys of the workspace. A start of the node deletes the database, by the suffix of its path. */
    WorkspaceScan(Disk disk, long scanId, KeyRange range) {
        this.disk = disk;
        this.range = range;
        path = "workspace-scan-" + scanId + ".tmp";
    }

    /** Takes only the workspace's own row from {@code batch}. */
    void scanWorkspaceRow(CopyBatch batch) {
        if (workspace.getLatestVersion() == 0) {
            batch.getWorkspacesList().stream()
                    .filter(entry -> entry.getKey().equals(range.getStartKey()))
                    .forEach(entry -> workspace = entry.getRow());
        }
    }

    /** Returns the documents that {@code batch} completes. */
    synchronized List<CopyBatch.Document> scanBatch(CopyBatch batch) {
        scanWorkspaceRow(batch);
        List<CopyBatch.Document> completed = new ArrayList<>();
        WriteBatch changes = new WriteBatch();
        for (CopyBatch.Document document : batch.getDocumentsList()) {
            if (KeyRanges.containsKey(range, document.getKey())
                    && document.getRow().getVersion() > workspace.getDeletedVersion()) {
                scanDocument(document, completed, changes);
            }
        }
        if (!changes.getMutations().isEmpty()) {
            openDatabase().write(changes);
        }
        return completed;
    }

    /** Returns the default instance if the workspace was never written. */
    WorkspaceRow getWorkspace() {
        return workspace;
    }

    long getLiveDocumentCount() {
        return liveDocumentCount;
    }

    /** After the last batch, returns the number of documents that the log had lost when it was backed up. */
    long getLostDocumentCount() {
        return incompleteDocumentCount;
    }

    @Override
    public synchronized void close() {
        closed = true;
        if (database != null) {
            database.close();
            database = null;
            disk.deletePath(path);
        }
    }

    private Database openDatabase() {
        if (closed) {
            throw Tasks.createRejection("the restore was cancelled, and its scan at path=" + path + " is deleted");
        }
        if (database == null) {
            database = disk.openDatabase(path, List.of(DOCUMENTS));
        }
        return database;
    }

    /** A batch is of one snapshot, so it has each key once. */
    private void scanDocument(CopyBatch.Document document, List<CopyBatch.Document> completed, WriteBatch changes) {
        byte[] key = document.getKey().toByteArray();
        byte[] known = openDatabase().getValue(DOCUMENTS, key);
        if (known != null && known.length == 0) {
            return;
        }
        CopyBatch.Document merged = known == null
                ? document
                : BackupDocuments.addEarlierText(
                        LogTables.parseMessage(CopyBatch.Document.parser(), ByteString.copyFrom(known)), document);
        incompleteDocumentCount += known == null ? 1 : 0;
        boolean complete = !merged.getRow().getLost() && BackupDocuments.hasWholeText(merged);
        if (complete) {
            completed.add(merged);
            incompleteDocumentCount--;
            liveDocumentCount += merged.getRow().hasHeader() ? 1 : 0;
        }
        changes.put(DOCUMENTS, key, complete || merged.getRow().getLost() ? FINISHED : merged.toByteArray());
    }
}
