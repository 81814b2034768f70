package com.worthwise.log.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.log.rows.LogTables;
import com.worthwise.log.versionmap.VersionMap;
import com.worthwise.runtime.disk.DatabaseReader;

/** Fills the {@link VersionMap} of a replica from its rows if it is not stored, in steps, while it serves. For one thread at a time. */
public final class VersionMapLoader {
    public static final int STEP_BYTES = 1 << 20;

    private final PartitionState state;
    private final VersionMap versionMap;
    private final long resetCount;
    private byte[] nextKey = LogTables.UNBOUNDED;

    public VersionMapLoader(PartitionState state, VersionMap versionMap) {
        this.state = state;
        this.versionMap = versionMap;
        resetCount = versionMap.getResetCount();
    }

    /** Blocks while it reads about {@link #STEP_BYTES}, and returns false after the last row. */
    public boolean runStep() {
        if (versionMap.isLoaded()) {
            return false;
        }
        long appliedVersion = state.getApplied().getAppliedVersion();
        return state.readSnapshot(_ -> {}, reader -> loadRows(reader.getDatabase(), appliedVersion));
    }

    private boolean loadRows(DatabaseReader snapshot, long appliedVersion) {
        try (DatabaseReader.Cursor rows = snapshot.openCursor(LogTables.ROWS, nextKey, LogTables.UNBOUNDED)) {
            byte[] liveVersion = new byte[Long.BYTES];
            for (long readBytes = 0; rows.advance(); ) {
                nextKey = rows.getKey();
                if (readBytes >= STEP_BYTES) {
                    return true;
                }
                readBytes += nextKey.length + rows.readValue(liveVersion);
                ByteString key = UnsafeByteOperations.unsafeWrap(nextKey);
                if (LogTables.isWorkspaceKey(key)) {
                    versionMap.offerWorkspace(
                            key, LogTables.parseValue(WorkspaceRow.parser(), rows.getValue()), appliedVersion, false);
                } else {
                    versionMap.offerDocument(key, LogTables.decodeLong(liveVersion), appliedVersion);
                }
            }
        }
        versionMap.markLoaded(resetCount);
        return false;
    }
}
