package com.worthwise.simulator;

import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.ValueCache;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** The access of one process to a {@link SimulatedDisk}. It cannot change the disk after the process has ended. */
final class MountedDisk implements Disk {
    private final SimulatedNode node;
    private final SimulatedDisk contents;
    private final RandomGenerator random;
    private final Map<DatabaseContents, SimulatedDatabase> openDatabases = new HashMap<>();
    private int operationsUntilCrash;

    MountedDisk(SimulatedNode node, SimulatedDisk contents, RandomGenerator random) {
        this.node = node;
        this.contents = contents;
        this.random = random;
    }

    @Override
    public DiskFile openFile(String path) {
        beginOperation(0);
        return new OpenFile((FileContents) contents.entries.computeIfAbsent(path, _ -> new FileContents()));
    }

    @Override
    public void writeRecord(String path, byte[] content) {
        beginDurableOperation(content.length + 1L);
        contents.entries.put(path, new RecordContents(content));
    }

    @Override
    public Optional<byte[]> readRecord(String path) {
        return Optional.ofNullable((RecordContents) contents.entries.get(path)).map(RecordContents::readContent);
    }

    @Override
    public ValueCache createValueCache() {
        return new SimulatedValueCache();
    }

    @Override
    public Database openDatabase(String path, List<Table> tables) {
        beginOperation(0);
        DatabaseContents database =
                (DatabaseContents) contents.entries.computeIfAbsent(path, _ -> new DatabaseContents());
        SimulatedDatabase previous = openDatabases.get(database);
        if (previous != null && !previous.isClosed()) {
            throw new IllegalStateException("database " + path + " is already open");
        }
        SimulatedDatabase opened = new SimulatedDatabase(this, database, random);
        openDatabases.put(database, opened);
        return opened;
    }

    @Override
    public List<String> listDirectory(String directory) {
        String prefix = directory.isEmpty() ? "" : directory + "/";
        return contents.entries.keySet().stream()
                .filter(path -> path.startsWith(prefix))
                .map(path -> path.substring(prefix.length()).split("/", 2)[0])
                .distinct()
                .sorted()
                .toList();
    }

    @Override
    public void renamePath(String sourcePath, String targetPath) {
        beginDurableOperation(0);
        List<String> paths = listTree(sourcePath);
        if (paths.isEmpty()) {
            throw new DiskException(DiskException.Kind.IO_ERROR, "cannot rename missing path " + sourcePath, null);
        }
        for (String path : paths) {
            contents.entries.put(targetPath + path.substring(sourcePath.length()), contents.entries.remove(path));
        }
    }

    @Override
    public void deletePath(String path) {
        beginOperation(0);
        listTree(path).forEach(contents.entries::remove);
    }

    @Override
    public long getFreeBytes() {
        return Math.max(0, contents.getTotalBytes() - contents.getUsedBytes());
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
        if (contents.entries.putIfAbsent(path, checkpoint) != null) {
            throw new DiskException(DiskException.Kind.IO_ERROR, "checkpoint path " + path + " exists", null);
        }
    }

    void beginOperation(long addedBytes) {
        if (operationsUntilCrash > 0 && --operationsUntilCrash == 0 && node.isRunning()) {
            node.crash();
        }
        if (!node.isRunning()) {
            throw new NodeStoppedError(node.getAddress());
        }
        if (addedBytes > 0 && addedBytes > getFreeBytes()) {
            throw new DiskException(DiskException.Kind.IO_ERROR, "No space left on device", null);
        }
    }

    void beginDurableOperation(long addedBytes) {
        beginOperation(addedBytes);
        if (contents.isSyncFailing()) {
            throw new DiskException(DiskException.Kind.IO_ERROR, "fsync failed: Input/output error", null);
        }
    }

    private List<String> listTree(String root) {
        return contents.entries.keySet().stream()
                .filter(path -> path.equals(root) || path.startsWith(root + "/"))
                .toList();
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
