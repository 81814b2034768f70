package com.worthwise.log.copy;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.CopyBatch;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.log.rows.Changes;
import com.worthwise.log.rows.DocumentRestore;
import com.worthwise.log.rows.StoredText;
import com.worthwise.protocol.message.DeleteDocument;
import com.worthwise.protocol.message.PutDocument;
import com.worthwise.protocol.message.Restore;
import com.worthwise.protocol.message.WorkspaceState;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.text.DocumentText;
import com.worthwise.protocol.text.PageText;

/** Converts the documents of a backup's blocks to write operations, for the restore of one workspace. */
public final class BackupDocuments {
    private BackupDocuments() {}

    public static WorkspaceState describeWorkspace(WorkspaceRow row) {
        return Changes.createWorkspaceState(row);
    }

    public static boolean hasWholeText(CopyBatch.Document document) {
        return StoredText.fromCopy(document).isCompleteAfter(document.getRow(), 0);
    }

    /** Returns {@code document} with the page and the literals that it shares with {@code earlier}, a former row of it. */
    public static CopyBatch.Document addEarlierText(CopyBatch.Document document, CopyBatch.Document earlier) {
        CopyBatch.Document.Builder merged = document.toBuilder();
        if (!document.hasPageText()
                && earlier.hasPageText()
                && Changes.getBaseVersion(earlier.getRow()) == Changes.getBaseVersion(document.getRow())) {
            merged.setPageText(earlier.getPageText());
        }
        if (!document.hasLiterals()
                && earlier.hasLiterals()
                && earlier.getRow().getTextVersion() == document.getRow().getTextVersion()) {
            merged.setLiterals(earlier.getLiterals());
        }
        return merged.build();
    }

    /** Returns the overwriting restore that gives {@code key} the content, readers and source versions of {@code document}. */
    public static WriteOperation createRestoreOperation(CopyBatch.Document document, ByteString key) {
        DocumentRow row = document.getRow();
        PutDocument.Builder put = PutDocument.newBuilder().setHeader(DocumentRestore.getFields(row));
        if (row.hasReaders()) {
            put.setReaders(row.getReaders());
        }
        Restore.Builder restore = Restore.newBuilder()
                .setOverwrite(true)
                .setReplacesSources(true)
                .setSourcesLost(row.getSourcesLost())
                .addAllSources(DocumentRestore.listSources(row))
                .addAllReaderLimits(row.getReaderLimitsList());
        WriteOperation.Builder operation =
                WriteOperation.newBuilder().setKey(key).setBulk(true);
        if (!row.hasHeader()) {
            return operation
                    .setDelete(DeleteDocument.getDefaultInstance())
                    .setRestore(restore.setTombstone(put))
                    .build();
        }
        put.setPageText(
                row.hasDelta()
                        ? PageText.compressText(DocumentText.fromChange(
                                        Changes.createDocumentChange(key, row, StoredText.fromCopy(document)))
                                .readText())
                        : document.getPageText());
        return operation.setPut(put).setRestore(restore).build();
    }
}
