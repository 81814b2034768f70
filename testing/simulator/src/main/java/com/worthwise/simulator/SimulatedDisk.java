package com.worthwise.simulator;

import com.worthwise.runtime.format.ClusterVersion;
import com.worthwise.storage.file.Volume;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;

/** The contents and the faults of one machine's disk, which outlive its processes. A new instance is empty. */
public final class SimulatedDisk {
    /** The name of the {@link DatabaseContents} in the directory of a database. */
    static final String ROWS_NAME = "CURRENT";

    private static final long UNLIMITED_BYTES = 1L << 40;

    final DirectoryTree tree;
    /** Empties the row cache of the running process. */
    Runnable cacheEviction = () -> {};

    /** What a real node keeps in the file {@code identity}. */
    ClusterVersion.State clusterVersion = new ClusterVersion().getState();

    private long totalBytes = UNLIMITED_BYTES;
    private boolean syncFailing;

    /** A file or the rows of a database. */
    sealed interface Contents extends DirectoryTree.Inode permits FileContents, DatabaseContents {
        Contents createCopy();

        long getSizeBytes();

        byte[] readBytes();

        void corruptContents(RandomGenerator random);
    }

    public SimulatedDisk() {
        this(new DirectoryTree());
    }

    private SimulatedDisk(DirectoryTree tree) {
        this.tree = tree;
    }

    /** Returns an independent copy, as a backup taken now would be. */
    public SimulatedDisk createCopy() {
        SimulatedDisk copy = new SimulatedDisk(tree.createCopy());
        copy.clusterVersion = clusterVersion;
        return copy;
    }

    /** Returns the paths of all databases and files. The blob files of a database are in its directory {@code blobs}. */
    public List<String> listPaths() {
        return tree.listContents().entrySet().stream()
                .map(entry -> entry.getValue() instanceof DatabaseContents
                        ? Volume.getParent(entry.getKey())
                        : entry.getKey())
                .toList();
    }

    /** Flips one bit in a nonzero block of a file, or makes every read of a database fail as CORRUPT. */
    public void corruptPath(String path, RandomGenerator random) {
        getContents(path).corruptContents(random);
        cacheEviction.run();
    }

    /**
     * Damages one flushed row of the database at {@code path}, as a flipped bit in a table file does. Until the row is
     * replaced, an uncached read of it, a cursor that reaches it and a compaction fail as CORRUPT.
     */
    public void corruptRow(String path, RandomGenerator random) {
        ((DatabaseContents) getContents(path)).corruptRow(random);
    }

    /** Like {@link #corruptRow}, for each flushed row whose key and value {@code selector} accepts. */
    public void corruptRows(String path, BiPredicate<byte[], byte[]> selector) {
        ((DatabaseContents) getContents(path)).corruptRows(selector);
    }

    /** Makes the database at {@code path} flush only on request, so that a crash loses all later writes. */
    public void disableRandomFlush(String path) {
        ((DatabaseContents) getContents(path)).randomFlushEnabled = false;
    }

    /** Makes an erasure of the database at {@code path} wait for the open snapshots, as that of a real one does. */
    public void enableWaitForSnapshots(String path) {
        ((DatabaseContents) getContents(path)).erasureWaitsForSnapshots = true;
    }

    /** Returns the bytes of a file, or the flushed keys and values of a database. */
    public byte[] readPath(String path) {
        return getContents(path).readBytes();
    }

    /** Makes every sync, flush and record write fail. A failed sync loses the file's unsynced pages. */
    public void setSyncFailing(boolean syncFailing) {
        this.syncFailing = syncFailing;
    }

    /** Sets the capacity. At or below {@link #getUsedBytes}, every write that needs space fails. */
    public void setTotalBytes(long totalBytes) {
        this.totalBytes = totalBytes;
    }

    public long getTotalBytes() {
        return totalBytes;
    }

    public long getUsedBytes() {
        return tree.getUsedBytes();
    }

    boolean hasFreeBytes(long byteCount) {
        return totalBytes >= UNLIMITED_BYTES || byteCount <= totalBytes - getUsedBytes();
    }

    boolean isSyncFailing() {
        return syncFailing;
    }

    void loseUnsyncedWrites(RandomGenerator random) {
        tree.loseUnsyncedChanges(random);
        for (Contents contents : tree.listContents().values()) {
            if (contents instanceof FileContents file) {
                file.loseUnsyncedWrites(random);
            }
        }
    }

    private Contents getContents(String path) {
        if (tree.findInode(path) instanceof Contents file) {
            return file;
        }
        if (tree.findInode(Volume.joinPath(path, ROWS_NAME)) instanceof Contents rows) {
            return rows;
        }
        throw new IllegalArgumentException("no file or database at " + path);
    }
}
