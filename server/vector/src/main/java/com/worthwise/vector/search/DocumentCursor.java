package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.vector.rows.DocumentRow;
import com.worthwise.vector.rows.VectorRows;
import com.worthwise.vector.rows.VectorTables;
import java.util.function.Predicate;

/** Finds the document rows of vectors that are visited in key order. */
final class DocumentCursor implements AutoCloseable {
    /** A seek costs about as much as this many steps. */
    private static final int MAX_STEP_COUNT = 8;

    private final DatabaseReader.Cursor cursor;
    private byte[] key = {};
    private DocumentRow row = new DocumentRow(new byte[0]);

    /** {@code snapshot} must be the one that the vectors are read from. */
    DocumentCursor(DatabaseReader snapshot, ByteString workspaceKey) {
        cursor = VectorTables.openPrefixCursor(snapshot, VectorTables.DOCUMENTS, workspaceKey);
    }

    /** Moves to the document of the vector with {@code vectorKey}, and returns false if it was there already. */
    boolean moveToDocument(byte[] vectorKey) {
        int order = VectorRows.compareToDocument(vectorKey, key);
        if (order == 0) {
            return false;
        }
        for (int stepCount = 0; order > 0; stepCount++) {
            if (stepCount == MAX_STEP_COUNT) {
                cursor.seek(VectorRows.getDocumentKey(vectorKey).toByteArray());
            }
            if (!cursor.advance()) {
                break;
            }
            key = cursor.getKey();
            order = VectorRows.compareToDocument(vectorKey, key);
        }
        if (order != 0) {
            String documentKey = KeyRanges.formatKey(VectorRows.getDocumentKey(vectorKey));
            throw new DiskException(
                    DiskException.Kind.CORRUPT, "a vector has no document row: documentKey=" + documentKey, null);
        }
        row = new DocumentRow(cursor.getValue());
        return true;
    }

    /** Moves to the next document that passes {@code filter}, and returns false if there is none. */
    boolean moveToNextMatch(Predicate<DocumentRow> filter) {
        while (cursor.advance()) {
            row = new DocumentRow(cursor.getValue());
            if (filter.test(row)) {
                key = cursor.getKey();
                return true;
            }
        }
        return false;
    }

    ByteString getKey() {
        return UnsafeByteOperations.unsafeWrap(key);
    }

    DocumentRow getRow() {
        return row;
    }

    @Override
    public void close() {
        cursor.close();
    }
}
