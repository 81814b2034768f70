package com.worthwise.runtime.format;

import com.worthwise.runtime.disk.DiskException;
import java.util.Arrays;
import java.util.Locale;

/**
 * Every format in a data directory, with the range of versions that this release reads. A release that writes anything
 * that the previous one would misread or ignore adds a version, by appending its {@link ClusterVersion} to the constant. The
 * names are stored, so never rename or remove a constant.
 */
public enum StoredFormat {
    /** The small files that {@code Disk.writeRecord} replaces, and their contents. */
    RECORD_FILE(1, 4),

    /** The segments of the write-ahead log, and the commands in them. */
    WRITE_AHEAD_LOG(1, 4, 5),

    /** Blob files, and the references to them in rows. */
    BLOB_FILE(1, 1),

    /** The rows of a controller replica. */
    CONTROLLER_ROWS(1, 4),

    /** The rows of a partition replica. */
    LOG_ROWS(1, 4, 5),

    /** The rows of a text replica. */
    TEXT_ROWS(1, 3, 5),

    /** The segment files of a text replica, and the analysis of their terms. Older postings are built again. */
    KEYWORD_POSTINGS(1, 3),

    /** The rows of a metadata replica. */
    METADATA_ROWS(1, 3, 5),

    /** The rows of a vector replica. */
    VECTOR_ROWS(1, 3, 5),
    /** The segment files of a vector replica. */
    VECTOR_SEGMENT(1, 1);

    /** The format of RocksDB's table files, which a newer library would otherwise raise by default. */
    public static final int ROCKSDB_TABLE_VERSION = 7;

    private final int oldestReadableVersion;
    private final int currentVersion;

    @SuppressWarnings("ImmutableEnumChecker") // Nothing writes to the array.
    private final int[] raisingClusterVersions;

    /** Each of {@code raisingClusterVersions} adds one version above {@code currentVersion}. */
    StoredFormat(int oldestReadableVersion, int currentVersion, int... raisingClusterVersions) {
        this.raisingClusterVersions = raisingClusterVersions;
        this.oldestReadableVersion = oldestReadableVersion;
        this.currentVersion = currentVersion;
    }

    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }

    public int getOldestReadableVersion() {
        return oldestReadableVersion;
    }

    /** Returns the version of the oldest supported cluster version, which every peer reads. */
    public int getCurrentVersion() {
        return currentVersion;
    }

    /** Returns the version that a node may write once {@code clusterVersion} is active. */
    public int getVersionAt(int clusterVersion) {
        return currentVersion
                + (int) Arrays.stream(raisingClusterVersions)
                        .filter(raising -> raising <= clusterVersion)
                        .count();
    }

    public int getNewestVersion() {
        return currentVersion + raisingClusterVersions.length;
    }

    /** Throws {@code UNSUPPORTED_FORMAT} unless {@code version}, which was found in {@code location}, is readable. */
    public void checkReadable(int version, Object location) {
        if (version < oldestReadableVersion || version > getNewestVersion()) {
            throw new DiskException(
                    DiskException.Kind.UNSUPPORTED_FORMAT,
                    location + " has version " + version + " of the format " + getName()
                            + ", but this release reads versions " + oldestReadableVersion + " to " + getNewestVersion()
                            + ": run the release that wrote it",
                    null);
        }
    }
}
