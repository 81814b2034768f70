package com.worthwise.storage.engine;

import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.runtime.disk.DiskSpace;
import com.worthwise.runtime.disk.FileRead;
import com.worthwise.runtime.disk.PendingOperations;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.ValueCache;
import com.worthwise.runtime.format.ClusterVersion;
import com.worthwise.runtime.format.StoredFormat;
import com.worthwise.storage.RowStore;
import com.worthwise.storage.TaskRunner;
import com.worthwise.storage.blob.BlobContext;
import com.worthwise.storage.blob.BlobDatabase;
import com.worthwise.storage.cache.CachingDatabase;
import com.worthwise.storage.cache.RowMemory;
import com.worthwise.storage.file.Volume;
import com.worthwise.storage.intern.InterningDatabase;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A data directory on a {@link Volume}. A database consists of blob files, interned parts, a cache and a {@link RowStore}, in that order.
 *
 * <pre>record = format version (4 bytes) | content | CRC-32C of both (4 bytes)</pre>
 */
public class StorageEngine implements Disk {
    private final Volume volume;
    private final RowStore rowStore;
    private final TaskRunner tasks;
    private final RowMemory rowMemory;
    private final long writeBackBytes;
    private final BlobContext blobContext;
    private final InterningDatabase.Limits interningLimits;
    private final ClusterVersion clusterVersion = new ClusterVersion();

    /**
     * @param writeBackBytes the size at which the write-back buffer of a database is drained
     * @param minBlobFileBytes the size at which a blob file of a small database is full
     * @param maxCachedBlobBytes the size of all blob files above which they bypass the page cache
     * @param minInternedBytes the size from which the part of a value that rows can share is stored once
     */
    public StorageEngine(
            Volume volume,
            RowStore rowStore,
            TaskRunner tasks,
            RowMemory rowMemory,
            long writeBackBytes,
            long minBlobFileBytes,
            long maxCachedBlobBytes,
            int minInternedBytes) {
        interningLimits = new InterningDatabase.Limits(minInternedBytes, writeBackBytes);
        this.volume = volume;
        this.rowStore = rowStore;
        this.tasks = tasks;
        this.rowMemory = rowMemory;
        this.writeBackBytes = writeBackBytes;
        blobContext = new BlobContext(volume, tasks, minBlobFileBytes, maxCachedBlobBytes, rowMemory.getBlobTailPool());
    }

    /**
     * Deletes what interrupted writes and deletions left, and makes the directory entries durable that a killed process
     * did not sync. Call it before anything else uses the directory.
     */
    public void recoverFiles() {
        recoverDirectory("");
    }

    @Override
    public DiskFile openFile(String path) {
        volume.createDirectories(Volume.getParent(path));
        DiskFile file = volume.openFile(path);
        try {
            volume.syncDirectory(Volume.getParent(path));
        } catch (DiskException e) {
            file.close();
            throw e;
        }
        return file;
    }

    @Override
    public PendingOperations getPendingOperations() {
        return volume.getPendingOperations();
    }

    @Override
    public void readBatch(List<FileRead> reads) {
        volume.readUncached(reads);
    }

    @Override
    public void writeRecord(String path, byte[] content) {
        ByteBuffer record = ByteBuffer.allocate(content.length + 2 * Integer.BYTES)
                .putInt(StoredFormat.RECORD_FILE.getCurrentVersion())
                .put(content);
        record.putInt(computeChecksum(record.array()));
        volume.createDirectories(Volume.getParent(path));
        try (DiskFile file = volume.openFile(path + Volume.TEMPORARY_SUFFIX)) {
            file.truncate(0);
            file.write(0, record.flip());
            file.sync();
        }
        renamePath(path + Volume.TEMPORARY_SUFFIX, path);
    }

    @Override
    public Optional<byte[]> readRecord(String path) {
        if (!volume.exists(path)) {
            return Optional.empty();
        }
        byte[] record;
        try (DiskFile file = volume.openFile(path)) {
            record = new byte[Math.toIntExact(file.getSizeBytes())];
            file.read(0, ByteBuffer.wrap(record));
        }
        int contentEnd = record.length - Integer.BYTES;
        if (contentEnd < Integer.BYTES || ByteBuffer.wrap(record).getInt(contentEnd) != computeChecksum(record)) {
            throw new DiskException(
                    DiskException.Kind.CORRUPT, "checksum mismatch in " + volume.describePath(path), null);
        }
        StoredFormat.RECORD_FILE.checkReadable(ByteBuffer.wrap(record).getInt(), volume.describePath(path));
        return Optional.of(Arrays.copyOfRange(record, Integer.BYTES, contentEnd));
    }

