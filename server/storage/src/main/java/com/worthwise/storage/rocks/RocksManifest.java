package com.worthwise.storage.rocks;

import com.worthwise.runtime.disk.DiskException;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.rocksdb.MutableDBOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Controls when a manifest is replaced, and checks its record types. RocksDB 11.8 interprets a record's type before it verifies the checksum, and
 * loops forever on a type that only a recycled write-ahead log can have.
 *
 * <pre>
 * record: checksum (4) | payload length (2, little-endian) | type (1) | payload
 * </pre>
 */
final class RocksManifest {
    /** Outside an erasure, a manifest grows to this size, and to six times the size of its live entries. */
    static final long MIN_REPLACED_BYTES = 64 << 10;

    private static final int DEFAULT_SPACE_AMP_PERCENT = 500;

    /** No record crosses a multiple of this offset. A remainder below {@link #HEADER_BYTES} is padding. */
    private static final int BLOCK_BYTES = 32 << 10;

    private static final int LENGTH_OFFSET = 4;
    private static final int TYPE_OFFSET = 6;
    private static final int HEADER_BYTES = 7;
    private static final int MAX_RECORD_TYPE = 4;

    private RocksManifest() {}

    /**
     * A manifest has the first and last key of every file that it ever listed. While {@code enabled}, each flush or compaction
     * starts a new manifest, which lists only the files before and after that change.
     */
    static void setReplacementForced(RocksDB database, boolean enabled) throws RocksDBException {
        String[] names = {"max_manifest_file_size", "max_manifest_space_amp_pct"};
        String[] values = {
            Long.toString(enabled ? 1 : MIN_REPLACED_BYTES), Integer.toString(enabled ? 0 : DEFAULT_SPACE_AMP_PERCENT)
        };
        try {
            // Both options are mutable, but the builder of the Java binding has no key for them.
            Constructor<MutableDBOptions> constructor =
                    MutableDBOptions.class.getDeclaredConstructor(String[].class, String[].class);
            constructor.setAccessible(true);
            database.setDBOptions(constructor.newInstance(names, values));
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot create the MutableDBOptions of a manifest", e);
        }
    }

    /** Throws {@code CORRUPT} if the current manifest of the database in {@code directory} is missing or has an invalid record type. */
    static void checkRecordTypes(Path directory) {
        ByteBuffer manifest = ByteBuffer.wrap(readManifest(directory)).order(ByteOrder.LITTLE_ENDIAN);
        for (int blockOffset = 0; blockOffset < manifest.limit(); blockOffset += BLOCK_BYTES) {
            int endOffset = Math.min(blockOffset + BLOCK_BYTES, manifest.limit());
            for (int offset = blockOffset; offset + HEADER_BYTES <= endOffset; ) {
                int type = Byte.toUnsignedInt(manifest.get(offset + TYPE_OFFSET));
                if (type > MAX_RECORD_TYPE) {
                    throw new DiskException(
                            DiskException.Kind.CORRUPT,
                            "database " + directory + ": invalid manifest record: offset=" + offset + " type=" + type,
                            null);
                }
                offset += HEADER_BYTES + Short.toUnsignedInt(manifest.getShort(offset + LENGTH_OFFSET));
            }
        }
    }

    private static byte[] readManifest(Path directory) {
        try {
            String name = Files.readString(directory.resolve("CURRENT"), StandardCharsets.ISO_8859_1)
                    .strip();
            return name.matches("MANIFEST-\\d+") ? Files.readAllBytes(directory.resolve(name)) : new byte[0];
        } catch (IOException e) {
            // RocksDB would start an empty database over the table files.
            String[] tableFileNames = directory.toFile().list((_, name) -> name.endsWith(".sst"));
            if (e instanceof NoSuchFileException && tableFileNames != null && tableFileNames.length > 0) {
                throw new DiskException(
                        DiskException.Kind.CORRUPT, "database " + directory + " lacks the file " + e.getMessage(), e);
            }
            // The database is new, or RocksDB reports the same failure when it opens it.
            return new byte[0];
        }
    }
}
