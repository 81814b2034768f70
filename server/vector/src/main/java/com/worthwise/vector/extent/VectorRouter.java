package com.worthwise.vector.extent;

import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.extent.BatchRouter;
import com.worthwise.extent.DocumentEntry;
import com.worthwise.extent.EntryBuffer;
import com.worthwise.extent.Segment;
import com.worthwise.protocol.Keys;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.vector.rows.DocumentRow;
import com.worthwise.vector.rows.VectorRows;
import com.worthwise.vector.rows.VectorTables;
import java.util.List;

/** Divides the write batches of an {@link ExtentDatabase} between its buffer and its rows. */
final class VectorRouter implements BatchRouter {
    @Override
    public WriteBatch routeBatch(WriteBatch batch, EntryBuffer buffer, List<Segment> segments) {
        WriteBatch rowMutations = new WriteBatch();
        for (int index = 0; index < batch.getMutations().size(); index++) {
            switch (batch.getMutations().get(index)) {
                case WriteBatch.Put(Table table, byte[] key, byte[] value) -> {
                    if (table.equals(VectorTables.VECTORS)) {
                        buffer.addItem(VectorRows.getDocumentKey(key).toByteArray(), value);
                    } else if (batch.isInsertion(index)) {
                        rowMutations.insert(table, key, value);
                    } else {
                        rowMutations.put(table, key, value);
                    }
                    if (table.equals(VectorTables.DOCUMENTS)) {
                        buffer.addHeader(createHeader(key, value));
                    }
                }
                case WriteBatch.Delete(Table table, byte[] key) -> {
                    if (table.equals(VectorTables.VECTORS)) {
                        buffer.countRemovals(1);
                    } else {
                        rowMutations.delete(table, key);
                    }
                    if (table.equals(VectorTables.DOCUMENTS)) {
                        buffer.addHeader(DocumentEntry.createDeletion(key));
                    }
                }
                case WriteBatch.DeleteRange(Table table, byte[] startKey, byte[] endKey) -> {
                    if (table.equals(VectorTables.VECTORS)) {
                        buffer.deleteWorkspace(
                                Keys.getWorkspaceKey(UnsafeByteOperations.unsafeWrap(startKey))
                                        .toByteArray(),
                                segments);
                    } else {
                        rowMutations.deleteRange(table, startKey, endKey);
                    }
                }
            }
        }
        return rowMutations;
    }

    static DocumentEntry createHeader(byte[] key, byte[] documentRow) {
        DocumentRow row = new DocumentRow(documentRow);
        return DocumentEntry.createHeader(key, row.getVersion(), row.getAccess(), row.listHashes());
    }
}
