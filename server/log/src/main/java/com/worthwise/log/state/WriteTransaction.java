package com.worthwise.log.state;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.LogCommand;
import com.worthwise.log.message.PositionRow;
import com.worthwise.log.message.RowHint;
import com.worthwise.log.message.SourceVersion;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.log.state.SourceOrder.Field;
import com.worthwise.protocol.ChunkList;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.DeleteWorkspace;
import com.worthwise.protocol.message.DocumentHeader;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.PatchDocument;
import com.worthwise.protocol.message.PutDocument;
import com.worthwise.protocol.message.PutWorkspace;
import com.worthwise.protocol.message.StringList;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteResult;
import com.worthwise.protocol.message.WriteResult.Outcome;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.WriteBatch;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates consecutive operations of one command, until their rows reach a size limit. It takes the rows from the
 * leader's hints where those still hold, and writes each changed row once, however many operations touch it.
 */
final class WriteTransaction {
    private static final StringList DEFAULT_READERS =
            StringList.newBuilder().addValues("*").build();

    /** Of serialized rows and operations without their text. Parsed, they can take 25 times as much. */
    private static final int MAX_ROW_BYTES = 512 << 10;

    private static final int CHANGE_OVERHEAD_BYTES = 16;

    private final DatabaseReader database;
    private final VersionMap versionMap;
    private final long hintVersion;
    private final boolean hasHints;
    private final long logTimeMillis;
    private final boolean ordersFields;
    private final boolean salvaged;
    private final boolean tracksLostSources;
    private final Map<ByteString, Workspace> workspaces = new LinkedHashMap<>();
    private final Map<ByteString, Document> documents = new LinkedHashMap<>();
    private final List<Change> changes = new ArrayList<>();

    private long lastVersion;
    private long rowBytes;

    WriteTransaction(DatabaseReader database, VersionMap versionMap, LogCommand command, PositionRow position) {
        this.database = database;
        this.versionMap = versionMap;
        lastVersion = position.getAppliedVersion();
        logTimeMillis = position.getLogTimeMillis();
        ordersFields = command.getOrdersFields();
        salvaged = command.getSalvaged();
        tracksLostSources = command.getTracksLostSources();
        hintVersion = command.getHintVersion();
        hasHints = command.getHintsCount() > 0;
    }

    long getLastVersion() {
        return lastVersion;
    }

    boolean isFull() {
        return rowBytes >= MAX_ROW_BYTES;
    }

    List<Change> getChanges() {
        return changes;
    }

    /** Applies {@code operation} in memory. A key outside {@code range} gets MOVED. */
    WriteResult applyOperation(WriteOperation operation, RowHint hint, KeyRange range) {
        ByteString key = operation.getKey();
        if (!KeyRanges.containsKey(range, key)) {
            return createResult(Outcome.MOVED, 0);
        }
        rowBytes += Changes.countBytesWithoutText(operation);
        Workspace workspace = workspaces.computeIfAbsent(
                Keys.getWorkspaceKey(key), workspaceKey -> loadWorkspace(workspaceKey, hint));
        if (salvaged) {
            repeatLostDeletion(LogTables.parseMessage(WorkspaceRow.parser(), hint.getWorkspace()), workspace);
        }
        if (workspace.key.size() == key.size()) {
            return operation.hasPutWorkspace()
                    ? openWorkspace(operation, workspace)
                    : deleteWorkspace(operation, hint, workspace);
        }
        Document document = documents.computeIfAbsent(key, _ -> loadDocument(key, workspace, hint));
        // The changes of one document share its header, but each has a list of the readers.
        rowBytes += CHANGE_OVERHEAD_BYTES
                + document.row.getReaders().getValuesCount()
                + document.row.getHeader().getAttributesCount();
        WriteResult result = applyToDocument(
                salvaged ? SalvagedWrites.adaptOperation(operation, hint, document.row) : operation, hint, document);
        document.mayBeOutdated |= salvaged
                && (result.getOutcome() == Outcome.BASE_REPLACED || SalvagedWrites.isOutcomeUnknown(operation, hint));
        return result;
    }

