package com.worthwise.log.query;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.log.rows.Changes;
import com.worthwise.log.rows.LogTables;
import com.worthwise.log.rows.PartitionReader;
import com.worthwise.log.rows.SourceOrder;
import com.worthwise.protocol.HeapSizes;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.FetchDocumentsRequest;
import com.worthwise.protocol.message.FetchDocumentsResponse;
import com.worthwise.protocol.message.GetDocumentResponse;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.ScanDocumentsRequest;
import com.worthwise.protocol.message.ScanDocumentsResponse;
import com.worthwise.runtime.disk.DatabaseReader;

/** Answers reads by key from one state. The caller has checked the range. Each answer takes bounded work. */
public final class PartitionQueries {
    static final int MAX_SCANNED_ROW_COUNT = 16_384;
    private static final int MAX_RESPONSE_BYTES = 16 << 20;
    private static final int DEFAULT_RESPONSE_BYTES = 1 << 20;

    private PartitionQueries() {}

    /** Returns the size at which a response ends, for a request's {@code max_bytes}. */
    public static long limitResponseBytes(int requestedBytes) {
        return requestedBytes == 0
                ? DEFAULT_RESPONSE_BYTES
                : Math.min(Integer.toUnsignedLong(requestedBytes), MAX_RESPONSE_BYTES);
    }

    public static GetDocumentResponse getDocument(PartitionReader reader, ByteString key) {
        GetDocumentResponse.Builder response = GetDocumentResponse.newBuilder()
                .setWorkspace(Changes.createWorkspaceState(reader.readWorkspace(Keys.getWorkspaceKey(key))));
        DocumentRow row = reader.readDocument(key);
        Change change = reader.readChange(key, row, true);
        response.setLost(Changes.isLost(row, change));
        if (change.hasHeader()) {
            response.setDocument(change);
            SourceOrder.findHighestSourceVersion(row).ifPresent(response::setSourceVersion);
        } else if (!response.getLost()) {
            response.setTombstoneVersion(row.getVersion());
        }
        return response.build();
    }

    public static FetchDocumentsResponse fetchDocuments(PartitionReader reader, FetchDocumentsRequest request) {
        FetchDocumentsResponse.Builder response = FetchDocumentsResponse.newBuilder();
        long remainingBytes = limitResponseBytes(request.getMaxBytes());
        int keyCount = Math.min(request.getDocumentKeysCount(), MAX_SCANNED_ROW_COUNT);
        int processedCount = 0;
        while (processedCount < keyCount && remainingBytes > 0) {
            ByteString key = request.getDocumentKeys(processedCount++);
            DocumentRow row = reader.readDocument(key);
            if (row.hasHeader()) {
                Change change = reader.readChange(key, row, true);
                response.addDocuments(change);
                remainingBytes -= HeapSizes.estimateBytes(change);
            }
        }
        return response.setProcessedCount(processedCount).build();
    }

    public static ScanDocumentsResponse scanDocuments(PartitionReader reader, ScanDocumentsRequest request) {
        ScanDocumentsResponse.Builder response = ScanDocumentsResponse.newBuilder();
        KeyRange range = request.getRange();
        WorkspaceRow workspace = WorkspaceRow.getDefaultInstance();
        if (!Keys.isWorkspaceBoundary(range.getStartKey())) {
            ByteString workspaceKey = Keys.getWorkspaceKey(range.getStartKey());
            workspace = reader.readWorkspace(workspaceKey);
            if (workspace.getDeletedVersion() != 0) {
                response.addChanges(Changes.createDeletionChange(workspaceKey, workspace));
            }
        }
        long remainingBytes = limitResponseBytes(request.getMaxBytes());
        long scannedBytes = 0;
        reader.getDatabase().enableReadAhead(LogTables.TEXTS);
        try (DatabaseReader.Cursor cursor = openRowCursor(reader, range.getStartKey(), range.getEndKey())) {
            for (int scannedCount = 0; cursor.advance(); scannedCount++) {
                ByteString key = UnsafeByteOperations.unsafeWrap(cursor.getKey());
                if (scannedCount == MAX_SCANNED_ROW_COUNT
                        || remainingBytes <= 0
                        || scannedBytes >= PartitionReader.MAX_SCANNED_ROW_BYTES) {
                    return response.setNextKey(key).build();
                }
                Change change = null;
                if (LogTables.isWorkspaceKey(key)) {
                    workspace = LogTables.parseValue(WorkspaceRow.parser(), cursor.getValue());
                    change = workspace.getDeletedVersion() == 0 ? null : Changes.createDeletionChange(key, workspace);
                } else {
                    byte[] value = cursor.getValue();
                    scannedBytes += value.length;
                    DocumentRow row = LogTables.decodeDocument(value);
                    if (row.getVersion() > workspace.getDeletedVersion()) {
                        change = reader.readChange(key, row, request.getIncludeText());
                        if (Changes.isLost(row, change)) {
                            response.addLostDocumentKeys(key);
                        }
                    }
                }
                if (change != null) {
                    response.addChanges(change);
                    remainingBytes -= HeapSizes.estimateBytes(change);
                }
            }
        }
        return response.build();
    }

    static DatabaseReader.Cursor openRowCursor(PartitionReader reader, ByteString startKey, ByteString endKey) {
        return reader.getDatabase().openCursor(LogTables.ROWS, startKey.toByteArray(), endKey.toByteArray());
    }
}
