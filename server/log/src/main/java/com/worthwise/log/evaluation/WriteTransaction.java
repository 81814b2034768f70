package com.worthwise.log.evaluation;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.RowChange;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.log.message.WorkspaceUpdate;
import com.worthwise.log.message.WriteOutcomes;
import com.worthwise.log.rows.Changes;
import com.worthwise.log.rows.LogTables;
import com.worthwise.log.rows.PreviousChunks;
import com.worthwise.log.rows.StoredText;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.PreviousDocument;
import com.worthwise.protocol.message.PutDocument;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteResult.Outcome;
import com.worthwise.protocol.text.ChunkList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** Collects the decisions of one log entry, each of which sees the rows that the earlier ones wrote. Not thread-safe. */
public final class WriteTransaction {
    private final RowSource source;
    private final RuleSet rules;
    private final WriteOutcomes.Builder outcomes;
    private final Map<ByteString, WorkspaceUpdate.Builder> workspaces = new LinkedHashMap<>();

    /** The rows are in their stored form, because a parsed one can take 25 times as much memory. */
    private final Map<ByteString, ByteString> writtenDocuments = new HashMap<>();

    private long sizeBytes;
    private long wallClockMillis;

    /** {@code source} has the rows of {@code range} as they are at {@code previousVersion}. */
    public WriteTransaction(RowSource source, RuleSet rules, KeyRange range, long previousVersion, long logTimeMillis) {
        this.source = source;
        this.rules = rules;
        outcomes = WriteOutcomes.newBuilder()
                .setRange(range)
                .setPreviousVersion(previousVersion)
                .setLastVersion(previousVersion)
                .setLogTimeMillis(logTimeMillis);
    }

    /** Sets the time that an overwriting restore records. Only a leader evaluates those. */
    public void setWallClockMillis(long wallClockMillis) {
        this.wallClockMillis = wallClockMillis;
    }

    /** Decides {@code operation}, and changes no row. A key outside the range gets MOVED. */
    public Decision evaluateOperation(WriteOperation operation, TextStatus textStatus) {
        ByteString key = operation.getKey();
        if (!containsKey(key)) {
            return new Decision.Unchanged(Outcome.MOVED, 0);
        }
        return operation.hasPutWorkspace() || operation.hasDeleteWorkspace()
                ? new WorkspaceWrites(this, key).evaluateOperation(operation)
                : new DocumentWrites(this, operation, textStatus).evaluateOperation();
    }

    /** Adds {@code decision} to the entry. No other decision may have been added since it was made. */
    public void addDecision(Decision decision) {
        switch (decision) {
            case Decision.Unchanged _ -> {}
            case Decision.WorkspaceChange change -> addWorkspaceChange(change);
            case Decision.DocumentChange change -> addDocumentChange(change);
        }
    }

    /** Returns true if {@code decision} adds chunks, and leaves its workspace with more than {@code maxChunkCount}. */
    public boolean exceedsChunkCount(Decision decision, long maxChunkCount) {
        if (!(decision instanceof Decision.DocumentChange change)) {
            return false;
        }
        int addedCount = countChunks(change.row()) - countChunks(change.previous());
        return addedCount > 0
                && readWorkspace(Keys.getWorkspaceKey(change.key())).getChunkCount() + addedCount > maxChunkCount;
    }

    /** Returns the outcomes of the added decisions. */
    public WriteOutcomes.Builder createOutcomes() {
        WriteOutcomes.Builder result = outcomes.clone();
        for (WorkspaceUpdate.Builder workspace : workspaces.values()) {
            WorkspaceRow row = workspace.getRow();
            if (row.getLatestVersion() > outcomes.getPreviousVersion() || row.getDeletedVersion() != 0) {
                result.addWorkspaces(workspace);
            }
        }
        return result;
    }

    /** Returns the serialized size of the changes so far. */
    public long getSizeBytes() {
        return sizeBytes;
    }

    public boolean containsKey(ByteString key) {
        return KeyRanges.containsKey(outcomes.getRange(), key);
    }

    public WorkspaceRow readWorkspace(ByteString workspaceKey) {
        return loadWorkspace(workspaceKey).getRow();
    }

    /** Returns the live document or tombstone, unless a deletion of its workspace has removed it. */
    public DocumentRow readDocument(ByteString key) {
        ByteString written = writtenDocuments.get(key);
        ByteString value = written != null ? written : source.readRow(key);
        return Changes.hideIfDeleted(
                rules.tracksLostSources() ? LogTables.decodeDocument(value) : LogTables.decodeWholeDocument(value),
                readWorkspace(Keys.getWorkspaceKey(key)));
    }

