package com.worthwise.log.state;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.RepairSource;
import com.worthwise.log.message.CopyPage;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.RepairRows;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.protocol.Keys;
import com.worthwise.runtime.EventLoop;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes one page of a state copy with the rows and texts that its source could not read, by asking all members for
 * one key at a time. What stays incomplete is lost. Confined to the group's event loop.
 */
public final class CopyRepair {
    private static final Logger LOGGER = LoggerFactory.getLogger(CopyRepair.class);
    private static final int MAX_ADDED_BYTES = 4 << 20;

    private final RepairSource source;
    private final EventLoop loop;
    private final LossPolicy lossPolicy;
    private final CopyPage original;
    private final CopyPage.Builder page;
    private long addedBytes;

    private CopyRepair(CopyPage original, RepairSource source, EventLoop loop, LossPolicy lossPolicy) {
        this.original = original;
        this.source = source;
        this.loop = loop;
        this.lossPolicy = lossPolicy;
        page = original.toBuilder().clearDocuments().clearWorkspaces();
    }

    /** The future fails with UNAVAILABLE if a member that can have a missing row has not supplied it yet. */
    public static CompletableFuture<ByteString> completePage(
            ByteString bytes, RepairSource source, EventLoop loop, LossPolicy lossPolicy) {
        CopyPage page = LogTables.parseMessage(CopyPage.parser(), bytes);
        boolean complete = page.getDocumentsList().stream().noneMatch(CopyPage.Document::getIncomplete)
                && page.getWorkspacesList().stream().allMatch(CopyPage.Workspace::hasRow);
        return complete
                ? CompletableFuture.completedFuture(bytes)
                : new CopyRepair(page, source, loop, lossPolicy).repairRows();
    }

    private CompletableFuture<ByteString> repairRows() {
        CompletableFuture<?> steps = CompletableFuture.completedFuture(true);
        for (CopyPage.Document document : original.getDocumentsList()) {
            if (document.getIncomplete()) {
                steps = addQuery(
                        steps,
                        document.getKey(),
                        document.getRow().getVersion(),
                        copies -> repairDocument(document, copies));
            } else {
                page.addDocuments(document);
            }
        }
        for (CopyPage.Workspace workspace : original.getWorkspacesList()) {
            if (workspace.hasRow()) {
                page.addWorkspaces(workspace);
            } else {
                long version = workspace.getIndexEntriesList().getLast().getVersion();
                steps = addQuery(
                        steps, workspace.getKey(), version, copies -> repairWorkspace(workspace, version, copies));
            }
        }
        return steps.thenApply(_ -> {
            List<CopyPage.Document> covered = page.getDocumentsList().stream()
                    .filter(document -> document.getRow().getVersion() <= page.getThroughVersion())
                    .toList();
            return page.clearDocuments().addAllDocuments(covered).build().toByteString();
        });
    }

    private CompletableFuture<?> addQuery(
            CompletableFuture<?> previous, ByteString key, long version, Consumer<MemberCopies> handler) {
        return previous.thenCompose(_ -> MemberCopies.queryMembers(source, key, version))
                .thenAcceptAsync(handler, loop);
    }

    private void repairDocument(CopyPage.Document document, MemberCopies copies) {
        long version = document.getRow().getVersion();
        if (version > page.getThroughVersion()) {
            return;
        }
        DocumentRow row = copies.findDocument().orElse(document.getRow());
        StoredText text = copies.completeText(row, StoredText.fromCopy(document));
        boolean incomplete = row.getLost() || !text.isCompleteAfter(row, 0);
        if (incomplete) {
            Optional<RepairRows> newer = copies.findSupersedingState();
            if (newer.isPresent()) {
                requireState(newer.get());
                return;
            }
            if (!(row.getLost() ? copies.isExhaustive() : lossPolicy.isTextLost(copies))) {
                throw LossPolicy.createWaitingException(document.getKey(), version);
            }
            TextRepair.logLoss(document.getKey(), version);
        }
        CopyPage.Document repaired = CopyReader.createDocument(document.getKey(), row, text, incomplete);
        page.addDocuments(repaired);
        addedBytes += repaired.getSerializedSize();
        if (addedBytes >= MAX_ADDED_BYTES) {
            page.setThroughVersion(version).clearPartition();
        }
    }

    private void repairWorkspace(CopyPage.Workspace workspace, long version, MemberCopies copies) {
        Optional<WorkspaceRow> row =
                copies.findWorkspace(original.getSourcePosition().getAppliedVersion());
        Optional<RepairRows> newer = copies.findWorkspaceState();
        if (row.isEmpty() && newer.isPresent()) {
            requireState(newer.get());
            row = Optional.of(newer.get().getWorkspace());
        }
        if (row.isPresent()) {
            page.addWorkspacesBuilder().setKey(workspace.getKey()).setRow(row.get());
        } else if (copies.isExhaustive()) {
            LOGGER.error(
                    "reconstructing a workspace row that no replica can read: workspaceId={}",
                    Keys.getWorkspaceId(workspace.getKey()));
            page.addWorkspacesBuilder()
                    .setKey(workspace.getKey())
                    .addAllIndexEntries(workspace.getIndexEntriesList().stream()
                            .filter(entry -> entry.getVersion() <= page.getThroughVersion())
                            .toList());
        } else {
            throw LossPolicy.createWaitingException(workspace.getKey(), version);
        }
    }

    /** The page now reflects {@code state}, so the copy must not end before it. */
    private void requireState(RepairRows state) {
        page.setRepairIndex(Math.max(page.getRepairIndex(), state.getPosition().getAppliedIndex()));
        page.setRepairVersion(
                Math.max(page.getRepairVersion(), state.getPosition().getAppliedVersion()));
    }
}
