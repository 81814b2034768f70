package com.worthwise.log.write;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.RowHint;
import com.worthwise.log.state.Changes;
import com.worthwise.log.state.LogTables;
import com.worthwise.log.state.PartitionState;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.PutDocument;
import com.worthwise.protocol.message.WriteOperation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Does the disk reads and the text encoding of a write request, on a worker of the leader. The rows travel in the log
 * entry as hints, so no replica reads them on its event loop. Thread-safe.
 */
public final class WritePreparer {
    private static final int HINT_BYTES_PER_REQUEST = 16 << 10;
    private static final int HINT_BYTES_PER_OPERATION = 1 << 10;

    /** An additional allowance. No store has a copy of a tombstone, so only a hint lets a replay inherit the readers of a damaged one. */
    private static final int TOMBSTONE_BYTES_PER_REQUEST = 1 << 20;

    private final PartitionState state;
    private final TextEncoder encoder;

    public WritePreparer(PartitionState state) {
        this.state = state;
        encoder = new TextEncoder(state);
    }

    /** Blocks on the disk. {@code response} must complete when the outcome of the operations is decided. */
    public PreparedWrite prepareWrite(List<WriteOperation> operations, CompletableFuture<?> response) {
        PreparedWrite prepared = new PreparedWrite(
                new ArrayList<>(), new ArrayList<>(), state.getApplied().getAppliedVersion(), new ArrayList<>());
        // Beyond this allowance, the replicas read a row themselves, or small patches would make huge entries.
        long allowedBytes = HINT_BYTES_PER_REQUEST;
        long allowedTombstoneBytes = TOMBSTONE_BYTES_PER_REQUEST;
        ByteString previousWorkspaceKey = ByteString.EMPTY;
        RowBudget budget = new RowBudget();
        for (WriteOperation operation : operations) {
            if (!budget.hasCapacity(operation.getKey())) {
                prepared.operations().add(operation);
                prepared.hints().add(RowHint.getDefaultInstance());
                prepared.rowSizes().add(PreparedWrite.DEFERRED);
                continue;
            }
            ByteString row = state.readStoredRow(operation.getKey());
            budget.chargeRow(operation.getKey(), row.size());
            prepared.rowSizes().add(row.size());
            ByteString workspaceKey = Keys.getWorkspaceKey(operation.getKey());
            RowHint.Builder hint = RowHint.newBuilder();
            if (!workspaceKey.equals(previousWorkspaceKey)) {
                hint.setWorkspace(state.readStoredWorkspace(workspaceKey));
                previousWorkspaceKey = workspaceKey;
            }
            allowedBytes += HINT_BYTES_PER_OPERATION
                    + operation.getPut().getHeader().getChunkList().size();
            DocumentRow document = LogTables.decodeDocument(
                    operation.hasPut() || (state.hasLostTexts() && (operation.hasPatch() || operation.hasDelete()))
                            ? row
                            : ByteString.EMPTY);
            if (workspaceKey.size() < operation.getKey().size() && row.size() <= allowedBytes) {
                hint.setDocument(row);
                allowedBytes -= row.size();
            } else if (inheritsReadersOfTombstone(operation, document) && row.size() <= allowedTombstoneBytes) {
                hint.setDocument(row);
                allowedTombstoneBytes -= row.size();
            }
            hint.setTextLost(state.isTextLost(document));
            prepared.operations().add(operation.hasPut() ? preparePut(operation, document, hint, response) : operation);
            prepared.hints().add(hint.build());
        }
        return prepared;
    }

    private static boolean inheritsReadersOfTombstone(WriteOperation operation, DocumentRow row) {
        return operation.hasPut() && !operation.getPut().hasReaders() && !operation.hasIfVersion() && !row.hasHeader();
    }

    private WriteOperation preparePut(
            WriteOperation operation, DocumentRow row, RowHint.Builder hint, CompletableFuture<?> response) {
        WriteOperation encoded =
                operation.getPut().hasPlainText() ? encoder.encodePut(operation, row, response) : operation;
        PutDocument put = encoded.getPut();
        if (put.hasPageText() && Changes.hasChunks(row, put)) {
            hint.setComparedTextVersion(row.getTextVersion()).setTextEqual(state.hasText(operation.getKey(), row, put));
        }
        return encoded;
    }
}