    /** {@code databaseWrite} must write the batch of {@link #writeRows}, whose versions follow {@code previousVersion}. */
    void commitRows(long previousVersion, Runnable databaseWrite) {
        List<VersionMap.DocumentUpdate> updates = new ArrayList<>(documents.size());
        for (Document document : documents.values()) {
            if (document.row.getVersion() != document.stored.getVersion()) {
                updates.add(new VersionMap.DocumentUpdate(
                        document.key,
                        document.stored.getVersion(),
                        document.row.hasHeader() ? document.row.getVersion() : 0));
            }
        }
        Map<ByteString, WorkspaceRow> workspaceRows = LinkedHashMap.newLinkedHashMap(workspaces.size());
        for (Workspace workspace : workspaces.values()) {
            if (workspace.row.getLatestVersion() != workspace.stored.getLatestVersion()) {
                workspaceRows.put(workspace.key, workspace.row);
            }
        }
        versionMap.applyUpdates(previousVersion, lastVersion, updates, workspaceRows, databaseWrite);
    }

    /** Adds the changed rows to {@code batch}, and returns true if that queued a purge. */
    boolean writeRows(WriteBatch batch) {
        for (Document document : documents.values()) {
            if (document.row.getVersion() != document.stored.getVersion()) {
                LogTables.putDocument(
                        batch, document.key.toByteArray(), document.stored, document.row, document.newText);
            }
        }
        boolean purgeQueued = false;
        for (Workspace workspace : workspaces.values()) {
            if (workspace.row.getLatestVersion() != workspace.stored.getLatestVersion()) {
                // A replica can have applied an entry without ordersFields before rows had a creation time.
                if (workspace.stored.getLatestVersion() == 0 && ordersFields) {
                    workspace.row = workspace.row.toBuilder()
                            .setCreatedLogTimeMillis(logTimeMillis)
                            .build();
                }
                purgeQueued |=
                        LogTables.putWorkspace(batch, workspace.key.toByteArray(), workspace.stored, workspace.row);
            }
        }
        return purgeQueued;
    }

    private Workspace loadWorkspace(ByteString key, RowHint hint) {
        if (hint.hasWorkspace() && versionMap.isUnchangedSince(key, hintVersion)) {
            return new Workspace(key, LogTables.parseMessage(WorkspaceRow.parser(), hint.getWorkspace()));
        }
        WorkspaceRow row = versionMap.findWorkspace(key);
        return new Workspace(key, row != null ? row : LogTables.parseMessage(WorkspaceRow.parser(), readRow(key)));
    }

    private Document loadDocument(ByteString key, Workspace workspace, RowHint hint) {
        // Replicas purge the rows of a deleted workspace at different times, and a state copy does not update them.
        long deletedVersion = workspace.row.getDeletedVersion();
        boolean mayBePurged = deletedVersion != 0
                && LogTables.decodeWholeDocument(hint.getDocument()).getVersion() <= deletedVersion;
        ByteString value = hint.hasDocument() && !mayBePurged && versionMap.isUnchangedSince(key, hintVersion)
                ? hint.getDocument()
                : readRow(key);
        rowBytes += value.size();
        // The restores of earlier releases compare all retained fields, and must assign the same versions in a replay.
        Document document = new Document(
                key,
                workspace,
                tracksLostSources ? LogTables.decodeDocument(value) : LogTables.decodeWholeDocument(value));
        document.mayBeOutdated = salvaged
                && !SalvagedWrites.hasHintedContent(hint, Changes.hideIfDeleted(document.stored, workspace.row));
        return document;
    }

    private ByteString readRow(ByteString key) {
        return LogTables.wrapValue(database.getValue(LogTables.ROWS, key.toByteArray()));
    }

    private WriteResult openWorkspace(WriteOperation operation, Workspace workspace) {
        WorkspaceRow row = workspace.row;
        PutWorkspace put = operation.getPutWorkspace();
        boolean missedDeletion = put.hasDeletion() && WorkspaceDeletions.hasMissed(row, put.getDeletion());
        if (Changes.isDeleted(row)) {
            if (operation.getIfVersion() != WorkspaceDeletions.getPublicVersion(row)
                    && operation.getIfVersion() != WorkspaceDeletions.getAcknowledgedVersion(row)) {
                return createDeletionResult(Outcome.WORKSPACE_DELETED, WorkspaceDeletions.getPublicVersion(row), row);
            }
        } else if (row.getLatestVersion() == 0) {
            if (operation.hasIfVersion()) {
                return createResult(Outcome.VERSION_MISMATCH, 0);
            }
        } else if (WorkspaceDeletions.isOrderUnknown(row, put.getDeletion())) {
            return createResult(Outcome.VERSION_MISMATCH, row.getLatestVersion());
        } else if (!missedDeletion) {
            return createResult(Outcome.APPLIED, row.getLatestVersion());
        } else if (!put.getOverwrite() || !WorkspaceDeletions.mayBeEmptied(row)) {
            return createResult(Outcome.VERSION_MISMATCH, row.getLatestVersion());
        }
        if (missedDeletion) {
            applyDeletion(put.getDeletion(), workspace);
        }
        workspace.row = ReaderRestrictions.startCount(workspace.row)
                .setLatestVersion(++lastVersion)
                .setOpenedVersion(lastVersion)
                .setOpenedLogTimeMillis(logTimeMillis)
                .build();
        return createResult(Outcome.APPLIED, lastVersion);
    }

