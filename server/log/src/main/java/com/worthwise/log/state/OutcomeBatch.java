package com.worthwise.log.state;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.RowChange;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.log.message.WorkspaceUpdate;
import com.worthwise.log.message.WriteOutcomes;
import com.worthwise.log.rows.DocumentFootprint;
import com.worthwise.log.rows.LogTables;
import com.worthwise.log.rows.StoredText;
import com.worthwise.log.versionmap.VersionMap;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.WriteBatch;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Stores the outcomes of one entry. It writes each row once, however many changes touch it, and parses no document row. */
final class OutcomeBatch {
    private final WriteOutcomes outcomes;
    private final WriteBatch batch = new WriteBatch();
    private final List<VersionMap.DocumentUpdate> documentUpdates = new ArrayList<>();
    private final Map<ByteString, WorkspaceRow> workspaceRows = new LinkedHashMap<>();
    private boolean purgeQueued;

    /** The first and last change of a document in the entry, and the text values that its changes wrote. */
    private record ChangeSpan(RowChange first, RowChange last, StoredText newText) {}

    /** {@code unpurgedRows} is the replica's database if that can still have rows of a deleted workspace, and otherwise null. */
    OutcomeBatch(WriteOutcomes outcomes, @Nullable DatabaseReader unpurgedRows) {
        this.outcomes = outcomes;
        Map<ByteString, ChangeSpan> spans = LinkedHashMap.newLinkedHashMap(outcomes.getChangesCount());
        for (RowChange change : outcomes.getChangesList()) {
            if (!change.getRow().isEmpty()) {
                spans.compute(
                        change.getKey(),
                        (_, span) -> span == null
                                ? new ChangeSpan(change, change, StoredText.NONE.applyChange(change))
                                : new ChangeSpan(
                                        span.first(), change, span.newText().applyChange(change)));
            }
        }
        spans.values().forEach(span -> addDocument(span, unpurgedRows));
        for (WorkspaceUpdate workspace : outcomes.getWorkspacesList()) {
            if (workspace.getRow().getLatestVersion() > outcomes.getPreviousVersion()) {
                addWorkspace(workspace);
            }
        }
    }

    boolean isPurgeQueued() {
        return purgeQueued;
    }

    /** Passes the mutations to {@code databaseWrite}, and updates {@code versionMap} around that call. */
    void commitRows(VersionMap versionMap, Consumer<WriteBatch> databaseWrite) {
        versionMap.applyUpdates(
                outcomes.getPreviousVersion(),
                outcomes.getLastVersion(),
                documentUpdates,
                workspaceRows,
                batch,
                databaseWrite);
    }

    private void addDocument(ChangeSpan span, @Nullable DatabaseReader unpurgedRows) {
        RowChange last = span.last();
        byte[] key = last.getKey().toByteArray();
        // Replicas purge at different times, so only this one knows which index entry and text it has left to remove.
        DocumentFootprint replaced = unpurgedRows != null && span.first().getFollowsWorkspaceDeletion()
                ? DocumentFootprint.fromRow(LogTables.decodeDocument(unpurgedRows.getValue(LogTables.ROWS, key)))
                : DocumentFootprint.fromPrevious(span.first().getPrevious());
        byte[] value = last.getRow().toByteArray();
        long liveVersion = LogTables.decodeLong(value);
        DocumentFootprint written = new DocumentFootprint(last.getVersion(), liveVersion != 0, last.getUsesLiterals());
        LogTables.putEncodedDocument(batch, key, value, outcomes.getLogTimeMillis(), replaced, written, span.newText());
        documentUpdates.add(new VersionMap.DocumentUpdate(last.getKey(), replaced.version(), liveVersion));
    }

    private void addWorkspace(WorkspaceUpdate workspace) {
        WorkspaceRow replaced = WorkspaceRow.newBuilder()
                .setOpenedVersion(workspace.getPreviousOpenedVersion())
                .setDeletedVersion(workspace.getPreviousDeletedVersion())
                .build();
        purgeQueued |= LogTables.putWorkspace(batch, workspace.getKey().toByteArray(), replaced, workspace.getRow());
        workspaceRows.put(workspace.getKey(), workspace.getRow());
    }
}
