package com.worthwise.vector.pending;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.Keys;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.Table;
import com.worthwise.vector.rows.VectorTables;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** A cursor that cycles through one table of the {@link RetryQueue} in steps of bounded cost. */
final class RetrySweep {
    private static final int MAX_SELECTED_COUNT = 32;
    private static final int MAX_VISITED_COUNT = 1024;

    private final Table table;
    private final int maxCountPerWorkspace;
    private byte[] nextKey = {};

    /** The sweep skips the rest of a workspace after visiting {@code maxCountPerWorkspace} of its rows in one step. */
    RetrySweep(Table table, int maxCountPerWorkspace) {
        this.table = table;
        this.maxCountPerWorkspace = maxCountPerWorkspace;
    }

    /** Returns the keys of the next rows whose values satisfy {@code isDue}. */
    List<byte[]> selectNextKeys(DatabaseReader reader, Predicate<byte[]> isDue) {
        List<byte[]> keys = new ArrayList<>();
        ByteString workspaceKey = ByteString.EMPTY;
        int workspaceRowCount = 0;
        try (DatabaseReader.Cursor cursor = reader.openCursor(table, nextKey, new byte[0])) {
            nextKey = new byte[0];
            for (int visitedCount = 0; cursor.advance(); visitedCount++) {
                byte[] key = cursor.getKey();
                if (keys.size() == MAX_SELECTED_COUNT || visitedCount == MAX_VISITED_COUNT) {
                    nextKey = key;
                    break;
                }
                if (isDue.test(cursor.getValue())) {
                    keys.add(key);
                }
                ByteString rowWorkspaceKey = Keys.getWorkspaceKey(UnsafeByteOperations.unsafeWrap(key));
                workspaceRowCount = rowWorkspaceKey.equals(workspaceKey) ? workspaceRowCount + 1 : 1;
                workspaceKey = rowWorkspaceKey;
                if (workspaceRowCount == maxCountPerWorkspace) {
                    cursor.seek(VectorTables.getPrefixEnd(workspaceKey));
                }
            }
        }
        return keys;
    }
}