    private WriteResult deleteWorkspace(WriteOperation operation, RowHint hint, Workspace workspace) {
        WorkspaceRow row = workspace.row;
        boolean deleted = Changes.isDeleted(row);
        boolean unchanged = salvaged ? hint.getConditionHolds() : operation.getIfVersion() == row.getLatestVersion();
        if (!deleted && operation.hasIfVersion() && !unchanged) {
            return createResult(Outcome.VERSION_MISMATCH, row.getLatestVersion());
        }
        if (!deleted || WorkspaceDeletions.replacesDeletion(row, operation.getDeleteWorkspace())) {
            applyDeletion(operation.getDeleteWorkspace(), workspace);
        }
        return createDeletionResult(
                Outcome.APPLIED,
                operation.getDeleteWorkspace().getExportedVersion() == 0
                        ? WorkspaceDeletions.getAcknowledgedVersion(workspace.row)
                        : WorkspaceDeletions.getPublicVersion(workspace.row),
                workspace.row);
    }

    /** Applies the deletion, and the reopening after it, that {@code hinted} shows and that a lost entry had. */
    private void repeatLostDeletion(WorkspaceRow hinted, Workspace workspace) {
        if (hinted.getDeletedLogTimeMillis() <= workspace.row.getDeletedLogTimeMillis()) {
            return;
        }
        applyDeletion(
                DeleteWorkspace.newBuilder()
                        .setTimeMillis(hinted.getDeletedTimeMillis())
                        .setExportedVersion(WorkspaceDeletions.getPublicVersion(hinted))
                        .build(),
                workspace);
        workspace.row = workspace.row.toBuilder()
                .setAcknowledgedDeletedVersion(hinted.getAcknowledgedDeletedVersion())
                .build();
        if (!Changes.isDeleted(hinted)) {
            openWorkspace(
                    WriteOperation.newBuilder()
                            .setIfVersion(WorkspaceDeletions.getPublicVersion(workspace.row))
                            .build(),
                    workspace);
        }
    }

    private void applyDeletion(DeleteWorkspace deletion, Workspace workspace) {
        lastVersion = WorkspaceDeletions.selectVersion(workspace.row, lastVersion);
        workspace.row = WorkspaceDeletions.addIdentity(workspace.row, deletion, lastVersion)
                .setLatestVersion(lastVersion)
                .setDeletedVersion(lastVersion)
                .setDeletedLogTimeMillis(logTimeMillis)
                .clearDocumentCount()
                .clearChunkCount()
                .setRestrictedCount(0)
                .build();
        changes.add(Changes.createDeletionChange(workspace.key, workspace.row));
    }

