package com.worthwise.log.repair;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.RepairSource;
import com.worthwise.log.copy.CopyReader;
import com.worthwise.log.message.CopyBatch;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.RepairRows;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.log.rows.LogTables;
import com.worthwise.log.rows.LostSources;
import com.worthwise.log.rows.StoredText;
import com.worthwise.protocol.Keys;
import com.worthwise.runtime.EventLoop;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes one batch of a state copy with the rows and texts that its source could not read, by asking all members for
 * one key at a time. What stays incomplete is lost. Confined to the group's event loop.
 */
public final class CopyRepair {
    private static final Logger LOGGER = LoggerFactory.getLogger(CopyRepair.class);
    private static final int MAX_ADDED_BYTES = 4 << 20;

    private final RepairSource source;
    private final EventLoop loop;
    private final CopyBatch original;
    private final CopyBatch.Builder batch;
    private long addedBytes;

    private CopyRepair(CopyBatch original, RepairSource source, EventLoop loop) {
        this.original = original;
        this.source = source;
        this.loop = loop;
        batch = original.toBuilder().clearDocuments().clearWorkspaces();
    }

    /** The future fails with UNAVAILABLE if a member that can have a missing row has not supplied it yet. */
    public static CompletableFuture<ByteString> completeBatch(ByteString bytes, RepairSource source, EventLoop loop) {
        CopyBatch batch = LogTables.parseMessage(CopyBatch.parser(), bytes);
        boolean complete = batch.getDocumentsList().stream().noneMatch(CopyBatch.Document::getIncomplete)
                && batch.getWorkspacesList().stream().allMatch(CopyBatch.Workspace::hasRow);
        return complete ? CompletableFuture.completedFuture(bytes) : new CopyRepair(batch, source, loop).repairRows();
    }

    private CompletableFuture<ByteString> repairRows() {
        CompletableFuture<?> steps = CompletableFuture.completedFuture(true);
        for (CopyBatch.Document document : original.getDocumentsList()) {
            if (document.getIncomplete()) {
                steps = addQuery(
                        steps,
                        document.getKey(),
                        document.getRow().getVersion(),
                        copies -> repairDocument(document, copies));
            } else {
                batch.addDocuments(document);
            }
        }
        for (CopyBatch.Workspace workspace : original.getWorkspacesList()) {
            if (workspace.hasRow()) {
                batch.addWorkspaces(workspace);
            } else {
                long version = workspace.getIndexEntriesList().getLast().getVersion();
                steps = addQuery(steps, workspace.getKey(), version, copies -> repairWorkspace(workspace, copies));
            }
        }
        return steps.thenApply(_ -> {
            List<CopyBatch.Document> covered = batch.getDocumentsList().stream()
                    .filter(document -> document.getRow().getVersion() <= batch.getThroughVersion())
                    .toList();
            return batch.clearDocuments().addAllDocuments(covered).build().toByteString();
        });
    }

    private CompletableFuture<?> addQuery(
            CompletableFuture<?> previous, ByteString key, long version, Consumer<MemberCopies> handler) {
        return previous.thenCompose(_ -> MemberCopies.queryMembers(source, key, version))
                .thenAcceptAsync(handler, loop);
    }

    private void repairDocument(CopyBatch.Document document, MemberCopies copies) {
        long version = document.getRow().getVersion();
        if (version > batch.getThroughVersion()) {
            return;
        }
        DocumentRow row = copies.findDocument().orElse(document.getRow()).toBuilder()
                .setLogTimeMillis(document.getRow().getLogTimeMillis())
                .build();
        StoredText text = copies.completeText(row, StoredText.fromCopy(document));
        boolean incomplete = row.getLost() || !text.isCompleteAfter(row, 0);
        if (incomplete) {
            Optional<RepairRows> newer = copies.findSupersedingState();
            if (newer.isPresent()) {
                requireState(newer.get());
                return;
            }
            if (!copies.isExhaustive()) {
                throw copies.createWaitingException(document.getKey());
            }
            TextRepair.logLoss(document.getKey(), version);
        }
        if (document.getRow().getLost() && LostSources.hasLostSources(row)) {
            requireReplayCheck(copies);
        }
        if (row.getSourcesLost()) {
            LOGGER.error(
                    "a document was restored without its source versions; if it had any, import it with --overwrite: workspaceId={} documentId={}",
                    Keys.getWorkspaceId(document.getKey()),
                    Keys.getDocumentId(document.getKey()));
        }
        CopyBatch.Document repaired = CopyReader.createDocument(document.getKey(), row, text, incomplete);
        batch.addDocuments(repaired);
        addedBytes += repaired.getSerializedSize();
        if (addedBytes >= MAX_ADDED_BYTES) {
            batch.setThroughVersion(version).clearPartition();
        }
    }

    private void repairWorkspace(CopyBatch.Workspace workspace, MemberCopies copies) {
        Optional<WorkspaceRow> row =
                copies.findWorkspace(original.getSourcePosition().getAppliedVersion());
        Optional<RepairRows> newer = copies.findWorkspaceState();
        if (row.isEmpty() && newer.isPresent()) {
            requireState(newer.get());
            row = Optional.of(newer.get().getWorkspace());
        }
        if (row.map(WorkspaceRow::getReconstructed).orElse(true)) {
            requireReplayCheck(copies);
        }
        if (row.isPresent()) {
            batch.addWorkspacesBuilder().setKey(workspace.getKey()).setRow(row.get());
        } else if (copies.isExhaustive()) {
            LOGGER.error(
                    "reconstructing a workspace row that no replica can read: workspaceId={}",
                    Keys.getWorkspaceId(workspace.getKey()));
            batch.addWorkspacesBuilder()
                    .setKey(workspace.getKey())
                    .addAllIndexEntries(workspace.getIndexEntriesList().stream()
                            .filter(entry -> entry.getVersion() <= batch.getThroughVersion())
                            .toList());
        } else {
            throw copies.createWaitingException(workspace.getKey());
        }
    }

    /** The batch now has a row that differs from the one to which the entries in the members' logs can have been applied. */
    private void requireReplayCheck(MemberCopies copies) {
        batch.getSourcePositionBuilder()
                .setReplayCheckIndex(
                        Math.max(batch.getSourcePosition().getReplayCheckIndex(), copies.getLastLogIndex()));
    }

    /** The batch now reflects {@code state}, so the copy must not end before it. */
    private void requireState(RepairRows state) {
        batch.setRepairIndex(
                Math.max(batch.getRepairIndex(), state.getPosition().getAppliedIndex()));
        batch.setRepairVersion(
                Math.max(batch.getRepairVersion(), state.getPosition().getAppliedVersion()));
    }
}
