package com.worthwise.log.state;

import com.worthwise.log.versionmap.StoredVersions;
import com.worthwise.log.versionmap.VersionMap;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.WriteBatch;

/**
 * Writes the segments of {@link StoredVersions} in steps, after a scan of the rows and whenever the deltas have grown to half of the
 * set's size. Call it on the event loop that applies commands.
 */
public final class VersionMapWriter {
    private final Database database;
    private final PartitionState state;
    private final VersionMap versionMap;
    private final int stepBytes;

    /** The {@link VersionMap#getResetCount} of the running pass, or -1. */
    private long passResetCount = -1;

    private long baseVersion;
    private long nextVersion;

    /** {@code stepBytes} is the size at which a step ends, and the least size of the deltas that start a pass. */
    public VersionMapWriter(Database database, PartitionState state, VersionMap versionMap, int stepBytes) {
        this.database = database;
        this.state = state;
        this.versionMap = versionMap;
        this.stepBytes = stepBytes;
    }

    /** Does nothing unless a pass is running or due. */
    public void runStep() {
        if (passResetCount != versionMap.getResetCount()) {
            if (!versionMap.tryStartWrite(stepBytes)) {
                return;
            }
            passResetCount = versionMap.getResetCount();
            baseVersion = state.getApplied().getAppliedVersion();
            nextVersion = 0;
        }
        WriteBatch batch = new WriteBatch();
        WriteBatch segments = new WriteBatch();
        long endVersion = findSegment(nextVersion);
        for (long byteCount = 0; byteCount < stepBytes && endVersion != Long.MAX_VALUE; ) {
            byteCount += StoredVersions.putSegment(segments, endVersion, versionMap.copySegment(endVersion));
            endVersion = findSegment(endVersion + StoredVersions.SEGMENT_VERSION_COUNT);
        }
        StoredVersions.deleteSegments(batch, nextVersion, endVersion);
        segments.getMutations().forEach(batch::addMutation);
        if (endVersion == Long.MAX_VALUE) {
            StoredVersions.putBase(batch, baseVersion);
        }
        database.write(batch);
        nextVersion = endVersion;
        passResetCount = endVersion == Long.MAX_VALUE ? -1 : passResetCount;
    }

    /** Returns the first version of the next segment that has a live version, or {@link Long#MAX_VALUE}. */
    private long findSegment(long minVersion) {
        long version = versionMap.findNextVersion(minVersion);
        return version == Long.MAX_VALUE ? version : version - version % StoredVersions.SEGMENT_VERSION_COUNT;
    }
}