    private WriteResult applyToDocument(WriteOperation request, RowHint hint, Document document) {
        WorkspaceRow workspace = document.workspace.row;
        DocumentRow previous = Changes.hideIfDeleted(document.row, workspace);
        WriteOperation operation =
                request.hasRestriction() ? ReaderRestrictions.narrowPatch(request, previous) : request;
        long publicDeletedVersion = WorkspaceDeletions.getPublicVersion(workspace);
        if (Changes.isDeleted(workspace)) {
            return createDeletionResult(Outcome.WORKSPACE_DELETED, publicDeletedVersion, workspace);
        }
        long deletedVersion = workspace.getDeletedVersion();
        if ((operation.hasIfDeletedVersion() && publicDeletedVersion != operation.getIfDeletedVersion())
                || (operation.hasMaxDeletedVersion() && deletedVersion > operation.getMaxDeletedVersion())) {
            return createDeletionResult(Outcome.WORKSPACE_REOPENED, publicDeletedVersion, workspace);
        }
        if (tracksLostSources && LostSources.refusesOperation(previous, operation)) {
            return createResult(Outcome.SOURCE_VERSIONS_LOST, 0);
        }
        if (operation.hasRestriction() && operation.getPatch().getReaders().equals(previous.getReaders())) {
            return DocumentRestore.createUnchangedResult(previous);
        }
        // The redelivery of the put whose text is lost restores it.
        boolean restoresLostText = hint.getTextLost()
                && isCompared(hint, previous)
                && operation.hasSourceVersion()
                && operation.getSourceVersion() == previous.getSource().getSourceVersion()
                && operation.getOperationDigest().equals(previous.getSource().getOperationDigest());
        Set<Field> fields = restoresLostText ? EnumSet.of(Field.TEXT) : SourceOrder.selectFields(operation, previous);
        WriteResult earlyResult = operation.hasRestore()
                ? DocumentRestore.checkRestore(
                        operation,
                        previous,
                        deletedVersion,
                        tracksLostSources,
                        hint.getTextLost(),
                        () -> isCompared(hint, previous)
                                ? hint.getTextEqual()
                                : Changes.hasText(previous, readCurrentText(document), operation.getPut()))
                : salvaged
                        ? checkSalvagedConditions(operation, hint, fields, previous)
                        : checkConditions(operation, fields, previous);
        if (earlyResult != null && !restoresLostText) {
            return addStoredState(earlyResult, previous, workspace);
        }
        DocumentRow.Builder row = previous.toBuilder()
                .clearLost()
                .setSourcesLost(tracksLostSources && LostSources.isLostAfter(previous, operation))
                .setVersion(++lastVersion)
                .setLogTimeMillis(logTimeMillis);
        SourceOrder.recordWrite(operation, ordersFields ? fields : EnumSet.allOf(Field.class), previous, row);
        applyFields(operation, fields, row);
        if (operation.hasRestore()) {
            DocumentRestore.completeRow(operation, previous, row);
        }
        if (salvaged
                && !fields.contains(Field.READERS)
                && !operation.getRestore().getTombstone().hasReaders()
                && document.row.getVersion() == document.stored.getVersion()
                && (row.hasReaders()
                        || LogTables.decodeDocument(hint.getDocument()).hasReaders())) {
            row.setReaders(SalvagedWrites.restrictReaders(hint, previous, row));
        }
        if (document.mayBeOutdated && row.hasHeader() && !fields.contains(Field.TEXT)) {
            row.setReaders(SalvagedWrites.intersectReaders(row.getReaders(), previous.getReaders()));
        }
        boolean putsText = operation.hasPut() && fields.contains(Field.TEXT);
        if (putsText) {
            applyText(operation.getPut(), hint, document, previous, row);
            document.mayBeOutdated = false;
        }
        document.row = tracksLostSources ? SourceOrder.dropUnusableFields(row.build()) : row.build();
        // Entries of earlier releases have no if_unchanged_since, so they replay as other replicas have applied them.
        boolean startsImport = operation.getRestore().hasIfUnchangedSince() && workspace.getDocumentCount() == 0;
        document.workspace.row = ReaderRestrictions.updateCount(workspace, previous, document.row)
                .setImported((workspace.getImported() && operation.hasRestore()) || startsImport)
                .setLatestVersion(lastVersion)
                .setDocumentCount(
                        workspace.getDocumentCount() + countDocuments(document.row) - countDocuments(previous))
                .setChunkCount(workspace.getChunkCount() + countChunks(document.row) - countChunks(previous))
                .build();
        StoredText text = putsText ? StoredText.fromPut(operation.getPut()) : StoredText.NONE;
        Change change = Changes.createDocumentChange(operation.getKey(), document.row, text);
        // A store can have a lost document or its tombstone, so it must read what it replaces.
        changes.add(previous.getLost() || hint.getTextLost() ? change : Changes.addPrevious(change, previous));

        return operation.hasRestore()
                ? DocumentRestore.createAppliedResult(previous, document.row)
                : createResult(Outcome.APPLIED, lastVersion);
    }

    /** Returns {@code result} with the stored values that explain it, if it is a refusal. */
    private static WriteResult addStoredState(WriteResult result, DocumentRow row, WorkspaceRow workspace) {
        WriteResult.Builder described = result.toBuilder();
        switch (result.getOutcome()) {
            case VERSION_MISMATCH -> {
                described
                        .setCommittedVersion(workspace.getLatestVersion())
                        .setRetainsReaders(!row.hasHeader()
                                && row.hasReaders()
                                && !row.getReaders().equals(DEFAULT_READERS));
                if (workspace.hasRestrictedCount() || workspace.getLatestVersion() == 0) {
                    described.setRestrictedCount(workspace.getRestrictedCount());
                }
            }
            case STALE_SOURCE_VERSION, SOURCE_VERSION_CONFLICT -> {
                described.setStoredVersion(row.getVersion());
                SourceOrder.findHighestSourceVersion(row).ifPresent(described::setStoredSourceVersion);
            }
            default -> {}
        }
        return described.build();
    }

