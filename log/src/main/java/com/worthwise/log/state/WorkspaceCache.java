package com.worthwise.log.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.log.message.WorkspaceRow;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** The rows of the most recently written workspaces. Owned by the group's event loop. */
final class WorkspaceCache {
    private static final int MAX_ROW_COUNT = 16_384;

    private final LinkedHashMap<ByteString, WorkspaceRow> rows = new LinkedHashMap<>(16, 0.75f, true);

    @Nullable
    WorkspaceRow findRow(ByteString workspaceKey) {
        return rows.get(workspaceKey);
    }

    /** Takes the key as an array, because a slice of a command would keep the whole command in memory. */
    void putRow(byte[] workspaceKey, WorkspaceRow row) {
        rows.put(UnsafeByteOperations.unsafeWrap(workspaceKey), row);
        if (rows.size() > MAX_ROW_COUNT) {
            rows.pollFirstEntry();
        }
    }

    void clear() {
        rows.clear();
    }
}
