package com.worthwise.log.rows;

import com.worthwise.log.message.ReservedVersions;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.protocol.message.DeleteWorkspace;
import java.util.ArrayList;
import java.util.List;

/**
 * The identity of a workspace's deletion, which a backup carries to another cluster. Its exported version keeps the
 * {@code if_deleted_version} of late writes meaningful there, and its time shows whether a copy has missed it.
 */
public final class WorkspaceDeletions {
    private static final long MAX_JSON_INTEGER = (1L << 53) - 1;

    /** Bounds the size of a row. Further restored deletions get consecutive public versions, which extend the last range. */
    private static final int MAX_RESERVED_RANGE_COUNT = 64;

    /** Earlier releases reserved no versions, so this many below the latest public version count as used. */
    private static final int ASSUMED_RESERVED_COUNT = 1000;

    private WorkspaceDeletions() {}

    /**
     * Returns the partition's version for the next deletion. It reopens the workspace, so it must not be the public version of an
     * earlier deletion. Each of those costs one skipped version, so a backup cannot exhaust the partition's versions.
     */
    public static long selectVersion(WorkspaceRow row, long lastVersion) {
        long version = lastVersion + 1;
        long distance = row.getRestoredDeletedVersion() - lastVersion;
        if (distance > 0 && distance <= (row.getAcknowledgedDeletedVersion() == 0 ? 1 : ASSUMED_RESERVED_COUNT)) {
            version += distance;
        }
        for (ReservedVersions range : row.getReservedVersionsList()) {
            if (range.getFirstVersion() <= version && version <= range.getLastVersion()) {
                version = range.getLastVersion() + 1;
            }
        }
        return version;
    }

    /** Returns the version by which clients know the latest deletion, or 0. */
    public static long getPublicVersion(WorkspaceRow row) {
        return row.getDeletionRestored() ? row.getRestoredDeletedVersion() : row.getDeletedVersion();
    }

    /** Returns the version that the request of the latest deletion returned, or 0. */
    public static long getAcknowledgedVersion(WorkspaceRow row) {
        return row.getAcknowledgedDeletedVersion() != 0 ? row.getAcknowledgedDeletedVersion() : getPublicVersion(row);
    }

    /**
     * Returns true if {@code version} reopens the deleted workspace. The acknowledged version does not if it can be the public version
     * of an earlier deletion, because the request could then be a late repeat of that deletion's reopening.
     */
    public static boolean identifiesDeletion(WorkspaceRow row, long version) {
        return version == getPublicVersion(row)
                || (version == getAcknowledgedVersion(row) && version > getMaxUnrecordedVersion(row));
    }

    /** Returns true if the workspace has had neither {@code deletion} nor a later one. */
    public static boolean hasMissed(WorkspaceRow row, DeleteWorkspace deletion) {
        boolean sameWithoutTime =
                row.getDeletedTimeMillis() == 0 && getPublicVersion(row) == deletion.getExportedVersion();
        return row.getDeletedVersion() == 0
                || (row.getDeletedTimeMillis() < deletion.getTimeMillis() && !sameWithoutTime);
    }

    /** Returns true if {@code deletion} differs from the workspace's, and both are from releases that stored no time. */
    public static boolean isOrderUnknown(WorkspaceRow row, DeleteWorkspace deletion) {
        return row.getDeletedVersion() != 0
                && row.getDeletedTimeMillis() == 0
                && deletion.getTimeMillis() == 0
                && deletion.getExportedVersion() != 0
                && deletion.getExportedVersion() != getPublicVersion(row);
    }

    /** Returns false if clients wrote to the workspace, and nothing shows that they began before a deletion that it missed. */
    public static boolean mayBeEmptied(WorkspaceRow row) {
        return row.getImported() || row.getDeletedTimeMillis() != 0 || row.getDocumentCount() == 0;
    }

    /** Returns true if {@code deletion} is from a backup, and replaces the one that a deleted workspace has. */
    public static boolean replacesDeletion(WorkspaceRow row, DeleteWorkspace deletion) {
        return deletion.getExportedVersion() != 0
                && (hasMissed(row, deletion) || deletion.getExportedVersion() > getHighestPublicVersion(row));
    }

    /**
     * Returns {@code row} with the identity of {@code deletion}, whose public version is above that of every earlier deletion, also
     * in an exported cluster.
     *
     * @param version the partition's version of the deletion
     */
    public static WorkspaceRow.Builder addIdentity(WorkspaceRow row, DeleteWorkspace deletion, long version) {
        long highestVersion = getHighestPublicVersion(row);
        WorkspaceRow.Builder result = row.toBuilder()
                .clearAcknowledgedDeletedVersion()
                .setDeletionRestored(deletion.getExportedVersion() != 0);
        if (deletion.getTimeMillis() != 0 || row.getDeletedTimeMillis() != 0) {
            result.setDeletedTimeMillis(raiseAbove(deletion.getTimeMillis(), row.getDeletedTimeMillis()));
        }
        if (result.getDeletionRestored()) {
            long exportedVersion =
                    row.getReservedVersionsCount() < MAX_RESERVED_RANGE_COUNT ? deletion.getExportedVersion() : 0;
            result.setRestoredDeletedVersion(raiseAbove(exportedVersion, highestVersion));
        } else if (version <= highestVersion && highestVersion < MAX_JSON_INTEGER) {
            result.setDeletionRestored(true)
                    .setRestoredDeletedVersion(highestVersion + 1)
                    .setAcknowledgedDeletedVersion(version);
        }
        if (deletion.getReservesVersion()) {
            reservePublicVersion(result, version);
            long unrecordedVersion = getMaxUnrecordedVersion(row);
            result.setUnrecordedDeletedVersion(unrecordedVersion >= version ? unrecordedVersion : 0);
        }
        return result;
    }

    private static void reservePublicVersion(WorkspaceRow.Builder row, long partitionVersion) {
        List<ReservedVersions> ranges = new ArrayList<>(row.getReservedVersionsList());
        if (row.getDeletionRestored()) {
            long publicVersion = row.getRestoredDeletedVersion();
            boolean isConsecutive = !ranges.isEmpty() && ranges.getLast().getLastVersion() >= publicVersion - 1;
            long firstVersion = isConsecutive ? ranges.removeLast().getFirstVersion() : publicVersion;
            ranges.add(ReservedVersions.newBuilder()
                    .setFirstVersion(firstVersion)
                    .setLastVersion(publicVersion)
                    .build());
        }
        ranges.removeIf(range -> range.getLastVersion() <= partitionVersion);
        row.clearReservedVersions().addAllReservedVersions(ranges);
    }

    /** A row without reserved versions is from an earlier release, or the partition has passed all its public versions. */
    private static long getMaxUnrecordedVersion(WorkspaceRow row) {
        return row.getReservedVersionsCount() == 0
                ? row.getRestoredDeletedVersion()
                : row.getUnrecordedDeletedVersion();
    }

    private static long getHighestPublicVersion(WorkspaceRow row) {
        return Math.max(getPublicVersion(row), row.getRestoredDeletedVersion());
    }

    private static long raiseAbove(long value, long previousValue) {
        return Math.min(MAX_JSON_INTEGER, Math.max(value, previousValue + 1));
    }
}
