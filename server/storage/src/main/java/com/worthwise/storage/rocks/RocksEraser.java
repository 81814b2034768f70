package com.worthwise.storage.rocks;

import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.storage.file.Volume;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.RocksDB;
import org.rocksdb.SstFileMetaData;

/** Removes deleted and replaced rows from the table files and the manifest of a {@link RocksDatabase}. Thread-safe. */
final class RocksEraser {
    /** Its value is the latest sequence number for as long as nothing was written since the last erasure began. */
    private static final byte[] ERASED_SEQUENCE_KEY = "erased_sequence".getBytes(StandardCharsets.UTF_8);

    private static final byte[] NO_KEY = {};
    private static final String MANIFEST_PREFIX = "MANIFEST-";

    private final RocksDatabase database;
    private final RocksHandle handle;
    private final List<Table> tables;
    private final Volume volume;
    private final String path;

    RocksEraser(RocksDatabase database, RocksHandle handle, List<Table> tables, Volume volume, String path) {
        this.database = database;
        this.handle = handle;
        this.tables = tables;
        this.volume = volume;
        this.path = path;
    }

    synchronized void eraseObsoleteRows() {
        long sequenceNumber = handle.callGuarded(RocksDB::getLatestSequenceNumber);
        // A compaction retains every row that a snapshot can read.
        handle.awaitOpenDependents();
        byte[] erasedSequence = database.getDurableValue(RocksDatabase.FORMAT_TABLE, ERASED_SEQUENCE_KEY);
        if (Arrays.equals(erasedSequence, encodeLong(sequenceNumber))) {
            return;
        }
        database.flush();
        for (Table table : tables) {
            database.compactFiles(table, NO_KEY, NO_KEY, BottommostLevelCompaction.kSkip);
            rewriteUncleanFiles(table, sequenceNumber);
        }
        // This flush also replaces the manifest that lists the inputs of the last compaction.
        WriteBatch batch = new WriteBatch();
        batch.put(RocksDatabase.FORMAT_TABLE, ERASED_SEQUENCE_KEY, encodeLong(sequenceNumber + 1));
        handle.runGuarded(rocks -> RocksManifest.setReplacementForced(rocks, true));
        try {
            database.write(batch);
            database.flush();
        } finally {
            handle.runGuarded(rocks -> RocksManifest.setReplacementForced(rocks, false));
        }
        handle.runGuarded(rocks -> deleteOldManifests(rocks.getLiveFiles(false).files));
        awaitObsoleteFileDeletion();
    }

    /**
     * Rewrites the files that can still have a deletion or an obsolete row from up to {@code sequenceNumber}: those that were moved to
     * the last level, or written there while a snapshot was open. A compaction sets the sequence number of every other row to 0.
     */
    private void rewriteUncleanFiles(Table table, long sequenceNumber) {
        List<SstFileMetaData> files =
                handle.callGuarded(rocks -> rocks.getColumnFamilyMetaData(handle.getFamily(table))).levels().stream()
                        .flatMap(level -> level.files().stream())
                        .filter(file -> file.largestSeqno() > 0 && file.smallestSeqno() <= sequenceNumber)
                        .toList();
        if (!files.isEmpty()) {
            // kForceOptimized would skip the output of an automatic compaction that began under an earlier snapshot.
            database.compactFiles(
                    table,
                    files.stream()
                            .map(SstFileMetaData::smallestKey)
                            .min(Arrays::compareUnsigned)
                            .orElseThrow(),
                    files.stream()
                            .map(SstFileMetaData::largestKey)
                            .max(Arrays::compareUnsigned)
                            .orElseThrow(),
                    BottommostLevelCompaction.kForce);
        }
    }

    /**
     * RocksDB queues deletions by file number. After a crash that leaves a manifest and a temporary file with the same
     * number, it deletes only one of them.
     */
    private void deleteOldManifests(List<String> liveNames) {
        long liveNumber = liveNames.stream()
                .filter(name -> name.contains(MANIFEST_PREFIX))
                .mapToLong(RocksEraser::parseManifestNumber)
                .min()
                .orElseThrow();
        for (String name : volume.listDirectory(path)) {
            if (name.matches(MANIFEST_PREFIX + "\\d+") && parseManifestNumber(name) < liveNumber) {
                volume.deleteTree(Volume.joinPath(path, name));
            }
        }
    }

    private static long parseManifestNumber(String name) {
        return Long.parseLong(name.substring(name.indexOf('-') + 1));
    }

    /** RocksDB deletes a file in the background, after the last cursor that reads it is closed. */
    private void awaitObsoleteFileDeletion() {
        List<String> names = volume.listDirectory(path).stream()
                .filter(name -> name.endsWith(".sst") || name.startsWith(MANIFEST_PREFIX))
                .map(name -> "/" + name)
                .toList();
        handle.waitUntil(rocks -> {
            List<String> liveNames = rocks.getLiveFiles(false).files;
            return names.stream().allMatch(name -> liveNames.contains(name) || !volume.exists(path + name));
        });
        volume.syncDirectory(path);
    }

    private static byte[] encodeLong(long value) {
        return ByteBuffer.allocate(Long.BYTES).putLong(value).array();
    }
}
