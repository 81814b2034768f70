package com.worthwise.vector.pending;

import java.util.function.IntSupplier;

/**
 * Divides a replica's capacity for resident chunks among its workspaces. Half of it is open to large shares, and the
 * other half keeps small workspaces moving beside them. Blocked workspaces together get a quarter.
 *
 * <p>A document is resident whole, so a long one can exceed the capacity. Only other long documents then wait: what workspaces
 * hold beyond a short document counts as a quarter of the capacity at most. Another half of the capacity is then open to long documents
 * that fit into it whole.
 */
final class ResidentBudget {
    /** Two seconds of the busiest workspace's chunks. Once it spills, every later chunk needs its text from the log, which is slower. */
    static final int MAX_WORKSPACE_SHARE = 65_536;

    static final int MIN_WORKSPACE_SHARE = 32;
    private static final int MAX_SHORT_DOCUMENT_CHUNK_COUNT = 256;

    /** A workspace that is making progress misses for its newest edits, while other pulls are about to deliver. */
    private static final long EVICTION_DELAY_MILLIS = 1000;

    private final IntSupplier capacity;
    private int activeCount;

    /** The part of {@link #activeCount} in blocked workspaces. */
    private int blockedCount;

    /** The part of {@link #activeCount} that exceeds one short document in each workspace. */
    private int excessCount;

    private int overflowCount;

    ResidentBudget(IntSupplier capacity) {
        this.capacity = capacity;
    }

    /** Adds {@code difference}, which can be negative, to the active chunks of {@code backlog}. */
    void countActiveChunks(WorkspaceBacklog backlog, int difference) {
        int addedOverflowCount = difference > MAX_SHORT_DOCUMENT_CHUNK_COUNT && !mayAdmitLongDocument()
                ? difference
                : Math.min(0, backlog.activeCount + difference - backlog.overflowCount);
        backlog.overflowCount += addedOverflowCount;
        overflowCount += addedOverflowCount;
        excessCount -= Math.max(0, backlog.activeCount - MAX_SHORT_DOCUMENT_CHUNK_COUNT);
        backlog.activeCount += difference;
        excessCount += Math.max(0, backlog.activeCount - MAX_SHORT_DOCUMENT_CHUNK_COUNT);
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
        return activeCount - Math.max(0, excessCount - capacity.getAsInt() / 4) >= capacity.getAsInt();
    }

    boolean mayAdmitLongDocument() {
        return activeCount < capacity.getAsInt();
    }

    /** The condition on a document of {@code chunkCount} chunks, in addition to {@link #hasCapacity}. */
    boolean mayAdmitChunks(int chunkCount) {
        return chunkCount <= MAX_SHORT_DOCUMENT_CHUNK_COUNT
                || mayAdmitLongDocument()
                || fitsOverflowShare(overflowCount + chunkCount);
    }

    boolean fitsOverflowShare(int chunkCount) {
        return chunkCount <= capacity.getAsInt() / 2;
    }

    boolean isBlockedShareFull() {
        return blockedCount >= capacity.getAsInt() / 4;
    }

    boolean hasCapacity(WorkspaceBacklog backlog) {
        return hasMemory(backlog) && backlog.activeCount < getShare(backlog);
    }

    /** Like {@link #hasCapacity}, but ignores the workspace's share. */
    boolean hasMemory(WorkspaceBacklog backlog) {
        return !isFull() && !(backlog.blocked && isBlockedShareFull());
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
