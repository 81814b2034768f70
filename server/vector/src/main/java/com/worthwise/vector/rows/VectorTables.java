package com.worthwise.vector.rows;

import com.google.protobuf.ByteString;
import com.worthwise.extent.message.DocumentAccess;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.ReaderListInterning;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.Table;

/** The tables of a vector replica. */
public final class VectorTables {
    /** Document key to {@link DocumentRow}. */
    public static final Table DOCUMENTS = new Table("documents", Table.Layout.SMALL_VALUES)
            .withInterning(new ReaderListInterning(
                    row -> new DocumentRow(row).getAccessOffset(), DocumentAccess.READERS_FIELD_NUMBER));

    /** See {@link VectorRows}. Its rows are in extents, and not in the storage engine. */
    public static final Table VECTORS = new Table("extents", Table.Layout.SCANNED_VALUES);

    /** The vectors of row format 1. It is empty after the migration. */
    public static final Table VERSION_1_VECTORS = new Table("vectors", Table.Layout.SCANNED_VALUES);

    /** The keys of a sample of {@link #VECTORS}, with empty values. Counting them estimates a workspace's size. */
    public static final Table SAMPLES = new Table("samples", Table.Layout.SMALL_VALUES);

    /** Document key to the document's chunks that have no vector. */
    public static final Table PENDING = new Table("pending", Table.Layout.QUEUE);

    /** Document key and chunk hash of each rejected chunk, which has no vector, to its {@code RetryState}. */
    public static final Table REJECTED = new Table("rejected", Table.Layout.QUEUE);

    /** Document key and chunk hash of each chunk whose vector is inexact and marked for a retry, to its {@code RetryState}. */
    public static final Table PROVISIONAL = new Table("provisional", Table.Layout.QUEUE);

    /** The pending documents that are not in memory, by workspace and version. It is rebuilt at every start. */
    public static final Table SPILLED = new Table("spilled", Table.Layout.QUEUE);

    /** One row, with the {@link ModelIdentity} of the vectors. */
    public static final Table MODEL = new Table("model", Table.Layout.SMALL_VALUES);

    /** The vectors that a restore has loaded ahead of their documents, as in {@link VectorRows}. */
    public static final Table RESTORED = new Table("restored", Table.Layout.WRITE_MOSTLY_VALUES);

    private VectorTables() {}

    /** Opens a cursor on the keys of {@code table} that start with {@code prefix}. */
    public static DatabaseReader.Cursor openPrefixCursor(DatabaseReader reader, Table table, ByteString prefix) {
        return reader.openCursor(table, prefix.toByteArray(), getPrefixEnd(prefix));
    }

    public static DatabaseReader.Cursor openTableCursor(DatabaseReader reader, Table table) {
        return reader.openCursor(table, new byte[0], new byte[0]);
    }

    /** Returns the first key above all that start with {@code prefix}, or an empty array if there is none. */
    public static byte[] getPrefixEnd(ByteString prefix) {
        return Keys.getPrefixRange(prefix).getEndKey().toByteArray();
    }
}
