package com.worthwise.log.query;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.log.rows.Changes;
import com.worthwise.log.rows.DocumentRestore;
import com.worthwise.log.rows.LogTables;
import com.worthwise.log.rows.PartitionReader;
import com.worthwise.log.rows.SourceOrder;
import com.worthwise.protocol.DocumentMatcher;
import com.worthwise.protocol.HeapSizes;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.ListDocumentsRequest;
import com.worthwise.protocol.message.ListDocumentsResponse;
import com.worthwise.protocol.message.ListRecordsResponse;
import com.worthwise.protocol.message.ListWorkspacesResponse;
import com.worthwise.protocol.text.DocumentText;
import com.worthwise.runtime.disk.DatabaseReader;
import java.util.Optional;
import java.util.function.Predicate;

/** Lists workspaces, documents and records from one state, with bounded work. The caller has checked the range. */
public final class ListingQueries {
    /** A response ends with the row that reaches this size, with its text uncompressed. */
    private static final int MAX_RECORD_BYTES = 1 << 20;

    /** Bounds the work of a read in which a filter fails most rows. */
    private static final int MAX_SCANNED_BYTES = 8 << 20;

    /** The test of one clause of an expression costs about as much as decoding this many bytes of a row. */
    private static final int BYTES_PER_CLAUSE = 32;

    /** Receives the rows of a listing. */
    private interface RowCollector {
        /** Returns the bytes that were read for {@code row}. */
        long addRow(ByteString key, DocumentRow row);
    }

    private ListingQueries() {}

    public static ListWorkspacesResponse listWorkspaces(PartitionReader reader, KeyRange range, int limit) {
        ListWorkspacesResponse.Builder response =
                ListWorkspacesResponse.newBuilder().setEndKey(range.getEndKey());
        try (DatabaseReader.Cursor cursor =
                PartitionQueries.openRowCursor(reader, range.getStartKey(), range.getEndKey())) {
            while (response.getEntriesCount() < limit && cursor.advance()) {
                // The row of a workspace precedes those of its documents.
                ByteString key = UnsafeByteOperations.unsafeWrap(cursor.getKey());
                WorkspaceRow row = LogTables.parseValue(WorkspaceRow.parser(), cursor.getValue());
                response.addEntries(ListWorkspacesResponse.Entry.newBuilder()
                        .setWorkspaceKey(key)
                        .setWorkspace(Changes.createWorkspaceState(row)));
                ByteString nextKey = Keys.getPrefixRange(key).getEndKey();
                if (!KeyRanges.containsKey(range, nextKey)) {
                    break;
                }
                cursor.seek(nextKey.toByteArray());
            }
        }
        return response.build();
    }

    public static ListDocumentsResponse listDocuments(PartitionReader reader, ListDocumentsRequest request) {
        WorkspaceRow workspace = reader.readWorkspace(request.getWorkspaceKey());
        ListDocumentsResponse.Builder response =
                ListDocumentsResponse.newBuilder().setWorkspace(Changes.createWorkspaceState(workspace));
        if (workspace.getDocumentCount() > 0) {
            DocumentMatcher matcher = new DocumentMatcher(request.getFilter());
            Predicate<DocumentRow> filter = row -> row.hasHeader()
                    && (!matcher.hasConditions()
                            || matcher.matchesAttributes(row.getHeader().getAttributesList()));
            collectRows(reader, request, filter, (key, row) -> {
                        ListDocumentsResponse.Entry.Builder entry = ListDocumentsResponse.Entry.newBuilder()
                                .setDocumentKey(key)
                                .setVersion(row.getVersion());
                        SourceOrder.findHighestSourceVersion(row).ifPresent(entry::setSourceVersion);
                        response.addEntries(entry);
                        return row.getSerializedSize();
                    })
                    .ifPresent(response::setNextAfterKey);
        }
        return response.build();
    }

    /** Lists the live documents and the tombstones. */
    public static ListRecordsResponse listRecords(PartitionReader reader, ListDocumentsRequest request) {
        WorkspaceRow workspace = reader.readWorkspace(request.getWorkspaceKey());
        ListRecordsResponse.Builder response =
                ListRecordsResponse.newBuilder().setWorkspace(Changes.createWorkspaceState(workspace));
        if (!Changes.isDeleted(workspace)) {
            collectRows(reader, request, _ -> true, (key, row) -> {
                        Change change = reader.readChange(key, row, true);
                        if (Changes.isLost(row, change)) {
                            response.addLostDocumentKeys(key);
                            return key.size();
                        }
                        ListRecordsResponse.Record.Builder record = ListRecordsResponse.Record.newBuilder()
                                .setDocument(
                                        change.toBuilder().clearReaders().setHeader(DocumentRestore.getFields(row)))
                                .setSourcesLost(row.getSourcesLost())
                                .addAllSources(DocumentRestore.listSources(row))
                                .addAllReaderLimits(row.getReaderLimitsList());
                        if (row.hasReaders()) {
                            record.setReaders(row.getReaders());
                        }
                        response.addRecords(record);
                        return row.getSerializedSize()
                                + HeapSizes.estimateBytes(record.getDocument())
                                + DocumentText.getMaxTextBytes(record.getDocument());
                    })
                    .ifPresent(response::setNextAfterKey);
        }
        return response.build();
    }

    /** Collects the rows that pass {@code filter}, and returns the key after which an incomplete listing continues. */
    private static Optional<ByteString> collectRows(
            PartitionReader reader,
            ListDocumentsRequest request,
            Predicate<DocumentRow> filter,
            RowCollector collector) {
        ByteString workspaceKey = request.getWorkspaceKey();
        long deletedVersion = reader.readWorkspace(workspaceKey).getDeletedVersion();
        ByteString lastKey =
                Keys.compareKeys(request.getAfterKey(), workspaceKey) > 0 ? request.getAfterKey() : workspaceKey;
        if (!lastKey.startsWith(workspaceKey)) {
            return Optional.empty();
        }
        ByteString startKey = lastKey.concat(ByteString.copyFrom(new byte[1]));
        ByteString endKey = Keys.getPrefixRange(workspaceKey).getEndKey();
        int remainingCount = Math.max(1, request.getLimit());
        long remainingBytes = MAX_RECORD_BYTES;
        long scannedBytes = 0;
        long filterBytes = (long) BYTES_PER_CLAUSE
                * DocumentMatcher.countClauses(request.getFilter().getGroupsList());
        try (DatabaseReader.Cursor cursor = PartitionQueries.openRowCursor(reader, startKey, endKey)) {
            for (int scannedCount = 0; cursor.advance(); scannedCount++) {
                byte[] value = cursor.getValue();
                DocumentRow row = LogTables.decodeDocument(value);
                boolean listed = row.getVersion() > deletedVersion && filter.test(row);
                if (scannedCount == PartitionQueries.MAX_SCANNED_ROW_COUNT
                        || scannedBytes >= MAX_SCANNED_BYTES
                        || (listed && (remainingCount == 0 || remainingBytes <= 0))) {
                    return Optional.of(lastKey);
                }
                scannedBytes += filterBytes + value.length;
                lastKey = UnsafeByteOperations.unsafeWrap(cursor.getKey());
                if (listed) {
                    remainingCount--;
                    remainingBytes -= collector.addRow(lastKey, row);
                }
            }
        }
        return Optional.empty();
    }
}
