package com.worthwise.store.metadata;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.MetadataRow;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.store.ChangeBatch;
import com.worthwise.store.ChangeBatch.DocumentChange;
import com.worthwise.store.DocumentRows;
import com.worthwise.store.Store;
import com.worthwise.store.VerificationReport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The metadata store of one replica.
 *
 * <pre>documents: document key -> row prefix | MetadataRow</pre>
 */
final class MetadataStore implements Store {
    static final Table DOCUMENTS = new Table("documents", Table.Layout.SMALL_VALUES);

    private final DatabaseReader database;

    MetadataStore(DatabaseReader database) {
        this.database = database;
    }

    @Override
    public Runnable applyChanges(ChangeBatch batch, WriteBatch mutations) {
        for (DocumentChange change : batch.changes()) {
            if (change.isTombstone()) {
                mutations.delete(DOCUMENTS, change.key());
            } else {
                mutations.put(DOCUMENTS, change.key(), encodeRow(change.change()));
            }
        }
        return () -> {};
    }

    @Override
    public void compareDocument(
            DatabaseReader snapshot, Change document, byte[] documentRow, VerificationReport report) {
        if (!Arrays.equals(documentRow, encodeRow(document))) {
            report.addMismatched(document.getKey(), "the title, attributes, readers or chunk list differ");
        }
    }

    /** Returns one row for each key, with version 0 for an absent document. */
    List<MetadataRow> readRows(List<ByteString> documentKeys) {
        List<byte[]> keys = new ArrayList<>(documentKeys.size());
        documentKeys.forEach(key -> keys.add(key.toByteArray()));
        List<MetadataRow> rows = new ArrayList<>(keys.size());
        for (byte[] value : database.getValues(DOCUMENTS, keys)) {
            rows.add(value == null ? MetadataRow.getDefaultInstance() : decodeRow(value));
        }
        return rows;
    }

    private static byte[] encodeRow(Change document) {
        MetadataRow metadata = MetadataRow.newBuilder()
                .setVersion(document.getVersion())
                .setHeader(document.getHeader())
                .addAllReaders(document.getReadersList())
                .build();
        int payloadBytes = metadata.getSerializedSize();
        byte[] row = DocumentRows.allocateRow(document, payloadBytes).array();
        try {
            metadata.writeTo(CodedOutputStream.newInstance(row, DocumentRows.PREFIX_BYTES, payloadBytes));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return row;
    }

    private static MetadataRow decodeRow(byte[] row) {
        try {
            return MetadataRow.parser()
                    .parseFrom(row, DocumentRows.PREFIX_BYTES, row.length - DocumentRows.PREFIX_BYTES);
        } catch (InvalidProtocolBufferException e) {
            throw new DiskException(DiskException.Kind.CORRUPT, "a metadata row cannot be parsed", e);
        }
    }
}
