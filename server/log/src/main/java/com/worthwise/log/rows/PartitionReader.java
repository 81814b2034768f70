package com.worthwise.log.rows;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.PositionRow;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.text.TextDeltas;
import com.worthwise.runtime.disk.DatabaseReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the rows of one unchanging state, for one request on one thread. An absent row is the default message. */
public final class PartitionReader {
    private static final int MAX_SCANNED_INDEX_ENTRY_COUNT = 16_384;

    /** Ends a scan whose results are much smaller than their rows, as a tombstone is without its readers. */
    public static final long MAX_SCANNED_ROW_BYTES = 16 << 20;

    private final DatabaseReader database;
    private final Map<ByteString, WorkspaceRow> workspaces = new HashMap<>();
    private long readRowBytes;

    /** Receives entries of the change index. */
    public interface ChangeVisitor {
        /** Returns false to end the scan after this entry. {@code document} is absent for a workspace key. */
        boolean visitChange(long version, ByteString key, DocumentRow document);
    }

    /** The end of a scan of the change index: every later version has at least {@code logTimeMillis}. */
    public record ScanEnd(long throughVersion, long logTimeMillis) {}

    public PartitionReader(DatabaseReader database) {
        this.database = database;
    }

    public PositionRow readPosition() {
        return LogTables.parseValue(PositionRow.parser(), database.getValue(LogTables.CONTROL, LogTables.POSITION_KEY));
    }

    public WorkspaceRow readWorkspace(ByteString workspaceKey) {
        return workspaces.computeIfAbsent(
                workspaceKey,
                key -> LogTables.parseValue(
                        WorkspaceRow.parser(), database.getValue(LogTables.ROWS, key.toByteArray())));
    }

    /** Returns the live document or tombstone, unless a workspace deletion has removed it. */
    public DocumentRow readDocument(ByteString documentKey) {
        ByteString value = LogTables.wrapValue(database.getValue(LogTables.ROWS, documentKey.toByteArray()));
        readRowBytes += value.size();
        return Changes.hideIfDeleted(LogTables.decodeDocument(value), readWorkspace(Keys.getWorkspaceKey(documentKey)));
    }

    /** Returns the document or tombstone of {@code row}, with all of its text if {@code includeText} is true. */
    public Change readChange(ByteString documentKey, DocumentRow row, boolean includeText) {
        return includeText ? readChangeAfter(documentKey, row, 0) : Changes.createDocumentChange(documentKey, row);
    }

    /**
     * Returns the document or tombstone of {@code row}, with the text that was written after {@code version}. A document
     * whose text is lost becomes a tombstone, and other unreadable text throws {@link DamagedTextException}.
     */
    public Change readChangeAfter(ByteString documentKey, DocumentRow row, long version) {
        StoredText text = readIntactText(documentKey, row, version);
        Change change = Changes.createDocumentChange(documentKey, row, text);
        return text.isCompleteAfter(row, version) ? change : replaceUnreadable(change);
    }

    /** Returns the tombstone that stands for {@code document} if its text is lost, and otherwise throws. */
    public Change replaceUnreadable(Change document) {
        if (!isTextLost(document.getTextVersion())) {
            throw new DamagedTextException(document.getKey());
        }
        return Changes.createDocumentChange(
                document.getKey(), Changes.createLostRow(document.getVersion(), document.getLogTimeMillis()));
    }

    public boolean isTextLost(long textVersion) {
        return database.getValue(LogTables.CONTROL, LogTables.encodeLostTextKey(textVersion)) != null;
    }

    /** Returns the readable parts of the text of {@code row} that were written after {@code version}. */
    public StoredText readIntactText(ByteString documentKey, DocumentRow row, long version) {
        return readIntactText(documentKey, Changes.hasPageAfter(row, version), Changes.hasLiteralsAfter(row, version));
    }

    /** Returns those of the requested values that are present and readable. */
    public StoredText readIntactText(ByteString documentKey, boolean includePage, boolean includeLiterals) {
        byte[] key = documentKey.toByteArray();
        return new StoredText(
                includePage ? findTextValue(key) : null,
                includeLiterals ? findTextValue(TextDeltas.createRowKey(key)) : null);
    }

    /** Reads the values of {@code keys} in the text table in one batch. An absent or unreadable one is null. */
    public List<@Nullable ByteString> readIntactTextValues(List<byte[]> keys) {
        List<byte @Nullable []> values = LogTables.readIfIntact(() -> database.getValues(LogTables.TEXTS, keys));
        List<@Nullable ByteString> texts = new ArrayList<>(keys.size());
        for (int index = 0; index < keys.size(); index++) {
            byte[] value = values == null ? null : values.get(index);
            texts.add(
                    values == null
                            ? findTextValue(keys.get(index))
                            : value == null ? null : UnsafeByteOperations.unsafeWrap(value));
        }
        return texts;
    }

    private @Nullable ByteString findTextValue(byte[] key) {
        return LogTables.readIfIntact(() -> {
            byte[] value = database.getValue(LogTables.TEXTS, key);
            return value == null ? null : UnsafeByteOperations.unsafeWrap(value);
        });
    }

    /**
     * Visits, in version order, a bounded number of the latest changes above {@code afterVersion}: those of the
     * documents in {@code range} and of the workspaces that overlap it.
     */
    public ScanEnd scanChanges(long afterVersion, KeyRange range, ChangeVisitor visitor) {
        try (DatabaseReader.Cursor cursor =
                database.openCursor(LogTables.CHANGES, LogTables.encodeLong(afterVersion + 1), LogTables.UNBOUNDED)) {
            for (int scannedCount = 1; cursor.advance(); scannedCount++) {
                long version = LogTables.decodeLong(cursor.getKey());
                byte[] value = cursor.getValue();
                if (!visitIndexEntry(version, LogTables.decodeChangeKey(value), range, visitor)
                        || scannedCount == MAX_SCANNED_INDEX_ENTRY_COUNT
                        || readRowBytes >= MAX_SCANNED_ROW_BYTES) {
                    return new ScanEnd(version, LogTables.decodeLong(value));
                }
            }
        }
        PositionRow position = readPosition();
        return new ScanEnd(position.getAppliedVersion(), position.getLogTimeMillis());
    }

    /** Returns the log time of the oldest change that has not been replaced, or else of the latest command. */
    public long readOldestLogTimeMillis() {
        try (DatabaseReader.Cursor cursor =
                database.openCursor(LogTables.CHANGES, LogTables.encodeLong(0), LogTables.UNBOUNDED)) {
            return cursor.advance()
                    ? LogTables.decodeLong(cursor.getValue())
                    : readPosition().getLogTimeMillis();
        }
    }

    public PartitionDescriptor readPartition() {
        return LogTables.parseValue(
                PartitionDescriptor.parser(), database.getValue(LogTables.CONTROL, LogTables.PARTITION_KEY));
    }

    public DatabaseReader getDatabase() {
        return database;
    }

    private boolean visitIndexEntry(long version, ByteString key, KeyRange range, ChangeVisitor visitor) {
        if (LogTables.isWorkspaceKey(key)) {
            return !KeyRanges.isOverlapping(Keys.getPrefixRange(key), range)
                    || visitor.visitChange(version, key, DocumentRow.getDefaultInstance());
        }
        if (!KeyRanges.containsKey(range, key)) {
            return true;
        }
        DocumentRow document = readDocument(key);
        return document.getVersion() != version || visitor.visitChange(version, key, document);
    }
}
