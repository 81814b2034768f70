package com.worthwise.log.rows;

import com.worthwise.log.message.PositionRow;

/**
 * Records which leadership has assigned each recent version. If all disks are restored from copies, the partition assigns versions
 * again, possibly in the same Raft term, but under another writer ID.
 */
public final class VersionWriters {
    /** A backup that has missed more leaderships with writes needs a new full copy. Each takes about 8 bytes in every write batch. */
    private static final int MAX_WRITER_COUNT = 16;

    private VersionWriters() {}

    /** Returns the ID of the leadership that has assigned {@code version} or the last version below it, or 0 if that is unknown. */
    public static int findWriterId(PositionRow position, long version) {
        for (int index = position.getWriterIdsCount() - 1; index >= 0; index--) {
            if (position.getWriterAfterVersions(index) < version) {
                return position.getWriterIds(index);
            }
        }
        return 0;
    }

    /** Returns {@code position} with {@code writerId} as the writer of the following versions, unless that is 0. */
    public static PositionRow recordWriter(PositionRow position, int writerId) {
        int count = position.getWriterIdsCount();
        if (writerId == 0 || (count > 0 && position.getWriterIds(count - 1) == writerId)) {
            return position;
        }
        int firstIndex = Math.max(0, count + 1 - MAX_WRITER_COUNT);
        return position.toBuilder()
                .clearWriterIds()
                .addAllWriterIds(position.getWriterIdsList().subList(firstIndex, count))
                .addWriterIds(writerId)
                .clearWriterAfterVersions()
                .addAllWriterAfterVersions(position.getWriterAfterVersionsList().subList(firstIndex, count))
                .addWriterAfterVersions(position.getAppliedVersion())
                .build();
    }
}