    /** Like {@link #checkConditions}. The operation must have passed against its original row, and be applicable to this one. */
    private static @Nullable WriteResult checkSalvagedConditions(
            WriteOperation operation, RowHint hint, Set<Field> fields, DocumentRow previous) {
        DocumentRow original = SalvagedWrites.selectConditionRow(hint, previous);
        // The second check covers the base of a delta, which can have been rebased.
        WriteOperation withoutDelta = operation.getPut().hasDelta()
                ? operation.toBuilder()
                        .setPut(operation.getPut().toBuilder().clearDelta())
                        .build()
                : operation;
        WriteResult result = checkConditions(withoutDelta, SourceOrder.selectFields(operation, original), original);
        return result != null ? result : checkConditions(operation, fields, previous);
    }

    /** Returns the result of an operation that must not change the document, or null. */
    private static @Nullable WriteResult checkConditions(
            WriteOperation operation, Set<Field> fields, DocumentRow previous) {
        // The source version comes first, so that the retry of a conditional write gets the first attempt's result.
        if (operation.hasSourceVersion()) {
            SourceVersion source = SourceOrder.findWrite(previous, operation.getSourceVersion());
            if (source != null) {
                boolean equivalent = !operation.getEquivalentDigest().isEmpty()
                        && operation.getEquivalentDigest().equals(source.getOperationDigest())
                        && previous.getReaders().equals(DEFAULT_READERS);
                if (!equivalent && !operation.getOperationDigest().equals(source.getOperationDigest())) {
                    return createResult(Outcome.SOURCE_VERSION_CONFLICT, 0);
                }
                return SourceOrder.isUndone(operation, previous)
                        ? createResult(Outcome.STALE_SOURCE_VERSION, 0)
                        : createResult(Outcome.APPLIED, source.getFirstVersion());
            }
            if (fields.isEmpty()
                    && operation.getSourceVersion()
                            < SourceOrder.findHighestSourceVersion(previous).orElse(0)) {
                long firstVersion = SourceOrder.findVersionOfKeptReaders(operation, previous);
                return createResult(firstVersion == 0 ? Outcome.STALE_SOURCE_VERSION : Outcome.APPLIED, firstVersion);
            }
        }
        long liveVersion = previous.hasHeader() ? previous.getVersion() : 0;
        if (operation.hasIfVersion() && !VersionConditions.matchesVersion(operation, previous)) {
            return createResult(Outcome.VERSION_MISMATCH, liveVersion);
        }
        PutDocument put = operation.getPut();
        if (fields.contains(Field.TEXT) && put.hasDelta() && !Changes.hasBaseChunks(previous, put.getDelta())) {
            return createResult(Outcome.BASE_REPLACED, 0);
        }
        if (operation.hasPatch() && liveVersion == 0) {
            return createResult(Outcome.NOT_FOUND, 0);
        }
        // No field would record the source version of an empty patch, so each retry would get a new version.
        return operation.hasSourceVersion() && fields.isEmpty() ? createResult(Outcome.APPLIED, liveVersion) : null;
    }

    private void applyText(
            PutDocument put, RowHint hint, Document document, DocumentRow previous, DocumentRow.Builder row) {
        if (put.hasDelta()) {
            document.newText =
                    new StoredText(document.newText.page(), put.getDelta().getLiterals());
            row.setDelta(put.getDelta().toBuilder().clearLiterals().clearPreviousTextVersion())
                    .setTextVersion(lastVersion);
            return;
        }
        // Equal chunk lists can still differ in the whitespace between chunks, so they only select what to compare.
        boolean textUnchanged = previous.hasHeader()
                && !previous.hasDelta()
                && previous.getHeader().getChunkList().equals(put.getHeader().getChunkList())
                && (hasHints
                        ? isCompared(hint, previous) && hint.getTextEqual()
                        : put.getPageText().equals(findPage(document)));
        if (!textUnchanged) {
            document.newText = StoredText.fromPut(put);
            row.clearDelta().setTextVersion(lastVersion);
        }
    }

