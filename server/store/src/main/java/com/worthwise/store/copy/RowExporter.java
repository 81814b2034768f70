package com.worthwise.store.copy;

import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.message.CopyRowsRequest;
import com.worthwise.protocol.message.CopyRowsResponse;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.DatabaseReader.Cursor;
import com.worthwise.runtime.disk.Table;
import com.worthwise.store.ReplicaDatabase;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Answers one {@link CopyRowsRequest} from a snapshot, on a background thread. */
public final class RowExporter {
    private static final int FOLLOWING_KEY_COUNT = 64;
    /** A part that exceeds its response needs a second request, so parts are planned smaller. */
    private static final double PLANNED_FILL_RATIO = 0.75;

    private static final int VALUE_BATCH_COUNT = 32;

    private final List<TableScan> scans = new ArrayList<>();
    private long byteCount;

    private RowExporter() {}

    public static CopyRowsResponse.Builder exportRows(
            ReplicaDatabase database, ReplicaDatabase.View view, CopyRowsRequest request) {
        RowExporter exporter = new RowExporter();
        KeyRange remainingRange = KeyRanges.createRange(
                request.getStartKey(),
                request.hasEndKey() ? request.getEndKey() : request.getRange().getEndKey());
        try {
            for (Table table : database.getRangeTables()) {
                exporter.scans.add(new TableScan(view.rows(), table, remainingRange));
            }
            byte[] nextKey = exporter.readDocuments(request.getMaxBytes());
            CopyRowsResponse.Builder response = CopyRowsResponse.newBuilder().setCheckpoint(view.checkpoint());
            exporter.scans.forEach(scan -> response.addTables(scan.rows));
            if (request.hasEndKey()) {
                nextKey = nextKey == null ? request.getEndKey().toByteArray() : nextKey;
            } else if (nextKey != null) {
                exporter.addFollowingKeys(response, request.getMaxBytes());
            }
            if (nextKey != null) {
                response.setNextKey(UnsafeByteOperations.unsafeWrap(nextKey))
                        .setProgress(estimateProgress(database, request.getRange(), nextKey));
            }
            return response;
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

    private void addFollowingKeys(CopyRowsResponse.Builder response, int maxBytes) {
        TableScan documents = scans.getFirst();
        long documentsPerPart = Math.max(
                1, (long) (PLANNED_FILL_RATIO * maxBytes * documents.rows.getKeysCount() / (double) byteCount));
        for (long count = 1;
                response.getFollowingKeysCount() < FOLLOWING_KEY_COUNT && documents.cursor.advance();
                count++) {
            if (count % documentsPerPart == 0) {
                response.addFollowingKeys(UnsafeByteOperations.unsafeWrap(documents.cursor.getKey()));
            }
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

    /** Large values are scattered over blob files, so they are read in batches and not through the cursor. */
    private static final class TableScan {
        final DatabaseReader snapshot;
        final Table table;
        final Cursor cursor;
        final CopyRowsResponse.TableRows.Builder rows = CopyRowsResponse.TableRows.newBuilder();
        byte @Nullable [] currentKey;
        private final List<byte[]> batchKeys = new ArrayList<>();
        private List<byte @Nullable []> batchValues = List.of();
        private int batchIndex;
        private boolean exhausted;

        TableScan(DatabaseReader snapshot, Table table, KeyRange range) {
            this.snapshot = snapshot;
            this.table = table;
            cursor = ReplicaDatabase.openCursor(snapshot, table, range);
        }

        void advance() {
            if (table.layout() != Table.Layout.LARGE_VALUES) {
                currentKey = cursor.advance() ? cursor.getKey() : null;
                return;
            }
            if (++batchIndex >= batchKeys.size()) {
                readBatch();
            }
            currentKey = batchKeys.isEmpty() ? null : batchKeys.get(batchIndex);
        }

        /** Adds the current row, whose key is {@code key}, and returns its size. */
        int takeRow(byte[] key) {
            byte[] value =
                    batchKeys.isEmpty() ? cursor.getValue() : Objects.requireNonNull(batchValues.get(batchIndex));
            rows.addKeys(UnsafeByteOperations.unsafeWrap(key)).addValues(UnsafeByteOperations.unsafeWrap(value));
            advance();
            return key.length + value.length;
        }

        private void readBatch() {
            batchIndex = 0;
            batchKeys.clear();
            while (!exhausted && batchKeys.size() < VALUE_BATCH_COUNT) {
                exhausted = !cursor.advance();
                if (!exhausted) {
                    batchKeys.add(cursor.getKey());
                }
            }
            batchValues = snapshot.getValues(table, batchKeys);
        }
    }
}
