package com.worthwise.log.state;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.CopyCursor;
import com.worthwise.log.message.CopyPage;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.PositionRow;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Copies a partition's state along the change index. A row that changes after it was copied moves to the end of the
 * index and is copied again, so the receiver equals the source as soon as one page reaches the end. The cursor is a
 * version, which means the same on every replica.
 */
final class StateCopy {
    /** A larger page is a humongous object for G1, and causes marking pauses at the source, which leads partitions. */
    private static final int PAGE_BYTES = 448 << 10;

    private StateCopy() {}

    static boolean isUnfinished(DatabaseReader database) {
        return database.getValue(LogTables.CONTROL, LogTables.COPY_KEY) != null;
    }

    static CopyCursor readCursor(DatabaseReader database) {
        byte[] stored = database.getValue(LogTables.CONTROL, LogTables.COPY_KEY);
        if (stored != null) {
            return LogTables.parseValue(CopyCursor.parser(), stored);
        }
        PositionRow position = new PartitionReader(database).readPosition();
        return createCursor(position.getAppliedVersion(), position, position.getAppliedVersion());
    }

    static CopyPage readPage(DatabaseReader snapshot, ByteString request) {
        CopyCursor cursor = LogTables.parseMessage(CopyCursor.parser(), request);
        PartitionReader reader = new PartitionReader(snapshot);
        PositionRow position = reader.readPosition();
        // An older source could end the copy below rows that the receiver has, or before a split whose rows it lacks.
        if (isUnfinished(snapshot) || position.getAppliedIndex() < cursor.getMinSourceIndex()) {
            throw new RpcException(
                    RpcStatus.UNAVAILABLE,
                    "copy source has no complete state at minSourceIndex=" + cursor.getMinSourceIndex()
                            + ": appliedIndex=" + position.getAppliedIndex());
        }
        PartitionDescriptor partition = reader.readPartition();
        CopyPage.Builder page = CopyPage.newBuilder().setSourcePosition(position);
        Set<ByteString> workspaceKeys = new HashSet<>();
        int[] pageBytes = {0};
        PartitionReader.ScanEnd end =
                reader.scanChanges(cursor.getAfterVersion(), partition.getRange(), (_, key, row) -> {
                    ByteString workspaceKey = Keys.getWorkspaceKey(key);
                    if (workspaceKeys.add(workspaceKey)) {
                        page.addWorkspacesBuilder().setKey(workspaceKey).setRow(reader.readWorkspace(workspaceKey));
                    }
                    if (row.getVersion() != 0) {
                        CopyPage.Document document =
                                createDocument(key, row, reader.readTextAfter(key, row, cursor.getCompleteVersion()));
                        page.addDocuments(document);
                        pageBytes[0] += document.getSerializedSize();
                    }
                    pageBytes[0] += key.size() + workspaceKey.size();
                    return pageBytes[0] < PAGE_BYTES;
                });
        if (end.throughVersion() == position.getAppliedVersion()) {
            page.setPartition(partition);
        }
        return page.setThroughVersion(end.throughVersion()).build();
    }

    static void writePage(Database database, CopyPage page) {
        PartitionReader reader = new PartitionReader(database);
        WriteBatch batch = new WriteBatch();
        for (CopyPage.Workspace workspace : page.getWorkspacesList()) {
            WorkspaceRow stored = reader.readWorkspace(workspace.getKey());
            LogTables.putWorkspace(batch, workspace.getKey().toByteArray(), stored, workspace.getRow());
        }
        List<byte[]> keys = page.getDocumentsList().stream()
                .map(document -> document.getKey().toByteArray())
                .toList();
        List<byte @Nullable []> storedRows = keys.isEmpty() ? List.of() : database.getValues(LogTables.ROWS, keys);
        for (int index = 0; index < keys.size(); index++) {
            CopyPage.Document document = page.getDocuments(index);
            DocumentRow stored = LogTables.decodeDocument(storedRows.get(index));
            LogTables.putDocument(batch, keys.get(index), stored, document.getRow(), getNewText(document, stored));
        }
        if (page.hasPartition()) {
            if (!page.getPartition().getRange().equals(reader.readPartition().getRange())) {
                LogTables.deleteForeignRows(batch, page.getPartition().getRange());
            }
            batch.put(
                    LogTables.CONTROL,
                    LogTables.PARTITION_KEY,
                    page.getPartition().toByteArray());
            batch.put(
                    LogTables.CONTROL,
                    LogTables.POSITION_KEY,
                    page.getSourcePosition().toByteArray());
            batch.delete(LogTables.CONTROL, LogTables.COPY_KEY);
        } else {
            CopyCursor cursor = createCursor(
                    page.getThroughVersion(),
                    page.getSourcePosition(),
                    reader.readPosition().getAppliedVersion());
            batch.put(LogTables.CONTROL, LogTables.COPY_KEY, cursor.toByteArray());
        }
        database.write(batch);
    }

    private static CopyPage.Document createDocument(ByteString key, DocumentRow row, StoredText text) {
        CopyPage.Document.Builder document =
                CopyPage.Document.newBuilder().setKey(key).setRow(row);
        Optional.ofNullable(text.page()).ifPresent(document::setPageText);
        Optional.ofNullable(text.literals()).ifPresent(document::setLiterals);
        return document.build();
    }

    /** Throws CORRUPT, which rebuilds the replica, if {@code document} omits text that {@code stored} does not have. */
    private static StoredText getNewText(CopyPage.Document document, DocumentRow stored) {
        DocumentRow row = document.getRow();
        boolean hasPage = document.hasPageText()
                || (stored.hasHeader() && Changes.getBaseVersion(stored) == Changes.getBaseVersion(row));
        boolean hasLiterals = document.hasLiterals() || stored.getTextVersion() == row.getTextVersion();
        if ((row.hasHeader() && !hasPage) || (row.hasDelta() && !hasLiterals)) {
            throw new DiskException(
                    DiskException.Kind.CORRUPT,
                    "the state copy omits textVersion=" + row.getTextVersion() + ", but storedTextVersion="
                            + stored.getTextVersion(),
                    null);
        }
        return new StoredText(
                document.hasPageText() ? document.getPageText() : null,
                document.hasLiterals() ? document.getLiterals() : null);
    }

    private static CopyCursor createCursor(long afterVersion, PositionRow position, long completeVersion) {
        return CopyCursor.newBuilder()
                .setAfterVersion(afterVersion)
                .setCompleteVersion(completeVersion)
                .setMinSourceIndex(position.getAppliedIndex())
                .build();
    }
}