    /** Returns true if {@code row}, the current row of {@code key}, has the text of {@code put}. It can block on the disk. */
    public boolean hasText(ByteString key, DocumentRow row, PutDocument put) {
        StoredText text = source.readText(key).applyChanges(key, outcomes.getChangesList());
        if (!text.isCompleteAfter(row, 0)) {
            source.handleUnreadableText(row);
        }
        return Changes.hasText(row, text, put);
    }

    RuleSet getRules() {
        return rules;
    }

    long getLastVersion() {
        return outcomes.getLastVersion();
    }

    long getWallClockMillis() {
        return wallClockMillis;
    }

    long getLogTimeMillis() {
        return outcomes.getLogTimeMillis();
    }

    private WorkspaceUpdate.Builder loadWorkspace(ByteString workspaceKey) {
        return workspaces.computeIfAbsent(workspaceKey, key -> {
            WorkspaceRow row = LogTables.parseMessage(WorkspaceRow.parser(), source.readRow(key));
            return WorkspaceUpdate.newBuilder()
                    .setKey(key)
                    .setRow(row)
                    .setPreviousOpenedVersion(row.getOpenedVersion())
                    .setPreviousDeletedVersion(row.getDeletedVersion());
        });
    }

    private void addWorkspaceChange(Decision.WorkspaceChange change) {
        long deletedVersion = change.row().getDeletedVersion();
        if (deletedVersion > getLastVersion()) {
            addRowChange(RowChange.newBuilder()
                    .setKey(change.key())
                    .setVersion(deletedVersion)
                    .build());
        }
        updateWorkspace(loadWorkspace(change.key()), change.row().toBuilder());
    }

    private void addDocumentChange(Decision.DocumentChange change) {
        WorkspaceUpdate.Builder update = loadWorkspace(Keys.getWorkspaceKey(change.key()));
        WorkspaceRow workspace = update.getRow();
        RowChange encoded = encodeChange(change, workspace);
        addRowChange(encoded);
        writtenDocuments.put(change.key(), encoded.getRow());
        updateWorkspace(
                update,
                ReaderRestrictions.updateCount(workspace, change.previous(), change.row())
                        .setImported(change.imported())
                        .setLatestVersion(change.row().getVersion())
                        .setDocumentCount(workspace.getDocumentCount()
                                + countDocuments(change.row())
                                - countDocuments(change.previous()))
                        .setChunkCount(workspace.getChunkCount()
                                + countChunks(change.row())
                                - countChunks(change.previous())));
    }

    private void addRowChange(RowChange change) {
        outcomes.addChanges(change);
        sizeBytes += change.getSerializedSize();
    }

    private void updateWorkspace(WorkspaceUpdate.Builder update, WorkspaceRow.Builder row) {
        if (update.getRow().getLatestVersion() == 0 && rules.ordersFields()) {
            row.setCreatedLogTimeMillis(getLogTimeMillis());
        }
        if (!rules.countsRestrictions()) {
            row.clearRestrictedCount();
        }
        update.setRow(row);
        outcomes.setLastVersion(row.getLatestVersion());
    }

    private static RowChange encodeChange(Decision.DocumentChange change, WorkspaceRow workspace) {
        DocumentRow row = change.row();
        PreviousDocument.Builder previous = Changes.describePrevious(change.previous());
        previous.setKeepsTitle(change.previous().hasHeader()
                && row.hasHeader()
                && change.previous()
                        .getHeader()
                        .getTitle()
                        .equals(row.getHeader().getTitle()));
        if (!previous.getKeepsTitle() && change.previous().hasHeader() && row.hasHeader()) {
            previous.setReplacedTitle(change.previous().getHeader().getTitle());
        }
        RowChange.Builder encoded = RowChange.newBuilder()
                .setKey(change.key())
                .setVersion(row.getVersion())
                .setRow(UnsafeByteOperations.unsafeWrap(LogTables.encodeDocument(row)))
                .setUsesLiterals(row.hasDelta())
                .setPreviousLost(change.previous().getLost() || change.previousTextLost())
                .setFollowsWorkspaceDeletion(change.previous().getVersion() == 0 && workspace.getDeletedVersion() != 0);
        PreviousChunks.encodePrevious(encoded, previous, row.getHeader().getChunkList());
        Optional.ofNullable(change.newText().page()).ifPresent(encoded::setPageText);
        Optional.ofNullable(change.newText().literals()).ifPresent(encoded::setLiterals);
        return encoded.build();
    }

    private static int countDocuments(DocumentRow row) {
        return row.hasHeader() ? 1 : 0;
    }

    private static int countChunks(DocumentRow row) {
        return ChunkList.countChunks(row.getHeader().getChunkList());
    }
}
