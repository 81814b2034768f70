package com.worthwise.log.versionmap;

/**
 * The off-heap memory that the workspace tables of a node share. Thread-safe. Its last eighth is only for tables below an equal
 * share, and the others give blocks back while that part is in use, so a replica that opens late still gets its share.
 */
public final class WorkspaceBudget {
    private final long maxBytes;
    private long usedBytes;
    private int tableCount;

    public WorkspaceBudget(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Returns true if a table of {@code tableBytes} may grow by {@code addedBytes}, and then counts them. An empty one always may. */
    synchronized boolean tryReserveBytes(long tableBytes, long addedBytes) {
        long totalBytes = usedBytes + addedBytes;
        if (tableBytes > 0 && (totalBytes > maxBytes || isOverShare(tableBytes + addedBytes, totalBytes))) {
            return false;
        }
        usedBytes += addedBytes;
        tableCount += tableBytes == 0 ? 1 : 0;
        return true;
    }

    synchronized void releaseBytes(long tableBytes, long releasedBytes) {
        usedBytes -= releasedBytes;
        tableCount -= releasedBytes > 0 && releasedBytes == tableBytes ? 1 : 0;
    }

    /** Returns true if a table of {@code tableBytes} must shrink. */
    synchronized boolean isOverShare(long tableBytes) {
        return isOverShare(tableBytes, usedBytes);
    }

    private boolean isOverShare(long tableBytes, long totalBytes) {
        return totalBytes > maxBytes - maxBytes / 8 && tableBytes > maxBytes / Math.max(1, tableCount);
    }
}
