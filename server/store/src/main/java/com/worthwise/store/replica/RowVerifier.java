package com.worthwise.store.replica;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.ScanDocumentsResponse;
import com.worthwise.protocol.message.VerifyReplicaResponse;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.runtime.disk.DatabaseReader.Cursor;
import com.worthwise.runtime.disk.Table;
import com.worthwise.store.DocumentRows;
import com.worthwise.store.ReplicaDatabase;
import com.worthwise.store.Store;
import com.worthwise.store.VerificationReport;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Compares a snapshot of a replica with a later scan of the log, on a background thread.
 *
 * <p>A change at or below the snapshot's applied version that is still the latest of its document must be in the
 * snapshot. A document or workspace with a later change is in flight, and is left out.
 */
final class RowVerifier {
    private final ReplicaDatabase database;
    private final ReplicaDatabase.View view;
    private final Store store;
    private final VerificationReport report = new VerificationReport();
    private final Map<ByteString, Change> unmatchedChanges = new LinkedHashMap<>();
    private final Set<ByteString> workspacesDeletedLater = new HashSet<>();
    private final NavigableSet<ByteString> storedKeys = new TreeSet<>(Keys::compareKeys);

    RowVerifier(ReplicaDatabase database, ReplicaDatabase.View view, Store store) {
        this.database = database;
        this.view = view;
        this.store = store;
    }

    /** Compares the part of {@code range} that {@code scan} covers. */
    VerifyReplicaResponse compareRows(KeyRange range, ScanDocumentsResponse scan) {
        for (Change change : scan.getChangesList()) {
            if (change.getKind() != Change.Kind.WORKSPACE_DELETION) {
                unmatchedChanges.put(change.getKey(), change);
            } else if (isInFlight(change)) {
                workspacesDeletedLater.add(change.getKey());
            }
        }
        KeyRange scannedRange =
                scan.hasNextKey() ? KeyRanges.createRange(range.getStartKey(), scan.getNextKey()) : range;
        try (Cursor cursor = ReplicaDatabase.openCursor(view.rows(), database.getDocumentTable(), scannedRange)) {
            while (cursor.advance()) {
                compareDocumentRow(UnsafeByteOperations.unsafeWrap(cursor.getKey()), cursor.getValue());
            }
        }
        for (Change change : unmatchedChanges.values()) {
            if (change.getKind() == Change.Kind.DOCUMENT && !isInFlight(change)) {
                report.addCheckedDocument();
                report.addMissing(change.getKey(), "logVersion=" + change.getVersion());
            }
        }
        for (Table table :
                database.getRangeTables().subList(1, database.getRangeTables().size())) {
            findOrphanedDetails(table, scannedRange);
        }
        VerifyReplicaResponse.Builder response =
                report.toResponse().setLostDocumentCount(scan.getLostDocumentKeysCount());
        if (scan.hasNextKey()) {
            response.setNextKey(scan.getNextKey());
        }
        return response.build();
    }

    private void compareDocumentRow(ByteString key, byte[] row) {
        storedKeys.add(key);
        Change change = unmatchedChanges.remove(key);
        if (change == null ? workspacesDeletedLater.contains(Keys.getWorkspaceKey(key)) : isInFlight(change)) {
            return;
        }
        long storedVersion = DocumentRows.getVersion(row);
        if (change == null || change.getKind() != Change.Kind.DOCUMENT) {
            report.addOrphaned(key, "storedVersion=" + storedVersion);
            return;
        }
        report.addCheckedDocument();
        int logChunkCount = ChunkList.countChunks(change.getHeader().getChunkList());
        if (storedVersion != change.getVersion()) {
            report.addMismatched(key, "storedVersion=" + storedVersion + " logVersion=" + change.getVersion());
        } else if (DocumentRows.getChunkCount(row) != logChunkCount) {
            report.addMismatched(
                    key, "storedChunkCount=" + DocumentRows.getChunkCount(row) + " logChunkCount=" + logChunkCount);
        } else {
            store.compareDocument(view.rows(), change, row, report);
        }
    }

    private void findOrphanedDetails(Table table, KeyRange scannedRange) {
        try (Cursor cursor = ReplicaDatabase.openCursor(view.rows(), table, scannedRange)) {
            while (cursor.advance()) {
                ByteString key = UnsafeByteOperations.unsafeWrap(cursor.getKey());
                ByteString documentKey = storedKeys.floor(key);
                if (documentKey == null || !key.startsWith(documentKey)) {
                    report.addOrphaned(key, "table=" + table.name() + " has a row without a document row");
                }
            }
        }
    }

    private boolean isInFlight(Change change) {
        return change.getVersion() > view.checkpoint().getAppliedVersion();
    }
}
