package com.worthwise.vector.pending;

import java.util.function.IntSupplier;

/**
 * Divides a replica's capacity for resident chunks among its workspaces. Half of it is open to large shares, and the
 * other half keeps small workspaces moving beside them. Blocked workspaces together get a quarter.
 */
final class ResidentBudget {
    static final int MAX_WORKSPACE_SHARE = 8192;
    static final int MIN_WORKSPACE_SHARE = 32;

    /** A workspace that is making progress misses for its newest edits, while other pulls are about to deliver. */
    private static final long EVICTION_DELAY_MILLIS = 1000;

    private final IntSupplier capacity;
    private int activeCount;

    /** The part of {@link #activeCount} in blocked workspaces. */
    private int blockedCount;

    ResidentBudget(IntSupplier capacity) {
        this.capacity = capacity;
    }

    /** Adds {@code difference}, which can be negative, to the active chunks of {@code backlog}. */
    void countActiveChunks(WorkspaceBacklog backlog, int difference) {
        backlog.activeCount += difference;
        activeCount += difference;
        blockedCount += backlog.blocked ? difference : 0;
    }

    void blockWorkspace(WorkspaceBacklog backlog, long nowMillis) {
        if (!backlog.blocked) {
            backlog.evictableSinceMillis = nowMillis + (backlog.hasCompletedChunk ? EVICTION_DELAY_MILLIS : 0);
        }
        setBlocked(backlog, true);
    }

    private void setBlocked(WorkspaceBacklog backlog, boolean blocked) {
        if (backlog.blocked != blocked) {
            backlog.blocked = blocked;
            blockedCount += blocked ? backlog.activeCount : -backlog.activeCount;
        }
    }

    /** Unblocks {@code backlog}. After an eviction its share doubles with each round trip, as in TCP slow start. */
    void recordCompletion(WorkspaceBacklog backlog) {
        setBlocked(backlog, false);
        backlog.hasCompletedChunk = true;
        backlog.maxShare = Math.clamp(backlog.maxShare + 1L, MIN_WORKSPACE_SHARE, MAX_WORKSPACE_SHARE);
    }

    /** Limits {@code backlog} to one resident document, which suffices to poll the owner. */
    void recordEviction(WorkspaceBacklog backlog) {
        backlog.maxShare = 1;
    }

    void resetWorkspace(WorkspaceBacklog backlog) {
        setBlocked(backlog, false);
        backlog.maxShare = MAX_WORKSPACE_SHARE;
    }

    boolean isEmpty() {
        return activeCount == 0;
    }

    boolean isFull() {
        return activeCount >= capacity.getAsInt();
    }

    boolean isBlockedShareFull() {
        return blockedCount >= capacity.getAsInt() / 4;
    }

    boolean hasCapacity(WorkspaceBacklog backlog) {
        return !isFull() && backlog.activeCount < getShare(backlog) && !(backlog.blocked && isBlockedShareFull());
    }

    /** Returns true if enough of the workspace's share is free to justify opening a cursor. */
    boolean isRefillDue(WorkspaceBacklog backlog) {
        return backlog.spilledCount > 0 && backlog.activeCount <= getShare(backlog) * 3 / 4;
    }

    private int getShare(WorkspaceBacklog backlog) {
        return Math.min(
                backlog.maxShare, activeCount < capacity.getAsInt() / 2 ? MAX_WORKSPACE_SHARE : MIN_WORKSPACE_SHARE);
    }
}
