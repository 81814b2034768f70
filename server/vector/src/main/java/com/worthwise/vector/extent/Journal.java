package com.worthwise.vector.extent;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.Keys;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.vector.message.JournalRecord;
import com.worthwise.vector.rows.DocumentRow;
import com.worthwise.vector.rows.VectorRows;
import com.worthwise.vector.rows.VectorTables;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Rows that repeat the buffered entries until a segment holds them. They commit with the other rows of a batch, so
 * the vectors match the applied version whenever the database flushes. Not thread-safe.
 */
final class Journal {
    private long firstSequenceNumber;
    private long nextSequenceNumber;

    /** Passes each stored record to {@code consumer}, the oldest first. */
    void replayRecords(DatabaseReader rows, Consumer<JournalRecord> consumer) {
        try (DatabaseReader.Cursor cursor = VectorTables.openTableCursor(rows, VectorTables.JOURNAL)) {
            while (cursor.advance()) {
                long sequenceNumber = ByteBuffer.wrap(cursor.getKey()).getLong();
                firstSequenceNumber = nextSequenceNumber == 0 ? sequenceNumber : firstSequenceNumber;
                nextSequenceNumber = sequenceNumber + 1;
                consumer.accept(JournalRecord.parseFrom(cursor.getValue()));
            }
        } catch (InvalidProtocolBufferException e) {
            throw new DiskException(DiskException.Kind.CORRUPT, "a journal row cannot be parsed", e);
        }
    }

    /** Returns the effect of {@code batch} on the layers. Adds that and the rest of the batch to {@code rowMutations}. */
    JournalRecord appendRecord(WriteBatch batch, WriteBatch rowMutations) {
        JournalRecord.Builder builder = JournalRecord.newBuilder();
        for (int index = 0; index < batch.getMutations().size(); index++) {
            switch (batch.getMutations().get(index)) {
                case WriteBatch.Put(Table table, byte[] key, byte[] value) -> {
                    if (table.equals(VectorTables.VECTORS)) {
                        builder.addChanges(createChange(VectorRows.getDocumentKey(key))
                                .setVector(UnsafeByteOperations.unsafeWrap(value)));
                    } else if (batch.isInsertion(index)) {
                        rowMutations.insert(table, key, value);
                    } else {
                        rowMutations.put(table, key, value);
                    }
                    if (table.equals(VectorTables.DOCUMENTS)) {
                        builder.addChanges(createChange(UnsafeByteOperations.unsafeWrap(key))
                                .setDocumentRow(UnsafeByteOperations.unsafeWrap(value)));
                    }
                }
                case WriteBatch.Delete(Table table, byte[] key) -> {
                    if (table.equals(VectorTables.VECTORS)) {
                        builder.setRemovedCount(builder.getRemovedCount() + 1);
                    } else {
                        rowMutations.delete(table, key);
                    }
                    if (table.equals(VectorTables.DOCUMENTS)) {
                        builder.addChanges(createChange(UnsafeByteOperations.unsafeWrap(key)));
                    }
                }
                case WriteBatch.DeleteRange(Table table, byte[] startKey, byte[] endKey) -> {
                    if (table.equals(VectorTables.VECTORS)) {
                        builder.addChanges(
                                createChange(Keys.getWorkspaceKey(UnsafeByteOperations.unsafeWrap(startKey))));
                    } else {
                        rowMutations.deleteRange(table, startKey, endKey);
                    }
                }
            }
        }
        JournalRecord record = builder.build();
        if (record.getChangesCount() > 0) {
            rowMutations.insert(VectorTables.JOURNAL, createKey(nextSequenceNumber++), record.toByteArray());
        }
        return record;
    }

    /** Returns the deletion of all records so far, to be written with the manifest that makes them redundant. */
    WriteBatch createTruncation() {
        WriteBatch mutations = new WriteBatch();
        while (firstSequenceNumber < nextSequenceNumber) {
            mutations.delete(VectorTables.JOURNAL, createKey(firstSequenceNumber++));
        }
        return mutations;
    }

    /** Returns the entries of {@code record}, with one for all vectors that follow each other in a document's changes. */
    static List<DocumentEntry> decodeEntries(JournalRecord record) {
        List<DocumentEntry> entries = new ArrayList<>();
        Map<ByteString, List<byte[]>> vectorsByDocument = new LinkedHashMap<>();
        for (JournalRecord.Change change : record.getChangesList()) {
            if (change.hasVector()) {
                vectorsByDocument
                        .computeIfAbsent(change.getKey(), _ -> new ArrayList<>())
                        .add(change.getVector().toByteArray());
                continue;
            }
            moveAdditions(vectorsByDocument, entries);
            byte[] key = change.getKey().toByteArray();
            entries.add(
                    change.hasDocumentRow()
                            ? DocumentEntry.createHeader(
                                    key, new DocumentRow(change.getDocumentRow().toByteArray()))
                            : DocumentEntry.createDeletion(key));
        }
        moveAdditions(vectorsByDocument, entries);
        return entries;
    }

    private static void moveAdditions(Map<ByteString, List<byte[]>> vectorsByDocument, List<DocumentEntry> entries) {
        vectorsByDocument.forEach(
                (key, vectors) -> entries.add(DocumentEntry.createAddition(key.toByteArray(), vectors)));
        vectorsByDocument.clear();
    }

    private static JournalRecord.Change.Builder createChange(ByteString key) {
        return JournalRecord.Change.newBuilder().setKey(key);
    }

    private static byte[] createKey(long sequenceNumber) {
        return ByteBuffer.allocate(Long.BYTES).putLong(sequenceNumber).array();
    }
}
