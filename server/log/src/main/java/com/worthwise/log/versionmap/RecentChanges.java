package com.worthwise.log.versionmap;

import com.google.protobuf.ByteString;
import java.util.Arrays;

/**
 * Tells whether a row that was read earlier is still current, without reading it again. Keys share slots by hash, so it
 * can report a change that did not happen, but never misses one. Not thread-safe.
 */
final class RecentChanges {
    /** At 20,000 changes a second and 30 ms between read and use, 4% of the rows are read again. */
    private static final int SLOT_COUNT = 1 << 14;

    private final long[] lastVersions = new long[SLOT_COUNT];

    /** Treats every row as changed at {@code version}. */
    void resetVersions(long version) {
        Arrays.fill(lastVersions, version);
    }

    void recordChange(ByteString key, long version) {
        int slot = getSlot(key);
        lastVersions[slot] = Math.max(lastVersions[slot], version);
    }

    boolean isUnchangedSince(ByteString key, long version) {
        return lastVersions[getSlot(key)] <= version;
    }

    private static int getSlot(ByteString key) {
        return key.hashCode() & (SLOT_COUNT - 1);
    }
}
