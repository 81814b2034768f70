package com.worthwise.log.rows;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.PurgeRow;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.ReaderListInterning;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.text.TextDeltas;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The tables of a partition replica and the encoding of their rows. Integers are big-endian.
 *
 * <pre>
 * rows     workspace key -> WorkspaceRow
 *          document key  -> live version, or 0 in a tombstone (8 bytes) | DocumentRow
 * texts    document key  -> compressed page
 *          document key | 0 -> literals of the delta
 * changes  version (8 bytes) -> log time (8 bytes) | document or workspace key
 * purges   workspace key -> PurgeRow
 * control  the fixed keys below
 * versions see {@code StoredVersions}
 * </pre>
 */
public final class LogTables {
    public static final Table ROWS = new Table("rows", Table.Layout.SMALL_VALUES)
            .withInterning(new ReaderListInterning(_ -> Long.BYTES, DocumentRow.READERS_FIELD_NUMBER));
    public static final Table TEXTS = new Table("texts", Table.Layout.ARCHIVED_VALUES);
    public static final Table CHANGES = new Table("changes", Table.Layout.QUEUE);
    public static final Table PURGES = new Table("purges", Table.Layout.QUEUE);
    public static final Table CONTROL = new Table("control", Table.Layout.SMALL_VALUES);

    public static final Table VERSIONS = new Table("versions", Table.Layout.QUEUE);
    public static final List<Table> ALL = List.of(ROWS, TEXTS, CHANGES, PURGES, CONTROL, VERSIONS);

    /** The key of the base version in {@link #VERSIONS}. */
    @SuppressWarnings("MutablePublicArray") // Database keys are arrays, and no caller writes to one.
    public static final byte[] VERSION_BASE_KEY = {0};

    public static final byte[] POSITION_KEY = "position".getBytes(StandardCharsets.US_ASCII);
    public static final byte[] PARTITION_KEY = "partition".getBytes(StandardCharsets.US_ASCII);
    /** The value is the latest BacklogSummary that this replica applied. */
    public static final byte[] BACKLOG_KEY = "backlog".getBytes(StandardCharsets.US_ASCII);

    /** Present while a state copy is unfinished. The value is its CopyCursor. */
    public static final byte[] COPY_KEY = "copy".getBytes(StandardCharsets.US_ASCII);
    /** Present while the change index has entries outside the range. The value is the next version to examine. */
    public static final byte[] SWEEP_KEY = "sweep".getBytes(StandardCharsets.US_ASCII);

    /** The value is a wall clock time (8 bytes) before which nothing in the files was removed. Absent if none is known. */
    public static final byte[] ERASURE_KEY = "erasure".getBytes(StandardCharsets.US_ASCII);

    /** Present once this replica has stored a lost row, and empty. It only starts a scan, so release 0.2.0 can ignore it. */
    public static final byte[] LOST_ROWS_KEY = "has_lost_rows".getBytes(StandardCharsets.US_ASCII);

    /** Followed by a text version that no member could supply. It is local to a replica, and the value is empty. */
    private static final byte[] LOST_TEXT_PREFIX = "lost".getBytes(StandardCharsets.US_ASCII);

    public static final byte[] UNBOUNDED = {};

    private LogTables() {}

    /** Parses a message whose {@code bytes} fields share {@code source}. */
    public static <M> M parseMessage(Parser<M> parser, ByteString source) {
        CodedInputStream input = source.newCodedInput();
        input.enableAliasing(true);
        return parseInput(parser, input, source.size());
    }

    private static <M> M parseInput(Parser<M> parser, CodedInputStream input, int sizeBytes) {
        try {
            return parser.parseFrom(input);
        } catch (InvalidProtocolBufferException e) {
            throw new DiskException(
                    DiskException.Kind.UNSUPPORTED_FORMAT,
                    "cannot parse a log row or entry of " + sizeBytes + " bytes",
                    e);
        }
    }

    /** Parses a stored value. An absent one gives the default message. */
    public static <M> M parseValue(Parser<M> parser, byte @Nullable [] value) {
        return parseMessage(parser, wrapValue(value));
    }

    /** Returns {@code value} without a copy, or the empty string for an absent row. */
    public static ByteString wrapValue(byte @Nullable [] value) {
        return value == null ? ByteString.EMPTY : UnsafeByteOperations.unsafeWrap(value);
    }

    public static DocumentRow decodeDocument(byte @Nullable [] value) {
        return decodeDocument(wrapValue(value));
    }

    /**
     * The result does not alias {@code value}, because a cached chunk list of a few bytes would retain a row of up to 1 MB. A
     * tombstone of format version 2 can have fields that the result omits. Erasure rewrites it.
     */
    public static DocumentRow decodeDocument(ByteString value) {
        return SourceOrder.dropUnusableFields(decodeWholeDocument(value));
    }

    /** Like {@link #decodeDocument(ByteString)}, but omits no field. */
    public static DocumentRow decodeWholeDocument(ByteString value) {
        return value.isEmpty()
                ? DocumentRow.getDefaultInstance()
                : parseInput(DocumentRow.parser(), value.substring(Long.BYTES).newCodedInput(), value.size());
    }

    /** Decodes a key of the change index, the log time of its value, or the live version of a document row. */
    public static long decodeLong(byte[] bytes) {
        return ByteBuffer.wrap(bytes).getLong();
    }

    public static byte[] encodeLong(long value) {
        return ByteBuffer.allocate(Long.BYTES).putLong(value).array();
    }