    /** Returns true if the leader compared the text that {@code row} has. */
    private static boolean isCompared(RowHint hint, DocumentRow row) {
        return row.hasHeader() && hint.getComparedTextVersion() == row.getTextVersion();
    }

    /** Copies {@code fields} from {@code operation} to the header and the readers of {@code row}. */
    private static void applyFields(WriteOperation operation, Set<Field> fields, DocumentRow.Builder row) {
        // For a delete, both are empty.
        PutDocument put = operation.getPut();
        PatchDocument patch = operation.getPatch();
        DocumentHeader.Builder header = (row.hasHeader() ? row.getHeader() : row.getRetainedFields()).toBuilder();
        if (fields.contains(Field.TEXT)) {
            header.setChunkList(put.getHeader().getChunkList());
        }
        if (fields.contains(Field.TITLE)) {
            header.setTitle(
                    operation.hasPatch() ? patch.getTitle() : put.getHeader().getTitle());
        }
        if (fields.contains(Field.ATTRIBUTES)) {
            header.clearAttributes()
                    .addAllAttributes(
                            operation.hasPatch()
                                    ? patch.getAttributes().getAttributesList()
                                    : put.getHeader().getAttributesList());
        }
        if (fields.contains(Field.READERS)) {
            row.setReaders(operation.hasPatch() ? patch.getReaders() : put.getReaders());
        } else if (operation.hasPut() && !row.hasReaders()) {
            row.setReaders(DEFAULT_READERS);
        }
        row.clearRetainedFields();
        if (fields.contains(Field.TEXT) ? operation.hasPut() : row.hasHeader()) {
            row.setHeader(header);
            return;
        }
        row.clearHeader().clearTextVersion().clearDelta();
        if (!header.getTitle().isEmpty() || header.getAttributesCount() > 0) {
            row.setRetainedFields(header);
        }
    }

    /** Returns null if the text is lost. */
    private @Nullable StoredText readCurrentText(Document document) {
        StoredText written = document.newText;
        if (written.page() != null) {
            return written;
        }
        StoredText stored = readStoredText(document);
        return stored == null || written.literals() == null
                ? stored
                : new StoredText(stored.page(), written.literals());
    }

    private @Nullable ByteString findPage(Document document) {
        StoredText text = readCurrentText(document);
        return text == null ? null : text.page();
    }

    /** Throws CORRUPT if the page is damaged here only, because the other replicas would compare it. */
    private @Nullable StoredText readStoredText(Document document) {
        PartitionReader reader = new PartitionReader(database);
        StoredText text = reader.readIntactText(document.key, document.stored, 0);
        if (text.isCompleteAfter(document.stored, 0)) {
            return text;
        }
        if (reader.isTextLost(document.stored.getTextVersion())) {
            return null;
        }
        throw new DiskException(
                DiskException.Kind.CORRUPT, "cannot read textVersion=" + document.stored.getTextVersion(), null);
    }

    private static int countDocuments(DocumentRow row) {
        return row.hasHeader() ? 1 : 0;
    }

    private static int countChunks(DocumentRow row) {
        return ChunkList.countChunks(row.getHeader().getChunkList());
    }

    private static WriteResult createResult(Outcome outcome, long version) {
        return WriteResult.newBuilder().setOutcome(outcome).setVersion(version).build();
    }

    private static WriteResult createDeletionResult(Outcome outcome, long version, WorkspaceRow workspace) {
        WriteResult result = createResult(outcome, version);
        return version == workspace.getDeletedVersion()
                ? result
                : result.toBuilder()
                        .setPartitionVersion(workspace.getDeletedVersion())
                        .build();
    }

    /** A workspace's row as it is stored and as the operations so far have left it. */
    private static final class Workspace {
        final ByteString key;
        final WorkspaceRow stored;
        WorkspaceRow row;

        Workspace(ByteString key, WorkspaceRow stored) {
            this.key = key;
            this.stored = stored;
            row = stored;
        }
    }

    /** A document's row as it is stored and as the operations so far have left it. */
    private static final class Document {
        final ByteString key;
        final Workspace workspace;
        final DocumentRow stored;
        DocumentRow row;
        StoredText newText = StoredText.NONE;

        /** In a salvaged command: the row can have content that a lost or dropped write had replaced. */
        boolean mayBeOutdated;

        Document(ByteString key, Workspace workspace, DocumentRow stored) {
            this.key = key;
            this.workspace = workspace;
            this.stored = stored;
            row = stored;
        }
    }
}
