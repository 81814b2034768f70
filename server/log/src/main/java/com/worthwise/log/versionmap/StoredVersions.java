package com.worthwise.log.versionmap;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.worthwise.log.rows.LogTables;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.WriteBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The stored form of a {@link VersionMap}'s live versions, which spares a start the scan of all rows. It is local to a replica.
 *
 * <pre>
 * versions  0 -> base version (8 bytes)
 *           1 | first version of a segment (8 bytes) -> RoaringBitmap of the low 32 bits of its live versions
 *           2 | applied version after a batch (8 bytes) -> varints: the batch's version count, then for each
 *               document the distances from the applied version to its replaced and its live version, plus one, or 0
 * </pre>
 *
 * Every segment was written at the base version or later, and each batch of outcomes writes its delta row. A version becomes live
 * once and obsolete once, so replaying the deltas above the base version gives the current set, whenever each segment was written.
 * Whatever changes documents without a delta deletes the base version in the same batch, and a gap in the deltas has the same effect.
 */
public final class StoredVersions {
    public static final long SEGMENT_VERSION_COUNT = 1 << 20;

    private static final byte SEGMENT_PREFIX = 1;
    private static final byte DELTA_PREFIX = 2;
    private static final int MAX_VARINT_BYTES = 10;

    private StoredVersions() {}

    /** Adds the delta of the versions in ({@code previousVersion}, {@code appliedVersion}], and returns its size. */
    static int putDelta(
            WriteBatch batch, long previousVersion, long appliedVersion, List<VersionMap.DocumentUpdate> documents) {
        if (appliedVersion == previousVersion) {
            return 0;
        }
        byte[] buffer = new byte[(1 + 2 * documents.size()) * MAX_VARINT_BYTES];
        CodedOutputStream output = CodedOutputStream.newInstance(buffer);
        try {
            output.writeUInt64NoTag(appliedVersion - previousVersion);
            for (VersionMap.DocumentUpdate document : documents) {
                output.writeUInt64NoTag(encodeVersion(document.replacedVersion(), appliedVersion));
                output.writeUInt64NoTag(encodeVersion(document.liveVersion(), appliedVersion));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        byte[] key = createKey(DELTA_PREFIX, appliedVersion);
        batch.put(LogTables.VERSIONS, key, Arrays.copyOf(buffer, output.getTotalBytesWritten()));
        return key.length + output.getTotalBytesWritten();
    }

    /** Deletes the segments that start in [{@code startVersion}, {@code endVersion}). */
    public static void deleteSegments(WriteBatch batch, long startVersion, long endVersion) {
        batch.deleteRange(
                LogTables.VERSIONS, createKey(SEGMENT_PREFIX, startVersion), createKey(SEGMENT_PREFIX, endVersion));
    }

    /** Returns the size of the row. */
    public static int putSegment(WriteBatch batch, long firstVersion, RoaringBitmap versions) {
        versions.runOptimize();
        byte[] value = new byte[versions.serializedSizeInBytes()];
        versions.serialize(ByteBuffer.wrap(value));
        batch.put(LogTables.VERSIONS, createKey(SEGMENT_PREFIX, firstVersion), value);
        return value.length;
    }

    /** Call it once every segment was written at {@code baseVersion} or later. */
    public static void putBase(WriteBatch batch, long baseVersion) {
        batch.put(LogTables.VERSIONS, LogTables.VERSION_BASE_KEY, LogTables.encodeLong(baseVersion));
        batch.deleteRange(LogTables.VERSIONS, createKey(DELTA_PREFIX, 0), createKey(DELTA_PREFIX, baseVersion + 1));
    }

    /** The live versions, and the size of the deltas that were replayed for them. */
    record Contents(VersionSet liveVersions, long deltaBytes) {}

    /** Returns the state at {@code appliedVersion}, which is that of {@code database}, or null if the rows do not give it. */
    static @Nullable Contents readContents(DatabaseReader database, long appliedVersion) {
        byte[] base = database.getValue(LogTables.VERSIONS, LogTables.VERSION_BASE_KEY);
        if (base == null) {
            return null;
        }
        VersionSet versions = new VersionSet();
        long reachedVersion = LogTables.decodeLong(base);
        long deltaBytes = 0;
        try (DatabaseReader.Cursor rows =
                database.openCursor(LogTables.VERSIONS, createKey(SEGMENT_PREFIX, 0), LogTables.UNBOUNDED)) {
            while (reachedVersion >= 0 && rows.advance()) {
                ByteBuffer key = ByteBuffer.wrap(rows.getKey());
                byte[] value = rows.getValue();
                if (key.get() == SEGMENT_PREFIX) {
                    RoaringBitmap segment = new RoaringBitmap();
                    segment.deserialize(ByteBuffer.wrap(value));
                    versions.addSegment(key.getLong(), segment);
                } else {
                    reachedVersion = applyDelta(versions, reachedVersion, key.getLong(), value);
                    deltaBytes += key.limit() + value.length;
                }
            }
        } catch (IOException e) {
            throw new DiskException(DiskException.Kind.CORRUPT, "a row of the live versions cannot be parsed", e);
        }
        return reachedVersion == appliedVersion ? new Contents(versions, deltaBytes) : null;
    }

    /** Returns {@code lastVersion}, or -1 if the delta does not start at {@code reachedVersion}. */
    private static long applyDelta(VersionSet versions, long reachedVersion, long lastVersion, byte[] delta)
            throws IOException {
        CodedInputStream input = CodedInputStream.newInstance(delta);
        if (lastVersion - input.readUInt64() != reachedVersion) {
            return -1;
        }
        while (!input.isAtEnd()) {
            versions.removeVersion(encodeVersion(input.readUInt64(), lastVersion));
            versions.addVersion(encodeVersion(input.readUInt64(), lastVersion));
        }
        return lastVersion;
    }

    /** It is its own inverse. */
    private static long encodeVersion(long version, long appliedVersion) {
        return version == 0 ? 0 : appliedVersion + 1 - version;
    }

    private static byte[] createKey(byte prefix, long version) {
        return ByteBuffer.allocate(1 + Long.BYTES).put(prefix).putLong(version).array();
    }
}
