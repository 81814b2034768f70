package com.worthwise.simulator;

import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.runtime.disk.DiskSpace;
import com.worthwise.runtime.disk.FileRead;
import com.worthwise.runtime.disk.PendingOperations;
import com.worthwise.runtime.disk.Table;
import com.worthwise.storage.RowStore;
import com.worthwise.storage.file.Volume;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The access of one process to a {@link SimulatedDisk}. It cannot change the disk after the process has ended. */
final class SimulatedVolume implements Volume, RowStore {
    private final SimulatedNode node;
    private final PendingOperations pendingOperations = new PendingOperations();
    private final SimulatedDisk contents;
    private final DirectoryTree tree;
    private final RandomGenerator random;
    private final Map<DatabaseContents, SimulatedDatabase> openDatabases = new HashMap<>();
    private final DiskSpace space = new DiskSpace(this::getFreeBytes, this::getTotalBytes);
    private int operationsUntilCrash;

    SimulatedVolume(SimulatedNode node, SimulatedDisk contents, RandomGenerator random) {
        this.node = node;
        this.contents = contents;
        this.random = random;
        tree = contents.tree;
    }

    @Override
    public DiskFile openFile(String path) {
        if (!exists(path)) {
            beginOperation(0);
            tree.setInode(path, new FileContents());
        }
        return new OpenFile(
                tree.getInode(path) instanceof DatabaseContents rows
                        ? RowsFile.encodeRows(rows)
                        : (FileContents) tree.getInode(path));
    }

    @Override
    public void readUncached(List<FileRead> reads) {
        readCached(reads);
    }

    @Override
    public void readCached(List<FileRead> reads) {
        reads.forEach(read -> read.file().read(read.offset(), read.target()));
    }

    @Override
    public Database openRows(String path, List<Table> tables, @Nullable Runnable flushHook) {
        beginOperation(0);
        String rowsPath = Volume.joinPath(path, SimulatedDisk.ROWS_NAME);
        if (!exists(rowsPath)) {
            tree.setInode(rowsPath, new DatabaseContents());
            tree.syncDirectory(path);
        } else if (tree.getInode(rowsPath) instanceof FileContents copiedRows) {
            tree.setInode(rowsPath, RowsFile.decodeRows(copiedRows));
            tree.syncDirectory(path);
        }
        DatabaseContents rows = (DatabaseContents) tree.getInode(rowsPath);
        SimulatedDatabase previous = openDatabases.get(rows);
        if (previous != null && !previous.isClosed()) {
            throw new IllegalStateException("database " + path + " is already open");
        }
        SimulatedDatabase opened = new SimulatedDatabase(this, rows, flushHook == null ? () -> {} : flushHook, random);
        openDatabases.put(rows, opened);
        return opened;
    }

    @Override
    public Database openDamagedRows(String path, List<Table> tables) {
        if (!(tree.findInode(Volume.joinPath(path, SimulatedDisk.ROWS_NAME)) instanceof DatabaseContents rows)) {
            throw new DiskException(DiskException.Kind.CORRUPT, "no database at " + path, null);
        }
        return new SimulatedDatabase(this, rows.createCopy(), () -> {}, random);
    }

    @Override
    public PendingOperations getPendingOperations() {
        return pendingOperations;
    }

    @Override
    public boolean exists(String path) {
        return tree.findInode(path) != null;
    }

    @Override
    public boolean isWritableDirectory(String path) {
        return tree.findInode(path) instanceof DirectoryTree.Directory;
    }

    @Override
    public void createDirectory(String path) {
        beginOperation(0);
        if (!exists(path)) {
            tree.setInode(path, new DirectoryTree.Directory());
        }
    }

    @Override
    public List<String> listDirectory(String path) {
        return tree.findInode(path) instanceof DirectoryTree.Directory directory
                ? List.copyOf(directory.entries.keySet())
                : List.of();
    }

    @Override
    public void renamePath(String sourcePath, String targetPath) {
        beginOperation(0);
        tree.renamePath(sourcePath, targetPath);
    }

    @Override
    public void createHardLink(String sourcePath, String linkPath) {
        beginOperation(0);
        tree.setInode(linkPath, tree.getInode(sourcePath));
    }

    @Override
    public void deleteTree(String path) {
        listDirectory(path).forEach(name -> deleteTree(Volume.joinPath(path, name)));
        if (exists(path)) {
            beginOperation(0);
            tree.setInode(path, null);
        }
    }

    @Override
    public void syncDirectory(String path) {
        if (tree.hasUnsyncedChanges(path)) {
            beginDurableOperation(0);
            tree.syncDirectory(path);
        }
    }

    @Override
    public String describePath(String path) {
        return node.getAddress() + "/" + path;
    }

    @Override
    public long getFreeBytes() {
        return Math.max(0, contents.getTotalBytes() - contents.getUsedBytes());
    }

    @Override
    public DiskSpace getSpace() {
        return space;
    }

    @Override
    public long getTotalBytes() {
        return contents.getTotalBytes();
    }

    SimulatedDisk getContents() {
        return contents;
    }

    void crashAtOperation(int operationCount) {
        operationsUntilCrash = operationCount;
    }

    void addCheckpoint(String path, DatabaseContents checkpoint) {
        beginDurableOperation(0);
        if (exists(path)) {
            throw new DiskException(DiskException.Kind.IO_ERROR, "checkpoint path " + path + " exists", null);
        }
        createDirectories(Volume.getParent(path));
        DirectoryTree.Directory directory = new DirectoryTree.Directory();
        directory.entries.put(SimulatedDisk.ROWS_NAME, checkpoint);
        tree.setInode(path, directory);
        syncDirectory(Volume.getParent(path));
    }

    void beginOperation(long addedBytes) {
        if (operationsUntilCrash > 0 && --operationsUntilCrash == 0 && node.isRunning()) {
            node.crash();
        }
        if (!node.isRunning()) {
            throw new NodeStoppedError(node.getAddress());
        }
        if (addedBytes > 0 && !contents.hasFreeBytes(addedBytes)) {
            throw new DiskException(DiskException.Kind.IO_ERROR, "No space left on device", null);
        }
    }

    void beginDurableOperation(long addedBytes) {
        beginOperation(addedBytes);
        if (contents.isSyncFailing()) {
            throw new DiskException(DiskException.Kind.IO_ERROR, "fsync failed: Input/output error", null);
        }
    }

    private final class OpenFile implements DiskFile {
        private final FileContents file;

        OpenFile(FileContents file) {
            this.file = file;
        }

        @Override
        public void write(long offset, ByteBuffer source) {
            beginOperation(offset + source.remaining() - file.getSizeBytes());
            file.write(offset, source);
        }

        @Override
        public int read(long offset, ByteBuffer target) {
            return file.read(offset, target);
        }

        @Override
        public long getSizeBytes() {
            return file.getSizeBytes();
        }

        @Override
        public void truncate(long sizeBytes) {
            beginOperation(0);
            file.truncate(sizeBytes);
        }

        @Override
        public void sync() {
            if (contents.isSyncFailing() && node.isRunning()) {
                file.loseUnsyncedWrites(random);
            }
            beginDurableOperation(0);
            file.sync();
        }

        @Override
        public void close() {}
    }
}
