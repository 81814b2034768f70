package com.worthwise.log.write;

import com.google.protobuf.ByteString;
import com.worthwise.log.evaluation.TextStatus;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.rows.Changes;
import com.worthwise.log.rows.LogTables;
import com.worthwise.log.state.PartitionState;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.FindBasesResponse;
import com.worthwise.protocol.message.PutDocument;
import com.worthwise.protocol.message.WriteOperation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Does the disk reads and the text encoding of a write request on a worker, so that the leader's event loop does neither. Thread-safe. */
public final class WritePreparer {
    /** Rows within this allowance are always kept. It is proportional to the request, which {@link WriteMemory} has admitted. */
    private static final int ROW_BYTES_PER_REQUEST = 16 << 10;

    private static final int ROW_BYTES_PER_OPERATION = 1 << 10;

    private final PartitionState state;
    private final WriteMemory memory;
    private final TextEncoder encoder;

    public WritePreparer(PartitionState state, WriteMemory memory) {
        this.state = state;
        this.memory = memory;
        encoder = new TextEncoder(state);
    }

    /** Blocks on the disk. {@code response} must complete when the outcome of the operations is decided. */
    public PreparedWrite prepareWrite(List<WriteOperation> operations, CompletableFuture<?> response) {
        PreparedWrite prepared = new PreparedWrite(
                new ArrayList<>(), new HashMap<>(), state.getApplied().getAppliedVersion());
        long allowedBytes = ROW_BYTES_PER_REQUEST;
        long keptBytes = 0;
        RowBudget budget = new RowBudget();
        for (WriteOperation operation : operations) {
            ByteString key = operation.getKey();
            if (!budget.hasCapacity(key)) {
                prepared.operations().add(new PreparedWrite.Operation(operation, TextStatus.UNKNOWN, 0, true));
                continue;
            }
            allowedBytes += ROW_BYTES_PER_OPERATION
                    + operation.getPut().getHeader().getChunkList().size();
            prepared.rows().computeIfAbsent(Keys.getWorkspaceKey(key), state::readStoredWorkspace);
            ByteString row = prepared.rows().get(key);
            if (row == null) {
                row = state.readStoredRow(key);
                boolean allowed = keptBytes + row.size() <= allowedBytes;
                keptBytes += allowed ? row.size() : 0;
                if (allowed || memory.tryChargeSpareBytes(row.size(), response)) {
                    prepared.rows().put(key, row);
                }
            }
            budget.chargeRow(key, row.size());
            prepared.operations().add(prepareOperation(operation, row, response));
        }
        memory.chargeBytes(keptBytes, response);
        return prepared;
    }

    /** Blocks on the disk. The documents beyond a request's {@link RowBudget} get no base. */
    FindBasesResponse findBases(List<ByteString> documentKeys) {
        FindBasesResponse.Builder response = FindBasesResponse.newBuilder();
        RowBudget budget = new RowBudget();
        for (ByteString key : documentKeys) {
            ByteString row = budget.hasCapacity(key) ? state.readStoredRow(key) : ByteString.EMPTY;
            budget.chargeRow(key, row.size());
            response.addBases(encoder.describeBase(key, LogTables.decodeDocument(row)));
        }
        return response.build();
    }

    private PreparedWrite.Operation prepareOperation(
            WriteOperation operation, ByteString storedRow, CompletableFuture<?> response) {
        boolean needsRow = (operation.hasPut() && !operation.getPut().hasDelta())
                || (state.hasLostTexts() && (operation.hasPut() || operation.hasPatch() || operation.hasDelete()));
        DocumentRow row = LogTables.decodeDocument(needsRow ? storedRow : ByteString.EMPTY);
        boolean textLost = state.isTextLost(row);
        WriteOperation encoded =
                operation.getPut().hasEditedText() ? encoder.encodePut(operation, row, response) : operation;
        PutDocument put = encoded.getPut();
        TextStatus textStatus = put.hasPageText() && Changes.hasChunks(row, put)
                ? new TextStatus(row.getTextVersion(), state.hasText(operation.getKey(), row, put), textLost)
                : new TextStatus(0, false, textLost);
        return new PreparedWrite.Operation(encoded, textStatus, storedRow.size(), false);
    }
}
