package com.worthwise.store;

import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.message.CopyRowsRequest;
import com.worthwise.protocol.message.CopyRowsResponse;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.runtime.disk.DatabaseReader.Cursor;
import com.worthwise.runtime.disk.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers one {@link CopyRowsRequest} from a snapshot, on a background thread. */
final class RowExporter {
    private final List<TableScan> scans = new ArrayList<>();
    private long byteCount;

    private RowExporter() {}

    static CopyRowsResponse exportRows(ReplicaDatabase database, ReplicaDatabase.View view, CopyRowsRequest request) {
        RowExporter exporter = new RowExporter();
        KeyRange remainingRange =
                KeyRanges.createRange(request.getStartKey(), request.getRange().getEndKey());
        try {
            for (Table table : database.getRangeTables()) {
                exporter.scans.add(new TableScan(ReplicaDatabase.openCursor(view.rows(), table, remainingRange)));
            }
            byte[] nextKey = exporter.readDocuments(request.getMaxBytes());
            CopyRowsResponse.Builder response = CopyRowsResponse.newBuilder().setCheckpoint(view.checkpoint());
            exporter.scans.forEach(scan -> response.addTables(scan.rows));
            if (nextKey != null) {
                response.setNextKey(UnsafeByteOperations.unsafeWrap(nextKey))
                        .setProgress(estimateProgress(database, request.getRange(), nextKey));
            }
            return response.build();
        } finally {
            exporter.scans.forEach(scan -> scan.cursor.close());
        }
    }

    /** Reads whole documents from all tables, and returns the key of the first one that it left, or null. */
    private byte @Nullable [] readDocuments(int maxBytes) {
        scans.forEach(TableScan::advance);
        TableScan documents = scans.getFirst();
        while (true) {
            byte[] documentKey = documents.currentKey;
            for (TableScan details : scans.subList(1, scans.size())) {
                while (details.currentKey != null
                        && (documentKey == null || Arrays.compareUnsigned(details.currentKey, documentKey) < 0)) {
                    byteCount += details.takeRow(details.currentKey);
                }
            }
            if (documentKey == null || (byteCount >= maxBytes && documents.rows.getKeysCount() > 0)) {
                return documentKey;
            }
            byteCount += documents.takeRow(documentKey);
        }
    }

    private static float estimateProgress(ReplicaDatabase database, KeyRange range, byte[] nextKey) {
        byte[] startKey = range.getStartKey().toByteArray();
        Table table = database.getDocumentTable();
        long copiedBytes = database.getDatabase().estimateRangeBytes(table, startKey, nextKey);
        long totalBytes = database.getDatabase()
                .estimateRangeBytes(table, startKey, range.getEndKey().toByteArray());
        return Math.min(1, (float) copiedBytes / Math.max(1, totalBytes));
    }

    private static final class TableScan {
        final Cursor cursor;
        final CopyRowsResponse.TableRows.Builder rows = CopyRowsResponse.TableRows.newBuilder();
        byte @Nullable [] currentKey;

        TableScan(Cursor cursor) {
            this.cursor = cursor;
        }

        void advance() {
            currentKey = cursor.advance() ? cursor.getKey() : null;
        }

        /** Adds the current row, whose key is {@code key}, and returns its size. */
        int takeRow(byte[] key) {
            byte[] value = cursor.getValue();
            rows.addKeys(UnsafeByteOperations.unsafeWrap(key)).addValues(UnsafeByteOperations.unsafeWrap(value));
            advance();
            return key.length + value.length;
        }
    }
}