    @Override
    public Database openDatabase(String path, List<Table> tables) {
        volume.createDirectories(path);
        return BlobDatabase.isNeededFor(tables)
                ? BlobDatabase.openDatabase(blobContext, path, tables, flushHook -> openRows(path, tables, flushHook))
                : openRows(path, tables, null);
    }

    @Override
    public Database openDatabase(String path, List<Table> tables, Runnable flushHook) {
        volume.createDirectories(path);
        if (!BlobDatabase.isNeededFor(tables)) {
            return openRows(path, tables, flushHook);
        }
        return BlobDatabase.openDatabase(
                blobContext,
                path,
                tables,
                syncBlobs -> openRows(path, tables, () -> {
                    syncBlobs.run();
                    flushHook.run();
                }));
    }

    @Override
    public Database openDamagedDatabase(String path, List<Table> tables) {
        return BlobDatabase.isNeededFor(tables)
                ? BlobDatabase.openDamagedDatabase(blobContext, path, tables, () -> openDamagedRows(path, tables))
                : openDamagedRows(path, tables);
    }

    @Override
    public ValueCache createValueCache() {
        return rowMemory.createValueCache();
    }

    @Override
    public List<String> listDirectory(String directory) {
        return volume.listDirectory(directory).stream()
                .filter(name -> !name.endsWith(Volume.TEMPORARY_SUFFIX))
                .toList();
    }

    @Override
    public List<String> listFiles(String directory) {
        List<String> paths = new ArrayList<>();
        for (String name : listDirectory(directory)) {
            String entryPath = Volume.joinPath(directory, name);
            if (volume.isWritableDirectory(entryPath)) {
                listFiles(entryPath).forEach(path -> paths.add(Volume.joinPath(name, path)));
            } else {
                paths.add(name);
            }
        }
        return paths;
    }

    @Override
    public void createHardLink(String sourcePath, String linkPath) {
        volume.createDirectories(Volume.getParent(linkPath));
        volume.createHardLink(sourcePath, linkPath);
        volume.syncDirectory(Volume.getParent(linkPath));
    }

    @Override
    public void renamePath(String sourcePath, String targetPath) {
        String targetDirectory = Volume.getParent(targetPath);
        volume.createDirectories(targetDirectory);
        volume.renamePath(sourcePath, targetPath);
        volume.syncDirectory(targetDirectory);
        if (!Volume.getParent(sourcePath).equals(targetDirectory)) {
            volume.syncDirectory(Volume.getParent(sourcePath));
        }
    }

    @Override
    public void deletePath(String path) {
        if (volume.exists(path)) {
            // A crash in the middle must not leave half a database under the old name.
            String discardedPath = path + ".deleted" + Volume.TEMPORARY_SUFFIX;
            volume.deleteTree(discardedPath);
            renamePath(path, discardedPath);
            volume.deleteTree(discardedPath);
        }
    }

    @Override
    public ClusterVersion getClusterVersion() {
        return clusterVersion;
    }

    @Override
    public long getFreeBytes() {
        return volume.getFreeBytes();
    }

    @Override
    public DiskSpace getSpace() {
        return volume.getSpace();
    }

    @Override
    public long getTotalBytes() {
        return volume.getTotalBytes();
    }

    private void recoverDirectory(String directory) {
        for (String name : volume.listDirectory(directory)) {
            String path = Volume.joinPath(directory, name);
            if (Volume.isReservedName(name)) {
                continue;
            }
            if (name.endsWith(Volume.TEMPORARY_SUFFIX)) {
                // The rename that discarded a directory must be durable before any of its entries is deleted.
                volume.syncDirectory(directory);
                volume.deleteTree(path);
            } else if (volume.isWritableDirectory(path)) {
                recoverDirectory(path);
            }
        }
        volume.syncDirectory(directory);
    }

    private Database openRows(String path, List<Table> tables, @Nullable Runnable flushHook) {
        return InterningDatabase.openDatabase(
                tables,
                interningLimits,
                tasks,
                allTables -> new CachingDatabase(
                        rowStore.openRows(path, allTables, flushHook), allTables, rowMemory, writeBackBytes, tasks));
    }

    private Database openDamagedRows(String path, List<Table> tables) {
        return InterningDatabase.openDatabase(
                tables, interningLimits, tasks, allTables -> rowStore.openDamagedRows(path, allTables));
    }

    private static int computeChecksum(byte[] record) {
        CRC32C checksum = new CRC32C();
        checksum.update(record, 0, record.length - Integer.BYTES);
        return (int) checksum.getValue();
    }
}
