package com.worthwise.log.state;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.LogCommand;
import com.worthwise.log.message.RowHint;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.PutDocument;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.WriteBatch;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/**
 * Decides whether consecutive unapplied commands keep their original outcomes although a repair has altered rows: a lost document, one
 * without its source versions, or a reconstructed workspace. They do if a hint has the original row, or if no operation depends on
 * the missing part. Confined to the group's event loop.
 */
final class ReplayCheck {
    private final Database database;
    private final PartitionReader reader;
    private final WriteBatch hintedRows = new WriteBatch();
    private final Set<ByteString> hintedKeys = new HashSet<>();

    /** The altered rows that an earlier operation can have written, so that a hint of the stored version can be outdated. */
    private final Set<ByteString> writtenKeys = new HashSet<>();

    ReplayCheck(Database database) {
        this.database = database;
        reader = new PartitionReader(database);
    }

    /** Describes the first altered row on which an operation of {@code command}, from {@code startIndex}, depends. */
    Optional<String> findConflict(LogCommand command, int startIndex) {
        for (int index = startIndex; index < command.getHintsCount(); index++) {
            ByteString key = parseOperation(command, index).getKey();
            addHintedWorkspace(Keys.getWorkspaceKey(key), command.getHints(index));
            addHintedDocument(key, command.getHints(index));
        }
        for (int index = startIndex; index < command.getOperationsCount(); index++) {
            WriteOperation operation = parseOperation(command, index);
            ByteString key = operation.getKey();
            boolean textMayBeEqual =
                    command.getHintsCount() == 0 || command.getHints(index).getTextEqual();
            boolean workspaceConflict = dependsOnAlteredWorkspace(operation);
            if (workspaceConflict
                    || (!LogTables.isWorkspaceKey(key)
                            && dependsOnAlteredDocument(operation, textMayBeEqual, command.getSalvaged()))) {
                return Optional.of("no replica has an intact row of workspaceId=" + Keys.getWorkspaceId(key)
                        + (workspaceConflict ? "" : " documentId=" + Keys.getDocumentId(key)));
            }
        }
        return Optional.empty();
    }

    boolean hasHintedRows() {
        return !hintedKeys.isEmpty();
    }

    /** Replaces the altered rows by the originals that {@link #findConflict} has found in hints. */
    void writeHintedRows() {
        database.write(hintedRows);
    }

    private void addHintedWorkspace(ByteString key, RowHint hint) {
        if (hint.getWorkspace().isEmpty() || writtenKeys.contains(key)) {
            return;
        }
        WorkspaceRow stored = reader.readWorkspace(key);
        WorkspaceRow hinted = LogTables.parseMessage(WorkspaceRow.parser(), hint.getWorkspace());
        if (stored.getReconstructed()
                && hinted.getLatestVersion() == stored.getLatestVersion()
                && hintedKeys.add(key)) {
            LogTables.putWorkspace(hintedRows, key.toByteArray(), stored, hinted);
        }
    }

    private void addHintedDocument(ByteString key, RowHint hint) {
        if (hint.getDocument().isEmpty() || writtenKeys.contains(key)) {
            return;
        }
        DocumentRow stored = readDocument(key);
        DocumentRow hinted = LogTables.decodeWholeDocument(hint.getDocument());
        if (LostSources.hasLostSources(stored) && hinted.getVersion() == stored.getVersion() && hintedKeys.add(key)) {
            LogTables.putDocument(hintedRows, key.toByteArray(), stored, hinted, StoredText.NONE);
        }
    }

    /** A reconstruction is exact only in that a workspace without an index entry of its own was never deleted. */
    private boolean dependsOnAlteredWorkspace(WriteOperation operation) {
        ByteString key = Keys.getWorkspaceKey(operation.getKey());
        WorkspaceRow stored = reader.readWorkspace(key);
        if (!stored.getReconstructed() || hintedKeys.contains(key)) {
            return false;
        }
        writtenKeys.add(key);
        return stored.getDeletedVersion() != 0 || operation.hasRestore() || key.equals(operation.getKey());
    }

    private boolean dependsOnAlteredDocument(WriteOperation operation, boolean textMayBeEqual, boolean salvaged) {
        ByteString key = operation.getKey();
        DocumentRow stored = readDocument(key);
        if (!LostSources.hasLostSources(stored) || hintedKeys.contains(key)) {
            return false;
        }
        boolean lost = writtenKeys.add(key) && stored.getLost();
        PutDocument put = operation.getPut();
        // An equal text keeps its text version, which later deltas name.
        boolean replacesRow = !operation.hasIfVersion()
                && (operation.hasDelete() || (put.hasReaders() && !put.hasDelta() && !textMayBeEqual));
        return salvaged || operation.hasSourceVersion() || operation.hasRestore() || (lost && !replacesRow);
    }

    private DocumentRow readDocument(ByteString key) {
        return LogTables.decodeDocument(database.getValue(LogTables.ROWS, key.toByteArray()));
    }

    private static WriteOperation parseOperation(LogCommand command, int index) {
        return LogTables.parseMessage(WriteOperation.parser(), command.getOperations(index));
    }
}
