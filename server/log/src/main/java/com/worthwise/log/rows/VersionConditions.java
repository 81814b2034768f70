package com.worthwise.log.rows;

import com.worthwise.log.message.DocumentRow;
import com.worthwise.protocol.message.Restore;
import com.worthwise.protocol.message.WriteOperation;

/** The conditions on the current version of a document or workspace. */
public final class VersionConditions {
    private VersionConditions() {}

    public static boolean matchesVersion(WriteOperation operation, DocumentRow row) {
        return row.hasHeader() && operation.getIfVersion() == row.getVersion();
    }

    /** {@code deletedVersion} is that of the workspace's latest deletion, or 0. */
    public static boolean isUnchanged(Restore restore, DocumentRow row, long deletedVersion) {
        return Math.max(row.getVersion(), deletedVersion) <= restore.getIfUnchangedSince();
    }
}
