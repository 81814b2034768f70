package com.worthwise.log.write;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.Keys;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the stored rows that the operations of one request change. The log entry has a whole row for each operation, and
 * the stores fetch it, however small the operation is. A refusal is final for its workspace, so a document's operations keep
 * their order. Not thread-safe.
 */
final class RowBudget {
    static final long MAX_REQUEST_BYTES = 4 << 20;

    /** It leaves capacity for the other workspaces of the request. */
    private static final long MAX_WORKSPACE_BYTES = MAX_REQUEST_BYTES / 2;

    private final Map<ByteString, Long> usedBytesByWorkspace = new HashMap<>();
    private long usedBytes;

    /** Returns true if the operation on {@code key} may be applied. The last one can overdraw the budget. */
    boolean hasCapacity(ByteString key) {
        return usedBytes < MAX_WORKSPACE_BYTES
                || (usedBytes < MAX_REQUEST_BYTES
                        && usedBytesByWorkspace.getOrDefault(Keys.getWorkspaceKey(key), 0L) < MAX_WORKSPACE_BYTES);
    }

    void chargeRow(ByteString key, long rowBytes) {
        usedBytes += rowBytes;
        usedBytesByWorkspace.merge(Keys.getWorkspaceKey(key), rowBytes, Long::sum);
    }
}
