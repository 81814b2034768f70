package com.worthwise.vector.extent;

import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.Keys;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.vector.rows.DocumentRow;
import com.worthwise.vector.rows.VectorRows;
import com.worthwise.vector.rows.VectorTables;
import java.util.List;

/** Divides the write batches of an {@link ExtentDatabase} between its buffer and its rows. */
final class BatchRouter {
    private BatchRouter() {}

    /** Applies {@code batch} to {@code buffer}, the layer above {@code segments}, and returns the mutations of the rows. */
    static WriteBatch applyBatch(WriteBatch batch, EntryBuffer buffer, List<Segment> segments) {
        WriteBatch rowMutations = new WriteBatch();
        for (int index = 0; index < batch.getMutations().size(); index++) {
            switch (batch.getMutations().get(index)) {
                case WriteBatch.Put(Table table, byte[] key, byte[] value) -> {
                    if (table.equals(VectorTables.VECTORS)) {
                        buffer.addVector(VectorRows.getDocumentKey(key).toByteArray(), value);
                    } else if (batch.isInsertion(index)) {
                        rowMutations.insert(table, key, value);
                    } else {
                        rowMutations.put(table, key, value);
                    }
                    if (table.equals(VectorTables.DOCUMENTS)) {
                        addHeader(buffer, DocumentEntry.createHeader(key, new DocumentRow(value)));
                    }
                }
                case WriteBatch.Delete(Table table, byte[] key) -> {
                    if (table.equals(VectorTables.VECTORS)) {
                        buffer.countRemovals(1);
                    } else {
                        rowMutations.delete(table, key);
                    }
                    if (table.equals(VectorTables.DOCUMENTS)) {
                        addHeader(buffer, DocumentEntry.createDeletion(key));
                    }
                }
                case WriteBatch.DeleteRange(Table table, byte[] startKey, byte[] endKey) -> {
                    if (table.equals(VectorTables.VECTORS)) {
                        byte[] key = Keys.getWorkspaceKey(UnsafeByteOperations.unsafeWrap(startKey))
                                .toByteArray();
                        addHeader(buffer, DocumentEntry.createDeletion(key));
                        segments.forEach(segment ->
                                buffer.countRemovals(segment.findWorkspace(key).countVectors()));
                    } else {
                        rowMutations.deleteRange(table, startKey, endKey);
                    }
                }
            }
        }
        return rowMutations;
    }

    private static void addHeader(EntryBuffer buffer, DocumentEntry header) {
        buffer.addHeader(header.key, EntryLog.encodeHeader(header));
    }
}
