package com.worthwise.log.copy;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.CopyBatch;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.log.rows.Changes;
import com.worthwise.log.rows.LogTables;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.runtime.disk.WriteBatch;
import java.util.List;

/**
 * Derives a workspace row that no member can read from the change index and the documents, in one batch of a state copy.
 * An index entry of the workspace key is its deletion or its opening. It counts as the deletion until a document follows.
 */
final class WorkspaceReconstruction {
    private final WorkspaceRow stored;
    private final WorkspaceRow.Builder row;

    WorkspaceReconstruction(WorkspaceRow stored, List<CopyBatch.IndexEntry> entries) {
        this.stored = stored;
        row = stored.toBuilder().setReconstructed(true).clearRestrictedCount();
        entries.stream()
                .filter(entry -> entry.getVersion() > stored.getLatestVersion())
                .forEach(this::addEntry);
    }

    void countDocument(DocumentRow replaced, DocumentRow document) {
        if (document.getVersion() > stored.getLatestVersion()) {
            addCounts(replaced, -1);
            addCounts(document, 1);
        }
    }

    void writeRow(WriteBatch batch, ByteString key) {
        LogTables.putWorkspace(batch, key.toByteArray(), stored, row.build());
    }

    private void addEntry(CopyBatch.IndexEntry entry) {
        WorkspaceRow previous = row.build();
        row.setLatestVersion(entry.getVersion());
        if (Changes.isDeleted(previous)) {
            row.setOpenedVersion(previous.getDeletedVersion())
                    .setOpenedLogTimeMillis(previous.getDeletedLogTimeMillis())
                    .setDeletedVersion(previous.getOpenedVersion())
                    .setDeletedLogTimeMillis(previous.getOpenedLogTimeMillis());
        }
        if (!entry.getDocument()) {
            row.setDeletedVersion(entry.getVersion())
                    .setDeletedLogTimeMillis(entry.getLogTimeMillis())
                    .clearDeletionRestored()
                    .clearAcknowledgedDeletedVersion()
                    .clearDeletedTimeMillis()
                    .clearImported()
                    .clearDocumentCount()
                    .clearChunkCount();
        }
    }

    private void addCounts(DocumentRow document, long sign) {
        if (document.hasHeader() && document.getVersion() > row.getDeletedVersion()) {
            row.setDocumentCount(row.getDocumentCount() + sign)
                    .setChunkCount(row.getChunkCount()
                            + sign * ChunkList.countChunks(document.getHeader().getChunkList()));
        }
    }
}
