package com.worthwise.vector.pending;

import com.worthwise.protocol.Keys;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Orders the workspaces that have spilled documents, so that memory goes to those whose vectors can be obtained. */
final class RefillQueue {
    private final ResidentBudget budget;
    private final SequencedSet<WorkspaceBacklog> readyBacklogs = new LinkedHashSet<>();
    private final SequencedSet<WorkspaceBacklog> blockedBacklogs = new LinkedHashSet<>();

    /** The workspaces whose first spilled document is long, and did not fit. They can be in another queue too. */
    private final SequencedSet<WorkspaceBacklog> longDocumentBacklogs = new LinkedHashSet<>();

    /** The same for documents that need not wait for longer ones, because they fit the overflow share. */
    private final SequencedSet<WorkspaceBacklog> overflowBacklogs = new LinkedHashSet<>();

    /** The workspaces whose first spilled document the owner has not applied. */
    private final SequencedSet<WorkspaceBacklog> deferredBacklogs =
            new TreeSet<>(Comparator.<WorkspaceBacklog>comparingLong(backlog -> backlog.awaitedVersion)
                    .thenComparing(backlog -> backlog.key, Keys::compareKeys));

    private long ownerVersion = Long.MAX_VALUE;

    RefillQueue(ResidentBudget budget) {
        this.budget = budget;
    }

    boolean isAheadOfOwner(long version) {
        return version > ownerVersion;
    }

    void setOwnerVersion(long version) {
        ownerVersion = version;
        while (!deferredBacklogs.isEmpty() && !isAheadOfOwner(deferredBacklogs.getFirst().awaitedVersion)) {
            WorkspaceBacklog backlog = deferredBacklogs.getFirst();
            cancelDeferral(backlog);
            budget.resetWorkspace(backlog);
            updateWorkspace(backlog);
        }
    }

    /** Defers a workspace without active chunks until the owner has applied {@code version}, unless it has already. */
    void deferWorkspace(WorkspaceBacklog backlog, long version) {
        if (isAheadOfOwner(version) && backlog.activeCount == 0) {
            cancelDeferral(backlog);
            readyBacklogs.remove(backlog);
            blockedBacklogs.remove(backlog);
            backlog.awaitedVersion = version;
            backlog.levelWithPeers = true;
            deferredBacklogs.add(backlog);
        }
    }

    /** Refills {@code backlog} once a long document of {@code chunkCount} chunks may become resident. */
    void awaitMemory(WorkspaceBacklog backlog, int chunkCount) {
        backlog.awaitedChunkCount = chunkCount;
        boolean fitting = budget.fitsOverflowShare(chunkCount);
        (fitting ? longDocumentBacklogs : overflowBacklogs).remove(backlog);
        (fitting ? overflowBacklogs : longDocumentBacklogs).add(backlog);
    }

    /** Leaves {@code backlog} in the one queue that fits its state, or in none if nothing is spilled. */
    void updateWorkspace(WorkspaceBacklog backlog) {
        if (backlog.spilledCount == 0) {
            longDocumentBacklogs.remove(backlog);
            overflowBacklogs.remove(backlog);
            cancelDeferral(backlog);
            readyBacklogs.remove(backlog);
            blockedBacklogs.remove(backlog);
        } else if (backlog.awaitedVersion == 0) {
            (backlog.blocked ? readyBacklogs : blockedBacklogs).remove(backlog);
            (backlog.blocked ? blockedBacklogs : readyBacklogs).add(backlog);
        }
    }

    /** Removes and returns the workspace to refill next, or returns null if there is none or no capacity for it. */
    @Nullable
    WorkspaceBacklog pollWorkspace() {
        if (budget.isFull()) {
            return null;
        }
        while (mayAdmitFirst(longDocumentBacklogs) || mayAdmitFirst(overflowBacklogs)) {
            WorkspaceBacklog waiting =
                    (mayAdmitFirst(longDocumentBacklogs) ? longDocumentBacklogs : overflowBacklogs).removeFirst();
            if (!waiting.blocked && waiting.awaitedVersion == 0) {
                readyBacklogs.remove(waiting);
                return waiting;
            }
            updateWorkspace(waiting);
        }
        if (!blockedBacklogs.isEmpty() && !budget.isBlockedShareFull()) {
            return blockedBacklogs.removeFirst();
        }
        if (!readyBacklogs.isEmpty()) {
            return readyBacklogs.removeFirst();
        }
        if (deferredBacklogs.isEmpty() || !budget.isEmpty()) {
            return null;
        }
        // Only a pull reveals the owner's progress or its silence, so one workspace has to be resident.
        WorkspaceBacklog backlog = deferredBacklogs.getFirst();
        cancelDeferral(backlog);
        return backlog;
    }

    private boolean mayAdmitFirst(SequencedSet<WorkspaceBacklog> backlogs) {
        return !backlogs.isEmpty() && budget.mayAdmitChunks(backlogs.getFirst().awaitedChunkCount);
    }

    private void cancelDeferral(WorkspaceBacklog backlog) {
        deferredBacklogs.remove(backlog);
        backlog.awaitedVersion = 0;
    }
}
