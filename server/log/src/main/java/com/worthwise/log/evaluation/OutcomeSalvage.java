package com.worthwise.log.evaluation;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.RowChange;
import com.worthwise.log.message.SourceVersion;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.log.message.WorkspaceUpdate;
import com.worthwise.log.message.WriteOutcomes;
import com.worthwise.log.rows.Changes;
import com.worthwise.log.rows.LogTables;
import com.worthwise.log.rows.SourceOrder;
import com.worthwise.log.rows.StoredText;
import com.worthwise.log.rows.WorkspaceDeletions;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.StringList;
import com.worthwise.protocol.message.TextDelta;
import com.worthwise.protocol.message.WriteResult.Outcome;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.protocol.text.TextDeltas;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adapts the outcomes of an entry that a forced recovery applies after a lost entry. Each change gets a new version and keeps its row,
 * so no condition is evaluated again. Only the text that a patch or a delta builds on can be missing. It is identified by its chunk
 * hashes, because the recovery has renumbered the text versions.
 */
public final class OutcomeSalvage {
    private static final Logger LOGGER = LoggerFactory.getLogger(OutcomeSalvage.class);

    private final WriteTransaction transaction;

    private OutcomeSalvage(WriteTransaction transaction) {
        this.transaction = transaction;
    }

    /** Adds the changes of {@code original} to {@code transaction}, and logs each document whose base text is lost. */
    public static void addOutcomes(WriteOutcomes original, WriteTransaction transaction) {
        OutcomeSalvage salvage = new OutcomeSalvage(transaction);
        Map<ByteString, WorkspaceRow> workspaces = new HashMap<>();
        for (WorkspaceUpdate workspace : original.getWorkspacesList()) {
            if (transaction.containsKey(workspace.getKey())) {
                workspaces.put(workspace.getKey(), workspace.getRow());
                salvage.addWorkspace(workspace.getKey(), workspace.getRow());
            }
        }
        for (RowChange change : original.getChangesList()) {
            WorkspaceRow workspace = workspaces.get(Keys.getWorkspaceKey(change.getKey()));
            if (workspace != null && change.getVersion() > workspace.getDeletedVersion()) {
                salvage.addDocument(change, workspace.getImported());
            }
        }
    }

    /** Returns those of {@code readers} that {@code allowedReaders} has too. */
    public static StringList intersectReaders(StringList readers, StringList allowedReaders) {
        Set<String> allowed = new HashSet<>(allowedReaders.getValuesList());
        return StringList.newBuilder()
                .addAllValues(readers.getValuesList().stream()
                        .filter(allowed::contains)
                        .toList())
                .build();
    }

    /** Repeats the deletion or opening that {@code original} shows, whether this entry or a lost one had it. */
    private void addWorkspace(ByteString key, WorkspaceRow original) {
        WorkspaceRow current = transaction.readWorkspace(key);
        if (hasLaterDeletion(original, current)) {
            transaction.addDecision(new WorkspaceWrites(transaction, key).repeatDeletion(original));
        } else if (original.getOpenedVersion() > original.getDeletedVersion()
                && (Changes.isDeleted(current) || current.getLatestVersion() == 0)) {
            transaction.addDecision(new WorkspaceWrites(transaction, key).repeatOpening());
        }
    }

    /** A repeated deletion keeps its public version, which orders two deletions of one millisecond unless damage has destroyed it. */
    private static boolean hasLaterDeletion(WorkspaceRow original, WorkspaceRow current) {
        return original.getDeletedLogTimeMillis() == current.getDeletedLogTimeMillis()
                ? !current.getReconstructed()
                        && WorkspaceDeletions.getPublicVersion(original) > WorkspaceDeletions.getPublicVersion(current)
                : original.getDeletedLogTimeMillis() > current.getDeletedLogTimeMillis();
    }

    private void addDocument(RowChange change, boolean imported) {
        ByteString key = change.getKey();
        DocumentRow current = transaction.readDocument(key);
        DocumentRow original = LogTables.decodeDocument(change.getRow());
        long version = transaction.getLastVersion() + 1;
        DocumentRow.Builder row = original.toBuilder();
        StoredText newText = StoredText.NONE.applyChange(change);
        if (!original.hasHeader() || rebaseText(change, current, version, row)) {
            SourceOrder.setSources(
                    row,
                    field -> renumberSource(
                            SourceOrder.getSource(original, field), SourceOrder.getSource(current, field), version));
        } else {
            LOGGER.error(
                    "a write builds on a text that the recovery lost, so send the document again: workspaceId={} documentId={} version={}",
                    Keys.getWorkspaceId(key),
                    Keys.getDocumentId(key),
                    original.getVersion());
            row = keepOutdatedText(original, current);
            newText = StoredText.NONE;
        }
        row.setVersion(version).setLogTimeMillis(transaction.getLogTimeMillis());
        // Lost texts are recorded by each replica, so it is unknown here what a store has instead of current.
        transaction.addDecision(new Decision.DocumentChange(
                Decision.createResult(Outcome.APPLIED, version), key, current, row.build(), newText, true, imported));
    }

    /** Makes the live {@code row} refer to the text of {@code change} and {@code current}, or returns false if they lack a part of it. */
    private static boolean rebaseText(RowChange change, DocumentRow current, long version, DocumentRow.Builder row) {
        if (change.hasPageText()) {
            row.setTextVersion(version);
            return true;
        }
        if (!current.hasHeader()) {
            return false;
        }
        ByteString chunkList = row.getHeader().getChunkList();
        if (change.hasLiterals()) {
            TextDelta delta = TextDeltas.rebaseDelta(
                    row.getDelta(), new ChunkList(chunkList), Changes.createDocumentChange(change.getKey(), current));
            if (delta != null) {
                row.setDelta(delta).setTextVersion(version);
            }
            return delta != null;
        }
        row.clearDelta().setTextVersion(current.getTextVersion());
        if (current.hasDelta()) {
            row.setDelta(current.getDelta());
        }
        return chunkList.equals(current.getHeader().getChunkList());
    }

    /**
     * Returns {@code current} with the title and attributes of {@code original}. Its outdated text gains no reader, and it keeps its
     * source versions, so that the lost writes apply when they are sent again.
     */
    private static DocumentRow.Builder keepOutdatedText(DocumentRow original, DocumentRow current) {
        if (!current.hasHeader()) {
            // A later put without readers inherits these.
            return current.toBuilder().setReaders(original.getReaders());
        }
        return current.toBuilder()
                .setHeader(original.getHeader().toBuilder()
                        .setChunkList(current.getHeader().getChunkList()))
                .setReaders(intersectReaders(original.getReaders(), current.getReaders()));
    }

    /** The retry of a write returns its first version, which must not be one of the lost versions. */
    private static SourceVersion renumberSource(SourceVersion original, SourceVersion current, long version) {
        if (original.getFirstVersion() == 0) {
            return original;
        }
        boolean sameWrite = current.getFirstVersion() != 0 && current.getSourceVersion() == original.getSourceVersion();
        return original.toBuilder()
                .setFirstVersion(sameWrite ? current.getFirstVersion() : version)
                .build();
    }
}