    public static byte[] encodeLostTextKey(long textVersion) {
        return ByteBuffer.allocate(LOST_TEXT_PREFIX.length + Long.BYTES)
                .put(LOST_TEXT_PREFIX)
                .putLong(textVersion)
                .array();
    }

    /** Returns the result of {@code read}, or null if it fails as CORRUPT. */
    public static <T> @Nullable T readIfIntact(Supplier<@Nullable T> read) {
        try {
            return read.get();
        } catch (DiskException e) {
            if (e.getKind() != DiskException.Kind.CORRUPT) {
                throw e;
            }
            return null;
        }
    }

    public static ByteString decodeChangeKey(byte[] changeValue) {
        return UnsafeByteOperations.unsafeWrap(changeValue, Long.BYTES, changeValue.length - Long.BYTES);
    }

    /** Returns true for a workspace key and false for a document key. */
    public static boolean isWorkspaceKey(ByteString key) {
        return Keys.isWorkspaceBoundary(key);
    }

    /**
     * Replaces a document's row, text and index entry.
     *
     * @param newText the parts of a live document's text that differ from the stored ones
     */
    public static void putDocument(
            WriteBatch batch, byte[] key, DocumentRow stored, DocumentRow row, StoredText newText) {
        if (row.getLost()) {
            batch.put(CONTROL, LOST_ROWS_KEY, new byte[0]);
        }
        putEncodedDocument(
                batch,
                key,
                encodeDocument(row),
                row.getLogTimeMillis(),
                DocumentFootprint.fromRow(stored),
                DocumentFootprint.fromRow(row),
                newText);
    }

    /** Like {@link #putDocument}, for the stored form {@code value} of the new row. */
    public static void putEncodedDocument(
            WriteBatch batch,
            byte[] key,
            byte[] value,
            long logTimeMillis,
            DocumentFootprint replaced,
            DocumentFootprint written,
            StoredText newText) {
        batch.put(ROWS, key, value);
        deleteIndexEntry(batch, replaced.version(), written.version());
        insertIndexEntry(batch, key, replaced.version(), written.version(), logTimeMillis);
        putTextValue(batch, key, replaced.hasPage(), written.hasPage(), newText.page());
        putTextValue(
                batch, TextDeltas.createRowKey(key), replaced.hasLiterals(), written.hasLiterals(), newText.literals());
    }

    /** Replaces a workspace's row and index entries, and returns true if that queued a purge. */
    public static boolean putWorkspace(WriteBatch batch, byte[] key, WorkspaceRow stored, WorkspaceRow row) {
        batch.put(ROWS, key, row.toByteArray());
        // Both deletions come first, because a reconstructed row can exchange the two versions.
        deleteIndexEntry(batch, stored.getOpenedVersion(), row.getOpenedVersion());
        deleteIndexEntry(batch, stored.getDeletedVersion(), row.getDeletedVersion());
        insertIndexEntry(batch, key, stored.getOpenedVersion(), row.getOpenedVersion(), row.getOpenedLogTimeMillis());
        insertIndexEntry(
                batch, key, stored.getDeletedVersion(), row.getDeletedVersion(), row.getDeletedLogTimeMillis());
        if (row.getDeletedVersion() == stored.getDeletedVersion()) {
            return false;
        }
        batch.put(PURGES, key, PurgeRow.getDefaultInstance().toByteArray());
        return true;
    }

    /** Deletes the rows outside {@code range}, and queues the removal of their index entries. */
    public static void deleteForeignRows(WriteBatch batch, KeyRange range) {
        for (Table table : List.of(ROWS, TEXTS, PURGES)) {
            if (!range.getStartKey().isEmpty()) {
                batch.deleteRange(table, UNBOUNDED, range.getStartKey().toByteArray());
            }
            if (!range.getEndKey().isEmpty()) {
                batch.deleteRange(table, range.getEndKey().toByteArray(), UNBOUNDED);
            }
        }
        batch.put(CONTROL, SWEEP_KEY, encodeLong(0));
        invalidateStoredVersions(batch);
    }

    /** Deletes the base version from the table {@code versions}, so that the next start scans the rows. */
    public static void invalidateStoredVersions(WriteBatch batch) {
        batch.delete(VERSIONS, VERSION_BASE_KEY);
    }

    private static void putTextValue(
            WriteBatch batch, byte[] key, boolean stored, boolean needed, @Nullable ByteString newValue) {
        if (needed && newValue != null) {
            batch.put(TEXTS, key, newValue.toByteArray());
        } else if (stored && !needed) {
            batch.delete(TEXTS, key);
        }
    }

    private static void deleteIndexEntry(WriteBatch batch, long oldVersion, long newVersion) {
        if (oldVersion != newVersion && oldVersion != 0) {
            batch.delete(CHANGES, encodeLong(oldVersion));
        }
    }

    private static void insertIndexEntry(
            WriteBatch batch, byte[] key, long oldVersion, long newVersion, long logTimeMillis) {
        if (oldVersion == newVersion || newVersion == 0) {
            return;
        }
        byte[] value = ByteBuffer.allocate(Long.BYTES + key.length)
                .putLong(logTimeMillis)
                .put(key)
                .array();
        batch.insert(CHANGES, encodeLong(newVersion), value);
    }

    /** Returns the stored form of {@code row}. */
    public static byte[] encodeDocument(DocumentRow row) {
        byte[] value = new byte[Long.BYTES + row.getSerializedSize()];
        ByteBuffer.wrap(value).putLong(row.hasHeader() ? row.getVersion() : 0);
        try {
            row.writeTo(CodedOutputStream.newInstance(value, Long.BYTES, value.length - Long.BYTES));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return value;
    }
}
